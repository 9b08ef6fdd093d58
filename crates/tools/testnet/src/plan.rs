//! The phases of a testnet run. Every machine derives the same times and node sets from the plan,
//! so the machines need no communication.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_crypto::{Hash, hash_parts};
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_devnet::configuration::Configuration;
use dervanta_load::MAX_RATE;
use dervanta_types::AccountId;
use dervanta_types::encoding::hash_value;
use serde::{Deserialize, Serialize};

use super::LinkSettings;

const PLAN_VERSION: u32 = 1;
const MAX_PHASE_COUNT: usize = 64;
const MAX_PHASE_NAME_BYTES: usize = 40;
const PHASE_DURATION_RANGE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(86_400);
const MAX_CHURN_PER_HOUR: u32 = 36_000;
/// Absorbs floating-point error in a product that is mathematically an integer.
const ROUNDING_MARGIN: f64 = 1e-6;

/// The content of a plan file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Version of this format.
    pub version: u32,
    /// Transactions a second over all load machines, in each phase that sets no other rate.
    pub rate: u32,
    /// Seed of the node sets.
    #[serde(default)]
    pub seed: u64,
    /// An account whose transactions the report also shows separately.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tracked_sender: Option<AccountId>,
    /// The phases, each of which starts when the previous one ends.
    pub phases: Vec<Phase>,
}

/// A period with constant conditions.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// Unique name, of ASCII letters, digits, `-` and `_`.
    pub name: String,
    /// Length of the phase.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// Joins plus exits in an hour.
    #[serde(default)]
    pub churn_per_hour: u32,
    /// Applied at the start of the phase. Its effect lasts until another action ends it.
    pub action: Option<Action>,
    /// Replaces the plan's rate during this phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rate: Option<u32>,
    /// Replaces the emulator's packet loss during this phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_percent: Option<f64>,
    /// Replaces the emulator's uplink limit during this phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_mbit_per_second: Option<f64>,
    /// Further transactions during this phase, which the latencies omit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub flood: Option<Flood>,
}

/// Failing transactions of 3 kB from a few accounts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    /// Number of sending accounts.
    pub account_count: u32,
    /// Transactions a second, over all of them and all load machines.
    pub rate: u32,
}

/// A change of the conditions. A `fraction` of the genesis validators is rounded down.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Sends SIGKILL to the first nodes of the fault order.
    Kill {
        /// Fraction of the genesis validators.
        fraction: f64,
    },
    /// Starts every stopped node.
    Restart {
        /// Fraction of the stopped nodes that lose their data, keys and safety log.
        #[serde(default)]
        empty_disk_fraction: f64,
    },
    /// Cuts some nodes off from all others.
    Partition {
        /// Fraction of the genesis validators.
        fraction: f64,
    },
    /// Ends the partition.
    Heal,
    /// Makes the first nodes of the fault order lie.
    Lie {
        /// Fraction of the genesis validators.
        fraction: f64,
        /// Comma-separated behaviours of `dervanta-byzantine`.
        behaviours: String,
    },
    /// Ends the lies.
    Honest,
}

/// The conditions during one phase, by node index. No set holds an archive node or a spare.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Conditions {
    /// Nodes that are down.
    pub stopped: BTreeSet<usize>,
    /// Nodes that the phase's action restarts.
    pub restarted: BTreeSet<usize>,
    /// Those of `restarted` that start from an empty directory.
    pub emptied: BTreeSet<usize>,
    /// One side of the partition, or none. The other side is every other node.
    pub isolated: BTreeSet<usize>,
    /// Nodes that lie while they run.
    pub lying: BTreeSet<usize>,
    /// The behaviours of `lying`.
    pub behaviours: String,
}

/// A change of the validator set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChurnKind {
    /// A spare node is bonded.
    Join,
    /// A genesis validator requests its exit.
    Exit,
}

/// A join or an exit that the plan contains.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PlannedRequest {
    /// Time from the start of the first phase.
    pub offset: Duration,
    /// Join or exit.
    pub kind: ChurnKind,
    /// Index of the node. The spares follow the genesis validators.
    pub node: usize,
}

