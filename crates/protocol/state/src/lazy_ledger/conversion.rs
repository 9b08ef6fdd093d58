//! The ledger of version 1 as that of version 2.
//!
//! Every record keeps its ID and its fields. An unfinished draw has no deposit, and commits to its
//! ticket list with a tree. A finished one keeps its hash chain, since its list has left the state.

use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_types::{Account, Amount, Draw, DrawId, Height, Item, Purchase, TicketListFormat};
use dervanta_version1 as version1;

use crate::reencoding::reencode_value;

pub(super) fn migrate_ledger(source: &version1::State) -> Ledger {
    let ledger = &source.ledger;
    let bonds = reencode_value(&ledger.get_summary().bonds);
    let mut builder = LedgerBuilder::at_height(ledger.get_height(), bonds);
    for account in ledger.get_accounts() {
        builder.add_account(Account::new(account.public_key, account.balance));
    }
    for version1::types::Item { owner, issuer, price, name } in ledger.iter_items() {
        builder.add_item(Item { owner: reencode_value(&owner), price, ..Item::new(issuer, name) });
    }
    for (id, draw) in (0..).map(DrawId).zip(ledger.get_draws()) {
        let purchases: Vec<Purchase> =
            reencode_value(&ledger.get_purchases(id).unwrap_or_default());
        builder.add_draw(migrate_draw(draw), purchases);
    }
    ledger.iter_replay_entries().for_each(|(expiry, id)| builder.add_included_id(id, expiry));
    let parameters = (&source.membership.parameters).into();
    builder.build(&parameters).expect("version 1 keeps the invariants of the ledger")
}

pub(super) fn migrate_draw(source: &version1::types::Draw) -> Draw {
    Draw {
        creator: source.creator,
        terms: reencode_value(&source.terms),
        ticket_count: source.ticket_count,
        purchase_count: source.purchase_count,
        ticket_list_hash: source.ticket_list_hash,
        status: reencode_value(&source.status),
        ticket_list_format: TicketListFormat::Chain,
        status_height: Height(0),
        open_time_ms: 0,
        deposit: Amount(0),
        rules: Vec::new(),
    }
}
