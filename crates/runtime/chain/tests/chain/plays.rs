//! The proofs of plays at a node without an index.

use dervanta_types::market_api::PlayResponse;
use dervanta_types::*;

use crate::support::*;

/// The heights of the purchases. The snapshot of height 10 lies between them.
const PLAY_HEIGHTS: [u64; 4] = [2, 9, 11, 13];

async fn read_proofs(node: &Node) -> Vec<PlayResponse> {
    let mut responses = Vec::new();
    for height in PLAY_HEIGHTS {
        responses.push(node.api.get_json(&format!("/v1/plays/{height}/0")).await);
    }
    responses
}

#[tokio::test]
async fn proves_recent_plays_after_a_restart() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let (asset, price, prize) = (AssetId::COIN, Amount(1), TablePrize::Nothing);
    let outcomes = vec![
        TableOutcome { weight: 9, prize },
        TableOutcome { weight: 9, prize: TablePrize::Amount { asset, amount: price } },
    ];
    let terms = TableTerms { name: "box".into(), kind: TableKind::Series, asset, price, outcomes };
    let creation = MarketOperation::CreateTable(terms).into();
    node.commit_transactions(&[fixture.sign_operation(0, 1, creation)]);
    let (table, recipient) = (TableId(0), AccountId(0));
    let request = PlayRequest { table, count: 1, asset, total: price, recipient, min_stock: None };
    for height in 2..=18 {
        let play = (PLAY_HEIGHTS.contains(&height))
            .then(|| fixture.sign_operation(0, height, MarketOperation::Play(request).into()));
        node.commit_transactions(play.as_slice());
    }
    let expected = read_proofs(&node).await;
    node.stop_node().await;

    let node = fixture.start_node().await;
    node.certify_state();
    assert_eq!(read_proofs(&node).await, expected);
}