impl Plan {
    /// Reads and checks the TOML file at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        (fs::read_to_string(path).map_err(Into::into))
            .and_then(|text| Self::parse_text(&text))
            .with_context(|| format!("cannot use the plan {}", path.display()))
    }

    /// Parses and checks TOML `text`.
    pub fn parse_text(text: &str) -> Result<Self> {
        let plan: Self = toml::from_str(text)?;
        let (version, phase_count) = (plan.version, plan.phases.len());
        ensure!(version == PLAN_VERSION, "version is {version}; expected {PLAN_VERSION}");
        ensure!(
            (1..=MAX_PHASE_COUNT).contains(&phase_count),
            "there are {phase_count} phases; expected 1 to {MAX_PHASE_COUNT}"
        );
        let mut names = BTreeSet::new();
        for phase in &plan.phases {
            phase.check_values().with_context(|| format!("phase {:?} is invalid", phase.name))?;
            ensure!(names.insert(&phase.name), "two phases have the name {:?}", phase.name);
        }
        Ok(plan)
    }

    /// Returns the hash by which a record names its plan. The file's formatting does not affect it.
    pub fn compute_hash(&self) -> Hash {
        hash_value("dervanta/testnet-plan-hash", self)
    }

    /// Returns the start and end of each phase, measured from the start of the first.
    pub fn list_phase_ranges(&self) -> Vec<Range<Duration>> {
        let advance_offset = |offset: &mut Duration, phase: &Phase| {
            *offset += phase.duration;
            Some(*offset - phase.duration..*offset)
        };
        self.phases.iter().scan(Duration::ZERO, advance_offset).collect()
    }

    /// Returns the rate of each phase.
    pub fn list_rates(&self) -> Vec<u32> {
        self.phases.iter().map(|phase| phase.rate.unwrap_or(self.rate)).collect()
    }

    /// Returns the sum of the phases' durations.
    pub fn get_duration(&self) -> Duration {
        self.phases.iter().map(|phase| phase.duration).sum()
    }

    /// Returns the conditions of each phase, in a network of `node_count` genesis validators.
    pub fn list_conditions(&self, node_count: usize) -> Vec<Conditions> {
        let fault_order = self.shuffle_nodes("fault", node_count);
        let apply_action = |conditions: &mut Conditions, phase: &Phase| {
            conditions.restarted.clear();
            conditions.emptied.clear();
            match &phase.action {
                None => {}
                Some(Action::Kill { fraction }) => {
                    conditions.stopped.extend(take_fraction(&fault_order, *fraction, node_count));
                }
                Some(Action::Restart { empty_disk_fraction }) => {
                    conditions.restarted = std::mem::take(&mut conditions.stopped);
                    let count = conditions.restarted.len();
                    conditions.emptied = take_fraction(&fault_order, *empty_disk_fraction, count);
                }
                Some(Action::Partition { fraction }) => {
                    let order = self.shuffle_nodes("partition", node_count);
                    conditions.isolated = take_fraction(&order, *fraction, node_count);
                }
                Some(Action::Heal) => conditions.isolated.clear(),
                Some(Action::Lie { fraction, behaviours }) => {
                    conditions.lying = take_fraction(&fault_order, *fraction, node_count);
                    conditions.behaviours.clone_from(behaviours);
                }
                Some(Action::Honest) => conditions.lying.clear(),
            }
            Some(conditions.clone())
        };
        self.phases.iter().scan(Conditions::default(), apply_action).collect()
    }

    /// Returns the nodes that are stopped or lie in any phase.
    pub fn list_faulty_nodes(&self, node_count: usize) -> BTreeSet<usize> {
        (self.list_conditions(node_count).into_iter())
            .flat_map(|conditions| conditions.stopped.into_iter().chain(conditions.lying))
            .collect()
    }

    /// Returns the joins and exits, which alternate at even intervals. A fraction of an interval
    /// carries over to the next phase. Fails if too few validators are eligible for the exits.
    pub fn list_churn_requests(&self, node_count: usize) -> Result<Vec<PlannedRequest>> {
        let faulty_nodes = self.list_faulty_nodes(node_count);
        let mut exit_order = self.shuffle_nodes("exit", node_count);
        exit_order.retain(|node| !faulty_nodes.contains(node));
        let mut requests = Vec::new();
        // Request `i` is due when the integral of the rate reaches `i`.
        let mut integral = 0.0;
        for (phase, range) in self.phases.iter().zip(self.list_phase_ranges()) {
            let rate = f64::from(phase.churn_per_hour) / 3600.0;
            let end_integral = integral + rate * phase.duration.as_secs_f64();
            while requests.len() as f64 + ROUNDING_MARGIN < end_integral {
                let (index, pair_index) = (requests.len(), requests.len() / 2);
                let delay_seconds = (index as f64 - integral).max(0.0) / rate;
                let offset = range.start + Duration::from_secs_f64(delay_seconds);
                let (kind, node) = if index % 2 == 0 {
                    (ChurnKind::Join, node_count + pair_index)
                } else {
                    let node = exit_order.get(pair_index).with_context(|| {
                        format!("the plan has more exits than the {pair_index} eligible validators")
                    })?;
                    (ChurnKind::Exit, *node)
                };
                requests.push(PlannedRequest { offset, kind, node });
            }
            integral = end_integral;
        }
        Ok(requests)
    }

    /// Returns [`Self::list_churn_requests`], or fails if the testnet has too few spares for them.
    pub(super) fn list_feasible_requests(
        &self,
        configuration: &Configuration,
    ) -> Result<Vec<PlannedRequest>> {
        let requests = self.list_churn_requests(configuration.get_node_count())?;
        let join_count = requests.iter().filter(|request| request.kind == ChurnKind::Join).count();
        let spare_count = configuration.spares_per_host as usize * configuration.hosts.len();
        ensure!(
            join_count <= spare_count,
            "the plan has {join_count} joins, but --spares-per-host gave {spare_count} spares"
        );
        Ok(requests)
    }

    /// Returns the genesis validators that are not archive nodes, in a seeded order.
    fn shuffle_nodes(&self, purpose: &str, node_count: usize) -> Vec<usize> {
        let mut nodes: Vec<_> = (ARCHIVE_NODE_COUNT..node_count).collect();
        nodes.sort_by_cached_key(|&node| {
            let parts =
                [purpose.as_bytes(), &self.seed.to_be_bytes(), &(node as u64).to_be_bytes()];
            hash_parts("dervanta/testnet-plan", &parts).0
        });
        nodes
    }
}

