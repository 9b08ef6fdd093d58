//! Whole networks of finders, on a chain that executes each declaration in the next step.

use std::collections::BTreeSet;

use dervanta_crypto::{Hash, Sampler};

use super::*;
use crate::RegionSizes;

/// The percentage of the validators at each site. Sites 0 and 1 are 25 ms apart.
const SITE_PERCENTS: [usize; 8] = [40, 25, 15, 8, 5, 3, 2, 2];
const STEP_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Crash,
    /// Declares a random number in each step, and delays its pongs to half of the nodes.
    RandomLies,
    /// All declare one number, and another in the next epoch.
    JointLies,
    /// All start regions at once, and delay their pongs to half of the nodes.
    FalseStarts,
}

struct Node {
    site: usize,
    fault: Fault,
    is_dialable: bool,
    finder: RegionFinder,
    requests: Vec<ValidatorId>,
    declaration_count: u32,
    measurement_count: usize,
}

struct Network {
    parameters: Parameters,
    /// The public order, which each finder would compute.
    order: Vec<ValidatorId>,
    nodes: Vec<Node>,
    declarations: Vec<Declaration>,
    sampler: Sampler,
    now: Duration,
}

impl Network {
    fn new(node_count: u32, fault: Fault, fault_percent: u64, seed: u8) -> Self {
        let (chain_id, mut sampler) = (ChainId([seed; 32]), Sampler::new(Hash([seed; 32])));
        let sites = Vec::from_iter((0..8).flat_map(|site| vec![site; SITE_PERCENTS[site]]));
        let ids = Vec::from_iter((0..node_count).map(ValidatorId));
        let nodes = ids.iter().map(|&id| Node {
            site: sites[sampler.sample_below(100) as usize],
            fault: if sampler.sample_below(100) < fault_percent { fault } else { Fault::None },
            is_dialable: sampler.sample_below(10) > 0,
            finder: RegionFinder::new(chain_id, id),
            requests: Vec::new(),
            declaration_count: 0,
            measurement_count: 0,
        });
        Self {
            parameters: Parameters { round_interval_ms: 500, ..Parameters::default() },
            order: sort_publicly(&chain_id, &ids),
            nodes: nodes.collect(),
            declarations: vec![Declaration::default(); ids.len()],
            sampler,
            now: Duration::ZERO,
        }
    }

    fn measure_round_trip(&mut self, index: usize, peer: ValidatorId) -> Option<Duration> {
        let (site, peer) = (self.nodes[index].site, &self.nodes[peer.to_index()]);
        let is_delayed = matches!(peer.fault, Fault::RandomLies | Fault::FalseStarts)
            && self.sampler.sample_below(2) == 0;
        let round_trip_ms = match (site.min(peer.site), site.max(peer.site)) {
            _ if is_delayed => 300,
            (0, 1) => 25,
            (first, second) => 20 + 35 * (second - first) as u64,
        };
        let round_trip = Duration::from_millis(round_trip_ms + self.sampler.sample_below(10));
        (peer.is_dialable && peer.fault != Fault::Crash).then_some(round_trip)
    }

    fn execute_declarations(&mut self) {
        let mut sizes = RegionSizes::from_iter(self.declarations.iter().map(|entry| entry.region));
        for (node, declaration) in self.nodes.iter_mut().zip(&mut self.declarations) {
            let join_region = |number: u64| Some(RegionChoice::Join(Region(number as u8)));
            let choice = match node.fault {
                Fault::None | Fault::Crash => node.finder.get_choice(),
                Fault::RandomLies => join_region(self.sampler.sample_below(16)),
                Fault::JointLies => join_region(1 + self.now.as_secs() / 30 % 15),
                Fault::FalseStarts => (node.declaration_count == 0).then_some(RegionChoice::Start),
            };
            (declaration.region, declaration.has_started_region) = match choice {
                Some(RegionChoice::Join(region)) => (region, false),
                Some(RegionChoice::Start) => (sizes.assign_number(&mut self.sampler), true),
                None => continue,
            };
            node.declaration_count += 1;
        }
    }

    fn run_steps(&mut self, step_count: u32) {
        for _ in 0..step_count {
            self.now += STEP_DURATION;
            self.execute_declarations();
            for index in 0..self.nodes.len() {
                for peer in std::mem::take(&mut self.nodes[index].requests) {
                    let round_trip = self.measure_round_trip(index, peer);
                    self.nodes[index].finder.handle_round_trip(peer, round_trip);
                }
                let node = &mut self.nodes[index];
                let context = RegionContext {
                    parameters: &self.parameters,
                    validators: &self.order,
                    get_declaration: &|id| self.declarations[id.to_index()],
                    is_dialable: node.is_dialable,
                };
                if node.fault == Fault::None {
                    if node.finder.is_survey_due(self.now) {
                        node.finder.start_survey(self.now, &self.order, &context);
                    }
                    node.requests = node.finder.poll_requests(self.now, &context);
                    node.measurement_count += node.requests.len();
                }
            }
        }
    }

