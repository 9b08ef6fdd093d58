//! The records of the market, and the roots of their trees.

use std::collections::BTreeMap;

use dervanta_crypto::merkle::{MerkleRoot, hash_children};
use dervanta_types::*;
use serde::Serialize;

use super::expiry_queue::ExpiryQueue;
use super::keyed_table::KeyedTable;
use super::table::{Table, UndoLog};

/// The part of the model's state that protocol version 4 added for the market.
#[derive(Default)]
pub struct MarketRecords {
    /// The assets, at their IDs less 1.
    pub assets: Table<Asset>,
    /// The prize tables.
    pub tables: Table<PrizeTable>,
    /// The offers.
    pub offers: Table<Offer>,
    /// The grants.
    pub grants: Table<Grant>,
    pub(super) holdings: KeyedTable<HoldingKey, Holding>,
    pub(super) account_grants: KeyedTable<AccountId, AccountGrants>,
    /// The units and editions that tables and pending plays reserve.
    pub(super) reserved_counts: KeyedTable<PrizeSource, u64>,
    pub(super) plays: PlayLog,
    pub(super) offer_expiries: ExpiryQueue,
    pub(super) grant_expiries: ExpiryQueue,
}

/// The plays of the current block, and the roots over those of each earlier height.
#[derive(Default)]
pub(super) struct PlayLog {
    pub pending: Vec<PendingPlay>,
    pub settled: Vec<SettledPlay>,
    savepoint_length: usize,
    earlier_roots: Vec<[MerkleRoot; 2]>,
}

impl MarketRecords {
    /// Returns the balance of the holding with `key`, or 0 if there is none.
    pub fn get_holding_balance(&self, key: HoldingKey) -> Amount {
        self.holdings.get_record(key).map_or(Amount(0), |holding| holding.balance)
    }

    /// Returns what applies to all grants of `account`.
    pub fn get_account_grants(&self, account: AccountId) -> AccountGrants {
        self.account_grants.get_record(account).copied().unwrap_or_default()
    }

    /// Returns the root of each tree after block `height`, which must be retained.
    pub fn compute_roots_at(&self, height: Height) -> [(RootKind, MerkleRoot); 8] {
        let earlier_roots = self.plays.earlier_roots.get(height.to_index()).copied();
        let [pending, settled] = earlier_roots.unwrap_or_else(|| self.plays.compute_roots());
        [
            (RootKind::ASSETS, self.assets.compute_grouped_root_at(height, 1)),
            (RootKind::HOLDINGS, self.holdings.get_table().compute_grouped_root_at(height, 4)),
            (RootKind::TABLES, self.tables.compute_grouped_root_at(height, 1)),
            (RootKind::PENDING_PLAYS, pending),
            (RootKind::SETTLED_PLAYS, settled),
            (RootKind::OFFERS, self.offers.compute_grouped_root_at(height, 1)),
            (RootKind::GRANTS, self.grants.compute_grouped_root_at(height, 1)),
            (RootKind::ACCOUNT_GRANTS, self.compute_account_grant_root_at(height)),
        ]
    }

    /// Hashes a tree of 2^32 leaves level by level, without its empty subtrees.
    fn compute_account_grant_root_at(&self, height: Height) -> MerkleRoot {
        let records = self.account_grants.iter_records_at(height);
        let mut nodes: BTreeMap<_, _> =
            records.map(|(account, record)| (account.0, hash_leaf_value(&[record][..]))).collect();
        let mut empty_hash = hash_leaf_value::<[AccountGrants]>(&[]);
        for _ in 0..32 {
            let get_node = |index| nodes.get(&index).unwrap_or(&empty_hash);
            let hash_parent = |index| hash_children(get_node(index & !1), get_node(index | 1));
            nodes = nodes.keys().map(|&index| (index / 2, hash_parent(index))).collect();
            empty_hash = hash_children(&empty_hash, &empty_hash);
        }
        let root = nodes.get(&0).map(|&hash| MerkleRoot { leaf_count: 1 << 32, hash });
        root.unwrap_or_else(|| compute_record_root::<AccountGrants>(&[]))
    }

    pub(super) fn list_undo_logs(&mut self) -> [&mut dyn UndoLog; 8] {
        [
            &mut self.assets,
            &mut self.tables,
            &mut self.offers,
            &mut self.grants,
            &mut self.holdings,
            &mut self.account_grants,
            &mut self.reserved_counts,
            &mut self.plays,
        ]
    }
}

impl PlayLog {
    fn compute_roots(&self) -> [MerkleRoot; 2] {
        [compute_record_root(&self.pending), compute_record_root(&self.settled)]
    }
}

impl UndoLog for PlayLog {
    fn begin_block(&mut self) {
        self.earlier_roots.push(self.compute_roots());
    }

    fn begin_savepoint(&mut self) {
        self.savepoint_length = self.pending.len();
    }

    fn end_savepoint(&mut self, is_applied: bool) {
        if !is_applied {
            self.pending.truncate(self.savepoint_length);
        }
    }
}

/// Returns the root of a tree in which each leaf is a list of one of `records`.
fn compute_record_root<R: Serialize>(records: &[R]) -> MerkleRoot {
    compute_list_root(&Vec::from_iter(records.chunks(1)))
}
