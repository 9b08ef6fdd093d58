//! Faults in which entries a node forwards, and which it puts into its batches.

use std::collections::BTreeSet;
use std::slice;

use dervanta_lanes::{Admission, Content, EntryVerdict, Input, LaneRequest, Message, Payer};
use dervanta_overlay::Retry;
use dervanta_types::{
    Entry, Height, LANE_COUNT, TransactionId, VALIDATOR_TRANSACTION_NAMESPACE, ValidatorOperation,
    ValidatorTransaction, ValidatorTransactionBody,
};

use super::Environment;
use crate::Behaviour;
use crate::forgery::create_invalid_entry;

/// `forge-transactions` adds this many entries to each message that it forwards.
const FORGERY_COUNT: u64 = 1000;
/// The encoded size of a heartbeat, rounded down.
const HEARTBEAT_BYTES: f64 = 80.0;

/// Makes the local producer take an entry whatever its check says.
const UNLIMITED_ADMISSION: Admission = Admission {
    payer: Payer { class: 0, index: u32::MAX as u64, group_id: None },
    cost: 0,
    allowance: u64::MAX,
    priority: 0,
    needs_verification: false,
};

#[derive(Default)]
pub struct EntryFaults {
    injection_retry: Retry,
    padding_count: u128,
    /// The entries of the latest injection.
    injected_ids: BTreeSet<TransactionId>,
    /// The forwarded entries whose signatures the node has changed, until the data path checks them.
    corrupted_ids: BTreeSet<TransactionId>,
    /// The entries that the node's API has refused, until the data path checks them.
    refused_ids: BTreeSet<TransactionId>,
    /// For each entry of the check in progress, whether it is injected and whether the API refused it.
    check_flags: Vec<(bool, bool)>,
}

impl EntryFaults {
    pub fn filter_input(&mut self, env: &Environment, input: &mut Input) {
        match input {
            Input::Request(LaneRequest::Submit(entries)) => {
                entries.retain(|(_, entry)| !trigger_drop(env, entry))
            }
            Input::Message(
                _,
                Message { content: Content::Forward { target, entries, .. }, .. },
            ) => {
                if *target != env.tip.local_id && env.control.trigger_action(Behaviour::DropRelay) {
                    entries.clear();
                }
                entries.retain(|entry| !trigger_drop(env, entry));
                for entry in entries.iter_mut().filter(|_| *target == env.tip.local_id) {
                    self.corrupt_entry(env, entry);
                }
            }
            Input::EntriesChecked(verdicts) => {
                for (verdict, &(is_injected, was_refused)) in
                    verdicts.iter_mut().zip(&self.check_flags)
                {
                    let is_refused = *verdict == EntryVerdict::Unusable;
                    if is_injected
                        || (is_refused && env.control.trigger_action(Behaviour::AdmitEverything))
                    {
                        *verdict = EntryVerdict::Valid(UNLIMITED_ADMISSION);
                    } else if was_refused && matches!(verdict, EntryVerdict::Valid(_)) {
                        // Only the API refuses a late purchase. Keeping it has an effect from here.
                        env.control.trigger_action(Behaviour::AdmitEverything);
                    }
                }
            }
            _ => {}
        }
    }

    /// Keeps the ID of an account's `entry`, so that a batch with it could hide the true one.
    fn corrupt_entry(&mut self, env: &Environment, entry: &mut Entry) {
        if let Entry::Account(transaction) = entry
            && env.control.trigger_action(Behaviour::CorruptCopies)
        {
            transaction.signature.0[40] ^= 1;
            self.corrupted_ids.insert(transaction.body.compute_id(&env.chain_id));
        }
    }

    pub fn add_refused_id(&mut self, id: TransactionId) {
        self.refused_ids.insert(id);
    }

    pub fn start_check(&mut self, entries: &[(TransactionId, Entry)]) {
        self.check_flags = entries
            .iter()
            .map(|(id, _)| {
                (
                    self.injected_ids.contains(id) | self.corrupted_ids.remove(id),
                    self.refused_ids.remove(id),
                )
            })
            .collect();
    }

