//! Account groups: one account on each shard.
//!
//! A transaction debits only accounts of its sender's shard. A service that takes part in its
//! customers' payments, such as a liquidity provider, therefore has a member on every shard.

use basalt_types::{
    AccountId, Amount, ChainSpec, CurrencyId, Leg, Operation, PaymentId, ProvenKey, ShardId,
};
use futures::{StreamExt, TryStreamExt, stream};

use crate::sender::pin_opening_id;
use crate::{
    Client, ClientError, Receipt, Rejection, Sender, declare_new_id, verdict::take_new_id,
};

const MAX_CONCURRENT_CALLS: usize = 32;

/// One account on each shard, normally with the same keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountGroup {
    members: Vec<AccountId>,
}

impl AccountGroup {
    /// Creates the group of `members`, in any order. Fails unless each shard has exactly one.
    pub fn new(
        spec: &ChainSpec,
        members: impl IntoIterator<Item = AccountId>,
    ) -> Result<Self, Rejection> {
        let mut members = Vec::from_iter(members);
        members.sort_by_key(|&member| spec.get_shard(member));
        for shard in spec.iter_shards() {
            let count = members.iter().filter(|&&member| spec.get_shard(member) == shard).count();
            if count != 1 {
                let cause = format!("the group has {count} members on shard {shard}, expected 1");
                return Err(Rejection::InvalidOperation(cause));
            }
        }
        Ok(Self { members })
    }

    /// The members, in the order of their shards.
    pub fn members(&self) -> &[AccountId] {
        &self.members
    }

    /// Returns the member that a transaction of `sender` can debit.
    pub fn select_member(&self, sender: AccountId) -> AccountId {
        self.members[sender.get_shard(self.members.len() as u16).as_index()]
    }
}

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

impl Client {
    /// Opens an account with `key` on each shard. `registrar` is any registrar account. A repeat with
    /// the same `group_id`, also after a failure, opens only the missing members.
    pub async fn open_group(
        &self,
        registrar: &Sender,
        key: ProvenKey,
        group_id: PaymentId,
    ) -> Result<AccountGroup, ClientError> {
        let is_new = take_new_id(group_id);
        let open_member = |shard: ShardId| async move {
            if is_new {
                declare_new_id(pin_opening_id(group_id, shard));
            }
            let sender =
                registrar.with_account(self.spec.get_registrar_account(shard)).with_new_keys([key]);
            let operation = Operation::OpenAccount { public_key: key.public_key() };
            let receipt = self
                .execute_order(&sender, pin_opening_id(group_id, shard), operation, |_| {})
                .await?;
            Ok::<_, ClientError>(
                receipt.status.opened_account.expect("an opening is declined or opens an account"),
            )
        };
        let openings =
            stream::iter(self.spec.iter_shards()).map(open_member).buffered(MAX_CONCURRENT_CALLS);
        Ok(AccountGroup::new(&self.spec, openings.try_collect::<Vec<_>>().await?)?)
    }

    /// Equalizes the balances of `members` in `currency` by transfers among them, and returns those.
    /// It sends nothing unless the keys of each member control its account. A repeat is safe, because it
    /// starts from the current balances and no money leaves the members.
    pub async fn rebalance_group(
        &self,
        members: &[Sender],
        currency: CurrencyId,
    ) -> Result<Vec<Receipt>, ClientError> {
        let code = &basalt_api::get_currency_code(&self.spec, currency);
        let read_balance = |index: usize| async move {
            let account = members[index].account();
            if members[..index].iter().any(|other| other.account() == account) {
                return Err(
                    Rejection::InvalidOperation(format!("member {account} occurs twice")).into()
                );
            }
            let state = self.get_sender_account(&members[index]).await?;
            let state = self.get_account(account).await?.unwrap_or(state);
            Ok::<_, ClientError>((account, state.balances.get(code).copied().unwrap_or_default()))
        };
        let reads = stream::iter(0..members.len()).map(read_balance).buffered(MAX_CONCURRENT_CALLS);
        let balances: Vec<_> = reads.try_collect().await?;
        let send_transfer = |Leg { from, to, currency, amount }| {
            let sender = members.iter().find(|member| member.account() == from);
            let operation = Operation::Transfer {
                to,
                currency,
                amount,
                reference: "rebalance".parse().expect("it is short"),
            };
            self.execute_operation(sender.expect("the plan has only members"), operation)
        };
        // A member that has spent its surplus meanwhile must not cancel the other transfers.
        let transfers = stream::iter(plan_transfers(currency, &balances)).map(send_transfer);
        transfers.buffered(MAX_CONCURRENT_CALLS).collect::<Vec<_>>().await.into_iter().collect()
    }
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
