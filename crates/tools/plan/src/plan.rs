//! A plan file.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_crypto::Hash;
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::files::read_text_file;
use dervanta_types::AccountId;
use dervanta_types::encoding::hash_value;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{Conditions, Fleet, NodeSets, Phase, Selector, Step};

const PLAN_VERSION: u32 = 1;
const MAX_PLAN_BYTES: u64 = 1 << 20;
/// It includes the phases that random faults expand to.
const MAX_PHASE_COUNT: usize = 1024;

/// The content of a plan file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Version of this format.
    pub version: u32,
    /// Transactions a second over all load machines, in each phase that sets no other rate.
    #[serde(default)]
    pub rate: u32,
    /// Whether the load also has groups, sponsors, key changes, collections and draw rules.
    #[serde(default)]
    pub extended_mix: bool,
    /// Seed of the node sets.
    #[serde(default)]
    pub seed: u64,
    /// An account whose transactions the report also shows separately.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tracked_sender: Option<AccountId>,
    /// The phases, each of which starts when the previous one ends.
    pub phases: Vec<Phase>,
    /// The devnet that `dervanta faults` creates for the plan.
    #[serde(default)]
    pub setup: Setup,
    /// How the machines of a testnet differ.
    #[serde(default, skip_serializing_if = "Fleet::is_default")]
    pub fleet: Fleet,
}

/// How a plan's devnet differs from the default. Explicit flags take precedence.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Setup {
    /// Number of nodes, if the smallest network cannot show the fault.
    pub node_count: Option<u32>,
    /// Whether rounds are short and nodes prune early, so that a node that is behind needs a snapshot.
    pub short_retention: bool,
    /// Where an archive finds the blocks that `short_retention` would prune.
    pub history_source: Option<HistorySource>,
    /// Whether the nodes are in eight regions, as with `--wan`.
    pub regions: bool,
    /// Whether rounds are short, and an epoch has only two samples of the votes.
    pub short_epochs: bool,
    /// Size of a group.
    pub group_size: Option<GroupSize>,
    /// Nodes that do not start with the others.
    pub absent: Option<Selector>,
}

/// A source of old blocks other than an archive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistorySource {
    /// The pruning nodes, which have the default `--retained-bytes`.
    Peers,
    /// A history directory, to which a pruning node also publishes.
    Store,
}

/// The size of a group, relative to the network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupSize {
    /// A third of the network.
    Third,
    /// Twice the tolerated number of faults, so a group can lose its threshold while a quorum runs.
    TwiceTolerance,
}

