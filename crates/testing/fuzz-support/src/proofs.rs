//! The light client's verifier. Whatever it accepts must be true of the fixture.

use dervanta_client::VerificationError;
use dervanta_types::api::BeaconResponse;
use dervanta_types::encoding::{Versioned, encode_versioned};
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use super::Target;
use super::decoders::decode_and_reencode;
use super::fixture::{ACCOUNT_COUNT, FIXTURE};

/// A node's answer with its proof.
pub const PROOF: Target = Target {
    name: "proof",
    check_input: |input| {
        decode_and_reencode(input).is_some_and(|claim| verify_claim(claim).is_ok())
    },
    create_seeds,
};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Claim {
    State(Box<CertifiedState>),
    Beacon(BeaconResponse),
    Account(AccountId, RecordProof<Account>),
    Item(ItemId, RecordProof<Item>),
    Draw(DrawId, RecordProof<Draw>, Vec<Purchase>),
    Receipt(TransactionId, ReceiptProof),
    Expiry(TransactionId, Height, ExpiryProof),
}

impl Versioned for Claim {
    const FORMAT_VERSION: u8 = 1;
}

fn verify_claim(claim: Claim) -> Result<(), VerificationError> {
    let (verifier, ledger, results) = (&FIXTURE.verifier, &FIXTURE.ledger, &FIXTURE.block.results);
    let state = verifier.verify_state(&FIXTURE.state).expect("the fixture's state is certified");
    match claim {
        Claim::State(claimed) => {
            verifier.verify_state(&claimed)?;
            assert_eq!(*claimed, FIXTURE.state);
        }
        Claim::Beacon(beacon) => {
            assert_eq!(
                *verifier.verify_beacon(&state, beacon.height, &beacon, None)?,
                FIXTURE.beacon
            );
        }
        Claim::Account(id, proof) => {
            assert_eq!(Some(verifier.verify_record(&state, id.0, &proof)?), ledger.get_account(id));
        }
        Claim::Item(id, proof) => {
            assert_eq!(Some(verifier.verify_record(&state, id.0, &proof)?), ledger.get_item(id));
        }
        Claim::Draw(id, proof, purchases) => {
            let draw = verifier.verify_record(&state, id.0, &proof)?;
            assert_eq!(Some(&draw), ledger.get_draw(id).as_ref());
            verifier.verify_tickets(&draw, &purchases, &|_| ())?;
            assert_eq!(Some(purchases), ledger.get_purchases(id));
        }
        Claim::Receipt(transaction_id, proof) => {
            let (height, outcome) = verifier.verify_receipt(&state, &transaction_id, &proof)?;
            assert_eq!(height, results.height);
            assert!(results.receipts.contains(&Receipt {
                transaction_id,
                outcome,
                ..proof.receipt.leaf
            }));
        }
        Claim::Expiry(id, expiry, proof) => {
            verifier.verify_expiry(&state, &id, expiry, &proof)?;
            assert_eq!(expiry, results.height);
            assert!(
                !results.retired_ids.iter_ids().any(|other| other == id),
                "included transaction {id} has expired"
            );
        }
    }
    Ok(())
}

fn create_seeds() -> Vec<Vec<u8>> {
    const EXISTS: &str = "the fixture holds the record";
    let ledger = &FIXTURE.ledger;
    let (account, item, draw) = (AccountId(ACCOUNT_COUNT - 1), ItemId(1), DrawId(0));
    let purchases = ledger.get_purchases(draw).expect(EXISTS);
    let receipt_proof = FIXTURE.prove_receipt(3);
    let (expired_id, expiry_proof) = FIXTURE.prove_expiry();
    let claims = [
        Claim::State(Box::new(FIXTURE.state)),
        Claim::Beacon(FIXTURE.beacon.clone()),
        Claim::Account(account, ledger.prove_account(account).expect(EXISTS)),
        Claim::Item(item, ledger.prove_item(item).expect(EXISTS)),
        Claim::Draw(draw, ledger.prove_draw(draw).expect(EXISTS), purchases),
        Claim::Receipt(receipt_proof.receipt.leaf.transaction_id, receipt_proof),
        Claim::Expiry(expired_id, Height(1), expiry_proof),
    ];
    claims.iter().map(encode_versioned).collect()
}
