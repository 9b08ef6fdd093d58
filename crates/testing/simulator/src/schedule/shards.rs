//! Schedules with several verification shards, in which every faulty validator forges signatures.

use dervanta_types::{ExtensionParameter, ParameterExtension};
use rand::RngExt;
use rand::seq::{IndexedRandom, index};

use super::Schedule;
use crate::{Behaviour, Corruption, Random};

/// What a faulty validator may do besides forging, and voting for forgeries.
const FURTHER_BEHAVIOURS: [Behaviour; 10] = [
    Behaviour::BatchesToProposer,
    Behaviour::CancelVotes,
    Behaviour::CorruptCopies,
    Behaviour::Equivocate,
    Behaviour::EquivocateBatches,
    Behaviour::FalseProofs,
    Behaviour::OmitShard,
    Behaviour::SignEverything,
    Behaviour::SplitView,
    Behaviour::WithholdBatches,
];

impl Schedule {
    pub(super) fn generate_with_shards(
        mut random: Random,
        has_real_keys: bool,
        is_tracing: bool,
    ) -> Self {
        // With real keys the state shuffles, so the liars are too few for any shard's majority.
        let (validator_count, min_shard_size, faulty_count) = match has_real_keys {
            true => (random.random_range(8..=9), 4, 2),
            false => {
                let validator_count = random.random_range(8..=18);
                (validator_count, random.random_range(2..=4), validator_count * 3 / 10)
            }
        };
        let mut config =
            Self::sample_config(validator_count, has_real_keys, is_tracing, &mut random);
        config.parameters.extension = ParameterExtension::default()
            .with_value(&ExtensionParameter::MIN_SHARD_SIZE, min_shard_size);
        let count = random.random_range(0..=2);
        let behaviours = FURTHER_BEHAVIOURS.sample(&mut random, count).copied();
        let behaviours =
            behaviours.chain([Behaviour::InvalidLaneBatch, Behaviour::SkipVerification]);
        let corruption = Corruption::Adversary(behaviours.collect());
        for index in index::sample(&mut random, validator_count, faulty_count) {
            config.corruptions.insert(index, corruption.clone());
        }
        // Safety must not rest on a proof's arrival.
        let drops_fraud_proofs = random.random();
        let mut schedule = Self::start(&config, random);
        schedule.simulation.drops_fraud_proofs = drops_fraud_proofs;
        schedule
    }
}
