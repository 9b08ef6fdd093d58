//! The rules that a history must satisfy.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::{Debug, Display};

use dervanta_client::{SendOutcome, Verifier, get_beacon_key_height};
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_types::api::{BeaconResponse, BlockResponse};
use dervanta_types::*;

use super::ViolationKind::{self, *};
use super::{Field, HeightValues, Observation, Sample, Source, TransactionRecord, Violation};
use crate::replay::{Model, ReplayedBlock, Table};

/// Allowed difference between the checker's clock and a node's.
const CLOCK_TOLERANCE_MS: u64 = 1000;
/// Maximum number of violations whose descriptions are stored and printed. All are counted.
pub const MAX_DESCRIBED_VIOLATION_COUNT: usize = 10_000;

/// Compares observations with each other and with the replay. It prints each violation to stderr.
pub struct Checker {
    verifier: Verifier,
    max_age_ms: u64,
    genesis_coins: u128,
    untrusted_nodes: BTreeSet<usize>,
    allows_clock_steps: bool,
    values: HeightValues<Source>,
    verified_beacons: HashMap<Height, BeaconResponse>,
    /// The active keys after each replayed block that changed them.
    group_keys: BTreeMap<Height, Vec<GroupKey>>,
    /// Height up to which `group_keys` is complete.
    key_height: Height,
    /// Beacons that need the keys of a height that the replay has not reached.
    deferred_beacons: Vec<(Source, BeaconResponse)>,
    /// Each source's highest current height, with the end time of that answer.
    current_heights: HashMap<Source, (Height, u64)>,
    /// The highest height that must have a final block, and who implied that.
    claimed_height: (Height, Source),
    /// Samples of heights that the replay has not reached.
    deferred_samples: Vec<Sample>,
    last_receipt_root: Option<MerkleRoot>,
    first_seen_ms: BTreeMap<Height, u64>,
    violations: Vec<Violation>,
    violation_count: u64,
    sample_count: u64,
    unretained_read_count: u64,
}

impl Checker {
    /// Takes the `model` at height 0. Raw answers of `untrusted_nodes` may be false and are ignored.
    pub fn new(header: &GenesisHeader, model: &Model, untrusted_nodes: BTreeSet<usize>) -> Self {
        let mut checker = Self {
            verifier: Verifier::new(header.clone()),
            max_age_ms: header.parameters.get_max_tip_age_ms(),
            genesis_coins: model.compute_total_coins(),
            untrusted_nodes,
            allows_clock_steps: false,
            values: HeightValues::default(),
            verified_beacons: HashMap::new(),
            group_keys: [(Height(0), header.group_keys.clone())].into(),
            key_height: Height(0),
            deferred_beacons: Vec::new(),
            current_heights: HashMap::new(),
            claimed_height: (Height(0), Source::Replay),
            deferred_samples: Vec::new(),
            last_receipt_root: None,
            first_seen_ms: BTreeMap::new(),
            violations: Vec::new(),
            violation_count: 0,
            sample_count: 0,
            unretained_read_count: 0,
        };
        checker.check_value(Source::Replay, Height(0), Field::BlockId, header.compute_chain_id());
        checker.check_value(
            Source::Replay,
            Height(0),
            Field::StateRoot,
            header.state.compute_root(),
        );
        checker
    }

    /// Returns the first violations.
    pub fn get_violations(&self) -> &[Violation] {
        &self.violations
    }

    /// Returns the number of violations.
    pub fn get_violation_count(&self) -> u64 {
        self.violation_count
    }

    /// Returns the number of samples from trusted sources.
    pub fn get_sample_count(&self) -> u64 {
        self.sample_count
    }

    /// Returns the number of verified reads that were too old to compare with the replay.
    pub fn get_unretained_read_count(&self) -> u64 {
        self.unretained_read_count
    }

    /// Returns the highest height that a trusted source implied to be final.
    pub fn get_claimed_height(&self) -> Height {
        self.claimed_height.0
    }

    /// Returns the time at which each height was first seen as final.
    pub fn get_first_seen_ms(&self) -> &BTreeMap<Height, u64> {
        &self.first_seen_ms
    }

    /// Ignores the raw answers of `nodes` from now on.
    pub fn distrust_nodes(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.untrusted_nodes.extend(nodes);
    }

    /// Accepts a future timestamp that a later block undoes. With correct clocks, such a timestamp
    /// shows that validators have accepted a faulty proposal.
    pub fn allow_clock_steps(&mut self) {
        self.allows_clock_steps = true;
    }

