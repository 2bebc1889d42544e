//! Equalizes the balances of a group once, however many calls run at the same time.
//!
//! A transfer in a mempool or in flight is in no balance, so calls must agree on one plan. They do so
//! in *rounds*, whose ids follow from the members and the currency. A round's *lock* is a declined
//! transfer that names a height. The round's transfers and their ids follow from the balances at that
//! height, so any call can finish them. A call does that before it locks the next round.

use basalt_api::{ErrorCode, TransactionState, has_window_ended};
use basalt_types::{AccountId, Amount, CurrencyId, Height, Leg, Operation, PaymentId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Client, ClientError, PaymentStatus, Receipt, Rejection, Sender, deadline::apply_deadline,
    declare_new_id, groups::MAX_CONCURRENT_CALLS, history::PageRequest, lookup::check_decided,
    scan::Scanner, submission::MAX_ATTEMPT_COUNT,
};

const LOCK_PREFIX: &str = "rebalance lock ";
/// Number of lock ids in one look-up.
const MAX_LOOKUP_LOCKS: u32 = 64;
/// The transfers of a round expire after this many block intervals, so that no call follows an old plan.
const ROUND_BLOCKS: u64 = 128;

/// Returns at most one transfer fewer than there are `balances`, after which they differ by at most 1.
fn plan_transfers(currency: CurrencyId, balances: &[(AccountId, Amount)]) -> Vec<Leg> {
    let mut balances = balances.to_vec();
    balances.sort_by_key(|&(_, balance)| std::cmp::Reverse(balance));
    let (total, count) = (
        balances.iter().map(|(_, balance)| u128::from(balance.0)).sum::<u128>(),
        balances.len() as u128,
    );
    let (mut surpluses, mut deficits) = (Vec::new(), Vec::new());
    for (rank, &(account, Amount(balance))) in (0..).zip(&balances) {
        // The richest keep the remainder, so a balanced group needs no transfer.
        let target = (total / count) as u64 + u64::from(rank < total % count);
        let list = if balance > target { &mut surpluses } else { &mut deficits };
        list.extend((balance != target).then_some((account, balance.abs_diff(target))));
    }
    let mut transfers = Vec::new();
    while let Some(((from, surplus), (to, deficit))) = surpluses.last_mut().zip(deficits.last_mut())
    {
        let amount = *surplus.min(deficit);
        transfers.push(Leg { from: *from, to: *to, currency, amount: Amount(amount) });
        (*surplus, *deficit) = (*surplus - amount, *deficit - amount);
        surpluses.pop_if(|(_, surplus)| *surplus == 0);
        deficits.pop_if(|(_, deficit)| *deficit == 0);
    }
    transfers
}

/// The terms of a lock.
#[derive(Clone, Copy)]
struct Round {
    /// The block whose balances determine the transfers.
    height: Height,
    /// The creation time of the transfers' ids.
    created_ms: u64,
}

impl Round {
    fn from_operation(operation: &Operation) -> Option<Self> {
        let Operation::Transfer { reference, .. } = operation else { return None };
        let (height, created_ms) = reference.as_str().strip_prefix(LOCK_PREFIX)?.split_once(' ')?;
        Some(Self { height: Height(height.parse().ok()?), created_ms: created_ms.parse().ok()? })
    }
}

struct Rebalancing<'a> {
    client: &'a Client,
    /// In the order of their accounts. The first sends the locks.
    members: Vec<&'a Sender>,
    currency: CurrencyId,
    window_ms: u64,
    round_ms: u64,
}

