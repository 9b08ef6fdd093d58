//! Nodes that start from an empty or old data directory.

use std::fs;

use dervanta_types::{BlockId, Height};

use crate::support::{Cluster, INSTALLATION_EVENT};

#[tokio::test]
async fn empty_and_old_directories_reach_the_state_of_live_nodes_after_pruning() {
    let mut cluster = Cluster::start(false).await;
    cluster.send_load().await;
    let old_directory = cluster.directory.path().join("old");
    cluster.devnet.kill_node(3);
    let old_height = cluster.get_status(0).await.executed_tip.height;
    fs::rename(cluster.get_data_directory(3), &old_directory).unwrap();
    cluster.wait_until_pruned(&[0, 1, 2], Height(old_height.0 + 2)).await;

    cluster.restart_and_check(3).await;
    let installation_count = cluster.count_log_events(3, INSTALLATION_EVENT);
    assert!(installation_count > 0);

    cluster.erase_node(3);
    fs::rename(&old_directory, cluster.get_data_directory(3)).unwrap();
    cluster.restart_and_check(3).await;
    assert!(cluster.count_log_events(3, INSTALLATION_EVENT) > installation_count);

    // The chain now needs the votes of the synchronized node, which also survives a restart.
    cluster.devnet.kill_node(2);
    cluster.check_state_root(3).await;
    cluster.restart_and_check(2).await;
    cluster.restart_and_check(3).await;
    cluster.check_state_root(1).await;
}

#[tokio::test]
async fn archive_replays_every_block() {
    let mut cluster = Cluster::start(true).await;
    cluster.wait_until_pruned(&[2, 3], Height(1)).await;
    cluster.erase_node(1);
    cluster.restart_and_check(1).await;
    assert_eq!(cluster.count_log_events(1, INSTALLATION_EVENT), 0);
    assert_eq!(cluster.get_status(1).await.oldest_height, Height(1));
}

#[tokio::test]
async fn node_refuses_false_checkpoint_and_syncs_with_true_one() {
    let mut cluster = Cluster::start(true).await;
    cluster.wait_until_pruned(&[3], Height(2)).await;
    let block_id = cluster.get_client(0).get_block(Height(2)).await.unwrap().block_id;
    let false_checkpoint = format!("2:{}", BlockId([7; 32]));
    let expected_message = format!("final block 2 has ID {block_id}, but --checkpoint requires");
    let arguments = ["--checkpoint", &false_checkpoint];

    // Node 1 retains the block, node 3 has pruned it, and then node 3 has no data.
    for (index, is_erased) in [(1, false), (3, false), (3, true)] {
        cluster.devnet.kill_node(index);
        if is_erased {
            cluster.erase_node(index);
        }
        let message = cluster.run_until_failure(index, "true", &arguments).await;
        assert!(message.contains(&expected_message), "{message}");
        cluster.devnet.edit_node_command(index, |command| {
            if is_erased {
                command.extend(["--checkpoint".into(), format!("2:{block_id}")]);
            }
        });
        cluster.restart_and_check(index).await;
    }
}
