//! The `draw verify`, `draw export` and `draw anchor` commands.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use dervanta_client::{
    CheckpointStore, Client, ClientError, DrawProgress, DrawProof, DrawStage, PlayerProof,
    RootOfTrust, VerificationError, VerifiedDraw,
};
use dervanta_node::json_file::read_json_file_within;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{AccountId, ChainId, Checkpoint, DrawId, DrawStatus};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::options::GlobalOptions;
use crate::output::{format_json, merge_objects, print_line};
use crate::output_file::write_output_file;

/// Maximum number of progress lines for each stage.
const PROGRESS_LINE_COUNT: usize = 10;

/// What a proof file is about. Only a player's proof has an `account`.
#[derive(serde::Deserialize, PartialEq)]
struct ProofSubject {
    chain_id: ChainId,
    draw_id: DrawId,
    account: Option<AccountId>,
    genesis: IgnoredAny,
}

pub async fn verify_draw(options: &GlobalOptions, draw_id: DrawId) -> Result<()> {
    if let Some(previous) = options.connect_previous_chain(None).await? {
        let result = previous.verify_draw(draw_id, &create_progress_printer()).await?;
        let chain_id = previous.get_chain().chain_id;
        return options.print_with_units(describe_draw(chain_id, draw_id, &result)).await;
    }
    let client = options.connect_client().await?;
    let result = (client.verify_draw_with_progress(draw_id, &create_progress_printer()).await)
        .map_err(|error| add_state_height(&client, error))?;
    options.print_with_units(describe_draw(client.get_chain_id(), draw_id, &result)).await
}

/// Names the height of the proven state in an `error` that a later final block can make obsolete.
pub fn add_state_height(client: &Client, error: ClientError) -> anyhow::Error {
    use {
        ClientError::*,
        DrawStatus::{Closed, Open},
    };

    match error {
        DrawNotClosed(_, Open)
        | NoTicketResult(_, Open | Closed { .. })
        | DrawNotSettled { .. } => anyhow::Error::new(error).context(format!(
            "in the certified state of height {}, which may precede the last final block",
            client.get_highest_height()
        )),
        _ => error.into(),
    }
}

/// Verifies the proof at `path`. It contacts a node only if the proof is not anchored.
pub async fn verify_proof_file(options: &GlobalOptions, path: &Path) -> Result<()> {
    let proof: DrawProof = read_json_file_within(path, DrawProof::MAX_FILE_BYTES)?;
    let (result, root_of_trust) = (verify_proof(options, &proof).await)
        .with_context(|| format!("the proof in {path:?} is not verified"))?;
    let description = describe_draw(proof.chain_id, proof.draw_id, &result);
    options
        .print_with_units(merge_objects(description, json!({ "root_of_trust": root_of_trust })))
        .await
}

async fn verify_proof(
    options: &GlobalOptions,
    proof: &DrawProof,
) -> Result<(VerifiedDraw, RootOfTrust)> {
    let ((chain_id, checkpoint), on_progress) =
        (read_roots_of_trust(options)?, create_progress_printer());
    match proof.verify_offline(chain_id, checkpoint, get_unix_time_ms(), &on_progress) {
        Err(VerificationError::NotAnchored) if options.has_endpoints() => {}
        result => return Ok(result?),
    }
    let verify = async |client: &Client| client.verify_draw_proof(proof, &on_progress).await;
    Ok((verify_with_nodes(options, verify).await?, RootOfTrust::Checkpoint))
}

/// Decides a proof that is not anchored. It stays so unless `verify` confirms or refutes it.
pub async fn verify_with_nodes<T>(
    options: &GlobalOptions,
    verify: impl AsyncFnOnce(&Client) -> Result<T, ClientError>,
) -> Result<T> {
    let cause = match options.connect_client().await {
        Ok(client) => match verify(&client).await {
            Ok(result) => return Ok(result),
            // Only verified data refutes the proof. A node's false answer says nothing about it.
            Err(error @ (ClientError::Verification(_) | ClientError::NotFound { .. })) => {
                return Err(error.into());
            }
            Err(error) => error.into(),
        },
        Err(error) => error,
    };
    Err(VerificationError::NotAnchored).context(format!("{cause:#}"))
}

/// Performs [`verify_proof_file`] for one player's proof.
pub async fn verify_player_proof(options: &GlobalOptions, path: &Path) -> Result<()> {
    let proof: PlayerProof = read_json_file_within(path, DrawProof::MAX_FILE_BYTES)?;
    let (chain_id, checkpoint) = read_roots_of_trust(options)?;
    let result = match proof.verify_offline(chain_id, checkpoint, get_unix_time_ms()) {
        Err(VerificationError::NotAnchored) if options.has_endpoints() => {
            verify_with_nodes(options, async |client| client.verify_player_proof(&proof).await)
                .await
        }
        result => result.map_err(Into::into),
    };
    let tickets = result.with_context(|| format!("the proof in {path:?} is not verified"))?;
    options.print_with_units(json!(tickets)).await
}

