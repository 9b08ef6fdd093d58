//! `dervanta bench`: open-loop marketplace load, with a check of the resulting history.

mod keyring;
mod load;
mod options;
mod report;
mod resources;
mod run;
mod sender;
mod trace;
mod workload;

pub use keyring::Keyring;
pub use options::{BenchControl, BenchOptions};
pub use report::{BenchReport, BlockSummary, LatencyPercentiles, OutcomeCounts};
pub use resources::{NodeStatistic, ResourceUsage};
pub use run::{run_bench, run_controlled_bench};
pub use trace::{TraceEntry, TraceError, parse_trace};
pub use workload::{Request, Workload};
