//! The account table at past heights.
//!
//! Each block stores the values that it replaced. A table is rebuilt by reverting blocks from the
//! ledger, or from a stored copy of all balances. Those copies are frequent enough that the cost is
//! proportional to the number of accounts, however old the height is. The table of a nearby height
//! is updated instead, at a cost that is proportional to the changes between the two.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use dervanta_crypto::merkle::{MerkleTree, hash_leaves};
use dervanta_ledger::{Ledger, RecordChange};
use dervanta_types::encoding::{append_encoding, decode};
use dervanta_types::*;

use super::error::HistoryResult;
use super::keys::{List, Position};
use super::reader::StateReader;
use super::writer::BlockWriter;

/// Number of accounts that are stored or hashed together. It is a multiple of the length of a leaf.
const CHUNK_LENGTH: usize = 4096;
/// Cost of reverting a block, in addition to 1 for each of its balances.
const BLOCK_REVERT_COST: u64 = 64;
/// All balances are stored once the cost of reverting exceeds this for each account.
const MAX_REVERT_COST_PER_ACCOUNT: u64 = 4;
/// Time after its last use at which a table is freed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

impl BlockWriter {
    /// Stores what the block replaced in `parent`, and returns the new `revert_cost`. A parent of
    /// protocol version 1 is `None`, since its accounts cannot be proven.
    pub(super) fn add_past_accounts(
        &mut self,
        parent: Option<&Ledger>,
        ledger: &Ledger,
        revert_cost: u64,
    ) -> u64 {
        let mut old_balances = Vec::new();
        for RecordChange { id, old, new } in ledger.diff_accounts(parent.or(Some(ledger))) {
            let (id, Some(old), Some(new)) = (AccountId(id as u32), old, new) else { continue };
            old_balances.push((id, old.balance));
            if (old.public_key, old.key_change) != (new.public_key, new.key_change) {
                self.insert_at_end(List::OldKeys(id), &old);
            }
        }
        if old_balances.is_empty() {
            return revert_cost;
        }
        self.insert_at_end(List::OldBalances, &old_balances);
        let revert_cost = revert_cost + BLOCK_REVERT_COST + old_balances.len() as u64;
        if revert_cost
            <= MAX_REVERT_COST_PER_ACCOUNT
                * (u64::from(ledger.get_summary().account_count) + BLOCK_REVERT_COST)
        {
            return revert_cost;
        }
        for (chunk, slot) in list_balances(ledger).chunks(CHUNK_LENGTH).zip(0..) {
            self.insert_value(List::BalanceTables, slot, &chunk);
        }
        0
    }
}

fn list_balances(ledger: &Ledger) -> Vec<Amount> {
    (0..ledger.get_summary().account_count)
        .map(|id| get_account(ledger, AccountId(id)).balance)
        .collect()
}

fn get_account(ledger: &Ledger, id: AccountId) -> Account {
    ledger.get_account(id).expect("accounts are never removed")
}

/// The balances and the Merkle tree of one height, at 16 bytes for each account.
pub(crate) struct PastAccounts {
    pub height: Height,
    pub tree: MerkleTree,
    balances: Vec<Amount>,
    use_time: Instant,
}

impl PastAccounts {
    /// Rebuilds the table that `summary` commits to. `reader` covers the blocks after it.
    pub fn load(reader: &StateReader, summary: &LedgerSummary) -> HistoryResult<Self> {
        let height = summary.height;
        let mut balances = reader.load_balances(height)?;
        balances.truncate(summary.account_count as usize);
        let mut table =
            Self { height, tree: MerkleTree::default(), balances, use_time: Instant::now() };
        let mut hashes = Vec::new();
        for start in (0..table.balances.len()).step_by(CHUNK_LENGTH) {
            let accounts = table.load_accounts(reader, start, CHUNK_LENGTH)?;
            let leaves = accounts.chunks(Account::RECORDS_PER_LEAF);
            hashes.extend(hash_leaves(leaves, |leaf, buffer| append_encoding(&leaf, buffer)));
        }
        table.tree = MerkleTree::from_leaves(hashes);
        Ok(table)
    }

