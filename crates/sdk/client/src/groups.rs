//! Account groups: one account on each shard.
//!
//! A transaction debits only accounts of its sender's shard. A service that takes part in its
//! customers' payments, such as a liquidity provider, therefore has a member on every shard.

use basalt_types::{AccountId, ChainSpec, Operation, PaymentId, ProvenKey, ShardId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::sender::pin_opening_id;
use crate::{
    Client, ClientError, PaymentStatus, Rejection, Sender, declare_new_id, verdict::take_new_id,
};

pub(crate) const MAX_CONCURRENT_CALLS: usize = 32;

/// Returns the id of an opening, given the id of its group and its shard.
type IdDerivation = fn(PaymentId, ShardId) -> PaymentId;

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

/// Returns the id that opens the member of `group_id` on `shard`. It depends on every bit of `group_id`.
fn derive_member_id(group_id: PaymentId, shard: ShardId) -> PaymentId {
    let hash = blake3::derive_key("basalt group member", &group_id.0);
    let random_bytes = *hash.first_chunk().expect("a hash has 32 bytes");
    pin_opening_id(PaymentId::new(group_id.get_created_ms(), random_bytes), shard)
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
        let derive_id =
            if is_new { derive_member_id } else { self.select_derivation(group_id).await? };
        let open_member = |shard: ShardId| async move {
            let member_id = derive_id(group_id, shard);
            if is_new {
                declare_new_id(member_id);
            }
            let sender =
                registrar.with_account(self.spec.get_registrar_account(shard)).with_new_keys([key]);
            let operation = Operation::OpenAccount { public_key: key.public_key() };
            let receipt = self.execute_order(&sender, member_id, operation, |_| {}).await?;
            Ok::<_, ClientError>(
                receipt.status.opened_account.expect("an opening is declined or opens an account"),
            )
        };
        let openings =
            stream::iter(self.spec.iter_shards()).map(open_member).buffered(MAX_CONCURRENT_CALLS);
        Ok(AccountGroup::new(&self.spec, self.combine_results(openings.collect().await)?)?)
    }

    /// Returns the members that [`Self::open_group`] has opened for `group_id` so far.
    pub async fn find_group_members(
        &self,
        group_id: PaymentId,
    ) -> Result<Vec<AccountId>, ClientError> {
        self.find_openings(group_id, self.select_derivation(group_id).await?).await
    }

    /// Release 0.5.0 replaced the last two bytes of `group_id`. A group that it has begun keeps those ids.
    async fn select_derivation(&self, group_id: PaymentId) -> Result<IdDerivation, ClientError> {
        let is_begun = !self.find_openings(group_id, pin_opening_id).await?.is_empty();
        Ok(if is_begun { pin_opening_id } else { derive_member_id })
    }

    async fn find_openings(
        &self,
        group_id: PaymentId,
        derive_id: IdDerivation,
    ) -> Result<Vec<AccountId>, ClientError> {
        let find_member = |shard: ShardId| async move {
            let registrar = self.spec.get_registrar_account(shard);
            match self.find_order(registrar, derive_id(group_id, shard), None).await?.1 {
                PaymentStatus::Executed(receipt) => Ok(receipt.status.opened_account),
                _ => Ok::<_, ClientError>(None),
            }
        };
        let lookups =
            stream::iter(self.spec.iter_shards()).map(find_member).buffered(MAX_CONCURRENT_CALLS);
        Ok(lookups.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns the values of concurrent transactions. An error is a rejection only if all are: otherwise
    /// some may have executed, and only the whole call may be repeated.
    pub(crate) fn combine_results<T>(
        &self,
        results: Vec<Result<T, ClientError>>,
    ) -> Result<Vec<T>, ClientError> {
        let is_rejected = results.iter().all(|one| matches!(one, Err(ClientError::Rejected(_))));
        let values: Result<_, _> = results.into_iter().collect();
        values.map_err(
            |error| if is_rejected { error } else { self.build_interruption(error.into()) },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_id_depends_on_the_last_bytes_and_selects_its_shard() {
        let [first, second] = [1, 2].map(|byte| {
            let group_id = PaymentId::new(1000, [7, 7, 7, 7, 7, 7, 7, 7, 7, byte]);
            derive_member_id(group_id, ShardId(3))
        });
        assert_ne!(first, second);
        assert_eq!((first.get_created_ms(), &first.0[14..]), (1000, &[0, 3][..]));
    }
}
