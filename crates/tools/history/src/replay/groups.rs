//! Signers and atomic groups, written from their specification.

use std::collections::HashMap;

use dervanta_types::*;

use super::fees::Meter;
use super::model::{KeyHistory, Model};
use super::operations::require;
use super::references::replace_references;
use super::royalties::is_royalty_bypassed;
use super::sizes::measure_operation;
use super::table::UndoLog;

impl Model {
    /// Returns whether each account that signs `body` exists, with the key it had at `check_height`.
    pub(super) fn has_current_signers(&self, body: &TransactionBody, check_height: Height) -> bool {
        body.iter_signers().filter_map(Cosigner::get_account).all(|id| {
            let account = self.accounts.get_record(id.to_index());
            account.is_some_and(|account| {
                account.key_change.unwrap_or_default().height <= check_height
            })
        })
    }

    /// Applies all operations of `body` or none. `created` gets the result of each that succeeded.
    pub(super) fn apply_operations(
        &mut self,
        body: &TransactionBody,
        created: &mut Vec<Created>,
        meter: &mut Meter,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<(), Failure> {
        self.ordered_records.clear();
        self.previous_sequences.clear();
        if body.get_group().is_none() && !body.uses_market() {
            created.push(self.apply_operation(body, body.sender, &body.operation, registry)?);
            return Ok(());
        }
        let state_bytes = self.state_bytes;
        self.iter_undo_logs().for_each(UndoLog::begin_savepoint);
        let mut old_histories = Vec::new();
        let result = self.apply_group(body, created, &mut old_histories, meter, registry);
        self.iter_undo_logs().for_each(|log| log.end_savepoint(result.is_ok()));
        if result.is_err() {
            self.state_bytes = state_bytes;
            self.key_histories.extend(old_histories.into_iter().rev());
            self.ticket_lists.retain(|id, purchases| {
                let draw = self.draws.get_record(id.to_index());
                draw.inspect(|draw| purchases.truncate(draw.purchase_count as usize)).is_some()
            });
        }
        result
    }

    /// `old_histories` gets each key history before an operation that may change it.
    fn apply_group(
        &mut self,
        body: &TransactionBody,
        created: &mut Vec<Created>,
        old_histories: &mut Vec<(AccountId, KeyHistory)>,
        meter: &mut Meter,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<(), Failure> {
        self.charge_grant(body, meter)?;
        let operation = body.operation.clone();
        let mut entries = vec![GroupOperation { signer_index: 0, operation, reference_mask: 0 }];
        entries.extend_from_slice(body.get_group_operations());
        let signers: Vec<_> = body.iter_signers().collect();
        let (mut accounts_by_key, mut trades) = (HashMap::new(), Vec::new());
        for GroupOperation { signer_index, mut operation, reference_mask } in entries {
            replace_references(&mut operation, reference_mask, created);
            let signer = match signers[usize::from(signer_index)] {
                Cosigner::Account(account) => account,
                Cosigner::Key(key) => accounts_by_key[&key],
            };
            let new_bytes = measure_operation(&operation);
            let has_space = self.state_bytes + new_bytes <= self.parameters.max_state_bytes;
            require(new_bytes == 0 || has_space, Failure::StateFull)?;
            let next_account = AccountId(self.accounts.get_records().len() as u32);
            match operation {
                Operation::CreateAccount { public_key, .. } => {
                    _ = accounts_by_key.insert(public_key, next_account)
                }
                Operation::ChangeKey { public_key } => {
                    _ = accounts_by_key.insert(public_key, signer)
                }
                Operation::RecoverAccount { account, public_key } => {
                    _ = accounts_by_key.insert(public_key, account)
                }
                Operation::Transfer { .. }
                | Operation::MintItem { .. }
                | Operation::TransferItem { .. }
                | Operation::ListItem { .. }
                | Operation::CancelListing { .. }
                | Operation::BuyItem { .. }
                | Operation::CreateDraw(_)
                | Operation::BuyTickets { .. }
                | Operation::CancelDraw { .. }
                | Operation::Bond(_)
                | Operation::Exit { .. }
                | Operation::Withdraw { .. }
                | Operation::WithdrawIncome { .. }
                | Operation::SubmitEvidence(_)
                | Operation::BurnItem { .. }
                | Operation::SetRecoveryKey { .. }
                | Operation::CreateCollection(_)
                | Operation::MintEditions { .. }
                | Operation::CreateDrawWithRules { .. }
                | Operation::BuyTicketsWithTotal { .. }
                | Operation::Market(_) => {}
            }
            let key_holder = match operation {
                Operation::ChangeKey { .. } | Operation::SetRecoveryKey { .. } => Some(signer),
                Operation::RecoverAccount { account, .. } => Some(account),
                Operation::CreateAccount { .. }
                | Operation::Transfer { .. }
                | Operation::MintItem { .. }
                | Operation::TransferItem { .. }
                | Operation::ListItem { .. }
                | Operation::CancelListing { .. }
                | Operation::BuyItem { .. }
                | Operation::CreateDraw(_)
                | Operation::BuyTickets { .. }
                | Operation::CancelDraw { .. }
                | Operation::Bond(_)
                | Operation::Exit { .. }
                | Operation::Withdraw { .. }
                | Operation::WithdrawIncome { .. }
                | Operation::SubmitEvidence(_)
                | Operation::BurnItem { .. }
                | Operation::CreateCollection(_)
                | Operation::MintEditions { .. }
                | Operation::CreateDrawWithRules { .. }
                | Operation::BuyTicketsWithTotal { .. }
                | Operation::Market(_) => None,
            };
            let copy_history = |id| (id, self.key_histories.get(&id).cloned().unwrap_or_default());
            old_histories.extend(key_holder.map(copy_history));
            self.record_trades(&mut trades, signer, &operation);
            self.metered_bytes = 0;
            let result = self.apply_operation(body, signer, &operation, registry)?;
            self.charge_metered_bytes(meter)?;
            let is_bypassed = !body.get_group_operations().is_empty()
                && is_royalty_bypassed(&trades, self.version);
            require(!is_bypassed, Failure::RoyaltyBypassed)?;
            created.push(result);
        }
        Ok(())
    }
}