    /// Turns this into the table that `summary` commits to, by rehashing only the leaves that differ.
    /// Returns `None` if [`Self::load`] is cheaper, or if `reader` lacks the blocks between the two.
    pub fn move_to(
        mut self,
        reader: &StateReader,
        summary: &LedgerSummary,
    ) -> HistoryResult<Option<Self>> {
        if self.height == summary.height {
            return Ok(Some(self));
        }
        let (old_count, new_count) = (self.balances.len(), summary.account_count as usize);
        let max_cost = (new_count / Account::RECORDS_PER_LEAF) as u64
            + MAX_REVERT_COST_PER_ACCOUNT * BLOCK_REVERT_COST;
        let is_covered =
            reader.first_height <= self.height.get_next() && self.height <= reader.height;
        let heights = [self.height.min(summary.height), self.height.max(summary.height)];
        let remaining_cost = max_cost.checked_sub(new_count.saturating_sub(old_count) as u64);
        let Some(max_cost) = remaining_cost.filter(|_| is_covered) else { return Ok(None) };
        let Some(mut ids) = reader.collect_changed_accounts(heights, max_cost)? else {
            return Ok(None);
        };
        ids.retain(|&id| id < new_count);
        // The last leaf can lose accounts.
        ids.extend(
            (old_count.min(new_count).saturating_sub(1)..new_count)
                .filter(|_| old_count != new_count),
        );
        let mut leaf_indices = Vec::from_iter(ids.iter().map(|id| id / Account::RECORDS_PER_LEAF));
        leaf_indices.dedup();
        self.height = summary.height;
        self.balances.resize(new_count, Amount(0));
        reader.restore_balances(self.height, ids, &mut self.balances)?;
        self.tree.truncate_leaves(new_count.div_ceil(Account::RECORDS_PER_LEAF));
        let hash_leaf = |index: usize| {
            let leaf = self.load_accounts(
                reader,
                index * Account::RECORDS_PER_LEAF,
                Account::RECORDS_PER_LEAF,
            )?;
            Ok((index, hash_leaf_value(&leaf)))
        };
        let updates = leaf_indices.into_iter().map(hash_leaf).collect::<HistoryResult<Vec<_>>>()?;
        self.tree.update_leaves(updates);
        Ok(Some(self))
    }

    /// Proves the leaf of an account that existed at the table's height.
    pub fn prove_account(
        &mut self,
        reader: &StateReader,
        id: AccountId,
    ) -> HistoryResult<RecordProof<Account>> {
        self.use_time = Instant::now();
        let (leaf_index, leaf_length) =
            (id.to_index() / Account::RECORDS_PER_LEAF, Account::RECORDS_PER_LEAF);
        let leaf = self.load_accounts(reader, leaf_index * leaf_length, leaf_length)?;
        Ok(LeafProof { leaf, path: self.tree.prove_leaf(leaf_index).expect("the account exists") })
    }

    pub fn is_expired(&self) -> bool {
        self.use_time.elapsed() > IDLE_TIMEOUT
    }

    /// Returns at most `count` accounts from the ID `start`.
    fn load_accounts(
        &self,
        reader: &StateReader,
        start: usize,
        count: usize,
    ) -> HistoryResult<Vec<Account>> {
        let next_block = Position::for_block_start(self.height.get_next());
        let load_account = |(&balance, id)| {
            let mut account = get_account(&reader.state.ledger, AccountId(id));
            if account.key_change.is_some()
                && let Some((_, value)) =
                    reader.find_next_entry(List::OldKeys(AccountId(id)), next_block)?
            {
                account = decode(&value)?;
            }
            Ok(Account { balance, ..account })
        };
        self.balances[start..].iter().take(count).zip(start as u32..).map(load_account).collect()
    }
}

