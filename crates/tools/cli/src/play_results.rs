//! The readable form of the verified results of plays.

use std::time::Duration;

use anyhow::Result;
use dervanta_client::{Client, PlayStage, VerifiedPlay};
use dervanta_types::ChainId;
use dervanta_types::market_api::PlayId;
use serde_json::{Value, json};

use crate::amounts::add_display_amounts;

/// Returns one entry for each play of `ids`, with the prize in its table's terms.
pub async fn wait_for_results(client: &Client, ids: &[PlayId], timeout: Duration) -> Result<Value> {
    let mut results = Vec::new();
    for &id in ids {
        let play = client.wait_for_play(id, PlayStage::Decided, timeout).await?;
        results.extend(describe_outcomes(client, &play).await?);
    }
    add_display_amounts(client, results.into()).await
}

/// Describes each result of `play` by the terms of its table.
pub async fn describe_outcomes(client: &Client, play: &VerifiedPlay) -> Result<Vec<Value>> {
    let terms = client.get_prize_table(play.table).await?.value.terms;
    Ok(Vec::from_iter(play.outcome_indices.iter().map(|&index| {
        let prize = terms.outcomes[usize::from(index)].prize;
        json!({ "play_index": play.id.index, "outcome_index": index, "prize": prize })
    })))
}

/// Describes a settled `play` of the chain `chain_id`, with the IDs of its new items.
pub fn describe_settled_play(chain_id: ChainId, play: &VerifiedPlay) -> Value {
    let results = (play.outcome_indices.iter().zip(play.prizes.iter().flatten()))
        .map(|(index, prize)| json!({ "outcome_index": index, "prize": prize }));
    json!({
        "chain_id": chain_id,
        "height": play.id.height,
        "play_index": play.id.index,
        "verified": true,
        "table": play.table,
        "recipient": play.recipient,
        "results": Value::from_iter(results),
    })
}
