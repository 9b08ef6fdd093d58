//! Appends a block to the history.

use std::collections::BTreeMap;

use dervanta_types::encoding::{decode, encode};
use dervanta_types::marketplace::{PrizeEntry, TransactionEntry};
use dervanta_types::*;
use fjall::Keyspace;

use super::HistoryStore;
use super::error::{HistoryError, HistoryResult};
use super::keys::{List, Position, encode_seller_key};
use crate::ChainSource;
use crate::block::BlockActivity;

impl HistoryStore {
    /// Commits `block`, which follows the store's height, atomically.
    pub(super) fn append_block(
        &self,
        chain: &dyn ChainSource,
        block: &BlockActivity,
    ) -> HistoryResult<()> {
        let height = block.height;
        let keyspace = &self.get_partition(height).keyspace;
        let mut entries = Vec::new();
        let mut insert = |list: List, position, value| {
            entries.push((list.encode_key(position), value));
        };
        let prizes = block.settled_draws.iter().flat_map(|&draw| list_prizes(chain, draw, block));
        for ((winner, prize), index) in prizes.zip(0..) {
            let position = Position::for_prize(height, index);
            insert(List::Events, position, encode(&prize));
            insert(List::History(winner), position, Vec::new());
        }
        let mut new_sellers = BTreeMap::new();
        for (transaction, index) in block.transactions.iter().zip(0..) {
            let TransactionEntry { id, sender, ref operation, outcome, .. } = *transaction;
            let position = Position::for_transaction(height, index);
            insert(List::Events, position, encode(transaction));
            insert(List::IdPrefix(id), position, Vec::new());
            insert(List::History(sender), position, Vec::new());
            let Outcome::Applied(created) = outcome else { continue };
            let counterparty = match (operation, created) {
                (_, Created::Account(recipient)) | (&Operation::Transfer { recipient, .. }, _) => {
                    recipient
                }
                (&Operation::TransferItem { item, recipient }, _) => {
                    new_sellers.insert(item, None);
                    recipient
                }
                (&Operation::BuyItem { item, .. }, _) => match new_sellers.insert(item, None) {
                    Some(Some(seller)) => seller,
                    _ => load_seller(keyspace, item)?,
                },
                (&Operation::ListItem { item, .. }, _) => {
                    new_sellers.insert(item, Some(sender));
                    continue;
                }
                (&(Operation::CancelListing { item } | Operation::BurnItem { item }), _) => {
                    new_sellers.insert(item, None);
                    continue;
                }
                (Operation::BuyTickets { .. }, _) => {
                    insert(List::Tickets(sender), position, Vec::new());
                    continue;
                }
                _ => continue,
            };
            if counterparty != sender {
                insert(List::History(counterparty), position, Vec::new());
            }
        }
        insert(List::Blocks, Position::for_block_end(height), Vec::new());

        // Consecutive insertions of ascending keys visit the same nodes of the memtable.
        entries.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));
        let mut batch = self.database.batch();
        entries.into_iter().for_each(|(key, value)| batch.insert(keyspace, key, value));
        for (item, seller) in new_sellers {
            match seller {
                Some(seller) => batch.insert(keyspace, encode_seller_key(item), encode(&seller)),
                None => batch.remove(keyspace, encode_seller_key(item)),
            }
        }
        batch.commit()?;
        *self.height.lock() = height;
        Ok(())
    }
}

/// Every change of owner clears a listing, so the seller is the account that last listed `item`.
fn load_seller(keyspace: &Keyspace, item: ItemId) -> HistoryResult<AccountId> {
    match keyspace.get(encode_seller_key(item))? {
        Some(value) => Ok(decode(&value)?),
        None => Err(HistoryError::Inconsistent(format!("item {item} has no seller"))),
    }
}

/// Returns the won prizes of a `draw` that `block` settled.
fn list_prizes(
    chain: &dyn ChainSource,
    draw: DrawId,
    block: &BlockActivity,
) -> Vec<(AccountId, PrizeEntry)> {
    let (height, record) = (block.height, block.find_draw(chain, draw));
    let Some(Draw { terms, status: DrawStatus::Settled { winners, .. }, .. }) = record else {
        tracing::warn!(%draw, %height, "cannot index the prizes of a pruned draw of version 1");
        return Vec::new();
    };
    let build_entry =
        |(Winner { ticket, account }, prize)| (account, PrizeEntry { height, draw, ticket, prize });
    winners.into_iter().zip(terms.prizes).map(build_entry).collect()
}
