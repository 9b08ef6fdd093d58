//! Builds the record index from the ledger, and advances it block by block.

use std::collections::BTreeSet;
use std::time::Instant;

use dervanta_ledger::Ledger;
use dervanta_types::*;

use super::RecordIndex;
use crate::block::BlockActivity;
use crate::{ChainSource, Index};

/// Applies the next block, or scans the ledger if that is unavailable. Returns whether there was
/// work.
pub(crate) fn advance_records(index: &Index) -> bool {
    let chain = &*index.chain;
    let height = index.records.read().as_ref().map(|records| records.height);
    if height.is_some_and(|height| height >= chain.get_height()) {
        return false;
    }
    match height.map(|height| BlockActivity::load(chain, height.get_next())) {
        Some(Ok(block)) => apply_block(index, &block),
        Some(Err(_)) | None => {
            let old_records = index.records.write().take();
            drop(old_records);
            let records = scan_ledger(chain);
            *index.records.write() = Some(records);
        }
    }
    true
}

fn visit_ledger<Id>(
    chain: &dyn ChainSource,
    ids: impl IntoIterator<Item = Id>,
    mut visit: impl FnMut(&Ledger, Id),
) {
    let ledger = chain.read_ledger();
    ids.into_iter().for_each(|id| visit(&ledger, id));
}

/// Builds the two large sets from lists, which is faster than insertion and fills their nodes.
fn scan_ledger(chain: &dyn ChainSource) -> RecordIndex {
    let start_time = Instant::now();
    let (height, summary) = {
        let ledger = chain.read_ledger();
        (ledger.get_height(), ledger.get_summary())
    };
    let mut records = RecordIndex { height, ..RecordIndex::default() };
    let mut accounts = Vec::with_capacity(summary.account_count as usize);
    visit_ledger(chain, (0..summary.account_count).map(AccountId), |ledger, id| {
        let account = ledger.get_account(id).expect("records are never removed");
        accounts.push((records.hash_key(&account.public_key), id));
    });
    records.accounts_by_key_hash = BTreeSet::from_iter(accounts);
    visit_ledger(chain, (0..summary.item_count).map(ItemId), |ledger, id| {
        let owner = records.refresh_listing(ledger, id);
        records.owners.push(owner);
    });
    records.items_by_owner = records.owners.iter().copied().zip((0..).map(ItemId)).collect();
    visit_ledger(chain, (0..summary.draw_count).map(DrawId), |ledger, id| {
        records.refresh_draw(ledger, id);
    });
    tracing::info!(%height, duration = ?start_time.elapsed(), "built the record index");
    records
}

fn apply_block(index: &Index, block: &BlockActivity) {
    let (mut accounts, mut items, mut draws) = (Vec::new(), Vec::new(), Vec::new());
    for transaction in &block.transactions {
        let Outcome::Applied(created) = transaction.outcome else { continue };
        match (&transaction.operation, created) {
            (_, Created::Account(account)) => accounts.push(account),
            (_, Created::Item(item))
            | (
                &(Operation::TransferItem { item, .. }
                | Operation::ListItem { item, .. }
                | Operation::CancelListing { item }
                | Operation::BuyItem { item, .. }),
                _,
            ) => items.push(item),
            (_, Created::Draw(draw)) | (&Operation::CancelDraw { draw }, _) => draws.push(draw),
            _ => {}
        }
    }
    draws.extend(&block.settled_draws);
    let chain = &*index.chain;
    // Creation, cancellation and settlement move a draw's item prizes.
    visit_ledger(chain, draws.iter().copied(), |ledger, id| {
        let prizes = ledger.get_draw(id).expect("records are never removed").terms.prizes;
        items.extend(prizes.into_iter().filter_map(|prize| match prize {
            Prize::Item(item) => Some(item),
            Prize::Coins(_) => None,
        }));
    });
    // If the ledger is past this block, a later block lists the draws that closed here as settled.
    draws.extend(chain.read_ledger().iter_closed_draws());

    let edit_records = |edit: &dyn Fn(&mut RecordIndex)| {
        edit(index.records.write().as_mut().expect("only this thread removes the records"));
    };
    visit_ledger(chain, accounts, |ledger, id| {
        edit_records(&|records| records.refresh_account(ledger, id));
    });
    visit_ledger(chain, items, |ledger, id| {
        edit_records(&|records| records.refresh_item(ledger, id));
    });
    visit_ledger(chain, draws, |ledger, id| {
        edit_records(&|records| records.refresh_draw(ledger, id));
    });
    edit_records(&|records| records.height = block.height);
}
