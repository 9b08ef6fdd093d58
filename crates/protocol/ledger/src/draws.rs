//! The draw table, and the life cycle of draws. The caller moves coins and items.

use std::collections::BTreeSet;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_types::encoding::append_encoding;
use dervanta_types::{
    AccountId, Amount, BlockResults, Draw, DrawChange, DrawId, DrawRecord, DrawStatus, Failure,
    PURCHASE_STATE_BYTES, Purchase, SettledDraw,
};
use imbl::OrdMap;

use crate::closing::{ClosingBudget, DrawQueues, Queue, compute_closing_cost, get_queue_position};
use crate::table::{Layout, Table};
use crate::ticket_list::TicketList;
use crate::tree::FANOUT;

#[derive(Clone)]
pub(crate) struct StoredDraw {
    pub record: Draw,
    /// Empty once the draw is finished.
    pub tickets: TicketList,
    /// The tickets of each buyer, if the draw limits them and is not finished.
    holdings: OrdMap<AccountId, u32>,
}

#[derive(Clone, Default)]
pub(crate) struct DrawLayout;

impl Layout for DrawLayout {
    type Record = Draw;
    /// `None` once the draw has left the state.
    type Row = Option<Arc<StoredDraw>>;
    type Leaves = [Self::Row; FANOUT];
    const RECORDS_PER_LEAF: usize = 1;

    fn create_row(&mut self, _: u64, record: Draw) -> Self::Row {
        Some(Arc::new(StoredDraw {
            record,
            tickets: TicketList::default(),
            holdings: OrdMap::new(),
        }))
    }

    fn encode_record(&self, _: u64, row: &Self::Row, buffer: &mut Vec<u8>) {
        append_encoding(&row.as_ref().expect("the leaf is not empty").record, buffer);
    }

    fn measure_row(&self, row: &Self::Row) -> u64 {
        let Some(StoredDraw { record, .. }) = row.as_deref() else { return 0 };
        let list_bytes = if record.is_finished() {
            0
        } else if record.open_time_ms == 0 {
            // A draw of version 1 has paid no deposit, so it reserves nothing.
            PURCHASE_STATE_BYTES * u64::from(record.purchase_count)
        } else {
            record.terms.get_reserved_bytes(&record.rules)
        };
        record.terms.get_record_bytes(&record.rules) + list_bytes
    }

    fn measure_unused_bytes(row: &Self::Row) -> u64 {
        (row.as_deref().map(|draw| &draw.record))
            .filter(|record| !record.is_finished() && record.open_time_ms > 0)
            .map_or(0, |record| record.terms.get_unused_bytes(&record.rules, record.purchase_count))
    }

    fn write_row(leaves: &mut Self::Leaves, child: usize, _: usize, row: Self::Row) {
        leaves[child] = row;
    }

    fn unpack_leaf(leaf: &Self::Row) -> impl Iterator<Item = Self::Row> {
        std::iter::once(leaf.clone())
    }
}

/// What an operation did to a draw's record.
#[derive(Clone, Copy)]
enum DrawEvent {
    Opening,
    Sale(Purchase),
    Cancellation,
}

/// Operations write only records and events, which a write set can discard. The queues and the
/// ticket lists follow in [`Draws::apply_events`].
#[derive(Clone, Default)]
pub(crate) struct Draws {
    table: Table<DrawLayout>,
    queues: DrawQueues,
    events: Vec<(DrawId, DrawEvent)>,
    /// The length of `events` at the start of each inner write set.
    savepoints: Vec<usize>,
}

