//! Builds the record index from the ledger, and advances it block by block.

use std::time::Instant;

use dervanta_types::*;

use super::{OwnerIndex, RecordIndex};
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

fn scan_ledger(chain: &dyn ChainSource) -> RecordIndex {
    let start_time = Instant::now();
    let ledger = chain.read_ledger();
    let LedgerSummary { height, account_count, .. } = ledger.get_summary();
    let mut records = RecordIndex { height, ..RecordIndex::default() };
    let hash_account = |id| {
        let account = ledger.get_account(id).expect("accounts are never removed");
        (records.hash_key(&account.public_key), id)
    };
    records.accounts_by_key_hash = (0..account_count).map(AccountId).map(hash_account).collect();
    records.owners =
        OwnerIndex::new(ledger.iter_item_holdings().filter_map(|(id, owner, is_listed)| {
            records.listed_items.extend(is_listed.then_some(id));
            Some((id, owner.get_account()?))
        }));
    ledger.iter_draw_ids().for_each(|id| records.refresh_draw(&ledger, id));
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
                | Operation::BurnItem { item }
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
    // Creation, cancellation and settlement move a draw's item prizes. If a new draw has already left
    // the state, a later block lists it as finished.
    let records = draws.iter().filter_map(|&id| block.find_draw(chain, id));
    items.extend(records.flat_map(|draw| draw.terms.prizes).filter_map(|prize| match prize {
        Prize::Item(item) => Some(item),
        Prize::Coins(_) => None,
    }));
    draws.extend(block.finished_draws.iter().map(|finished| finished.draw_id));
    // If the ledger is past this block, a later block lists the draws that closed here as settled.
    let ledger = chain.read_ledger();
    draws.extend(ledger.iter_closed_draws());

    let edit_records = |edit: &dyn Fn(&mut RecordIndex)| {
        edit(index.records.write().as_mut().expect("only this thread removes the records"));
    };
    accounts
        .into_iter()
        .for_each(|id| edit_records(&|records| records.refresh_account(&ledger, id)));
    items.into_iter().for_each(|id| edit_records(&|records| records.refresh_item(&ledger, id)));
    draws.into_iter().for_each(|id| edit_records(&|records| records.refresh_draw(&ledger, id)));
    edit_records(&|records| records.remove_absent_draws(&ledger));
    edit_records(&|records| records.height = block.height);
}