impl Client {
    /// Equalizes the balances of `members` in `currency` by transfers among them, and returns those.
    /// It sends nothing unless the keys of each member control its account. A repeated or concurrent
    /// call finishes the transfers of the other one, and returns them too.
    pub async fn rebalance_group(
        &self,
        members: &[Sender],
        currency: CurrencyId,
    ) -> Result<Vec<Receipt>, ClientError> {
        let mut members = Vec::from_iter(members);
        members.sort_by_key(|member| member.account());
        if let Some(pair) = members.windows(2).find(|pair| pair[0].account() == pair[1].account()) {
            let cause = format!("member {} occurs twice", pair[0].account());
            return Err(Rejection::InvalidOperation(cause).into());
        }
        let checks = Vec::from_iter(members.iter().map(|member| self.get_sender_account(member)));
        stream::iter(checks).buffered(MAX_CONCURRENT_CALLS).try_collect::<Vec<_>>().await?;
        if members.len() < 2 {
            return Ok(Vec::new());
        }
        let parameters = self.spec.parameters();
        let window_ms = parameters.get_payment_id_window_ms();
        let round_ms = window_ms.min(ROUND_BLOCKS * u64::from(parameters.block_interval_ms));
        let rebalancing = Rebalancing { client: self, members, currency, window_ms, round_ms };
        apply_deadline(self.options.transaction_timeout, rebalancing.run_rounds()).await
    }
}

