//! The operations on draws, and the coins and items that enter and leave their escrow.

use dervanta_types::*;

use crate::balances::Counterparty;
use crate::execution::BlockScope;
use crate::{BlockContext, Ledger};

/// Purchases may exceed `max_state_bytes` by this fraction, so that a full state still sells tickets.
const TICKET_HEADROOM_DIVISOR: u64 = 8;

impl Ledger {
    pub(crate) fn create_draw(
        &mut self,
        creator: AccountId,
        terms: &DrawTerms,
        rules: &[DrawRule],
        context: &BlockContext,
    ) -> Result<DrawId, Failure> {
        let id = DrawId(self.draws.get_table().get_next_index()?);
        if terms.close_time_ms <= context.timestamp_ms {
            return Err(Failure::CloseTimePassed);
        }
        for prize in &terms.prizes {
            let Prize::Item(item) = *prize else { continue };
            self.transfer_item(item, creator, Owner::Draw(id))?;
        }
        let deposit = self.compute_deposit(terms, rules, context)?;
        self.escrow_coins(creator, terms.sum_coin_prizes(rules), BalanceCause::DrawEscrow, id)?;
        let deposit = self.escrow_coins(creator, deposit, BalanceCause::DrawDeposit, id)?;
        self.draws.open_draw(Draw {
            status_height: context.height,
            open_time_ms: context.timestamp_ms,
            deposit,
            ..Draw::new(creator, terms.clone(), rules.to_vec())
        })
    }

    pub(crate) fn buy_tickets(
        &mut self,
        body: &TransactionBody,
        id: DrawId,
        purchase: Purchase,
        expected_total: Option<Amount>,
        context: &BlockContext,
    ) -> Result<Created, Failure> {
        let stored_draw = self.draws.get_draw(id)?;
        let draw = &stored_draw.record;
        let (first_ticket, remaining_count) = (draw.ticket_count, draw.count_remaining_tickets());
        if remaining_count > 0 {
            check_sale_period(draw, context)?;
        }
        if purchase.ticket_count > remaining_count {
            return Err(Failure::SoldOut);
        }
        let cost = draw.terms.compute_ticket_cost(purchase.ticket_count);
        if expected_total.is_some_and(|total| u128::from(total.0) != cost) {
            return Err(Failure::PriceMismatch);
        }
        if draw.get_admission_key().is_some_and(|key| !body.has_cosigning_key(key)) {
            return Err(Failure::AdmissionKeyRequired);
        }
        if stored_draw.exceeds_account_limit(purchase) {
            return Err(Failure::AccountLimitExceeded);
        }
        let max_bytes = context.parameters.max_state_bytes;
        if context.version.charges_for_tickets()
            && self.get_state_bytes() + measure_purchase(&draw.rules)
                > max_bytes.saturating_add(max_bytes / TICKET_HEADROOM_DIVISOR)
        {
            return Err(Failure::StateFull);
        }
        self.escrow_coins(purchase.buyer, cost, BalanceCause::TicketPurchase, id)?;
        // A second reference would make the write copy the draw.
        drop(stored_draw);
        self.draws.add_purchase(id, purchase);
        Ok(Created::Tickets { first_ticket })
    }

    pub(crate) fn cancel_draw(
        &mut self,
        sender: AccountId,
        id: DrawId,
        scope: &mut BlockScope,
    ) -> Result<(), Failure> {
        let draw = &self.draws.get_draw(id)?.record;
        if draw.creator != sender {
            return Err(Failure::NotDrawCreator);
        }
        check_sale_period(draw, scope.context)?;
        if draw.ticket_count > 0 {
            return Err(Failure::DrawHasTickets);
        }
        if !scope.cancellation_budget.charge_draw(draw) {
            return Err(Failure::BlockLimitExceeded);
        }
        self.draws.cancel_draw(id);
        self.return_escrow(id, draw, 0, Amount(0));
        Ok(())
    }

