//! The operations. Each runs all of its checks before its first write.
//!
//! The model omits `CapacityExceeded`, since it cannot hold 2^32 - 1 records in memory.

use dervanta_crypto::Hash;
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_types::Failure::*;
use dervanta_types::*;

use super::closing::is_sold_out;
use super::model::{Model, sum_coin_prizes};

impl Model {
    pub(super) fn apply_operation(
        &mut self,
        sender: AccountId,
        operation: &Operation,
        timestamp_ms: u64,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<Created, Failure> {
        match *operation {
            Operation::CreateAccount { public_key, amount } => {
                require(!is_weak_key(&public_key), WeakPublicKey)?;
                self.debit_account(sender, amount.0.into())?;
                let index = self.accounts.push_record(Account { public_key, balance: amount });
                return Ok(Created::Account(AccountId(index)));
            }
            Operation::Transfer { recipient, amount } => {
                self.accounts.get_record(recipient.to_index()).ok_or(UnknownAccount)?;
                self.debit_account(sender, amount.0.into())?;
                self.credit_account(recipient, amount.0);
            }
            Operation::MintItem { ref name } => {
                let owner = Owner::Account(sender);
                let item = Item { owner, issuer: sender, price: None, name: name.clone() };
                return Ok(Created::Item(ItemId(self.items.push_record(item))));
            }
            Operation::TransferItem { item, recipient } => {
                self.get_owned_item(sender, item)?;
                self.accounts.get_record(recipient.to_index()).ok_or(UnknownAccount)?;
                self.move_item(item, Owner::Account(recipient));
            }
            Operation::ListItem { item, price } => {
                self.get_owned_item(sender, item)?;
                self.items.edit_record(item.to_index()).price = Some(price);
            }
            Operation::CancelListing { item } => {
                self.get_owned_item(sender, item)?.price.ok_or(ItemNotListed)?;
                self.items.edit_record(item.to_index()).price = None;
            }
            Operation::BuyItem { item, price } => {
                let record = self.items.get_record(item.to_index()).ok_or(UnknownItem)?;
                let (Owner::Account(seller), Some(asking_price)) = (record.owner, record.price)
                else {
                    return Err(ItemNotListed);
                };
                require(price == asking_price, PriceMismatch)?;
                self.debit_account(sender, price.0.into())?;
                self.credit_account(seller, price.0);
                self.move_item(item, Owner::Account(sender));
            }
            Operation::CreateDraw(ref terms) => {
                return self.create_draw(sender, terms, timestamp_ms);
            }
            Operation::BuyTickets { draw, ticket_count } => {
                return self.buy_tickets(draw, Purchase { buyer: sender, ticket_count });
            }
            Operation::CancelDraw { draw } => self.cancel_draw(sender, draw)?,
            Operation::Bond(ref request) => {
                let bond = registry.get_bond().0;
                let balance = self.accounts.get_records()[sender.to_index()].balance.0;
                require(balance >= bond, InsufficientBalance)?;
                let validator = registry.bond_validator(sender, request)?;
                self.debit_account(sender, bond.into())?;
                self.bonds.bonded.0 += bond;
                return Ok(Created::Validator(validator));
            }
            Operation::Exit { validator } => registry.request_exit(sender, validator)?,
            Operation::Withdraw { validator } => {
                let bond = registry.withdraw_bond(sender, validator)?.0;
                self.bonds.bonded.0 -= bond;
                self.credit_account(sender, bond);
            }
            Operation::SubmitEvidence(ref evidence) => registry.submit_evidence(evidence)?,
        }
        Ok(Created::Nothing)
    }

    fn get_owned_item(&self, sender: AccountId, id: ItemId) -> Result<&Item, Failure> {
        let item = self.items.get_record(id.to_index()).ok_or(UnknownItem)?;
        require(item.owner == Owner::Account(sender), NotItemOwner)?;
        Ok(item)
    }

    fn create_draw(
        &mut self,
        creator: AccountId,
        terms: &DrawTerms,
        timestamp_ms: u64,
    ) -> Result<Created, Failure> {
        require(terms.close_time_ms > timestamp_ms, CloseTimePassed)?;
        let mut prize_items = Vec::new();
        for prize in &terms.prizes {
            if let Prize::Item(item) = *prize {
                self.get_owned_item(creator, item)?;
                require(!prize_items.contains(&item), NotItemOwner)?;
                prize_items.push(item);
            }
        }
        self.debit_account(creator, sum_coin_prizes(&terms.prizes))?;
        let id = DrawId(self.draws.push_record(Draw {
            creator,
            terms: terms.clone(),
            ticket_count: 0,
            purchase_count: 0,
            ticket_list_hash: Hash::ZERO,
            status: DrawStatus::Open,
        }));
        self.ticket_lists.insert(id, Vec::new());
        for item in prize_items {
            self.move_item(item, Owner::Draw(id));
        }
        Ok(Created::Draw(id))
    }

    fn buy_tickets(&mut self, id: DrawId, purchase: Purchase) -> Result<Created, Failure> {
        let draw = self.draws.get_record(id.to_index()).ok_or(UnknownDraw)?;
        let first_ticket = draw.ticket_count;
        let remaining_count = draw.terms.ticket_cap - draw.ticket_count;
        require(!is_sold_out(draw), SoldOut)?;
        require(self.is_on_sale(draw), DrawNotOpen)?;
        require(purchase.ticket_count <= remaining_count, SoldOut)?;
        let cost = u128::from(draw.terms.ticket_price.0) * u128::from(purchase.ticket_count);
        self.debit_account(purchase.buyer, cost)?;

        self.ticket_lists.entry(id).or_default().push(purchase);
        let draw = self.draws.edit_record(id.to_index());
        draw.ticket_count += purchase.ticket_count;
        draw.purchase_count += 1;
        draw.ticket_list_hash = purchase.extend_list_hash(&draw.ticket_list_hash);
        if is_sold_out(draw) {
            self.close_sold_out_draw(id);
        }
        Ok(Created::Tickets { first_ticket })
    }

    fn cancel_draw(&mut self, sender: AccountId, id: DrawId) -> Result<(), Failure> {
        let draw = self.draws.get_record(id.to_index()).ok_or(UnknownDraw)?;
        require(draw.creator == sender, NotDrawCreator)?;
        require(self.is_on_sale(draw), DrawNotOpen)?;
        require(draw.ticket_count == 0, DrawHasTickets)?;
        for prize in draw.terms.prizes.clone() {
            self.pay_prize(&prize, sender);
        }
        self.ticket_lists.remove(&id);
        self.draws.edit_record(id.to_index()).status = DrawStatus::Cancelled;
        Ok(())
    }
}

fn require(condition: bool, failure: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(failure) }
}
