//! Who may propose in a view: five public ranks, and then the holders of tickets.

use dervanta_crypto::Hash;
use dervanta_types::encoding::hash_value;
use dervanta_types::{RoleCandidates, ValidatorId, View};

use crate::Ticket;
use crate::roles::sample_validators;

/// Number of ranks that get a turn before a view times out.
pub const RANK_COUNT: usize = 12;
/// Number of ranks that follow from the beacon, and propose at the round's end. With 30% faulty,
/// all of them are faulty in one view of 400.
pub const PUBLIC_RANK_COUNT: usize = 5;
/// Mean number of tickets that qualify in a view. With 30% faulty, no correct validator holds one
/// in one view of 70,000.
const EXPECTED_TICKET_COUNT: usize = 16;
/// Length of the shuffle's prefix that is searched for live validators. Two thirds are live, so it
/// lacks one for a public rank with probability 2^-78.
const SHUFFLE_LENGTH: usize = 64;

/// A proposer's priority in one view. A lower value is better.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Selects the turn. It is below [`RANK_COUNT`], and several tickets can have the same one.
    pub index: usize,
    /// Orders the tickets of one index.
    ticket_value: u64,
    /// The validator that has the rank.
    pub proposer: ValidatorId,
}

impl Rank {
    /// Returns the rank of entry `index` of [`rank_proposers`].
    pub(crate) fn from_index(index: usize, proposer: ValidatorId) -> Self {
        Self { index, ticket_value: 0, proposer }
    }

    /// Returns the private rank of `ticket` in a set of `validator_count`, if it qualifies.
    pub fn from_ticket(
        ticket: &Ticket,
        proposer: ValidatorId,
        validator_count: usize,
    ) -> Option<Self> {
        let ticket_value = ticket.compute_value(EXPECTED_TICKET_COUNT, validator_count)?;
        let offset = (u128::from(ticket_value) * (RANK_COUNT - PUBLIC_RANK_COUNT) as u128) >> 64;
        Some(Self { index: PUBLIC_RANK_COUNT + offset as usize, ticket_value, proposer })
    }
}

/// Returns the validators that have the public ranks of `view`: the first live entries of its shuffle.
pub fn rank_proposers(
    randomness: &Hash,
    view: View,
    validators: &[ValidatorId],
    candidates: &RoleCandidates,
) -> Vec<ValidatorId> {
    let seed = hash_value("dervanta/ranks", &(randomness, view));
    let shuffle = sample_validators(seed, validators, SHUFFLE_LENGTH).into_iter();
    shuffle.filter(|&id| candidates.is_live(id)).take(PUBLIC_RANK_COUNT).collect()
}