impl Draws {
    /// Derives the queues and the buyers' holdings from `table`.
    pub fn new(table: Table<DrawLayout>) -> Self {
        let source = Self { table, ..Self::default() };
        let mut draws = source.clone();
        for (id, draw) in source.iter_draws() {
            draws.queues.insert_draw(id, &draw.record);
            if draw.record.get_account_limit().is_some() {
                let mut holdings = OrdMap::<AccountId, u32>::new();
                for Purchase { buyer, ticket_count } in draw.tickets.iter_purchases(0) {
                    let count = holdings.entry(buyer).or_default();
                    *count = count.saturating_add(ticket_count);
                }
                edit_draw(&mut draws.table, id, |draw| draw.holdings = holdings);
            }
        }
        draws.commit_changes();
        draws
    }

    pub fn get_table(&self) -> &Table<DrawLayout> {
        &self.table
    }

    /// Returns the draws in the state, ascending.
    pub fn iter_draws(&self) -> impl Iterator<Item = (DrawId, Arc<StoredDraw>)> {
        self.table.iter_rows().filter_map(|(index, row)| Some((DrawId(index), row?)))
    }

    pub fn iter_queue(&self, queue: Queue) -> impl Iterator<Item = DrawId> {
        self.queues.iter_draws(queue, u64::MAX)
    }

    /// Returns the draw `id`. One that has left the state is finished, and so is not open.
    pub fn get_draw(&self, id: DrawId) -> Result<Arc<StoredDraw>, Failure> {
        self.table.get_row(id.0).ok_or(Failure::UnknownDraw)?.ok_or(Failure::DrawNotOpen)
    }

    pub fn open_draw(&mut self, record: Draw) -> Result<DrawId, Failure> {
        let id = DrawId(self.table.push_record(record)?);
        self.events.push((id, DrawEvent::Opening));
        Ok(id)
    }

    /// Adds `purchase` to an active draw with enough tickets left.
    pub fn add_purchase(&mut self, id: DrawId, purchase: Purchase) {
        self.events.push((id, DrawEvent::Sale(purchase)));
        self.change_counts(id, purchase, u32::strict_add);
    }

    /// Cancels an active draw that has sold no ticket.
    pub fn cancel_draw(&mut self, id: DrawId) {
        self.events.push((id, DrawEvent::Cancellation));
        edit_draw(&mut self.table, id, |draw| draw.record.status = DrawStatus::Cancelled);
    }

    pub fn begin_write_set(&mut self) {
        self.table.begin_write_set();
        self.savepoints.push(self.events.len());
    }

    pub fn end_write_set(&mut self, is_kept: bool) {
        if let Some(event_count) = self.savepoints.pop().filter(|_| !is_kept) {
            for (id, event) in self.events.split_off(event_count) {
                if let DrawEvent::Sale(purchase) = event {
                    self.change_counts(id, purchase, u32::strict_sub);
                }
            }
        }
        self.table.end_write_set(is_kept);
    }

    /// Brings the queues, the ticket lists and `results` up to date with the block's operations.
    pub fn apply_events(&mut self, results: &mut BlockResults) {
        let events = std::mem::take(&mut self.events).into_iter().zip(0_u32..);
        let mut events: Vec<_> = events.map(|((id, event), index)| (id, index, event)).collect();
        events.sort_by_key(|&(id, ..)| id);
        let (first_change_index, mut event_indices) = (results.draw_changes.len(), Vec::new());
        for events in events.chunk_by(|left, right| left.0 == right.0) {
            let id = events[0].0;
            let (mut purchases, mut statuses) = (Vec::new(), Vec::new());
            for &(_, index, event) in events {
                event_indices.extend((!matches!(event, DrawEvent::Sale(_))).then_some(index));
                match event {
                    DrawEvent::Opening => statuses.push(DrawStatus::Open),
                    DrawEvent::Sale(purchase) => purchases.push(purchase),
                    DrawEvent::Cancellation => statuses.push(DrawStatus::Cancelled),
                }
            }
            // No earlier step of the block changes an active draw, so the queues match the tree.
            let previous_draw = self.table.get_tree().get_leaf(id.0).cloned().flatten();
            edit_draw(&mut self.table, id, |draw| {
                draw.tickets.append_purchases(purchases);
                draw.record.ticket_list_hash = draw.tickets.get_root().hash;
                statuses.into_iter().for_each(|status| draw.report_status(id, status, results));
                let previous_record = previous_draw.as_ref().map(|draw| &draw.record);
                if previous_record.map(get_queue_position) != Some(get_queue_position(&draw.record))
                {
                    previous_record.inspect(|record| self.queues.remove_draw(id, record));
                    self.queues.insert_draw(id, &draw.record);
                }
            });
        }
        // Clients get the changes in execution order.
        let changes = results.draw_changes.drain(first_change_index..);
        let mut changes: Vec<_> = event_indices.into_iter().zip(changes).collect();
        changes.sort_by_key(|&(index, _)| index);
        results.draw_changes.extend(changes.into_iter().map(|(_, change)| change));
    }

