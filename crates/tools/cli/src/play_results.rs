//! The readable form of the verified results of plays.

use std::time::Duration;

use anyhow::Result;
use dervanta_client::{Client, PlayStage, VerifiedPlay};
use dervanta_types::market_api::PlayId;
use serde_json::{Value, json};

use crate::amounts::add_display_amounts;

/// Returns one entry for each play of `ids`, with the prize in its table's terms.
pub async fn wait_for_results(client: &Client, ids: &[PlayId], timeout: Duration) -> Result<Value> {
    let mut results = Vec::new();
    for &id in ids {
        let play = client.wait_for_play(id, PlayStage::Decided, timeout).await?;
        let terms = client.get_prize_table(play.table).await?.value.terms;
        results.extend(play.outcome_indices.into_iter().map(|index| {
            let prize = terms.outcomes[usize::from(index)].prize;
            json!({ "play_index": id.index, "outcome_index": index, "prize": prize })
        }));
    }
    add_display_amounts(client, results.into()).await
}

/// Describes a settled `play`, with the IDs of its new items.
pub fn describe_settled_play(play: &VerifiedPlay) -> Value {
    let results = (play.outcome_indices.iter().zip(play.prizes.iter().flatten()))
        .map(|(index, prize)| json!({ "outcome_index": index, "prize": prize }));
    json!({
        "height": play.id.height,
        "play_index": play.id.index,
        "verified": true,
        "table": play.table,
        "recipient": play.recipient,
        "results": Value::from_iter(results),
    })
}
