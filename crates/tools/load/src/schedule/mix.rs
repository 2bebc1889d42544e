//! The `wallet-mix` workload: a third transfers, a quarter exchanges, and the rest holds and settlements.
//!
//! Providers and card processors are the first accounts of each shard. The treasury funds the providers
//! at offset 0, and exchanges start after [`FUNDING_TIME`]. Until the target number of holds is open, each
//! card operation is a hold. From then on it settles the oldest whenever the target is reached.

use std::{collections::VecDeque, time::Duration};

use anyhow::{Context, ensure};
use basalt_types::{AccountId, Amount, ChainSpec, CurrencyId, Feature, ShardId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Action, HoldTerms, ScheduledTransfer, Workload, workload::MAX_AMOUNT};

const EXCHANGE_SHARE: f64 = 1.0 / 4.0;
const CARD_SHARE: f64 = 5.0 / 12.0;
/// The share of holds that nobody settles, so that producers release them.
const ABANDONED_SHARE: f64 = 0.01;
const VOID_SHARE: f64 = 0.04;
/// With 64 shards, just over 500,000 holds are open.
const OPEN_HOLDS_PER_SHARD: f64 = 7_900.0;
/// Keeps the senders of a small network far below their limit.
const MAX_OPEN_HOLDS_PER_ACCOUNT: f64 = 4.0;
/// Each has one member on every shard, which the shard's fee account follows.
const PROVIDER_COUNT: u32 = 4;
/// Rounded up to a multiple of the partition count.
const MIN_PROCESSOR_COUNT: u32 = 4;
const TARGET_CURRENCY_CODE: &str = "MXN";
/// Minor units of the target currency for 10,000 of the source currency.
const EXCHANGE_RATE: u64 = 172_531;
/// A provider's member gets this multiple of what an average one pays.
const FUNDING_FACTOR: f64 = 8.0;
const FUNDING_TIME: Duration = Duration::from_secs(5);
/// The schedule is open loop, so a settlement leaves its hold this long to become final.
const MIN_HOLD_AGE: Duration = Duration::from_secs(5);
/// Time from the expected settlement of a hold, or from the creation of an abandoned one, to its expiry.
const EXPIRY_MARGIN: Duration = Duration::from_secs(30);

/// What the mix needs beyond a [`Workload`].
#[derive(Clone, Copy, Debug)]
pub struct MixSettings {
    pub target_currency: CurrencyId,
    pub treasury: AccountId,
    /// A hold and its settlement have senders of one partition, which knows the hold's id.
    pub partition_count: u32,
}

impl MixSettings {
    /// Fails unless a test network with `spec` and `account_count` can run the mix.
    pub fn new(spec: &ChainSpec, account_count: u64, partition_count: u32) -> anyhow::Result<Self> {
        let min_version = spec.get_latest_validators().config().min_version;
        let version = min_version.max(spec.genesis().version.into());
        ensure!(
            // A restart activates version 5 too.
            version >= Feature::Holds.get_first_version().into() || !spec.restarts().is_empty(),
            "wallet-mix requires protocol version 5, in the genesis or in genesis.epochs.json"
        );
        let min_count = u64::from(PROVIDER_COUNT + 1) * u64::from(spec.shard_count());
        ensure!(
            account_count >= min_count,
            "account_count is {account_count}, but wallet-mix requires at least {min_count}"
        );
        let target_currency = (spec.find_currency(TARGET_CURRENCY_CODE))
            .with_context(|| format!("wallet-mix requires the currency {TARGET_CURRENCY_CODE}"))?;
        let treasury = spec.get_currency(target_currency).expect("the id was just found").treasury;
        Ok(Self { target_currency, treasury, partition_count })
    }

    /// Iterates over the transfers that fund the providers of `workload`.
    pub(super) fn iter_funding(
        self,
        workload: Workload,
    ) -> impl Iterator<Item = ScheduledTransfer> {
        let member_count = u64::from(PROVIDER_COUNT) * u64::from(workload.shard_count);
        let exchange_count = EXCHANGE_SHARE * workload.estimate_transfer_count();
        let funded_count = FUNDING_FACTOR * exchange_count / member_count as f64 + 100.0;
        let amount = Amount(funded_count as u64 * convert_amount(MAX_AMOUNT / 2));
        (0..member_count).map(move |number| ScheduledTransfer {
            from: self.treasury,
            to: AccountId(number),
            currency: self.target_currency,
            amount,
            ..ScheduledTransfer::default()
        })
    }
}

