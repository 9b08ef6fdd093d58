//! Reads the retained data slowly, so that damage is found while peers can still replace it.

use std::time::Duration;

use dervanta_chain::{ChainError, StoredChain};
use dervanta_crypto::Hash;
use dervanta_sync::LEAF_PAGE_LENGTH;
use dervanta_types::Height;

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// Charged for a smaller read, so that the byte rate also bounds the operation rate.
const MIN_READ_BYTES: usize = 16 << 10;
/// A restart repeats at most this many heights.
const POSITION_INTERVAL: u64 = 256;

/// What the next step reads.
enum Position {
    /// A chunk of the lowest snapshot from this height.
    Snapshot(Height, usize),
    LeafPage(u64),
    /// The records of the first height, in a pass that ends at the second.
    Records(Height, Height),
    PassEnd,
}

/// Verifies the checksums of every snapshot, history leaf, block and history record, and of an
/// archive's results. Each read reports the damage that it finds to the chain.
pub struct Scrubber {
    pass_interval: Duration,
    position: Position,
}

impl Scrubber {
    /// Continues an unfinished pass of `chain`, and waits for `pass_interval` before each new one.
    pub fn new(chain: &StoredChain, pass_interval: Duration) -> Self {
        let position = match chain.get_manifest().get_fields().scrub_height {
            Height(0) => Position::PassEnd,
            height => Position::Records(height, chain.get_height()),
        };
        Self { pass_interval, position }
    }

    /// Reads one chunk, page or height, and returns the delay until the next step.
    pub fn run_step(&mut self, chain: &StoredChain) -> Result<Duration, ChainError> {
        let store_height =
            |height| chain.get_manifest().edit_fields(|manifest| manifest.scrub_height = height);
        let (position, size_bytes) = match self.position {
            Position::PassEnd => {
                store_height(Height(0))?;
                self.position = Position::Snapshot(Height(0), 0);
                return Ok(self.pass_interval);
            }
            Position::Snapshot(min_height, index) => scrub_snapshot(chain, min_height, index),
            Position::LeafPage(index) => scrub_leaves(chain, index),
            Position::Records(height, last_height) if height > last_height => {
                (Position::PassEnd, 0)
            }
            Position::Records(height, last_height) => {
                if height.0.is_multiple_of(POSITION_INTERVAL) {
                    store_height(height)?;
                }
                chain.is_history_damaged(height);
                let block_bytes = chain.read_final_block(height).map_or(0, |record| record.len());
                let next_height = height.get_next().max(chain.get_first_block_height());
                let position = Position::Records(next_height, last_height);
                (position, block_bytes + chain.scrub_results(height)?)
            }
        };
        self.position = position;
        Ok(Duration::from_secs_f64(size_bytes.max(MIN_READ_BYTES) as f64 / BYTES_PER_SECOND))
    }
}

fn scrub_snapshot(chain: &StoredChain, min_height: Height, index: usize) -> (Position, usize) {
    let mut heights = chain.list_snapshot_heights().into_iter();
    let Some(height) = heights.find(|&height| height >= min_height) else {
        return (Position::LeafPage(0), 0);
    };
    let index = if height == min_height { index } else { 0 };
    match chain.read_snapshot_chunk(height, index) {
        Some(chunk) => (Position::Snapshot(height, index + 1), chunk.len()),
        None => (Position::Snapshot(height.get_next(), 0), 0),
    }
}

fn scrub_leaves(chain: &StoredChain, page_index: u64) -> (Position, usize) {
    let (last_height, tip_height) =
        (Height((page_index + 1) * LEAF_PAGE_LENGTH), chain.get_height());
    if last_height > tip_height {
        return (Position::Records(chain.get_first_block_height(), tip_height), 0);
    }
    chain.read_leaf_run(last_height);
    (Position::LeafPage(page_index + 1), LEAF_PAGE_LENGTH as usize * size_of::<Hash>())
}

#[cfg(test)]
mod tests {
    use dervanta_types::clock::get_unix_time_ms;

    use super::*;
    use crate::sync::tests::Fixture;

    #[test]
    fn continues_an_interrupted_pass_and_then_starts_a_new_one() {
        let mut fixture = Fixture::with_options(0, true);
        (0..600).for_each(|_| fixture.apply_block(get_unix_time_ms()));
        let run_pass = |stop_height: u64| {
            let (chain, mut heights) = (&fixture.chain.stored, Vec::new());
            let mut scrubber = Scrubber::new(chain, Duration::MAX);
            while heights.last() != Some(&stop_height) {
                if let Position::Records(height, last_height) = scrubber.position {
                    heights.extend((height <= last_height).then_some(height.0));
                }
                if scrubber.run_step(chain).unwrap() == Duration::MAX && !heights.is_empty() {
                    break;
                }
            }
            heights
        };
        assert!(run_pass(550).into_iter().eq(1..=550));
        assert!(run_pass(u64::MAX).into_iter().eq(512..=600));
        assert!(run_pass(u64::MAX).into_iter().eq(1..=600));
    }
}
