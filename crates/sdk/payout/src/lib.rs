//! Pays each row of a payout at most once, across crashes, reruns and machines.
//!
//! A payout is a sender and a [`PayoutName`]. Its payment ids carry that name, so the sender's
//! locks prove what it has paid, and a [`Journal`] only saves proving that again. A run locks one
//! round of ids for its rows, and the ledger executes each id once. `docs/payout-ids.md` has the rules.
//!
//! ```no_run
//! # use basalt_client::{Client, Sender};
//! # use basalt_payout::*;
//! # async fn pay_salaries(client: &Client, sender: &Sender) -> Result<(), PayoutError> {
//! let file = read_file(client.spec(), "january.csv".as_ref(), &FileFormat::default())?;
//! let name = "salaries-2027-01".parse()?;
//! let mut payout = Payout::new(client, sender.account(), &name, &file.rows, Default::default())?;
//! payout.pay_rows(sender).await?;
//! for result in payout.iter_results() {
//!     println!("line {}: {:?}", result.row.line, result.state);
//! }
//! # Ok(())
//! # }
//! ```

#[macro_use]
mod error;

mod checks;
mod history;
mod ids;
mod input;
mod journal;
mod legacy;
mod matching;
mod results;
mod resumption;
mod rounds;
mod row;
mod run;
mod similar_names;

pub use error::PayoutError;
pub use ids::PayoutName;
pub use input::{FileFormat, PayoutFile, SkippedLine, read_file};
pub use journal::{Journal, JournalError};
pub use results::{RowResult, RowState};
pub use row::{Outcome, Payment, PayoutRow};
pub use run::{MIN_PAYOUT_WINDOW_BLOCKS, Payout, PayoutOptions, ProgressCallback};
