//! The creation and the end of grants.

use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::replay::model::Model;
use crate::replay::operations::require;
use crate::replay::sizes::measure_grant;

const ACCOUNT_GRANTS_BYTES: u64 = 128;
const MAX_LIVE_COUNT: u32 = 32;
const MAX_REMOVAL_COUNT: usize = 4096;

impl Model {
    pub(super) fn create_grant(
        &mut self,
        account: AccountId,
        terms: &GrantTerms,
        version: RecordVersion,
    ) -> Result<Created, Failure> {
        let status = self.market.get_account_grants(account);
        require(status.version == version, VersionConflict)?;
        self.check_expiry(Some(terms.expiry_time_ms))?;
        terms.counterparties.iter().try_for_each(|&id| self.check_account(id))?;
        if status.live_count >= MAX_LIVE_COUNT {
            let expiries = (status.min_grant.to_index()..self.market.grants.get_records().len())
                .filter_map(|index| {
                    let grant = self.market.grants.get_live_record(index)?;
                    (grant.account == account).then_some((grant.terms.expiry_time_ms, index))
                });
            let (time_ms, index) = expiries.min().expect("the account has live grants");
            require(self.version >= 5 && self.has_expired(time_ms), GrantLimitExceeded)?;
            self.remove_grant(index);
        }
        let status = self.edit_account_grants(account);
        status.live_count += 1;
        status.created_count += 1;
        let index = self.market.grants.push_record(Grant { account, terms: terms.clone() });
        self.market.grant_expiries.add_record(terms.expiry_time_ms, index);
        Ok(Created::Grant(GrantId(index as u32)))
    }

    pub(super) fn revoke_grant(&mut self, account: AccountId, id: GrantId) -> Result<(), Failure> {
        self.market.grants.get_record(id.to_index()).ok_or(UnknownGrant)?;
        if let Some(grant) = self.market.grants.get_live_record(id.to_index()) {
            require(grant.account == account, UnknownGrant)?;
            self.remove_grant(id.to_index());
        }
        self.replace_grant_version(account);
        Ok(())
    }

    pub(in crate::replay) fn end_all_grants(&mut self, account: AccountId) {
        if self.market.get_account_grants(account).live_count > 0 {
            let min_grant = GrantId(self.market.grants.get_records().len() as u32);
            let status = self.edit_account_grants(account);
            (status.min_grant, status.live_count) = (min_grant, 0);
        }
    }

    pub(super) fn replace_grant_version(&mut self, account: AccountId) {
        let old_version = self.market.get_account_grants(account).version.0;
        self.edit_account_grants(account).version.0 =
            self.derive_version("dervanta/grant-version", account.0.into(), old_version);
    }

    pub(in crate::replay) fn remove_expired_grants(&mut self) {
        let (time_ms, market) =
            (self.timeline.get_current_times().closing_time_ms, &mut self.market);
        let indices = market.grant_expiries.take_expired(time_ms, MAX_REMOVAL_COUNT, |index| {
            Some(market.grants.get_live_record(index)?.terms.expiry_time_ms)
        });
        indices.into_iter().for_each(|index| self.remove_grant(index));
    }

    fn remove_grant(&mut self, index: usize) {
        let Grant { account, ref terms } = self.market.grants.get_records()[index];
        self.state_bytes -= measure_grant(terms);
        self.market.grants.remove_record(index);
        let status = self.edit_account_grants(account);
        status.live_count -= u32::from(index >= status.min_grant.to_index());
    }

    fn edit_account_grants(&mut self, account: AccountId) -> &mut AccountGrants {
        if self.market.account_grants.get_record(account).is_none() {
            self.add_metered_bytes(ACCOUNT_GRANTS_BYTES);
        }
        self.market.account_grants.edit_record(account)
    }
}
