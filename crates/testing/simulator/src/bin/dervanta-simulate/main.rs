//! Runs seeded fault schedules against consensus, the data path and the state transition.

mod study;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use dervanta_simulator::{run_schedule, run_schedules};

/// Runs seeded fault schedules against consensus, the data path and the state transition.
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
    /// Runs only this seed, and prints every event to standard error.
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
    let result = match trace {
        Some(seed) => run_schedule(seed, true),
        None => run_schedules(first_seed..first_seed.saturating_add(count)),
    };
    match result {
        Ok(statistics) => {
            println!("no violation: {statistics:#?}");
            ExitCode::SUCCESS
        }
        Err(failure) => {
            eprintln!("error: {failure}");
            ExitCode::FAILURE
        }
    }
}
