//! The operations that create collections and mint their items.

use std::sync::Arc;

use dervanta_types::*;

use crate::Ledger;
use crate::tree::MAX_LEAF_COUNT;

impl Ledger {
    pub(crate) fn create_collection(
        &mut self,
        issuer: AccountId,
        terms: &CollectionTerms,
    ) -> Result<CollectionId, Failure> {
        let collection = Collection { issuer, terms: terms.clone(), minted_count: 0 };
        self.collections.push_record(collection).map(CollectionId)
    }

    /// Every check precedes the first write, since a failure does not pay for the items.
    pub(crate) fn mint_editions(
        &mut self,
        issuer: AccountId,
        id: CollectionId,
        count: u64,
        recipient: AccountId,
    ) -> Result<Created, Failure> {
        let mut collection =
            self.collections.get_collection(id).ok_or(Failure::UnknownCollection)?;
        let serials = collection.minted_count..collection.minted_count + count;
        if collection.issuer != issuer {
            return Err(Failure::NotCollectionIssuer);
        }
        if serials.end > collection.terms.supply_cap {
            return Err(Failure::SupplyCapExceeded);
        }
        self.accounts.check_existence(recipient)?;
        let first_item = ItemId(self.items.get_record_count());
        if first_item.0 + count > MAX_LEAF_COUNT {
            return Err(Failure::CapacityExceeded);
        }
        Arc::make_mut(&mut collection).minted_count = serials.end;
        self.collections.edit_row(id.0, |row| *row = Some(collection));
        for serial in serials {
            let (owner, edition) =
                (Owner::Account(recipient), Some(Edition { collection: id, serial }));
            let index = self.items.push_record(Item {
                owner,
                edition,
                ..Item::new(issuer, String::new())
            })?;
            self.record_owner(ItemId(index), None, owner);
        }
        Ok(Created::Items { first_item })
    }
}
