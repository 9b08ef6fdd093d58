//! Tests of every store on real files.

mod file_system;
mod height_log;
mod height_log_batch;
mod height_log_recovery;
mod height_log_salvage;
mod partial_writes;
mod safety_log;
mod snapshot;
mod support;
mod write_failure;
