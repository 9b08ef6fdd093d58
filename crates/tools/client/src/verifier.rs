//! Light verification: checks of certificates and proofs against trusted group keys.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;

use crate::VerificationError as Error;
use crate::trusted_keys::TrustedKeys;

/// Maximum number of valid state certificates and beacons that the verifier caches.
const MAX_CACHED_CERTIFICATE_COUNT: usize = 128;
/// A local clock that is further behind a certified timestamp cannot judge the age of keys.
pub(crate) const MAX_CLOCK_LAG_MS: u64 = 3_600_000;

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

    /// Returns the preimage of the state root.
    pub fn get_summary(&self) -> &StateSummary {
        &self.0.summary
    }

    /// Returns the time by which draws close and keys age. Unlike the timestamp, it never falls.
    pub fn get_confirmed_time_ms(&self) -> u64 {
        self.0.summary.get_confirmed_time_ms(self.get_statement())
    }

    /// Returns the ledger's roots and record counts.
    pub fn get_ledger(&self) -> &LedgerSummary {
        &self.0.summary.ledger
    }

    /// Returns the root over the entries of all heights up to this one.
    pub fn get_history_root(&self) -> &MerkleRoot {
        &self.0.summary.history
    }
}

/// Signature checks by height and certificate hash. Concurrent callers wait on the same cell.
type CertificateCache = BTreeMap<(Height, Hash), Arc<OnceLock<bool>>>;

/// Checks answers against a trusted genesis header or checkpoint, without I/O.
///
/// A signature counts only while the bonds of its group are certainly locked by the local clock.
#[derive(Debug)]
pub struct Verifier {
    genesis: GenesisHeader,
    chain_id: ChainId,
    keys: RwLock<TrustedKeys>,
    fixed_time_ms: Option<u64>,
    certificates: Mutex<CertificateCache>,
    signature_check_count: AtomicU64,
}

