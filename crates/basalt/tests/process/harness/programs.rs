//! Detection of the optional programs that some tests run.

use std::{env, io::Write};

/// Returns whether all of `names` are installed, and otherwise reports the calling test as skipped.
///
/// Panics instead of returning `false` if the variable `CI` is set.
pub fn has_programs(names: &[&str]) -> bool {
    let mut directories: Vec<_> =
        env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
    // Debian installs tc outside the PATH of ordinary users.
    directories.push("/usr/sbin".into());
    let is_installed = |name| directories.iter().any(|directory| directory.join(name).is_file());
    let Some(missing_name) = names.iter().find(|&name| !is_installed(name)) else {
        return true;
    };
    report_skipped_test(&format!("{missing_name} is not installed"));
    false
}

/// Prints that the calling test is skipped because of `reason`. Panics if the variable `CI` is set.
pub fn report_skipped_test(reason: &str) {
    assert!(env::var_os("CI").is_none(), "no test may be skipped when CI is set, but {reason}");
    let thread = std::thread::current();
    let test_name = thread.name().unwrap_or("test");
    // The test runner captures `eprintln!`, and discards the output of a passing test.
    std::io::stderr().write_all(format!("SKIPPED {test_name}: {reason}\n").as_bytes()).unwrap();
}
