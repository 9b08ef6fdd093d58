//! Listings and cancellations, in the order in which they were signed.

use dervanta_types::*;

use crate::Ledger;
use crate::execution::BlockScope;

impl Ledger {
    /// Lists `item` at `price`, or cancels its listing for `None`.
    pub(crate) fn set_listing(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        owner: AccountId,
        item: ItemId,
        price: Option<Amount>,
    ) -> Result<(), Failure> {
        let (sequence, is_strict) = (body.get_listing_sequence(), scope.context.version >= 3);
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
            let min_sequence = row.listing_sequence.saturating_add(loses_tie.into());
            if (is_compared && sequence < min_sequence) || (is_strict_listing && sequence >= limit)
            {
                return Err(Failure::StaleListing);
            }
            let is_strict_cancellation = is_strict && price.is_none();
            if is_strict_cancellation
                && row.price.is_some()
                && is_cancellation_superseded(sequence, row.listing_sequence)
            {
                return Err(Failure::StaleListing);
            }
            // A cancellation wins a tie.
            row.listing_sequence =
                sequence.saturating_add(is_strict_cancellation.into()).min(limit);
            row.price = price;
            Ok(())
        })?
    }
}
