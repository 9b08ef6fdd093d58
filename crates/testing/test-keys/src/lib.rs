//! A signature scheme that costs one multiplication and has the algebra of BLS.
//!
//! It is not cryptography: anybody can derive any key. A simulated node cannot forge a signature
//! only because it is given nothing but the signers of its own validator.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{GroupKeys, GroupSignature, ValidatorKeys, ValidatorSigner, VoteSum};
use dervanta_crypto::bisection::find_invalid_items;
use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash, hash_parts};
use dervanta_lanes::LaneKeys;
use dervanta_types::{PROTOCOL_VERSION, ValidatorId};

// The times of BLS operations, from `journal/roles-at-ten-thousand.md`.
const PAIRING_TIME: Duration = Duration::from_micros(1000);
/// What two checks save by sharing one pairing product.
const PRODUCT_SAVING: Duration = Duration::from_micros(500);
/// For each further sum in one weighted check.
const WEIGHTING_TIME: Duration = Duration::from_micros(200);
const SIGNING_TIME: Duration = Duration::from_micros(200);
const DECOMPRESSION_TIME: Duration = Duration::from_micros(20);
/// For each share, with its decompression.
const INTERPOLATION_TIME: Duration = Duration::from_micros(35);
/// For each share, with its decompression.
const SUBGROUP_CHECK_TIME: Duration = Duration::from_micros(70);
/// For each signer. Most come from the sums of whole rows.
const KEY_SUM_TIME: Duration = Duration::from_nanos(150);

thread_local! {
    static CPU_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static PAIRING_COUNT: Cell<usize> = const { Cell::new(0) };
    static ACCEPTS_FORGERIES: Cell<bool> = const { Cell::new(false) };
}

/// Makes this thread accept any signature whose first byte is even, as that of every valid one is.
/// A fuzzer's mutations then reach the code behind the checks.
pub fn accept_forgeries() {
    ACCEPTS_FORGERIES.set(true);
}

fn is_accepted(signature: &[u8], expected: &[u8]) -> bool {
    signature == expected || (ACCEPTS_FORGERIES.get() && signature[0].is_multiple_of(2))
}

/// Returns the number of vote checks on this thread, each of which would be a pairing with BLS.
pub fn get_pairing_count() -> usize {
    PAIRING_COUNT.get()
}

/// Returns the time that BLS would have needed for this thread's operations since the last call.
pub fn take_cpu_time() -> Duration {
    CPU_TIME.take()
}

fn charge_cpu_time(duration: Duration) {
    CPU_TIME.set(CPU_TIME.get() + duration);
}

/// A secret key.
#[derive(Clone, Copy)]
pub struct Secret(u128);

impl Secret {
    /// Returns the key of the validator `id`.
    pub fn from_validator(id: ValidatorId) -> Self {
        Self::derive_key("validator", id.0.into())
    }

    /// Returns the key that cancels this one in a sum.
    #[must_use]
    pub fn negate_key(self) -> Self {
        Self(self.0.wrapping_neg())
    }

    fn derive_key(domain: &'static str, seed: u128) -> Self {
        Self(read_tag(&hash_parts(domain, &[&seed.to_le_bytes()]).0) << 1)
    }

    /// Linear in the key, so a sum of signatures verifies under exactly the sum of its keys. The
    /// multiplier is odd and therefore invertible.
    fn compute_tag(self, message: &Hash) -> u128 {
        self.0.wrapping_mul(read_tag(&message.0) | 1)
    }
}

impl ValidatorSigner for Secret {
    fn sign_vote(&self, _parent_version: u32, message: &Hash) -> BlsSignature {
        charge_cpu_time(SIGNING_TIME);
        encode_signature(self.compute_tag(message), &Hash::ZERO)
    }

    fn sign_identity(&self, namespace: &[u8], payload: &[u8]) -> Ed25519Signature {
        let digest = hash_parts("identity", &[&self.0.to_le_bytes(), namespace, payload]);
        Ed25519Signature(std::array::from_fn(|index| digest.0[index % 32] & !1))
    }
}

fn read_tag(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*bytes.first_chunk().expect("hashes and signatures exceed 16 bytes"))
}

fn encode_signature(tag: u128, suffix: &Hash) -> BlsSignature {
    let mut bytes = [0; 48];
    bytes[..16].copy_from_slice(&tag.to_le_bytes());
    bytes[16..].copy_from_slice(&suffix.0);
    BlsSignature(bytes)
}

fn read_suffix(signature: &BlsSignature) -> Hash {
    Hash(*signature.0.last_chunk().expect("a signature has 48 bytes"))
}

