//! Checks of block entries, for producers, relays and voters.
//!
//! They run on the caller's thread pool, so that work for votes never queues behind clients.

use std::sync::Arc;

use dervanta_context::find_admission;
use dervanta_crypto::ed25519::{self, SignatureCache, SignedMessage};
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature, Hash};
use dervanta_lanes::{BatchVerdict, EntryVerdict};
use dervanta_membership::Rejection;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;
use rayon::prelude::*;

use crate::ChainState;
use crate::head::ChainHead;

/// Number of signatures from which a verification takes a further thread.
const VERIFICATION_CHUNK_LENGTH: usize = 512;
/// The points of more signatures exceed the processor's cache.
const MAX_CHUNK_LENGTH: usize = 5000;
/// A node also verifies one in this many signatures of other shards. It divides 256.
const SPOT_CHECK_INTERVAL: usize = 32;

/// What it takes to verify an entry's signatures without the state.
pub(super) struct SignedEntry<'a> {
    id: TransactionId,
    public_key: Ed25519PublicKey,
    cosigners: Vec<(Ed25519PublicKey, SignerPayload, &'a Ed25519Signature)>,
    entry: &'a Entry,
}

impl<'a> SignedEntry<'a> {
    /// Returns `None` if `entry` is malformed, or if one of its signers does not exist.
    fn resolve_keys(state: &ChainState, id: TransactionId, entry: &'a Entry) -> Option<Self> {
        let mut cosigners = Vec::new();
        let public_key = match entry {
            Entry::Account(Transaction { body, cosignatures, .. }) => {
                body.check_form().ok()?;
                for (index, cosigner) in body.get_cosigners().iter().enumerate() {
                    let public_key = match *cosigner {
                        Cosigner::Account(account) => state.ledger.get_public_key(account)?,
                        Cosigner::Key(key) => key,
                    };
                    let payload = SignerPayload::new(&id, index as u8 + 1);
                    cosigners.push((public_key, payload, cosignatures.get(index)?));
                }
                body.select_sender_key(state.ledger.get_public_key(body.sender)?)
            }
            Entry::Validator(transaction) => {
                state.membership.get_validator(transaction.body.validator)?.identity_key
            }
        };
        Some(Self { id, public_key, cosigners, entry })
    }

    fn iter_messages(&self) -> impl Iterator<Item = SignedMessage<'_>> {
        let (namespace, signature) = match self.entry {
            Entry::Account(transaction) => (TRANSACTION_NAMESPACE, &transaction.signature),
            Entry::Validator(transaction) => {
                (VALIDATOR_TRANSACTION_NAMESPACE, &transaction.signature)
            }
        };
        let cosigned_messages =
            self.cosigners.iter().map(move |(public_key, payload, signature)| SignedMessage {
                public_key,
                namespace,
                payload: payload.as_bytes(),
                signature,
            });
        let (public_key, payload) = (&self.public_key, &self.id.0);
        std::iter::once(SignedMessage { public_key, namespace, payload, signature })
            .chain(cosigned_messages)
    }
}

/// Checks entries against the keys and the balances of the tip.
pub struct EntryVerifier {
    chain_id: ChainId,
    head: Arc<ChainHead>,
    order_secret: Hash,
    cache: SignatureCache,
}

impl EntryVerifier {
    pub(crate) fn new(head: Arc<ChainHead>, order_secret: Hash) -> Self {
        Self {
            chain_id: head.get_genesis().chain_id,
            head,
            order_secret,
            cache: SignatureCache::default(),
        }
    }

    /// Returns whether every entry is well formed, has signers that exist at the tip, and has valid
    /// signatures. The tip must be at or above `check_height`.
    ///
    /// An entry whose signer's key changed after `check_height` is a no-op, and is not verified. A
    /// batch that is valid at its check height thus stays valid at every later height.
    pub fn verify_batch(&self, batch: &Batch, check_height: Height) -> bool {
        self.find_invalid_entry(&[Payload { batch, check_height, scope: Scope::All }]).is_none()
    }

