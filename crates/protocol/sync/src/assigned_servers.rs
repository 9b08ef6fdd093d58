//! Assigns each identity key a few validators that reserve a share of their rate for it.
//!
//! A server cannot tell a correct requester from thousands of faulty ones, and an equal share is
//! useless. Each key therefore has a large share at a few servers. Both sides compute them without
//! the same validator set, and the requester need not know its own ID.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::ValidatorId;
use dervanta_types::encoding::hash_value;

/// The expected number of assigned servers. It nearly always covers the sample of a survey.
const ASSIGNED_SERVER_COUNT: u128 = 32;

fn compute_distance(key: &Ed25519PublicKey, server: ValidatorId) -> u64 {
    let hash = hash_value("dervanta/assigned-server", &(key, server));
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// Returns whether `server`, in a set of `validator_count`, reserves a share for `key`.
pub(crate) fn is_assigned(
    key: &Ed25519PublicKey,
    server: ValidatorId,
    validator_count: usize,
) -> bool {
    u128::from(compute_distance(key, server)) * (validator_count as u128)
        < ASSIGNED_SERVER_COUNT << 64
}

/// Returns the `count` of `peers` that are most likely to reserve a share for `key`.
pub(crate) fn select_assigned_servers(
    key: &Ed25519PublicKey,
    mut peers: Vec<ValidatorId>,
    count: usize,
) -> Vec<ValidatorId> {
    peers.sort_by_cached_key(|&peer| compute_distance(key, peer));
    peers.truncate(count);
    peers
}