fn convert_amount(amount: u64) -> u64 {
    amount * EXCHANGE_RATE / 10_000
}

/// Turns transfers into the operations of the mix.
pub(super) struct Mix {
    workload: Workload,
    settings: MixSettings,
    target_hold_count: usize,
    /// The time for which a hold is expected to stay open.
    hold_lifetime: Duration,
    /// The holds that await their settlement, oldest first.
    open_holds: VecDeque<ScheduledTransfer>,
    hold_count: u64,
}

impl Mix {
    pub fn new(workload: Workload, settings: MixSettings) -> Self {
        let card_rate = CARD_SHARE * workload.transfers_per_second;
        // A short run opens fewer, so that two thirds of it have settlements.
        let target_count = (OPEN_HOLDS_PER_SHARD * f64::from(workload.shard_count))
            .min(CARD_SHARE * workload.estimate_transfer_count() / 3.0)
            .min(MAX_OPEN_HOLDS_PER_ACCOUNT * workload.account_count as f64);
        Self {
            workload,
            settings,
            target_hold_count: target_count as usize,
            hold_lifetime: Duration::from_secs_f64(2.0 * target_count / card_rate)
                + 2 * MIN_HOLD_AGE,
            open_holds: VecDeque::new(),
            hold_count: 0,
        }
    }

    /// Returns the operation at the time of `transfer`, which supplies its parties and its amount.
    pub fn draw_operation(
        &mut self,
        transfer: ScheduledTransfer,
        random: &mut ChaCha8Rng,
    ) -> ScheduledTransfer {
        let draw: f64 = random.random();
        if draw < CARD_SHARE {
            let may_settle = self.open_holds.len() >= self.target_hold_count;
            let is_due = |hold: &mut ScheduledTransfer| {
                may_settle && hold.offset + MIN_HOLD_AGE <= transfer.offset
            };
            match self.open_holds.pop_front_if(is_due) {
                Some(hold) => draw_settlement(hold, transfer.offset, random),
                None => self.draw_hold(transfer, random),
            }
        } else if draw < CARD_SHARE + EXCHANGE_SHARE && transfer.offset >= FUNDING_TIME {
            self.draw_exchange(transfer, random)
        } else {
            transfer
        }
    }

    fn get_account(&self, neighbor: AccountId, leaf_index: u32) -> AccountId {
        let shard: ShardId = neighbor.get_shard(self.workload.shard_count);
        AccountId::from_leaf_index(shard, leaf_index, self.workload.shard_count)
    }

    fn draw_exchange(
        &self,
        transfer: ScheduledTransfer,
        random: &mut ChaCha8Rng,
    ) -> ScheduledTransfer {
        let action = Action::Exchange {
            provider: self.get_account(transfer.from, random.random_range(0..PROVIDER_COUNT)),
            target_currency: self.settings.target_currency,
            target_amount: Amount(convert_amount(transfer.amount.0)),
            fee_account: self.get_account(transfer.from, PROVIDER_COUNT),
            fee: Amount(transfer.amount.0.div_ceil(100)),
        };
        ScheduledTransfer { action, ..transfer }
    }

    /// Cardholders are uniform, because the most active skewed senders would exceed their limit of holds.
    fn draw_hold(
        &mut self,
        transfer: ScheduledTransfer,
        random: &mut ChaCha8Rng,
    ) -> ScheduledTransfer {
        let from = AccountId(random.random_range(0..self.workload.account_count));
        let processor_count = MIN_PROCESSOR_COUNT.next_multiple_of(self.settings.partition_count);
        let leaf_index =
            from.get_leaf_index(self.workload.shard_count) % u64::from(processor_count);
        let is_abandoned = random.random_bool(ABANDONED_SHARE);
        let lifetime = if is_abandoned { Duration::ZERO } else { self.hold_lifetime };
        let terms = HoldTerms {
            number: self.hold_count,
            settler: self.get_account(from, leaf_index as u32),
            expiry_offset_ms: (transfer.offset + lifetime + EXPIRY_MARGIN).as_millis() as u64,
        };
        let hold =
            ScheduledTransfer { from, action: Action::Hold { terms, is_abandoned }, ..transfer };
        self.hold_count += 1;
        self.open_holds.extend((!is_abandoned).then_some(hold));
        hold
    }
}

