//! Measures what a height without transactions costs one validator of a large network.
//!
//! `cargo run --release -p dervanta-node-core --example measure_heights -- DIRECTORY
//! [validator_count] [height_count] [crashed_percent]`
//!
//! A real node core gets one copy of each artifact, with real signatures. `DIRECTORY` keeps the genesis
//! for later runs. The CPU times omit the transport and the safety log.

mod network;
mod node;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_consensus::{Artifact, Message, Proposal, Route, rank_proposers};
use dervanta_types::*;

use crate::network::Network;
use crate::node::Node;

const LOCAL_ID: ValidatorId = ValidatorId(1);
/// These heights hold the restart fence and fill the caches, and are not reported.
const WARM_UP_HEIGHT_COUNT: u32 = 22;
/// Time between two of the five artifacts of a height.
const STEP_DURATION: Duration = Duration::from_millis(110);

struct Benchmark {
    network: Network,
    node: Node,
    /// The commit vote of each height, with its validators.
    decisions: BTreeMap<Height, (Vote, Arc<[ValidatorId]>)>,
}

impl Benchmark {
    fn deliver_artifact(&mut self, step: &'static str, artifact: Artifact) -> Result<()> {
        // The signing threads spin before they sleep, which would count as the node's CPU time.
        #[expect(clippy::disallowed_methods, reason = "the example is a host")]
        std::thread::sleep(Duration::from_millis(2));
        self.node.advance_clock("timers", STEP_DURATION)?;
        self.node.deliver_message(step, Message::Artifact(Route::Leaf, artifact))
    }

    /// Returns the certificate of the open sample, if that has no signers yet.
    fn certify_sample(&self, sample: &OpenSample, signed_height: Height) -> Option<Entry> {
        let (vote, ids) = &self.decisions[&sample.height];
        let validator = sample.certifiers.first()?.validator;
        let multiplicities =
            Vec::from_iter(ids.iter().map(|&id| self.network.is_running(id).into()));
        let signers = Bitmap::from_iter((0..ids.len()).filter(|&index| multiplicities[index] > 0));
        let signature = self.network.sign_votes(ids, &signers, vote);
        let certificate = ParticipationCertificate::new(*vote, &multiplicities, signature);
        let operation = ValidatorOperation::CertifyParticipation(certificate.into());
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        let transaction = self.network.identities[validator.to_index()]
            .sign_transaction(&self.network.genesis.chain_id, body);
        (sample.signers.count_positions() == 0).then(|| Entry::Validator(Box::new(transaction)))
    }

