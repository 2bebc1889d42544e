//! The checks that apply to every target: no panic on any thread, and bounded heap growth.

use std::panic;
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering};

use peak_alloc::PeakAlloc;

/// One input may grow the heap by this, plus [`MAX_HEAP_BYTES_PER_INPUT_BYTE`] for each byte.
const MAX_BASE_HEAP_BYTES: usize = 4 << 20;
const MAX_HEAP_BYTES_PER_INPUT_BYTE: usize = 64;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;
/// Includes the panics of spawned tasks, which tokio catches.
static PANIC_COUNT: AtomicUsize = AtomicUsize::new(0);

pub(crate) type Seeds = Vec<Vec<u8>>;

/// A decoder with its valid inputs.
pub struct Target {
    /// The name on the command line and in directory names.
    pub name: &'static str,
    build_seeds: fn() -> Seeds,
    /// Panics on a violated property. Returns `None` if the decoder rejects the input.
    check_input: fn(&[u8]) -> Option<()>,
}

impl Target {
    pub(crate) const fn new(
        name: &'static str,
        build_seeds: fn() -> Seeds,
        check_input: fn(&[u8]) -> Option<()>,
    ) -> Self {
        Self { name, build_seeds, check_input }
    }

    /// Returns the seeds, after checking that the decoder accepts each. Must precede
    /// [`Self::run_input`], which would otherwise count the memory of the fixtures.
    pub fn prepare_seeds(&self) -> Seeds {
        install_panic_hook();
        let seeds = (self.build_seeds)();
        assert!(!seeds.is_empty(), "target {} has no seeds", self.name);
        for (index, seed) in seeds.iter().enumerate() {
            let is_accepted = (self.check_input)(seed).is_some();
            assert!(is_accepted, "target {} rejects its seed at index {index}", self.name);
        }
        seeds
    }

    /// Returns whether the decoder accepts `input`, and panics on a violated property. Heap growth
    /// is measured for the whole process, so calls must not overlap.
    pub fn run_input(&self, input: &[u8]) -> bool {
        let initial_panic_count = PANIC_COUNT.load(Ordering::SeqCst);
        ALLOCATOR.reset_peak_usage();
        let initial_bytes = ALLOCATOR.peak_usage();
        let is_accepted = (self.check_input)(input).is_some();
        let heap_bytes = ALLOCATOR.peak_usage() - initial_bytes;
        let max_heap_bytes = MAX_BASE_HEAP_BYTES + MAX_HEAP_BYTES_PER_INPUT_BYTE * input.len();
        assert!(heap_bytes <= max_heap_bytes, "heap_bytes {heap_bytes} exceeds {max_heap_bytes}");
        assert_eq!(PANIC_COUNT.load(Ordering::SeqCst), initial_panic_count, "a task panicked");
        is_accepted
    }
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC_COUNT.fetch_add(1, Ordering::SeqCst);
            previous_hook(info);
        }));
    });
}