    /// Closes the draws of `queue` whose key is at most `max_key`, while `budget` lasts. One that is
    /// below its minimum finishes at once, and the caller refunds its entry in `settled_draws`.
    pub fn close_draws(
        &mut self,
        (queue, max_key): (Queue, u64),
        budget: &mut ClosingBudget,
        results: &mut BlockResults,
    ) {
        while budget.follows_queue()
            && let Some((id, draw)) = self.find_first_draw(queue, max_key)
            && budget.charge_draw(&draw.record)
        {
            self.close_draw(id, results);
        }
        // The creator that has received the least is next. Among equals the cheapest draw is, so
        // that costly draws of many accounts cannot delay an ordinary one either.
        let create_turn = |draws: &Self, received_cost: u64, id| {
            let draw = &draws.get_draw(id).expect("a queued draw is in the state").record;
            (received_cost, compute_closing_cost(draw), get_queue_position(draw), id, draw.creator)
        };
        let first_ids = self.queues.iter_first_draws(queue, max_key).take(budget.count_max_turns());
        let mut turns: BTreeSet<_> = first_ids.map(|id| create_turn(self, 0, id)).collect();
        while let Some((received_cost, cost, _, id, creator)) = turns.pop_first()
            && budget.charge_cost(cost)
        {
            self.close_draw(id, results);
            let next = self
                .queues
                .find_first_entry(creator, queue)
                .filter(|&((_, key), _)| key <= max_key);
            turns.extend(next.map(|(_, id)| create_turn(self, received_cost + cost, id)));
        }
    }

    fn close_draw(&mut self, id: DrawId, results: &mut BlockResults) {
        self.requeue_draw(id, |draw| {
            let closing_height = results.height;
            let status = if draw.record.is_below_minimum() {
                let purchases = draw.tickets.iter_purchases(0).collect();
                results.settled_draws.push(SettledDraw { draw: id, purchases });
                DrawStatus::Refunded { closing_height }
            } else {
                DrawStatus::Closed { closing_height }
            };
            draw.report_status(id, status, results);
        });
    }

    /// Clears the deposit of the draw `id`, and returns it with its creator.
    pub fn take_deposit(&mut self, id: DrawId) -> (AccountId, Amount) {
        edit_draw(&mut self.table, id, |draw| {
            (draw.record.creator, std::mem::take(&mut draw.record.deposit))
        })
    }

    /// Selects the winners of the closed draws, and adds those draws to `results`.
    pub fn settle_draws(&mut self, randomness: &Hash, results: &mut BlockResults) {
        while let Some((id, draw)) = self.find_first_draw(Queue::Closed, 0) {
            let DrawStatus::Closed { closing_height } = draw.record.status else {
                unreachable!("draw {id} is in Queue::Closed but is not closed");
            };
            let purchases: Vec<_> = draw.tickets.iter_purchases(0).collect();
            let randomness = draw.record.select_randomness(randomness);
            let winners = draw.record.select_winners(&randomness, id, &purchases);
            results.settled_draws.push(SettledDraw { draw: id, purchases });
            let status = DrawStatus::Settled { closing_height, winners };
            self.requeue_draw(id, |draw| draw.report_status(id, status, results));
        }
    }