    /// Performs [`Self::verify_batch`] on each of `batches`, with one signature check if all are valid.
    /// Of the accounts' signatures it checks those in `slices`, and a secret sample of the others.
    pub fn verify_lane_batches(
        &self,
        batches: &[Arc<LaneBatch>],
        slices: SliceSet,
    ) -> Vec<BatchVerdict> {
        let payloads = Vec::from_iter(batches.iter().map(|batch| {
            let LaneBatchHeader { sequence, payload, .. } = batch.header;
            let digest = hash_value("dervanta/spot-check", &(self.order_secret, payload.id));
            let spot_offset = usize::from(digest.0[0]);
            Payload::from_lane_batch(batch, Scope::Slices { slices, sequence, spot_offset })
        }));
        if payloads.len() > 1 && self.find_invalid_entry(&payloads).is_none() {
            return vec![Ok(()); batches.len()];
        }
        let invalid_entries = payloads.chunks(1).map(|payload| self.find_invalid_entry(payload));
        invalid_entries.map(|entry| entry.map_or(Ok(()), |(_, index)| Err(index))).collect()
    }

    /// Performs [`Self::verify_batch`] on only the entry of `batch` at `entry_index`.
    pub fn verify_entry(&self, batch: &LaneBatch, entry_index: u32) -> bool {
        self.find_invalid_entry(&[Payload::from_lane_batch(batch, Scope::Entry(entry_index))])
            .is_none()
    }

    fn find_invalid_entry(&self, payloads: &[Payload<'_>]) -> Option<EntryLocation> {
        find_invalid_entry(self.head.read_state(), payloads, |messages| {
            self.cache.verify_batch(messages)
        })
    }

    /// Verifies a bond request, evidence or a late complaint, which can take milliseconds.
    pub fn verify_candidate(&self, entry: &Entry) -> Result<(), Rejection> {
        let membership = self.head.read_state().membership.clone();
        membership.verify_entry(&self.chain_id, entry)
    }

    /// Judges forwarded entries against the tip. One that the next block cannot execute is refused
    /// before its signature costs anything.
    ///
    /// The data path, whose batches state `check_height`, can be a block behind the tip. A key that
    /// is newer than that height would make such a batch invalid there.
    pub fn check_entries(
        &self,
        entries: &[(TransactionId, Entry)],
        check_height: Height,
    ) -> Vec<EntryVerdict> {
        let (admissions, signed_entries): (Vec<_>, Vec<_>) = {
            let state = self.head.read_state();
            let results = entries.iter().map(|&(id, ref entry)| {
                let admission = find_admission(&state, &id, entry, &self.order_secret)
                    .filter(|_| !has_stale_signer(&state, entry, check_height))?;
                // The peer may have verified the entry with an earlier key.
                let is_excusable = has_stale_signer(&state, entry, Height(0));
                Some(((admission, is_excusable), SignedEntry::resolve_keys(&state, id, entry)?))
            });
            results.map(Option::unzip).unzip()
        };
        let create_verdict = |result| match result {
            (Some((admission, _)), Ok(_)) => EntryVerdict::Valid(admission),
            (Some((_, false)), Err(_)) => EntryVerdict::Forged,
            _ => EntryVerdict::Unusable,
        };
        let ids = verify_entries(&signed_entries, |messages| self.cache.find_invalid(messages));
        admissions.into_iter().zip(ids).map(create_verdict).collect()
    }

    /// Returns the IDs of the validator transactions in `block`, which get no receipts.
    pub fn list_validator_transaction_ids(&self, block: &Block) -> Vec<TransactionId> {
        block
            .iter_validator_transactions()
            .map(|transaction| transaction.body.compute_id(&self.chain_id))
            .collect()
    }
}

/// Performs [`EntryVerifier::verify_batch`] on every batch of `block`, whose parent produced `state`.
pub fn verify_block_entries(state: &dervanta_state::State, block: &Block) -> bool {
    find_block_forgery(state, block).is_none()
}

/// Performs [`verify_block_entries`], and returns an invalid entry: the index of its batch, among the
/// lane batches followed by the proposer's, and its index in that batch.
pub fn find_block_forgery(state: &dervanta_state::State, block: &Block) -> Option<(usize, u32)> {
    let lane_batches =
        block.lane_batches.iter().map(|batch| Payload::from_lane_batch(batch, Scope::All));
    let check_height = state.tip.height;
    let own_batches =
        block.batches.iter().map(|batch| Payload { batch, check_height, scope: Scope::All });
    find_invalid_entry(
        Arc::new(state.clone().into()),
        &Vec::from_iter(lane_batches.chain(own_batches)),
        ed25519::verify_batch,
    )
}

/// The part of a batch that a verification covers.
#[derive(Clone, Copy)]
enum Scope {
    All,
    /// The form and the signers of every entry, the validators' signatures, and the accounts'
    /// signatures that are in `slices` or that `spot_offset` selects.
    Slices {
        slices: SliceSet,
        sequence: u32,
        spot_offset: usize,
    },
    /// The entry with this index.
    Entry(u32),
}

impl Scope {
    fn includes_account_signature(self, signature_index: usize) -> bool {
        let Self::Slices { slices, sequence, spot_offset } = self else { return true };
        slices.contains_signature(sequence, signature_index)
            || (signature_index + spot_offset).is_multiple_of(SPOT_CHECK_INTERVAL)
    }
}

struct Payload<'a> {
    batch: &'a Batch,
    check_height: Height,
    scope: Scope,
}