impl Verifier {
    /// Trusts `genesis`. The caller compares [`Self::get_chain_id`] with its pinned chain ID.
    pub fn new(genesis: GenesisHeader) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            keys: RwLock::new(TrustedKeys::from_genesis(&genesis)),
            fixed_time_ms: None,
            genesis,
            certificates: Mutex::default(),
            signature_check_count: AtomicU64::new(0),
        }
    }

    /// Judges the age of keys at `time_ms` instead of by the system clock.
    pub fn with_time(self, time_ms: u64) -> Self {
        Self { fixed_time_ms: Some(time_ms), ..self }
    }

    /// Performs [`Self::trust_checkpoint`].
    pub fn with_checkpoint(self, checkpoint: Checkpoint) -> Result<Self, Error> {
        self.trust_checkpoint(checkpoint).map(|()| self)
    }

    /// Replaces the root of trust with `checkpoint`, unless that has expired. Its keys come from
    /// [`Self::apply_key_path`].
    pub fn trust_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), Error> {
        let mut keys = self.keys.write();
        keys.check_age(&checkpoint, self.get_time_ms())?;
        *keys = TrustedKeys::from_checkpoint(&self.genesis, checkpoint);
        Ok(())
    }

    /// Returns the checkpoint of the highest verified state.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.keys.read().get_checkpoint()
    }

    /// Returns the height of [`Self::get_checkpoint`].
    pub fn get_trusted_height(&self) -> Height {
        self.get_checkpoint().height
    }

    /// Fails if [`Self::get_checkpoint`] has expired.
    pub fn check_trust_age(&self) -> Result<(), Error> {
        let keys = self.keys.read();
        Ok(keys.check_age(&keys.get_checkpoint(), self.get_time_ms())?)
    }

    /// Verifies `path` and trusts its keys. `start` is a result of [`Self::get_checkpoint`].
    pub fn apply_key_path(&self, start: &Checkpoint, path: &KeyPath) -> Result<(), Error> {
        self.keys.read().check_age(start, self.get_time_ms())?;
        path.verify_response(&self.chain_id, start)?;
        self.signature_check_count.fetch_add(path.steps.len() as u64, Ordering::Relaxed);
        self.keys.write().insert_path(&self.chain_id, start, path);
        Ok(())
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        self.fixed_time_ms.unwrap_or_else(get_unix_time_ms)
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

    /// Checks that a trusted group signed the root of the summary of `state`.
    ///
    /// After [`TrustError::UntrustedGroup`], [`Self::apply_key_path`] may supply the key.
    pub fn verify_state(&self, state: &CertifiedState) -> Result<VerifiedState, Error> {
        let (statement, now_ms) = (&state.certificate.statement, self.get_time_ms());
        state.check_summary()?;
        let group = self.keys.read().find_signer(&state.certificate, now_ms)?;
        if !self.is_certificate_valid(&group, &state.certificate) {
            return Err(TrustError::InvalidCertificate(statement.height).into());
        }
        let lag_ms = statement.timestamp_ms.saturating_sub(now_ms);
        if lag_ms > MAX_CLOCK_LAG_MS {
            return Err(Error::ClockBehind { height: statement.height, lag_ms });
        }
        if statement.height > self.get_trusted_height() {
            let checkpoint = Checkpoint::from_state(&self.chain_id, statement, &state.summary);
            self.keys.write().advance_checkpoint(checkpoint);
        }
        Ok(VerifiedState(*state))
    }

    /// Returns the record of the draw `draw_id`, which was settled or cancelled in a final block.
    pub fn verify_finished_draw(
        &self,
        state: &VerifiedState,
        draw_id: DrawId,
        proof: &FinishedDrawProof,
    ) -> Result<Draw, Error> {
        verify_finished_draw(state.get_history_root(), draw_id, proof)
    }

    /// Returns the record at `record_index` in `state`. Success covers all of `proof.leaf`.
    pub fn verify_record<R: Record + Clone>(
        &self,
        state: &VerifiedState,
        record_index: impl Into<u64>,
        proof: &RecordProof<R>,
    ) -> Result<R, Error> {
        verify_record(&state.0.summary, record_index.into(), proof)
    }

    /// Returns the height of the block that included the transaction `id`, and its outcome.
    pub fn verify_receipt(
        &self,
        state: &VerifiedState,
        id: &TransactionId,
        proof: &ReceiptProof,
    ) -> Result<(Height, Outcome), Error> {
        verify_receipt(state.get_history_root(), id, proof)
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
        verify_expiry(state.get_history_root(), id, expiry, proof)
    }

    fn is_certificate_valid(&self, group: &GroupKey, certificate: &StateCertificate) -> bool {
        let StateCertificate { statement, signature, .. } = certificate;
        let message = statement.compute_message(&self.chain_id);
        self.is_cached_signature_valid(statement.height, group, &message, signature)
    }

    /// Checks a state certificate or a beacon of `height`, which many proofs share.
    pub(crate) fn is_cached_signature_valid(
        &self,
        height: Height,
        group: &GroupKey,
        message: &Hash,
        signature: &BlsSignature,
    ) -> bool {
        let key = (height, hash_value("dervanta/certificate-cache", &(group, message, signature)));
        let cell = self.certificates.lock().entry(key).or_default().clone();
        *cell.get_or_init(|| {
            let is_valid = self.is_signature_valid(group, message, signature);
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

    pub(crate) fn is_signature_valid(
        &self,
        group: &GroupKey,
        message: &Hash,
        value: &BlsSignature,
    ) -> bool {
        self.signature_check_count.fetch_add(1, Ordering::Relaxed);
        group.verify_signature(message, value)
    }
}

pub(crate) fn check_height(expected: Height, actual: Height) -> Result<(), Error> {
    if actual == expected { Ok(()) } else { Err(Error::HeightMismatch { expected, actual }) }
}

pub(crate) fn verify_record<R: Record + Clone>(
    summary: &StateSummary,
    record_index: u64,
    proof: &RecordProof<R>,
) -> Result<R, Error> {
    verify_leaf("record", proof, &R::get_table_root(&summary.ledger, summary.get_roots()))?;
    let (index, leaf_index) = (record_index as usize, proof.path.leaf_index);
    (proof.leaf.get(index % R::RECORDS_PER_LEAF).cloned())
        .or(R::REMOVED.filter(|_| {
            proof.leaf.is_empty() && record_index < R::get_record_count(&summary.ledger)
        }))
        .filter(|_| leaf_index == (index / R::RECORDS_PER_LEAF) as u64)
        .ok_or(Error::WrongLeaf { record_index, leaf_index })
}

/// Returns the height whose history entry `proof` holds.
pub(crate) fn verify_history(
    history_root: &MerkleRoot,
    proof: &LeafProof<HistoryEntry>,
) -> Result<Height, Error> {
    verify_leaf("history entry", proof, history_root)?;
    Ok(Height(proof.path.leaf_index).get_next())
}

pub(crate) fn verify_receipt(
    history_root: &MerkleRoot,
    id: &TransactionId,
    proof: &ReceiptProof,
) -> Result<(Height, Outcome), Error> {
    let Receipt { transaction_id, outcome, .. } = proof.receipt.leaf;
    if transaction_id != *id {
        return Err(Error::WrongTransaction { expected: *id, actual: transaction_id });
    }
    let height = verify_history(history_root, &proof.history)?;
    let LeafProof { leaf, path } = &proof.receipt;
    if !path.verify_leaf(leaf.compute_leaf_hash(), &proof.history.leaf.receipt_root) {
        return Err(Error::InvalidPath("receipt"));
    }
    Ok((height, outcome))
}

pub(crate) fn verify_expiry(
    history_root: &MerkleRoot,
    id: &TransactionId,
    expiry: Height,
    proof: &ExpiryProof,
) -> Result<(), Error> {
    check_height(expiry, verify_history(history_root, &proof.history)?)?;
    verify_exclusion(
        &proof.history.leaf.retired_root,
        id,
        proof.predecessor.as_ref(),
        proof.successor.as_ref(),
    )
}

/// Checks that `id` is not among the ascending IDs under `root`.
pub(crate) fn verify_exclusion(
    root: &MerkleRoot,
    id: &TransactionId,
    predecessor: Option<&LeafProof<TransactionId>>,
    successor: Option<&LeafProof<TransactionId>>,
) -> Result<(), Error> {
    for neighbor in predecessor.into_iter().chain(successor) {
        verify_leaf("retired ID", neighbor, root)?;
    }
    // The IDs ascend, so `id` is absent if it sorts between two adjacent leaves.
    let is_adjacent = predecessor.map_or(0, |proof| proof.path.leaf_index + 1)
        == successor.map_or(root.leaf_count, |proof| proof.path.leaf_index);
    let is_between = predecessor.is_none_or(|proof| proof.leaf < *id)
        && successor.is_none_or(|proof| *id < proof.leaf);
    if is_adjacent && is_between { Ok(()) } else { Err(Error::ExclusionNotProven(*id)) }
}

pub(crate) fn verify_finished_draw(
    history_root: &MerkleRoot,
    draw_id: DrawId,
    FinishedDrawProof { record, history }: &FinishedDrawProof,
) -> Result<Draw, Error> {
    verify_history(history_root, history)?;
    verify_leaf("record", record, &history.leaf.draw_root)?;
    if record.leaf.draw_id != draw_id {
        return Err(Error::WrongLeaf {
            record_index: draw_id.0,
            leaf_index: record.path.leaf_index,
        });
    }
    Ok(record.leaf.draw.clone())
}

fn verify_leaf<T: Serialize>(
    leaf_name: &'static str,
    proof: &LeafProof<T>,
    root: &MerkleRoot,
) -> Result<(), Error> {
    if proof.is_under_root(root) { Ok(()) } else { Err(Error::InvalidPath(leaf_name)) }
}