    /// Runs every later survey.
    fn run_days(&mut self) {
        for _ in 0..MAX_SURVEY_COUNT {
            self.now += Duration::from_hours(24);
            self.run_steps(40);
        }
    }

    /// Returns the regions of the correct nodes of each site, with sites 0 and 1 together.
    fn list_site_regions(&self) -> Vec<BTreeSet<Region>> {
        let mut regions = BTreeMap::<_, BTreeSet<_>>::new();
        for (node, &Declaration { region, .. }) in self.nodes.iter().zip(&self.declarations) {
            if node.fault == Fault::None {
                regions.entry(node.site.max(1)).or_default().insert(region);
            }
        }
        regions.into_values().collect()
    }

    fn count_declarations(&self) -> Vec<u32> {
        let nodes = self.nodes.iter().filter(|node| node.fault == Fault::None);
        nodes.map(|node| node.declaration_count).collect()
    }
}

#[test]
fn each_site_gets_its_own_number_with_one_declaration_for_each_node() {
    let mut network = Network::new(10_000, Fault::Crash, 20, 1);
    network.run_steps(30);
    let site_regions = network.list_site_regions();
    let regions = BTreeSet::from_iter(site_regions.iter().flatten().copied());
    assert!(site_regions.iter().all(|regions| regions.len() == 1), "{site_regions:?}");
    assert_eq!(regions, BTreeSet::from_iter((1..=7).map(Region)));
    let measurement_count: usize = network.nodes.iter().map(|node| node.measurement_count).sum();
    assert!(measurement_count < 200 * 8_000, "measurement_count is {measurement_count}");

    network.run_days();
    assert!(network.count_declarations().iter().all(|&count| count == 1));
}

#[test]
fn liars_neither_use_up_the_numbers_nor_keep_correct_nodes_moving() {
    for (fault, seed) in [
        (Fault::RandomLies, 2),
        (Fault::RandomLies, 3),
        (Fault::JointLies, 4),
        (Fault::FalseStarts, 5),
    ] {
        let mut network = Network::new(10_000, fault, 30, seed);
        network.run_steps(60);
        let site_regions = network.list_site_regions();
        let regions = BTreeSet::from_iter(site_regions.iter().flatten());
        assert!(!regions.contains(&Region::UNDECLARED), "seed {seed}: {site_regions:?}");
        assert!(regions.len() >= 5, "seed {seed}: {site_regions:?}");

        network.run_days();
        let counts = network.count_declarations();
        assert!(network.list_site_regions().iter().all(|regions| regions.len() <= 3));
        assert!(counts.iter().all(|&count| count <= 2), "seed {seed}");
    }
}

#[test]
fn relocated_node_joins_its_new_neighbours_after_its_restart() {
    let mut network = Network::new(200, Fault::None, 0, 5);
    network.run_steps(20);
    let find_node = |site| network.nodes.iter().position(|node| node.site == site).unwrap();
    let (index, expected_region) = (find_node(0), network.declarations[find_node(2)].region);
    let node = &mut network.nodes[index];
    (node.site, node.finder) = (2, RegionFinder::new(node.finder.chain_id, node.finder.local_id));
    network.run_steps(20);
    assert_eq!(network.declarations[index].region, expected_region);
}

#[test]
fn network_in_one_location_declares_nothing() {
    let mut network = Network::new(40, Fault::None, 0, 6);
    network.nodes.iter_mut().for_each(|node| node.site = 0);
    network.run_days();
    assert_eq!(network.count_declarations(), [0; 40]);
}

#[test]
fn node_among_validators_of_region_0_joins_no_distant_region() {
    let mut network = Network::new(100, Fault::None, 0, 7);
    let index = network.nodes.iter().position(|node| node.site == 2).unwrap();
    for node in network.nodes.iter_mut().filter(|node| node.site == 2).skip(1) {
        node.finder.survey_count = MAX_SURVEY_COUNT;
    }
    network.nodes[index].is_dialable = false;
    network.run_steps(200);
    assert_eq!(network.nodes[index].finder.survey_count, 1);
    assert_eq!(network.declarations[index].region, Region::UNDECLARED);
}

/// A slow link makes every peer look distant, as another site does.
#[test]
fn region_that_a_slow_link_has_caused_ends_with_it() {
    let mut network = Network::new(40, Fault::None, 0, 6);
    network.nodes.iter_mut().for_each(|node| (node.site, node.is_dialable) = (0, true));
    network.run_days();
    let node = &mut network.nodes[0];
    (node.site, node.finder) = (7, RegionFinder::new(node.finder.chain_id, node.finder.local_id));
    network.run_days();
    assert_ne!(network.declarations[0].region, Region::UNDECLARED);
    network.nodes[0].site = 0;
    network.run_days();
    assert_eq!(network.declarations[0].region, Region::UNDECLARED);
}
