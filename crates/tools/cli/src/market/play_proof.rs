//! The `prize-table verify`, `export` and `anchor` commands.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use dervanta_client::{PlayProofFile, PlayStage, RootOfTrust, VerificationError};
use dervanta_node::json_file::read_json_file_within;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::market_api::PlayId;
use dervanta_types::{ChainId, Height};
use serde_json::{Value, json};

use crate::amounts::add_display_amounts;
use crate::draw_proof::{read_roots_of_trust, select_anchor_checkpoint, verify_with_nodes};
use crate::options::GlobalOptions;
use crate::output::{format_json, merge_objects, print_line};
use crate::output_file::write_output_file;
use crate::play_results::{describe_outcomes, describe_settled_play};

/// A proof holds a genesis header and a key path.
const MAX_FILE_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The height in the purchase's receipt
    #[arg(required_unless_present = "file")]
    height: Option<Height>,
    /// The play_index in that receipt
    #[arg(required_unless_present = "file")]
    play_index: Option<u32>,
    /// Check the proof that `prize-table export` wrote to this file; only an old one needs a node
    #[arg(long, conflicts_with_all = ["height", "play_index"])]
    file: Option<PathBuf>,
    /// Time to wait for the settlement
    #[arg(long, default_value = "60s", value_parser = dervanta_devnet::parse_duration)]
    timeout: Duration,
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The height in the purchase's receipt
    height: Height,
    /// The play_index in that receipt
    play_index: u32,
    /// Write the proof to this file instead of stdout
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct AnchorArguments {
    /// A proof of any age, as `prize-table export` wrote it
    file: PathBuf,
    /// Write the linked proof to this file
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

/// What a proof file is about.
#[derive(serde::Deserialize, PartialEq)]
struct ProofSubject {
    chain_id: ChainId,
    play_id: PlayId,
}

impl VerifyArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        if let Some(path) = self.file {
            let result = verify_file(options, &path).await;
            let result =
                result.with_context(|| format!("the proof in {path:?} is not verified"))?;
            return options.print_with_units(result).await;
        }
        let (height, index) = self.height.zip(self.play_index).context("pass a play or --file")?;
        let id = PlayId { height, index };
        let Some(previous) = options.connect_previous_chain(None).await? else {
            let client = options.connect_client().await?;
            let play = client.wait_for_play(id, PlayStage::Settled, self.timeout).await?;
            let result = describe_settled_play(client.get_chain_id(), &play);
            return options.print_result(&add_display_amounts(&client, result).await?);
        };
        let (play, client) = (previous.get_play(id).await?, options.connect_current_chain().await?);
        let mut result = describe_settled_play(previous.get_chain().chain_id, &play);
        if play.prizes.is_none() {
            result["results"] = describe_outcomes(&client, &play).await?.into();
        }
        options.print_result(&add_display_amounts(&client, result).await?)
    }
}

async fn verify_file(options: &GlobalOptions, path: &Path) -> Result<Value> {
    let proof: PlayProofFile = read_json_file_within(path, MAX_FILE_BYTES)?;
    let (chain_id, checkpoint) = read_roots_of_trust(options)?;
    let (play, root_of_trust) = match proof.verify_offline(chain_id, checkpoint, get_unix_time_ms())
    {
        Err(VerificationError::NotAnchored) if options.has_endpoints() => {
            let play =
                verify_with_nodes(options, async |client| client.verify_play_file(&proof).await);
            (play.await?, RootOfTrust::Checkpoint)
        }
        result => result?,
    };
    Ok(merge_objects(
        describe_settled_play(chain_id, &play),
        json!({ "root_of_trust": root_of_trust }),
    ))
}

impl ExportArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { height, play_index: index, output } = self;
        let client = options.connect_client().await?;
        let proof = client.export_play(PlayId { height, index }).await?;
        match output {
            Some(path) => options.print_result(&write_proof(&path, &proof)?),
            None => print_line(format_json(&proof)),
        }
    }
}

impl AnchorArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let proof = read_json_file_within(&self.file, MAX_FILE_BYTES)?;
        let client = options.connect_client().await?;
        let checkpoint = select_anchor_checkpoint(options, &client).await?;
        let mut description =
            write_proof(&self.output, &client.anchor_play_file(&proof, &checkpoint).await?)?;
        description["checkpoint"] = checkpoint.to_string().into();
        options.print_result(&description)
    }
}

/// Writes `proof` to `path`, and describes the file.
fn write_proof(path: &Path, proof: &PlayProofFile) -> Result<Value> {
    let text = format_json(proof) + "\n";
    write_output_file::<ProofSubject>(path, &text, MAX_FILE_BYTES)?;
    Ok(json!({
        "height": proof.play_id.height,
        "play_index": proof.play_id.index,
        "chain_id": proof.chain_id,
        "file": path.to_string_lossy(),
        "size_bytes": text.len(),
    }))
}
