//! The checks of `Verifier`, without a node.

use dervanta_client::{VerificationError as Error, Verifier};
use dervanta_types::api::BeaconResponse;
use dervanta_types::*;

use crate::mock::*;
use crate::send::TRANSFER;

#[test]
fn rejects_state_with_wrong_summary_or_group() {
    let chain = create_chain(5000);
    let chain = chain.lock();
    let verifier = Verifier::new(chain.genesis.clone());
    let verify_modified = |modify: &dyn Fn(&mut CertifiedState)| {
        let mut state = chain.get_state();
        modify(&mut state);
        verifier.verify_state(&state).err()
    };
    // The valid certificate is cached first, and must not vouch for its variants.
    assert_eq!(verify_modified(&|_| {}), None);
    let error = verify_modified(&|state| state.summary.ledger.account_count = 0);
    assert_eq!(error, Some(TrustError::StateRootMismatch(Height(1)).into()));
    let error = verify_modified(&|state| state.certificate.statement.timestamp_ms += 1);
    assert_eq!(error, Some(TrustError::InvalidCertificate(Height(1)).into()));
    let error = verify_modified(&|state| state.certificate.group_id = GroupId(99));
    assert_eq!(
        error,
        Some(TrustError::UntrustedGroup { group_id: GroupId(99), height: Height(1) }.into())
    );
}

#[test]
fn checks_each_certificate_once_across_threads() {
    let chain = create_chain(5000);
    (0..9).for_each(|_| chain.lock().produce_block(&[]));
    let states = chain.lock().states.clone();
    let verifier = Verifier::new(chain.lock().genesis.clone());
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope
                .spawn(|| assert!(states.iter().all(|state| verifier.verify_state(state).is_ok())));
        }
    });
    assert_eq!(verifier.get_signature_check_count(), 10);
}

#[test]
fn rejects_each_false_beacon_field() {
    let chain = create_chain(5000);
    let mut chain = chain.lock();
    chain.produce_block(&[]);
    let verifier = Verifier::new(chain.genesis.clone());
    let state = verifier.verify_state(&chain.get_state()).unwrap();
    let other_key = derive_group_key(GroupId(99));
    let signature = other_key.sign(b"message");
    let randomness = compute_randomness(&chain.chain_id, Some(&signature));
    for beacon in &chain.beacons {
        let height = beacon.height;
        let history = chain.prove_history(Height(height.0 - 1), None);
        let proof = history.map(|history| BeaconProof { history, headers: Vec::new() });
        assert_eq!(
            *verifier.verify_beacon(&state, height, beacon, proof.as_ref()).unwrap(),
            *beacon
        );
        let group_public_key = other_key.get_public_key();
        for (field, forged) in [
            ("signature", BeaconResponse { signature, randomness, ..beacon.clone() }),
            ("randomness", BeaconResponse { randomness, ..beacon.clone() }),
            ("group_public_key", BeaconResponse { group_public_key, ..beacon.clone() }),
            (
                "previous_signature",
                BeaconResponse { previous_signature: vec![0; 32], ..beacon.clone() },
            ),
        ] {
            let expected_error = Error::InvalidBeacon { height, field };
            assert_eq!(
                verifier.verify_beacon(&state, height, &forged, proof.as_ref()),
                Err(expected_error)
            );
        }
    }
}

/// No choice of valid neighbors excludes an included transaction, and one excludes each other.
#[test]
fn proves_expiry_only_of_transactions_that_were_not_included() {
    let chain = create_chain(5000);
    let mut chain = chain.lock();
    let (chain_id, expiry) = (chain.chain_id, Height(2));
    let mut transactions: Vec<_> = (0..9)
        .map(|salt| TransactionBody::new(AccountId(1), expiry, salt, Amount(10_000), TRANSFER))
        .map(|body| Transaction::new(body, dervanta_crypto::Ed25519Signature([0; 64])))
        .collect();
    transactions.sort_by_key(|transaction| transaction.body.compute_id(&chain_id));
    let ids: Vec<_> = transactions.iter().map(|value| value.body.compute_id(&chain_id)).collect();
    chain.produce_block(&transactions.into_iter().skip(1).step_by(2).collect::<Vec<_>>());
    let verifier = Verifier::new(chain.genesis.clone());
    let state = verifier.verify_state(&chain.get_state()).unwrap();
    let proofs: Vec<_> = ids.iter().map(|id| chain.prove_expiry(id, expiry).unwrap()).collect();

    for (index, id) in ids.iter().enumerate() {
        let is_provable = proofs.iter().any(|lower| {
            proofs.iter().any(|upper| {
                let proof = ExpiryProof { successor: upper.successor.clone(), ..lower.clone() };
                verifier.verify_expiry(&state, id, expiry, &proof).is_ok()
            })
        });
        assert_eq!(is_provable, index % 2 == 0, "index {index}");
    }

    let mut proof = proofs[0].clone();
    proof.successor.as_mut().unwrap().leaf = ids[2];
    let result = verifier.verify_expiry(&state, &ids[1], expiry, &proof);
    assert_eq!(result, Err(Error::InvalidPath("retired ID")));
    proof.successor = None;
    proof.history.leaf.retired_root.leaf_count = 0;
    let result = verifier.verify_expiry(&state, &ids[1], expiry, &proof);
    assert_eq!(result, Err(Error::InvalidPath("history entry")));
}
