//! Allocator settings.

/// Keeps freed witness-sized buffers in the process. By default glibc returns them to the kernel,
/// and every height then pays for page faults, which are slow in a virtual machine. Each thread's
/// arena keeps its own, so higher thresholds cost hundreds of megabytes: see `journal/api-sharing.md`.
#[allow(unsafe_code)]
pub(crate) fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        const MMAP_THRESHOLD_BYTES: i32 = 4 << 20;
        const TRIM_THRESHOLD_BYTES: i32 = 8 << 20;
        // SAFETY: `mallopt` takes only integers and locks the allocator while it changes them.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
            libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
        }
    }
}
