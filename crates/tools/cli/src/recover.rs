//! The `recover` command.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use dervanta_node::recover_safety_log;

use crate::options::GlobalOptions;

#[derive(clap::Args)]
pub struct RecoverOptions {
    /// Key directory of the stopped node
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// Confirm that the node may contradict a vote that its lost log held
    #[arg(long)]
    accept_double_vote_risk: bool,
}

impl RecoverOptions {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        ensure!(
            self.accept_double_vote_risk,
            "recovery lets this validator vote although its safety log is lost, so it may \
             contradict an earlier vote. A node does not need it while the chain advances. If lost \
             logs leave no quorum, recover as few validators as possible, with \
             --accept-double-vote-risk"
        );
        let was_incomplete = recover_safety_log(&self.key_directory)?;
        options.print_result(&serde_json::json!({ "was_incomplete": was_incomplete }))
    }
}
