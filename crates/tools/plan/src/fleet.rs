//! Uneven regions and classes of machines.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::nodes::scale_count;
use crate::{LinkSettings, NodeSets};

/// Number of regions of the emulated network.
const REGION_COUNT: usize = 8;
const MAX_CLASS_COUNT: usize = 16;
const MAX_FSYNC_DELAY_MS: u16 = 10_000;

/// How the machines of a plan differ. By default they are equal, and spread evenly.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fleet {
    /// The share of the nodes in each region, in any unit.
    pub region_weights: [u16; REGION_COUNT],
    /// Whether the genesis and each node's `--region` state the true region.
    pub configured_regions: bool,
    /// A node can be in several classes, of which the later ones take precedence.
    pub classes: Vec<MachineClass>,
}

/// A seeded sample of the nodes other than the archives, and how their machines differ.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineClass {
    /// Unique name. It seeds the sample, which is independent of other classes and of the faults.
    pub name: String,
    /// Fraction of the genesis validators, rounded down.
    pub fraction: f64,
    /// Replaces the loss of the packets that the machine sends and receives.
    pub loss_percent: Option<f64>,
    /// Replaces the uplink limit.
    pub uplink_mbit_per_second: Option<f64>,
    /// The node's `--fsync-delay-ms`.
    pub fsync_delay_ms: Option<u16>,
    /// Whether the node has `--reference-verifier`, which it would use without AVX-512 IFMA.
    #[serde(default)]
    pub reference_verifier: bool,
    /// Whether the machine drops the connection attempts of other nodes.
    #[serde(default)]
    pub inbound_blocked: bool,
}

/// The combined settings of one machine's classes, with the fields of [`MachineClass`].
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct MachineProfile {
    /// Loss in both directions.
    pub loss_percent: Option<f64>,
    /// Uplink limit.
    pub uplink_mbit_per_second: Option<f64>,
    /// Time that each fsync takes in addition.
    pub fsync_delay_ms: Option<u16>,
    /// Whether the node verifies signatures with the reference implementation.
    pub has_reference_verifier: bool,
    /// Whether other nodes cannot dial the node.
    pub is_inbound_blocked: bool,
}

impl Default for Fleet {
    fn default() -> Self {
        Self { region_weights: [1; REGION_COUNT], configured_regions: true, classes: Vec::new() }
    }
}

impl Fleet {
    /// Returns whether the machines are equal, and spread evenly over configured regions.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether a setting needs a tool that acts on packets.
    pub fn has_network_settings(&self) -> bool {
        let has_link_settings = |class: &MachineClass| {
            class.inbound_blocked || class.loss_percent.or(class.uplink_mbit_per_second).is_some()
        };
        self.region_weights != Self::default().region_weights
            || self.classes.iter().any(has_link_settings)
    }

    pub(crate) fn check_values(&self) -> Result<()> {
        ensure!(self.region_weights != [0; REGION_COUNT], "each of region_weights is 0");
        let class_count = self.classes.len();
        ensure!(
            class_count <= MAX_CLASS_COUNT,
            "there are {class_count} classes; expected at most {MAX_CLASS_COUNT}"
        );
        let mut names = BTreeSet::new();
        for class @ MachineClass { name, .. } in &self.classes {
            ensure!(names.insert(name), "two classes have the name {name:?}");
            class.check_values().with_context(|| format!("class {name:?} is invalid"))?;
        }
        Ok(())
    }

    /// Returns the region of each node. Every prefix of the list is apportioned by the Sainte-Laguë
    /// method, so with equal weights the nodes take the regions in turn.
    pub fn list_regions(&self, node_count: usize) -> Vec<u8> {
        let mut node_counts = [0; REGION_COUNT];
        let assign_region = |_| {
            let compute_quotient = |region: &usize| {
                f64::from(2 * node_counts[*region] + 1) / f64::from(self.region_weights[*region])
            };
            let region = (0..REGION_COUNT)
                .min_by(|left, right| compute_quotient(left).total_cmp(&compute_quotient(right)))
                .expect("REGION_COUNT is positive");
            node_counts[region] += 1;
            region as u8
        };
        (0..node_count).map(assign_region).collect()
    }

    /// Returns the profile of each genesis validator of `sets`.
    pub fn list_profiles(&self, sets: &NodeSets) -> Vec<MachineProfile> {
        let mut profiles = vec![MachineProfile::default(); sets.count_nodes()];
        for class in &self.classes {
            let order = sets.shuffle_nodes(&format!("class/{}", class.name));
            for index in order.into_iter().take(scale_count(profiles.len(), class.fraction)) {
                profiles[index].apply_class(class);
            }
        }
        profiles
    }
}

impl MachineClass {
    fn check_values(&self) -> Result<()> {
        let (fraction, delay_ms) = (self.fraction, self.fsync_delay_ms.unwrap_or_default());
        ensure!((0.0..=1.0).contains(&fraction), "fraction is {fraction}; expected 0 to 1");
        ensure!(
            delay_ms <= MAX_FSYNC_DELAY_MS,
            "fsync_delay_ms is {delay_ms}; expected at most {MAX_FSYNC_DELAY_MS}"
        );
        (LinkSettings::DEFAULT.replace_values(self.loss_percent, self.uplink_mbit_per_second))
            .check_values()
    }
}

impl MachineProfile {
    fn apply_class(&mut self, class: &MachineClass) {
        self.loss_percent = class.loss_percent.or(self.loss_percent);
        self.uplink_mbit_per_second = class.uplink_mbit_per_second.or(self.uplink_mbit_per_second);
        self.fsync_delay_ms = class.fsync_delay_ms.or(self.fsync_delay_ms);
        self.has_reference_verifier |= class.reference_verifier;
        self.is_inbound_blocked |= class.inbound_blocked;
    }

    /// Returns the arguments with which a node emulates the disk and the CPU of this profile.
    pub fn list_node_arguments(&self) -> Vec<String> {
        let fsync_delay =
            self.fsync_delay_ms.map(|delay_ms| format!("--fsync-delay-ms={delay_ms}"));
        let verifier = self.has_reference_verifier.then(|| "--reference-verifier".to_owned());
        fsync_delay.into_iter().chain(verifier).collect()
    }
}
