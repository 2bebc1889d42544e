//! Named workloads: seeded streams of transfers with Poisson arrivals.

use std::time::Duration;

use basalt_types::{AccountId, Amount, CurrencyId, ShardId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};

use super::{Action, MixSettings, ScheduledTransfer, mix::Mix, permutation::Permutation};

const SENDER_EXPONENT: f64 = 0.8;
const RECEIVER_EXPONENT: f64 = 1.0;
pub(super) const MAX_AMOUNT: u64 = 5_000;
/// Not a divisor of the block interval, so that bursts meet every phase of a block.
const BURST_PERIOD_SECONDS: f64 = 0.7;
const BURST_SECONDS: f64 = 0.14;
const MAX_BURST_TRANSFERS: f64 = 3_000.0;
/// The distance between the hot shards of [`WorkloadName::Uneven`].
const HOT_SHARD_STRIDE: u16 = 16;
const CONTENTION_ACCOUNT_COUNT: u64 = 32;
/// Equals a test account's opening balance, so that many transfers lack funds.
const MAX_CONTENTION_AMOUNT: u64 = 1_000_000_000;

/// The distribution of senders, receivers and amounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadName {
    /// Senders Zipf 0.8 and receivers Zipf 1.0
    Skewed,
    /// Uniform senders and receivers
    Uniform,
    /// Uniform, but every 16th shard sends and receives three times the mean
    Uneven,
    /// Skewed, with the transfers of every 700 ms in their first 140 ms
    Bursts,
    /// One account receives 50%; the rest is skewed
    HotReceiver,
    /// One account sends 25% in bursts of 3,000; the rest is skewed
    HotSender,
    /// Distinct accounts of one shard send 30%; the rest is skewed
    HotShard,
    /// 24% go from all shards to distinct accounts of one shard; the rest is skewed
    ReceiptFlood,
    /// 32 accounts exchange amounts so large that many transfers are declined
    Contention,
    /// A third skewed transfers, a quarter co-signed exchanges, and the rest holds and settlements
    WalletMix,
}

impl WorkloadName {
    /// Returns the default share of the transfers that are hot.
    pub fn get_hot_share(self) -> f64 {
        match self {
            Self::Uneven => 2.0 / f64::from(HOT_SHARD_STRIDE - 1),
            Self::HotReceiver => 0.5,
            Self::HotSender => 0.25,
            Self::HotShard => 0.3,
            Self::ReceiptFlood => 0.24,
            Self::Skewed | Self::Uniform | Self::Bursts | Self::Contention | Self::WalletMix => 0.0,
        }
    }
}

/// A named workload with its parameters.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub name: WorkloadName,
    /// Below 1. Workloads without hot transfers ignore it.
    pub hot_share: f64,
    /// Total over all partitions. Must be positive.
    pub transfers_per_second: f64,
    pub duration: Duration,
    pub seed: u64,
    /// Must be positive.
    pub account_count: u64,
    pub shard_count: u16,
    pub currency: CurrencyId,
    /// Present for [`WorkloadName::WalletMix`].
    pub mix: Option<MixSettings>,
}

impl Workload {
    /// Generates the transfers of all partitions, in order of `offset`.
    pub fn generate_transfers(self) -> impl Iterator<Item = ScheduledTransfer> {
        let mut generator = Generator::new(self);
        let funding = self.mix.into_iter().flat_map(move |settings| settings.iter_funding(self));
        (funding.chain(std::iter::repeat_with(move || generator.draw_transfer())))
            .take_while(move |transfer| transfer.offset < self.duration)
    }

    /// Returns the expected number of transfers.
    pub fn estimate_transfer_count(self) -> f64 {
        self.transfers_per_second * self.duration.as_secs_f64()
    }
}

/// A Zipf distribution whose ranks are scattered over all accounts.
struct RankedAccounts {
    ranks: Zipf<f64>,
    permutation: Permutation,
}

impl RankedAccounts {
    fn new(account_count: u64, exponent: f64, random: &mut ChaCha8Rng) -> Self {
        let ranks = Zipf::new(account_count as f64, exponent).expect("account_count is positive");
        Self { ranks, permutation: Permutation::new(account_count, random) }
    }

    fn get_account(&self, rank: u64) -> AccountId {
        AccountId(self.permutation.map_index(rank))
    }

