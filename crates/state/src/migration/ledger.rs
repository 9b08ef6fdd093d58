//! The ledger of version 1 as that of version 2.

use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_types::DrawId;
use dervanta_version1 as version1;

use super::reencode;

pub(super) fn migrate_ledger(source: &version1::State) -> Ledger {
    let (ledger, mut builder) = (&source.ledger, LedgerBuilder::new());
    ledger.get_accounts().iter().for_each(|account| builder.add_account(reencode(account)));
    ledger.iter_items().for_each(|item| builder.add_item(reencode(&item)));
    for (id, draw) in (0..).map(DrawId).zip(ledger.get_draws()) {
        builder.add_draw(reencode(draw), reencode(&ledger.get_purchases(id)));
    }
    let bonds = reencode(&ledger.get_summary().bonds);
    builder.resume_at(ledger.get_height(), bonds, ledger.iter_replay_entries());
    builder.build().expect("version 1 keeps the invariants of the ledger")
}
