//! Vectors of proofs, with the Rust verifier's verdict on each and on its modified copies.
//!
//! A case has a valid `input`. `mutations` maps the JSON pointer of each number and string in it to
//! the verdict after [`mutate_scalar`]. Each of `variants` replaces the fields in its `patch`.

use dervanta_client::{ClosedDrawAnchor, DrawAnchor, DrawProof, VerificationError, Verifier};
use dervanta_crypto::Ed25519Signature;
use dervanta_types::*;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json};

use crate::draw_proof::create_relaunched_chain;
use crate::mock::*;

const DRAW_ID: DrawId = DrawId(0);
const EXPIRY: Height = Height(3);
pub const TIME_MS: u64 = 1_800_000_000_000;

#[derive(Deserialize)]
struct RecordInput<R> {
    index: u32,
    proof: RecordProof<R>,
}

#[derive(Deserialize)]
struct ReceiptInput {
    id: TransactionId,
    proof: ReceiptProof,
}

#[derive(Deserialize)]
struct ExpiryInput {
    id: TransactionId,
    expiry: Height,
    proof: ExpiryProof,
}

#[derive(Deserialize)]
struct DrawInput {
    chain_id: ChainId,
    checkpoint: Option<Checkpoint>,
    now_ms: u64,
    proof: DrawProof,
}

pub fn list_proofs() -> Value {
    let (chain, ids) = build_chain();
    let verifier = Verifier::new(chain.genesis.clone()).with_time(TIME_MS);
    let key_path = chain.find_key_path(Height(0), chain.get_state().certificate.group_id).unwrap();
    verifier.apply_key_path(&verifier.get_checkpoint(), &key_path).unwrap();
    let state = verifier.verify_state(&chain.get_state()).unwrap();
    let ledger = &chain.ledger;
    let absent_id = TransactionId([0x80; 32]);
    let prove_expiry = |id| json!({"/id": id, "/proof": chain.prove_expiry(&id, EXPIRY)});
    json!({
        "ledger": state.get_ledger(),
        "history_root": state.get_history_root(),
        "account": describe_case(
            json!({"index": 17, "proof": ledger.prove_account(AccountId(17))}),
            json!({"record of another leaf": {"/index": 1}, "absent record": {"/index": 20}}),
            |input: RecordInput<Account>| verifier.verify_record(&state, input.index, &input.proof),
        ),
        "item": describe_case(
            json!({"index": 1, "proof": ledger.prove_item(ItemId(1))}),
            json!({"removed price": {"/proof/leaf/0/price": null}}),
            |input: RecordInput<Item>| verifier.verify_record(&state, input.index, &input.proof),
        ),
        "receipt": describe_case(
            json!({"id": ids[1], "proof": chain.prove_receipt(&ids[1])}),
            json!({
                "receipt of another transaction": {"/proof": chain.prove_receipt(&ids[2])},
                "false failure": {"/proof/receipt/leaf/outcome": {"failed": "sold_out"}},
                "missing siblings": {"/proof/receipt/path/siblings": []},
            }),
            |input: ReceiptInput| verifier.verify_receipt(&state, &input.id, &input.proof),
        ),
        "expiry": describe_case(
            json!({"id": absent_id, "expiry": EXPIRY, "proof": chain.prove_expiry(&absent_id, EXPIRY)}),
            json!({
                "below every ID": prove_expiry(TransactionId([0; 32])),
                "above every ID": prove_expiry(TransactionId([0xff; 32])),
                "included transaction": prove_expiry(ids[0]),
                "omitted predecessor": {"/proof/predecessor": null},
                "omitted successor": {"/proof/successor": null},
                "empty list": {"/expiry": 1, "/proof": chain.prove_expiry(&absent_id, Height(1))},
                "other height": {"/id": ids[0], "/proof": chain.prove_expiry(&ids[0], Height(1))},
            }),
            |input: ExpiryInput| verifier.verify_expiry(&state, &input.id, input.expiry, &input.proof),
        ),
        "draw": describe_draw_case(&chain),
    })
}

