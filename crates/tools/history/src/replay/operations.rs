//! The operations. Unless it uses the market, each runs all of its checks before its first write.
//!
//! The model omits `CapacityExceeded`, since it cannot hold 2^32 - 1 records in memory.

use std::collections::BTreeMap;

use dervanta_crypto::Hash;
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_types::Failure::*;
use dervanta_types::*;

use super::closing::{compute_cost, is_sold_out};
use super::model::{Model, find_draw_asset, iter_prize_amounts};
use super::sizes::{
    measure_draw, measure_item, measure_operation, measure_purchase, measure_reservation,
};

impl Model {
    pub(super) fn apply_operation(
        &mut self,
        body: &TransactionBody,
        sender: AccountId,
        operation: &Operation,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<Created, Failure> {
        let created = self.change_records(body, sender, operation, registry)?;
        // `edit_key_change` counts the record of these, which an account has at most once.
        if !matches!(operation, Operation::ChangeKey { .. } | Operation::SetRecoveryKey { .. }) {
            self.state_bytes += measure_operation(operation);
        }
        Ok(created)
    }

    fn change_records(
        &mut self,
        body: &TransactionBody,
        sender: AccountId,
        operation: &Operation,
        registry: &mut dyn ValidatorRegistry,
    ) -> Result<Created, Failure> {
        match *operation {
            Operation::Market(ref operation) => {
                return self.apply_market_operation(body, sender, operation);
            }
            Operation::CreateAccount { public_key, amount } => {
                require(!is_weak_key(&public_key), WeakPublicKey)?;
                self.debit_account(sender, amount.0.into())?;
                let index = self.accounts.push_record(Account::new(public_key, amount));
                return Ok(Created::Account(AccountId(index as u32)));
            }
            Operation::Transfer { recipient, amount } => {
                self.check_account(recipient)?;
                self.debit_account(sender, amount.0.into())?;
                self.credit_account(recipient, amount.0);
            }
            Operation::MintItem { ref name } => {
                let item = Item::new(sender, name.clone());
                return Ok(Created::Item(ItemId(self.items.push_record(item))));
            }
            Operation::TransferItem { item, recipient } => {
                self.get_owned_item(sender, item)?;
                self.check_account(recipient)?;
                self.trade_item(item, sender, recipient);
            }
            Operation::BurnItem { item } => {
                self.state_bytes -= measure_item(&self.get_owned_item(sender, item)?.name);
                *self.remove_listing(item) = Item::BURNED;
                self.items.remove_record(item.to_index());
            }
            Operation::ListItem { item, price } => {
                self.get_owned_item(sender, item)?;
                self.set_price(body, item, Some(price))?;
            }
            Operation::CancelListing { item } => {
                let record = self.get_owned_item(sender, item)?;
                let is_listed = record.price.is_some() || record.listing.is_some();
                require(is_listed || body.max_fee.is_some(), ItemNotListed)?;
                self.set_price(body, item, None)?;
            }
            Operation::BuyItem { item, price } => {
                self.get_live_item(item)?.price.ok_or(ItemNotListed)?;
                self.buy_item(sender, item, AssetId::COIN, price)?;
            }
            Operation::ChangeKey { public_key } => {
                self.set_key(sender, public_key, KeyAuthority::AccountKey)?
            }
            Operation::SetRecoveryKey { recovery_key } => {
                self.set_recovery_key(body, sender, recovery_key)?;
            }
            Operation::RecoverAccount { account, public_key } => {
                self.recover_account(body, account, public_key)?;
            }
            Operation::CreateCollection(ref terms) => {
                let collection =
                    Collection { issuer: sender, terms: *terms.clone(), minted_count: 0 };
                return Ok(Created::Collection(CollectionId(
                    self.collections.push_record(collection),
                )));
            }
            Operation::MintEditions { collection, count, recipient } => {
                return self.mint_editions(sender, collection, count, recipient);
            }
            Operation::CreateDraw(ref terms) => return self.create_draw(sender, terms, &[]),
            Operation::CreateDrawWithRules { ref terms, ref rules } => {
                return self.create_draw(sender, terms, rules);
            }
            Operation::BuyTickets { draw, ticket_count } => {
                return self.buy_tickets(
                    body,
                    draw,
                    Purchase { buyer: sender, ticket_count },
                    AssetId::COIN,
                    None,
                );
            }
            Operation::BuyTicketsWithTotal { draw, ticket_count, total } => {
                let purchase = Purchase { buyer: sender, ticket_count };
                return self.buy_tickets(body, draw, purchase, AssetId::COIN, Some(total));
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
                self.pay_income(sender, registry.withdraw_income(sender, validator)?);
            }
            Operation::WithdrawIncome { validator } => {
                self.pay_income(sender, registry.withdraw_income(sender, validator)?);
            }
            Operation::SubmitEvidence(ref evidence) => registry.submit_evidence(evidence)?,
        }
        Ok(Created::Nothing)
    }

    fn pay_income(&mut self, owner: AccountId, Amount(income): Amount) {
        self.pooled -= income;
        self.credit_account(owner, income);
    }

    /// Returns the collection of `item`, if its sale by its current owner pays a royalty.
    pub fn find_royalty_collection(&self, item: &Item) -> Option<&Collection> {
        let collection = &self.collections.get_records()[item.edition?.collection.to_index()];
        (collection.terms.royalty_ppm > 0 && item.owner != Owner::Account(collection.issuer))
            .then_some(collection)
    }

    fn mint_editions(
        &mut self,
        sender: AccountId,
        id: CollectionId,
        count: u32,
        recipient: AccountId,
    ) -> Result<Created, Failure> {
        self.check_mint(sender, PrizeSource::Collection(id), count.into())?;
        self.check_account(recipient)?;
        let first_item = ItemId(self.items.get_records().len() as u64);
        for _ in 0..count {
            self.mint_edition(id, recipient);
        }
        Ok(Created::Items { first_item })
    }

    pub(super) fn mint_edition(&mut self, id: CollectionId, recipient: AccountId) -> ItemId {
        let collection = self.collections.edit_record(id.to_index());
        let mut item = Item::new(collection.issuer, String::new());
        item.owner = Owner::Account(recipient);
        item.edition = Some(Edition { collection: id, serial: collection.minted_count });
        collection.minted_count += 1;
        ItemId(self.items.push_record(item))
    }

    pub(super) fn get_live_item(&self, id: ItemId) -> Result<&Item, Failure> {
        let item = self.items.get_record(id.to_index());
        item.filter(|item| item.owner != Owner::Burned).ok_or(UnknownItem)
    }

    pub(super) fn get_owned_item(&self, sender: AccountId, id: ItemId) -> Result<&Item, Failure> {
        let item = self.get_live_item(id)?;
        require(item.owner == Owner::Account(sender), NotItemOwner)?;
        Ok(item)
    }

    /// Performs [`Self::move_item`] within a transaction.
    pub(super) fn trade_item(&mut self, id: ItemId, owner: AccountId, recipient: AccountId) {
        let sequence = self.items.get_records()[id.to_index()].version.0;
        self.move_item(id, owner, recipient);
        if self.version == 3 && recipient != owner {
            self.previous_sequences.insert((id, owner), sequence);
            self.items.edit_record(id.to_index()).version.0 =
                self.previous_sequences.get(&(id, recipient)).copied().unwrap_or(0);
        }
    }

    pub(super) fn set_price(
        &mut self,
        body: &TransactionBody,
        id: ItemId,
        price: Option<Amount>,
    ) -> Result<(), Failure> {
        if self.version >= 4 {
            self.replace_item_version(id);
            self.remove_listing(id).price = price;
            if price.is_some() {
                self.items.edit_record(id.to_index()).version.0 =
                    read_version(&body.compute_id(&self.chain_id).0);
            }
            return Ok(());
        }
        let (mut sequence, is_explicit) = match body.extensions[..] {
            [TransactionExtension::ListingSequence(sequence), ..] => (sequence, true),
            _ => (body.expiry.0 << 20, false),
        };
        let max_sequence = (self.get_height().0 + 61) << 20;
        let item = &self.items.get_records()[id.to_index()];
        let is_repeated = self.version >= 3 && self.ordered_records.contains(&RecordId::Item(id));
        require(is_repeated || sequence >= item.version.0, StaleListing)?;
        if self.version >= 3 && price.is_some() {
            let is_tie = is_explicit && item.price.is_some() && sequence == item.version.0;
            require(sequence < max_sequence && (is_repeated || !is_tie), StaleListing)?;
            let previous_sequence = (item.owner.get_account())
                .and_then(|owner| self.previous_sequences.get(&(id, owner)));
            require(previous_sequence.is_none_or(|&previous| sequence >= previous), StaleListing)?;
        } else if self.version >= 3 {
            if item.price.is_some() && sequence >= 1 << 52 {
                require(sequence - (1 << 52) >= item.version.0, StaleListing)?;
            }
            let is_shared = body.iter_operations().any(|operation| {
                matches!(
                    operation,
                    Operation::ListItem { .. }
                        | Operation::RecoverAccount { .. }
                        | Operation::SetRecoveryKey { .. }
                )
            });
            sequence = if is_shared { max_sequence } else { sequence + 1 };
        }
        self.ordered_records.push(RecordId::Item(id));
        let item = self.items.edit_record(id.to_index());
        (item.price, item.version.0) = (price, sequence.min(max_sequence));
        Ok(())
    }

    fn create_draw(
        &mut self,
        creator: AccountId,
        terms: &DrawTerms,
        rules: &[DrawRule],
    ) -> Result<Created, Failure> {
        let timestamp_ms = self.timeline.get_current_times().timestamp_ms;
        require(terms.close_time_ms > timestamp_ms, CloseTimePassed)?;
        let mut prize_items = Vec::new();
        for prize in &terms.prizes {
            if let Prize::Item(item) = *prize {
                self.get_owned_item(creator, item)?;
                require(!prize_items.contains(&item), NotItemOwner)?;
                prize_items.push(item);
            } else if let Prize::Asset { asset, .. } = *prize {
                self.get_asset(asset)?;
            }
        }
        for rule in rules {
            let DrawRule::Asset(asset) = *rule else { continue };
            self.get_asset(asset)?;
        }
        let reserved_bytes = if self.version < 4 { measure_reservation(terms, rules) } else { 0 };
        let state_bytes = self.state_bytes + measure_draw(terms, rules) + reserved_bytes;
        let max_bytes = self.parameters.max_state_bytes;
        require(state_bytes <= max_bytes, StateFull)?;
        if self.version >= 3 && reserved_bytes > max_bytes / 65_536 {
            require(self.sum_unused_bytes() + reserved_bytes <= max_bytes / 2, StateFull)?;
        }
        let deposit =
            u128::from(reserved_bytes) * u128::from(self.get_byte_price(state_bytes, 0).0);
        let mut escrows = BTreeMap::from([(AssetId::COIN, deposit)]);
        for (asset, amount, count) in iter_prize_amounts(terms, rules) {
            *escrows.entry(asset).or_default() += u128::from(amount.0) * u128::from(count);
        }
        escrows.into_iter().try_for_each(|(asset, sum)| self.debit_asset(creator, asset, sum))?;
        self.add_holding(creator, find_draw_asset(rules));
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
            rules: rules.to_vec(),
        }));
        self.ticket_lists.insert(id, Vec::new());
        prize_items.into_iter().for_each(|item| self.escrow_item(item, Owner::Draw(id)));
        Ok(Created::Draw(id))
    }

    pub(super) fn buy_tickets(
        &mut self,
        body: &TransactionBody,
        id: DrawId,
        purchase: Purchase,
        asset: AssetId,
        total: Option<Amount>,
    ) -> Result<Created, Failure> {
        let draw = self.draws.get_record(id.to_index()).ok_or(UnknownDraw)?;
        require(!self.draws.is_removed(id.to_index()), DrawNotOpen)?;
        let first_ticket = draw.ticket_count;
        let remaining_count = draw.terms.ticket_cap - draw.ticket_count;
        require(!is_sold_out(draw), SoldOut)?;
        self.check_sale_period(draw)?;
        require(purchase.ticket_count <= remaining_count, SoldOut)?;
        require(asset == find_draw_asset(&draw.rules), AssetMismatch)?;
        let cost = u128::from(draw.terms.ticket_price.0) * u128::from(purchase.ticket_count);
        require(total.is_none_or(|total| cost == total.0.into()), PriceMismatch)?;
        let lacks_signature = |rule: &DrawRule| matches!(*rule, DrawRule::AdmissionKey(key) if !body.has_cosigning_key(key));
        require(!draw.rules.iter().any(lacks_signature), AdmissionKeyRequired)?;
        for rule in &draw.rules {
            let DrawRule::AccountLimit(limit) = *rule else { continue };
            let purchases = self.ticket_lists[&id].iter().chain([&purchase]);
            let own_purchases = purchases.filter(|other| other.buyer == purchase.buyer);
            let ticket_count: u32 = own_purchases.map(|other| other.ticket_count).sum();
            require(ticket_count <= limit, AccountLimitExceeded)?;
        }
        let new_bytes = if self.version < 4 { 0 } else { measure_purchase(&draw.rules) };
        let excess_bytes =
            (self.state_bytes + new_bytes).saturating_sub(self.parameters.max_state_bytes);
        require(new_bytes == 0 || 8 * excess_bytes <= self.parameters.max_state_bytes, StateFull)?;
        self.debit_asset(purchase.buyer, asset, cost)?;
        self.add_holding(purchase.buyer, asset);
        self.state_bytes += new_bytes;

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
        self.check_sale_period(draw)?;
        require(draw.ticket_count == 0, DrawHasTickets)?;
        require(self.totals.cancellation_cost < CLOSING_BUDGET, BlockLimitExceeded)?;
        self.totals.cancellation_cost += compute_cost(draw);
        self.finish_draw(id, DrawStatus::Cancelled);
        Ok(())
    }
}

pub(super) fn require(condition: bool, failure: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(failure) }
}

pub(super) fn read_version(hash: &[u8; 32]) -> u64 {
    hash[..8].iter().rfold(0, |version, &byte| version << 8 | u64::from(byte))
}
