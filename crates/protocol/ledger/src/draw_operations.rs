//! The operations on draws, and the coins and items that enter and leave their escrow.

use std::collections::BTreeMap;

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
        let costs = sum_escrowed_amounts(terms, rules, 0);
        self.check_escrow(creator, terms, rules)?;
        // In earlier versions, the deposit depends on the writes, and its failure has precedence.
        if context.version.charges_for_tickets() {
            self.check_costs(creator, &costs)?;
        }
        for prize in &terms.prizes {
            let Prize::Item(item) = *prize else { continue };
            self.transfer_item(item, creator, Owner::Draw(id))?;
        }
        for rule in rules {
            let DrawRule::Asset(asset) = *rule else { continue };
            self.open_holding(creator, asset);
        }
        let (deposit, escrow) =
            (self.compute_deposit(terms, rules, context)?, Counterparty::Draw(id));
        for (asset, cost) in costs {
            self.debit_cost(creator, asset, cost, BalanceCause::DrawEscrow, escrow)?;
        }
        self.debit_cost(creator, AssetId::COIN, deposit, BalanceCause::DrawDeposit, escrow)?;
        self.draws.open_draw(Draw {
            status_height: context.height,
            open_time_ms: context.timestamp_ms,
            deposit: Amount(deposit as u64),
            ..Draw::new(creator, terms.clone(), rules.to_vec())
        })
    }

    /// Fails unless each asset of a new draw exists, and `creator` can give it each item. It precedes
    /// the writes, because to move and restore 255 items takes far longer than a failure's fee pays for.
    fn check_escrow(
        &self,
        creator: AccountId,
        terms: &DrawTerms,
        rules: &[DrawRule],
    ) -> Result<(), Failure> {
        let mut items = foldhash::HashSet::default();
        for prize in &terms.prizes {
            match *prize {
                Prize::Item(item) => match self.items.get_row(item.0).map(|row| row.owner) {
                    None | Some(Owner::Burned) => return Err(Failure::UnknownItem),
                    Some(owner) if owner == Owner::Account(creator) && items.insert(item) => {}
                    Some(_) => return Err(Failure::NotItemOwner),
                },
                Prize::Asset { asset, .. } => _ = self.load_asset(asset)?,
                Prize::Coins(_) => {}
            }
        }
        for rule in rules {
            let DrawRule::Asset(asset) = *rule else { continue };
            self.load_asset(asset)?;
        }
        Ok(())
    }

    /// Fails unless `account` holds the amount of each asset in `costs`.
    fn check_costs(
        &self,
        account: AccountId,
        costs: &BTreeMap<AssetId, u128>,
    ) -> Result<(), Failure> {
        let is_covered = |(&asset, &cost): (&AssetId, &u128)| {
            cost <= self.get_asset_balance(HoldingKey { account, asset }).0.into()
        };
        costs.iter().all(is_covered).then_some(()).ok_or(Failure::InsufficientBalance)
    }

    pub(crate) fn buy_tickets(
        &mut self,
        body: &TransactionBody,
        id: DrawId,
        purchase: Purchase,
        (asset, expected_total): (AssetId, Option<Amount>),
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
        if asset != draw.get_asset() {
            return Err(Failure::AssetMismatch);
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
        let (cause, escrow) = (BalanceCause::TicketPurchase, Counterparty::Draw(id));
        self.debit_cost(purchase.buyer, asset, cost, cause, escrow)?;
        // A free ticket can win a tier too.
        self.open_holding(purchase.buyer, asset);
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
        self.return_escrow(id, draw, 0);
        Ok(())
    }

    /// Pays the winners and the creator of a `draw` that has just settled.
    pub(crate) fn pay_winners(&mut self, id: DrawId, draw: &Draw) {
        let DrawStatus::Settled { winners, .. } = &draw.status else {
            unreachable!("draw {id} is not settled");
        };
        let source = Counterparty::Draw(id);
        for (&Winner { ticket, account }, prize) in winners.iter().zip(draw.iter_awarded_prizes()) {
            let is_sold = ticket < draw.ticket_count;
            let cause = if is_sold { BalanceCause::Prize } else { BalanceCause::DrawEscrow };
            match prize {
                Prize::Coins(amount) => self.credit_coins(account, amount, cause, source),
                Prize::Asset { asset, amount } => {
                    self.credit_asset(account, asset, amount, cause, source)
                }
                Prize::Item(item) => self.release_prize(item, draw.creator, account),
            }
        }
        let revenue = Amount(draw.compute_revenue().0 - draw.sum_revenue_shares().0);
        self.credit_asset(
            draw.creator,
            draw.get_asset(),
            revenue,
            BalanceCause::DrawRevenue,
            source,
        );
        self.return_escrow(id, draw, winners.len());
    }

    /// Returns the price of each of `purchases` to its buyer, and the rest to the creator.
    pub(crate) fn pay_refunds(&mut self, id: DrawId, purchases: &[Purchase]) {
        let draw = &self.draws.get_draw(id).expect("the draw finished in this block").record;
        let (asset, source) = (draw.get_asset(), Counterparty::Draw(id));
        for &Purchase { buyer, ticket_count } in purchases {
            let cost = draw.terms.compute_ticket_cost(ticket_count);
            self.credit_escrow(buyer, asset, cost, BalanceCause::TicketRefund, source);
        }
        self.return_escrow(id, draw, 0);
    }

    /// Returns the deposit and the prizes after the first `winner_count` to the creator.
    fn return_escrow(&mut self, id: DrawId, draw: &Draw, winner_count: usize) {
        for prize in draw.terms.prizes.iter().skip(winner_count) {
            if let Prize::Item(item) = *prize {
                self.release_prize(item, draw.creator, draw.creator);
            }
        }
        let source = Counterparty::Draw(id);
        for (asset, amount) in sum_escrowed_amounts(&draw.terms, &draw.rules, winner_count) {
            self.credit_escrow(draw.creator, asset, amount, BalanceCause::DrawEscrow, source);
        }
        self.credit_coins(draw.creator, draw.deposit, BalanceCause::DrawDeposit, source);
    }
}

