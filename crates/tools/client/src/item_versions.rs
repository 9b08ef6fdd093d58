//! Reads the versions that a plain transfer, burn or draw leaves to the client.
//!
//! Each is read once. A second read, after a conflict, could accept an item that has left its owner
//! and returned.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_types::*;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Client, ClientError, TransactionBuilder};

const CONCURRENT_READ_COUNT: usize = 64;

/// The owners and the versions of existing items.
pub(crate) struct ItemStates(BTreeMap<ItemId, (Owner, RecordVersion)>);

impl ItemStates {
    pub fn get_owner(&self, item: ItemId) -> Option<Owner> {
        self.0.get(&item).map(|state| state.0)
    }
}

impl Client {
    /// Returns `builder` with the current version of each of its unversioned items.
    pub(crate) async fn read_item_versions(
        &self,
        builder: TransactionBuilder,
    ) -> Result<TransactionBuilder, ClientError> {
        let items = builder.list_unversioned_items();
        let mut states = self.read_item_states(&items).await?;
        // The node may lack the block in which the sender received the item.
        if items.iter().any(|&item| states.get_owner(item) != Some(Owner::Account(builder.sender)))
        {
            self.wait_for_current_state().await?;
            states = self.read_item_states(&items).await?;
        }
        Ok(self.add_item_versions(builder, &states))
    }

    /// Adds the versions in `states` to `builder`. Version 0 needs no precondition, unless one of the
    /// client's listings can replace it.
    pub(crate) fn add_item_versions(
        &self,
        mut builder: TransactionBuilder,
        states: &ItemStates,
    ) -> TransactionBuilder {
        for item in builder.list_unversioned_items() {
            let version = states.0.get(&item).map(|state| state.1).unwrap_or_default();
            let height = self.get_highest_height();
            if version.0 != 0 || !self.own_listings.lock().list_versions(item, height).is_empty() {
                builder = builder.with_item_version(item, version);
            }
        }
        builder
    }

    /// Reads `items`, with one request for all that share a leaf.
    pub(crate) async fn read_item_states(
        &self,
        items: &[ItemId],
    ) -> Result<ItemStates, ClientError> {
        let leaf_length = Item::RECORDS_PER_LEAF as u64;
        let first_indices =
            BTreeSet::from_iter(items.iter().map(|item| item.0 - item.0 % leaf_length));
        let reads = stream::iter(first_indices).map(|first_index| async move {
            let records = match self.get_leaf::<Item>(first_index).await {
                Err(ClientError::NotFound { .. }) => Vec::new(),
                result => result?.record.leaf,
            };
            let states = records.into_iter().map(|item| (item.owner, item.version));
            Ok::<_, ClientError>(BTreeMap::from_iter(
                (first_index..=u64::MAX).map(ItemId).zip(states),
            ))
        });
        reads.buffer_unordered(CONCURRENT_READ_COUNT).try_concat().await.map(ItemStates)
    }
}
