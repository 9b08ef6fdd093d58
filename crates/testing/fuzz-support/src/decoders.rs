//! Targets that decode one value, and run the first code that consumes it.

use std::fmt::Debug;
use std::sync::LazyLock;

use dervanta_consensus::{SafetyRecord, SafetyState};
use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{
    self, Complaint, ComplaintVerdict, Dealing, DecodedDealing, DecryptionKey,
};
use dervanta_ledger::Ledger;
use dervanta_node::PeerMessage;
use dervanta_types::api::*;
use dervanta_types::encoding::{Versioned, decode_versioned, encode, encode_versioned};
use dervanta_types::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Target;
use super::fixture::{FIXTURE, execute_next_block};
use super::replica::RECORDING;

/// An input whose parts have no common format in the product.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Composite<T>(T);

impl<T> Versioned for Composite<T> {
    const FORMAT_VERSION: u8 = 1;
}

/// Decodes `input`, and checks that the canonical encoding is no longer and decodes the same.
pub(super) fn decode_and_reencode<T>(input: &[u8]) -> Option<T>
where
    T: Versioned + Serialize + DeserializeOwned + Debug,
{
    let value: T = decode_versioned(input).ok()?;
    let canonical = encode_versioned(&value);
    assert!(canonical.len() <= input.len(), "the canonical encoding of {value:?} is longer");
    assert_eq!(decode_versioned(&canonical).map(|copy: T| encode_versioned(&copy)), Ok(canonical));
    Some(value)
}

/// A peer's message.
pub const MESSAGE: Target = Target {
    name: "message",
    check_input: |input| decode_and_reencode::<PeerMessage>(input).is_some(),
    create_seeds: || RECORDING.messages.iter().map(encode_versioned).collect(),
};

/// A block from a peer or from the API.
pub const FINAL_BLOCK: Target = Target {
    name: "final_block",
    check_input: |input| {
        decode_and_reencode(input).is_some_and(|FinalBlock { block, certificate }| {
            certificate.vote.kind == VoteKind::Commit(block.header.compute_id())
                && block.is_body_consistent()
        })
    },
    create_seeds: || RECORDING.final_blocks.iter().map(encode_versioned).collect(),
};

/// A list of safety records, which is replayed and compacted.
pub const SAFETY_RECORD: Target = Target {
    name: "safety_record",
    check_input: |input| {
        let Some(Composite::<Vec<SafetyRecord>>(records)) = decode_and_reencode(input) else {
            return false;
        };
        let state = SafetyState::from_records(records);
        let compacted = SafetyState::from_records(state.to_records());
        assert!(compacted.get_signed_height() >= state.get_signed_height());
        assert_eq!(compacted.is_incomplete(), state.is_incomplete());
        true
    },
    create_seeds: || {
        RECORDING.safety_logs.iter().map(|records| encode_versioned(&Composite(records))).collect()
    },
};

/// A client's transaction, which is executed whatever its signature.
pub const TRANSACTION: Target = Target {
    name: "transaction",
    check_input: |input| {
        let Ok(transaction) = Transaction::from_bytes(input) else { return false };
        let canonical = encode(&transaction);
        assert!(
            canonical.len() <= input.len() && canonical.len() == transaction.body.get_signed_size()
        );
        assert_eq!(Transaction::from_bytes(&canonical).as_ref(), Ok(&transaction));
        if transaction.body.check_form().is_err() {
            return false;
        }
        assert!(canonical.len() <= MAX_TRANSACTION_BYTES);
        let mut ledger = FIXTURE.ledger.clone();
        execute_next_block(&mut ledger, ChainId([0; 32]), &[transaction]);
        assert_eq!(ledger.compute_total_coins(), FIXTURE.ledger.compute_total_coins());
        assert_snapshot_round_trip(&ledger);
        true
    },
    create_seeds: || FIXTURE.transactions.iter().map(encode).collect(),
};

/// A ledger snapshot from a peer.
pub const SNAPSHOT: Target = Target {
    name: "snapshot",
    check_input: |input| {
        Ledger::read_snapshot(input, &FIXTURE.ledger.get_summary(), &FIXTURE.ledger.list_roots())
            .inspect(assert_snapshot_round_trip)
            .is_ok()
    },
    create_seeds: || vec![encode_snapshot(&FIXTURE.ledger)],
};

fn encode_snapshot(ledger: &Ledger) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.write_snapshot(&mut bytes).expect("a write to a vector succeeds");
    bytes
}

fn assert_snapshot_round_trip(ledger: &Ledger) {
    let loaded = Ledger::read_snapshot(
        &*encode_snapshot(ledger),
        &ledger.get_summary(),
        &ledger.list_roots(),
    )
    .expect("the state is valid");
    assert_eq!(loaded.get_summary(), ledger.get_summary());
}

