//! The `genesis` commands: a ceremony that separate operators run by exchanging public files.
//!
//! `docs/operators/launching.md` describes the procedure. The cryptography is that of
//! [`dervanta_membership::ceremony`]; this module is its broadcast channel.

mod allocation;
mod assembly;
mod dkg;
mod files;
mod inputs;
mod plan;
mod predecessor;
mod registration;

use anyhow::Result;
use serde_json::{Value, json};

use self::files::Problem;
use crate::options::GlobalOptions;
use crate::output::merge_objects;

#[derive(clap::Subcommand)]
pub enum GenesisCommand {
    /// Each operator: create the validator's keys and publish its registration
    Register(registration::RegisterOptions),
    /// The coordinator: fix the validators, the parameters and the public seed
    Plan(plan::PlanOptions),
    /// Each operator: publish a dealing for each group in which it is a dealer
    Deal(plan::OperatorOptions),
    /// Each operator: check its shares of the dealings, and publish any complaints
    Report(plan::OperatorOptions),
    /// The coordinator: assemble the genesis and print its chain ID
    Finish(assembly::FinishOptions),
    /// Each operator: rebuild the genesis of --chain-id, and check its own shares
    Verify(assembly::VerifyOptions),
}

impl GenesisCommand {
    /// Prints the missing and invalid contributions, also if they make the step fail.
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let mut problems = Vec::new();
        let result = self.execute_step(options, &mut problems);
        if result.is_ok() || !problems.is_empty() {
            let fields = result.as_ref().map_or_else(|_| json!({}), Value::clone);
            options.print_result(&merge_objects(fields, json!({ "problems": problems })))?;
        }
        result.map(drop)
    }

    fn execute_step(self, options: &GlobalOptions, problems: &mut Vec<Problem>) -> Result<Value> {
        match self {
            Self::Register(register) => registration::write_registration(&register),
            Self::Plan(plan) => plan::write_plan(&plan, problems),
            Self::Deal(operator) => dkg::write_dealings(&operator.open_operator()?),
            Self::Report(operator) => dkg::write_reports(&operator.open_operator()?, problems),
            Self::Finish(finish) => assembly::finish_genesis(&finish, problems),
            Self::Verify(verify) => {
                assembly::verify_genesis(&verify, options.resolve_chain_id()?, problems)
            }
        }
    }
}
