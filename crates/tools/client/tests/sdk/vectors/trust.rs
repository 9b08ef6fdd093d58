//! Vectors of checkpoints, key paths and the proofs of protocol version 1, in the form of `proofs`.

use dervanta_client::{Verifier, parse_checkpoint};
use dervanta_crypto::{Hash, hash_parts};
use dervanta_types::api::BeaconResponse;
use dervanta_types::*;
use serde::Deserialize;
use serde_json::{Value, json};

use super::proofs::{TIME_MS, describe_case};
use crate::mock::*;

/// The verifier trusts `checkpoint`, applies `path` and verifies `state`.
#[derive(Deserialize)]
struct KeyPathInput {
    now_ms: u64,
    checkpoint: Checkpoint,
    path: KeyPath,
    state: CertifiedState,
}

#[derive(Deserialize)]
struct BeaconInput {
    height: Height,
    beacon: BeaconResponse,
    proof: BeaconProof,
}

pub fn list_trust_cases() -> Value {
    let mut chain = create_chain_from_genesis(Parameters::default(), TIME_MS);
    chain.fixed_timestamp_ms = Some(TIME_MS);
    chain.produce_block(&[]);
    let checkpoint = chain.get_checkpoint();
    for group_count in [1, 3, 4] {
        chain.rotate_groups(group_count);
    }
    chain.produce_block(&[]);
    let version1_file = include_str!("../../../../../../fixtures/version-1/checkpoint.json");
    json!({
        "genesis": chain.genesis,
        "genesis_checkpoint": Checkpoint::from_genesis(&chain.genesis).to_string(),
        "fixture_checkpoint": parse_checkpoint(version1_file).unwrap().to_string(),
        "key_path": describe_key_path_case(&chain, checkpoint),
        "version1_beacon": describe_version1_beacon_case(&chain),
    })
}

fn describe_key_path_case(chain: &MockChain, checkpoint: Checkpoint) -> Value {
    let state = chain.get_state();
    let path = chain.find_key_path(checkpoint.height, state.certificate.group_id).unwrap();
    let version1_path = build_version1_path(chain);
    let change = json!(version1_path)["steps"][0]["preimage"]["version1"]["changes"][1].clone();
    let expiry_ms = TIME_MS + chain.genesis.get_max_key_age_ms();
    let variants = json!({
        "last millisecond of the checkpoint": {"/now_ms": expiry_ms},
        "expired checkpoint": {"/now_ms": expiry_ms + 1},
        "clock an hour behind": {"/now_ms": TIME_MS - 3_600_000},
        "clock over an hour behind": {"/now_ms": TIME_MS - 3_600_001},
        "missing first step": {"/path/steps": path.steps[1..]},
        "missing last step": {"/path/steps": path.steps[..1]},
        "repeated step": {"/path/steps/1": path.steps[0]},
        "state of a retired group": {"/state": chain.sign_state(state, GroupId(0))},
        "step of version 1": {"/path": version1_path},
        "step of version 1 with unlinked changes": {
            "/path": version1_path, "/path/steps/0/preimage/version1/changes/0": change,
        },
    });
    let input = json!({"now_ms": TIME_MS, "checkpoint": checkpoint, "path": path, "state": state});
    describe_case(input, variants, |KeyPathInput { now_ms, checkpoint, path, state }| {
        let verifier =
            Verifier::new(chain.genesis.clone()).with_time(now_ms).with_checkpoint(checkpoint)?;
        verifier.apply_key_path(&checkpoint, &path)?;
        verifier.verify_state(&state)
    })
}

/// Returns the path from height 1 as if protocol version 1 had lasted until height 3.
fn build_version1_path(chain: &MockChain) -> KeyPath {
    let changes = [2, 3].map(|height| chain.key_log.find_change(Height(height)).unwrap().clone());
    let (ledger, membership_hash) = (vec![1, 2, 3], Hash([4; 32]));
    let mut state = chain.states[2];
    state.certificate.statement.state_root = hash_parts(
        "dervanta/state-root",
        &[&ledger, &changes[1].compute_hash().0, &membership_hash.0],
    );
    let mut path = chain.find_key_path(Height(3), chain.get_state().certificate.group_id).unwrap();
    let (keys, step) = (list_surviving_keys(&changes), &mut path.steps[0]);
    let signer_index = keys.iter().position(|key| *key == step.signer.leaf).unwrap();
    step.signer = prove_list_element(&keys, signer_index).unwrap();
    let step = KeyStep {
        signer: prove_list_element(&chain.genesis.group_keys, 3).unwrap(),
        certificate: chain.sign_state(state, GroupId(3)).certificate,
        preimage: StatePreimage::Version1 { ledger, changes: changes.into(), membership_hash },
    };
    path.steps.insert(0, step);
    KeyPath { start_keys: compute_list_root(&chain.genesis.group_keys), ..path }
}

/// Proves beacon 2 by the headers up to height 4. `history_root` is trusted.
fn describe_version1_beacon_case(chain: &MockChain) -> Value {
    let (mut headers, mut history, mut block_id) =
        (Vec::new(), History::default(), BlockId(chain.chain_id.0));
    for beacon in &chain.beacons[..4] {
        let mut entry = chain.prove_history(beacon.height, None).unwrap().leaf;
        let header = Header {
            version: 1,
            height: beacon.height,
            parent_id: block_id,
            timestamp_ms: TIME_MS,
            proposer: ValidatorId(1),
            beacon: beacon.signature,
            parent_certificate: Some(Certificate {
                vote: Vote {
                    height: Height(beacon.height.0 - 1),
                    view: View(0),
                    kind: VoteKind::Commit(block_id),
                },
                signers: (0..3).collect(),
                signature: beacon.signature,
            }),
            parent_state_root: Hash([1; 32]),
            parent_state_signature: Some(beacon.signature),
            parent_receipt_root: entry.receipt_root,
            batches: vec![Batch::default().compute_reference()],
            lanes: Vec::new(),
        };
        block_id = header.compute_id();
        entry.block = match entry.block {
            HistoryBlock::Recorded(block) if beacon.height == Height(4) => {
                HistoryBlock::Recorded(BlockRecord { block_id, ..block })
            }
            _ => HistoryBlock::AncestorOf(Height(4)),
        };
        history.append_entry(entry);
        headers.push(header);
    }
    let mut state = chain.states[0];
    state.summary.history = history.get_root();
    state.certificate.statement.state_root = state.summary.compute_root();
    let verifier = Verifier::new(chain.genesis.clone()).with_time(TIME_MS);
    let state = verifier.verify_state(&chain.sign_state(state, GroupId(0))).unwrap();

    let prove_entry = |height| {
        prove_history_entry(Height(height), Height(4), |height| history.get_record(height).cloned())
    };
    let proof = BeaconProof { history: prove_entry(4).unwrap(), headers: headers[1..].to_vec() };
    let variants = json!({
        "signature of another group": {"/beacon": chain.sign_beacon(Height(2), Some(GroupId(9)))},
        "missing first header": {"/proof/headers": headers[2..]},
        "missing last header": {"/proof/headers": headers[1..3]},
        "entry without a block": {"/proof/history": prove_entry(1), "/proof/headers": []},
    });
    let input = json!({"height": 2, "beacon": chain.beacons[1], "proof": proof});
    let mut case = describe_case(input, variants, |BeaconInput { height, beacon, proof }| {
        verifier.verify_beacon(&state, height, &beacon, Some(&proof))
    });
    case["history_root"] = json!(history.get_root());
    case
}