impl<'a> Payload<'a> {
    fn from_lane_batch(batch: &'a LaneBatch, scope: Scope) -> Self {
        Self { batch: &batch.payload, check_height: batch.header.check_height, scope }
    }

    /// Decodes the entries in the scope, with their indices.
    fn iter_entries(&self) -> impl Iterator<Item = (u32, Entry)> {
        let entry_count = self.batch.count_entries() as u32;
        let indices = match self.scope {
            Scope::Entry(index) => index..entry_count.min(index.saturating_add(1)),
            Scope::All | Scope::Slices { .. } => 0..entry_count,
        };
        indices.map(|index| (index, self.batch.decode_entry_at(index as usize)))
    }
}

/// The index of a payload, and that of an entry in it.
type EntryLocation = (usize, u32);

/// Returns an entry that is invalid within the scope of its payload, if there is one.
fn find_invalid_entry(
    state: Arc<ChainState>,
    payloads: &[Payload<'_>],
    verify_batch: impl Fn(&[SignedMessage<'_>]) -> bool + Send + Sync,
) -> Option<EntryLocation> {
    let mut assigned_entries = Vec::new();
    for (payload_index, payload) in payloads.iter().enumerate() {
        // A stale entry counts too, or nodes at different tips would assign different slices.
        let mut signature_indices = 0..0;
        for (entry_index, entry) in payload.iter_entries() {
            let (location, mut first_signature_index) = ((payload_index, entry_index), None);
            if let Entry::Account(transaction) = &entry {
                signature_indices =
                    signature_indices.end..signature_indices.end + entry.count_signatures();
                if !signature_indices
                    .clone()
                    .any(|index| payload.scope.includes_account_signature(index))
                {
                    if has_signers_and_form(&state, transaction) {
                        continue;
                    }
                    return Some(location);
                }
                first_signature_index = Some(signature_indices.start);
                state.ledger.prefetch_public_key(transaction.body.sender);
            }
            assigned_entries.push((location, first_signature_index, entry));
        }
    }
    let mut signed_entries = Vec::with_capacity(assigned_entries.len());
    for &(location, first_signature_index, ref entry) in &assigned_entries {
        let Payload { batch, check_height, .. } = payloads[location.0];
        let id = batch.get_entry_ids(&state.chain_id)[location.1 as usize];
        match SignedEntry::resolve_keys(&state, id, entry) {
            Some(_) if has_stale_signer(&state, entry, check_height) => {}
            Some(signed) => signed_entries.push((location, first_signature_index, signed)),
            None if has_removed_signer(&state, entry) => {}
            None => return Some(location),
        }
    }
    drop(state);
    let (mut locations, mut messages) = (Vec::new(), Vec::new());
    for &(location, first_signature_index, ref signed_entry) in &signed_entries {
        let scope = payloads[location.0].scope;
        for (offset, message) in signed_entry.iter_messages().enumerate() {
            if first_signature_index
                .is_none_or(|first| scope.includes_account_signature(first + offset))
            {
                locations.push(location);
                messages.push(message);
            }
        }
    }
    let verify_messages = |messages: &[SignedMessage<'_>]| {
        let chunk_length = messages.len().div_ceil(rayon::current_num_threads());
        let chunk_length = chunk_length.clamp(VERIFICATION_CHUNK_LENGTH, MAX_CHUNK_LENGTH);
        messages.par_chunks(chunk_length).all(&verify_batch)
    };
    if verify_messages(&messages) {
        return None;
    }
    // The bisection costs about one further check, however many signatures are invalid.
    let mut indices = 0..messages.len();
    while indices.len() > 1 {
        let middle = indices.start.midpoint(indices.end);
        let is_start_valid = verify_messages(&messages[indices.start..middle]);
        indices = if is_start_valid { middle..indices.end } else { indices.start..middle };
    }
    Some(locations[indices.start])
}

/// Returns whether [`SignedEntry::resolve_keys`] accepts `transaction`. It reads no key, which would
/// miss the processor's cache.
fn has_signers_and_form(state: &ChainState, Transaction { body, .. }: &Transaction) -> bool {
    let does_exist = |cosigner: &Cosigner| match *cosigner {
        Cosigner::Account(account) => state.ledger.has_account(account),
        Cosigner::Key(_) => true,
    };
    body.check_form().is_ok()
        && state.ledger.has_account(body.sender)
        && body.get_cosigners().iter().all(does_exist)
}

/// Returns `None` for each entry that is malformed or has a signer that does not exist in `state`.
/// A key may change afterwards, so a producer checks the entry again.
pub(super) fn resolve_signers<'a>(
    state: &ChainState,
    entries: &'a [Entry],
) -> Vec<Option<SignedEntry<'a>>> {
    let resolve_keys = |entry: &'a Entry| {
        SignedEntry::resolve_keys(state, entry.compute_id(&state.chain_id), entry)
    };
    entries.iter().map(resolve_keys).collect()
}

