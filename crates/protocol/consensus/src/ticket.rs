//! Private selection for a role: nobody else knows that a validator holds it before it acts.

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::encoding::hash_value;
use dervanta_types::{ValidatorId, View};
use serde::{Deserialize, Serialize};

use crate::{HeightContext, ValidatorSigner};

/// The role for which a ticket is drawn.
#[derive(Debug, Clone, Copy, Serialize)]
pub enum TicketRole {
    /// A private rank of this view.
    Rank(View),
    /// A volunteer collector in this period of the wall clock.
    Collector(u64),
}

/// What a ticket signs.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct TicketInput {
    /// Randomness of the height.
    pub randomness: Hash,
    /// The role.
    pub role: TicketRole,
}

/// The proof of a verifiable random function. A vote key has exactly one valid signature of each
/// [`TicketInput`], and is registered before its randomness is known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub BlsSignature);

impl TicketInput {
    /// Returns the ticket of `signer` at the height of `context`.
    pub fn sign_ticket(&self, context: &HeightContext, signer: &dyn ValidatorSigner) -> Ticket {
        Ticket(signer.sign_vote(context.parent.version, &self.compute_message()))
    }

    /// Returns whether `holder` is a validator of `context`, and `ticket` is its own.
    pub fn verify_ticket(
        &self,
        context: &HeightContext,
        holder: ValidatorId,
        ticket: &Ticket,
    ) -> bool {
        context.validators.get_position(holder).is_some_and(|position| {
            let keys = context.validators.get_keys();
            keys.verify_votes(&[position], &self.compute_message(), &ticket.0)
        })
    }

    fn compute_message(&self) -> Hash {
        hash_value("dervanta/role-ticket", self)
    }
}

impl Ticket {
    /// Returns the ticket's value if it qualifies, which on average `expected_count` of
    /// `population_count` tickets do. The values of those are uniform.
    pub fn compute_value(&self, expected_count: usize, population_count: usize) -> Option<u64> {
        let hash = hash_value("dervanta/role-ticket-value", self);
        let sample = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
        (u128::from(sample) * population_count as u128 / expected_count as u128).try_into().ok()
    }
}
