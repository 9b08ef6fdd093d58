//! `dervanta bench`: open-loop marketplace load, with a check of the resulting history.

// Replaces the standard print macros, which panic if the stream is a closed pipe.
#[macro_use]
extern crate anstream;

mod chain_view;
mod endpoint_list;
mod intervals;
mod keyring;
mod large_draw;
mod options;
mod outcomes;
mod rate;
mod reads;
mod records;
mod report;
mod request;
mod resources;
mod run;
mod schedule;
mod sender;
mod session;
mod shard;
mod stages;
mod statistics;
mod trace;
mod traffic;
mod usage;
mod workload;

pub use intervals::{Interval, Intervals, Recovery};
pub use keyring::Keyring;
pub use large_draw::{LargeDrawOptions, LargeDrawReport, create_large_draw};
pub use options::{BenchControl, BenchOptions, PlayerOptions};
pub use outcomes::{Causes, SendFigures};
pub use rate::MAX_RATE;
pub use rate::{RateProfile, Rush};
pub use reads::{ReadBenchOptions, ReadBenchReport, ReadPhase, run_read_bench};
pub use records::RecordLog;
pub use report::BenchReport;
pub use request::Request;
pub use resources::ResourceUsage;
pub use resources::{NodeSample, ResourceSnapshot};
pub use run::MAX_OFFERED_COUNT;
pub use run::{run_bench, run_controlled_bench};
pub use schedule::Schedule;
pub use sender::EXPIRY_DISTANCE;
pub use session::Session;
pub use shard::Shard;
pub use stages::{CriticalPath, Stage, StageOrigin, StagePercentiles, StageTotals};
pub use statistics::{
    BlockSummary, LatencyPercentiles, NodeStatistic, OutcomeCounts, find_percentile,
};
pub use trace::{TraceEntry, TraceError, parse_trace};
pub use traffic::{KindTotals, KindTraffic, Traffic};
pub use usage::{BlockUsage, create_flood_operation};
pub use workload::{Mix, Workload};
