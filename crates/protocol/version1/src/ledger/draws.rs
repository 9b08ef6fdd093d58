//! The draw table, and the indices that keep a block's cost independent of the number of draws.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{
    AccountId, Draw, DrawChange, DrawId, DrawStatus, DrawTerms, Failure, Height, Prize, Purchase,
    SettledDraw, select_winners,
};
use dervanta_crypto::Hash;

use crate::ledger::closing::ClosingQueue;
use crate::ledger::table::Table;

/// A sold-out draw is due in any block, so its queue is in order of ID.
const SOLD_OUT_DUE_TIME_MS: u64 = 0;

pub(crate) type TicketLists = BTreeMap<DrawId, Vec<Purchase>>;

/// Returns the total of the coin prizes of `terms`.
pub(crate) fn sum_coin_prizes(terms: &DrawTerms) -> u128 {
    let get_coins = |prize: &Prize| match prize {
        Prize::Coins(amount) => u128::from(amount.0),
        Prize::Item(_) => 0,
    };
    terms.prizes.iter().map(get_coins).sum()
}

/// Returns the price of `ticket_count` tickets under `terms`.
pub(crate) fn compute_ticket_cost(terms: &DrawTerms, ticket_count: u32) -> u128 {
    u128::from(terms.ticket_price.0) * u128::from(ticket_count)
}

/// The life cycle of draws. The caller checks preconditions, and moves coins and items.
#[derive(Clone)]
pub(crate) struct Draws {
    table: Table<Vec<Draw>>,
    /// One list for each open or closed draw.
    ticket_lists: TicketLists,
    /// The open draws with tickets left, by `close_time_ms`.
    close_time_queue: ClosingQueue,
    /// The open draws that are sold out. Its separate budget keeps new draws, which can sell out
    /// at once, from delaying the other queue indefinitely.
    sold_out_queue: ClosingQueue,
    /// The closed draws, which the next block settles.
    settlement_queue: BTreeSet<DrawId>,
    /// The changes of status in the current block.
    status_changes: Vec<DrawChange>,
}

impl Draws {
    /// Builds the indices. `ticket_lists` may omit empty lists.
    pub(crate) fn new(records: Vec<Draw>, mut ticket_lists: TicketLists) -> Self {
        let [mut close_time_queue, mut sold_out_queue]: [ClosingQueue; 2] = Default::default();
        let mut settlement_queue = BTreeSet::new();
        for (draw, id) in records.iter().zip((0..).map(DrawId)) {
            match draw.status {
                DrawStatus::Open if draw.count_remaining_tickets() == 0 => {
                    sold_out_queue.insert_draw(SOLD_OUT_DUE_TIME_MS, id);
                }
                DrawStatus::Open => close_time_queue.insert_draw(draw.terms.close_time_ms, id),
                DrawStatus::Closed { .. } => _ = settlement_queue.insert(id),
                DrawStatus::Settled { .. } | DrawStatus::Cancelled => continue,
            }
            ticket_lists.entry(id).or_default();
        }
        let (table, status_changes) = (Table::new(records), Vec::new());
        Self {
            table,
            ticket_lists,
            close_time_queue,
            sold_out_queue,
            settlement_queue,
            status_changes,
        }
    }

    pub(crate) fn get_table(&self) -> &Table<Vec<Draw>> {
        &self.table
    }

    pub(crate) fn get_ticket_lists(&self) -> &TicketLists {
        &self.ticket_lists
    }

    pub(crate) fn get_draw(&self, id: DrawId) -> Result<&Draw, Failure> {
        self.table.get_store().get(id.to_index()).ok_or(Failure::UnknownDraw)
    }

    /// Appends an open draw. The table must not be full.
    pub(crate) fn open_draw(&mut self, creator: AccountId, terms: DrawTerms) {
        let id = DrawId(self.table.get_record_count().into());
        self.ticket_lists.insert(id, Vec::new());
        self.close_time_queue.insert_draw(terms.close_time_ms, id);
        self.status_changes.push(DrawChange { draw: id, status: DrawStatus::Open });
        self.table.push_record(Draw {
            creator,
            terms,
            ticket_count: 0,
            purchase_count: 0,
            ticket_list_hash: Hash::ZERO,
            status: DrawStatus::Open,
        });
    }

