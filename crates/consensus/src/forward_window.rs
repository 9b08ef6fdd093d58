//! Flow control from the entry nodes to a proposer.
//!
//! After a pause the entry nodes together hold many blocks of transactions. If all sent them at
//! once, the proposer would fall silent, and the next rank would get the same flood. No node knows
//! the total, but a backlog that is `k` rounds old holds about `k` rounds of traffic. Each node
//! therefore starts with `1/k` of its own, and doubles that while the stream shows spare capacity.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_types::{Height, TransactionId, sum_batch_sizes};

use crate::Stream;
use crate::builder::compute_update_bytes;

/// The resolution of the `rounding` of [`ForwardWindow::withhold_backlog`].
pub(crate) const ROUNDING_SCALE: u64 = 1 << 16;
/// An entry is recent for this many rounds, so that it can miss one block.
const RECENT_ROUND_COUNT: u32 = 2;

/// A transaction that was held before the stream opened.
pub(crate) struct BacklogEntry {
    pub id: TransactionId,
    pub age: Duration,
    /// The height that was in progress when the node accepted the entry.
    pub hold_height: Height,
}

/// Releases the backlog that preceded a stream to its proposer.
#[derive(Default)]
pub(crate) struct ForwardWindow {
    /// In the order of release.
    withheld_ids: VecDeque<TransactionId>,
    backlog_count: usize,
    backlog_age: Duration,
    /// The released fraction of the backlog is `allowance / backlog_age`.
    allowance: Duration,
    rounding: u64,
    /// Sequence number and total size of the stream's latest update.
    last_update: Option<(u32, usize)>,
    is_saturated: bool,
    /// No stream of this height or a later one has been saturated.
    first_spare_height: Height,
}

impl ForwardWindow {
    /// Starts over for a new stream at `height`. `backlog` has its oldest entry first.
    ///
    /// `rounding` is random and below [`ROUNDING_SCALE`], so that nodes that hold one entry each
    /// release the intended fraction together. Its lowest bit selects the first entry.
    pub fn withhold_backlog(
        &mut self,
        backlog: &[BacklogEntry],
        height: Height,
        round_interval: Duration,
        rounding: u64,
    ) {
        let (backlog_age, hold_height) =
            backlog.first().map_or((Duration::ZERO, height), |held| (held.age, held.hold_height));
        // Blocks with spare capacity show that the backlog is smaller than its age suggests.
        // Without this factor, an entry's chance would shrink with every block that it misses.
        let spare_count = height.0.saturating_sub(hold_height.max(self.first_spare_height).0);
        let factor = 2_u32.saturating_pow(spare_count.try_into().unwrap_or(u32::MAX));
        *self = Self {
            withheld_ids: order_backlog(
                backlog,
                RECENT_ROUND_COUNT * round_interval,
                rounding % 2 == 1,
            ),
            backlog_count: backlog.len(),
            backlog_age,
            allowance: round_interval.saturating_mul(factor),
            rounding,
            last_update: None,
            is_saturated: false,
            first_spare_height: self.first_spare_height,
        };
    }

    /// Takes the latest update of the proposer's stream. A repeat changes nothing.
    pub fn observe_stream(&mut self, stream: &Stream, max_block_bytes: usize) {
        let size_bytes = sum_batch_sizes(&stream.batches) as usize;
        let previous = self.last_update.replace((stream.sequence, size_bytes));
        let Some((_, previous_bytes)) = previous.filter(|held| held.0 != stream.sequence) else {
            return;
        };
        let update_bytes = compute_update_bytes(max_block_bytes);
        self.is_saturated = size_bytes.saturating_sub(previous_bytes) >= update_bytes * 3 / 4
            || size_bytes + update_bytes / 4 > max_block_bytes;
        if self.is_saturated {
            self.first_spare_height = stream.height.get_next();
        } else {
            self.allowance = self.allowance.saturating_mul(2);
        }
    }

    /// Returns whether the proposer has more than it can publish, so that a retry is useless.
    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Removes and returns the entries that may now be sent.
    pub fn release_ids(&mut self) -> impl Iterator<Item = TransactionId> {
        let released_count = self.withheld_ids.len() - self.count_withheld_entries();
        self.withheld_ids.drain(..released_count)
    }

    fn count_withheld_entries(&self) -> usize {
        if self.allowance >= self.backlog_age {
            return 0;
        }
        let scale = u128::from(ROUNDING_SCALE);
        let scaled_count = self.backlog_count as u128 * scale * self.allowance.as_nanos()
            / self.backlog_age.as_nanos();
        self.backlog_count - ((scaled_count + u128::from(self.rounding)) / scale) as usize
    }
}

/// Alternates between the recent entries, newest first, and the old ones, oldest first. Without
/// old entries, it keeps the order of submission.
///
/// In order of age, a new transaction would wait until the whole backlog has drained. With all
/// recent ones first, a load above the block size would starve the old ones. So would a fixed
/// `is_old_first`, at a node that releases only one entry.
fn order_backlog(
    backlog: &[BacklogEntry],
    max_recent_age: Duration,
    is_old_first: bool,
) -> VecDeque<TransactionId> {
    let old_count = backlog.partition_point(|held| held.age > max_recent_age);
    let (old, recent) = backlog.split_at(if old_count == 0 { backlog.len() } else { old_count });
    let (mut old, mut recent) = (old.iter(), recent.iter().rev());
    let mut ids = VecDeque::with_capacity(backlog.len());
    ids.extend(is_old_first.then(|| old.next()).flatten().map(|held| held.id));
    while ids.len() < backlog.len() {
        ids.extend(recent.next().into_iter().chain(old.next()).map(|held| held.id));
    }
    ids
}

#[cfg(test)]
mod tests;
