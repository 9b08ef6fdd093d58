//! The `history` command.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_client::get_default_checkpoint_directory;
use dervanta_history_store::HistoryStore;
use dervanta_history_verifier::{
    HistoryError, HistoryReport, HistoryVerifier, Progress, StoreExtent, StoredGenesis,
    TrustAnchor, find_provable_height,
};
use dervanta_http_client::fetch_newest_checkpoint;
use dervanta_node::CheckpointOption;
use dervanta_storage::StoragePath;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::encoding::hash_value;
use dervanta_types::{ChainId, GenesisHeader, Height, HistoryBlock};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::options::GlobalOptions;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum HistoryCommand {
    /// Check every certificate, beacon, signature, state root and draw of a store, without a node
    Verify(VerifyOptions),
}

#[derive(clap::Args)]
pub struct VerifyOptions {
    /// The directory or the URL of the history store
    source: String,
    /// Start at the newest snapshot below this height, which needs a checkpoint
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    from_height: u64,
    /// The genesis of the verified chain; the default is the store's copy
    #[arg(long, value_name = "DIRECTORY")]
    genesis: Option<PathBuf>,
    /// Number of ranges that execute concurrently; each holds one state in memory
    #[arg(long, value_name = "COUNT", default_value = "4")]
    jobs: NonZeroUsize,
}

impl HistoryCommand {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self::Verify(verify) = self;
        verify.verify_store(options)
    }
}

impl VerifyOptions {
    fn verify_store(&self, options: &GlobalOptions) -> Result<()> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let chain_id = options.chain_id.map_or_else(|| options.require_chain_id(), Ok)?;
        let mut store = self.open_store(chain_id, &runtime)?;
        let mut relaunch = None;
        if let Some(chain_id) = options.previous_chain_id {
            let chains =
                StoredGenesis::download_files(&store)?.get_header().previous_chains.clone();
            let chain = chains.into_iter().find(|chain| chain.chain_id == chain_id);
            relaunch = Some(chain.context("the chain does not replace --previous-chain-id")?);
            store = self.open_store(chain_id, &runtime)?;
        }
        let genesis = match &self.genesis {
            Some(directory) => StoredGenesis::open_directory(directory, store.get_chain_id())?,
            None => StoredGenesis::download_files(&store)?,
        };
        let mut extent = StoreExtent::read(&store)?;
        if let Some(chain) = relaunch {
            // A replaced chain's validators have no bonds, so only this height proves its blocks.
            (extent.required_height, extent.last_height) = (chain.get_height(), chain.get_height());
        }
        let (progress, from_height) =
            (&self.open_progress(options, store.get_chain_id()), Height(self.from_height));
        let verify_extent = |extent: &StoreExtent| {
            let anchors = match relaunch {
                Some(chain) => vec![TrustAnchor::Relaunch(chain)],
                None => {
                    let header = genesis.get_header();
                    runtime.block_on(collect_anchors(options, header, extent, from_height))?
                }
            };
            let last_height = extent.last_height;
            for height in
                anchors.iter().map(TrustAnchor::get_height).filter(|&height| height > last_height)
            {
                eprintln!(
                    "note: the store ends at height {last_height}, below the trusted height {height}"
                );
            }
            let verifier = HistoryVerifier {
                store: &store,
                genesis: &genesis,
                anchors: &anchors,
                from_height,
                extent,
                job_count: self.jobs,
                now_ms: get_unix_time_ms(),
                progress,
            };
            anyhow::Ok(run_verifier(&verifier, options)?)
        };
        let report = match verify_extent(&extent) {
            Err(error)
                if matches!(error.downcast_ref(), Some(HistoryError::MissingRecord { .. })) =>
            {
                extent.last_height = extent.required_height;
                eprintln!(
                    "note: {error}; stopping at the manifest's height {}",
                    extent.last_height
                );
                verify_extent(&extent)?
            }
            result => result?,
        };
        print_progress(progress, options);
        options.print_result(&report)
    }

    fn open_store(&self, chain_id: ChainId, runtime: &Runtime) -> Result<HistoryStore> {
        if self.source.contains("://") {
            return Ok(HistoryStore::from_url_with_revalidation(
                &self.source,
                chain_id,
                runtime.handle(),
            )?);
        }
        let directory = PathBuf::from(&self.source);
        ensure!(directory.is_dir(), "SOURCE {} is not a directory", directory.display());
        Ok(HistoryStore::new(StoragePath::from(directory), chain_id))
    }

    fn open_progress(&self, options: &GlobalOptions, chain_id: ChainId) -> Progress {
        let source =
            std::fs::canonicalize(&self.source).unwrap_or_else(|_| self.source.clone().into());
        let key = hash_value("dervanta/history-progress", &(chain_id, source.to_string_lossy()));
        (options.resolve_checkpoint_directory().or_else(get_default_checkpoint_directory))
            .map(|directory| Progress::open_file(directory.join(format!("history-{key}.progress"))))
            .unwrap_or_default()
    }
}

/// Prints the progress while `verifier` runs.
fn run_verifier(
    verifier: &HistoryVerifier,
    options: &GlobalOptions,
) -> Result<HistoryReport, HistoryError> {
    std::thread::scope(|scope| {
        let (_sender, receiver) = channel::<()>();
        scope.spawn(move || {
            while receiver.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                print_progress(verifier.progress, options);
            }
        });
        verifier.verify_history()
    })
}

/// Makes a request only if neither the genesis nor the given checkpoint proves `from_height`.
async fn collect_anchors(
    options: &GlobalOptions,
    genesis: &GenesisHeader,
    extent: &StoreExtent,
    from_height: Height,
) -> Result<Vec<TrustAnchor>> {
    let mut anchors = match options.checkpoint {
        Some(CheckpointOption::Block(pin)) => vec![TrustAnchor::Block(pin.height, pin.block_id)],
        _ => Vec::from_iter(options.read_checkpoint()?.map(TrustAnchor::Checkpoint)),
    };
    let (start_height, last_height) = (extent.find_start_height(from_height), extent.last_height);
    let lacks_anchor = |anchors: &[TrustAnchor]| {
        !find_provable_height(genesis, anchors, (start_height, last_height), get_unix_time_ms())
            .is_ok_and(|height| height >= from_height.min(last_height))
    };
    if lacks_anchor(&anchors) && !options.checkpoint_urls.is_empty() {
        let request =
            fetch_newest_checkpoint(&options.checkpoint_urls, genesis, get_unix_time_ms());
        anchors.push(TrustAnchor::Checkpoint(request.await?));
    }
    if lacks_anchor(&anchors) && options.has_endpoints() {
        let entry = options.connect_client().await?.get_history_entry(last_height).await?;
        if let HistoryBlock::Recorded(block) = entry.value.block {
            anchors.push(TrustAnchor::Block(last_height, block.block_id));
        }
    }
    Ok(anchors)
}

fn print_progress(progress: &Progress, options: &GlobalOptions) {
    let [height_count, total_height_count] = progress.get_height_counts();
    if options.json {
        eprintln!(
            "{}",
            json!({ "height_count": height_count, "total_height_count": total_height_count })
        );
    } else {
        eprintln!("checked {height_count} of {total_height_count} heights");
    }
}
