//! Checks of block entries, for producers, relays and voters.
//!
//! They run on the caller's thread pool, so that work for votes never queues behind clients.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::{self, SignedMessage};
use dervanta_lanes::{Admission, EntryVerdict, Payer};
use dervanta_types::*;
use rayon::prelude::*;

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
    /// Returns the IDs of the entries, if every entry is well formed, has a signer that exists at
    /// the tip, and has a valid signature.
    pub fn verify_batch(&self, batch: &Batch) -> Option<Vec<TransactionId>> {
        let entries: Vec<_> =
            self.resolve_signers(&batch.entries).into_iter().collect::<Option<_>>()?;
        let messages: Vec<_> = entries.iter().map(SignedEntry::get_message).collect();
        let is_valid = messages.par_chunks(VERIFICATION_CHUNK_LENGTH).all(ed25519::verify_batch);
        is_valid.then(|| entries.iter().map(|entry| entry.id).collect())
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

/// Returns the terms on which a producer takes `entry`, if it is inside its validity window, not
/// yet included, and paid for.
fn find_admission(
    state: &ChainState,
    id: &TransactionId,
    entry: &Entry,
    now_ms: u64,
) -> Option<Admission> {
    match entry {
        Entry::Account(transaction) => {
            let charge = state
                .ledger
                .check_transaction(state.get_parameters(), id, transaction, now_ms)
                .ok()?;
            let payer = Payer { class: 0, index: charge.payer.0, group_id: None };
            Some(Admission { payer, cost: charge.fee.0, allowance: charge.balance.0, priority: 0 })
        }
        _ if !is_within_validity_window(entry.get_expiry(), state.tip.height.get_next()) => None,
        Entry::Validator(transaction) => {
            let ValidatorTransactionBody { validator, operation, .. } = &transaction.body;
            let class = 1 + operation.get_kind() as u8;
            let payer = Payer { class, index: validator.0, group_id: operation.get_group_id() };
            let admission = Admission { payer, cost: 1, allowance: 1, priority: 0 };
            state.membership.is_useful(transaction).then_some(admission)
        }
    }
}

fn get_signer_key(state: &ChainState, entry: &Entry) -> Option<Ed25519PublicKey> {
    match entry {
        Entry::Account(Transaction { body, .. }) => {
            body.check_form().ok()?;
            Some(state.ledger.get_account(body.sender)?.public_key)
        }
        Entry::Validator(transaction) => {
            Some(state.membership.get_validator(transaction.body.validator)?.identity_key)
        }
    }
}