    fn draw_account(&self, random: &mut ChaCha8Rng) -> AccountId {
        self.get_account(random.sample(self.ranks) as u64 - 1)
    }
}

struct Generator {
    workload: Workload,
    random: ChaCha8Rng,
    senders: RankedAccounts,
    receivers: RankedAccounts,
    hot_shard: ShardId,
    hot_shard_leaves: Permutation,
    next_arrival_seconds: f64,
    /// Number of transfers drawn so far from bursts or from `hot_shard_leaves`.
    hot_transfer_count: u64,
    mix: Option<Mix>,
}

impl Generator {
    fn new(workload: Workload) -> Self {
        let Workload { account_count, shard_count, .. } = workload;
        let mut random = ChaCha8Rng::seed_from_u64(workload.seed);
        let hot_shard = AccountId(random.random_range(0..account_count)).get_shard(shard_count);
        let leaf_count = (account_count - u64::from(hot_shard.0)).div_ceil(shard_count.into());
        let mut generator = Self {
            workload,
            senders: RankedAccounts::new(account_count, SENDER_EXPONENT, &mut random),
            receivers: RankedAccounts::new(account_count, RECEIVER_EXPONENT, &mut random),
            hot_shard,
            hot_shard_leaves: Permutation::new(leaf_count, &mut random),
            random,
            next_arrival_seconds: 0.0,
            hot_transfer_count: 0,
            mix: workload.mix.map(|settings| Mix::new(workload, settings)),
        };
        generator.take_arrival();
        generator
    }

    /// Returns the time of the next Poisson arrival in seconds, and draws the following one.
    fn take_arrival(&mut self) -> f64 {
        let has_bursts = self.workload.name == WorkloadName::HotSender;
        let share = if has_bursts { 1.0 - self.workload.hot_share } else { 1.0 };
        let seconds = self.next_arrival_seconds;
        self.next_arrival_seconds +=
            self.random.sample::<f64, _>(Exp1) / (share * self.workload.transfers_per_second);
        seconds
    }

    /// Returns the time of the next burst transfer, if it precedes the next Poisson arrival.
    fn take_burst_arrival(&mut self) -> Option<f64> {
        let rate = self.workload.hot_share * self.workload.transfers_per_second;
        // A run too small for a full burst gets one smaller burst, which keeps the share.
        let size = (rate * self.workload.duration.as_secs_f64()).ceil().min(MAX_BURST_TRANSFERS);
        let seconds = ((self.hot_transfer_count as f64 / size).floor() + 0.5) * size / rate;
        (seconds <= self.next_arrival_seconds).then(|| {
            self.hot_transfer_count += 1;
            seconds
        })
    }

    /// Returns an account of the hot shard. None repeats until all have been returned.
    fn take_hot_shard_account(&mut self) -> AccountId {
        let leaf_index = self.hot_shard_leaves.map_index(self.hot_transfer_count) as u32;
        self.hot_transfer_count += 1;
        AccountId::from_leaf_index(self.hot_shard, leaf_index, self.workload.shard_count)
    }

    fn draw_uniform_account(&mut self, rank_count: u64) -> AccountId {
        self.senders.get_account(self.random.random_range(0..rank_count))
    }

    /// Draws a uniform account, and moves it to a hot shard with probability `hot_share`.
    fn draw_uneven_account(&mut self) -> AccountId {
        let Workload { hot_share, account_count, shard_count, .. } = self.workload;
        let account = self.draw_uniform_account(account_count);
        let distance = account.get_shard(shard_count).0 % HOT_SHARD_STRIDE;
        let is_moved = self.random.random_bool(hot_share);
        if is_moved { AccountId(account.0 - u64::from(distance)) } else { account }
    }