    /// Pays the winners and the creator of a `draw` that has just settled.
    pub(crate) fn pay_winners(&mut self, id: DrawId, draw: &Draw) {
        let DrawStatus::Settled { winners, .. } = &draw.status else {
            unreachable!("draw {id} is not settled");
        };
        let (source, mut paid_coins) = (Counterparty::Draw(id), 0);
        for (&Winner { account, .. }, prize) in winners.iter().zip(draw.iter_awarded_prizes()) {
            match prize {
                Prize::Coins(amount) => {
                    self.credit_coins(account, amount, BalanceCause::Prize, source);
                    paid_coins += amount.0;
                }
                Prize::Item(item) => self.release_prize(item, draw.creator, account),
            }
        }
        let shares = draw.sum_revenue_shares();
        let revenue = Amount(draw.compute_revenue().0 - shares.0);
        self.credit_coins(draw.creator, revenue, BalanceCause::DrawRevenue, source);
        self.return_escrow(id, draw, winners.len(), Amount(paid_coins - shares.0));
    }

    /// Returns the price of each of `purchases` to its buyer, and the rest to the creator.
    pub(crate) fn pay_refunds(&mut self, id: DrawId, purchases: &[Purchase]) {
        let draw = &self.draws.get_draw(id).expect("the draw finished in this block").record;
        for &Purchase { buyer, ticket_count } in purchases {
            let cost = convert_escrowed_coins(draw.terms.compute_ticket_cost(ticket_count));
            self.credit_coins(buyer, cost, BalanceCause::TicketRefund, Counterparty::Draw(id));
        }
        self.return_escrow(id, draw, 0, Amount(0));
    }

    /// Returns the deposit and the prizes after the first `winner_count` to the creator. Those
    /// winners took `awarded_coins` of the escrowed prizes.
    fn return_escrow(
        &mut self,
        id: DrawId,
        draw: &Draw,
        winner_count: usize,
        awarded_coins: Amount,
    ) {
        for prize in draw.terms.prizes.iter().skip(winner_count) {
            if let Prize::Item(item) = *prize {
                self.release_prize(item, draw.creator, draw.creator);
            }
        }
        let escrowed_coins = convert_escrowed_coins(draw.terms.sum_coin_prizes(&draw.rules));
        let (remainder, source) =
            (Amount(escrowed_coins.0 - awarded_coins.0), Counterparty::Draw(id));
        self.credit_coins(draw.creator, remainder, BalanceCause::DrawEscrow, source);
        self.credit_coins(draw.creator, draw.deposit, BalanceCause::DrawDeposit, source);
    }

    /// Debits and returns a `cost` that may exceed every possible balance.
    fn escrow_coins(
        &mut self,
        account: AccountId,
        cost: u128,
        cause: BalanceCause,
        draw: DrawId,
    ) -> Result<Amount, Failure> {
        let cost = Amount(u64::try_from(cost).map_err(|_| Failure::InsufficientBalance)?);
        self.debit_coins(account, cost, cause, Counterparty::Draw(draw)).map(|()| cost)
    }
}

fn convert_escrowed_coins(coins: u128) -> Amount {
    Amount(coins.try_into().expect("the supply fits u64"))
}

/// Fails unless the block of `context` can sell tickets of `draw`, or cancel it.
fn check_sale_period(draw: &Draw, context: &BlockContext) -> Result<(), Failure> {
    let is_active = |time_ms| draw.is_active(context.parameters, time_ms);
    match context.timestamp_ms.saturating_sub(draw.terms.close_time_ms) {
        ..=MAX_SALE_DELAY_MS if is_active(context.parent_closing_time_ms) => Ok(()),
        // A fall of the timestamp would reopen the sales.
        _ if is_active(context.closing_time_ms) => Err(Failure::SalesSuspended),
        _ => Err(Failure::DrawNotOpen),
    }
}
