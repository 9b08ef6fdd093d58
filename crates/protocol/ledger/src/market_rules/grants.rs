//! The life cycle of grants, and the limits of the transactions that their keys sign.

use std::sync::Arc;

use dervanta_types::*;

use super::sales::check_expiry;
use crate::execution::BlockScope;
use crate::market::list_expired_ids;
use crate::{BlockContext, Ledger, Refusal};

/// Maximum number of expired grants that one block removes.
const MAX_GRANT_REMOVAL_COUNT: usize = 4_096;

impl Ledger {
    pub(super) fn create_grant(
        &mut self,
        account: AccountId,
        terms: &GrantTerms,
        version: RecordVersion,
        context: &BlockContext,
    ) -> Result<GrantId, Failure> {
        let id = self.insert_grant(Grant { account, terms: terms.clone() }, context)?;
        let record = self.market.account_grants.get_record(account);
        if record.version != version {
            return Err(Failure::VersionConflict);
        }
        check_expiry(Some(terms.expiry_time_ms), context)?;
        // Anybody could take the ID of an account that does not exist yet.
        terms.counterparties.iter().try_for_each(|&id| self.accounts.check_existence(id))?;
        if record.live_count >= MAX_LIVE_GRANT_COUNT {
            let expired_id = self.find_replaceable_grant(account, record.min_grant, context);
            self.remove_grant(expired_id.ok_or(Failure::GrantLimitExceeded)?);
        }
        self.market.account_grants.edit_record(account, |record| {
            record.live_count += 1;
            record.created_count = record.created_count.saturating_add(1);
        });
        self.market.indices.grant_expiries.insert((terms.expiry_time_ms, id));
        self.market.indices.grants_by_account.insert((account, id));
        Ok(id)
    }

    /// Returns the first to expire among the grants of `account` from `min_grant`, if the block of
    /// `context` refuses it. A suspended one leaves too, or a fall of the timestamp would give the
    /// account more valid grants than the limit.
    fn find_replaceable_grant(
        &self,
        account: AccountId,
        min_grant: GrantId,
        context: &BlockContext,
    ) -> Option<GrantId> {
        if !context.version.replaces_expired_grants() {
            return None;
        }
        let (expiry_time_ms, id) = (self.iter_grant_ids(account, min_grant))
            .filter_map(|id| {
                Some((self.market.grants.get_record(id.0.into())?.terms.expiry_time_ms, id))
            })
            .min()?;
        has_expired(expiry_time_ms, context.get_latest_time_ms()).then_some(id)
    }

    /// Returns the IDs from `min_id` of the grants of `account` that are in the state.
    fn iter_grant_ids(&self, account: AccountId, min_id: GrantId) -> impl Iterator<Item = GrantId> {
        let bounds = (account, min_id)..=(account, GrantId(u32::MAX));
        self.market.indices.grants_by_account.range(bounds).map(|&(_, id)| id)
    }

    /// A grant that has ended already can be revoked again, which still revokes the pending ones.
    pub(super) fn revoke_grant(&mut self, account: AccountId, id: GrantId) -> Result<(), Failure> {
        match self.market.grants.get_row(id.0) {
            Some(Some(grant)) if grant.account == account => self.remove_grant(id),
            Some(None) => {}
            _ => return Err(Failure::UnknownGrant),
        }
        self.replace_grant_version(account);
        Ok(())
    }

    /// Revokes each grant of `account` that is signed but not included.
    pub(super) fn replace_grant_version(&mut self, account: AccountId) {
        let seed = self.version_seed.expect("a block with grants has record versions");
        self.market.account_grants.edit_record(account, |record| {
            record.version = seed.derive_grant_version(account, record.version);
        });
    }

    /// Ends all grants of `account`. Their records stay until they expire, unless they have a
    /// reusable ID, which tells nothing about their order.
    pub(crate) fn end_grants(&mut self, account: AccountId) {
        let grant_count = self.market.grants.get_record_count();
        let min_grant = GrantId(grant_count.min(FIRST_REUSABLE_GRANT.0.into()) as u32);
        if self.market.account_grants.get_record(account).live_count > 0 {
            for id in Vec::from_iter(self.iter_grant_ids(account, FIRST_REUSABLE_GRANT)) {
                self.remove_grant(id);
            }
            (self.market.account_grants).edit_record(account, |record| {
                (record.min_grant, record.live_count) = (min_grant, 0)
            });
        }
    }

    /// Finishes the grants of a block.
    pub(crate) fn remove_expired_grants(&mut self, closing_time_ms: u64) {
        self.market.indices.last_reused_grant = None;
        let expiries = &self.market.indices.grant_expiries;
        for id in list_expired_ids(expiries, closing_time_ms, MAX_GRANT_REMOVAL_COUNT) {
            self.remove_grant(id);
        }
    }

