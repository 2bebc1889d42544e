//! The calls of a client, of a statement and of a feed.

use std::path::PathBuf;

use basalt_binding::{ClientSettings, EndpointArgument};
use pyo3::prelude::*;

use crate::{
    call::Call,
    error::Result,
    genesis::Genesis,
    keys::KeyArgument,
    payments::OrderArgument,
    payout::RowArgument,
    transactions::{AttemptArgument, OperationArgument},
};

/// `from_height`, `to_height`, `from_time_ms` and `until_time_ms`.
#[derive(FromPyObject)]
pub struct Bounds(Option<u64>, Option<u64>, Option<u64>, Option<u64>);

impl From<Bounds> for basalt_binding::Bounds {
    fn from(Bounds(from_height, to_height, from_time_ms, until_time_ms): Bounds) -> Self {
        Self { from_height, to_height, from_time_ms, until_time_ms }
    }
}

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct Statement(basalt_binding::Statement);

#[pymethods]
impl Statement {
    fn read_page(&self) -> Result<Call> {
        Ok(Call(self.0.read_page()?))
    }
}

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct Feed(basalt_binding::Feed);

#[pymethods]
impl Feed {
    fn read_block(&self, from_height: Option<u64>) -> Result<Call> {
        Ok(Call(self.0.read_block(from_height)?))
    }
}

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct Client(basalt_binding::Client);

/// Defines the methods of `Client`: one for each signature, which converts the arguments and creates
/// the call of that name, and those of the block.
macro_rules! define_methods {
    ($(fn $name:ident($($argument:ident: $type:ty),*);)* { $($method:tt)* }) => {
        #[pymethods]
        impl Client {
            $(fn $name(&self, $($argument: $type),*) -> Result<Call> {
                Ok(Call(self.0.$name($($argument.into()),*)?))
            })*

            $($method)*
        }
    };
}

define_methods! {
    fn get_head_height();
    fn get_chain_time_ms();
    fn wait_for_due_recovery(account_id: &str);
    fn wait_for_height(height: u64);
    fn get_block_header(height: u64);
    fn get_account(account_id: &str, height: Option<u64>);
    fn get_payments(sender: &str, payment_ids: Vec<String>);
    fn resolve_payment_id(sender: &str, payment_id: &str);
    fn find_hold(hold_id: &str);
    fn get_receipt(transaction_id: &str);
    fn export_receipt(transaction_id: &str);
    fn get_period(account_id: &str, bounds: Bounds);
    fn generate_payment_id();
    fn choose_expiry_height(expiry_blocks: Option<u32>);
    fn prepare_attempt(
        sender: &str,
        key: KeyArgument,
        operation: OperationArgument,
        expiry_blocks: Option<u32>,
        payment_id: Option<&str>
    );
    fn submit_attempt(attempt: AttemptArgument);
    fn cosign_order(cosigner: &str, key: KeyArgument, order: OrderArgument, attempt: AttemptArgument);
    fn get_order_status(order: OrderArgument);
    fn renew_order(order: OrderArgument, payment: OperationArgument);
    fn open_group(registrar_key: KeyArgument, opening: OperationArgument, group_id: &str);
    fn rebalance_group(members: Vec<String>, key: KeyArgument, currency: String);
    fn get_controller(account_id: &str);
    fn list_closed_accounts(account_ids: Vec<String>);
    fn create_proposal(
        sender: &str,
        operation: OperationArgument,
        lifetime_seconds: f64,
        sequence: Option<u64>
    );
    fn submit_proposal(proposal_json: &str);

    {
        #[new]
        fn new(
            genesis: &Genesis,
            endpoints: Vec<EndpointArgument>,
            read_timeout_seconds: f64,
            transaction_timeout_seconds: f64,
            ca_file: Option<PathBuf>,
            client_certificate_file: Option<PathBuf>,
            token: Option<String>,
        ) -> Result<Self> {
            let settings = ClientSettings {
                read_timeout_seconds,
                transaction_timeout_seconds,
                ca_file,
                client_certificate_file,
                token,
            };
            Ok(Self(basalt_binding::Client::new(&genesis.0, endpoints, settings)?))
        }

        fn set_token(&self, token: &str) {
            self.0.set_token(token);
        }

        fn get_genesis(&self) -> Genesis {
            Genesis(self.0.get_genesis())
        }

        fn get_verified_height(&self) -> u64 {
            self.0.get_verified_height()
        }

        fn get_verified_timestamp_ms(&self) -> u64 {
            self.0.get_verified_timestamp_ms()
        }

        fn export_epochs(&self) -> Result<String> {
            Ok(self.0.export_epochs()?)
        }

        fn close(&self) {
            self.0.close();
        }

        fn open_statement(&self, account_id: &str, bounds: Bounds) -> Result<Statement> {
            Ok(Statement(self.0.open_statement(account_id, bounds.into())?))
        }

        fn open_feed(
            &self,
            account_id: Option<&str>,
            shards: Option<Vec<i64>>,
            to_height: Option<u64>,
            include_empty: bool,
        ) -> Result<Feed> {
            Ok(Feed(self.0.open_feed(account_id, shards, to_height, include_empty)?))
        }

        fn submit_attempts(&self, attempts: Vec<AttemptArgument>) -> Result<Call> {
            Ok(Call(self.0.submit_attempts(attempts.into_iter().map(Into::into).collect())?))
        }

        fn execute_order(
            &self,
            sender: &str,
            key: KeyArgument,
            operation: OperationArgument,
            payment_id: &str,
            cosigners: Vec<(String, KeyArgument)>,
        ) -> Result<Call> {
            let (key, operation) = (key.into(), operation.into());
            let cosigners = cosigners.into_iter().map(|(account, key)| (account, key.into()));
            Ok(Call(self.0.execute_order(sender, key, operation, payment_id, cosigners.collect())?))
        }

        fn pay_rows(
            &self,
            sender: &str,
            key: KeyArgument,
            payout_id: &str,
            rows: Vec<RowArgument>,
            new_payments: bool,
            accept_changed_references: bool,
        ) -> Result<Call> {
            Ok(Call(self.0.pay_rows(
                sender,
                key.into(),
                payout_id,
                rows.into_iter().map(Into::into).collect(),
                new_payments,
                accept_changed_references,
            )?))
        }
    }
}
