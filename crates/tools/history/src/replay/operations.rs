//! The operations. Each runs all of its checks before its first write.
//!
//! The model omits `CapacityExceeded`, since it cannot hold 2^32 - 1 records in memory.

use dervanta_crypto::Hash;
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_types::Failure::*;
use dervanta_types::*;

use super::closing::is_sold_out;
use super::fees::{measure_draw, measure_item, measure_reservation};
use super::model::{Model, sum_coin_prizes};

impl Model {
    pub(super) fn apply_operation(
        &mut self,
        body: &TransactionBody,
        timestamp_ms: u64,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<Created, Failure> {
        let sender = body.sender;
        match body.operation {
            Operation::CreateAccount { public_key, amount } => {
                require(!is_weak_key(&public_key), WeakPublicKey)?;
                self.debit_account(sender, amount.0.into())?;
                let index = self.accounts.push_record(Account::new(public_key, amount));
                return Ok(Created::Account(AccountId(index as u32)));
            }
            Operation::Transfer { recipient, amount } => {
                self.accounts.get_record(recipient.to_index()).ok_or(UnknownAccount)?;
                self.debit_account(sender, amount.0.into())?;
                self.credit_account(recipient, amount.0);
            }
            Operation::MintItem { ref name } => {
                let item = Item::new(sender, name.clone());
                return Ok(Created::Item(ItemId(self.items.push_record(item))));
            }
            Operation::TransferItem { item, recipient } => {
                self.get_owned_item(sender, item)?;
                self.accounts.get_record(recipient.to_index()).ok_or(UnknownAccount)?;
                self.move_item(item, sender, recipient);
            }
            Operation::BurnItem { item } => {
                self.state_bytes -= measure_item(&self.get_owned_item(sender, item)?.name);
                *self.items.edit_record(item.to_index()) = Item::BURNED;
                self.items.remove_record(item.to_index());
            }
            Operation::ListItem { item, price } => {
                self.get_owned_item(sender, item)?;
                self.set_price(body, item, Some(price))?;
            }
            Operation::CancelListing { item } => {
                let is_listed = self.get_owned_item(sender, item)?.price.is_some();
                require(is_listed || body.max_fee.is_some(), ItemNotListed)?;
                self.set_price(body, item, None)?;
            }
            Operation::BuyItem { item, price } => {
                let record = self.items.get_record(item.to_index()).ok_or(UnknownItem)?;
                require(record.owner != Owner::Burned, UnknownItem)?;
                let (Owner::Account(seller), Some(asking_price)) = (record.owner, record.price)
                else {
                    return Err(ItemNotListed);
                };
                require(price == asking_price, PriceMismatch)?;
                self.debit_account(sender, price.0.into())?;
                self.credit_account(seller, price.0);
                self.move_item(item, seller, sender);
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
        require(item.owner != Owner::Burned, UnknownItem)?;
        require(item.owner == Owner::Account(sender), NotItemOwner)?;
        Ok(item)
    }

    fn set_price(
        &mut self,
        body: &TransactionBody,
        id: ItemId,
        price: Option<Amount>,
    ) -> Result<(), Failure> {
        let sequence = match body.extensions[..] {
            [TransactionExtension::ListingSequence(sequence), ..] => sequence,
            _ => body.expiry.0 << 20,
        };
        require(
            sequence >= self.items.get_records()[id.to_index()].listing_sequence,
            StaleListing,
        )?;
        let max_sequence = (self.get_height().0 + 61) << 20;
        let item = self.items.edit_record(id.to_index());
        (item.price, item.listing_sequence) = (price, sequence.min(max_sequence));
        Ok(())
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
        let reserved_bytes = measure_reservation(terms);
        let state_bytes = self.state_bytes + measure_draw(terms) + reserved_bytes;
        require(state_bytes <= self.parameters.max_state_bytes, StateFull)?;
        let deposit = u128::from(reserved_bytes) * u128::from(self.get_byte_price(state_bytes).0);
        self.debit_account(creator, sum_coin_prizes(&terms.prizes) + deposit)?;
        self.state_bytes += reserved_bytes;
        let id = DrawId(self.draws.push_record(Draw {
            creator,
            terms: terms.clone(),
            ticket_count: 0,
            purchase_count: 0,
            ticket_list_hash: Hash::ZERO,
            status: DrawStatus::Open,
            ticket_list_format: TicketListFormat::Tree,
            status_height: self.get_height(),
            open_time_ms: timestamp_ms,
            deposit: Amount(deposit as u64),
            rules: Vec::new(),
        }));
        self.ticket_lists.insert(id, Vec::new());
        for item in prize_items {
            let item = self.items.edit_record(item.to_index());
            (item.owner, item.price) = (Owner::Draw(id), None);
        }
        Ok(Created::Draw(id))
    }

    fn buy_tickets(&mut self, id: DrawId, purchase: Purchase) -> Result<Created, Failure> {
        let draw = self.draws.get_record(id.to_index()).ok_or(UnknownDraw)?;
        require(!self.draws.is_removed(id.to_index()), DrawNotOpen)?;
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
        Ok(Created::Tickets { first_ticket })
    }

    fn cancel_draw(&mut self, sender: AccountId, id: DrawId) -> Result<(), Failure> {
        let draw = self.draws.get_record(id.to_index()).ok_or(UnknownDraw)?;
        require(!self.draws.is_removed(id.to_index()), DrawNotOpen)?;
        require(draw.creator == sender, NotDrawCreator)?;
        require(self.is_on_sale(draw), DrawNotOpen)?;
        require(draw.ticket_count == 0, DrawHasTickets)?;
        require(self.totals.cancellation_cost < CLOSING_BUDGET, BlockLimitExceeded)?;
        self.totals.cancellation_cost +=
            PRIZE_SETTLEMENT_COST * (1 + draw.terms.prizes.len() as u64);
        self.finish_draw(id, DrawStatus::Cancelled);
        Ok(())
    }
}

fn require(condition: bool, failure: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(failure) }
}
