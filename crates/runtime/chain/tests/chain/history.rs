//! Proofs of old heights and of draws that have left the state.

use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::*;
use dervanta_types::*;

use crate::documented_errors::check_documented_pruning;
use crate::support::*;

type EntryResponse = HistoryResponse<LeafProof<HistoryEntry>>;

/// Settles draw 0 at height 2, cancels draw 1, leaves draw 2 open, and restarts at height 75.
async fn start_aged_node(is_archive: bool) -> (Fixture, Node, Vec<FinalBlock>) {
    let mut fixture =
        Fixture::with_parameters(Parameters { recent_draw_bytes: 0, ..Default::default() });
    fixture.options.is_archive = is_archive;
    let prizes = vec![Prize::Coins(Amount(5))];
    let terms = DrawTerms {
        name: "draw".into(),
        ticket_price: Amount(1),
        ticket_cap: 2,
        close_time_ms: u64::MAX,
        prizes,
    };
    let operations = std::iter::repeat_n(Operation::CreateDraw(Box::new(terms)), 3).chain([
        Operation::BuyTickets { draw: DrawId(0), ticket_count: 2 },
        Operation::CancelDraw { draw: DrawId(1) },
    ]);
    let transactions: Vec<_> = operations
        .zip(1..)
        .map(|(operation, expiry)| fixture.sign_operation(0, expiry, operation))
        .collect();
    let mut node = fixture.start_node().await;
    let blocks =
        [vec![node.commit_transactions(&transactions)], node.commit_empty_blocks(74)].concat();
    node.stop_node().await;
    let node = fixture.start_node().await;
    node.certify_state();
    (fixture, node, blocks)
}

#[tokio::test]
async fn archive_proves_every_height_from_the_disk_under_any_later_root() {
    let (_fixture, node, blocks) = start_aged_node(true).await;
    assert_eq!(node.chain.head.read_state().history.iter_records().count(), HISTORY_WINDOW_LENGTH);
    for block in blocks {
        let height = block.get_height();
        let response: EntryResponse =
            node.api.get_json(&format!("/v1/history/blocks/{height}")).await;
        assert!(response.proof.is_under_root(&response.state.unwrap().summary.history));
        let HistoryBlock::Recorded(record) = response.proof.leaf.block else {
            panic!("height {height} has no block")
        };
        assert_eq!(record.block_id, block.block.header.compute_id());

        let response: EntryResponse =
            node.api.get_json(&format!("/v1/history/blocks/1?root_height={height}")).await;
        assert!(
            response.root.leaf_count == height.0 && response.proof.is_under_root(&response.root)
        );
    }
    for (query, expected_refusal) in [
        ("0", (404, NotFound)),
        ("76", (404, NotFinal)),
        ("1?root_height=18446744073709551615", (404, NotFinal)),
        ("9?root_height=8", (400, InvalidRequest)),
    ] {
        assert_eq!(
            node.api.get_refusal(&format!("/v1/history/blocks/{query}")).await,
            expected_refusal
        );
    }
}

#[tokio::test]
async fn archive_serves_and_proves_draws_that_have_left_the_state() {
    let (_fixture, mut node, _) = start_aged_node(true).await;
    for id in [0, 1].map(DrawId) {
        assert_eq!(node.chain.head.read_state().ledger.get_draw(id), None);
        let path = format!("/v1/draws/{id}?proof=true&allow_stale=true");
        let RecordResponse { record: draw, proof, .. } = node.api.get_json(&path).await;
        assert_eq!(proof, None);
        let response: HistoryResponse<FinishedDrawProof> =
            node.api.get_json(&format!("/v1/history/draws/{id}")).await;
        let FinishedDrawProof { record, history } = response.proof;
        assert!(history.is_under_root(&response.state.unwrap().summary.history));
        assert!(record.is_under_root(&history.leaf.draw_root));
        assert_eq!(record.leaf, DrawRecord { draw_id: id, draw });
    }
    let page: TicketPage = node.api.get_json("/v1/draws/0/tickets?allow_stale=true").await;
    assert_eq!(page.purchases, [Purchase { buyer: AccountId(0), ticket_count: 2 }]);
    let response: WinnersResponse = node.api.get_json("/v1/draws/0/winners").await;
    assert_eq!((response.beacon_height, response.winners.len()), (Height(2), 1));
    assert_eq!(node.api.get_refusal("/v1/history/draws/2").await, (404, NotFinal));
    node.commit_empty_blocks(1);
    assert_eq!(node.api.get_refusal("/v1/history/draws/3").await, (404, NotFound));
}

#[tokio::test]
async fn pruning_node_refers_to_an_archive_for_old_heights_and_draws() {
    let (_fixture, node, _) = start_aged_node(false).await;
    for (template, path) in [
        ("/v1/history/blocks/{height}", "/v1/history/blocks/2"),
        ("/v1/history/draws/{index}", "/v1/history/draws/0"),
        ("/v1/draws/{index}", "/v1/draws/0?allow_stale=true"),
        ("/v1/draws/{index}/winners", "/v1/draws/0/winners?allow_stale=true"),
    ] {
        check_documented_pruning(&node.api, template, path).await;
    }
    node.api.get_json::<EntryResponse>("/v1/history/blocks/44").await;
}

#[tokio::test]
async fn replaces_a_lost_segment_only_with_true_records() {
    let (fixture, node, _) = start_aged_node(true).await;
    let reader = node.chain.stored.open_history(dervanta_api::Access::Disk);
    let records =
        Vec::from_iter((1..=32).map(|height| reader.load_record(Height(height)).ok().unwrap()));
    let paths = std::fs::read_dir(fixture.get_data_path("history")).unwrap();
    std::fs::remove_file(paths.map(|entry| entry.unwrap().path()).min().unwrap()).unwrap();
    assert!(records.iter().all(|record| node.chain.stored.is_history_damaged(record.get_height())));
    // The leaves verify each record, whether or not the next one is stored.
    for record in &records {
        assert_eq!(node.chain.stored.list_repairable_history_heights(), [Height(32)]);
        let mut false_record = HistoryRecord::clone(record);
        false_record.entry.draw_root.hash.0[0] ^= 1;
        assert!(!node.chain.stored.repair_history_record(&false_record).unwrap());
        assert!(node.chain.stored.repair_history_record(record).unwrap());
    }
    let response: EntryResponse = node.api.get_json("/v1/history/blocks/1").await;
    assert!(response.proof.is_under_root(&response.state.unwrap().summary.history));
}
