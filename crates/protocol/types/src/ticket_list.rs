//! A draw's ticket list, and the commitment to it.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleTree;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{AccountId, hash_leaf_value};

/// Number of purchases in each [`TicketLeaf`] except the last.
pub const PURCHASES_PER_LEAF: usize = 64;

/// One entry of a draw's ticket list. Tickets are numbered from 0 in order of purchase.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Purchase {
    /// Holder of the tickets.
    pub buyer: AccountId,
    /// Number of consecutive tickets.
    pub ticket_count: u32,
}

/// A leaf of a ticket list's tree. With its path, it proves who holds each of its tickets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketLeaf {
    /// Number of tickets in the preceding leaves.
    pub first_ticket: u64,
    /// Consecutive entries of the list.
    pub purchases: Vec<Purchase>,
}

impl TicketLeaf {
    /// Returns the leaves that replace this last leaf of a list when `purchases` are appended.
    pub fn append_purchases(
        self,
        purchases: impl IntoIterator<Item = Purchase>,
    ) -> impl Iterator<Item = Self> {
        let mut next_ticket = self.first_ticket;
        let mut remainder = self.purchases.into_iter().chain(purchases).fuse();
        std::iter::from_fn(move || {
            let purchases: Vec<_> = remainder.by_ref().take(PURCHASES_PER_LEAF).collect();
            let first_ticket = next_ticket;
            next_ticket += purchases.iter().map(|entry| u64::from(entry.ticket_count)).sum::<u64>();
            (!purchases.is_empty()).then_some(Self { first_ticket, purchases })
        })
    }
}

/// The construction of a draw's `ticket_list_hash`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TicketListFormat {
    /// A hash chain. Only draws that finished under version 1 have it.
    #[default]
    Chain,
    /// The root of a Merkle tree of [`TicketLeaf`] values.
    Tree,
}

impl TicketListFormat {
    /// Returns the hash of the complete list `purchases`; [`Hash::ZERO`] if it is empty.
    pub fn hash_purchases(self, purchases: impl IntoIterator<Item = Purchase>) -> Hash {
        match self {
            Self::Chain => purchases.into_iter().fold(Hash::ZERO, |hash, purchase| {
                hash_value("dervanta/ticket-list", &(hash, purchase))
            }),
            Self::Tree => {
                let leaves = TicketLeaf::default().append_purchases(purchases);
                MerkleTree::from_leaves(leaves.map(|leaf| hash_leaf_value(&leaf))).get_root().hash
            }
        }
    }
}