/// Anybody can create a chain, so a file's own genesis header is no root of trust.
pub fn read_roots_of_trust(options: &GlobalOptions) -> Result<(ChainId, Option<Checkpoint>)> {
    let chain_id = (options.resolve_chain_id()?.ok_or(VerificationError::NotAnchored))
        .context("pass the --chain-id that you expect")?;
    let load_stored = || {
        CheckpointStore::new(&options.resolve_checkpoint_directory()?, &chain_id).load_checkpoint()
    };
    Ok((chain_id, options.read_checkpoint()?.or_else(load_stored)))
}

/// Returns the given checkpoint, or else a current one.
pub async fn select_anchor_checkpoint(
    options: &GlobalOptions,
    client: &Client,
) -> Result<Checkpoint> {
    match options.read_checkpoint()? {
        Some(checkpoint) => Ok(checkpoint),
        None => Ok(client.export_checkpoint().await?),
    }
}

/// Links the proof at `input_path` to [`select_anchor_checkpoint`].
pub async fn anchor_proof_file(
    options: &GlobalOptions,
    input_path: &Path,
    output_path: &Path,
) -> Result<()> {
    let subject: ProofSubject = read_json_file_within(input_path, DrawProof::MAX_FILE_BYTES)?;
    let client = options.connect_client().await?;
    let checkpoint = select_anchor_checkpoint(options, &client).await?;
    let text = if subject.account.is_some() {
        let proof = read_json_file_within(input_path, DrawProof::MAX_FILE_BYTES)?;
        format_json(&client.anchor_player_proof(&proof, &checkpoint).await?)
    } else {
        let proof = read_json_file_within(input_path, DrawProof::MAX_FILE_BYTES)?;
        format_json(
            &client.anchor_draw_proof(&proof, &checkpoint, &create_progress_printer()).await?,
        )
    };
    let root_of_trust = Some(RootOfTrust::Checkpoint);
    let description =
        write_proof(subject.chain_id, subject.draw_id, text, output_path, root_of_trust)?;
    options
        .print_result(&merge_objects(description, json!({ "checkpoint": checkpoint.to_string() })))
}

/// Writes the proof, or its part for `account`, to `output_path`, or else to stdout.
pub async fn export_draw(
    options: &GlobalOptions,
    draw_id: DrawId,
    account: Option<AccountId>,
    output_path: Option<&Path>,
) -> Result<()> {
    let on_progress = create_progress_printer();
    let (proof, root_of_trust) =
        if let Some(previous) = options.connect_previous_chain(None).await? {
            (previous.export_draw(draw_id, &on_progress).await?, Some(RootOfTrust::ChainId))
        } else {
            let client = options.connect_client().await?;
            let proof = (client.export_draw(draw_id, &on_progress).await)
                .map_err(|error| add_state_height(&client, error))?;
            let root_of_trust =
                proof.find_root_of_trust(options.read_checkpoint()?, get_unix_time_ms());
            (proof, root_of_trust.ok())
        };
    let text = match account {
        Some(account) => {
            let player_proof = proof.create_player_proof(account).with_context(|| {
                format!("draw {draw_id} has protocol version 1, so its proof needs every ticket; omit --account")
            })?;
            ensure!(
                !player_proof.leaves.is_empty(),
                "account {account} has no ticket in draw {draw_id}; omit --account to prove that"
            );
            format_json(&player_proof)
        }
        None => format_json(&proof),
    };
    let Some(path) = output_path else {
        return print_line(text);
    };
    options.print_result(&write_proof(proof.chain_id, draw_id, text, path, root_of_trust)?)
}

/// Writes the proof `text` of `draw_id` to `path`, and describes the file.
fn write_proof(
    chain_id: ChainId,
    draw_id: DrawId,
    mut text: String,
    path: &Path,
    root_of_trust: Option<RootOfTrust>,
) -> Result<Value> {
    text.push('\n');
    write_output_file::<ProofSubject>(path, &text, DrawProof::MAX_FILE_BYTES)?;
    Ok(json!({
        "draw": draw_id,
        "chain_id": chain_id,
        "file": path.to_string_lossy(),
        "size_bytes": text.len(),
        "root_of_trust": root_of_trust,
    }))
}

fn describe_draw(chain_id: ChainId, draw_id: DrawId, result: &VerifiedDraw) -> Value {
    let winners: Vec<_> = (result.winners.iter().zip(result.draw.iter_awarded_prizes()))
        // With fixed odds, the prize of an unsold ticket returns to the creator.
        .filter(|(winner, _)| winner.ticket < result.draw.ticket_count)
        .map(|(winner, prize)| {
            json!({ "ticket": winner.ticket, "account": winner.account, "prize": prize })
        })
        .collect();
    let mut description = json!({
        "draw": draw_id,
        "chain_id": chain_id,
        "name": result.draw.terms.name,
        "verified": true,
        "settled": matches!(result.draw.status, DrawStatus::Settled { .. }),
        "ticket_count": result.draw.ticket_count,
        "beacon_height": result.beacon.height,
        "randomness": result.beacon.randomness,
        "winners": winners,
    });
    if let Some(previous) = result.draw.get_previous_beacon() {
        description["previous_chain_id"] = json!(previous.chain_id);
    }
    description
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
            };
            eprintln!("{verb} {completed_count} of {total_count} {noun}");
        }
    }
}
