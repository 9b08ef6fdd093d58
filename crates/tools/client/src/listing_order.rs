//! The sequence number of a listing, which states the start of the call that creates it.
//!
//! The call may wait for a lagging node. A number from the end of that wait would outrank the
//! listings and cancellations of calls that started during it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use tokio::time::{Instant, sleep};

use crate::signer::{LAST_SEQUENCE, compute_sequence};
use crate::{Client, ClientError};

const STATE_POLL_INTERVAL: Duration = Duration::from_millis(250);

fn is_pruned(error: &ClientError) -> bool {
    let ClientError::Exhausted { error, .. } = error else { return false };
    // The `not_final` of a lagging endpoint outranks another's `pruned`.
    error.is_missing_data()
}

impl Client {
    /// Returns the number of a transaction that lists the existing `items`.
    pub(crate) async fn select_listing_sequence(
        &self,
        items: &[ItemId],
    ) -> Result<u64, ClientError> {
        let (start_time_ms, last_sequence) = (get_unix_time_ms(), *LAST_SEQUENCE.lock());
        let start_height = self.get_highest_height();
        let listing = self.pending_listings.register_listing(items);
        let deadline = Instant::now() + self.config.read_timeout;
        // The mutex is fair, so concurrent calls select their numbers in the order of their starts.
        let (guard, state) = tokio::join!(self.listing_mutex.lock(), self.get_state());
        let first_block = *state?.value.get_statement();
        let (height, timestamp_ms) =
            self.find_block_at_time(&first_block, start_time_ms, deadline).await?;
        let elapsed_ms = start_time_ms.saturating_sub(timestamp_ms);
        let min_sequence = listing.min_sequence.load(Ordering::SeqCst);
        let sequence = compute_sequence(height, elapsed_ms, last_sequence).max(min_sequence);
        self.pending_listings.record_sequence(items, sequence);
        drop(guard);

        // A slow first read can already include the block of a later call's cancellation.
        let cancelled_items = listing.cancelled_items.lock().clone();
        if self.has_cancellation_above(&cancelled_items, start_height).await? {
            return Ok(get_first_listing_sequence(start_height));
        }
        // With a fast local clock, a block above `first_block` can hold a later call's cancellation.
        let is_revoked = get_signing_height(sequence) > first_block.height
            && self.has_cancellation_above(items, first_block.height).await?;
        Ok(if is_revoked { get_first_listing_sequence(first_block.height) } else { sequence })
    }

    /// Returns the height and timestamp of the last block with a timestamp of at most `time_ms`, or of
    /// `first_block` if that is higher. With `allow_stale`, it does not wait for a lagging node.
    async fn find_block_at_time(
        &self,
        first_block: &StateStatement,
        time_ms: u64,
        deadline: Instant,
    ) -> Result<(Height, u64), ClientError> {
        let round_interval_ms = self.get_genesis().parameters.round_interval_ms;
        let mut block = self.get_highest_statement().unwrap_or(*first_block);
        // Block timestamps are at least a round interval apart.
        while block.timestamp_ms + round_interval_ms <= time_ms && !self.config.allow_stale {
            if Instant::now() >= deadline {
                // A node that advances and still seems to lag indicates a fast local clock.
                if block.height > first_block.height {
                    break;
                }
                return Err(ClientError::Timeout(self.config.read_timeout));
            }
            sleep(STATE_POLL_INTERVAL).await;
            block = *self.get_state().await?.value.get_statement();
        }
        if block.timestamp_ms <= time_ms {
            return Ok((block.height, block.timestamp_ms));
        }
        let (mut height, mut timestamp_ms) = (first_block.height, first_block.timestamp_ms);
        let (mut low_height, mut high_height, mut step) = (height.0, block.height.0, 1);
        // A pruned entry matters only if no higher one has a timestamp of at most `time_ms`.
        let mut pruning_error = None;
        // An exponential search, since the result is usually near `first_block`.
        while low_height + 1 < high_height && timestamp_ms <= time_ms {
            step = step.min((high_height - low_height) / 2);
            let probe_height = Height(low_height + step);
            match self.fetch_timestamp(probe_height, first_block.height).await {
                Ok(Some(probe_time_ms)) if probe_time_ms > time_ms => high_height = probe_height.0,
                Ok(Some(probe_time_ms)) => {
                    pruning_error = None;
                    (low_height, height, timestamp_ms) =
                        (probe_height.0, probe_height, probe_time_ms);
                }
                Ok(None) => low_height = probe_height.0,
                Err(error) if is_pruned(&error) => {
                    (low_height, pruning_error) = (probe_height.0, Some(error))
                }
                Err(error) => return Err(error),
            }
            step *= 2;
        }
        pruning_error.map_or(Ok((height, timestamp_ms)), Err)
    }

    /// Returns the timestamp of `height` if the history records it, and evicts the cached ones up to
    /// `first_height`.
    async fn fetch_timestamp(
        &self,
        height: Height,
        first_height: Height,
    ) -> Result<Option<u64>, ClientError> {
        if let Some(&timestamp_ms) = self.block_timestamps.lock().get(&height) {
            return Ok(Some(timestamp_ms));
        }
        let HistoryBlock::Recorded(record) = self.get_history_entry(height).await?.value.block
        else {
            return Ok(None);
        };
        let mut timestamps = self.block_timestamps.lock();
        timestamps.retain(|&cached_height, _| cached_height > first_height);
        timestamps.insert(height, record.timestamp_ms);
        Ok(Some(record.timestamp_ms))
    }

    /// Returns whether one of `items` is unlisted after a cancellation in a block above `height`.
    async fn has_cancellation_above(
        &self,
        items: &[ItemId],
        height: Height,
    ) -> Result<bool, ClientError> {
        for &id in items {
            let item = match self.get_item(id).await {
                Err(ClientError::NotFound { .. }) => continue,
                result => result?.value,
            };
            if item.price.is_none() && get_signing_height(item.version.0) > height {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