    /// Adds draws that finished under version 1 to `results`, while `budget` lasts.
    pub fn report_version_1_draws(
        &mut self,
        budget: &mut ClosingBudget,
        results: &mut BlockResults,
    ) {
        while let Some((id, draw)) = self.find_first_draw(Queue::Unreported, 0)
            && budget.charge_draw(&draw.record)
        {
            self.requeue_draw(id, |draw| draw.report_record(id, results));
        }
    }

    /// Removes the oldest finished draws until their records total at most `max_bytes`.
    pub fn remove_finished_draws(&mut self, max_bytes: u64) {
        while self.queues.get_finished_bytes() > max_bytes
            && let Some((id, draw)) = self.find_first_draw(Queue::Finished, u64::MAX)
        {
            self.queues.remove_draw(id, &draw.record);
            self.table.edit_row(id.0, Option::take);
        }
    }

    pub fn commit_changes(&mut self) {
        self.table.commit_changes();
    }

    /// Adds or subtracts `purchase`. A copy of the draw would cost more than the rest of a purchase.
    fn change_counts(&mut self, id: DrawId, purchase: Purchase, combine: fn(u32, u32) -> u32) {
        self.table.edit_row_in_place(id.0, |row| {
            let StoredDraw { record, holdings, .. } =
                Arc::make_mut(row.as_mut().expect("the draw is active"));
            if record.get_account_limit().is_some() {
                match combine(*holdings.get(&purchase.buyer).unwrap_or(&0), purchase.ticket_count) {
                    0 => holdings.remove(&purchase.buyer),
                    count => holdings.insert(purchase.buyer, count),
                };
            }
            record.ticket_count = combine(record.ticket_count, purchase.ticket_count);
            record.purchase_count = combine(record.purchase_count, 1);
        });
    }

    fn find_first_draw(&self, queue: Queue, max_key: u64) -> Option<(DrawId, Arc<StoredDraw>)> {
        let id = self.queues.iter_draws(queue, max_key).next()?;
        Some((id, self.get_draw(id).expect("a queued draw is in the state")))
    }

    fn requeue_draw(&mut self, id: DrawId, edit: impl FnOnce(&mut StoredDraw)) {
        edit_draw(&mut self.table, id, |draw| {
            self.queues.remove_draw(id, &draw.record);
            edit(draw);
            self.queues.insert_draw(id, &draw.record);
        });
    }
}

/// Applies `edit` to the draw `id`, which is in the state.
pub(crate) fn edit_draw<T>(
    table: &mut Table<DrawLayout>,
    id: DrawId,
    edit: impl FnOnce(&mut StoredDraw) -> T,
) -> T {
    table.edit_row(id.0, |row| edit(Arc::make_mut(row.as_mut().expect("the draw is in the state"))))
}

impl StoredDraw {
    /// Returns whether `purchase`, which is within the ticket cap, exceeds its buyer's limit.
    pub fn exceeds_account_limit(&self, purchase: Purchase) -> bool {
        self.record.get_account_limit().is_some_and(|limit| {
            self.holdings.get(&purchase.buyer).unwrap_or(&0) + purchase.ticket_count > limit
        })
    }

    /// Sets `status`, and adds the change to `results`.
    fn report_status(&mut self, id: DrawId, status: DrawStatus, results: &mut BlockResults) {
        results.draw_changes.push(DrawChange { draw: id, status: status.clone() });
        self.record.status = status;
        self.report_record(id, results);
    }

    /// Sets `status_height`. A finished draw is added to `results`, and drops its ticket list.
    fn report_record(&mut self, id: DrawId, results: &mut BlockResults) {
        self.record.status_height = results.height;
        if self.record.is_finished() {
            results.finished_draws.push(DrawRecord { draw_id: id, draw: self.record.clone() });
            (self.tickets, self.holdings) = Default::default();
        }
    }
}
