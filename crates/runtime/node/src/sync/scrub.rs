//! Reads the retained data slowly, so that damage is found while peers can still replace it.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use dervanta_chain::Chain;
use dervanta_storage::write_file_atomically;
use dervanta_types::Height;

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// Charged for a smaller read, so that the byte rate also bounds the operation rate.
const MIN_READ_BYTES: usize = 16 << 10;
/// Holds the height at which an unfinished pass continues, or 0, as little-endian bytes.
const POSITION_FILE_NAME: &str = "scrub-position";
/// A restart repeats at most this many heights.
const POSITION_INTERVAL: u64 = 256;

/// Verifies the checksums of every block, history record and snapshot, and of an archive's results,
/// with `pass_interval` between passes. Each read reports the damage that it finds to the chain.
/// Returns only if a write fails.
pub(super) fn scrub_storage(
    chain: &Chain,
    data_directory: &Path,
    pass_interval: Duration,
) -> anyhow::Result<()> {
    let path = data_directory.join(POSITION_FILE_NAME);
    loop {
        if read_position(&path) == 0 {
            sleep(pass_interval);
            for height in chain.stored.list_snapshot_heights() {
                (0..)
                    .map_while(|index| chain.stored.read_snapshot_chunk(height, index))
                    .for_each(|chunk| limit_rate(chunk.len()));
            }
        }
        scrub_heights(
            &path,
            chain.stored.get_oldest_height().0..=chain.head.get_height().0,
            |height| {
                chain.stored.is_history_damaged(height);
                let block_bytes =
                    chain.stored.read_final_block(height).map_or(0, |record| record.len());
                limit_rate(block_bytes + chain.stored.scrub_results(height)?);
                Ok(())
            },
        )?;
    }
}

/// Passes to `scrub_height` those of `heights` that the pass recorded at `path` has not reached.
fn scrub_heights(
    path: &Path,
    heights: RangeInclusive<u64>,
    mut scrub_height: impl FnMut(Height) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let write_position = |height: u64| write_file_atomically(path, &height.to_le_bytes(), 0o644);
    for height in read_position(path).max(*heights.start())..=*heights.end() {
        if height.is_multiple_of(POSITION_INTERVAL) {
            write_position(height)?;
        }
        scrub_height(Height(height))?;
    }
    if read_position(path) != 0 {
        write_position(0)?;
    }
    Ok(())
}

/// A lost or damaged file only shortens or repeats one pass.
fn read_position(path: &Path) -> u64 {
    fs::read(path).ok().and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes)
}

fn limit_rate(size_bytes: usize) {
    sleep(Duration::from_secs_f64(size_bytes.max(MIN_READ_BYTES) as f64 / BYTES_PER_SECOND));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continues_an_interrupted_pass_and_then_starts_a_new_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(POSITION_FILE_NAME);
        let run_pass = |stop_height: u64| {
            let mut heights = Vec::new();
            let result = scrub_heights(&path, 5..=1000, |height| {
                heights.push(height.0);
                anyhow::ensure!(height.0 < stop_height, "interrupted");
                Ok(())
            });
            assert_eq!(result.is_ok(), stop_height > 1000);
            heights
        };
        assert!(run_pass(600).into_iter().eq(5..=600));
        assert!(run_pass(u64::MAX).into_iter().eq(512..=1000));
        assert!(run_pass(u64::MAX).into_iter().eq(5..=1000));
    }
}
