//! The result of a check.

use std::{collections::BTreeMap, fmt};

use parking_lot::Mutex;

/// Further violations of a promise are only counted.
const MAX_EXAMPLE_COUNT: usize = 4;

/// A promise of `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Nothing final changes.
    P1,
    /// Every included chunk has a quorum.
    P2,
    /// Supply is conserved and no balance is negative.
    P3,
    /// Debits and credits apply exactly once, and credits in time.
    P4,
    /// Reads are correct and heights do not decrease.
    P5,
    /// A transfer is never half-applied, and a refusal is truthful.
    P6,
    /// Statements and event streams are complete and correct.
    Listings,
}

#[derive(Debug, Default)]
struct Violations {
    count: u64,
    examples: Vec<String>,
}

/// What was checked, and the violations. The last line of its text is the verdict.
#[derive(Debug, Default)]
pub struct Report {
    coverage: Mutex<Vec<String>>,
    violations: Mutex<BTreeMap<Promise, Violations>>,
}

impl Report {
    /// Returns the promises with at least one violation, in ascending order.
    pub fn list_violated_promises(&self) -> Vec<Promise> {
        self.violations.lock().keys().copied().collect()
    }

    /// Returns whether no violation was found.
    pub fn has_passed(&self) -> bool {
        self.violations.lock().is_empty()
    }

    pub(crate) fn add_coverage(&self, line: String) {
        self.coverage.lock().push(line);
    }

    pub(crate) fn add_violation(&self, promise: Promise, message: fmt::Arguments) {
        let mut violations = self.violations.lock();
        let entry = violations.entry(promise).or_default();
        entry.count += 1;
        if entry.examples.len() < MAX_EXAMPLE_COUNT {
            entry.examples.push(message.to_string());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for line in self.coverage.lock().iter() {
            writeln!(formatter, "{line}")?;
        }
        let mut counts = Vec::new();
        for (promise, Violations { count, examples }) in self.violations.lock().iter() {
            for example in examples {
                writeln!(formatter, "VIOLATION {promise:?}: {example}")?;
            }
            counts.push(format!("{promise:?}: {count}"));
        }
        if counts.is_empty() {
            write!(formatter, "PASS: no violations")
        } else {
            write!(formatter, "FAIL: violations of {}", counts.join(", "))
        }
    }
}

/// Records a violation of `$promise` unless `$condition` holds.
macro_rules! require {
    ($report:expr, $promise:ident, $condition:expr, $($message:tt)+) => {{
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            $report.add_violation($crate::Promise::$promise, format_args!($($message)+));
        }
    }};
}
pub(crate) use require;
