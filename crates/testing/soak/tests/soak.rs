//! A short run of `dervanta-soak`. Only the long run has a stable start-up time and memory.

use dervanta_soak::{MAX_GROWTH, Resource, SoakOptions, run_soak};

#[tokio::test]
async fn storage_is_flat_and_a_new_node_syncs_after_15_evidence_periods() {
    let directory = tempfile::tempdir().unwrap();
    let options = SoakOptions {
        directory: directory.path().join("soak"),
        heights: 1920,
        block_transactions: 24,
        accounts: 2000,
        items: 48,
        snapshot_interval: 32,
        node_executable: Some(env!("CARGO_BIN_EXE_dervanta-soak").into()),
    };
    let report = run_soak(&options).await.unwrap();
    assert!(report.counts.exit_count >= 50 && report.counts.retired_group_count >= 100, "{report}");
    for resource in [Resource::Snapshot, Resource::Disk, Resource::Index] {
        assert!(report.compute_growth(resource) <= MAX_GROWTH, "{resource:?}:\n{report}");
    }
}
