//! The records in which two ledgers differ.
//!
//! Subtrees with equal hashes are skipped, so the cost depends on the difference and not on the size.

use dervanta_types::encoding::decode;
use dervanta_types::{Account, Asset, Collection, Draw, Grant, Item, Offer, PrizeTable};

use crate::Ledger;
use crate::table::{Layout, Table};
use crate::tree::{LeafArray, Span, Tree, get_empty_hash};

/// A record that differs between two ledgers. It is `None` in a ledger whose leaves do not hold it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecordChange<R> {
    /// Index of the record.
    pub id: u64,
    /// The record in the earlier ledger.
    pub old: Option<R>,
    /// The record in the later ledger.
    pub new: Option<R>,
}

impl Ledger {
    /// Returns the accounts that changed since the `ancestor` state, or else all of them, ascending.
    pub fn diff_accounts<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<Account>> {
        diff_records(ancestor.map(|ledger| &ledger.accounts), &self.accounts)
    }

    /// Performs [`Self::diff_accounts`] for items.
    pub fn diff_items<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<Item>> {
        diff_records(ancestor.map(|ledger| &ledger.items), &self.items)
    }

    /// Performs [`Self::diff_accounts`] for collections.
    pub fn diff_collections<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<Collection>> {
        diff_records(ancestor.map(|ledger| &ledger.collections), &self.collections)
    }

    /// Performs [`Self::diff_accounts`] for assets, by the index of their records.
    pub fn diff_assets<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<Asset>> {
        diff_records(ancestor.map(|ledger| &ledger.market.assets), &self.market.assets)
    }

    /// Performs [`Self::diff_accounts`] for prize tables.
    pub fn diff_tables<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<PrizeTable>> {
        diff_records(ancestor.map(|ledger| &ledger.market.tables), &self.market.tables)
    }

    /// Performs [`Self::diff_accounts`] for offers.
    pub fn diff_offers<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<Offer>> {
        diff_records(ancestor.map(|ledger| &ledger.market.offers), &self.market.offers)
    }

    /// Performs [`Self::diff_accounts`] for grants.
    pub fn diff_grants<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<Grant>> {
        diff_records(ancestor.map(|ledger| &ledger.market.grants), &self.market.grants)
    }

    /// Performs [`Self::diff_accounts`] for draws.
    pub fn diff_draws<'a>(
        &'a self,
        ancestor: Option<&'a Self>,
    ) -> impl Iterator<Item = RecordChange<Draw>> {
        diff_records(ancestor.map(|ledger| ledger.draws.get_table()), self.draws.get_table())
    }
}

fn diff_records<'a, L: Layout<Record: PartialEq>>(
    old_table: Option<&'a Table<L>>,
    new_table: &'a Table<L>,
) -> impl Iterator<Item = RecordChange<L::Record>> {
    let (mut buffer, leaf_length) = (Vec::new(), L::RECORDS_PER_LEAF);
    diff_leaves(old_table.map(Table::get_tree), new_table.get_tree()).flat_map(move |leaf_index| {
        let [mut old_records, mut new_records] = [old_table, Some(new_table)].map(|table| {
            let records = table.and_then(|table| load_records(table, leaf_index, &mut buffer));
            records.unwrap_or_default().into_iter()
        });
        ((leaf_index * leaf_length as u64..).take(leaf_length))
            .map(move |id| RecordChange { id, old: old_records.next(), new: new_records.next() })
            .filter(|change| change.old != change.new)
    })
}

fn load_records<L: Layout>(
    table: &Table<L>,
    leaf_index: u64,
    buffer: &mut Vec<u8>,
) -> Option<Vec<L::Record>> {
    buffer.clear();
    table.encode_leaf(leaf_index, table.get_tree().get_leaf(leaf_index)?, buffer);
    Some(decode(buffer).expect("a leaf is a list of records"))
}

/// Returns the indices of the leaves that differ, ascending. An absent leaf equals an empty one.
fn diff_leaves<'a, A: LeafArray>(
    old_tree: Option<&'a Tree<A>>,
    new_tree: &'a Tree<A>,
) -> impl Iterator<Item = u64> {
    let old_root = Span::for_root(old_tree.map_or(0, |tree| tree.get_root().leaf_count));
    let new_root = Span::for_root(new_tree.get_root().leaf_count);
    let mut spans = Vec::from_iter((new_root.end > 0).then_some(new_root));
    std::iter::from_fn(move || {
        while let Some(span) = spans.pop_if(|span| span.level > 0) {
            let new_hashes = new_tree.get_child_hashes(span);
            let old_hashes = old_tree
                .filter(|_| span.level <= old_root.level && span.start < old_root.end)
                .map(|tree| tree.get_child_hashes(span));
            for index in (0..span.count_children()).rev() {
                let child = span.get_child(index);
                let old_hash = if child.start < old_root.end {
                    old_hashes.map(|hashes| hashes[index])
                } else {
                    Some(get_empty_hash(child.level))
                };
                spans.extend((old_hash != Some(new_hashes[index])).then_some(child));
            }
        }
        spans.pop().map(|leaf| leaf.start)
    })
}