/// Captures 80% to 100% of `hold`, or voids it.
fn draw_settlement(
    hold: ScheduledTransfer,
    offset: Duration,
    random: &mut ChaCha8Rng,
) -> ScheduledTransfer {
    let Action::Hold { terms, .. } = hold.action else { unreachable!("only holds are queued") };
    let held = hold.amount.0;
    let paid =
        if random.random_bool(VOID_SHARE) { 0 } else { held - random.random_range(0..=held / 5) };
    ScheduledTransfer { offset, action: Action::Settlement { terms, paid: Amount(paid) }, ..hold }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::schedule::{Partition, WorkloadName};

    const SHARD_COUNT: u16 = 64;
    const TREASURY: AccountId = AccountId(200_000_002);

    #[test]
    fn accepts_a_chain_that_a_restart_has_moved_to_version_5() {
        use basalt_runtime::testing::{TestConfig, TestLedger};
        use basalt_types::{Height, ProtocolVersion};

        let ledger = TestLedger::from_version(&TestConfig::default(), ProtocolVersion::V4);
        let mut genesis = ledger.spec().genesis().clone();
        genesis.currencies[1].code = TARGET_CURRENCY_CODE.into();
        let ledger = TestLedger::from_genesis(genesis, ledger.states);
        let spec = ledger.spec();
        let restarted = basalt_api::testing::restart_spec(spec, Height(0), *spec.chain_id(), false);
        assert!(MixSettings::new(spec, 1000, 1).is_err());
        MixSettings::new(&restarted, 1000, 1).unwrap();
    }

    fn generate_operations(
        seconds: u64,
        partition_count: u32,
    ) -> impl Iterator<Item = ScheduledTransfer> {
        let workload = Workload {
            name: WorkloadName::WalletMix,
            hot_share: 0.0,
            transfers_per_second: 60_000.0,
            duration: Duration::from_secs(seconds),
            seed: 1,
            account_count: 200_000_000,
            shard_count: SHARD_COUNT,
            currency: CurrencyId(0),
            mix: Some(MixSettings {
                target_currency: CurrencyId(2),
                treasury: TREASURY,
                partition_count,
            }),
        };
        workload.generate_transfers()
    }

    #[test]
    fn keeps_its_shares_and_500_000_open_holds_at_the_reference_size() {
        let (mut counts, mut open_count, mut liquidity) = ([0_u32; 4], 0, HashMap::new());
        for row in generate_operations(70, 4) {
            match row.action {
                Action::Hold { is_abandoned, .. } => open_count += u32::from(!is_abandoned),
                Action::Settlement { terms, .. } => {
                    open_count -= 1;
                    assert!(row.offset.as_millis() as u64 + 30_000 < terms.expiry_offset_ms);
                }
                Action::Exchange { provider, target_amount, .. } => {
                    let balance: &mut u64 = liquidity.get_mut(&provider).unwrap();
                    *balance = balance.checked_sub(target_amount.0).unwrap();
                }
                Action::Transfer if row.from == TREASURY => {
                    _ = liquidity.insert(row.to, row.amount.0)
                }
                Action::Transfer => {}
            }
            if row.offset.as_secs() >= 25 {
                counts[row.action.get_index()] += 1;
                assert!((500_000..510_000).contains(&open_count), "open_count={open_count}");
            }
        }
        let total: u32 = counts.iter().sum();
        assert_eq!(counts.map(|count| (100 * count + total / 2) / total), [33, 25, 21, 21]);
    }

    #[test]
    fn settles_each_hold_at_most_once_from_its_own_shard_and_partition() {
        for count in [1, 3, 5] {
            let mut holds = HashMap::new();
            for row in generate_operations(7, count) {
                match row.action {
                    Action::Hold { terms, .. } => assert_eq!(holds.insert(terms.number, row), None),
                    Action::Settlement { terms, paid } => {
                        let (hold, settler) =
                            (holds.remove(&terms.number).unwrap(), row.get_sender());
                        assert!(paid <= hold.amount && hold.offset + MIN_HOLD_AGE <= row.offset);
                        assert_eq!(
                            settler.get_shard(SHARD_COUNT),
                            hold.from.get_shard(SHARD_COUNT)
                        );
                        for partition in (0..count).map(|index| Partition { index, count }) {
                            let contains = |account| partition.contains(account, SHARD_COUNT);
                            assert_eq!(contains(settler), contains(hold.from));
                        }
                    }
                    _ => {}
                }
            }
        }
    }
}
