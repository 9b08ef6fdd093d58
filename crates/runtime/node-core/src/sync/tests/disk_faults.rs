//! Read errors and power losses around snapshots, on a simulated disk.

use dervanta_memory_storage::MemoryFileSystem;
use dervanta_types::Height;
use dervanta_types::clock::get_unix_time_ms;

use super::catch_up::{create_nodes, get_checkpoint, run_services_with};
use super::tip_trust::configure_checkpoint;
use super::trust::{Fixture, YEAR_MS};

#[test]
fn downloads_a_snapshot_again_without_a_ban_if_its_disk_damages_the_first_copy() {
    let disk = MemoryFileSystem::new(0);
    let [node, mut peer, forger] = create_nodes(100, false);
    peer.write_snapshot();
    peer.apply_block(get_unix_time_ms());
    let peer = peer.lose_records(&["blocks"], 1..=50);
    let checkpoints = configure_checkpoint(get_checkpoint(&peer));
    let mut nodes = [node.restart_on_disk(&disk, || {}), peer, forger];

    let mut is_damaged = false;
    run_services_with(&mut nodes, checkpoints, || {
        let paths = disk.list_files("/data/snapshots");
        let staged_path = paths.iter().find(|path| path.extension() == Some("tmp".as_ref()));
        if let Some(path) = staged_path.filter(|_| !is_damaged) {
            is_damaged = disk.set_unreadable(path, true).is_ok();
        }
    });
    assert!(is_damaged);
    assert_eq!(nodes[0].chain.head.get_height(), Height(101));
    assert_eq!(nodes[0].chain.stored.list_snapshot_heights(), [Height(100)]);
}

#[test]
fn results_recomputed_below_an_unreadable_snapshot_survive_a_power_loss() {
    let disk = MemoryFileSystem::new(0);
    let mut node = Fixture::with_options(YEAR_MS, true).restart_on_disk(&disk, || {});
    (1..=10).for_each(|height| node.apply_block(node.genesis.header.timestamp_ms + 5000 * height));
    node.write_snapshot();
    let read_results = |node: &Fixture| {
        Vec::from_iter((1..=10).map(|height| node.chain.stored.read_results_record(Height(height))))
    };
    let expected = read_results(&node);
    assert!(expected.iter().all(Option::is_some));

    let snapshot_path = format!("/data/snapshots/{:020}.snapshot", 10);
    let node = node.restart_on_disk(&disk, || {
        for path in disk.list_files("/data/results") {
            disk.get_path(path).remove_file().unwrap();
        }
        disk.set_unreadable(&snapshot_path, true).unwrap();
    });
    assert_eq!(read_results(&node), expected);
    let node = node.restart_on_disk(&disk, || {
        disk.lose_power_with(0.0);
        disk.set_unreadable(&snapshot_path, false).unwrap();
    });
    assert_eq!(node.chain.stored.list_snapshot_heights(), [Height(10)]);
    assert_eq!(read_results(&node), expected);
}
