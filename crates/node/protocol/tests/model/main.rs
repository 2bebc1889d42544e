//! Exhaustive model checks. Each model also runs with a weakened rule, which it must reject.

mod late_inclusion;
mod locking;
mod rejoining;