    /// Records a violation by `source`, unless it is an untrusted node.
    pub fn report_violation(&mut self, source: Source, kind: ViolationKind, detail: impl Display) {
        if !self.is_trusted(source) {
            return;
        }
        self.violation_count += 1;
        if self.violations.len() < MAX_DESCRIBED_VIOLATION_COUNT {
            let violation = Violation { kind, description: format!("{source}: {detail}") };
            eprintln!("violation: {violation}");
            self.violations.push(violation);
        }
    }

    /// Checks a verified block that `model` has just executed, and the samples that waited for it.
    pub fn check_replayed_block(
        &mut self,
        model: &Model,
        header: &Header,
        block: &ReplayedBlock<'_>,
        now_ms: u64,
    ) {
        self.check_header(Source::Replay, header);
        self.claim_height(Source::Replay, header.height, now_ms);
        let leaves = block.executions.iter().map(|(_, receipt)| receipt.compute_leaf_hash());
        let parent_root =
            self.last_receipt_root.replace(MerkleTree::from_leaves(leaves).get_root());
        if let Some(expected) = parent_root.filter(|&root| root != header.parent_receipt_root) {
            let Header { height, parent_receipt_root: actual, .. } = header;
            let detail = format!("block {height} has parent {actual:?}; expected {expected:?}");
            self.report_violation(Source::Replay, ReceiptMismatch, detail);
        }
        for sample in std::mem::take(&mut self.deferred_samples) {
            self.compare_with_replay(model, sample);
        }
    }

    /// Records the keys that are active after the next replayed block, and checks the beacons that
    /// waited for them.
    pub fn record_group_keys(&mut self, height: Height, keys: Vec<GroupKey>) {
        if self.get_group_keys(height) != keys {
            self.group_keys.insert(height, keys);
        }
        self.key_height = height;
        for (source, beacon) in std::mem::take(&mut self.deferred_beacons) {
            self.check_beacon(source, &beacon);
        }
    }

    /// Checks one answer. Its comparison with `model` waits until the replay has its height.
    pub fn check_sample(&mut self, model: &Model, sample: Sample) {
        let (source, height) = (sample.source, sample.observation.get_height());
        if !self.is_trusted(source) {
            return;
        }
        self.sample_count += 1;
        match &sample.observation {
            Observation::Status(status) => {
                self.check_value(source, height, Field::BlockId, status.block_id);
                self.check_value(source, height, Field::Timestamp, status.timestamp_ms);
                self.check_value(source, height, Field::StateRoot, status.state_root);
                let tip = status.executed_tip;
                self.check_value(source, tip.height, Field::BlockId, tip.block_id);
                self.check_value(source, tip.height, Field::Timestamp, tip.timestamp_ms);
                self.check_value(source, tip.height, Field::StateRoot, tip.state_root);
                self.claim_height(source, tip.height, sample.end_ms);
            }
            Observation::State(statement, _) => {
                self.check_value(source, height, Field::BlockId, statement.block_id);
                self.check_value(source, height, Field::StateRoot, statement.state_root);
            }
            Observation::Block(block) => self.check_block_response(source, block),
            Observation::Beacon(beacon) => self.check_beacon(source, beacon),
            Observation::Account(..) | Observation::Item(..) | Observation::Draw(..) => {}
        }
        if is_current_answer(&sample.observation) {
            self.check_height_order(&sample);
        }
        self.claim_height(source, get_implied_height(&sample.observation), sample.end_ms);
        self.compare_with_replay(model, sample);
    }

    /// Compares what a client learned about a transaction with `model`, which has caught up.
    pub fn check_transaction(&mut self, model: &Model, record: &TransactionRecord) {
        let (id, reported, replayed) = (record.id, &record.outcome, model.get_receipt(&record.id));
        let kind = match *reported {
            SendOutcome::Final { height, outcome, .. } if replayed != Some((height, outcome)) => {
                ReceiptMismatch
            }
            SendOutcome::Expired | SendOutcome::Refused(_) if replayed.is_some() => {
                UnexpectedInclusion
            }
            _ => return,
        };
        let detail = format!("transaction {id} is {reported:?}; the replay has {replayed:?}");
        self.report_violation(Source::Client, kind, detail);
    }

