//! Runs seeded fault schedules against the node core.

mod study;

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::{Parser, Subcommand};
use dervanta_simulator::{run_schedule, run_schedules};

/// Runs seeded fault schedules against the node core.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Seed of the first schedule.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of schedules, with consecutive seeds.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// Number of threads [default: one for each core].
    #[arg(long, global = true)]
    threads: Option<usize>,
    /// Runs only this seed, and prints every event and log line to standard error.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["first_seed", "count", "threads"])]
    trace: Option<u64>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Measures latency and traffic in virtual time, with regions and limited uplinks.
    Study(study::Study),
}

fn main() -> ExitCode {
    let Arguments { first_seed, count, threads, trace, command } = Arguments::parse();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0));
    pool.build_global().expect("the thread pool starts");
    if let Some(Command::Study(study)) = command {
        let result = study.print_results().inspect_err(|violation| eprintln!("error: {violation}"));
        return if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let failure_count = AtomicU64::new(0);
    let report_failure = |failure| {
        eprintln!("error: {failure}");
        failure_count.fetch_add(1, Ordering::Relaxed);
    };
    let result = match trace {
        Some(seed) => {
            tracing_subscriber::fmt()
                .without_time()
                .with_ansi(false)
                .with_target(false)
                .with_writer(std::io::stderr)
                .init();
            run_schedule(seed, true)
        }
        None => run_schedules(first_seed..first_seed.saturating_add(count), |failure| {
            report_failure(failure);
            Ok(())
        }),
    };
    let statistics = result.map_err(report_failure).unwrap_or_default();
    let failure_count = failure_count.into_inner();
    println!("{failure_count} schedules failed; the others: {statistics:#?}");
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
