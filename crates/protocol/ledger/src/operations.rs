//! The effect of each operation.
//!
//! The order of the checks determines the receipt and is part of the protocol. The caller discards
//! the writes of an operation that fails.

use dervanta_crypto::ed25519::is_weak_key;
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::*;

use crate::draws::{compute_ticket_cost, sum_coin_prizes};
use crate::execution::BlockScope;
use crate::items::ItemRow;
use crate::prices::compute_state_price;
use crate::{BlockContext, Ledger};

impl Ledger {
    /// Applies the operation of a well-formed `body` whose sender exists.
    pub(crate) fn apply_operation(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
    ) -> Result<Created, Failure> {
        let (sender, context) = (body.sender, scope.context);
        match body.operation {
            Operation::CreateAccount { public_key, amount } => {
                return self.create_account(sender, public_key, amount).map(Created::Account);
            }
            Operation::Transfer { recipient, amount } => {
                self.accounts.transfer_coins(sender, recipient, amount)?;
            }
            Operation::MintItem { ref name } => {
                let index = self.items.push_record(Item::new(sender, name.clone()))?;
                return Ok(Created::Item(ItemId(index)));
            }
            Operation::TransferItem { item, recipient } => {
                self.items.edit_owned_item(item, sender, |row| row.set_owner(recipient, sender))?;
                self.accounts.check_existence(recipient)?;
            }
            Operation::BurnItem { item } => {
                self.items.edit_owned_item(item, sender, |row| *row = ItemRow::default())?;
            }
            Operation::ListItem { item, price } => {
                self.set_listing(body, item, Some(price), context.height)?;
            }
            Operation::CancelListing { item } => {
                self.set_listing(body, item, None, context.height)?
            }
            Operation::BuyItem { item, price } => self.buy_item(sender, item, price)?,
            Operation::CreateDraw(ref terms) => {
                return self.create_draw(sender, terms, context).map(Created::Draw);
            }
            Operation::BuyTickets { draw, ticket_count } => {
                return self.buy_tickets(draw, Purchase { buyer: sender, ticket_count }, context);
            }
            Operation::CancelDraw { draw } => self.cancel_draw(sender, draw, scope)?,
            Operation::Bond(ref request) => {
                return self
                    .bond_validator(sender, request, scope.registry)
                    .map(Created::Validator);
            }
            Operation::Exit { validator } => scope.registry.request_exit(sender, validator)?,
            Operation::Withdraw { validator } => {
                self.withdraw_bond(sender, validator, scope.registry)?;
            }
            Operation::SubmitEvidence(ref evidence) => scope.registry.submit_evidence(evidence)?,
        }
        Ok(Created::Nothing)
    }

    fn create_account(
        &mut self,
        sender: AccountId,
        public_key: Ed25519PublicKey,
        amount: Amount,
    ) -> Result<AccountId, Failure> {
        let index = self.accounts.push_record(Account::new(public_key, amount))?;
        if is_weak_key(&public_key) {
            return Err(Failure::WeakPublicKey);
        }
        self.accounts.debit_coins(sender, amount)?;
        Ok(AccountId(index.try_into().expect("the index is below MAX_ROW_COUNT")))
    }

    fn set_listing(
        &mut self,
        body: &TransactionBody,
        item: ItemId,
        price: Option<Amount>,
        height: Height,
    ) -> Result<(), Failure> {
        self.items.edit_owned_item(item, body.sender, |row| {
            // In format 2, the cancellation of an unlisted item revokes a listing that is pending.
            if body.max_fee.is_none() && price.or(row.price).is_none() {
                return Err(Failure::ItemNotListed);
            }
            let sequence = body.get_listing_sequence();
            if sequence < row.listing_sequence {
                return Err(Failure::StaleListing);
            }
            // The limit lets whoever has seen this block replace the listing.
            row.listing_sequence = sequence.min(get_first_listing_sequence(height));
            row.price = price;
            Ok(())
        })?
    }

