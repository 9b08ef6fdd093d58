//! Days of joins, exits, crashes and attacks, run against the production membership state machine.
//!
//! Only the curve arithmetic on dealings is replaced. Dealings have their real size, and bond
//! requests have real keys and signatures. There is no ledger, consensus or network: independent
//! producers fill each block, with the production checks and priorities.

mod arithmetic;
mod attacks;
mod lanes;
mod members;
mod simulation;

use std::fmt;
use std::time::Duration;

use dervanta_types::{ChainId, Parameters, ValidatorId};

pub use self::attacks::Attack;
pub use self::simulation::simulate_churn;

const CHAIN_ID: ChainId = ChainId([1; 32]);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Condition {
    #[default]
    Correct,
    Crashed,
    Faulty,
}

/// The condition of every validator that was ever bonded, indexed by ID.
struct Population(Vec<Condition>);

impl Population {
    fn get_condition(&self, id: ValidatorId) -> Condition {
        self.0[id.to_index()]
    }
}

/// The inputs of one run.
#[derive(Debug, Clone)]
pub struct ChurnConfig {
    /// Protocol constants.
    pub parameters: Parameters,
    /// Number of genesis validators.
    pub validator_count: u32,
    /// Number of blocks.
    pub height_count: u64,
    /// Mean number of bond and exit requests in an hour. They arrive at random heights.
    pub requests_per_hour: u32,
    /// Percentage of the requests that are exits.
    pub exit_percent: u32,
    /// Percentage of the set that is down. A crash is permanent, and each epoch adds enough
    /// crashes to make up for ejections and exits.
    pub crashed_percent: u32,
    /// Percentage of the genesis validators that are faulty. They vote and never exit, and a new
    /// faulty validator is bonded for each one that is slashed.
    pub faulty_percent: u32,
    /// What the faulty validators do.
    pub attacks: Vec<Attack>,
    /// Seed of every random choice.
    pub seed: u64,
}

/// The results of one run.
#[derive(Debug, Clone, Default)]
#[expect(missing_docs, reason = "the Display implementation describes each field")]
pub struct ChurnReport {
    pub height_count: u64,
    pub min_active_group_count: usize,
    pub max_active_group_count: usize,
    /// Over all active groups: correct members in the set with a valid share, minus the threshold.
    pub min_margin: i64,
    pub total_key_setup_bytes: u64,
    pub max_key_setup_bytes: u64,
    pub started_dkg_count: u64,
    pub discarded_dkg_count: u64,
    pub join_count: u64,
    pub exit_count: u64,
    pub ejection_count: u64,
    pub slashing_count: u64,
    pub penalized_correct_count: u64,
    /// Heights from an exit request until the validator is out of the set.
    pub max_exit_delay: u64,
    pub final_validator_count: usize,
    /// Time in the state machine, including its hash.
    pub total_execution_time: Duration,
}

impl fmt::Display for ChurnReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let block_count = self.height_count.max(1);
        let block_time = self.total_execution_time.div_f64(block_count as f64);
        let rows: [(&str, &dyn fmt::Display); 16] = [
            ("heights", &self.height_count),
            ("minimum active groups", &self.min_active_group_count),
            ("maximum active groups", &self.max_active_group_count),
            ("smallest margin over the threshold", &self.min_margin),
            ("mean key-setup bytes in a block", &(self.total_key_setup_bytes / block_count)),
            ("maximum key-setup bytes in a block", &self.max_key_setup_bytes),
            ("DKGs started", &self.started_dkg_count),
            ("DKGs discarded", &self.discarded_dkg_count),
            ("joins", &self.join_count),
            ("exits", &self.exit_count),
            ("ejections", &self.ejection_count),
            ("slashings", &self.slashing_count),
            ("penalties of correct validators", &self.penalized_correct_count),
            ("longest wait for an exit, in heights", &self.max_exit_delay),
            ("validators at the end", &self.final_validator_count),
            ("mean microseconds for a block", &block_time.as_micros()),
        ];
        rows.iter().try_for_each(|(label, value)| writeln!(formatter, "{label:<40}{value}"))
    }
}