    /// Returns the grant with which `key` signs for `sender`, unless something but its expiry has
    /// ended it.
    pub(crate) fn find_grant(&self, sender: AccountId, key: &ScopedKey) -> Option<Arc<Grant>> {
        self.market.grants.get_record(key.grant.0.into()).filter(|grant| {
            (grant.account, grant.terms.public_key) == (sender, key.public_key)
                && key.grant >= self.market.account_grants.get_record(sender).min_grant
        })
    }

    /// Fails if `body` has a scoped key that cannot sign at `time_ms`. An expired grant stays in the
    /// state until the closing time reaches its expiry.
    #[inline]
    pub fn check_grant(&self, body: &TransactionBody, time_ms: u64) -> Result<(), Refusal> {
        let Some(key) = body.get_scoped_key() else { return Ok(()) };
        let grant = key.grant;
        let record = self.find_grant(body.sender, key);
        let expiry_time_ms = record
            .ok_or(Refusal::InvalidGrant { sender: body.sender, grant })?
            .terms
            .expiry_time_ms;
        if has_expired(expiry_time_ms, time_ms) {
            return Err(Refusal::GrantPastExpiry { grant, expiry_time_ms });
        }
        Ok(())
    }

    /// Applies the only operation of `body`, which the key of the valid grant `id` signs.
    pub(crate) fn apply_scoped_operation(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        id: GrantId,
    ) -> Result<Created, Failure> {
        let (permission, kind, amount) =
            body.operation.get_grant_usage(body.sender).expect("check_form has found the usage");
        let grant = self.market.grants.get_record(id.0.into()).expect("the grant is valid");
        let mut counterparties = (body.operation.list_record_ids().into_iter())
            .filter_map(|id| self.find_counterparty(permission, id));
        if !grant.terms.permissions.contains(&permission)
            || !counterparties.all(|account| grant.terms.counterparties.contains(&account))
        {
            return Err(Failure::NotPermitted);
        }
        // Both debits precede the operation, so that no bulk mint fails after its work.
        let initial_fee = scope.meter.fee;
        self.debit_budget(id, kind, amount)?;
        self.debit_fee_budget(body, initial_fee)?;
        let created = self.apply_operation(scope, body, body.sender, &body.operation)?;
        self.debit_fee_budget(body, Amount(scope.meter.fee.0 - initial_fee.0)).map(|()| created)
    }

    /// Counts `fee` against the grant of `body`, if it has one and no sponsor.
    pub(crate) fn debit_fee_budget(
        &mut self,
        body: &TransactionBody,
        fee: Amount,
    ) -> Result<(), Failure> {
        let key = body.get_scoped_key().filter(|_| body.get_payer() == body.sender);
        key.map_or(Ok(()), |key| self.debit_budget(key.grant, BudgetKind::COINS, fee))
    }

    fn debit_budget(
        &mut self,
        id: GrantId,
        kind: BudgetKind,
        amount: Amount,
    ) -> Result<(), Failure> {
        self.market.grants.edit_record(id.0.into(), |grant| grant.terms.debit_budget(kind, amount))
    }

    /// Returns the account that a grant must accept if an operation names `id`. A missing record has
    /// none, and fails the operation.
    fn find_counterparty(&self, permission: Permission, id: RecordId) -> Option<AccountId> {
        match id {
            RecordId::Account(recipient) => {
                matches!(permission, Permission::Transfer | Permission::TransferItem)
                    .then_some(recipient)
            }
            RecordId::Item(item) => {
                Some(self.items.get_row(item.0).filter(|row| row.owner != Owner::Burned)?.issuer)
            }
            RecordId::Draw(draw) => Some(self.draws.get_draw(draw).ok()?.record.creator),
            RecordId::Table(table) => Some(self.load_table(table).ok()?.creator),
            RecordId::Collection(_) | RecordId::Asset(_) | RecordId::Offer(_) => None,
        }
    }

    fn remove_grant(&mut self, id: GrantId) {
        let grant =
            self.market.grants.edit_row(id.0, Option::take).expect("the grant is in the state");
        self.market.indices.grant_expiries.remove(&(grant.terms.expiry_time_ms, id));
        self.market.indices.grants_by_account.remove(&(grant.account, id));
        self.market.account_grants.edit_record(grant.account, |record| {
            // A partial ledger can hold the two records from different heights.
            record.live_count = record.live_count.saturating_sub((id >= record.min_grant).into());
        });
    }
}
