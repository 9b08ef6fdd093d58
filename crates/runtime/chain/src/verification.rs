//! Checks of block entries, for producers, relays and voters.
//!
//! They run on the caller's thread pool, so that work for votes never queues behind clients.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::{self, SignedMessage};
use dervanta_lanes::EntryVerdict;
use dervanta_membership::Rejection;
use dervanta_types::*;
use rayon::prelude::*;

use super::lane_admission::find_admission;
use super::{Chain, ChainState};

/// Number of signatures that one thread verifies as a batch.
const VERIFICATION_CHUNK_LENGTH: usize = 512;

/// What it takes to verify an entry's signature without the state.
pub(super) struct SignedEntry<'a> {
    id: TransactionId,
    public_key: Ed25519PublicKey,
    entry: &'a Entry,
}

impl SignedEntry<'_> {
    fn get_message(&self) -> SignedMessage<'_> {
        let (namespace, signature) = match self.entry {
            Entry::Account(transaction) => (TRANSACTION_NAMESPACE, &transaction.signature),
            Entry::Validator(transaction) => {
                (VALIDATOR_TRANSACTION_NAMESPACE, &transaction.signature)
            }
        };
        SignedMessage { public_key: &self.public_key, namespace, payload: &self.id.0, signature }
    }
}

impl Chain {
    /// Returns whether every entry is well formed, has a signer that exists at the tip, and has a
    /// valid signature.
    pub fn verify_batch(&self, batch: &Batch) -> bool {
        let (entries, mut signed_entries) = (Vec::from_iter(batch.iter_entries()), Vec::new());
        let (ids, state) = (batch.get_entry_ids(&self.genesis.chain_id), self.read_state());
        for (&id, entry) in ids.iter().zip(&entries) {
            match get_signer_key(&state, entry) {
                Some(public_key) => signed_entries.push(SignedEntry { id, public_key, entry }),
                None if has_removed_signer(&state, entry) => {}
                None => return false,
            }
        }
        drop(state);
        let messages = Vec::from_iter(signed_entries.iter().map(SignedEntry::get_message));
        messages.par_chunks(VERIFICATION_CHUNK_LENGTH).all(ed25519::verify_batch)
    }

    /// Verifies a bond request, evidence or a late complaint, which can take milliseconds.
    pub fn verify_candidate(&self, entry: &Entry) -> Result<(), Rejection> {
        let membership = self.read_state().membership.clone();
        membership.verify_entry(&self.genesis.chain_id, entry)
    }

    /// Judges forwarded entries against the tip. One that the next block cannot execute is refused
    /// before its signature costs anything.
    pub fn check_entries(&self, entries: &[(TransactionId, Entry)]) -> Vec<EntryVerdict> {
        let (admissions, signed_entries): (Vec<_>, Vec<_>) = {
            let (state, now_ms) = (self.read_state(), self.get_clock().get_unix_time_ms());
            let results = entries.iter().map(|&(id, ref entry)| {
                let admission = find_admission(&state, &id, entry, now_ms)?;
                Some((
                    admission,
                    SignedEntry { id, public_key: get_signer_key(&state, entry)?, entry },
                ))
            });
            results.map(Option::unzip).unzip()
        };
        let create_verdict = |result| match result {
            (Some(admission), Some(_)) => EntryVerdict::Valid(admission),
            (Some(_), None) => EntryVerdict::Forged,
            (None, _) => EntryVerdict::Unusable,
        };
        admissions.into_iter().zip(verify_entries(&signed_entries)).map(create_verdict).collect()
    }

    /// Returns the IDs of the validator transactions in `block`, which get no receipts.
    pub fn list_validator_transaction_ids(&self, block: &Block) -> Vec<TransactionId> {
        block
            .iter_validator_transactions()
            .map(|transaction| transaction.body.compute_id(&self.genesis.chain_id))
            .collect()
    }

    /// Returns `None` for each entry that is malformed or whose signer does not exist. A signer's
    /// key never changes, so the result stays valid after the lock is released.
    pub(super) fn resolve_signers<'a>(&self, entries: &'a [Entry]) -> Vec<Option<SignedEntry<'a>>> {
        let public_keys: Vec<_> = {
            let state = self.read_state();
            entries.iter().map(|entry| get_signer_key(&state, entry)).collect()
        };
        let signed_entries = entries.iter().zip(public_keys).map(|(entry, public_key)| {
            let public_key = public_key?;
            Some(SignedEntry { id: entry.compute_id(&self.genesis.chain_id), public_key, entry })
        });
        signed_entries.collect()
    }
}

/// Returns the ID of each entry that is present and has a valid signature.
pub(super) fn verify_entries(entries: &[Option<SignedEntry<'_>>]) -> Vec<Option<TransactionId>> {
    entries.par_chunks(VERIFICATION_CHUNK_LENGTH).flat_map_iter(verify_chunk).collect()
}

fn verify_chunk(entries: &[Option<SignedEntry<'_>>]) -> Vec<Option<TransactionId>> {
    let (indices, messages): (Vec<_>, Vec<_>) = (entries.iter().enumerate())
        .filter_map(|(index, entry)| Some((index, entry.as_ref()?.get_message())))
        .unzip();
    let mut ids: Vec<_> = entries.iter().map(|entry| Some(entry.as_ref()?.id)).collect();
    for message_index in ed25519::find_invalid(&messages) {
        ids[indices[message_index]] = None;
    }
    ids
}

/// Such an entry is a no-op. It counts as valid, since other nodes may have verified its batch while
/// the signer's key was in the state.
fn has_removed_signer(state: &ChainState, entry: &Entry) -> bool {
    let Entry::Validator(transaction) = entry else { return false };
    state.membership.is_removed_validator(transaction.body.validator)
}

fn get_signer_key(state: &ChainState, entry: &Entry) -> Option<Ed25519PublicKey> {
    match entry {
        Entry::Account(Transaction { body, .. }) => {
            body.check_form().ok()?;
            state.ledger.get_public_key(body.sender)
        }
        Entry::Validator(transaction) => {
            Some(state.membership.get_validator(transaction.body.validator)?.identity_key)
        }
    }
}
