//! `dervanta bench`: open-loop marketplace load, with a check of the resulting history.

pub(crate) mod exposition;
mod intervals;
mod keyring;
mod large_draw;
mod load;
mod options;
mod rate;
mod reads;
mod records;
mod report;
mod resources;
mod run;
mod sender;
mod session;
mod shard;
mod stages;
mod statistics;
mod trace;
mod traffic;
mod workload;

pub use intervals::{Interval, Intervals, Recovery};
pub use keyring::Keyring;
pub use large_draw::{LargeDrawOptions, LargeDrawReport, create_large_draw};
pub use options::{BenchControl, BenchOptions, PlayerOptions};
pub use rate::{RateProfile, Rush};
pub use reads::{ReadBenchOptions, ReadBenchReport, ReadPhase, run_read_bench};
pub use report::BenchReport;
pub use statistics::{BlockSummary, LatencyPercentiles, OutcomeCounts};

pub use resources::{NodeStatistic, ResourceUsage};
pub use run::{run_bench, run_controlled_bench};
pub use shard::Shard;
pub use stages::{CriticalPath, Stage, StageOrigin, StagePercentiles, StageTotals};
pub use trace::{TraceEntry, TraceError, parse_trace};
pub use traffic::{KindTotals, KindTraffic, Traffic};
pub use workload::{Request, Workload};

pub(crate) use self::load::Schedule;
pub(crate) use self::rate::MAX_RATE;
pub(crate) use self::records::RecordLog;
pub(crate) use self::resources::{NodeSample, ResourceSnapshot};
pub(crate) use self::run::MAX_OFFERED_COUNT;
pub(crate) use self::sender::EXPIRY_DISTANCE;
pub(crate) use self::session::Session;