/// The keys of a validator set, by position.
pub struct SetKeys(pub Vec<Secret>);

impl SetKeys {
    /// Returns the keys of `ids`, which are in position order.
    pub fn from_validators(ids: &[ValidatorId]) -> Self {
        Self(ids.iter().copied().map(Secret::from_validator).collect())
    }

    /// Returns the sum of the votes of `positions` on `message`. Positions out of range add nothing.
    pub fn sign_votes(
        &self,
        positions: impl IntoIterator<Item = usize>,
        message: &Hash,
    ) -> BlsSignature {
        let keys = positions.into_iter().filter_map(|position| Some(self.0.get(position)?.0));
        Secret(keys.fold(0, u128::wrapping_add)).sign_vote(PROTOCOL_VERSION, message)
    }
}

impl ValidatorKeys for SetKeys {
    fn verify_identity(
        &self,
        position: usize,
        namespace: &[u8],
        payload: &[u8],
        signature: &Ed25519Signature,
    ) -> bool {
        is_accepted(&signature.0, &self.0[position].sign_identity(namespace, payload).0)
    }

    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        charge_cpu_time(DECOMPRESSION_TIME * signatures.len() as u32);
        let is_well_formed = signatures.iter().all(|term| read_suffix(term) == Hash::ZERO);
        let sum = signatures.iter().map(|term| read_tag(&term.0)).reduce(u128::wrapping_add);
        sum.filter(|_| is_well_formed).map(|sum| encode_signature(sum, &Hash::ZERO))
    }

    fn verify_votes(&self, positions: &[usize], message: &Hash, signature: &BlsSignature) -> bool {
        let sum = positions.iter().map(|&position| self.0[position].0).reduce(u128::wrapping_add);
        PAIRING_COUNT.set(PAIRING_COUNT.get() + 1);
        charge_cpu_time(PAIRING_TIME + KEY_SUM_TIME * positions.len() as u32);
        // BLS rejects the identity.
        sum.is_some_and(|sum| {
            sum != 0
                && is_accepted(
                    &signature.0,
                    &encode_signature(Secret(sum).compute_tag(message), &Hash::ZERO).0,
                )
        })
    }

    fn verify_each_sum(&self, sums: &[VoteSum], message: &Hash) -> bool {
        let verdicts = sums.iter().map(|sum| self.verify_votes(&sum.0, message, &sum.1));
        let invalid_count = verdicts.filter(|is_valid| !is_valid).count();
        let further_count = sums.len().saturating_sub(1) as u32;
        PAIRING_COUNT.set(PAIRING_COUNT.get() - further_count as usize);
        CPU_TIME.set(CPU_TIME.get() - (PAIRING_TIME - WEIGHTING_TIME) * further_count);
        invalid_count == 0
    }

    fn verify_votes_with(
        &self,
        positions: &[usize],
        message: &Hash,
        signature: &BlsSignature,
        other: &GroupSignature<'_>,
    ) -> bool {
        let is_valid = self.verify_votes(positions, message, signature)
            & other.keys.verify_signature(&other.message, &other.signature);
        CPU_TIME.set(CPU_TIME.get() - PRODUCT_SAVING);
        is_valid
    }
}

/// One validator's signer, and the identity keys of all.
pub struct IdentityKeys(pub ValidatorId);

impl LaneKeys for IdentityKeys {
    fn sign_payload(&self, namespace: &[u8], payload: &Hash) -> Ed25519Signature {
        Secret::from_validator(self.0).sign_identity(namespace, &payload.0)
    }

    fn sign_ticket(&self, message: &Hash) -> BlsSignature {
        Secret::from_validator(self.0).sign_vote(PROTOCOL_VERSION, message)
    }

    fn verify_ticket(&self, producer: ValidatorId, message: &Hash, ticket: &BlsSignature) -> bool {
        is_accepted(&ticket.0, &Self(producer).sign_ticket(message).0)
    }

    fn verify_payload(
        &self,
        producer: ValidatorId,
        namespace: &[u8],
        payload: &Hash,
        signature: &Ed25519Signature,
    ) -> bool {
        is_accepted(&signature.0, &Self(producer).sign_payload(namespace, payload).0)
    }
}

/// The key of a group and the shares of all its members.
pub struct GroupSecret {
    key: Secret,
    shares: Vec<Secret>,
}

impl GroupSecret {
    /// Derives the keys from `seed`.
    pub fn from_seed(seed: u64, member_count: usize) -> Self {
        let seed = u128::from(seed) << 64;
        let shares =
            (0..member_count as u128).map(|index| Secret::derive_key("share", seed | index));
        Self { key: Secret::derive_key("group", seed), shares: shares.collect() }
    }