impl StateReader<'_> {
    /// Returns the accounts that the blocks above `base_height` up to `last_height` changed, unless
    /// reverting those blocks costs more than `max_cost`.
    fn collect_changed_accounts(
        &self,
        [base_height, last_height]: [Height; 2],
        max_cost: u64,
    ) -> HistoryResult<Option<BTreeSet<usize>>> {
        let positions = Position::for_block_start(base_height.get_next())
            ..=Position::for_block_end(last_height);
        let (mut ids, mut cost) = (Vec::new(), 0);
        for entry in self.store.scan_list(List::OldBalances, positions) {
            let old_balances: Vec<(AccountId, Amount)> = decode(&entry?.1)?;
            cost += BLOCK_REVERT_COST + old_balances.len() as u64;
            if cost > max_cost {
                return Ok(None);
            }
            ids.extend(old_balances.iter().map(|(id, _)| id.to_index()));
        }
        Ok(Some(BTreeSet::from_iter(ids)))
    }

    /// Sets the `balances` of `ids` to their values after `height`.
    fn restore_balances(
        &self,
        height: Height,
        mut ids: BTreeSet<usize>,
        balances: &mut [Amount],
    ) -> HistoryResult<()> {
        let table = self.find_next_entry(List::BalanceTables, Position::for_block_start(height))?;
        let table_height = table.map(|(start, _)| start.height);
        let end = Position::for_block_end(table_height.unwrap_or(self.height));
        let mut entries = self
            .store
            .scan_list(List::OldBalances, Position::for_block_start(height.get_next())..=end);
        // The first later change of an account has replaced its balance of `height`.
        while !ids.is_empty()
            && let Some((_, value)) = entries.next().transpose()?
        {
            for (id, old_balance) in decode::<Vec<(AccountId, Amount)>>(&value)? {
                if ids.remove(&id.to_index()) {
                    balances[id.to_index()] = old_balance;
                }
            }
        }
        for ids in
            Vec::from_iter(ids).chunk_by(|id, next_id| id / CHUNK_LENGTH == next_id / CHUNK_LENGTH)
        {
            let Some(height) = table_height else {
                ids.iter().for_each(|&id| {
                    balances[id] = get_account(&self.state.ledger, AccountId(id as u32)).balance
                });
                continue;
            };
            let position = Position { height, slot: (ids[0] / CHUNK_LENGTH) as u32 };
            let chunk: Vec<Amount> =
                decode(&self.store.load_value(List::BalanceTables, position)?)?;
            // The caller compares the root, which a short chunk makes false.
            ids.iter().for_each(|&id| {
                balances[id] = chunk.get(id % CHUNK_LENGTH).copied().unwrap_or_default()
            });
        }
        Ok(())
    }

    /// Returns the balances after `height`, followed by values for some later accounts.
    fn load_balances(&self, height: Height) -> HistoryResult<Vec<Amount>> {
        let table = self.find_next_entry(List::BalanceTables, Position::for_block_start(height))?;
        let end =
            Position::for_block_end(table.as_ref().map_or(self.height, |(start, _)| start.height));
        let mut balances = Vec::new();
        match table {
            Some((start, _)) => {
                for entry in self.store.scan_list(List::BalanceTables, start..=end) {
                    balances.extend(decode::<Vec<Amount>>(&entry?.1)?);
                }
            }
            None => balances = list_balances(&self.state.ledger),
        }
        let start = Position::for_block_start(height.get_next());
        for entry in self.store.scan_list(List::OldBalances, start..=end).rev() {
            for (id, old_balance) in decode::<Vec<(AccountId, Amount)>>(&entry?.1)? {
                if let Some(balance) = balances.get_mut(id.to_index()) {
                    *balance = old_balance;
                }
            }
        }
        Ok(balances)
    }
}
