//! The keys of the genesis accounts, which one public seed determines.

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::scalar::clamp_integer;
use dervanta_crypto::{Ed25519PublicKey, Hash, hash_parts};
use dervanta_types::AccountId;
use rayon::prelude::*;
use sha2::{Digest, Sha512};

/// Bits of the scalar for each table lookup. The table takes 4 MiB.
const WINDOW_BIT_COUNT: usize = 10;
/// Number of points that share one field inversion.
const CHUNK_LENGTH: usize = 4096;

/// Returns the Ed25519 seed of the genesis account `account`.
pub fn derive_account_seed(account_seed: &Hash, account: AccountId) -> [u8; 32] {
    hash_parts("dervanta/devnet-account", &[&account_seed.0, &account.0.to_be_bytes()]).0
}

/// Returns the public keys of the first `account_count` genesis accounts.
///
/// Its table lookups depend on the scalar, so it suits only keys that are no secret.
pub(crate) fn derive_public_keys(account_seed: &Hash, account_count: u32) -> Vec<Ed25519PublicKey> {
    let table = build_table();
    let mut keys = vec![Ed25519PublicKey([0; 32]); account_count as usize];
    keys.par_chunks_mut(CHUNK_LENGTH).enumerate().for_each(|(chunk_index, keys)| {
        let scalars: Vec<_> = (chunk_index * CHUNK_LENGTH..)
            .take(keys.len())
            .map(|index| expand_seed(&derive_account_seed(account_seed, AccountId(index as u32))))
            .collect();
        let mut points = vec![EdwardsPoint::default(); keys.len()];
        // One window at a time keeps its multiples in the cache.
        for (window_index, multiples) in table.iter().enumerate() {
            for (point, scalar) in points.iter_mut().zip(&scalars) {
                *point += multiples[get_window(scalar, window_index)];
            }
        }
        for (key, point) in keys.iter_mut().zip(EdwardsPoint::compress_batch_alloc(&points)) {
            key.0 = point.0;
        }
    });
    keys
}

/// Returns, for each window, every value of it times the window's multiple of the base point.
fn build_table() -> Vec<Vec<EdwardsPoint>> {
    let mut base = ED25519_BASEPOINT_POINT;
    let build_row = |_| {
        let sums = std::iter::successors(Some(EdwardsPoint::default()), |sum| Some(sum + base));
        let row: Vec<_> = sums.take(1 << WINDOW_BIT_COUNT).collect();
        base += row[row.len() - 1];
        row
    };
    (0..255_usize.div_ceil(WINDOW_BIT_COUNT)).map(build_row).collect()
}

/// Returns the little-endian secret scalar of RFC 8032.
fn expand_seed(seed: &[u8; 32]) -> [u8; 32] {
    clamp_integer(*Sha512::digest(seed).first_chunk().expect("the digest has 64 bytes"))
}

fn get_window(scalar: &[u8; 32], window_index: usize) -> usize {
    let bit_index = window_index * WINDOW_BIT_COUNT;
    let bytes = scalar[bit_index / 8..].iter().take(3);
    let bits = bytes.rfold(0, |bits, &byte| bits << 8 | usize::from(byte));
    (bits >> (bit_index % 8)) % (1 << WINDOW_BIT_COUNT)
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::ed25519::SigningKey;

    use super::*;

    #[test]
    fn public_keys_equal_those_of_the_signing_keys() {
        let (account_seed, account_count) = (Hash([7; 32]), CHUNK_LENGTH as u32 + 10);
        let seeds = (0..account_count).map(|id| derive_account_seed(&account_seed, AccountId(id)));
        let expected: Vec<_> =
            seeds.map(|seed| SigningKey::from_seed(&seed).get_public_key()).collect();
        assert_eq!(derive_public_keys(&account_seed, account_count), expected);
    }
}