impl Plan {
    /// Reads and checks the TOML file at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        (read_text_file(path, MAX_PLAN_BYTES).and_then(|text| Self::parse_text(&text)))
            .with_context(|| format!("cannot use the plan {}", path.display()))
    }

    /// Performs [`Self::read`] for a testnet, whose machines share nothing but the wall clock.
    pub fn read_timed(path: &Path) -> Result<Self> {
        let plan = Self::read(path)?;
        ensure!(plan.setup == Setup::default(), "only `dervanta faults` applies a plan's setup");
        for phase @ Phase { name, .. } in &plan.phases {
            ensure!(phase.duration.is_some(), "phase {name:?} has no duration");
            ensure!(
                !phase.rolling && phase.iter_steps().all(Step::is_fault),
                "phase {name:?} is rolling or has a check, which only `dervanta faults` executes"
            );
        }
        Ok(plan)
    }

    /// Parses and checks TOML `text`, and replaces each phase of random faults with its cycles.
    pub fn parse_text(text: &str) -> Result<Self> {
        let mut plan: Self = toml::from_str(text)?;
        let version = plan.version;
        ensure!(version == PLAN_VERSION, "version is {version}; expected {PLAN_VERSION}");
        plan.fleet.check_values().context("the fleet is invalid")?;
        let phase_count: usize = plan.phases.iter().map(Phase::count_expanded_phases).sum();
        plan.check_phases()?;
        ensure!(
            (1..=MAX_PHASE_COUNT).contains(&phase_count),
            "there are {phase_count} phases; expected 1 to {MAX_PHASE_COUNT}"
        );
        let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
        plan.phases = plan
            .phases
            .into_iter()
            .flat_map(|phase| phase.expand_random_faults(&mut rng))
            .collect();
        plan.check_phases().map(|()| plan)
    }

    fn check_phases(&self) -> Result<()> {
        let mut names = BTreeSet::new();
        for phase in &self.phases {
            phase.check_values().with_context(|| format!("phase {:?} is invalid", phase.name))?;
            ensure!(names.insert(&phase.name), "two phases have the name {:?}", phase.name);
        }
        let turnover_steps = self.iter_steps().filter_map(|step| match step {
            Step::Turnover(step) => Some(*step),
            _ => None,
        });
        for (index, step) in turnover_steps.enumerate() {
            ensure!(step as usize == index, "the turnover step {step:?} is out of order");
        }
        Ok(())
    }

    /// Returns the hash by which a record names its plan. The file's formatting does not affect it.
    pub fn compute_hash(&self) -> Hash {
        hash_value("dervanta/testnet-plan-hash", self)
    }

    /// Returns the start and end of each phase, measured from the start of the first.
    pub fn list_phase_ranges(&self) -> Vec<Range<Duration>> {
        let advance_offset = |offset: &mut Duration, phase: &Phase| {
            *offset += phase.get_duration();
            Some(*offset - phase.get_duration()..*offset)
        };
        self.phases.iter().scan(Duration::ZERO, advance_offset).collect()
    }

    /// Returns the rate of each phase.
    pub fn list_rates(&self) -> Vec<u32> {
        self.phases.iter().map(|phase| phase.rate.unwrap_or(self.rate)).collect()
    }

    /// Returns the sum of the phases' durations.
    pub fn get_duration(&self) -> Duration {
        self.phases.iter().map(Phase::get_duration).sum()
    }

    /// Returns the steps of all phases.
    pub fn iter_steps(&self) -> impl Iterator<Item = &Step> {
        self.phases.iter().flat_map(Phase::iter_steps)
    }

    /// Returns the node sets of a testnet with `configuration`, after [`Self::check_nodes`].
    pub fn resolve_nodes(&self, configuration: &Configuration) -> Result<NodeSets> {
        let sets = NodeSets::new(configuration.get_node_count(), &[], self.seed)
            .with_regions(configuration);
        self.check_nodes(&sets).map(|()| sets)
    }

    /// Fails if a step names a region or an index that no genesis validator has.
    pub fn check_nodes(&self, sets: &NodeSets) -> Result<()> {
        let node_count = sets.count_nodes();
        for selector in self.iter_steps().flat_map(Step::list_selectors) {
            match selector.get_base() {
                Selector::Regions(regions) => {
                    for &region in regions {
                        let nodes = sets.select_nodes(&Selector::Regions(vec![region]));
                        ensure!(
                            !nodes.is_empty(),
                            "the plan names region {region}, in which --regions put no node"
                        );
                    }
                }
                Selector::Indices(indices) => {
                    for index in indices {
                        ensure!(
                            *index < node_count,
                            "the plan names node {index}; expected below {node_count}"
                        );
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the conditions after the steps of each phase.
    pub fn list_conditions(&self, sets: &NodeSets) -> Vec<Conditions> {
        let apply_phase = |conditions: &mut Conditions, phase: &Phase| {
            conditions.apply_steps(phase.iter_steps(), sets);
            Some(conditions.clone())
        };
        self.phases.iter().scan(Conditions::default(), apply_phase).collect()
    }

    /// Returns the nodes that are stopped, are paused or lie at any time.
    pub fn list_faulty_nodes(&self, sets: &NodeSets) -> BTreeSet<usize> {
        self.collect_nodes(sets, |conditions| {
            &(&conditions.stopped | &conditions.paused) | &conditions.lying
        })
    }

    /// Returns the nodes that lie at any time.
    pub fn list_liars(&self, sets: &NodeSets) -> BTreeSet<usize> {
        self.collect_nodes(sets, |conditions| conditions.lying.clone())
    }

    fn collect_nodes(
        &self,
        sets: &NodeSets,
        select_nodes: fn(&Conditions) -> BTreeSet<usize>,
    ) -> BTreeSet<usize> {
        let mut conditions = Conditions::default();
        let apply_step = |step| {
            conditions.apply_steps([step], sets);
            select_nodes(&conditions)
        };
        self.iter_steps().flat_map(apply_step).collect()
    }
}
