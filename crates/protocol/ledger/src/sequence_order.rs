//! The order of listings and recoveries by sequence number. Only blocks of versions 2 and 3 use it.
//!
//! An item stores its sequence number as its version, and an account its recovery height as its
//! recovery version.

use std::collections::BTreeMap;

use dervanta_types::*;

use crate::execution::BlockScope;
use crate::sequence_numbers::*;
use crate::{BlockContext, Ledger};

/// The sequence number that each item had when it last left an account in the current group. From
/// version 3, it regains that value if it returns, so that a group cannot undo a cancellation.
#[derive(Default)]
pub(crate) struct PreviousSequences(BTreeMap<(ItemId, AccountId), u64>);

impl PreviousSequences {
    /// Performs [`Ledger::apply_operation`] for an operation of the group.
    pub fn apply_operation(
        &mut self,
        ledger: &mut Ledger,
        scope: &mut BlockScope,
        body: &TransactionBody,
        signer: AccountId,
        operation: &Operation,
    ) -> Result<Created, Failure> {
        let item_move = match *operation {
            _ if ledger.version_seed.is_some() || !scope.context.version.has_strict_sequences() => {
                None
            }
            Operation::TransferItem { item, recipient } => Some((item, recipient)),
            Operation::BuyItem { item, .. } => Some((item, signer)),
            Operation::CreateAccount { .. }
            | Operation::Transfer { .. }
            | Operation::MintItem { .. }
            | Operation::ListItem { .. }
            | Operation::CancelListing { .. }
            | Operation::CreateDraw(_)
            | Operation::BuyTickets { .. }
            | Operation::CancelDraw { .. }
            | Operation::Bond(_)
            | Operation::Exit { .. }
            | Operation::Withdraw { .. }
            | Operation::WithdrawIncome { .. }
            | Operation::SubmitEvidence(_)
            | Operation::BurnItem { .. }
            | Operation::ChangeKey { .. }
            | Operation::SetRecoveryKey { .. }
            | Operation::RecoverAccount { .. }
            | Operation::CreateCollection(_)
            | Operation::MintEditions { .. }
            | Operation::Market(_)
            | Operation::CreateDrawWithRules { .. }
            | Operation::BuyTicketsWithTotal { .. } => None,
        };
        let previous_row = item_move.and_then(|(item, _)| ledger.items.get_row(item.0));
        let created = ledger.apply_operation(scope, body, signer, operation)?;
        if let Operation::ListItem { item, .. } = *operation
            && self.0.get(&(item, signer)).is_some_and(|&min| get_sequence(body) < min)
        {
            return Err(Failure::StaleListing);
        }
        if let Some(((item, recipient), previous_row)) = item_move.zip(previous_row)
            && let Some(owner) = previous_row.owner.get_account().filter(|&id| id != recipient)
        {
            self.0.insert((item, owner), previous_row.version.0);
            if let Some(&sequence) = self.0.get(&(item, recipient)) {
                ledger.items.edit_row(item.0, |row| row.version.0 = sequence);
            }
        }
        Ok(created)
    }
}

impl Ledger {
    /// Lists `item` at `price`, or cancels its listing for `None`.
    pub(crate) fn set_listing_by_sequence(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        owner: AccountId,
        item: ItemId,
        price: Option<Amount>,
    ) -> Result<(), Failure> {
        let (sequence, is_strict) =
            (get_sequence(body), scope.context.version.has_strict_sequences());
        // The limit lets whoever has seen this block replace the listing.
        let limit = get_first_listing_sequence(scope.context.height);
        let is_compared = !is_strict || scope.begin_order_check(RecordId::Item(item));
        self.items.edit_owned_item(item, owner, |row| {
            // In format 2, the cancellation of an unlisted item revokes a listing that is pending.
            if body.max_fee.is_none() && price.or(row.price).is_none() {
                return Err(Failure::ItemNotListed);
            }
            let is_strict_listing = is_strict && price.is_some();
            // Listings that are ordered by their expiry tie throughout a round.
            let loses_tie =
                is_strict_listing && row.price.is_some() && body.get_explicit_sequence().is_some();
            let min_sequence = row.version.0.saturating_add(loses_tie.into());
            if (is_compared && sequence < min_sequence) || (is_strict_listing && sequence >= limit)
            {
                return Err(Failure::StaleListing);
            }
            let is_strict_cancellation = is_strict && price.is_none();
            if is_strict_cancellation
                && row.price.is_some()
                && is_cancellation_superseded(sequence, row.version.0)
            {
                return Err(Failure::StaleListing);
            }
            let is_shared = body.iter_operations().any(needs_signing_height);
            row.version.0 = if is_strict_cancellation && is_shared {
                // The number is that of another operation, and so cannot be a cancellation's.
                limit
            } else {
                // A cancellation wins a tie.
                sequence.saturating_add(is_strict_cancellation.into()).min(limit)
            };
            row.price = price;
            Ok(())
        })?
    }

    /// Fails if `body` was signed before the last recovery or change of the recovery key of
    /// `account`. Returns the account's next recovery height, if that must be stored.
    pub(crate) fn check_recovery_order(
        &self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        account: AccountId,
    ) -> Result<Option<Height>, Failure> {
        let BlockContext { version, height, parameters, .. } = *scope.context;
        if !version.has_key_history() || !scope.begin_order_check(RecordId::Account(account)) {
            return Ok(None);
        }
        let (signing_height, next_height) = match body.get_explicit_sequence() {
            Some(sequence) if get_signing_height(sequence) >= height => {
                return Err(Failure::RecoveryKeyRequired);
            }
            Some(sequence) => (get_signing_height(sequence), height),
            // A client of version 2 may sign its next operation from a state before this block.
            None => {
                let distance = parameters.get_default_expiry_distance();
                let signing_height = Height(body.expiry.0.saturating_sub(distance));
                (signing_height, signing_height.min(height))
            }
        };
        let is_current =
            signing_height.0 >= self.key_histories.get_record(account).recovery_version.0;
        is_current.then_some(Some(next_height)).ok_or(Failure::RecoveryKeyRequired)
    }
}
