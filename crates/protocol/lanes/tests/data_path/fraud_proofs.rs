//! A producer that forges signatures among eight verification shards, and peers that send false proofs.

use std::sync::Arc;

use dervanta_lanes::{Content, FraudProof, LaneRequest};
use dervanta_types::*;

use crate::network::{Network, SECOND};
use crate::node::{create_entry, forge_entry, sign_batch};

const VALIDATOR_COUNT: u32 = 64;

struct Attack {
    network: Network,
    term: Term,
    /// Each has one entry, which shard `sequence % 8` verifies.
    batches: Vec<Arc<LaneBatch>>,
}

impl Attack {
    /// Returns a paused network, and five batches that no node holds yet.
    fn prepare(forged_sequences: &[u32]) -> Self {
        let mut network = Network::create_unfenced(VALIDATOR_COUNT);
        network.is_paused = true;
        network.set_shard_count(8);
        let (term, mut previous_id) = (network.schedule.get_terms()[0], LaneBatchId::ZERO);
        network.nodes.get_mut(&term.producer).unwrap().is_silent = true;
        let batches = (0..5).map(|sequence| {
            let entry = create_entry(1, sequence as usize, 100);
            let entry =
                if forged_sequences.contains(&sequence) { forge_entry(entry) } else { entry };
            let batch = sign_batch(&term, sequence, previous_id, vec![entry]);
            previous_id = batch.header.compute_id();
            batch
        });
        Self { network, term, batches: batches.collect() }
    }

    fn list_correct_ids(&self) -> Vec<ValidatorId> {
        (0..VALIDATOR_COUNT).map(ValidatorId).filter(|&id| id != self.term.producer).collect()
    }

    fn push_batches(&mut self, recipients: &[ValidatorId]) {
        for (&id, batch) in
            recipients.iter().flat_map(|id| self.batches.iter().map(move |batch| (id, batch)))
        {
            self.network.inject_message(self.term.producer, id, Content::Push(batch.clone()));
        }
    }

    fn publish_batches(&mut self) {
        self.push_batches(&self.list_correct_ids());
        self.network.run_for(2 * SECOND);
    }

    /// Has a mesh peer of `id` send a proof for the batch `sequence`.
    fn send_proof(&mut self, id: ValidatorId, sequence: usize) {
        let peer = *self.network.topology.list_mesh_peers(id).first().unwrap();
        let batch_id = self.batches[sequence].header.compute_id();
        let proof = FraudProof { term: self.term.id, batch_id, entry_index: 0 };
        self.network.inject_message(peer, id, Content::FraudProof(proof));
    }

    fn count_nodes_with_proof(&self, sequence: Option<u32>) -> usize {
        let ids = self.list_correct_ids().into_iter();
        ids.filter(|id| self.network.nodes[id].fraud_sequence == sequence).count()
    }

    fn count_nodes_with_batch(&self, sequence: usize) -> usize {
        let batch_id = self.batches[sequence].header.compute_id();
        let ids = self.list_correct_ids().into_iter();
        ids.filter(|id| self.network.nodes[id].batches.contains_key(&batch_id)).count()
    }

    /// Returns the number of messages with which every node relays one proof.
    fn count_mesh_links(&self) -> usize {
        let ids = (0..VALIDATOR_COUNT).map(ValidatorId);
        ids.map(|id| self.network.topology.list_mesh_peers(id).len()).sum()
    }
}

const CORRECT_COUNT: usize = VALIDATOR_COUNT as usize - 1;

#[test]
fn every_node_relays_one_proof_of_a_term_with_many_forgeries() {
    let mut attack = Attack::prepare(&[1, 2, 3, 4]);
    attack.publish_batches();
    assert_eq!(attack.count_nodes_with_proof(None), 0);
    assert!(attack.network.fraud_proof_count <= attack.count_mesh_links());
    assert_eq!(attack.count_nodes_with_batch(0), CORRECT_COUNT);
}