/// Returns the first `fraction * total_count` of `nodes`.
fn take_fraction(nodes: &[usize], fraction: f64, total_count: usize) -> BTreeSet<usize> {
    let count = (fraction * total_count as f64 + ROUNDING_MARGIN) as usize;
    nodes.iter().copied().take(count).collect()
}

impl Phase {
    /// Returns `defaults`, with the values that this phase replaces.
    pub(super) fn resolve_link(&self, defaults: LinkSettings) -> LinkSettings {
        LinkSettings {
            loss_percent: self.loss_percent.unwrap_or(defaults.loss_percent),
            uplink_mbit_per_second: (self.uplink_mbit_per_second)
                .unwrap_or(defaults.uplink_mbit_per_second),
        }
    }

    fn check_values(&self) -> Result<()> {
        let Self { name, duration, churn_per_hour, action, .. } = self;
        self.resolve_link(LinkSettings::DEFAULT).check_values()?;
        if let Some(Flood { account_count, rate }) = self.flood {
            ensure!(account_count > 0, "the flood's account_count is 0; expected at least 1");
            ensure!(rate <= MAX_RATE, "the flood's rate is {rate}; expected at most {MAX_RATE}");
        }
        ensure!(
            (1..=MAX_PHASE_NAME_BYTES).contains(&name.len())
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)),
            "expected a name of 1 to {MAX_PHASE_NAME_BYTES} ASCII letters, digits, - and _"
        );
        ensure!(
            PHASE_DURATION_RANGE.contains(duration),
            "duration is {duration:?}; expected {PHASE_DURATION_RANGE:?}"
        );
        ensure!(
            *churn_per_hour <= MAX_CHURN_PER_HOUR,
            "churn_per_hour is {churn_per_hour}; expected at most {MAX_CHURN_PER_HOUR}"
        );
        if let Some(
            Action::Kill { fraction }
            | Action::Restart { empty_disk_fraction: fraction }
            | Action::Partition { fraction }
            | Action::Lie { fraction, .. },
        ) = action
        {
            ensure!((0.0..=1.0).contains(fraction), "the fraction is {fraction}; expected 0 to 1");
        }
        Ok(())
    }
}
