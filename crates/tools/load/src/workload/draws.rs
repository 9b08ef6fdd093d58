//! The draws that are on sale, and the terms of new ones.

use std::collections::HashMap;

use dervanta_history::replay::Model;
use dervanta_types::{AccountId, Amount, Draw, DrawId, DrawStatus, DrawTerms, Operation, Prize};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::zipf::sample_zipf_rank;
use crate::Request;

/// Lifetimes are multiples of the round interval, or of this time if that is longer.
const MIN_TIME_UNIT_MS: u64 = 2000;
/// Purchases stop this long before the close time, which covers forwarding to the proposer.
const CLOSE_MARGIN_MS: u64 = 500;
/// Share of the purchases that go to the draw that closes next, in its last time unit.
const RUSH_SHARE: f64 = 0.3;
/// The ticket cap of a draw that closes by time.
const UNREACHED_TICKET_CAP: u32 = 20_000;
/// The least ticket cap, which exceeds the number of prizes.
const MIN_TICKET_CAP: u32 = 5;

/// How a draw is meant to end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum DrawKind {
    /// Closes by time after a few rounds.
    Timed,
    /// Has a small ticket cap.
    SellOut,
    /// Closes by time after minutes, so that purchases continue while the chain is paused.
    Jackpot,
    /// Gets no purchase, so that its creator can cancel it.
    Cancellable,
}

impl DrawKind {
    pub const ALL: [Self; 4] = [Self::Timed, Self::SellOut, Self::Jackpot, Self::Cancellable];

    pub fn sample_kind(rng: &mut ChaCha8Rng) -> Self {
        match rng.random_range(0..100) {
            0..35 => Self::Timed,
            35..80 => Self::SellOut,
            80..85 => Self::Jackpot,
            _ => Self::Cancellable,
        }
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Timed => "Timed draw",
            Self::SellOut => "Limited draw",
            Self::Jackpot => "Jackpot draw",
            Self::Cancellable => "Cancellable draw",
        }
    }
}

struct DrawOnSale {
    id: DrawId,
    close_time_ms: u64,
    /// The ticket cap minus the tickets requested so far, final or not.
    unreserved_ticket_count: u32,
}

pub(super) struct DrawPool {
    time_unit_ms: u64,
    /// Ascending by close time.
    on_sale: Vec<DrawOnSale>,
    /// Each with its creator.
    cancellable: Vec<(DrawId, AccountId)>,
    /// The close time and the ticket price of each draw that was on sale and is still open.
    open_draws: HashMap<DrawId, (u64, Amount)>,
}

impl DrawPool {
    pub fn new(round_interval_ms: u64) -> Self {
        let time_unit_ms = round_interval_ms.max(MIN_TIME_UNIT_MS);
        Self {
            time_unit_ms,
            on_sale: Vec::new(),
            cancellable: Vec::new(),
            open_draws: HashMap::new(),
        }
    }

    pub fn generate_terms(
        &self,
        rng: &mut ChaCha8Rng,
        kind: DrawKind,
        prizes: Vec<Prize>,
        now_ms: u64,
    ) -> DrawTerms {
        let (ticket_cap, lifetime_units) = match kind {
            DrawKind::Timed => (UNREACHED_TICKET_CAP, 2..6),
            DrawKind::SellOut => (rng.random_range(MIN_TICKET_CAP..100), 8..16),
            DrawKind::Jackpot => (UNREACHED_TICKET_CAP, 60..120),
            DrawKind::Cancellable => (100, 12..24),
        };
        let lifetime_ms =
            lifetime_units.start * self.time_unit_ms..lifetime_units.end * self.time_unit_ms;
        DrawTerms {
            name: kind.get_name().to_owned(),
            ticket_price: Amount(rng.random_range(1..=10)),
            ticket_cap,
            close_time_ms: now_ms + rng.random_range(lifetime_ms),
            prizes,
        }
    }

    /// Adds the draw `id`, which exists in `model`.
    pub fn add_draw(&mut self, model: &Model, id: DrawId) {
        let Draw { terms, creator, .. } = &model.draws.get_records()[id.to_index()];
        if terms.name == DrawKind::Cancellable.get_name() {
            return self.cancellable.push((id, *creator));
        }
        let (close_time_ms, unreserved_ticket_count) = (terms.close_time_ms, terms.ticket_cap);
        self.open_draws.insert(id, (close_time_ms, terms.ticket_price));
        let index = self.on_sale.partition_point(|draw| draw.close_time_ms <= close_time_ms);
        self.on_sale.insert(index, DrawOnSale { id, close_time_ms, unreserved_ticket_count });
    }

    pub fn remove_closed_draws(&mut self, model: &Model) {
        let is_open =
            |id: DrawId| model.draws.get_records()[id.to_index()].status == DrawStatus::Open;
        self.on_sale.retain(|draw| is_open(draw.id));
        self.open_draws.retain(|&id, _| is_open(id));
        self.cancellable.retain(|&(id, _)| is_open(id));
    }

    pub fn get_close_time_ms(&self, id: DrawId) -> Option<u64> {
        Some(self.open_draws.get(&id)?.0)
    }

    /// Performs [`Self::reserve_tickets`], and returns the draw, the ticket count and the total price.
    pub fn reserve_total(
        &mut self,
        rng: &mut ChaCha8Rng,
        now_ms: u64,
    ) -> Option<(DrawId, u32, Amount)> {
        let (id, ticket_count) = self.reserve_tickets(rng, now_ms)?.get_purchase()?;
        let (_, ticket_price) = self.open_draws.get(&id)?;
        Some((id, ticket_count, Amount(ticket_price.0 * u64::from(ticket_count))))
    }

    pub fn take_cancellation(&mut self) -> Option<Request> {
        let (draw, sender) = self.cancellable.pop()?;
        Some(Request::new(sender, Operation::CancelDraw { draw }))
    }

    /// Returns a purchase, or `None` if no draw is on sale at `now_ms`.
    ///
    /// Popularity falls with the time to close, and the next draw to close gets a rush.
    pub fn reserve_tickets(&mut self, rng: &mut ChaCha8Rng, now_ms: u64) -> Option<Operation> {
        let is_closing = |draw: &DrawOnSale| draw.close_time_ms < now_ms + CLOSE_MARGIN_MS;
        self.on_sale.drain(..self.on_sale.partition_point(is_closing));
        let is_rush = self.on_sale.first()?.close_time_ms < now_ms + self.time_unit_ms
            && rng.random_bool(RUSH_SHARE);
        let index = if is_rush { 0 } else { sample_zipf_rank(rng, self.on_sale.len()) };

        let draw = &mut self.on_sale[index];
        let ticket_count = rng.random_range(1..=4).min(draw.unreserved_ticket_count);
        let operation = Operation::BuyTickets { draw: draw.id, ticket_count };
        // Half of the buyers of the last tickets get a competitor, and one of the two fails.
        if ticket_count < draw.unreserved_ticket_count {
            draw.unreserved_ticket_count -= ticket_count;
        } else if rng.random_bool(0.5) {
            self.on_sale.remove(index);
        }
        Some(operation)
    }
}