    /// Runs the checks that need the whole history. `model` has every block that could be fetched.
    pub fn check_end_of_history(&mut self, model: &Model) {
        let ((claimed_height, source), height) = (self.claimed_height, model.get_height());
        if claimed_height > height {
            let detail =
                format!("block {claimed_height} must be final; the chain ends at {height}");
            self.report_violation(source, MissingBlock, detail);
        }
        let (total, expected) = (model.compute_total_coins(), self.genesis_coins);
        if total != expected {
            let detail = format!("height {height} has {total} coins; genesis has {expected}");
            self.report_violation(Source::Replay, CoinsNotConserved, detail);
        }
        if let Some(asset) = model.find_unconserved_asset() {
            let detail = format!("at height {height}, asset {asset} does not sum to its supply");
            self.report_violation(Source::Replay, CoinsNotConserved, detail);
        }
    }

    fn is_trusted(&self, source: Source) -> bool {
        !matches!(source, Source::Node(index) if self.untrusted_nodes.contains(&index))
    }

    fn claim_height(&mut self, source: Source, height: Height, now_ms: u64) {
        self.first_seen_ms.entry(height).or_insert(now_ms);
        if height > self.claimed_height.0 {
            self.claimed_height = (height, source);
        }
    }

    fn check_value(&mut self, source: Source, height: Height, field: Field, value: impl Display) {
        if let Some((kind, detail)) = self.values.insert_value(source, height, field, value) {
            self.report_violation(source, kind, detail);
        }
    }

    fn check_header(&mut self, source: Source, header: &Header) {
        self.check_value(source, header.height, Field::BlockId, header.compute_id());
        self.check_value(source, header.height, Field::Timestamp, header.timestamp_ms);
        self.check_value(source, header.height, Field::Beacon, header.beacon);
        if let Some(parent_height) = header.height.get_previous() {
            self.check_value(source, parent_height, Field::BlockId, header.parent_id);
            self.check_value(source, parent_height, Field::StateRoot, header.parent_state_root);
        }
    }

    fn check_block_response(&mut self, source: Source, block: &BlockResponse) {
        let BlockResponse { height, block_id, parent_id, timestamp_ms, .. } = *block;
        self.check_value(source, height, Field::BlockId, block_id);
        self.check_value(source, height, Field::Timestamp, timestamp_ms);
        let Some(parent_height) = height.get_previous() else { return };
        self.check_value(source, parent_height, Field::BlockId, parent_id);
        match &block.header {
            Some(header) if header.compute_id() == block_id => self.check_header(source, header),
            _ => {
                let detail = format!("header of block {height} does not hash to {block_id}");
                self.report_violation(source, InvalidBlock, detail);
            }
        }
    }

    fn get_group_keys(&self, height: Height) -> &[GroupKey] {
        self.group_keys.range(..=height).next_back().expect("height 0 has keys").1
    }

    fn check_beacon(&mut self, source: Source, beacon: &BeaconResponse) {
        let height = beacon.height;
        if self.verified_beacons.get(&height) == Some(beacon) {
            return;
        }
        let key_height = get_beacon_key_height(height);
        if key_height > self.key_height {
            return self.deferred_beacons.push((source, beacon.clone()));
        }
        let keys = self.get_group_keys(key_height);
        if let Err(error) = self.verifier.verify_beacon_with_keys(height, beacon, keys) {
            return self.report_violation(
                source,
                InvalidBeacon,
                format!("beacon {height}: {error}"),
            );
        }
        self.verified_beacons.insert(height, beacon.clone());
        self.check_value(source, height, Field::Beacon, beacon.signature);
        if height.0 > 1 {
            let previous_signature = hex::encode(&beacon.previous_signature);
            self.check_value(source, Height(height.0 - 1), Field::Beacon, previous_signature);
        }
    }

    /// Overlapping requests have no order, so only an answer that ended earlier is a lower bound.
    fn check_height_order(&mut self, sample: &Sample) {
        let height = sample.observation.get_height();
        let highest = self.current_heights.entry(sample.source).or_insert((height, sample.end_ms));
        let earlier_height = if highest.1 < sample.start_ms { highest.0 } else { Height(0) };
        if height > highest.0 {
            *highest = (height, sample.end_ms);
        }
        if height < earlier_height.max(sample.min_height) {
            let min_height = sample.min_height;
            let detail = format!(
                "answered at height {height} after height {earlier_height}, with min_height {min_height}"
            );
            self.report_violation(sample.source, HeightRegression, detail);
        }
    }