    fn buy_item(&mut self, buyer: AccountId, item: ItemId, price: Amount) -> Result<(), Failure> {
        let seller = self.items.edit_item(item, |row| match (row.owner, row.price) {
            (Owner::Account(seller), Some(asking_price)) if asking_price == price => {
                row.set_owner(buyer, seller);
                Ok(seller)
            }
            (_, Some(_)) => Err(Failure::PriceMismatch),
            (_, None) => Err(Failure::ItemNotListed),
        })?;
        self.accounts.transfer_coins(buyer, seller, price)
    }

    fn create_draw(
        &mut self,
        creator: AccountId,
        terms: &DrawTerms,
        context: &BlockContext,
    ) -> Result<DrawId, Failure> {
        let owner = Owner::Draw(DrawId(self.draws.get_table().get_next_index()?));
        if terms.close_time_ms <= context.timestamp_ms {
            return Err(Failure::CloseTimePassed);
        }
        for prize in &terms.prizes {
            let Prize::Item(item) = *prize else { continue };
            self.items
                .edit_owned_item(item, creator, |row| (row.owner, row.price) = (owner, None))?;
        }
        // The price includes this reservation. At the block's price, a few draws in one block could
        // reserve the whole state.
        let reserved_bytes = terms.get_reserved_bytes();
        let state_bytes =
            self.check_capacity(context.parameters, terms.get_record_bytes() + reserved_bytes)?;
        let price = compute_state_price(context.parameters, state_bytes);
        self.debit_cost(creator, sum_coin_prizes(terms))?;
        let deposit = self.debit_cost(creator, u128::from(price.0) * u128::from(reserved_bytes))?;
        self.draws.open_draw(Draw {
            creator,
            terms: terms.clone(),
            ticket_count: 0,
            purchase_count: 0,
            ticket_list_hash: Hash::ZERO,
            status: DrawStatus::Open,
            ticket_list_format: TicketListFormat::Tree,
            status_height: context.height,
            open_time_ms: context.timestamp_ms,
            deposit,
            rules: Vec::new(),
        })
    }

    fn buy_tickets(
        &mut self,
        id: DrawId,
        purchase: Purchase,
        context: &BlockContext,
    ) -> Result<Created, Failure> {
        let stored_draw = self.draws.get_draw(id)?;
        let draw = &stored_draw.record;
        let (first_ticket, remaining_count) = (draw.ticket_count, draw.count_remaining_tickets());
        if !is_on_sale(draw, context) && remaining_count > 0 {
            return Err(Failure::DrawNotOpen);
        }
        if purchase.ticket_count > remaining_count {
            return Err(Failure::SoldOut);
        }
        self.debit_cost(purchase.buyer, compute_ticket_cost(&draw.terms, purchase.ticket_count))?;
        // A second reference would make the write copy the draw.
        drop(stored_draw);
        self.draws.add_purchase(id, purchase);
        Ok(Created::Tickets { first_ticket })
    }

    fn cancel_draw(
        &mut self,
        sender: AccountId,
        id: DrawId,
        scope: &mut BlockScope,
    ) -> Result<(), Failure> {
        let draw = &self.draws.get_draw(id)?.record;
        if draw.creator != sender {
            return Err(Failure::NotDrawCreator);
        }
        if !is_on_sale(draw, scope.context) {
            return Err(Failure::DrawNotOpen);
        }
        if draw.ticket_count > 0 {
            return Err(Failure::DrawHasTickets);
        }
        if !scope.cancellation_budget.charge_draw(draw) {
            return Err(Failure::BlockLimitExceeded);
        }
        self.draws.cancel_draw(id);
        self.release_escrow(draw);
        Ok(())
    }

    /// Debits and returns a `cost` that may exceed every possible balance.
    fn debit_cost(&mut self, account: AccountId, cost: u128) -> Result<Amount, Failure> {
        let cost = Amount(u64::try_from(cost).map_err(|_| Failure::InsufficientBalance)?);
        self.accounts.debit_coins(account, cost).map(|()| cost)
    }
}

/// Returns whether the block of `context` can sell tickets of `draw`, or cancel it.
fn is_on_sale(draw: &Draw, context: &BlockContext) -> bool {
    draw.is_active(context.parameters, context.parent_timestamp_ms)
        && context.timestamp_ms.saturating_sub(draw.terms.close_time_ms) <= MAX_SALE_DELAY_MS
}
