//! Prints the single-threaded cost of each operation at production sizes.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Instant;

use dervanta_crypto::bls::{KeySet, SecretKey, VerifyingKey, VoteScheme, aggregate_signatures};
use dervanta_crypto::dkg::{CombinedDealing, ComplaintVerdict, DealingBatch, sum_polynomials};
use dervanta_crypto::ed25519::{
    SignedMessage, SigningKey, find_invalid, verify_batch, verify_signature,
};
use dervanta_crypto::threshold::recover_signature;

use common::{MESSAGE, TestGroup, derive_seed};

const RUN_COUNT: usize = 5;

/// Prints the median duration of `operation`, and returns its result.
fn measure_cost<T>(label: &str, operation: impl Fn() -> T) -> T {
    let run_operation = |_| {
        let start_time = Instant::now();
        let result = operation();
        (start_time.elapsed(), result)
    };
    let mut runs: Vec<_> = (0..RUN_COUNT).map(run_operation).collect();
    runs.sort_by_key(|(duration, _)| *duration);
    let (duration, result) = runs.swap_remove(RUN_COUNT / 2);
    println!("{label:<58} {:>9.2} ms", duration.as_secs_f64() * 1e3);
    result
}

fn measure_ed25519() {
    let entries: Vec<_> = (0..3_000)
        .map(|index| SigningKey::from_seed(&derive_seed("account", index)))
        .map(|key| (key.get_public_key(), key.sign(b"test", MESSAGE)))
        .collect();
    measure_cost("Ed25519: 3,000 single checks", || {
        assert!(entries.iter().all(|entry| verify_signature(&entry.0, b"test", MESSAGE, &entry.1)));
    });
    let messages = Vec::from_iter(entries.iter().map(|(public_key, signature)| SignedMessage {
        public_key,
        namespace: b"test",
        payload: MESSAGE,
        signature,
    }));
    for batch_length in [5, 20, 60, 150, 200, 500, 1_500, 3_000] {
        measure_cost(&format!("Ed25519: 3,000 in batches of {batch_length}"), || {
            assert!(messages.chunks(batch_length).all(verify_batch));
        });
    }
    for invalid_count in [0, 1, 3_000] {
        let messages: Vec<_> = (entries.iter().enumerate())
            .map(|(index, (public_key, signature))| {
                let payload = if index < invalid_count { b"other" } else { MESSAGE };
                SignedMessage { public_key, namespace: b"test", payload, signature }
            })
            .collect();
        measure_cost(&format!("Ed25519: find {invalid_count} invalid among 3,000"), || {
            assert_eq!(find_invalid(&messages).len(), invalid_count);
        });
    }
}

fn measure_multisignatures() {
    let keys: Vec<_> =
        (0..10_000).map(|index| SecretKey::from_seed(&derive_seed("voter", index))).collect();
    let public_keys: Vec<_> = keys.iter().map(SecretKey::get_public_key).collect();
    let votes: Vec<_> = keys[..6_667].iter().map(|key| key.sign(MESSAGE)).collect();
    let key = VerifyingKey::decode(&public_keys[0]).unwrap();
    measure_cost("BLS: sign", || keys[0].sign(MESSAGE));
    measure_cost("BLS: verify", || assert!(key.verify(MESSAGE, &votes[0])));
    let key_set =
        measure_cost("BLS: decode 10,000 keys", || KeySet::decode_trusted(&public_keys).unwrap());
    let aggregate = aggregate_signatures(&votes).unwrap();
    let signer_indices: Vec<_> = (0..votes.len()).collect();
    measure_cost("BLS: verify an aggregate of 6,667 of 10,000", || {
        assert!(key_set.verify_aggregate(VoteScheme::Basic, &signer_indices, MESSAGE, &aggregate));
    });
    let row_indices: Vec<_> = (0..keys.len()).filter(|index| index % 100 < 67).collect();
    let votes: Vec<_> = row_indices.iter().map(|&index| keys[index].sign(MESSAGE)).collect();
    let aggregate = aggregate_signatures(&votes).unwrap();
    measure_cost("BLS: verify an aggregate of 67 whole rows of 100", || {
        assert!(key_set.verify_aggregate(VoteScheme::Basic, &row_indices, MESSAGE, &aggregate));
    });
}

fn measure_dkg() {
    let group = TestGroup::new(400, 201);
    let (parameters, dealings) = (&group.parameters, group.create_dealings(128));
    // Evaluation point 383 has the most set bits of the longest points, so it is the slowest.
    let (member_index, key) = (382, &group.decryption_keys[382]);
    measure_cost("DKG: create a dealing", || group.create_dealing(0));
    measure_cost("DKG: public check of a dealing", || {
        dealings[0].verify_public(parameters, 0).unwrap();
    });
    let complaint = group.create_complaint(&dealings[0], member_index);
    measure_cost("DKG: judge a complaint", || {
        let verdict = group.evaluate_complaint(&complaint, &dealings[0], member_index);
        assert_eq!(verdict, ComplaintVerdict::FalseComplaint);
    });
    let decoded = measure_cost("DKG: decode 128 dealings", || group.decode_dealings(&dealings));
    measure_cost("DKG: check 128 shares singly", || {
        assert!(decoded.iter().all(|dealing| dealing.verify_share(member_index, key)));
    });
    let batch = measure_cost("DKG: build a batch", || DealingBatch::new(&decoded).unwrap());
    measure_cost("DKG: check 128 shares with the batch", || {
        assert!(batch.find_bad_dealers(member_index, key).is_empty());
    });
    let combined = measure_cost("DKG: combine 128 dealings", || {
        CombinedDealing::combine(parameters, (0..).zip(&dealings)).unwrap()
    });
    measure_cost("DKG: sum 128 polynomials", || sum_polynomials(&decoded).unwrap());
    measure_cost("DKG: recover a secret share", || {
        combined.recover_share(&parameters.context, member_index, key).unwrap()
    });

    let keys = group.combine_dealings(&dealings[..1]);
    let shares = keys.sign_shares(199..400);
    measure_cost("Threshold: recover from 201 shares", || recover_signature(&shares, 201).unwrap());
    measure_cost("Threshold: derive a share key", || keys.polynomial.get_share_key(member_index));
    measure_cost("Threshold: derive all 400 share keys", || keys.polynomial.list_share_keys(400));
}

fn main() {
    measure_ed25519();
    measure_multisignatures();
    measure_dkg();
}