    fn compare_with_replay(&mut self, model: &Model, sample: Sample) {
        let (source, height) = (sample.source, get_implied_height(&sample.observation));
        let Some(timestamp_ms) = model.get_timestamp_ms(height) else {
            return self.deferred_samples.push(sample);
        };
        let age_ms = sample.start_ms.saturating_sub(timestamp_ms);
        // The SDK applies its own age limit to verified reads.
        let is_raw_current = source != Source::Client && is_current_answer(&sample.observation);
        if is_raw_current && age_ms > self.max_age_ms + CLOCK_TOLERANCE_MS {
            let detail = format!("served height {height} as current at an age of {age_ms} ms");
            self.report_violation(source, StaleAnswer, detail);
        }
        match &sample.observation {
            Observation::Status(_) | Observation::Block(_) => {}
            Observation::Beacon(beacon) => {
                let lead_ms = timestamp_ms.saturating_sub(sample.end_ms);
                // A later block with a lower timestamp shows that the quorum's clocks were ahead.
                let mut later_timestamps_ms =
                    (height.0..).map_while(|later| model.get_timestamp_ms(Height(later)));
                let is_undone = self.allows_clock_steps
                    && later_timestamps_ms
                        .any(|time_ms| time_ms.saturating_sub(sample.end_ms) <= CLOCK_TOLERANCE_MS);
                if lead_ms > CLOCK_TOLERANCE_MS && !is_undone {
                    let detail = format!(
                        "beacon {} was public {lead_ms} ms before block {height}",
                        beacon.height
                    );
                    self.report_violation(source, EarlyBeacon, detail);
                }
            }
            // A raw answer this old is stale, so only verified reads can be left unchecked.
            _ if !model.accounts.is_retained(height) => {
                self.unretained_read_count += u64::from(source == Source::Client);
            }
            Observation::State(_, summary) => {
                for (name, actual, expected) in
                    pair_roots(model, height, &summary.ledger, summary.get_roots())
                {
                    if actual != expected {
                        let detail = format!(
                            "{name} at height {height} has {actual:?}; the replay has {expected:?}"
                        );
                        self.report_violation(source, RecordMismatch, detail);
                    }
                }
            }
            Observation::Account(_, id, account) => {
                self.compare_record(&sample, &model.accounts, id.to_index(), account);
            }
            Observation::Item(_, id, item) => {
                self.compare_record(&sample, &model.items, id.to_index(), item);
            }
            Observation::Draw(_, id, draw) => {
                self.compare_record(&sample, &model.draws, id.to_index(), draw);
            }
        }
    }

    fn compare_record<R: Clone + PartialEq + Debug>(
        &mut self,
        sample: &Sample,
        table: &Table<R>,
        index: usize,
        actual: &R,
    ) {
        let height = sample.observation.get_height();
        let expected = table.get_record_at(index, height);
        if expected != Some(actual) {
            let detail = format!(
                "record {index} at height {height} is {actual:?}; the replay has {expected:?}"
            );
            self.report_violation(sample.source, RecordMismatch, detail);
        }
    }
}

/// Returns the name of each table, its root in `ledger` or `roots`, and its root in `model` at `height`.
pub(crate) fn pair_roots(
    model: &Model,
    height: Height,
    ledger: &LedgerSummary,
    roots: &[ExtensionRoot],
) -> Vec<(String, MerkleRoot, MerkleRoot)> {
    let tables = [
        ("account", ledger.accounts, model.accounts.compute_root_at(height)),
        ("item", ledger.items, model.items.compute_root_at(height)),
        ("draw", ledger.draws, model.draws.compute_root_at(height)),
        ("collection", ledger.collections, model.collections.compute_root_at(height)),
    ]
    .map(|(name, actual, expected)| (format!("{name} table"), actual, expected));
    let trees = (model.market.compute_roots_at(height))
        .map(|(kind, expected)| (format!("tree {}", kind.0), kind.find_root(roots), expected));
    tables.into_iter().chain(trees).collect()
}

/// Returns whether the answer claims to describe the present.
fn is_current_answer(observation: &Observation) -> bool {
    match observation {
        Observation::Status(status) => status.synced,
        Observation::Block(_) | Observation::Beacon(_) => false,
        _ => true,
    }
}

/// Returns the height that must be final for `observation` to exist.
fn get_implied_height(observation: &Observation) -> Height {
    match observation {
        Observation::Beacon(beacon) => beacon.height.get_previous().unwrap_or_default(),
        _ => observation.get_height(),
    }
}
