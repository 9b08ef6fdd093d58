//! Checks of block entries, for proposers and voters.
//!
//! They run on the caller's thread pool, so that work for votes never queues behind clients.

use std::collections::{HashMap, HashSet};

use dervanta_consensus::Candidates;
use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::{self, SignedMessage};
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

    /// Keeps, once each and in order, the valid entries that the next block can execute: inside
    /// their validity window, not yet included, and with a sender that can pay their fees.
    ///
    /// What fails these checks is dropped before its signature costs anything.
    pub fn filter_candidates(&self, mut entries: Vec<Entry>) -> Candidates {
        self.retain_executable(&mut entries);
        let signed_entries = self.resolve_signers(&entries);
        let ids = verify_entries(&signed_entries);
        let has_forgery =
            signed_entries.iter().zip(&ids).any(|(signed, id)| signed.is_some() && id.is_none());
        let entries = ids.into_iter().zip(entries).filter_map(|(id, entry)| Some((id?, entry)));
        let mut seen_ids = HashSet::new();
        Candidates {
            entries: entries.filter(|(id, _)| seen_ids.insert(*id)).collect(),
            has_forgery,
        }
    }

    fn retain_executable(&self, entries: &mut Vec<Entry>) {
        let state = self.read_state();
        let mut counts_by_sender = HashMap::new();
        entries.retain(|entry| {
            let (id, expiry) = (entry.compute_id(&self.genesis.chain_id), entry.get_expiry());
            is_within_validity_window(expiry, state.tip.height.get_next())
                && match entry {
                    Entry::Account(Transaction { body, .. }) => {
                        !state.ledger.is_included(&id, expiry) && {
                            let count = counts_by_sender.entry(body.sender).or_default();
                            *count += 1;
                            self.can_pay_fees(&state, body.sender, *count)
                        }
                    }
                    Entry::Validator(transaction) => state.membership.is_useful(transaction),
                }
        });
    }

    /// Returns the IDs of the validator transactions in `block`, which get no receipts.
    pub fn list_validator_transaction_ids(&self, block: &Block) -> Vec<TransactionId> {
        block
            .iter_validator_transactions()
            .map(|transaction| transaction.body.compute_id(&self.genesis.chain_id))
            .collect()
    }

    pub(super) fn can_pay_fees(&self, state: &ChainState, sender: AccountId, count: u32) -> bool {
        let fee = self.genesis.header.parameters.transaction_fee;
        let total_fee = u128::from(fee.0) * u128::from(count);
        let account = state.ledger.get_account(sender);
        account.is_some_and(|account| u128::from(account.balance.0) >= total_fee)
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

fn get_signer_key(state: &ChainState, entry: &Entry) -> Option<Ed25519PublicKey> {
    match entry {
        Entry::Account(Transaction { body, .. }) => {
            body.operation.check_form().ok()?;
            Some(state.ledger.get_account(body.sender)?.public_key)
        }
        Entry::Validator(transaction) => {
            Some(state.membership.get_validator(transaction.body.validator)?.identity_key)
        }
    }
}
