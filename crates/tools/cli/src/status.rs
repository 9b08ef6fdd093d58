//! The `status` command.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use dervanta_client::{NodeClient, VerificationError};
use dervanta_types::ValidatorId;
use dervanta_types::api::{DiagnosisResponse, StatusResponse};
use futures::future::select_ok;
use serde_json::{Value, json};

use crate::options::GlobalOptions;
use crate::output::merge_objects;

/// Number of nodes that `status` asks at once.
const STATUS_CONCURRENCY: usize = 16;
/// Longest wait for a node's query, which has one batch for every 512 stopped signers.
const QUERY_WAIT_TIMEOUT: Duration = Duration::from_secs(45);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Prints the status and the diagnosis of the first node that answers.
pub async fn show_status(options: &GlobalOptions) -> Result<()> {
    let (node, status) = fetch_first_status(options).await?;
    // Only one node is asked, because during a pause the request makes it query the collectors.
    let diagnosis = fetch_diagnosis(&node).await.context(node.get_endpoint().to_owned())?;
    let source = json!({ "endpoint": node.get_endpoint(), "verified": false });
    let status = merge_objects(json!(status), source);
    options.print_result(&if options.json {
        merge_objects(status, json!({ "diagnosis": diagnosis }))
    } else {
        merge_objects(summarize_diagnosis(&diagnosis), status)
    })
}

/// Repeats the request while the node's query is in progress, since its tallies are then old.
async fn fetch_diagnosis(node: &NodeClient) -> Result<DiagnosisResponse> {
    let deadline = Instant::now() + QUERY_WAIT_TIMEOUT;
    loop {
        let diagnosis = node.get_diagnosis().await?;
        if !diagnosis.querying || Instant::now() >= deadline {
            return Ok(diagnosis);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// It needs no chain ID, but checks one that is given.
async fn fetch_first_status(options: &GlobalOptions) -> Result<(NodeClient, StatusResponse)> {
    let chain_id = options.resolve_chain_id()?;
    let fetch_status = async |endpoint: &String| -> Result<_> {
        let node = NodeClient::new(endpoint);
        let status = node.get_status().await.context(node.get_endpoint().to_owned())?;
        match chain_id.filter(|&expected| expected != status.chain_id) {
            None => Ok((node, status)),
            Some(expected) => {
                Err(VerificationError::ChainIdMismatch { expected, actual: status.chain_id })
                    .context(node.get_endpoint().to_owned())
            }
        }
    };
    let mut last_error = anyhow!("the endpoint list is empty");
    for endpoints in options.resolve_endpoints()?.chunks(STATUS_CONCURRENCY) {
        match select_ok(endpoints.iter().map(|endpoint| Box::pin(fetch_status(endpoint)))).await {
            Ok((answer, _)) => return Ok(answer),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

fn format_ids(ids: &[ValidatorId]) -> Value {
    json!(Vec::from_iter(ids.iter().map(ToString::to_string)).join(" "))
}

/// Returns the rows that a person reads first. `message` states the counts and the sync progress.
fn summarize_diagnosis(diagnosis: &DiagnosisResponse) -> Value {
    let mut rows = json!({ "state": diagnosis.state, "message": diagnosis.message });
    if let Some(advice) = &diagnosis.advice {
        rows["advice"] = json!(advice);
    }
    if let Some(tally) = diagnosis.shortfalls.iter().find_map(|shortfall| shortfall.tally.as_ref())
    {
        rows["absent_validators"] = format_ids(&tally.absent_validators);
    }
    for tally in diagnosis.iter_blocking_shards() {
        rows[format!("absent_in_shard_{}", tally.shard)] = format_ids(&tally.absent_validators);
    }
    let (connected_count, count) = (diagnosis.connected_neighbour_count, diagnosis.neighbour_count);
    rows["neighbours"] = json!(format!("{connected_count} of {count} connected"));
    rows["participation"] = json!(diagnosis.participation);
    rows
}
