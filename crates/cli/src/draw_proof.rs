//! The `draw verify` and `draw export` commands.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use dervanta_client::{DrawProgress, DrawProof, DrawStage, VerifiedDraw};
use dervanta_node::json_file::read_json_file_within;
use dervanta_types::{ChainId, DrawId, DrawStatus};
use serde_json::{Value, json};

use crate::options::GlobalOptions;
use crate::output::{format_json, merge_objects};

/// Maximum number of progress lines for each stage.
const PROGRESS_LINE_COUNT: usize = 10;

pub async fn verify_draw(options: &GlobalOptions, draw_id: DrawId) -> Result<()> {
    let client = options.connect_client().await?;
    let result = client.verify_draw_with_progress(draw_id, &create_progress_printer()).await?;
    options.print_result(&describe_draw(client.get_chain_id(), draw_id, &result))
}

/// Verifies the proof at `path`. It contacts no node.
pub fn verify_proof_file(options: &GlobalOptions, path: &Path) -> Result<()> {
    let proof: DrawProof = read_json_file_within(path, DrawProof::MAX_FILE_BYTES)?;
    let (pinned_chain_id, draw_id) = (options.resolve_chain_id()?, proof.draw_id);
    let chain_id = pinned_chain_id.unwrap_or(proof.chain_id);
    let root_of_trust = match (&proof.checkpoint, pinned_chain_id) {
        (Some(_), _) => "checkpoint",
        (None, Some(_)) => "chain_id",
        (None, None) => "file",
    };
    let result = proof
        .verify_winners(chain_id, options.read_checkpoint()?, &create_progress_printer())
        .with_context(|| format!("the proof in {path:?} failed verification"))?;
    if pinned_chain_id.is_none() {
        eprintln!(
            "No --chain-id was given, so the file's own genesis header is trusted. Anybody can \
             create a chain: check that {chain_id} is the one that you expect."
        );
    }
    let description = describe_draw(chain_id, draw_id, &result);
    options.print_result(&merge_objects(description, json!({ "root_of_trust": root_of_trust })))
}

/// Writes the proof to `output_path`, or else to stdout.
pub async fn export_draw(
    options: &GlobalOptions,
    draw_id: DrawId,
    output_path: Option<&Path>,
) -> Result<()> {
    let client = options.connect_client().await?;
    let proof = client.export_draw(draw_id, &create_progress_printer()).await?;
    let text = format_json(&proof) + "\n";
    let Some(path) = output_path else {
        return Ok(std::io::stdout().write_all(text.as_bytes())?);
    };
    fs::write(path, &text).with_context(|| format!("cannot write {path:?}"))?;
    options.print_result(&json!({
        "draw": draw_id,
        "chain_id": proof.chain_id,
        "file": path.to_string_lossy(),
        "size_bytes": text.len(),
        "root_of_trust": if proof.checkpoint.is_some() { "checkpoint" } else { "chain_id" },
    }))
}

fn describe_draw(chain_id: ChainId, draw_id: DrawId, result: &VerifiedDraw) -> Value {
    let winners: Vec<_> = (result.winners.iter().zip(&result.draw.terms.prizes))
        .map(|(winner, prize)| {
            json!({ "ticket": winner.ticket, "account": winner.account, "prize": prize })
        })
        .collect();
    json!({
        "draw": draw_id,
        "chain_id": chain_id,
        "name": result.draw.terms.name,
        "verified": true,
        "settled": matches!(result.draw.status, DrawStatus::Settled { .. }),
        "ticket_count": result.draw.ticket_count,
        "beacon_height": result.beacon.height,
        "randomness": result.beacon.randomness,
        "winners": winners,
    })
}

/// Returns a callback that prints a line on stderr for each tenth of a stage.
fn create_progress_printer() -> impl Fn(DrawProgress) + Sync {
    let printed_step = AtomicUsize::new(0);
    move |DrawProgress { stage, completed_count, total_count }| {
        let step = PROGRESS_LINE_COUNT * completed_count / total_count;
        // The last step is stored as 0, which is where the next stage starts.
        if step > printed_step.swap(step % PROGRESS_LINE_COUNT, Ordering::Relaxed) {
            let (verb, noun) = match stage {
                DrawStage::FetchingPurchases => ("Fetched", "purchases"),
                DrawStage::VerifyingPurchases => ("Hashed", "purchases"),
                DrawStage::VerifyingKeyUpdates => ("Verified", "key updates"),
            };
            eprintln!("{verb} {completed_count} of {total_count} {noun}");
        }
    }
}
