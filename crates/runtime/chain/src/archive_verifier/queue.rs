//! Bounds the blocks that await their verification. Each keeps its parent's state in memory.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use dervanta_types::Height;

/// The queued blocks lie within this many heights. The states between them share all but the records
/// that those blocks have changed.
const MAX_HEIGHT_COUNT: u64 = 64;
/// The queue takes no further block from this many entries on. They are 26 s at 10,000 a second.
const MAX_ENTRY_COUNT: usize = 1 << 18;

pub(super) struct BlockQueue {
    /// The height and the number of entries of each queued block, ascending.
    blocks: VecDeque<(Height, usize)>,
    /// Every block up to this height is verified, queued or skipped.
    newest_height: Height,
    /// The refused blocks. None is accepted after them until the queue is empty, so the queued blocks
    /// are consecutive, and one report covers a whole lag.
    skipped_heights: Option<RangeInclusive<Height>>,
}

impl BlockQueue {
    /// Returns an empty queue for the blocks after `height`.
    pub fn new(height: Height) -> Self {
        Self { blocks: VecDeque::new(), newest_height: height, skipped_heights: None }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Returns whether the queue takes the block of `height`, which has `entry_count` entries.
    pub fn push_block(&mut self, height: Height, entry_count: usize) -> bool {
        self.newest_height = height;
        let is_full =
            self.blocks.front().is_some_and(|(first, _)| first.0 + MAX_HEIGHT_COUNT <= height.0)
                || self.blocks.iter().map(|(_, count)| count).sum::<usize>() >= MAX_ENTRY_COUNT;
        match &self.skipped_heights {
            Some(heights) => self.skipped_heights = Some(*heights.start()..=height),
            None if is_full => self.skipped_heights = Some(height..=height),
            None => self.blocks.push_back((height, entry_count)),
        }
        self.skipped_heights.is_none()
    }

    /// Removes the oldest block. If it was the last, returns the heights that were refused meanwhile.
    pub fn pop_block(&mut self) -> Option<RangeInclusive<Height>> {
        self.blocks.pop_front();
        self.skipped_heights.take_if(|_| self.blocks.is_empty())
    }

    /// Moves on to `height` without blocks, and returns the heights that this omits.
    pub fn advance_height(&mut self, height: Height) -> Option<RangeInclusive<Height>> {
        let first_height = std::mem::replace(&mut self.newest_height, height).get_next();
        (first_height <= height).then_some(first_height..=height)
    }

    /// Returns the height up to which every block is verified or reported.
    pub fn get_finished_height(&self) -> Height {
        self.blocks.front().map_or(self.newest_height, |(height, _)| Height(height.0 - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_blocks_from_the_entry_limit_until_it_is_empty() {
        let mut queue = BlockQueue::new(Height(0));
        let results = [1, 2, 3].map(|height| queue.push_block(Height(height), MAX_ENTRY_COUNT / 2));
        assert_eq!(results, [true, true, false]);
        assert_eq!((queue.pop_block(), queue.get_finished_height()), (None, Height(1)));
        assert!(!queue.push_block(Height(4), 0));
        assert_eq!(queue.pop_block(), Some(Height(3)..=Height(4)));
        assert_eq!(queue.get_finished_height(), Height(4));
        assert!(queue.push_block(Height(5), 2 * MAX_ENTRY_COUNT));
    }
}
