//! Commands for a test network over several machines.

use anyhow::{Result, anyhow, ensure};
use dervanta_testnet::{
    ChurnOptions, LoadOptions, PrepareOptions, ReportOptions, StartOptions, StatusOptions,
    TestnetReport, check_status, prepare_testnet, run_churn, run_host, run_load, write_report,
};
#[cfg(target_os = "linux")]
use dervanta_testnet::{EmulateOptions, run_emulation};
use serde_json::json;

use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::runtime::{run_async, run_parallel};

#[derive(clap::Subcommand)]
pub enum TestnetCommand {
    /// Write the directory that every host needs
    Prepare(Box<PrepareOptions>),
    /// Run this host's nodes in the foreground
    Start(Box<StartOptions>),
    /// Send the joins and exits of a plan, and record their effect
    Churn(ChurnOptions),
    /// Show the heights of all nodes, and compare their block IDs and state roots
    Status(StatusOptions),
    /// Offer one machine's share of a plan's load, and record its history
    Load(LoadOptions),
    /// Merge and check the records of a plan, and write a report with plots
    Report(ReportOptions),
    /// Run a whole plan on this machine, with wide-area delay, loss and uplink limits on packets
    #[cfg(target_os = "linux")]
    Emulate(Box<EmulateOptions>),
}

impl TestnetCommand {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Prepare(prepare) => {
                let manifest = prepare_testnet(&prepare)?;
                let node_count = manifest.nodes.len();
                options.print_result(
                    &json!({ "chain_id": manifest.chain_id, "node_count": node_count }),
                )
            }
            Self::Start(start) => run_async(run_host(*start)),
            Self::Churn(churn) => run_async(run_churn(churn)),
            Self::Load(load) => {
                let summary = run_parallel(run_load(load))?;
                options.print_result(&summary)?;
                ensure!(summary.violations == 0, Failure::Violations(summary.violations));
                summary.error.map_or(Ok(()), |error| Err(anyhow!(error)))
            }
            Self::Report(report) => print_checked_report(options, &write_report(&report)?),
            #[cfg(target_os = "linux")]
            Self::Emulate(emulate) => {
                print_checked_report(options, &run_async(run_emulation(&emulate))?)
            }
            Self::Status(status_options) => {
                let status = run_async(check_status(&status_options))?;
                options.print_result(&status)?;
                ensure!(status.is_consistent, "nodes differ in a block ID or a state root");
                ensure!(
                    status.is_ready || !status_options.wait,
                    "only {} nodes are synced and voting after --timeout {:?}",
                    status.ready_count,
                    status_options.timeout
                );
                Ok(())
            }
        }
    }
}

/// Prints `report`, and fails if it has a violation.
fn print_checked_report(options: &GlobalOptions, report: &TestnetReport) -> Result<()> {
    options.print_report(report)?;
    ensure!(report.violations == 0, Failure::Violations(report.violations));
    Ok(())
}