/// Returns a chain that rotates groups before and after a draw, and the IDs of its transactions.
fn build_chain() -> (MockChain, Vec<TransactionId>) {
    let mut chain = create_chain_from_genesis(Parameters::default(), TIME_MS);
    chain.fixed_timestamp_ms = Some(TIME_MS);
    chain.rotate_groups(1);
    let terms = json!({
        "name": "Draw",
        "ticket_price": "10",
        "ticket_cap": 6,
        "close_time_ms": u64::MAX,
        "prizes": [{"item": 1}, {"coins": "500"}],
    });
    let operations = [
        (1, json!({"mint_item": {"name": "Sword"}})),
        (1, json!({"mint_item": {"name": "Shield"}})),
        (1, json!({"list_item": {"item": 0, "price": "250"}})),
        (1, json!({"create_draw": terms})),
        (2, json!({"buy_tickets": {"draw": DRAW_ID, "ticket_count": 1}})),
        (3, json!({"buy_tickets": {"draw": DRAW_ID, "ticket_count": 3}})),
        (4, json!({"buy_tickets": {"draw": DRAW_ID, "ticket_count": 2}})),
    ];
    let transactions = operations.map(|(sender, operation)| {
        let (sender, operation) = (AccountId(sender), serde_json::from_value(operation).unwrap());
        let body = TransactionBody::new(sender, EXPIRY, 0, Amount(10_000), operation);
        Transaction::new(body, Ed25519Signature([0; 64]))
    });
    chain.produce_block(&transactions);
    chain.rotate_groups(GROUP_COUNT.into());
    chain.produce_block(&[]);
    let ids = transactions.map(|transaction| transaction.body.compute_id(&chain.chain_id));
    (chain, ids.into())
}

