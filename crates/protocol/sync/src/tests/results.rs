//! The repair of block results.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use dervanta_crypto::Hash;
use dervanta_types::{Height, ValidatorId};

use crate::environment::{Effect, Environment};
use crate::message::SyncRequest;
use crate::results_repair::{RESULTS_CHUNK_BYTES, ResultsDigest, ResultsRepair};

/// Peer 0 is correct. The others send a false record, a short one, a long one, a refusal or nothing.
#[test]
fn stores_only_the_true_record_among_faulty_peers() {
    let size_bytes = 2 * RESULTS_CHUNK_BYTES + 5;
    let records =
        [vec![1; size_bytes], vec![2; size_bytes], vec![1; 9], vec![1; size_bytes + 1], Vec::new()];
    let digest = ResultsDigest::from_record(Height(7), &records[0]);
    let mut asked_peers = BTreeSet::new();
    for seed in 0..10 {
        let (mut env, mut repair) = (Environment::new(Hash([seed; 32])), ResultsRepair::default());
        env.validators = (0..6).map(ValidatorId).collect();
        let (height, record) = loop {
            assert!(env.now < Duration::from_secs(120), "seed {seed} repairs nothing");
            env.now += Duration::from_millis(100);
            repair.request_results(&mut env, &[digest]);
            match env.effects.pop() {
                Some(Effect::SendRequest(peer, SyncRequest::ResultsChunk(id))) => {
                    asked_peers.insert(peer);
                    // An unsolicited refusal must not end the download.
                    repair.handle_chunk(&mut env, ValidatorId(9), id, None);
                    if let Some(record) = records.get(peer.to_index()) {
                        let chunk = record.chunks(RESULTS_CHUNK_BYTES).nth(id.index);
                        repair.handle_chunk(&mut env, peer, id, chunk.map(Bytes::copy_from_slice));
                    }
                }
                Some(Effect::RepairResults(height, record)) => break (height, record),
                effect => assert!(effect.is_none(), "{effect:?}"),
            }
        };
        assert!(height == Height(7) && record == records[0], "seed {seed}");
    }
    assert_eq!(asked_peers.len(), 6);
}

/// Peer 0 has only heights 5 to 7. The others send a false record, an oversized one or nothing.
#[test]
fn imports_records_of_unknown_size_among_faulty_peers() {
    let max_bytes = 2 * RESULTS_CHUNK_BYTES + 9;
    for size_bytes in [9, RESULTS_CHUNK_BYTES, max_bytes] {
        let records = [vec![1; size_bytes], vec![2; size_bytes], vec![1; max_bytes + 1]];
        let (mut env, mut repair) = (Environment::new(Hash::ZERO), ResultsRepair::default());
        env.validators = (0..4).map(ValidatorId).collect();
        let mut missing_heights = Vec::from_iter(3..=9);
        while missing_heights != [3, 4, 8, 9] {
            assert!(env.now < Duration::from_secs(1800), "{missing_heights:?} are missing");
            env.now += Duration::from_millis(100);
            let runs = missing_heights.chunk_by(|left, right| left + 1 == *right);
            let runs = Vec::from_iter(runs.map(|run| run[0]..=run[run.len() - 1]));
            repair.request_import(&mut env, &runs, |_| Some(max_bytes));
            match env.effects.pop() {
                Some(Effect::SendRequest(peer, SyncRequest::ResultsChunk(id))) => {
                    let Some(record) = records.get(peer.to_index()) else { continue };
                    let chunk = (record.chunks(RESULTS_CHUNK_BYTES).nth(id.index))
                        .filter(|_| peer.0 > 0 || (5..=7).contains(&id.height.0));
                    repair.handle_chunk(&mut env, peer, id, chunk.map(Bytes::copy_from_slice));
                }
                Some(Effect::RepairResults(height, record)) => {
                    assert!(record.len() <= max_bytes);
                    missing_heights.retain(|&missing| missing != height.0 || record != records[0]);
                }
                effect => assert!(effect.is_none(), "{effect:?}"),
            }
        }
    }
}
