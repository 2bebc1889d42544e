//! What the AVX-512 IFMA code of both signature schemes shares.

pub(crate) const LANE_COUNT: usize = 8;

/// Evidence that this CPU has AVX-512 IFMA and DQ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        // commonware's implementation, which takes the small Ed25519 batches, also needs AVX-512 VL.
        let is_supported = is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl");
        is_supported.then_some(Self(()))
    }
}

/// Repeats `$body` for each value. A loop would keep the columns of a product in memory.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*], $body:expr) => {{
        $({
            let $index: usize = $value;
            $body;
        })*
    }};
}
pub(crate) use unroll;