    /// Returns the unique signature of the group.
    pub fn compute_signature(&self, message: &Hash) -> BlsSignature {
        encode_signature(self.key.compute_tag(message), message)
    }

    fn are_shares_valid(&self, message: &Hash, shares: &[(u16, BlsSignature)]) -> bool {
        (shares.iter())
            .all(|(member, share)| is_accepted(&share.0, &self.compute_share(*member, message).0))
    }

    /// Returns a member's share. It carries `message`, because recovery is not told what was signed.
    pub fn compute_share(&self, member_index: u16, message: &Hash) -> BlsSignature {
        encode_signature(self.shares[usize::from(member_index)].compute_tag(message), message)
    }
}

/// One validator's access to a group's keys.
pub struct MemberKeys {
    /// The group.
    pub secret: Arc<GroupSecret>,
    /// The validator's index, if it is a member.
    pub member_index: Option<u16>,
}

impl GroupKeys for MemberKeys {
    fn get_verifying_key(&self) -> Option<VerifyingKey> {
        None
    }

    fn sign_share(&self, message: &Hash) -> Option<BlsSignature> {
        charge_cpu_time(SIGNING_TIME);
        self.member_index.map(|member_index| self.secret.compute_share(member_index, message))
    }

    /// Like interpolation, it returns an invalid signature unless the shares are valid, distinct
    /// and from more than half of the group.
    fn recover_signature(&self, shares: &[(u16, BlsSignature)]) -> Option<BlsSignature> {
        let message = read_suffix(&shares.first()?.1);
        charge_cpu_time(INTERPOLATION_TIME * shares.len() as u32);
        let members: BTreeSet<_> = shares.iter().map(|share| share.0).collect();
        let is_valid = 2 * members.len() > self.secret.shares.len()
            && self.secret.are_shares_valid(&message, shares);
        Some(if is_valid { self.secret.compute_signature(&message) } else { BlsSignature([1; 48]) })
    }

    fn verify_signature(&self, message: &Hash, signature: &BlsSignature) -> bool {
        charge_cpu_time(PAIRING_TIME);
        is_accepted(&signature.0, &self.secret.compute_signature(message).0)
    }

    fn find_invalid_shares(
        &self,
        message: &Hash,
        shares: &[(u16, BlsSignature)],
    ) -> Option<Vec<u16>> {
        charge_cpu_time(SUBGROUP_CHECK_TIME * shares.len() as u32);
        let indices = find_invalid_items(shares, |run| {
            charge_cpu_time(PAIRING_TIME);
            self.secret.are_shares_valid(message, run)
        });
        Some(indices.into_iter().map(|index| shares[index].0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE: Hash = Hash([7; 32]);

    #[test]
    fn aggregate_verifies_only_for_its_signers_and_message() {
        let keys = SetKeys::from_validators(&[0, 1, 2, 3].map(ValidatorId));
        let votes = [0, 2].map(|position| keys.0[position].sign_vote(PROTOCOL_VERSION, &MESSAGE));
        let sum = keys.aggregate_votes(&votes).unwrap();
        assert!(keys.verify_votes(&[0, 2], &MESSAGE, &sum));
        assert!(!keys.verify_votes(&[0, 2], &Hash([9; 32]), &sum));
        for positions in [&[0][..], &[0, 1], &[0, 2, 3], &[]] {
            assert!(!keys.verify_votes(positions, &MESSAGE, &sum), "positions {positions:?}");
        }
    }

    #[test]
    fn recovery_needs_a_threshold_of_distinct_valid_shares() {
        let secret = Arc::new(GroupSecret::from_seed(1, 4));
        let keys = MemberKeys { secret: secret.clone(), member_index: None };
        // Each pair is the claimed member and the actual signer.
        let is_recovered = |pairs: &[(u16, u16)]| {
            let sign_share = |&(claimed, signer)| (claimed, secret.compute_share(signer, &MESSAGE));
            let shares: Vec<_> = pairs.iter().map(sign_share).collect();
            keys.verify_signature(&MESSAGE, &keys.recover_signature(&shares).unwrap())
        };
        assert!(is_recovered(&[(0, 0), (1, 1), (2, 2)]));
        assert!(is_recovered(&[(3, 3), (1, 1), (2, 2)]));
        assert!(!is_recovered(&[(0, 0), (1, 1)]));
        assert!(!is_recovered(&[(0, 0), (1, 1), (1, 1)]));
        assert!(!is_recovered(&[(0, 0), (1, 1), (2, 1)]));
        assert_eq!(keys.sign_share(&MESSAGE), None);
    }
}