    /// Returns the input that gives the local producer its padding or its invalid entry.
    pub fn poll_injection(&mut self, env: &mut Environment) -> Option<Input> {
        let (tip, interval) = (&env.tip, env.get_network_delay());
        let behaviours = [Behaviour::PadBatches, Behaviour::InvalidLaneBatch];
        let behaviour =
            behaviours.into_iter().find(|&behaviour| env.control.is_enabled(behaviour))?;
        let mut terms = tip.schedule.get_terms().iter();
        terms.find(|term| term.producer == tip.local_id && term.is_active(tip.height))?;
        self.injection_retry.poll_attempt(&mut env.clock, interval)?;
        env.control.record_action(behaviour);
        let entries = if behaviour == Behaviour::PadBatches {
            let share_bytes = f64::from(tip.parameters.max_block_bytes) / LANE_COUNT as f64;
            let round_fraction =
                interval.as_millis() as f64 / tip.parameters.round_interval_ms as f64;
            let entry_count = (share_bytes * round_fraction / HEARTBEAT_BYTES) as usize;
            (0..entry_count).map(|_| self.sign_padding(env)).collect()
        } else {
            vec![create_invalid_entry(Height(tip.height.0 + 2))]
        };
        self.injected_ids = entries.iter().map(|entry| entry.compute_id(&env.chain_id)).collect();
        Some(create_local_forward(env, entries))
    }

    /// Returns a valid heartbeat, which pays no fee.
    fn sign_padding(&mut self, env: &Environment) -> Entry {
        self.padding_count += 1;
        let body = ValidatorTransactionBody {
            validator: env.tip.local_id,
            signed_height: env.tip.height,
            operation: ValidatorOperation::Heartbeat { nonce: self.padding_count.to_le_bytes() },
        };
        let payload = dervanta_crypto::Hash(body.compute_id(&env.chain_id).0);
        let signature = env.tip.keys.sign_payload(VALIDATOR_TRANSACTION_NAMESPACE, &payload);
        Entry::Validator(Box::new(ValidatorTransaction { body, signature }))
    }
}

/// Returns the input that passes `entries` to the local producer.
pub fn create_local_forward(env: &Environment, entries: Vec<Entry>) -> Input {
    let content = Content::Forward {
        target: env.tip.local_id,
        relay_count: 0,
        check_height: Height(0),
        entries,
    };
    Input::Message(env.tip.local_id, Message { tips: Vec::new(), content })
}

/// Returns whether the node discards `entry`.
fn trigger_drop(env: &Environment, entry: &Entry) -> bool {
    let control = &env.control;
    match entry {
        Entry::Validator(transaction)
            if matches!(
                transaction.body.operation,
                ValidatorOperation::CertifyParticipation(_)
            ) =>
        {
            // The node's own certificate would hold the vote that it has sent to nobody.
            let behaviours: &[_] = if transaction.body.validator == env.tip.local_id {
                &[Behaviour::FreeRide, Behaviour::Withhold]
            } else {
                &[Behaviour::HideVotes]
            };
            behaviours.iter().any(|&behaviour| control.trigger_action(behaviour))
        }
        Entry::Validator(transaction) => {
            transaction.body.operation.is_key_setup()
                && transaction.body.validator != env.tip.local_id
                && control.trigger_action(Behaviour::DkgCensor)
        }
        _ if control.is_any_censored(slice::from_ref(entry)) => {
            control.trigger_action(Behaviour::Censor)
        }
        _ => control.trigger_action(Behaviour::DropTransactions),
    }
}

pub fn append_forgeries(env: &Environment, entries: &mut Vec<Entry>) {
    if env.control.trigger_action(Behaviour::ForgeTransactions) {
        let expiries = (0..FORGERY_COUNT).map(|index| Height(env.tip.height.0 + 2 + index % 8));
        entries.extend(expiries.map(create_invalid_entry));
    }
}
