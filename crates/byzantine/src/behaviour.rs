//! The names of the faults.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};
use clap::ValueEnum;
use dervanta_crypto::Sampler;
use serde::Serialize;

/// Number of behaviours that [`Behaviour::Random`] enables at each height.
const RANDOM_MIX_SIZE: usize = 3;

/// A way in which the node departs from the protocol. `docs/byzantine-node.md` describes each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    Equivocate,
    LateProposal,
    FutureProposal,
    EmptyProposal,
    UnfinishedProposal,
    InvalidBatch,
    EarlyProposal,
    SignEverything,
    Withhold,
    InvalidShares,
    InvalidVotes,
    ShareFlood,
    DropRelay,
    SelectiveReveal,
    DropTransactions,
    ForgeTransactions,
    FalseApi,
    FalseSync,
    DkgSilentDeal,
    DkgSilentReport,
    DkgBadShares,
    DkgInvalidPoints,
    DkgCopiedEphemeralKey,
    DkgFalseComplaint,
    DkgPaddedReport,
    DkgLateComplaint,
    DkgComplaintFlood,
    DkgCensor,
    FreeEntryFlood,
    Random,
}

impl Behaviour {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is skipped").get_name().to_owned()
    }
}

/// Parses names that commas or white space separate. `none` and the empty list are honest.
pub fn parse_behaviours(text: &str) -> Result<BTreeSet<Behaviour>> {
    let parse_name = |name| {
        Behaviour::from_str(name, false).map_err(|_| {
            let names: Vec<_> =
                Behaviour::value_variants().iter().map(|variant| variant.get_name()).collect();
            anyhow!("behaviour {name:?} is unknown; expected none or one of {}", names.join(", "))
        })
    };
    let names = text.split(|character: char| character == ',' || character.is_whitespace());
    names.filter(|name| !["", "none"].contains(name)).map(parse_name).collect()
}

/// Returns one height's mix. It omits the behaviours whose every message earns a ban of ten
/// minutes, which would leave the node without peers for the later mixes.
pub fn sample_behaviours(sampler: &mut Sampler) -> BTreeSet<Behaviour> {
    use Behaviour::{ForgeTransactions, InvalidShares, InvalidVotes, Random};
    let mut candidates = Behaviour::value_variants().to_vec();
    candidates.retain(|behaviour| {
        ![ForgeTransactions, InvalidShares, InvalidVotes, Random].contains(behaviour)
    });
    let indices = sampler.sample_distinct(candidates.len() as u64, RANDOM_MIX_SIZE);
    indices.into_iter().map(|index| candidates[index as usize]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_lists_and_rejects_unknown_names() {
        let expected = BTreeSet::from([Behaviour::SignEverything, Behaviour::FalseApi]);
        assert_eq!(parse_behaviours("false-api, sign-everything\n").unwrap(), expected);
        assert_eq!(parse_behaviours("none").unwrap(), BTreeSet::new());
        let message = parse_behaviours("withhold,unknown-name").unwrap_err().to_string();
        assert!(message.contains("\"unknown-name\""), "{message}");
    }
}