#[test]
fn proof_that_precedes_its_batch_stops_the_lane_until_a_block_has_a_certificate() {
    let mut attack = Attack::prepare(&[2]);
    attack.list_correct_ids().into_iter().for_each(|id| attack.send_proof(id, 2));
    attack.network.run_for(SECOND);
    attack.publish_batches();
    assert_eq!(attack.count_nodes_with_proof(Some(2)), CORRECT_COUNT);
    assert_eq!([1, 2, 4].map(|index| attack.count_nodes_with_batch(index)), [CORRECT_COUNT, 0, 0]);

    let segment = LaneSegment::from_batches(&attack.batches).unwrap();
    for id in attack.list_correct_ids() {
        attack.network.send_request(id, LaneRequest::WaiveVerification(vec![segment]));
    }
    attack.network.run_for(SECOND);
    assert_eq!(attack.count_nodes_with_batch(4), CORRECT_COUNT);
}

/// Nodes that kept the proof would disagree for good with those that verify after the key change.
#[test]
fn key_change_ends_a_proof_at_every_node() {
    let mut attack = Attack::prepare(&[2]);
    attack.publish_batches();
    attack.network.execute_empty_block();
    assert_eq!(attack.count_nodes_with_proof(Some(2)), CORRECT_COUNT);
    attack.network.key_change_height = attack.network.height.get_next();
    attack.network.execute_empty_block();
    assert_eq!(attack.count_nodes_with_proof(None), CORRECT_COUNT);
    assert_eq!(attack.count_nodes_with_batch(4), CORRECT_COUNT);
    assert!(attack.network.nodes.values().all(|node| node.banned_peers.is_empty()));
}

#[test]
fn decoy_proof_does_not_keep_back_the_proof_of_a_proposed_batch() {
    let mut attack = Attack::prepare(&[1, 4]);
    attack.list_correct_ids().into_iter().for_each(|id| attack.send_proof(id, 4));
    attack.publish_batches();
    let informed_count = attack.count_nodes_with_proof(Some(1));
    assert!((1..=8).contains(&informed_count), "informed_count is {informed_count}");

    // Each replica that knows the proposal and the proof asks for this.
    for _ in 0..3 {
        for id in attack.list_correct_ids() {
            if attack.network.nodes[&id].fraud_sequence == Some(1) {
                attack.network.send_request(id, LaneRequest::RelayFraudProof(attack.term.id));
            }
        }
        attack.network.run_for(SECOND / 2);
    }
    assert_eq!(attack.count_nodes_with_proof(Some(1)), CORRECT_COUNT);
}

#[test]
fn false_proofs_cost_one_check_in_a_network_delay_and_no_ban() {
    let mut attack = Attack::prepare(&[]);
    attack.publish_batches();
    let id = attack.list_correct_ids()[0];
    for index in 0..1000 {
        attack.send_proof(id, index % 5);
        attack.network.run_for(SECOND / 500);
    }
    let node = &attack.network.nodes[&id];
    assert!((1..=5).contains(&node.proof_job_count), "{} checks", node.proof_job_count);
    assert_eq!((node.fraud_sequence, node.banned_peers.len()), (None, 0));
    assert_eq!(attack.network.fraud_proof_count, 0);
}

/// A cautious proposer takes that time for a verdict. With one shard, verification itself would wait
/// for as long.
#[test]
fn proof_reaches_every_node_within_two_network_delays_of_the_batch() {
    let mut attack = Attack::prepare(&[0]);
    attack.push_batches(&attack.list_correct_ids());
    attack.network.run_for(SECOND);
    assert_eq!(attack.count_nodes_with_proof(Some(0)), CORRECT_COUNT);
}

/// A set that shrinks to one shard still holds the batches of which each node has verified a part.
#[test]
fn proof_outlasts_the_shards() {
    let mut attack = Attack::prepare(&[2]);
    attack.publish_batches();
    attack.network.set_shard_count(1);
    assert_eq!(attack.count_nodes_with_proof(Some(2)), CORRECT_COUNT);
}

#[test]
fn one_job_checks_the_proofs_of_all_terms_after_a_block() {
    let mut attack = Attack::prepare(&[]);
    let id = attack.network.list_non_producers()[0];
    for term in attack.network.schedule.get_terms().to_vec() {
        let batch =
            sign_batch(&term, 0, LaneBatchId::ZERO, vec![forge_entry(create_entry(1, 0, 100))]);
        attack.network.inject_message(term.producer, id, Content::Push(batch));
    }
    attack.network.run_for(3 * SECOND);
    let old_count = attack.network.nodes[&id].proof_job_count;
    assert!(old_count >= 2, "old_count is {old_count}");
    attack.network.execute_empty_block();
    assert_eq!(attack.network.nodes[&id].proof_job_count, old_count + 1);
}
