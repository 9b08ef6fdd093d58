//! Faults in what a node reports of the batches that it should verify.

use dervanta_lanes::{Content, FraudProof, Input};
use dervanta_types::{LaneBatch, LaneBatchId};

use super::Environment;
use crate::Behaviour;

/// Makes a node that skips its verification accept every batch, and relay no fraud proof.
pub fn filter_input(env: &Environment, input: &mut Input) {
    let skips_verification = || env.control.trigger_action(Behaviour::SkipVerification);
    match input {
        Input::BatchesVerified(verdicts) if skips_verification() => verdicts.fill(Ok(())),
        Input::EntriesVerified(verdicts) if skips_verification() => verdicts.fill(true),
        _ => {}
    }
}

/// Sends a proof for the last entry of each batch. For a forgery of the liars it is a decoy.
pub fn send_false_proof(env: &mut Environment, batch_id: LaneBatchId, batch: &LaneBatch) {
    if !batch.payload.is_empty() && env.control.trigger_action(Behaviour::FalseProofs) {
        let entry_index = batch.payload.count_entries() as u32 - 1;
        let proof = FraudProof { term: batch.header.term, batch_id, entry_index };
        let peers = env.tip.topology.list_mesh_peers(env.tip.local_id);
        env.send_content(peers.into_iter().collect(), Content::FraudProof(proof));
    }
}
