//! The entries of a block of protocol version 1, whose ledger has no trace.

use std::collections::BTreeMap;

use dervanta_types::encoding::{decode, encode};
use dervanta_types::marketplace::TransactionEntry;
use dervanta_types::*;
use fjall::{Keyspace, OwnedWriteBatch};

use super::error::{HistoryError, HistoryResult};
use super::keys::{FIRST_TRANSACTION_SLOT, List, encode_seller_key};
use super::writer::BlockWriter;

impl BlockWriter {
    /// Files each transaction under its accounts, and adds the changes of the sellers to `batch`.
    pub(super) fn add_version1_participants(
        &mut self,
        transactions: &[TransactionEntry],
        batch: &mut OwnedWriteBatch,
    ) -> HistoryResult<()> {
        let mut new_sellers = BTreeMap::new();
        for (transaction, slot) in transactions.iter().zip(FIRST_TRANSACTION_SLOT..) {
            let TransactionEntry { sender, ref operation, outcome, .. } = *transaction;
            self.insert_value(List::History(sender), slot, &());
            let Outcome::Applied(created) = outcome else { continue };
            let list = match (operation, created) {
                (_, Created::Account(recipient)) | (&Operation::Transfer { recipient, .. }, _) => {
                    List::History(recipient)
                }
                (&Operation::TransferItem { item, recipient }, _) => {
                    new_sellers.insert(item, None);
                    List::History(recipient)
                }
                (&Operation::BuyItem { item, .. }, _) => match new_sellers.insert(item, None) {
                    Some(Some(seller)) => List::History(seller),
                    _ => List::History(load_seller(&self.keyspace, item)?),
                },
                (&Operation::ListItem { item, .. }, _) => {
                    new_sellers.insert(item, Some(sender));
                    continue;
                }
                (&Operation::CancelListing { item }, _) => {
                    new_sellers.insert(item, None);
                    continue;
                }
                (Operation::BuyTickets { .. }, _) => List::Tickets(sender),
                _ => continue,
            };
            if !matches!(list, List::History(account) if account == sender) {
                self.insert_value(list, slot, &());
            }
        }
        let keyspace = &self.keyspace;
        for (item, seller) in new_sellers {
            match seller {
                Some(seller) => batch.insert(keyspace, encode_seller_key(item), encode(&seller)),
                None => batch.remove(keyspace, encode_seller_key(item)),
            }
        }
        Ok(())
    }
}

/// Every change of owner clears a listing, so the seller is the account that last listed `item`.
fn load_seller(keyspace: &Keyspace, item: ItemId) -> HistoryResult<AccountId> {
    match keyspace.get(encode_seller_key(item))? {
        Some(value) => Ok(decode(&value)?),
        None => {
            Err(HistoryError::create_damage(keyspace.path(), format!("item {item} has no seller")))
        }
    }
}
