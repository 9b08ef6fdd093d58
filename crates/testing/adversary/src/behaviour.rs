//! The names of the faults, and the text that selects them.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use dervanta_crypto::Sampler;
use dervanta_types::{AccountId, ValidatorId};
use serde::Serialize;

/// Number of behaviours that [`Behaviour::Random`] enables at each height.
const RANDOM_MIX_SIZE: usize = 3;

/// A way in which the node departs from the protocol. `docs/testing/byzantine-node.md` describes
/// each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
#[expect(missing_docs, reason = "the manual describes each variant")]
pub enum Behaviour {
    Censor,
    Equivocate,
    LateProposal,
    FutureProposal,
    EmptyProposal,
    UnfinishedProposal,
    InvalidBatch,
    EarlyProposal,
    FalseTickets,
    BackdatedProposal,
    BorderlineProposal,
    OmitLanes,
    SplitView,
    SplitRanks,
    SplitPrepares,
    LateBody,
    LateShares,
    LateVotes,
    EquivocateBatches,
    PadBatches,
    InvalidLaneBatch,
    AdmitEverything,
    BatchesToProposer,
    BatchesToGroup,
    WithholdBatches,
    DelayBatches,
    SubscribeAll,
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
    FreeRide,
    HideVotes,
    StayLive,
    Random,
    #[value(skip)]
    SkipVerification,
    #[value(skip)]
    CorruptCopies,
    #[value(skip)]
    FalseProofs,
    #[value(skip)]
    OmitShard,
    #[value(skip)]
    CancelVotes,
    #[value(skip)]
    KindFlood,
    #[value(skip)]
    LimitFlood,
    #[value(skip)]
    RedialFlood,
}

/// These need several shards, so `value_variants` hides them from random mixes and schedules.
const SHARD_BEHAVIOURS: [(Behaviour, &str); 5] = [
    (Behaviour::SkipVerification, "skip-verification"),
    (Behaviour::CorruptCopies, "corrupt-copies"),
    (Behaviour::FalseProofs, "false-proofs"),
    (Behaviour::OmitShard, "omit-shard"),
    (Behaviour::CancelVotes, "cancel-votes"),
];

/// These need a real transport, so `value_variants` hides them from random mixes and the simulator.
const TRANSPORT_BEHAVIOURS: [(Behaviour, &str); 3] = [
    (Behaviour::KindFlood, "kind-flood"),
    (Behaviour::LimitFlood, "limit-flood"),
    (Behaviour::RedialFlood, "redial-flood"),
];

fn iter_names() -> impl Iterator<Item = (Behaviour, String)> {
    let names = Behaviour::value_variants().iter().filter_map(|&behaviour| {
        Some((behaviour, behaviour.to_possible_value()?.get_name().to_owned()))
    });
    let hidden_names = SHARD_BEHAVIOURS.into_iter().chain(TRANSPORT_BEHAVIOURS);
    names.chain(hidden_names.map(|(behaviour, name)| (behaviour, name.to_owned())))
}

impl Behaviour {
    /// Returns the name in kebab case.
    pub fn get_name(self) -> String {
        iter_names().find(|&(behaviour, _)| behaviour == self).expect("each variant has a name").1
    }
}

/// What a faulty validator does.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Settings {
    /// The enabled behaviours.
    pub behaviours: BTreeSet<Behaviour>,
    /// The only sender that [`Behaviour::Censor`] targets. `None` targets every account.
    pub censored_sender: Option<AccountId>,
    /// The validator that [`Behaviour::HideVotes`] targets.
    pub hidden_validator: ValidatorId,
}

impl FromIterator<Behaviour> for Settings {
    fn from_iter<I: IntoIterator<Item = Behaviour>>(behaviours: I) -> Self {
        Self { behaviours: behaviours.into_iter().collect(), ..Self::default() }
    }
}

impl FromStr for Settings {
    type Err = anyhow::Error;

    /// Parses names that commas or white space separate. `censor=ACCOUNT` sets `censored_sender`,
    /// and `hide-votes=VALIDATOR` sets `hidden_validator`. `none` and the empty list are honest.
    fn from_str(text: &str) -> Result<Self> {
        let mut settings = Self::default();
        let names = text.split(|character: char| character == ',' || character.is_whitespace());
        for name in names.filter(|name| !["", "none"].contains(name)) {
            if let Some(sender) = name.strip_prefix("censor=") {
                let index = sender
                    .parse()
                    .with_context(|| format!("{sender:?} is not an account index"))?;
                settings.censored_sender = Some(AccountId(index));
                settings.behaviours.insert(Behaviour::Censor);
            } else if let Some(id) = name.strip_prefix("hide-votes=") {
                let index = id.parse().with_context(|| format!("{id:?} is not a validator ID"))?;
                settings.hidden_validator = ValidatorId(index);
                settings.behaviours.insert(Behaviour::HideVotes);
            } else {
                settings.behaviours.insert(parse_behaviour(name)?);
            }
        }
        Ok(settings)
    }
}

fn parse_behaviour(name: &str) -> Result<Behaviour> {
    let entry = iter_names().find(|(_, known_name)| known_name == name);
    entry.map(|(behaviour, _)| behaviour).ok_or_else(|| {
        let names = Vec::from_iter(iter_names().map(|(_, name)| name));
        anyhow!("behaviour {name:?} is unknown; expected none or one of {}", names.join(", "))
    })
}

/// Returns one height's mix. It omits the behaviours whose every message earns a ban of ten
/// minutes, which would leave the node without peers for the later mixes, and those that take many
/// heights to have an effect.
pub fn sample_behaviours(sampler: &mut Sampler) -> BTreeSet<Behaviour> {
    use Behaviour::{
        FalseTickets, ForgeTransactions, FreeRide, HideVotes, InvalidShares, InvalidVotes, Random,
        StayLive,
    };
    let mut candidates = Behaviour::value_variants().to_vec();
    candidates.retain(|behaviour| {
        ![
            FalseTickets,
            ForgeTransactions,
            InvalidShares,
            InvalidVotes,
            Random,
            FreeRide,
            HideVotes,
            StayLive,
        ]
        .contains(behaviour)
    });
    let indices = sampler.sample_distinct(candidates.len() as u64, RANDOM_MIX_SIZE);
    indices.into_iter().map(|index| candidates[index as usize]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_lists_and_rejects_unknown_names() {
        let expected = Settings::from_iter([Behaviour::Censor, Behaviour::FalseApi]);
        assert_eq!(Settings::from_str("false-api, censor\n").unwrap(), expected);
        let expected = Settings { censored_sender: Some(AccountId(7)), ..expected };
        assert_eq!(Settings::from_str("censor=7,false-api").unwrap(), expected);
        assert_eq!(Settings::from_str("none").unwrap(), Settings::default());
        let message = Settings::from_str("withhold,unknown-name").unwrap_err().to_string();
        assert!(message.contains("\"unknown-name\""), "{message}");
    }
}
