//! Simulates days of churn on the membership state machine, with the default parameters.

use anyhow::Result;
use clap::{Parser, value_parser};
use dervanta_churn::{Attack, ChurnConfig, simulate_churn};
use dervanta_types::Parameters;

/// Simulates days of churn on the membership state machine, with the default parameters.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Number of genesis validators.
    #[arg(long, default_value_t = 10_000)]
    validators: u32,
    /// Number of blocks. A day has 17,280.
    #[arg(long, default_value_t = 120_960)]
    heights: u64,
    /// Mean number of bond and exit requests in an hour.
    #[arg(long, default_value_t = 200)]
    requests_per_hour: u32,
    /// Percentage of the requests that are exits.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u32).range(..=100))]
    exit_percent: u32,
    /// Percentage of the validator set that is down.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=33))]
    crashed_percent: u32,
    /// Percentage of the validator set that is faulty. Faulty producers censor.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=33))]
    faulty_percent: u32,
    /// What the faulty validators do, separated by commas.
    #[arg(long, value_delimiter = ',', requires = "faulty_percent")]
    attacks: Vec<Attack>,
    /// Key-setup budget of a block.
    #[arg(long, default_value_t = Parameters::default().max_key_setup_bytes)]
    max_key_setup_bytes: u32,
    /// Seed of every random choice.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let max_key_setup_bytes = arguments.max_key_setup_bytes;
    let report = simulate_churn(&ChurnConfig {
        parameters: Parameters { max_key_setup_bytes, ..Parameters::default() },
        validator_count: arguments.validators,
        height_count: arguments.heights,
        requests_per_hour: arguments.requests_per_hour,
        exit_percent: arguments.exit_percent,
        crashed_percent: arguments.crashed_percent,
        faulty_percent: arguments.faulty_percent,
        attacks: arguments.attacks,
        seed: arguments.seed,
    })?;
    print!("{report}");
    Ok(())
}