/// The draw's proof covers genesis, a key path, a state, a record, a beacon and a ticket list.
fn describe_draw_case(chain: &MockChain) -> Value {
    let (state, beacon) = (chain.get_state(), &chain.beacons[2]);
    let purchases = chain.get_purchases(DRAW_ID);
    let certify_state = |start_height| Certification {
        key_path: chain.find_key_path(start_height, state.certificate.group_id).unwrap(),
        state,
    };
    let proof = DrawProof {
        version: DrawProof::VERSION,
        chain_id: chain.chain_id,
        draw_id: DRAW_ID,
        winners: select_winners(&beacon.randomness, DRAW_ID, &purchases, 2),
        genesis: chain.genesis.clone(),
        anchor: Some(DrawAnchor {
            successor: None,
            history_root: state.summary.history,
            draw: chain.prove_finished_draw(DRAW_ID, None).unwrap(),
            beacon: Some(BeaconProof {
                history: chain.prove_history(Height(2), None).unwrap(),
                headers: Vec::new(),
            }),
            certification: Some(certify_state(Height(0))),
        }),
        closed_anchor: None,
        version1_draw: None,
        beacon: beacon.clone(),
        purchases,
    };
    let other_group = GroupId(beacon.group_id.0 % u32::from(GROUP_COUNT) + 1);
    let (checkpoint, CertifiedState { certificate, summary }) =
        (chain.get_checkpoint(), chain.states[0]);
    let early_checkpoint =
        Checkpoint::from_state(&chain.chain_id, &certificate.statement, &summary);
    let foreign_checkpoint =
        Checkpoint::from_state(&ChainId([7; 32]), &state.certificate.statement, &state.summary);
    let expiry_ms = TIME_MS + chain.genesis.get_max_key_age_ms();
    let mut false_group_patch = describe_relaunched_draw(&proof, true, None);
    false_group_patch["/proof"]["beacon"]["group_id"] = json!(GROUP_COUNT);
    let closed_patch = describe_closed_draw(chain, &proof);
    let modify_closed = |pointer: &str, value: Value| {
        let mut patch = closed_patch.clone();
        *patch["/proof"].pointer_mut(pointer).unwrap() = value;
        patch
    };
    let variants = json!({
        "closed record": closed_patch,
        "closed record without a key path": modify_closed("/closed_anchor/key_path", Value::Null),
        "closed record with a false creator": modify_closed("/closed_anchor/record/leaf/0/creator", json!(99)),
        "closed record with another state's certificate": modify_closed("/closed_anchor/state/certificate", json!(state.certificate)),
        "closed record with omitted winners": modify_closed("/winners", json!([])),
        "closed record beside an anchor": modify_closed("/anchor", json!(proof.anchor)),
        "beacon of an unselected group": {
            "/proof/beacon": chain.sign_beacon(beacon.height, Some(other_group)),
        },
        "beacon of another height": {"/proof/beacon": chain.beacons[3]},
        "state of a retired group": {
            "/proof/anchor/certification/state": chain.sign_state(state, GroupId(0)),
        },
        "missing steps": {"/proof/anchor/certification/key_path/steps": []},
        "truncated ticket list": {"/proof/purchases": [[2, 1], [3, 3]]},
        "omitted winners": {"/proof/winners": []},
        "omitted proof of the beacon": {"/proof/anchor/beacon": null},
        "missing steps beside a checkpoint of the root": {
            "/proof/anchor/certification/key_path/steps": [], "/checkpoint": checkpoint,
        },
        "closed at a relaunch": describe_relaunched_draw(&proof, false, None),
        "closing block before a relaunch":
            describe_relaunched_draw(&proof, false, proof.anchor.clone().unwrap().beacon),
        "decided before a relaunch": describe_relaunched_draw(&proof, true, None),
        "closing block beside a beacon of the previous chain":
            describe_relaunched_draw(&proof, true, proof.anchor.clone().unwrap().beacon),
        "false group in a beacon of the previous chain": false_group_patch,
        "no anchor": {"/proof/anchor": null},
        "no certification": {"/proof/anchor/certification": null},
        "last millisecond of genesis": {"/now_ms": expiry_ms},
        "expired genesis": {"/now_ms": expiry_ms + 1},
        "expired checkpoint of the root": {"/now_ms": expiry_ms + 1, "/checkpoint": checkpoint},
        "checkpoint of another chain": {"/now_ms": expiry_ms + 1, "/checkpoint": foreign_checkpoint},
        "path from a trusted checkpoint": {
            "/proof/anchor/certification": certify_state(Height(1)), "/checkpoint": early_checkpoint,
        },
        "path from an unknown checkpoint": {"/proof/anchor/certification": certify_state(Height(1))},
    });
    let input =
        json!({"chain_id": chain.chain_id, "checkpoint": null, "now_ms": TIME_MS, "proof": proof});
    describe_case(input, variants, |DrawInput { chain_id, checkpoint, now_ms, proof }| {
        proof.verify_offline(chain_id, checkpoint, now_ms, &|_| {})
    })
}

pub fn describe_case<I: DeserializeOwned, T>(
    input: Value,
    patches: Value,
    verify: impl Fn(I) -> Result<T, VerificationError>,
) -> Value {
    let get_verdict = |patch: &Value| {
        let mut input = input.clone();
        for (pointer, value) in patch.as_object().unwrap() {
            *input.pointer_mut(pointer).unwrap() = value.clone();
        }
        match serde_json::from_value(input).map(&verify) {
            Ok(Ok(_)) => "valid".to_owned(),
            Ok(Err(error)) => get_error_code(&error),
            Err(_) => "invalid_format".to_owned(),
        }
    };
    assert_eq!(get_verdict(&json!({})), "valid");
    let mutations: Map<_, _> = (list_mutations(String::new(), &input).into_iter())
        .map(|(pointer, value)| (pointer.clone(), get_verdict(&json!({pointer: value})).into()))
        .collect();
    let variants: Map<_, _> = (patches.as_object().unwrap().iter())
        .map(|(name, patch)| (name.clone(), json!({"patch": patch, "verdict": get_verdict(patch)})))
        .collect();
    json!({"input": input, "mutations": mutations, "variants": variants})
}

