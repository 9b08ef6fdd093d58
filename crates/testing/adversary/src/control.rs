//! The interface to a test: which behaviours are enabled, and how often each has acted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dervanta_crypto::Sampler;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Entry, Height, ValidatorId};
use parking_lot::Mutex;
use serde::Serialize;
use tracing::info;

use crate::behaviour::{Behaviour, Settings, sample_behaviours};

/// The sides of a partition, which an adversary in control of the network knows.
#[derive(Debug, Default)]
pub struct Partition {
    /// The side of each validator that cannot reach all others.
    pub side_indices: BTreeMap<ValidatorId, usize>,
}

impl Partition {
    pub(crate) fn is_active(&self) -> bool {
        !self.side_indices.is_empty()
    }

    pub(crate) fn get_side_index(&self, peer: ValidatorId) -> Option<usize> {
        self.side_indices.get(&peer).copied()
    }
}

#[derive(Default)]
struct State {
    settings: Settings,
    random_mix: BTreeSet<Behaviour>,
    counts: BTreeMap<Behaviour, u64>,
    partition: Arc<Partition>,
    /// The group that notarizes the height in progress.
    group_members: Vec<ValidatorId>,
}

/// State that all threads of one faulty validator share.
pub struct Control {
    seed: u64,
    state: Mutex<State>,
}

impl Control {
    /// Enables no behaviour. `seed` determines every random choice.
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self { seed, state: Mutex::default() })
    }

    /// Replaces the behaviours.
    pub fn set_settings(&self, settings: Settings) {
        let mut state = self.state.lock();
        if state.settings != settings {
            info!(event = "behaviours_changed", behaviours = ?settings.behaviours, "the behaviours changed");
            state.settings = settings;
        }
    }

    /// Replaces the sides that [`Behaviour::SignEverything`] keeps apart.
    pub fn set_partition(&self, partition: Partition) {
        self.state.lock().partition = Arc::new(partition);
    }

    /// Returns the number of actions of each behaviour that has acted.
    pub fn get_action_counts(&self) -> BTreeMap<Behaviour, u64> {
        self.state.lock().counts.clone()
    }

    /// Returns whether `behaviour` is enabled, by name or in the random mix.
    pub fn is_enabled(&self, behaviour: Behaviour) -> bool {
        let State { settings: Settings { behaviours, .. }, random_mix, .. } = &*self.state.lock();
        behaviours.contains(&behaviour)
            || (behaviours.contains(&Behaviour::Random) && random_mix.contains(&behaviour))
    }

    /// Returns whether a flood is enabled by name. One in a random mix stays small, because a
    /// suspension would hide the later mixes.
    pub(crate) fn is_flooding(&self) -> bool {
        let floods = [Behaviour::ShareFlood, Behaviour::KindFlood, Behaviour::LimitFlood];
        floods.iter().any(|flood| self.state.lock().settings.behaviours.contains(flood))
    }

    /// Returns whether [`Behaviour::Censor`] is enabled and targets one of `entries`.
    pub(crate) fn is_any_censored(&self, entries: &[Entry]) -> bool {
        let target = self.state.lock().settings.censored_sender;
        let is_censored = |entry: &Entry| match entry {
            Entry::Account(transaction) => target.is_none_or(|id| id == transaction.body.sender),
            Entry::Validator(_) => false,
        };
        self.is_enabled(Behaviour::Censor) && entries.iter().any(is_censored)
    }

    pub(crate) fn get_hidden_validator(&self) -> ValidatorId {
        self.state.lock().settings.hidden_validator
    }

    /// Counts one action of `behaviour`, and logs each count that is a power of two.
    pub fn record_action(&self, behaviour: Behaviour) {
        let State { settings, counts, .. } = &mut *self.state.lock();
        let cause = (!settings.behaviours.contains(&behaviour)).then_some(Behaviour::Random);
        for behaviour in cause.into_iter().chain([behaviour]) {
            let count = counts.entry(behaviour).or_default();
            *count += 1;
            if count.is_power_of_two() {
                info!(event = "behaviour_acted", behaviour = %behaviour.get_name(), count, "a faulty behaviour acted");
            }
        }
    }

    /// Returns whether `behaviour` is enabled, and counts an action if it is.
    pub fn trigger_action(&self, behaviour: Behaviour) -> bool {
        let is_enabled = self.is_enabled(behaviour);
        if is_enabled {
            self.record_action(behaviour);
        }
        is_enabled
    }

    /// Samples the mix that [`Behaviour::Random`] uses at `height`.
    pub(crate) fn start_height(&self, local_id: ValidatorId, height: Height) {
        let mix = sample_behaviours(&mut self.create_sampler(&("mix", local_id, height)));
        self.state.lock().random_mix = mix;
    }

    /// Returns a sampler that depends only on the seed and on `key`.
    pub fn create_sampler(&self, key: &impl Serialize) -> Sampler {
        Sampler::new(hash_value("dervanta/byzantine", &(self.seed, key)))
    }

    pub(crate) fn get_partition(&self) -> Arc<Partition> {
        self.state.lock().partition.clone()
    }

    pub(crate) fn set_group_members(&self, members: &[ValidatorId]) {
        self.state.lock().group_members = members.to_vec();
    }

    pub(crate) fn get_group_members(&self) -> Vec<ValidatorId> {
        self.state.lock().group_members.clone()
    }
}
