//! The effects that execution records for the index.

use std::sync::Arc;

use dervanta_index::ChainSource;
use dervanta_types::Height;
use dervanta_types::clock::get_unix_time_ms;

use crate::support::*;

#[tokio::test]
async fn index_executes_only_the_blocks_that_it_has_fallen_behind() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let [mut replay, mut second_replay] =
        [(); 2].map(|()| node.chain.clone().start_replay(Height(0)).unwrap());
    let results = Vec::from_iter((1..=7).map(|amount| {
        let block = node.build_block(&[fixture.sign_transfer(0, 9, amount)], get_unix_time_ms());
        let results = node.writer.apply_block(&block).unwrap().results;
        node.writer.run_maintenance().unwrap();
        results
    }));
    for (expected, is_recorded) in results.iter().zip([false, false, false, true, true, true, true])
    {
        let block = replay.execute_block().unwrap();
        assert_eq!(Arc::ptr_eq(&block.results, expected), is_recorded, "{}", expected.height);
        // The first replay has taken the record.
        let repeated = second_replay.execute_block().unwrap();
        assert!(!Arc::ptr_eq(&repeated.results, expected));
        assert!(block.trace.as_ref().unwrap().len() > 4);
        assert_eq!(
            (block.description, block.results, block.trace),
            (repeated.description, repeated.results, repeated.trace)
        );
    }
}

#[tokio::test]
async fn index_reaches_a_tip_that_was_loaded_from_a_snapshot() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(10);
    node.stop_node().await;
    let node = fixture.start_node().await;
    let mut replay = node.chain.clone().start_replay(Height(0)).unwrap();
    for height in (1..=10).map(Height) {
        assert_eq!(replay.execute_block().unwrap().description.height, height);
    }
    assert!(Arc::ptr_eq(&replay.load_ledger(), &node.chain.read_ledger()));
}
