//! A faulty validator for fault tests on local devnets; see `docs/testing/byzantine-node.md`.
//!
//! It is the production node with an [`Extension`](dervanta_node::Extension) that drops, delays,
//! changes and adds messages and API answers.

mod api;
mod control_files;
mod floods;
mod sync_peer;
mod transport;

use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use dervanta_adversary::{Control, FaultyExtension, Settings};
use dervanta_node::keys::KeyDirectory;
use dervanta_node::{NodeOptions, log_node_failure, run_node_with, start_logging};

use crate::api::FaultyBackend;
use crate::control_files::follow_control_files;
use crate::floods::start_floods;
use crate::sync_peer::{SyncFault, run_sync_peer};

/// A faulty validator for fault tests on local devnets
#[derive(Parser)]
#[command(name = "dervanta-byzantine", version)]
enum Command {
    /// Run a validator
    Node {
        #[command(flatten)]
        options: Box<NodeOptions>,
        /// Comma-separated behaviours. The file `behaviours` in the key directory overrides them
        #[arg(long, value_name = "NAMES", env = "DERVANTA_BEHAVIOURS", default_value = "none")]
        behaviours: String,
        /// Seed of every random choice that a behaviour makes
        #[arg(long, env = "DERVANTA_BEHAVIOUR_SEED", default_value_t = 0)]
        behaviour_seed: u64,
        /// Instead of running a node, flood the other validators with sync requests, and do this
        #[arg(long, value_name = "FAULT")]
        sync_fault: Option<SyncFault>,
    },
    /// Fail unless every name is a behaviour
    Check {
        /// Comma-separated behaviours
        names: String,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Node { options, sync_fault: Some(fault), .. } => run_sync_peer(&options, fault),
        Command::Node { options, behaviours, behaviour_seed, sync_fault: None } => {
            run_faulty_node(*options, &behaviours, behaviour_seed)
        }
        Command::Check { names } => names.parse::<Settings>().map(drop),
    }
}

fn run_faulty_node(options: NodeOptions, behaviours: &str, behaviour_seed: u64) -> Result<()> {
    start_logging(options.log_format);
    let default_settings = behaviours.parse()?;
    let identity = KeyDirectory::open(&options.key_directory)?.get_identity().clone();
    let control = Control::new(behaviour_seed);
    follow_control_files(control.clone(), options.clone(), default_settings)?;
    let extension = FaultyExtension::new(control.clone(), Arc::new(identity))
        .with_backend(FaultyBackend::wrap_backend);
    start_floods(control, extension.get_flood(), options.clone())?;
    run_node_with(options, Arc::new(extension)).inspect_err(log_node_failure)
}
