//! Reads the retained data slowly, so that damage is found while peers can still replace it.

use std::thread::sleep;
use std::time::Duration;

use dervanta_types::Height;

use dervanta_chain::Chain;

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// Charged for a smaller read, so that the byte rate also bounds the operation rate.
const MIN_READ_BYTES: usize = 16 << 10;

/// Verifies the checksums of every block, history record and snapshot, and of an archive's results,
/// with `pass_interval` between passes. Each read reports the damage that it finds to the chain.
/// Returns only if a write fails.
pub(super) fn scrub_storage(chain: &Chain, pass_interval: Duration) -> anyhow::Result<()> {
    loop {
        sleep(pass_interval);
        for height in chain.list_snapshot_heights() {
            (0..)
                .map_while(|index| chain.read_snapshot_chunk(height, index))
                .for_each(|chunk| limit_rate(chunk.len()));
        }
        for height in (chain.get_oldest_height().0..=chain.get_height().0).map(Height) {
            chain.is_history_damaged(height);
            let block_bytes = chain.read_final_block(height).map_or(0, |record| record.len());
            limit_rate(block_bytes + chain.scrub_results(height)?);
        }
    }
}

fn limit_rate(size_bytes: usize) {
    sleep(Duration::from_secs_f64(size_bytes.max(MIN_READ_BYTES) as f64 / BYTES_PER_SECOND));
}
