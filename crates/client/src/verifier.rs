//! Light verification: checks of certificates, beacons and proofs against trusted group keys.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::api::BeaconResponse;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;

use crate::VerificationError as Error;

/// Maximum number of valid state certificates that the verifier caches.
const MAX_CACHED_CERTIFICATE_COUNT: usize = 128;

/// A state that passed [`Verifier::verify_state`]. It is final, but not necessarily recent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VerifiedState(CertifiedState);

impl VerifiedState {
    /// Returns the height of the state.
    pub fn get_height(&self) -> Height {
        self.get_statement().height
    }

    /// Returns the signed statement.
    pub fn get_statement(&self) -> &StateStatement {
        &self.0.certificate.statement
    }

    /// Returns the ledger's roots and record counts.
    pub fn get_ledger(&self) -> &LedgerSummary {
        &self.0.summary.ledger
    }
}

/// A beacon that passed [`Verifier::verify_beacon`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedBeacon(BeaconResponse);

impl std::ops::Deref for VerifiedBeacon {
    type Target = BeaconResponse;

    fn deref(&self) -> &BeaconResponse {
        &self.0
    }
}

/// Signature checks by height and certificate hash. Concurrent callers wait on the same cell.
type CertificateCache = BTreeMap<(Height, Hash), Arc<OnceLock<bool>>>;

/// Checks answers against a trusted genesis header or checkpoint, without I/O or a clock.
#[derive(Debug)]
pub struct Verifier {
    genesis: GenesisHeader,
    chain_id: ChainId,
    keys: RwLock<KeyHistory>,
    certificates: Mutex<CertificateCache>,
    signature_check_count: AtomicU64,
}