    fn run_height(&mut self) -> Result<()> {
        let state = self.node.chain.head.read_state();
        let (chain_id, tip, membership) = (state.chain_id, &state.tip, &state.membership);
        let (height, view) = (tip.height.get_next(), View(0));
        let ids = membership.get_validator_set(height);
        let message = compute_beacon_message(&chain_id, height, tip.beacon.as_ref());
        let beacon = self.network.sign_as_group(&tip.group, &message);
        self.deliver_artifact("1 beacon", Artifact::Beacon(height, beacon))?;

        let message = state.get_statement().compute_message(&chain_id);
        let state_signature = self.network.sign_as_group(&tip.group, &message);
        self.deliver_artifact("2 state", Artifact::State(tip.height, state_signature))?;

        let randomness = compute_randomness(&chain_id, Some(&beacon));
        let proposer = rank_proposers(&randomness, view, ids, &membership.get_role_candidates())[0];
        let mut entries = std::mem::take(&mut self.node.entries);
        entries.extend(
            membership.get_open_sample().and_then(|open| self.certify_sample(open, height)),
        );
        let batch = (!entries.is_empty()).then(|| Arc::new(Batch::from_entries(&entries)));
        let parent_certificate = (self.decisions.get(&tip.height))
            .map(|(vote, ids)| self.network.create_certificate(ids, LOCAL_ID, *vote));
        let timestamp_ms = self.node.get_time_ms() + STEP_DURATION.as_millis() as u64;
        let header = Arc::new(Header {
            version: state.get_next_version(),
            height,
            parent_id: tip.block_id,
            timestamp_ms: tip.time.select_next_timestamp_ms(
                state.get_parameters(),
                ProtocolVersion::LATEST,
                timestamp_ms,
            ),
            proposer,
            beacon,
            parent_certificate,
            parent_state_root: tip.state_root,
            parent_state_signature: (tip.height > Height(0)).then_some(state_signature),
            parent_receipt_root: tip.receipt_root,
            batches: batch.iter().map(|batch| batch.compute_reference()).collect(),
            lanes: Vec::new(),
        });
        let block_id = header.compute_id();
        let payload = compute_proposal_payload(&chain_id, height, view, &block_id);
        let signing_key = &self.network.identities[proposer.to_index()].signing_key;
        let signature = signing_key.sign(PROPOSAL_NAMESPACE, &payload.0);
        let proposal = Proposal { view, signer: proposer, header, signature, ticket: None };
        self.deliver_artifact("3 proposal", Artifact::Proposal(proposal))?;
        if let Some(batch) = batch {
            let announcement = Message::BatchAnnouncement(height, batch.compute_reference());
            self.node.deliver_message("3 proposal", announcement)?;
            self.node.deliver_message("3 proposal", Message::Batch(batch))?;
        }

        let message = compute_notarization_message(&chain_id, height, view, &block_id);
        let notarization =
            self.network.sign_as_group(membership.select_group(&randomness), &message);
        let [prepare, commit] =
            [VoteKind::Prepare(block_id), VoteKind::Commit(block_id)].map(|kind| {
                self.network.create_certificate(ids, LOCAL_ID, Vote { height, view, kind })
            });
        self.decisions.insert(height, (commit.vote, ids.clone()));
        drop(state);
        self.deliver_artifact("4 prepare", Artifact::NotarizedCertificate(prepare, notarization))?;
        self.deliver_artifact("5 commit", Artifact::Certificate(commit))?;
        ensure!(self.node.chain.head.get_height() == height, "height {height} was not executed");
        Ok(())
    }
}

fn main() -> Result<()> {
    let directory = PathBuf::from(std::env::args().nth(1).context("DIRECTORY is missing")?);
    let parse_argument =
        |index, default: u32| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (validator_count, height_count) = (parse_argument(2, 10_000)?, parse_argument(3, 200)?);
    // A profile can omit these threads by their name.
    rayon::ThreadPoolBuilder::new().thread_name(|_| "network".into()).build_global()?;
    let genesis_directory = directory.join(format!("genesis-{validator_count}"));
    let network = Network::open(&genesis_directory, validator_count, parse_argument(4, 0)?)?;
    let node_directory = tempfile::tempdir_in(&directory)?;
    let identity = network.identities[LOCAL_ID.to_index()].clone();
    let node = Node::start(network.genesis.clone(), identity, node_directory.path())?;
    let mut benchmark = Benchmark { network, node, decisions: BTreeMap::new() };

    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for height in 1..=WARM_UP_HEIGHT_COUNT + height_count {
        benchmark.run_height()?;
        let mut costs = std::mem::take(&mut benchmark.node.costs);
        costs.insert(("total", ""), costs.values().sum());
        for (key, cost) in costs.into_iter().filter(|_| height > WARM_UP_HEIGHT_COUNT) {
            samples.entry(key).or_default().push((cost, height));
        }
    }
    println!("CPU time of a height in ms: median, mean, and the maximum with its height");
    for ((step, component), mut costs) in samples {
        costs.sort_unstable();
        let mean = costs.iter().map(|&(cost, _)| cost).sum::<Duration>() / height_count;
        let ((median, _), (max, height)) = (costs[costs.len() / 2], costs[costs.len() - 1]);
        let [median, mean, max] = [median, mean, max].map(|time| time.as_secs_f64() * 1000.0);
        println!("{step:<11} {component:<10} {median:6.2} {mean:6.2} {max:7.2} at {height}");
    }
    Ok(())
}