impl Rebalancing<'_> {
    async fn run_rounds(&self) -> Result<Vec<Receipt>, ClientError> {
        let (client, mut receipts, mut attempt_count) = (self.client, Vec::new(), 0);
        loop {
            attempt_count += 1;
            let result = match self.run_next_round(&mut receipts).await {
                // The window of the lock's id has ended.
                Err(
                    ClientError::NotAccepted { .. }
                    | ClientError::Rejected(Rejection::PaymentIdExpired { .. }),
                ) if attempt_count < MAX_ATTEMPT_COUNT => continue,
                result => result,
            };
            return match result {
                Ok(()) => Ok(receipts),
                Err(error @ (ClientError::Rejected(_) | ClientError::BatchInterrupted(_)))
                    if receipts.is_empty() =>
                {
                    Err(error)
                }
                Err(error) => Err(client.build_interruption(error.into())),
            };
        }
    }

    /// Finishes the last round, and then runs another unless the balances are equal.
    async fn run_next_round(&self, receipts: &mut Vec<Receipt>) -> Result<(), ClientError> {
        let client = self.client;
        client.fetch_head_height(None).await?;
        // An id is still executable at the last millisecond of its window.
        let time_ms = client.get_verified_timestamp_ms().saturating_sub(1);
        let window_start_ms = time_ms - time_ms % self.window_ms;
        let (lock_id, mut last_round) = self.find_last_round(window_start_ms).await?;
        if last_round.is_none()
            && time_ms < window_start_ms + 2 * self.round_ms
            && let Some(previous_start_ms) = window_start_ms.checked_sub(self.window_ms)
        {
            last_round = self.find_last_round(previous_start_ms).await?.1;
        }
        if let Some(round) = last_round {
            receipts.extend(self.finish_round(round).await?);
        }
        let height = client.get_verified_height();
        if self.plan_round(height).await?.is_empty() {
            return Ok(());
        }
        let end_ms = client.get_verified_timestamp_ms() + self.round_ms;
        let round = Round { height, created_ms: end_ms.saturating_sub(self.window_ms) };
        let round = self.lock_round(lock_id, round).await?;
        let sends = self.list_transfers(round).await?.into_iter().map(|transfer| async move {
            client.execute_payment(transfer.sender, transfer.payment_id, transfer.operation).await
        });
        // A member that has spent its surplus meanwhile must not cancel the other transfers.
        let results = stream::iter(Vec::from_iter(sends)).buffered(MAX_CONCURRENT_CALLS);
        receipts.extend(client.combine_results(results.collect().await)?);
        Ok(())
    }

    /// Returns the id with `created_ms` and `indexes` that belongs to these members and this currency.
    fn derive_id(&self, created_ms: u64, indexes: &[u64]) -> PaymentId {
        let accounts = self.members.iter().map(|member| member.account().0);
        let values = [&Vec::from_iter(accounts), &[self.currency.0.into()][..], indexes].concat();
        let bytes = Vec::from_iter(values.into_iter().flat_map(u64::to_be_bytes));
        let hash = blake3::derive_key("basalt group rebalancing", &bytes);
        PaymentId::new(created_ms, *hash.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Returns the first unused lock id of the window, and the round before it.
    async fn find_last_round(
        &self,
        window_start_ms: u64,
    ) -> Result<(PaymentId, Option<Round>), ClientError> {
        let (client, mut last_lock, mut first_index) = (self.client, None, 0);
        'lookups: loop {
            let indexes = first_index..first_index + MAX_LOOKUP_LOCKS;
            let ids = Vec::from_iter(
                indexes.map(|index| self.derive_id(window_start_ms, &[index.into()])),
            );
            let statuses = client.fetch_payments(self.members[0].account(), &ids).await?;
            let time_ms = client.get_verified_timestamp_ms();
            // Without the payment set of an ended window, every id is unknown.
            if has_window_ended(&client.spec, ids[0], time_ms)
                && statuses.iter().all(|status| *status == PaymentStatus::Unknown)
            {
                check_decided(&statuses, ids[0])?;
            }
            for (id, status) in ids.into_iter().zip(statuses) {
                match status {
                    PaymentStatus::Executed(receipt) => {
                        last_lock = Some((id, Some(receipt.operation)));
                    }
                    // The block of this lock is pruned.
                    PaymentStatus::Unknown => last_lock = Some((id, None)),
                    // A late chunk may still have a lock of an ended window.
                    PaymentStatus::Pending { height }
                        if has_window_ended(&client.spec, id, time_ms) =>
                    {
                        client.wait_for_height(height.next()).await?;
                        continue 'lookups;
                    }
                    _ => {
                        let operation = match last_lock {
                            Some((lock_id, None)) => self.find_recent_lock(lock_id).await?,
                            lock => lock.and_then(|(_, operation)| operation),
                        };
                        return Ok((id, operation.as_ref().and_then(Round::from_operation)));
                    }
                }
            }
            first_index += MAX_LOOKUP_LOCKS;
        }
    }

    /// Returns the operation of `lock_id`, or `None` if the sender's history proves that the lock is too
    /// old for its round to be open. A node's claim that it is pruned proves nothing.
    async fn find_recent_lock(&self, lock_id: PaymentId) -> Result<Option<Operation>, ClientError> {
        let (client, sender) = (self.client, self.members[0].account());
        let height = client.get_verified_height();
        let mut request = PageRequest::new(height.saturating_sub(2 * ROUND_BLOCKS), height);
        let mut scanner = Scanner::for_sender(client, sender);
        while !request.is_empty() {
            let page = Box::pin(client.fetch_event_page(&mut scanner, sender, request)).await?;
            let lock = page.events.iter().map(|event| &event.transaction).find(|transaction| {
                transaction.from == sender
                    && transaction.replay_key.get_payment_id() == Some(lock_id)
            });
            if let Some(lock) = lock {
                return Ok(Some(lock.operation.clone()));
            }
            request.advance(&page);
        }
        Ok(None)
    }

    /// Proposes `round` under `lock_id`, and returns the round that has won that id.
    async fn lock_round(&self, lock_id: PaymentId, round: Round) -> Result<Round, ClientError> {
        let (sender, spec) = (self.members[0], &self.client.spec);
        // No shard reaches this index. The next one receives the locks of payouts, which scan those.
        let shard = spec.get_shard(sender.account());
        let to = AccountId::from_leaf_index(shard, u32::MAX - 1, spec.shard_count());
        let reference = format!("{LOCK_PREFIX}{} {}", round.height, round.created_ms);
        let reference = reference.parse().expect("the reference has at most 56 bytes");
        let lock =
            Operation::Transfer { to, currency: self.currency, amount: Amount(1), reference };
        // A failure needs no proof about the locks of other calls, because the next round reads them.
        declare_new_id(lock_id);
        match self.client.execute_payment(sender, lock_id, lock).await {
            Ok(_) | Err(ClientError::Rejected(Rejection::Declined { .. })) => Ok(round),
            Err(ClientError::Rejected(Rejection::PaymentConflict { operation, id, .. })) => {
                let cause = format!("transaction {id} has used a lock id; repeat the call");
                Ok(Round::from_operation(&operation).ok_or(Rejection::InvalidOperation(cause))?)
            }
            Err(error) => Err(error),
        }
    }

    async fn plan_round(&self, height: Height) -> Result<Vec<Leg>, ClientError> {
        let reads = self.members.iter().map(|member| async move {
            let balances = self.client.fetch_balances(member.account(), height).await?;
            Ok::<_, ClientError>((member.account(), balances.get(self.currency)))
        });
        let reads = stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_CALLS);
        Ok(plan_transfers(self.currency, &reads.try_collect::<Vec<_>>().await?))
    }

    async fn list_transfers(&self, round: Round) -> Result<Vec<RoundTransfer<'_>>, ClientError> {
        let build_transfer = |(Leg { from, to, currency, amount }, index)| {
            let sender = self.members.iter().find(|member| member.account() == from);
            let reference = "rebalance".parse().expect("it is short");
            RoundTransfer {
                sender: sender.expect("the plan has only members"),
                payment_id: self.derive_id(round.created_ms, &[round.height.0, index]),
                operation: Operation::Transfer { to, currency, amount, reference },
            }
        };
        Ok(self.plan_round(round.height).await?.into_iter().zip(0..).map(build_transfer).collect())
    }

    /// Makes every transfer of another call's `round` final, and returns those that were open and are paid.
    async fn finish_round(&self, round: Round) -> Result<Vec<Receipt>, ClientError> {
        let client = self.client;
        let end_ms = round.created_ms + self.window_ms;
        let is_old = client.get_verified_timestamp_ms() > end_ms + self.round_ms;
        let transfers = match self.list_transfers(round).await {
            // No transfer of it can execute, and only a credit to a stalled shard can be in flight.
            Err(error) if is_old && error.get_code() == Some(ErrorCode::NotRetained) => Vec::new(),
            result => result?,
        };
        let calls = transfers.into_iter().map(|transfer| async move {
            let RoundTransfer { sender, payment_id, operation } = transfer;
            match client.get_payment(sender.account(), payment_id).await? {
                PaymentStatus::Pending { .. } => {}
                PaymentStatus::Executed(Receipt { status, .. })
                    if status.state == TransactionState::Debited => {}
                PaymentStatus::Unknown if !is_old => {}
                _ => return Ok(None),
            }
            match client.execute_payment(sender, payment_id, operation).await {
                Err(ClientError::Rejected(
                    Rejection::Declined { .. } | Rejection::PaymentIdExpired { .. },
                )) => Ok(None),
                result => result.map(Some),
            }
        });
        let results = stream::iter(Vec::from_iter(calls)).buffered(MAX_CONCURRENT_CALLS);
        Ok(client.combine_results(results.collect().await)?.into_iter().flatten().collect())
    }
}

struct RoundTransfer<'a> {
    sender: &'a Sender,
    payment_id: PaymentId,
    operation: Operation,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_amounts(balances: &[u64]) -> Vec<(u64, u64, u64)> {
        let balances =
            Vec::from_iter((0..).map(AccountId).zip(balances.iter().copied().map(Amount)));
        let transfers = plan_transfers(CurrencyId(0), &balances);
        transfers.iter().map(|leg| (leg.from.0, leg.to.0, leg.amount.0)).collect()
    }

    #[test]
    fn moves_only_the_surpluses() {
        assert_eq!(plan_amounts(&[10, 0, 0]), [(0, 2, 3), (0, 1, 3)]);
        assert_eq!(plan_amounts(&[1, 9, 6, 0]), [(2, 3, 2), (1, 3, 2), (1, 0, 3)]);
        assert_eq!(plan_amounts(&[3, 4, 3]), []);
        assert_eq!(plan_amounts(&[]), []);
    }
}