impl Verifier {
    /// Trusts `genesis`. The caller compares [`Self::get_chain_id`] with its pinned chain ID.
    pub fn new(genesis: GenesisHeader) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            keys: RwLock::new(KeyHistory::from_genesis(&genesis)),
            genesis,
            certificates: Mutex::default(),
            signature_check_count: AtomicU64::new(0),
        }
    }

    /// Trusts the keys of `checkpoint` instead of those of genesis.
    pub fn with_checkpoint(self, checkpoint: Checkpoint) -> Result<Self, Error> {
        let keys = KeyHistory::from_checkpoint(&self.genesis, checkpoint)?;
        Ok(Self { keys: RwLock::new(keys), ..self })
    }

    /// Returns the keys of the highest verified state.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.keys.read().get_checkpoint().clone()
    }

    /// Returns the height of [`Self::get_checkpoint`].
    pub fn get_trusted_height(&self) -> Height {
        self.keys.read().get_checkpoint().height
    }

    /// Returns the lowest height whose keys are known.
    pub fn get_oldest_key_height(&self) -> Height {
        self.keys.read().get_oldest_height()
    }

    /// Performs [`KeyHistory::check_age`]. Call it before and after verifying a state or a beacon.
    pub fn check_trust_age(&self, now_ms: u64) -> Result<(), Error> {
        Ok(self.keys.read().check_age(now_ms)?)
    }

    /// Performs [`KeyHistory::apply_update`].
    pub fn apply_key_update(&self, update: &KeyUpdate, now_ms: u64) -> Result<(), Error> {
        Ok(self.keys.write().apply_update(update, now_ms)?)
    }

    /// Performs [`KeyHistory::prepend_changes`].
    pub fn prepend_key_changes(&self, changes: &[KeyChange]) -> Result<(), Error> {
        Ok(self.keys.write().prepend_changes(changes)?)
    }

    /// Returns the trusted genesis header.
    pub fn get_genesis(&self) -> &GenesisHeader {
        &self.genesis
    }

    /// Returns the hash of the genesis header.
    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    /// Returns the number of BLS signatures checked so far, each with one pairing equation.
    pub fn get_signature_check_count(&self) -> u64 {
        self.signature_check_count.load(Ordering::Relaxed)
    }

    /// Checks that a group that was active at the height of `state` signed the root of its summary.
    pub fn verify_state(&self, state: &CertifiedState) -> Result<VerifiedState, Error> {
        let statement = &state.certificate.statement;
        let group = self.keys.read().find_signer(state)?;
        if !self.is_certificate_valid(&group, &state.certificate) {
            return Err(TrustError::InvalidCertificate(statement.height).into());
        }
        if statement.height > self.get_trusted_height() {
            self.keys.write().record_statement(statement, state.summary.group_keys_hash);
        }
        Ok(VerifiedState(*state))
    }

    /// Checks that `beacon` has `height`, and that the group that the previous beacon selects
    /// signed it. The message covers the previous beacon, which therefore needs no check itself.
    pub fn verify_beacon(
        &self,
        height: Height,
        beacon: &BeaconResponse,
    ) -> Result<VerifiedBeacon, Error> {
        let groups = self.keys.read().get_keys(get_beacon_key_height(height))?.into_owned();
        self.verify_beacon_with_keys(height, beacon, &groups)
    }

    /// Performs [`Self::verify_beacon`] with `groups` as the keys of [`get_beacon_key_height`].
    pub fn verify_beacon_with_keys(
        &self,
        height: Height,
        beacon: &BeaconResponse,
        groups: &[GroupKey],
    ) -> Result<VerifiedBeacon, Error> {
        if beacon.height != height {
            return Err(Error::HeightMismatch { expected: height, actual: beacon.height });
        }
        let reject_field = |field| Err(Error::InvalidBeacon { height, field });
        let previous_beacon = match (height.0, beacon.previous_signature[..].try_into()) {
            (1, _) if beacon.previous_signature == self.chain_id.0 => None,
            (2.., Ok(bytes)) => Some(BlsSignature(bytes)),
            _ => return reject_field("previous_signature"),
        };
        if groups.is_empty() {
            return Err(TrustError::UntrustedGroup { group_id: beacon.group_id, height }.into());
        }
        let previous_randomness = compute_randomness(&self.chain_id, previous_beacon.as_ref());
        let group = &groups[select_group_index(&previous_randomness, groups.len())];
        if beacon.group_id != group.group_id {
            return Err(Error::WrongGroup { expected: group.group_id, actual: beacon.group_id });
        }
        if beacon.group_public_key != group.public_key {
            return reject_field("group_public_key");
        }
        if beacon.randomness != compute_randomness(&self.chain_id, Some(&beacon.signature)) {
            return reject_field("randomness");
        }
        let message = compute_beacon_message(&self.chain_id, height, previous_beacon.as_ref());
        if !self.is_signature_valid(group, &message, &beacon.signature) {
            return reject_field("signature");
        }
        Ok(VerifiedBeacon(beacon.clone()))
    }

    /// Returns the record at `record_index` in `state`. Success covers all of `proof.leaf`.
    pub fn verify_record<R: Record + Clone>(
        &self,
        state: &VerifiedState,
        record_index: u32,
        proof: &RecordProof<R>,
    ) -> Result<R, Error> {
        verify_leaf("record", proof, R::get_table_root(state.get_ledger()))?;
        let (index, leaf_index) = (record_index as usize, proof.path.leaf_index);
        (proof.leaf.get(index % R::RECORDS_PER_LEAF))
            .filter(|_| leaf_index == (index / R::RECORDS_PER_LEAF) as u64)
            .cloned()
            .ok_or(Error::WrongLeaf { record_index, leaf_index })
    }

    /// Returns the height of the block that included the transaction `id`, and its outcome.
    pub fn verify_receipt(
        &self,
        state: &VerifiedState,
        id: &TransactionId,
        proof: &ReceiptProof,
    ) -> Result<(Height, Outcome), Error> {
        let Receipt { transaction_id, outcome } = proof.receipt.leaf;
        if transaction_id != *id {
            return Err(Error::WrongTransaction { expected: *id, actual: transaction_id });
        }
        let height = verify_history(state, &proof.history)?;
        verify_leaf("receipt", &proof.receipt, &proof.history.leaf.receipt_root)?;
        Ok((height, outcome))
    }

    /// Checks that the transaction `id` was never included and no longer can be.
    ///
    /// `expiry` must come from the transaction's body: every other height also excludes the ID.
    pub fn verify_expiry(
        &self,
        state: &VerifiedState,
        id: &TransactionId,
        expiry: Height,
        proof: &ExpiryProof,
    ) -> Result<(), Error> {
        let height = verify_history(state, &proof.history)?;
        if height != expiry {
            return Err(Error::HeightMismatch { expected: expiry, actual: height });
        }
        let root = &proof.history.leaf.retired_root;
        let (predecessor, successor) = (proof.predecessor.as_ref(), proof.successor.as_ref());
        for neighbor in predecessor.into_iter().chain(successor) {
            verify_leaf("retired ID", neighbor, root)?;
        }
        // The retired IDs ascend, so `id` is absent if it sorts between two adjacent leaves.
        let is_adjacent = predecessor.map_or(0, |proof| proof.path.leaf_index + 1)
            == successor.map_or(root.leaf_count, |proof| proof.path.leaf_index);
        let is_between = predecessor.is_none_or(|proof| proof.leaf < *id)
            && successor.is_none_or(|proof| *id < proof.leaf);
        if is_adjacent && is_between { Ok(()) } else { Err(Error::ExclusionNotProven(*id)) }
    }

    fn is_certificate_valid(&self, group: &GroupKey, certificate: &StateCertificate) -> bool {
        let StateCertificate { statement, signature, .. } = certificate;
        let key = (statement.height, hash_value("dervanta/certificate-cache", certificate));
        let cell = self.certificates.lock().entry(key).or_default().clone();
        *cell.get_or_init(|| {
            let message = statement.compute_message(&self.chain_id);
            let is_valid = self.is_signature_valid(group, &message, signature);
            // Only a valid certificate evicts another, so forgeries cannot flush the cache.
            let mut certificates = self.certificates.lock();
            if !is_valid {
                certificates.remove(&key);
            } else if certificates.len() > MAX_CACHED_CERTIFICATE_COUNT {
                certificates.pop_first();
            }
            is_valid
        })
    }

    fn is_signature_valid(&self, group: &GroupKey, message: &Hash, value: &BlsSignature) -> bool {
        self.signature_check_count.fetch_add(1, Ordering::Relaxed);
        group.verify_signature(message, value)
    }
}

/// Returns the height after whose block the signer of the beacon of `height` is selected.
pub fn get_beacon_key_height(height: Height) -> Height {
    Height(height.0.saturating_sub(2))
}

/// Returns the height whose history entry `proof` holds.
fn verify_history(state: &VerifiedState, proof: &LeafProof<HistoryEntry>) -> Result<Height, Error> {
    verify_leaf("history entry", proof, &state.0.summary.history)?;
    Ok(Height(proof.path.leaf_index).get_next())
}

fn verify_leaf<T: Serialize>(
    leaf_name: &'static str,
    proof: &LeafProof<T>,
    root: &MerkleRoot,
) -> Result<(), Error> {
    let is_valid = proof.path.verify_leaf(hash_leaf_value(&proof.leaf), root);
    if is_valid { Ok(()) } else { Err(Error::InvalidPath(leaf_name)) }
}
