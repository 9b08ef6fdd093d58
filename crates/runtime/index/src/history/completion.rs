//! Adds the entries that the first release of protocol version 4 omitted from the histories of accounts:
//! sales without proceeds in an asset, and the prizes of plays.
//!
//! The partition's own trades and plays determine them, so this needs no block. It removes nothing.

use dervanta_types::encoding::{decode, encode};
use dervanta_types::{AccountId, Height, SettledPlay};
use fjall::Database;

use super::database::{flush_memtables, limit_memtables};
use super::error::HistoryResult;
use super::keys::{COMPLETE_HEIGHT_KEY, List, Position, TRADE_PREFIX};
use super::partition::StoredPartition;
use super::prizes::iter_play_prizes;
use super::trades::TradeCause;

/// Completes the heights of `stored` above its complete height. An interrupted call is repeated.
pub(super) fn complete_partition(
    database: &Database,
    stored: &StoredPartition,
) -> HistoryResult<()> {
    let (keyspace, last_height) = (&stored.partition.keyspace, stored.last_height);
    let complete_height = match keyspace.get(COMPLETE_HEIGHT_KEY)? {
        Some(value) => decode(&value)?,
        None => stored.partition.base_height,
    };
    if complete_height >= last_height {
        return Ok(());
    }
    let first_height = Height::get_next(complete_height);
    tracing::info!(%first_height, %last_height, "adding sales and prizes to the history");
    let insert_value = |list: List, position, value: &[u8]| {
        keyspace.insert(list.encode_key(position).as_ref(), value)?;
        limit_memtables(database, keyspace)
    };
    for entry in keyspace.prefix(TRADE_PREFIX) {
        let (key, value) = entry.into_inner()?;
        let height = Position::from_key(&key)?.height;
        let ([seller, _], cause): ([AccountId; 2], _) = decode(&value)?;
        if let TradeCause::MarketSale { transaction_index, payment } = cause
            && payment.compute_proceeds().0 == 0
            && (first_height..=last_height).contains(&height)
        {
            let position = Position::for_transaction(height, transaction_index);
            insert_value(List::History(seller), position, &[])?;
        }
    }
    let [start, end] =
        [Position::for_block_start(first_height), Position::for_block_end(last_height)]
            .map(|position| List::Plays.encode_key(position));
    for entry in keyspace.range(start..=end) {
        let (key, value) = entry.into_inner()?;
        let (position, settled): (_, SettledPlay) = (Position::from_key(&key)?, decode(&value)?);
        for (slot, prize) in iter_play_prizes(position, &settled) {
            let position = Position { slot, ..position };
            insert_value(List::Events, position, &encode(&prize))?;
            insert_value(List::History(settled.play.recipient), position, &[])?;
        }
    }
    // Otherwise the truncation of a journal could lose an entry and keep the complete height.
    flush_memtables(database, keyspace)?;
    Ok(keyspace.insert(COMPLETE_HEIGHT_KEY, encode(&last_height))?)
}
