//! The roots in the extension of a state summary.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleRoot;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ProtocolVersion, compute_list_root};

pub(crate) const EMPTY_ROOT: MerkleRoot = MerkleRoot { leaf_count: 0, hash: Hash::ZERO };

/// Names a tree of the state. A client hashes the root of a kind that it does not know like any other.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
pub struct RootKind(pub u32);

impl RootKind {
    /// The [`KeyHistory`](crate::KeyHistory) of each account.
    pub const KEY_HISTORIES: Self = Self(0);
    /// The [`AccountChannels`](crate::AccountChannels) of each account.
    pub const CHANNELS: Self = Self(1);
    /// The number of each protocol version from 5 up to that of the state.
    pub const VERSIONS: Self = Self(3);
    /// Each [`Asset`](crate::Asset).
    pub const ASSETS: Self = Self(12);
    /// Each [`Holding`](crate::Holding), in order of creation.
    pub const HOLDINGS: Self = Self(13);
    /// Each [`PrizeTable`](crate::PrizeTable).
    pub const TABLES: Self = Self(14);
    /// The [`PendingPlay`](crate::PendingPlay)s that the last block sold.
    pub const PENDING_PLAYS: Self = Self(15);
    /// The [`SettledPlay`](crate::SettledPlay)s of the last block.
    pub const SETTLED_PLAYS: Self = Self(16);
    /// Each [`Offer`](crate::Offer).
    pub const OFFERS: Self = Self(17);
    /// Each [`Grant`](crate::Grant).
    pub const GRANTS: Self = Self(18);
    /// The [`AccountGrants`](crate::AccountGrants) of each account.
    pub const ACCOUNT_GRANTS: Self = Self(19);

    /// Returns the root of this tree, which is empty unless `roots` lists it.
    pub fn find_root(self, roots: &[ExtensionRoot]) -> MerkleRoot {
        roots.iter().find(|entry| entry.kind == self).map_or(EMPTY_ROOT, |entry| entry.root)
    }
}

impl ProtocolVersion {
    /// Returns the root of [`RootKind::VERSIONS`] in a state whose version has `number`.
    pub fn compute_root(number: u32) -> MerkleRoot {
        compute_list_root(&Vec::from_iter(Self::V5.get_number()..=number))
    }

    /// Returns the rules of the state whose summary has the extension `roots`. An earlier version
    /// yields version 4, since the next block has at least that.
    pub fn from_roots(roots: &[ExtensionRoot]) -> Self {
        let later_count = RootKind::VERSIONS.find_root(roots).leaf_count;
        let number = later_count.saturating_add(Self::V4.get_number().into());
        Self::from_number(number.try_into().unwrap_or(u32::MAX))
    }
}

/// The root of a tree that has at least one leaf.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExtensionRoot {
    /// The tree.
    pub kind: RootKind,
    /// Its root.
    pub root: MerkleRoot,
}

impl Default for ExtensionRoot {
    fn default() -> Self {
        Self { kind: RootKind::default(), root: EMPTY_ROOT }
    }
}
