//! Tests of the load generator and its report.

mod report;
mod trace;
mod workload;