/// Returns the pointer and the mutated value of each number and string below `pointer`.
fn list_mutations(pointer: String, value: &Value) -> Vec<(String, Value)> {
    let children: Vec<(String, &Value)> = match value {
        Value::Array(list) => (0..).map(|index: usize| index.to_string()).zip(list).collect(),
        Value::Object(map) => map.keys().cloned().zip(map.values()).collect(),
        _ => return Vec::from_iter(mutate_scalar(value).map(|value| (pointer, value))),
    };
    (children.into_iter())
        .flat_map(|(key, child)| list_mutations(format!("{pointer}/{key}"), child))
        .collect()
}

/// Toggles the lowest bit of a number. Replaces the last character of a string by `0`, or by `1`
/// if it is `0`.
fn mutate_scalar(value: &Value) -> Option<Value> {
    if let Some(number) = value.as_u64() {
        return Some((number ^ 1).into());
    }
    let mut text = value.as_str()?.to_owned();
    let replacement = if text.pop() == Some('0') { '1' } else { '0' };
    Some(format!("{text}{replacement}").into())
}

/// Returns the name of the innermost variant of `error`, in snake case.
fn get_error_code(error: &VerificationError) -> String {
    let description = format!("{error:?}");
    let name =
        description.trim_start_matches("Trust(").chars().take_while(char::is_ascii_alphabetic);
    let code: String =
        name.flat_map(|c| c.is_uppercase().then_some('_').into_iter().chain([c])).collect();
    code[1..].to_lowercase()
}

/// Returns the patch that replaces `proof` by one with a certified state in which its draw is closed.
fn describe_closed_draw(chain: &MockChain, proof: &DrawProof) -> Value {
    let DrawAnchor { draw, beacon, certification, .. } = proof.anchor.clone().unwrap();
    let Certification { key_path, mut state } = certification.unwrap();
    let status = DrawStatus::Closed { closing_height: Height(2) };
    let leaf = vec![Draw { status, status_height: Height(2), ..draw.record.leaf.draw }];
    let record = LeafProof { leaf, path: draw.record.path };
    state.summary.ledger.draws.hash = hash_leaf_value(&record.leaf);
    state.certificate.statement.state_root = state.summary.compute_root();
    let state = chain.sign_state(state, state.certificate.group_id);
    let closed_anchor =
        Some(Box::new(ClosedDrawAnchor { state, record, beacon, key_path: Some(key_path) }));
    json!({
        "/proof": DrawProof { anchor: None, closed_anchor, ..proof.clone() },
        "/checkpoint": chain.get_checkpoint(),
    })
}

/// Returns the patch that replaces `proof` by that of a draw that was closed at a relaunch.
fn describe_relaunched_draw(
    proof: &DrawProof,
    is_beacon_published: bool,
    beacon_proof: Option<BeaconProof>,
) -> Value {
    let chain = create_relaunched_chain(TIME_MS, is_beacon_published);
    let chain = chain.lock();
    let draw = chain.ledger.get_draw(DRAW_ID).unwrap();
    let beacon = draw.get_previous_beacon().map_or(&chain.beacons[0], |previous| &previous.beacon);
    let (beacon, purchases) = (beacon.clone(), chain.get_purchases(DRAW_ID));
    let anchor = DrawAnchor {
        successor: None,
        history_root: chain.get_state().summary.history,
        draw: chain.prove_finished_draw(DRAW_ID, None).unwrap(),
        beacon: beacon_proof,
        certification: None,
    };
    let winners = select_winners(&beacon.randomness, DRAW_ID, &purchases, 3);
    assert_eq!(proof.chain_id, chain.chain_id);
    json!({
        "/proof": DrawProof { anchor: Some(anchor), beacon, purchases, winners, ..proof.clone() },
        "/checkpoint": chain.get_checkpoint(),
    })
}
