//! The `basalt-check` command. It exits with 0 without violations, 1 with violations, and 2 if it
//! cannot reach a verdict.

use std::process::ExitCode;

use basalt_check::{CheckOptions, run_check};
use clap::Parser;

fn main() -> ExitCode {
    match run_check(&CheckOptions::parse()) {
        Ok(report) => {
            println!("{report}");
            ExitCode::from(u8::from(!report.has_passed()))
        }
        Err(error) => {
            eprintln!("ERROR: {:#}", anyhow::Error::from(error));
            ExitCode::from(2)
        }
    }
}