    fn draw_transfer(&mut self) -> ScheduledTransfer {
        let Workload { name, hot_share, account_count, shard_count, currency, .. } = self.workload;
        let mut from = self.senders.draw_account(&mut self.random);
        let mut to = self.receivers.draw_account(&mut self.random);
        let (mut is_hot, mut max_amount, mut burst_seconds) = (false, MAX_AMOUNT, None);
        match name {
            WorkloadName::Skewed | WorkloadName::WalletMix => {}
            WorkloadName::Bursts => {
                let seconds = self.take_arrival();
                let phase = seconds % BURST_PERIOD_SECONDS;
                // The last period may be partial, and must not gain later arrivals.
                let is_scheduled = seconds < self.workload.duration.as_secs_f64();
                let compressed = seconds - phase + phase * BURST_SECONDS / BURST_PERIOD_SECONDS;
                burst_seconds = Some(if is_scheduled { compressed } else { seconds });
            }
            WorkloadName::Uniform => {
                [from, to] = [(); 2].map(|()| self.draw_uniform_account(account_count));
            }
            WorkloadName::Uneven => {
                [from, to] = [(); 2].map(|()| self.draw_uneven_account());
                is_hot = from.get_shard(shard_count).0.is_multiple_of(HOT_SHARD_STRIDE);
            }
            WorkloadName::HotReceiver => {
                let hot_receiver = self.receivers.get_account(account_count - 1);
                if self.random.random_bool(hot_share) {
                    to = hot_receiver;
                }
                is_hot = to == hot_receiver;
            }
            WorkloadName::HotSender => {
                let hot_sender = self.senders.get_account(account_count - 1);
                burst_seconds = self.take_burst_arrival();
                if burst_seconds.is_some() {
                    from = hot_sender;
                }
                is_hot = from == hot_sender;
            }
            WorkloadName::HotShard => {
                if self.random.random_bool(hot_share) {
                    from = self.take_hot_shard_account();
                }
                is_hot = from.get_shard(shard_count) == self.hot_shard;
            }
            WorkloadName::ReceiptFlood => {
                if self.random.random_bool(hot_share) {
                    from = self.draw_uniform_account(account_count);
                    to = self.take_hot_shard_account();
                }
                is_hot = to.get_shard(shard_count) == self.hot_shard;
            }
            WorkloadName::Contention => {
                [from, to] = [(); 2].map(|()| self.draw_uniform_account(CONTENTION_ACCOUNT_COUNT));
                max_amount = MAX_CONTENTION_AMOUNT;
            }
        }
        let offset = Duration::from_secs_f64(burst_seconds.unwrap_or_else(|| self.take_arrival()));
        let amount = Amount(self.random.random_range(1..=max_amount));
        let transfer = ScheduledTransfer {
            offset,
            from,
            to,
            currency,
            amount,
            is_hot,
            action: Action::Transfer,
        };
        self.mix.as_mut().map_or(transfer, |mix| mix.draw_operation(transfer, &mut self.random))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use clap::ValueEnum;

    use super::*;

    const ACCOUNT_COUNT: u64 = 4_000_000;
    const SHARD_COUNT: u16 = 64;

    fn generate_transfers(name: WorkloadName, seed: u64) -> Vec<ScheduledTransfer> {
        let workload = Workload {
            name,
            hot_share: name.get_hot_share(),
            transfers_per_second: 24_000.0,
            duration: Duration::from_secs(5),
            seed,
            account_count: ACCOUNT_COUNT,
            shard_count: SHARD_COUNT,
            currency: CurrencyId(0),
            mix: None,
        };
        workload.generate_transfers().collect()
    }

    /// Returns each key with its share of `transfers`, the most frequent first.
    fn rank_keys<K: Ord>(
        transfers: &[ScheduledTransfer],
        get_key: impl Fn(&ScheduledTransfer) -> K,
    ) -> Vec<(K, f64)> {
        let mut shares = BTreeMap::new();
        for transfer in transfers {
            *shares.entry(get_key(transfer)).or_insert(0.0) += 1.0 / transfers.len() as f64;
        }
        let mut ranking: Vec<(K, f64)> = shares.into_iter().collect();
        ranking.sort_by(|left, right| right.1.total_cmp(&left.1));
        ranking
    }

    #[track_caller]
    fn assert_near(actual: f64, expected: f64, relative_tolerance: f64) {
        let error = (actual / expected - 1.0).abs();
        assert!(error <= relative_tolerance, "actual={actual}, expected={expected}");
    }

    #[test]
    fn generates_sorted_reproducible_transfers_at_the_requested_rate() {
        for &name in WorkloadName::value_variants() {
            let transfers = generate_transfers(name, 1);
            assert_near(transfers.len() as f64, 120_000.0, 0.01);
            assert!(transfers.is_sorted_by_key(|transfer| transfer.offset), "{name:?}");
            assert!(transfers.iter().all(|row| row.from.max(row.to).0 < ACCOUNT_COUNT), "{name:?}");
            assert!(transfers == generate_transfers(name, 1), "{name:?}");
            assert!(transfers != generate_transfers(name, 2), "{name:?}");
        }
    }

    #[test]
    fn follows_the_skewed_distributions() {
        let transfers = generate_transfers(WorkloadName::Skewed, 3);
        let senders = rank_keys(&transfers, |transfer| transfer.from);
        let receivers = rank_keys(&transfers, |transfer| transfer.to);
        for (ranking, exponent) in [(&senders, 0.8), (&receivers, 1.0)] {
            let total: f64 = (1..=ACCOUNT_COUNT).map(|rank| (rank as f64).powf(-exponent)).sum();
            assert_near(ranking[0].1, 1.0 / total, 0.1);
            assert_near(ranking[1].1, 2f64.powf(-exponent) / total, 0.1);
        }
        assert_ne!(senders[0].0, receivers[0].0);

        let amounts = transfers.iter().map(|transfer| transfer.amount.0);
        assert_eq!((amounts.clone().min(), amounts.max()), (Some(1), Some(5_000)));

        // An exponential gap exceeds its mean with probability 1/e.
        let mean_gap = Duration::from_secs(1) / 24_000;
        let long_gaps =
            transfers.windows(2).filter(|pair| pair[1].offset - pair[0].offset > mean_gap);
        assert_near(long_gaps.count() as f64 / transfers.len() as f64, (-1f64).exp(), 0.02);
    }

    #[test]
    fn schedules_bursts_in_the_first_fifth_of_each_period() {
        let transfers = generate_transfers(WorkloadName::Bursts, 8);
        let phases = transfers.iter().map(|transfer| transfer.offset.as_millis() % 700);
        assert_eq!(phases.max(), Some(139));
    }

    #[test]
    fn pays_half_of_all_transfers_to_the_hot_receiver() {
        let transfers = generate_transfers(WorkloadName::HotReceiver, 4);
        let (receiver, share) = rank_keys(&transfers, |transfer| transfer.to)[0];
        assert_near(share, 0.5, 0.02);
        assert!(transfers.iter().all(|transfer| transfer.is_hot == (transfer.to == receiver)));
    }

    #[test]
    fn sends_a_quarter_from_the_hot_sender_in_bursts() {
        let mut transfers = generate_transfers(WorkloadName::HotSender, 5);
        assert_near(rank_keys(&transfers, |transfer| transfer.from)[0].1, 0.25, 0.02);
        transfers.retain(|transfer| transfer.is_hot);
        assert_eq!(transfers.len(), 30_000);
        assert_eq!(rank_keys(&transfers, |transfer| transfer.offset).len(), 10);
    }

    #[test]
    fn uses_distinct_accounts_of_the_hot_shard() {
        for (name, share) in [(WorkloadName::HotShard, 0.3), (WorkloadName::ReceiptFlood, 0.24)] {
            let get_account = |transfer: &ScheduledTransfer| {
                if name == WorkloadName::HotShard { transfer.from } else { transfer.to }
            };
            let mut transfers = generate_transfers(name, 6);
            transfers.retain(|transfer| transfer.is_hot);
            let shards = rank_keys(&transfers, |row| get_account(row).get_shard(SHARD_COUNT));
            assert_eq!(shards.len(), 1, "{name:?}");
            assert_near(rank_keys(&transfers, get_account).len() as f64, share * 120_000.0, 0.04);
        }
    }

    #[test]
    fn gives_four_of_64_shards_three_times_the_mean() {
        let transfers = generate_transfers(WorkloadName::Uneven, 9);
        let senders = rank_keys(&transfers, |transfer| transfer.from.get_shard(SHARD_COUNT));
        let receivers = rank_keys(&transfers, |transfer| transfer.to.get_shard(SHARD_COUNT));
        for ranking in [senders, receivers] {
            assert_near(ranking[3].1 * f64::from(SHARD_COUNT), 3.0, 0.05);
            assert_near(ranking[4].1 * f64::from(SHARD_COUNT), 13.0 / 15.0, 0.1);
        }
    }

    #[test]
    fn limits_contention_to_a_small_account_set() {
        let transfers = generate_transfers(WorkloadName::Contention, 7);
        assert_eq!(rank_keys(&transfers, |transfer| transfer.from).len(), 32);
        assert_eq!(rank_keys(&transfers, |transfer| transfer.from.max(transfer.to)).len(), 32);
    }
}