    /// Appends `purchase` to an active draw with enough tickets left. If that sells the draw out, it
    /// closes at once or waits for the budget.
    pub(crate) fn add_purchase(&mut self, id: DrawId, purchase: Purchase, height: Height) {
        self.ticket_lists.entry(id).or_default().push(purchase);
        let draw = self.edit_draw(id);
        draw.ticket_count += purchase.ticket_count;
        draw.purchase_count += 1;
        draw.ticket_list_hash = purchase.extend_list_hash(&draw.ticket_list_hash);
        if draw.count_remaining_tickets() == 0 {
            self.remove_close_time(id);
            self.sold_out_queue.insert_draw(SOLD_OUT_DUE_TIME_MS, id);
            self.close_sold_out_draws(height);
        }
    }

    /// Cancels an active draw that has sold no ticket, and returns its record.
    pub(crate) fn cancel_draw(&mut self, id: DrawId) -> &Draw {
        self.ticket_lists.remove(&id);
        self.remove_close_time(id);
        self.set_status(id, DrawStatus::Cancelled)
    }

    /// Closes sold-out draws while their budget lasts.
    pub(crate) fn close_sold_out_draws(&mut self, height: Height) {
        while let Some(id) =
            self.sold_out_queue.pop_due_draw(SOLD_OUT_DUE_TIME_MS, self.table.get_store())
        {
            self.close_draw(id, height);
        }
    }

    /// Closes draws with tickets left and `close_time_ms <= timestamp_ms` while their budget lasts.
    pub(crate) fn close_due_draws(&mut self, timestamp_ms: u64, height: Height) {
        while let Some(id) =
            self.close_time_queue.pop_due_draw(timestamp_ms, self.table.get_store())
        {
            self.close_draw(id, height);
        }
    }

    /// Selects the winners of the closed draw with the least ID, and returns its ticket list and
    /// its record.
    pub(crate) fn settle_next_draw(&mut self, randomness: &Hash) -> Option<(SettledDraw, &Draw)> {
        let id = self.settlement_queue.pop_first()?;
        let purchases = self.ticket_lists.remove(&id).expect("a closed draw has a ticket list");
        let draw = &self.table.get_store()[id.to_index()];
        let DrawStatus::Closed { closing_height } = draw.status else {
            unreachable!("draw {id} is in settlement_queue but is not closed");
        };
        let winners = select_winners(randomness, id, &purchases, draw.terms.prizes.len());
        let draw = self.set_status(id, DrawStatus::Settled { closing_height, winners });
        Some((SettledDraw { draw: id, purchases }, draw))
    }

    pub(crate) fn take_status_changes(&mut self) -> Vec<DrawChange> {
        std::mem::take(&mut self.status_changes)
    }

    pub(crate) fn commit_changes(&mut self) {
        self.close_time_queue.reset_budget();
        self.sold_out_queue.reset_budget();
        self.table.commit_changes();
    }

    fn close_draw(&mut self, id: DrawId, closing_height: Height) {
        self.settlement_queue.insert(id);
        self.set_status(id, DrawStatus::Closed { closing_height });
    }

    fn remove_close_time(&mut self, id: DrawId) {
        let close_time_ms = self.table.get_store()[id.to_index()].terms.close_time_ms;
        self.close_time_queue.remove_draw(close_time_ms, id);
    }

    fn set_status(&mut self, id: DrawId, status: DrawStatus) -> &Draw {
        self.status_changes.push(DrawChange { draw: id, status: status.clone() });
        let draw = self.edit_draw(id);
        draw.status = status;
        draw
    }

    fn edit_draw(&mut self, id: DrawId) -> &mut Draw {
        &mut self.table.edit_record(id.to_index())[id.to_index()]
    }
}