const DKG: dkg::DkgParameters =
    dkg::DkgParameters { context: Hash::ZERO, member_count: 3, threshold: 2 };
static MEMBER_KEY: LazyLock<DecryptionKey> = LazyLock::new(|| DecryptionKey::from_seed(&[4; 32]));

/// A DKG dealing with a complaint against it. No complaint is upheld against a valid share, and
/// the member's own complaint is upheld against any other.
pub const DEALING: Target = Target {
    name: "dealing",
    check_input: |input| {
        let Some(Composite::<(Dealing, Complaint)>((dealing, complaint))) =
            decode_and_reencode(input)
        else {
            return false;
        };
        let get_verdict = |complaint: Complaint| {
            complaint.judge(&DKG, &dealing, 0, &MEMBER_KEY.get_encryption_key())
        };
        let dealer_index = complaint.dealer_index;
        let is_share_valid = DecodedDealing::decode(&DKG, dealer_index, &dealing)
            .is_ok_and(|decoded| decoded.verify_share(0, &MEMBER_KEY));
        let is_upheld = get_verdict(complaint) == ComplaintVerdict::BadDealing;
        assert!(!(is_upheld && is_share_valid), "a complaint against a valid share is upheld");
        if let Ok(complaint) = Complaint::create(&DKG, dealer_index, &dealing, 0, &MEMBER_KEY) {
            assert_eq!(get_verdict(complaint) == ComplaintVerdict::FalseComplaint, is_share_valid);
        }
        is_share_valid
    },
    create_seeds: || {
        let member_keys = [MEMBER_KEY.get_encryption_key(); DKG.member_count as usize];
        let dealing = Dealing::create(&DKG, 0, &member_keys, &[5; 32]).expect("DKG is valid");
        let complaint = Complaint::create(&DKG, 0, &dealing, 0, &MEMBER_KEY);
        vec![encode_versioned(&Composite((dealing, complaint.expect("the dealing is valid"))))]
    },
};

/// A JSON body, which is parsed as every request and response type.
pub const API_JSON: Target = Target {
    name: "api_json",
    check_input: |input| JSON_CHECKS.map(|check_json| check_json(input)).contains(&true),
    create_seeds: create_json_seeds,
};

const JSON_CHECKS: [fn(&[u8]) -> bool; 15] = [
    check_json::<SubmitRequest>,
    check_json::<ReceiptsRequest>,
    check_json::<ApiError>,
    check_json::<BeaconResponse>,
    check_json::<BlockResponse>,
    check_json::<GenesisHeader>,
    check_json::<ReceiptsResponse>,
    check_json::<RecordResponse<Account>>,
    check_json::<RecordResponse<Draw>>,
    check_json::<RecordResponse<Item>>,
    check_json::<StateResponse>,
    check_json::<StatusResponse>,
    check_json::<SubmitResponse>,
    check_json::<TicketPage>,
    check_json::<WinnersResponse>,
];

fn check_json<T: Serialize + DeserializeOwned + PartialEq + Debug>(input: &[u8]) -> bool {
    let Ok(value) = serde_json::from_slice::<T>(input) else { return false };
    assert_eq!(serde_json::from_slice::<T>(&encode_json(&value)).ok(), Some(value));
    true
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every API type has a JSON encoding")
}

fn create_json_seeds() -> Vec<Vec<u8>> {
    let (height, state, ledger) = (Height(1), FIXTURE.state, &FIXTURE.ledger);
    let (id, expiry_proof) = FIXTURE.prove_expiry();
    let result = ReceiptResult {
        absence_proof: None,
        id,
        status: TransactionStatus::Applied,
        receipt_proof: Some(FIXTURE.prove_receipt(0)),
        expiry_proof: Some(expiry_proof),
        cause: None,
    };
    let transactions = FIXTURE.transactions[..2].iter().map(EncodedTransaction::from).collect();
    let queries = vec![ReceiptQuery { id, expiry: Some(height) }];
    let draw = ledger.get_draw(DrawId(0)).expect("block 1 creates the draw");
    let proof = ledger.prove_draw(DrawId(0)).map(|record| ProvenRecord { state, record });
    vec![
        encode_json(&SubmitRequest { transactions }),
        encode_json(&ReceiptsRequest { queries, wait_ms: MAX_WAIT_MS }),
        encode_json(&ReceiptsResponse { height, state: Some(state), results: vec![result] }),
        encode_json(&RecordResponse { height, record: draw, proof }),
        encode_json(&FIXTURE.beacon),
        encode_json(FIXTURE.verifier.get_genesis()),
    ]
}
