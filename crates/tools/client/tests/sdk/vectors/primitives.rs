//! Vectors of hashing, Merkle trees, sampling and BLS signatures.

use dervanta_client::BeaconSampler;
use dervanta_crypto::merkle::{MerkleTree, hash_leaf};
use dervanta_crypto::{BlsPublicKey, BlsSignature, Hash, Sampler, hash_bytes, hash_parts};
use dervanta_types::*;
use serde_json::{Value, json};

use crate::mock::derive_group_key;

const SEED: Hash = Hash([7; 32]);

pub fn list_hashes() -> Value {
    let parts = [vec![], vec![SEED], vec![SEED, Hash::ZERO]];
    Value::from_iter(parts.map(|parts| {
        let bytes: Vec<&[u8]> = parts.iter().map(|part| &part.0[..]).collect();
        let domain = "dervanta/example";
        json!({"domain": domain, "parts": parts, "hash": hash_parts(domain, &bytes)})
    }))
}

/// Leaf `i` holds the one byte `i`.
pub fn list_merkle_trees() -> Value {
    Value::from_iter([1u8, 2, 3, 5, 6].map(|leaf_count| {
        let tree = MerkleTree::from_leaves((0..leaf_count).map(|index| hash_leaf(&[index])));
        let paths: Vec<_> = (0..leaf_count).map(|index| tree.prove_leaf(index.into())).collect();
        json!({"root": tree.get_root(), "paths": paths})
    }))
}

/// The bound `2^63 + 1` rejects about half of the words.
pub fn list_samples() -> Value {
    Value::from_iter([1, 6, u32::MAX.into(), (1 << 63) + 1, u64::MAX].map(|bound: u64| {
        let mut sampler = Sampler::new(SEED);
        let values: Vec<_> = (0..6).map(|_| sampler.sample_below(bound).to_string()).collect();
        json!({"seed": SEED, "bound": bound.to_string(), "values": values})
    }))
}

/// The three choices of a case come from one sampler, in the order `below`, `distinct`, `weighted`.
pub fn list_beacon_samples() -> Value {
    Value::from_iter(["", "box 1", "box 2", "宝箱 🗝"].map(|context| {
        let (mut sampler, weights) =
            (BeaconSampler::from_randomness(&SEED, context), [40, 0, 35, 25]);
        json!({
            "randomness": SEED,
            "context": context,
            "below": {"bound": 1_000_000, "value": sampler.sample_below(1_000_000)},
            "distinct": {"population": 52, "count": 5, "values": sampler.sample_distinct(52, 5)},
            "weighted": {"weights": weights, "index": sampler.sample_weighted(&weights)},
        })
    }))
}

pub fn list_winners() -> Value {
    let cases: [(u64, &[_], usize); 5] = [
        (2, &[(7, 2); 2 * PURCHASES_PER_LEAF + 1], 1),
        (0, &[], 2),
        (1, &[(4, 1), (5, 2)], 5),
        (300, &[(1, 3), (127, 1), (128, 2), (1, 2)], 8),
        (1 << 47, &[(u32::MAX, 1 << 31), (16_384, (1 << 31) - 1)], 4),
    ];
    Value::from_iter(cases.map(|(draw_id, pairs, prize_count)| {
        let purchases: Vec<_> = (pairs.iter())
            .map(|&(buyer, ticket_count)| Purchase { buyer: AccountId(buyer), ticket_count })
            .collect();
        let hash_list = |format: TicketListFormat| format.hash_purchases(purchases.iter().copied());
        json!({
            "randomness": SEED,
            "draw_id": draw_id,
            "purchases": purchases,
            "prize_count": prize_count,
            "ticket_list_hash": hash_list(TicketListFormat::Chain),
            "ticket_list_root": hash_list(TicketListFormat::Tree),
            "winners": select_winners(&SEED, DrawId(draw_id), &purchases, prize_count),
        })
    }))
}

pub fn list_bls_signatures() -> Value {
    const COMPRESSION_FLAG: u8 = 0x80;
    const INFINITY_FLAG: u8 = 0x40;
    const SIGN_FLAG: u8 = 0x20;
    let key = derive_group_key(GroupId(1));
    let (public_key, message) = (key.get_public_key(), hash_bytes(&[b"message"]));
    let signature = key.sign(&message.0);
    let toggle_flag = |mut signature: BlsSignature, flag| {
        signature.0[0] ^= flag;
        signature
    };
    let zero = BlsSignature([0; 48]);
    let identity = toggle_flag(zero, COMPRESSION_FLAG | INFINITY_FLAG);
    let mut identity_key = BlsPublicKey([0; 96]);
    identity_key.0[0] = identity.0[0];
    let cases = [
        ("valid signature", public_key, signature),
        ("signature on another message", public_key, key.sign(b"other")),
        ("negated signature", public_key, toggle_flag(signature, SIGN_FLAG)),
        ("no compression flag", public_key, toggle_flag(signature, COMPRESSION_FLAG)),
        ("infinity flag", public_key, toggle_flag(signature, INFINITY_FLAG)),
        ("point of order 3", public_key, toggle_flag(zero, COMPRESSION_FLAG)),
        ("identity signature and key", identity_key, identity),
    ];
    Value::from_iter(cases.map(|(name, public_key, signature)| {
        let group = GroupKey { group_id: GroupId(1), public_key };
        json!({
            "name": name,
            "public_key": public_key,
            "message": message,
            "signature": signature,
            "is_valid": group.verify_signature(&message, &signature),
        })
    }))
}
