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