/// Reason that an entry is not correctly signed.
#[derive(Clone, Copy)]
pub(super) enum SignerError {
    /// The entry is malformed, or a signer does not exist.
    Unresolved,
    InvalidSignature {
        signer_index: usize,
    },
}

type VerifiedId = Result<TransactionId, SignerError>;

/// Returns the ID of each entry that is present and has valid signatures.
pub(super) fn verify_entries(
    entries: &[Option<SignedEntry<'_>>],
    find_invalid: impl Fn(&[SignedMessage<'_>]) -> Vec<usize> + Sync,
) -> Vec<VerifiedId> {
    let chunks = entries.par_chunks(VERIFICATION_CHUNK_LENGTH);
    chunks.flat_map_iter(|entries| verify_chunk(entries, &find_invalid)).collect()
}

fn verify_chunk(
    entries: &[Option<SignedEntry<'_>>],
    find_invalid: impl Fn(&[SignedMessage<'_>]) -> Vec<usize>,
) -> Vec<VerifiedId> {
    let (mut ids, mut signers, mut messages) = (Vec::new(), Vec::new(), Vec::new());
    for (entry_index, entry) in entries.iter().enumerate() {
        ids.push(entry.as_ref().map(|entry| entry.id).ok_or(SignerError::Unresolved));
        for (signer_index, message) in entry.iter().flat_map(SignedEntry::iter_messages).enumerate()
        {
            signers.push((entry_index, signer_index));
            messages.push(message);
        }
    }
    for message_index in find_invalid(&messages) {
        let (entry_index, signer_index) = signers[message_index];
        ids[entry_index] = Err(SignerError::InvalidSignature { signer_index });
    }
    ids
}

/// Such an entry is a no-op. It counts as valid, since other nodes may have verified its batch while
/// the signer's key was in the state.
fn has_removed_signer(state: &ChainState, entry: &Entry) -> bool {
    let Entry::Validator(transaction) = entry else { return false };
    state.membership.is_removed_validator(transaction.body.validator)
}

fn has_stale_signer(state: &ChainState, entry: &Entry, check_height: Height) -> bool {
    let Entry::Account(transaction) = entry else { return false };
    state.ledger.get_key_records().has_stale_signer(&transaction.body, check_height)
}
