//! `testnet start`: runs the nodes of one host.

mod height_times;
mod log_counts;
mod machine;
mod nodes;
mod options;
mod phase;
mod planned_nodes;
mod record;
mod recorder;
mod supervisor;
mod threads;
mod time_record;
mod victims;

use anyhow::Result;
use dervanta_devnet::process::{ProcessSet, raise_open_file_limit};
use dervanta_devnet::run_until_signal;

use self::nodes::Host;
pub use self::options::StartOptions;
pub use self::record::{
    HostPhase, HostRecord, HostSample, LogMessage, NodeExit, NodePhase, NodeStart, Observation,
    StartCause,
};
use self::supervisor::Supervisor;
pub use self::time_record::{HeightTimes, MachineCounters, PhaseTime, ThreadTime, TimeRecord};
use super::Plan;
use super::timeline::Timeline;

/// Starts the selected nodes that are not running, and supervises them until SIGINT or SIGTERM.
///
/// A node that exits is reported and stays down. Without a plan, the function fails once none is
/// left. With one, it returns after the plan's end.
pub async fn run_host(options: StartOptions) -> Result<()> {
    raise_open_file_limit();
    let plan = options.plan.as_deref().map(Plan::read_timed).transpose()?;
    let host = Host::open(options)?;
    if let (Some(plan), Some(start_time), Some(output_path)) =
        (plan, host.options.start_time, &host.options.output)
    {
        let timeline = Timeline { start_time };
        return Supervisor::new(&host, plan, timeline, output_path)?.run_plan().await;
    }
    let mut processes = ProcessSet::default();
    let result = run_until_signal(host.supervise_nodes(&mut processes)).await;
    processes.stop_processes().await;
    result
}
