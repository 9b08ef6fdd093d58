//! The operations that create collections and mint their items.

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
        self.check_issuance(issuer, PrizeSource::Collection(id), count.into())?;
        self.accounts.check_existence(recipient)?;
        self.append_editions(id, count, recipient).map(|first_item| Created::Items { first_item })
    }

    /// Creates `count` items within the supply cap of the collection `id`, and returns the first.
    pub(crate) fn append_editions(
        &mut self,
        id: CollectionId,
        count: u64,
        recipient: AccountId,
    ) -> Result<ItemId, Failure> {
        let first_item = ItemId(self.items.get_record_count());
        if first_item.0 + count > MAX_LEAF_COUNT {
            return Err(Failure::CapacityExceeded);
        }
        let (issuer, serials) = self.collections.edit_record(id.0, |collection| {
            collection.minted_count += count;
            (collection.issuer, collection.minted_count - count..collection.minted_count)
        });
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
        Ok(first_item)
    }
}
