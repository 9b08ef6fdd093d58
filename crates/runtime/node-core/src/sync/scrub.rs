//! Reads the retained data slowly, so that damage is found while peers can still replace it.

use std::ops::RangeInclusive;
use std::time::Duration;

use dervanta_chain::{ChainError, StoredChain};
use dervanta_crypto::Hash;
use dervanta_sync::LEAF_PAGE_LENGTH;
use dervanta_types::Height;

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// Charged for a smaller read, so that the byte rate also bounds the operation rate.
const MIN_READ_BYTES: usize = 16 << 10;
/// The rate rises so that a pass over the records waits no longer than this in total.
const MAX_RECORDS_DURATION: Duration = Duration::from_secs(30 * 24 * 3600);
/// A restart repeats at most this many heights.
const POSITION_INTERVAL: u64 = 256;

/// What the next step reads.
enum Position {
    PassStart,
    /// A chunk of the lowest snapshot among these heights. A later snapshot waits for the next pass,
    /// since the node can write them faster than the scrub reads them.
    Snapshot(RangeInclusive<Height>, usize),
    LeafPage(u64),
    /// The records of the first height, in a pass that ends at the second.
    Records(Height, Height),
    PassEnd,
}

/// Verifies the checksums of every snapshot, history leaf, block, history record and results
/// record. Each read reports the damage that it finds to the chain.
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
        let mut max_delay = Duration::MAX;
        let (position, size_bytes) = match self.position {
            Position::PassEnd => {
                store_height(Height(0))?;
                self.position = Position::PassStart;
                return Ok(self.pass_interval);
            }
            Position::PassStart => scrub_snapshot(chain, &(Height(0)..=chain.get_height()), 0),
            Position::Snapshot(ref heights, index) => scrub_snapshot(chain, heights, index),
            Position::LeafPage(index) => scrub_leaves(chain, index),
            Position::Records(height, last_height) if height > last_height => {
                (Position::PassEnd, 0)
            }
            Position::Records(height, last_height) => {
                if height.0.is_multiple_of(POSITION_INTERVAL) {
                    store_height(height)?;
                }
                let height_count =
                    last_height.0.saturating_sub(chain.get_first_block_height().0) + 1;
                max_delay = MAX_RECORDS_DURATION.div_f64(height_count as f64);
                chain.is_history_damaged(height);
                let block_bytes = chain.read_final_block(height).map_or(0, |record| record.len());
                let next_height = height.get_next().max(chain.get_first_block_height());
                let position = Position::Records(next_height, last_height);
                (position, block_bytes + chain.scrub_results(height)?)
            }
        };
        self.position = position;
        let seconds = size_bytes.max(MIN_READ_BYTES) as f64 / BYTES_PER_SECOND;
        Ok(Duration::from_secs_f64(seconds).min(max_delay))
    }
}

fn scrub_snapshot(
    chain: &StoredChain,
    heights: &RangeInclusive<Height>,
    index: usize,
) -> (Position, usize) {
    let mut snapshot_heights = chain.list_snapshot_heights().into_iter();
    let Some(height) = snapshot_heights.find(|height| heights.contains(height)) else {
        return (Position::LeafPage(0), 0);
    };
    let index = if height == *heights.start() { index } else { 0 };
    match chain.read_snapshot_chunk(height, index) {
        Some(chunk) => (Position::Snapshot(height..=*heights.end(), index + 1), chunk.len()),
        None => (Position::Snapshot(height.get_next()..=*heights.end(), 0), 0),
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
    use dervanta_storage::DataFile;
    use dervanta_types::clock::get_unix_time_ms;

    use super::*;
    use crate::sync::tests::Fixture;

    #[test]
    fn finds_a_damaged_block_while_snapshots_appear_faster_than_it_reads_them() {
        let mut fixture = Fixture::with_options(0, true);
        fixture.apply_block(get_unix_time_ms());
        let path = fixture.chain.stored.get_directory().join(format!("blocks/{:020}.segment", 1));
        DataFile::open_writable(&path).unwrap().write_at(4096, &[0; 16]).unwrap();
        let mut scrubber = Scrubber::new(&fixture.chain.stored, Duration::ZERO);
        for _ in 0..20 {
            fixture.apply_block(get_unix_time_ms());
            fixture.write_snapshot();
            scrubber.run_step(&fixture.chain.stored).unwrap();
        }
        assert_eq!(fixture.chain.stored.list_block_gaps(), [1..=1]);
    }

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