/// Returns the total of each asset in [`DrawTerms::iter_escrowed_amounts`], ascending by asset.
fn sum_escrowed_amounts(
    terms: &DrawTerms,
    rules: &[DrawRule],
    skipped_count: usize,
) -> BTreeMap<AssetId, u128> {
    let mut totals = BTreeMap::new();
    for (asset, amount) in terms.iter_escrowed_amounts(rules, skipped_count) {
        *totals.entry(asset).or_default() += amount;
    }
    totals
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

#[cfg(test)]
mod tests {
    use dervanta_crypto::{Ed25519PublicKey, Hash};

    use super::*;
    use crate::LedgerBuilder;

    #[test]
    fn failing_draw_moves_no_item() {
        let (creator, parameters, mut builder) =
            (AccountId(0), Parameters::default(), LedgerBuilder::new());
        builder.add_account(Account::new(Ed25519PublicKey([9; 32]), Amount(100)));
        builder.add_item(Item::new(creator, String::new()));
        let mut ledger = builder.build(&parameters).unwrap();
        let context = BlockContext {
            chain_id: ChainId([0; 32]),
            version: ProtocolVersion::LATEST,
            height: Height(1),
            timestamp_ms: 0,
            confirmed_time_ms: 0,
            closing_time_ms: 0,
            parent_closing_time_ms: 0,
            randomness: Hash::ZERO,
            fee_recipient: creator,
            parameters: &parameters,
        };
        for (last_prize, expected) in [
            (Prize::Item(ItemId(0)), Failure::NotItemOwner),
            (Prize::Item(ItemId(1)), Failure::UnknownItem),
            (Prize::Asset { asset: AssetId(1), amount: Amount(1) }, Failure::UnknownAsset),
            (Prize::Coins(Amount(101)), Failure::InsufficientBalance),
        ] {
            let terms = DrawTerms {
                name: String::new(),
                ticket_price: Amount(0),
                ticket_cap: 9,
                close_time_ms: 9,
                prizes: vec![Prize::Item(ItemId(0)), last_prize],
            };
            assert_eq!(ledger.create_draw(creator, &terms, &[], &context), Err(expected));
            assert_eq!(ledger.items.get_row(0_u64).unwrap().owner, Owner::Account(creator));
        }
    }
}
