//! The results of an archive's verification of final blocks, as metrics.

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;

use dervanta_chain::Chain;

/// The metrics are absent on a node that is no archive.
pub(crate) fn read_archive_metrics(chain: &Chain) -> Registry {
    let mut registry = Registry::with_prefix("dervanta_archive");
    let Some(counts) = chain.get_archive_verification_counts() else { return registry };
    for (name, help, value) in [
        ("valid_blocks", "Final blocks whose signatures are all valid", counts.valid_count),
        ("forged_blocks", "Final blocks that hold a forgery", counts.forged_count),
        ("unverified_blocks", "Final blocks that the archive skipped", counts.unverified_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry
}
