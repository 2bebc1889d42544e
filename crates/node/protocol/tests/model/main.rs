//! Exhaustive model checks. Each model also runs with a weakened rule, which it must reject.

mod locking;
mod rejoining;
mod root_choice;
