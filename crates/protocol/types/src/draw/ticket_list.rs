//! A draw's ticket list, and the commitment to it.

use std::ops::Range;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{AccountId, Draw, LeafProof, hash_leaf_value};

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
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TicketLeaf {
    /// Number of tickets in the preceding leaves.
    pub first_ticket: u64,
    /// Consecutive entries of the list.
    pub purchases: Vec<Purchase>,
}

impl TicketLeaf {
    /// Returns the ticket numbers of each purchase of `account` in this leaf.
    pub fn iter_tickets(&self, account: AccountId) -> impl Iterator<Item = Range<u64>> {
        let mut end = self.first_ticket;
        self.purchases.iter().filter_map(move |purchase| {
            let start = end;
            end = start.saturating_add(purchase.ticket_count.into());
            (purchase.buyer == account).then_some(start..end)
        })
    }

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

/// A complete ticket list with its tree, which proves any account's tickets without a scan.
pub struct TicketTree {
    leaves: Vec<TicketLeaf>,
    tree: MerkleTree,
    /// Each buyer with the index of each leaf that has a purchase of it, ascending.
    buyers: Vec<(AccountId, u32)>,
}

impl TicketTree {
    /// Hashes and sorts `purchases`. The result takes about 17 bytes for each.
    pub fn new(purchases: &[Purchase]) -> Self {
        let leaves =
            Vec::from_iter(TicketLeaf::default().append_purchases(purchases.iter().copied()));
        let mut buyers = Vec::from_iter(
            (purchases.iter().enumerate())
                .map(|(index, purchase)| (purchase.buyer, (index / PURCHASES_PER_LEAF) as u32)),
        );
        buyers.sort_unstable();
        buyers.dedup();
        Self { tree: MerkleTree::from_leaves(leaves.iter().map(hash_leaf_value)), leaves, buyers }
    }

    /// Proves each leaf from `first_index` that has a purchase of `account`, ascending.
    pub fn prove_tickets(
        &self,
        account: AccountId,
        first_index: u32,
    ) -> impl Iterator<Item = LeafProof<TicketLeaf>> {
        let start = self.buyers.partition_point(|&entry| entry < (account, first_index));
        let entries = self.buyers[start..].iter().take_while(move |entry| entry.0 == account);
        entries.filter_map(|&(_, index)| {
            let path = self.tree.prove_leaf(index as usize)?;
            Some(LeafProof { leaf: self.leaves[index as usize].clone(), path })
        })
    }
}

/// Proves each leaf of the complete list `purchases` that has a purchase of `account`, ascending.
pub fn prove_tickets(
    purchases: &[Purchase],
    account: AccountId,
) -> impl Iterator<Item = LeafProof<TicketLeaf>> {
    Vec::from_iter(TicketTree::new(purchases).prove_tickets(account, 0)).into_iter()
}

impl Draw {
    /// Returns the root of a ticket list of the format [`TicketListFormat::Tree`].
    pub fn get_ticket_root(&self) -> MerkleRoot {
        let leaf_count = u64::from(self.purchase_count).div_ceil(PURCHASES_PER_LEAF as u64);
        MerkleRoot { leaf_count, hash: self.ticket_list_hash }
    }

    /// Returns the tickets of `account` in `proofs`, if those are ascending leaves of this draw's
    /// ticket list. Other leaves may hold further tickets of `account`.
    pub fn verify_tickets(
        &self,
        account: AccountId,
        proofs: &[LeafProof<TicketLeaf>],
    ) -> Option<Vec<Range<u64>>> {
        let root = self.get_ticket_root();
        let is_valid = self.ticket_list_format == TicketListFormat::Tree
            && proofs.is_sorted_by(|left, right| left.path.leaf_index < right.path.leaf_index)
            && proofs.iter().all(|proof| proof.is_under_root(&root));
        is_valid.then(|| proofs.iter().flat_map(|proof| proof.leaf.iter_tickets(account)).collect())
    }
}
