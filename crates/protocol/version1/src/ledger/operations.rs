//! The effect of each operation.
//!
//! Every check precedes the first change, so a failure needs no rollback. The order of the checks
//! determines the receipt and is part of the protocol.

use std::collections::BTreeSet;

use crate::types::{
    Account, AccountId, Amount, Created, DrawId, DrawTerms, Failure, Item, ItemId, Operation,
    Owner, Prize, Purchase, ValidatorRegistry,
};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::is_weak_key;

use crate::ledger::draws::{compute_ticket_cost, sum_coin_prizes};
use crate::ledger::execution::release_escrow;
use crate::ledger::{BlockContext, Ledger};

impl Ledger {
    /// Applies a well-formed `operation` of an existing `sender`, or changes nothing and fails.
    pub(crate) fn apply_operation(
        &mut self,
        context: &BlockContext,
        sender: AccountId,
        operation: &Operation,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<Created, Failure> {
        match *operation {
            Operation::CreateAccount { public_key, amount } => {
                self.create_account(sender, public_key, amount)
            }
            Operation::Transfer { recipient, amount } => {
                self.accounts.transfer_coins(sender, recipient, amount)?;
                Ok(Created::Nothing)
            }
            Operation::MintItem { ref name } => self.mint_item(sender, name),
            Operation::TransferItem { item, recipient } => {
                self.items.check_owner(item, sender)?;
                self.get_account(recipient).ok_or(Failure::UnknownAccount)?;
                self.items.set_owner(item, Owner::Account(recipient));
                Ok(Created::Nothing)
            }
            Operation::ListItem { item, price } => {
                self.items.check_owner(item, sender)?;
                self.items.set_price(item, Some(price));
                Ok(Created::Nothing)
            }
            Operation::CancelListing { item } => {
                self.items.check_owner(item, sender)?;
                self.items.get_listing(item)?;
                self.items.set_price(item, None);
                Ok(Created::Nothing)
            }
            Operation::BuyItem { item, price } => self.buy_item(sender, item, price),
            Operation::CreateDraw(ref terms) => {
                self.create_draw(sender, terms, context.timestamp_ms)
            }
            Operation::BuyTickets { draw, ticket_count } => {
                self.buy_tickets(draw, Purchase { buyer: sender, ticket_count }, context)
            }
            Operation::CancelDraw { draw } => {
                self.cancel_draw(sender, draw, context.parent_timestamp_ms)
            }
            Operation::Bond(ref request) => self.bond_validator(sender, request, registry),
            Operation::Exit { validator } => {
                registry.request_exit(sender, validator).map(|()| Created::Nothing)
            }
            Operation::Withdraw { validator } => self.withdraw_bond(sender, validator, registry),
            Operation::SubmitEvidence(ref evidence) => {
                registry.submit_evidence(evidence).map(|()| Created::Nothing)
            }
        }
    }

    fn create_account(
        &mut self,
        sender: AccountId,
        public_key: Ed25519PublicKey,
        amount: Amount,
    ) -> Result<Created, Failure> {
        let id = AccountId(self.accounts.get_next_index()?);
        if is_weak_key(&public_key) {
            return Err(Failure::WeakPublicKey);
        }
        self.accounts.debit_coins(sender, amount)?;
        self.accounts.push_record(Account { public_key, balance: amount });
        Ok(Created::Account(id))
    }

    fn mint_item(&mut self, issuer: AccountId, name: &str) -> Result<Created, Failure> {
        let id = ItemId(self.items.get_next_index()?.into());
        let owner = Owner::Account(issuer);
        self.items.push_record(Item { owner, issuer, price: None, name: name.to_owned() });
        Ok(Created::Item(id))
    }

    fn buy_item(
        &mut self,
        buyer: AccountId,
        item: ItemId,
        offered_price: Amount,
    ) -> Result<Created, Failure> {
        let (seller, asking_price) = self.items.get_listing(item)?;
        if offered_price != asking_price {
            return Err(Failure::PriceMismatch);
        }
        self.accounts.transfer_coins(buyer, seller, asking_price)?;
        self.items.set_owner(item, Owner::Account(buyer));
        Ok(Created::Nothing)
    }

    fn create_draw(
        &mut self,
        creator: AccountId,
        terms: &DrawTerms,
        timestamp_ms: u64,
    ) -> Result<Created, Failure> {
        let id = DrawId(self.draws.get_table().get_next_index()?.into());
        if terms.close_time_ms <= timestamp_ms {
            return Err(Failure::CloseTimePassed);
        }
        let mut prize_items = BTreeSet::new();
        for prize in &terms.prizes {
            let Prize::Item(item) = *prize else { continue };
            self.items.check_owner(item, creator)?;
            if !prize_items.insert(item) {
                return Err(Failure::NotItemOwner);
            }
        }
        self.debit_cost(creator, sum_coin_prizes(terms))?;
        for item in prize_items {
            self.items.set_owner(item, Owner::Draw(id));
        }
        self.draws.open_draw(creator, terms.clone());
        Ok(Created::Draw(id))
    }

    fn buy_tickets(
        &mut self,
        id: DrawId,
        purchase: Purchase,
        context: &BlockContext,
    ) -> Result<Created, Failure> {
        let draw = self.draws.get_draw(id)?;
        let first_ticket = draw.ticket_count;
        let remaining_count = draw.count_remaining_tickets();
        if !draw.is_active(context.parent_timestamp_ms) && remaining_count > 0 {
            return Err(Failure::DrawNotOpen);
        }
        if purchase.ticket_count > remaining_count {
            return Err(Failure::SoldOut);
        }
        self.debit_cost(purchase.buyer, compute_ticket_cost(&draw.terms, purchase.ticket_count))?;
        self.draws.add_purchase(id, purchase, context.height);
        Ok(Created::Tickets { first_ticket })
    }

    fn cancel_draw(
        &mut self,
        sender: AccountId,
        id: DrawId,
        parent_timestamp_ms: u64,
    ) -> Result<Created, Failure> {
        let draw = self.draws.get_draw(id)?;
        if draw.creator != sender {
            return Err(Failure::NotDrawCreator);
        }
        if !draw.is_active(parent_timestamp_ms) {
            return Err(Failure::DrawNotOpen);
        }
        if draw.ticket_count > 0 {
            return Err(Failure::DrawHasTickets);
        }
        release_escrow(self.draws.cancel_draw(id), &mut self.accounts, &mut self.items);
        Ok(Created::Nothing)
    }

    /// Debits a `cost` that may exceed every possible balance.
    fn debit_cost(&mut self, account: AccountId, cost: u128) -> Result<(), Failure> {
        let cost = u64::try_from(cost).map_err(|_| Failure::InsufficientBalance)?;
        self.accounts.debit_coins(account, Amount(cost))
    }
}
