//! SDK and light client of the Basalt ledger.
//!
//! [`Client`] trusts only the genesis. It fails over between nodes, verifies their answers, and
//! gives each payment an id, which the ledger executes at most once.
//! [`NodeClient`] is the plain HTTP API of one node.
//!
//! Nodes that recently failed are asked last, and a read ends early once every node has given a
//! permanent error. A response may have 64 MiB if it is binary, an account or a block list, and otherwise 2 MiB.
//!
//! ```no_run
//! # use basalt_client::{Client, ClientError, ClientOptions, Sender};
//! # use basalt_types::*;
//! # async fn pay_invoice(spec: ChainSpec, secret_key: SecretKey) -> Result<(), ClientError> {
//! let urls = ["https://a.example", "https://b.example", "https://c.example"];
//! let client = Client::new(spec.into(), urls, ClientOptions::default())?;
//! let sender = Sender::new(AccountId(1), secret_key);
//! let transfer = Operation::Transfer {
//!     to: AccountId(2),
//!     currency: CurrencyId(0),
//!     amount: Amount(1250),
//!     reference: "invoice 17".parse().unwrap(),
//! };
//! let receipt = client.execute_operation(&sender, transfer).await?;
//! println!("credited at height {:?}", receipt.status.credit_height);
//! # Ok(())
//! # }
//! ```

mod access_token;
mod accounts;
mod batch;
mod changes;
mod client;
mod closures;
mod controllers;
mod cosigning;
mod deadline;
mod epochs;
mod error;
mod events;
mod exchange;
mod feed;
mod groups;
mod head;
mod history;
mod holds;
mod links;
mod liveness;
mod lookup;
mod node_client;
mod node_error;
mod node_pool;
mod node_selector;
mod orders;
mod outbox;
mod outcomes;
mod past_accounts;
mod past_holds;
mod proposal;
mod proposal_submission;
mod rebalancing;
mod receipt;
mod request_limits;
mod resolver;
mod restarts;
mod saved_height;
mod scan;
mod scan_cache;
mod sender;
mod signed_batch;
mod signer;
mod statement;
mod submission;
mod times;
mod tracker;
mod transfer_race;
mod transport;
mod verdict;
mod verification;

pub use access_token::AccessToken;
pub use basalt_verify::{AccountEvent, ReceiptError, SavedReceipt};
pub use batch::{BatchEntry, BatchJournal};
pub use client::{Client, ClientOptions};
pub use cosigning::{CoSignedOrder, OrderStatus};
pub use deadline::apply_deadline;
pub use epochs::EpochTracker;
pub use error::{ClientError, Rejection};
pub use events::StreamEvent;
pub use exchange::{Quote, Rate};
pub use feed::{BlockEvents, FeedQuery};
pub use groups::AccountGroup;
pub use holds::get_open_holds;
pub use lookup::PaymentStatus;
pub use node_client::NodeClient;
pub use node_error::{NodeError, NodeFailures};
pub use node_pool::{CallOptions, Endpoint, NodePool};
pub use node_selector::{NodeHealth, NodeLocation, NodeSelector};
pub use past_accounts::PastAccount;
pub use proposal::{Approver, Proposal};
pub use receipt::{Receipt, verify_receipt};
pub use saved_height::SavedHeight;
pub use scan::ScanProgress;
pub use sender::{Attempt, Sender};
pub use signer::{SignedAttempt, Signer, SignerError, prove_key};
pub use submission::{SubmissionError, SubmissionResult};
pub use transport::{TransportOptions, build_http_client, is_plaintext_url, redact_url};
pub use verdict::{FailureCause, Verdict, declare_new_id};
