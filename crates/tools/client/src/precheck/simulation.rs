//! Predicts the failure of a transaction from copies of the records that it names.
//!
//! It misses the failures from the first operation that refers to a new record, and those that depend
//! on a buyer's earlier tickets or on validators.

use std::collections::HashMap;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::{PredictedFailure, Quote};

/// A failure, and a message with the values that cause it.
type Rejection = (Failure, String);

macro_rules! reject_unless {
    ($condition:expr, $failure:expr, $($message:tt)+) => {
        if !$condition {
            return Err(($failure, format!($($message)+)));
        }
    };
}

/// The records that a transaction names. An absent one does not exist.
#[derive(Clone, Default)]
pub(super) struct Records {
    pub accounts: HashMap<AccountId, Account>,
    pub items: HashMap<ItemId, Item>,
    pub draws: HashMap<DrawId, Draw>,
    pub collections: HashMap<CollectionId, Collection>,
    pub channels: HashMap<AccountId, AccountChannels>,
    pub key_histories: HashMap<AccountId, KeyHistory>,
}

/// Returns the operations, with their signers, before the first that depends on a new record.
pub(super) fn iter_independent_operations(
    body: &TransactionBody,
) -> impl Iterator<Item = (AccountId, &Operation)> {
    let operations = body.get_group_operations().iter().map_while(|entry| {
        let signer = body.get_signer(entry.signer_index)?.get_account()?;
        (entry.reference_mask == 0).then_some((signer, &entry.operation))
    });
    std::iter::once((body.sender, &body.operation)).chain(operations)
}

/// Charges the fee and applies the operations, in the block after that of `quote`.
pub(super) fn simulate_body(
    body: &TransactionBody,
    quote: &Quote,
    records: Records,
) -> Result<(), PredictedFailure> {
    let describe_failure = |operation_index, (failure, message)| PredictedFailure {
        failure,
        message,
        operation_index,
        height: quote.height,
    };
    let (mut simulation, mut guard) =
        (Simulation { body, quote, records }, RoyaltyGuard::default());
    (simulation.charge_fee().and_then(|()| simulation.check_preconditions()))
        .map_err(|cause| describe_failure(None, cause))?;
    (0..).zip(iter_independent_operations(body)).try_for_each(|(index, (signer, operation))| {
        guard.record_operation(&simulation.records, signer, operation);
        (simulation.apply_operation(signer, operation).and_then(|()| check_royalties(&guard)))
            .map_err(|cause| describe_failure(Some(index), cause))
    })
}

struct Simulation<'a> {
    body: &'a TransactionBody,
    quote: &'a Quote,
    records: Records,
}

impl Simulation<'_> {
    fn charge_fee(&mut self) -> Result<(), Rejection> {
        for signer in self.body.iter_signers().filter_map(Cosigner::get_account) {
            self.records.get_account(signer)?;
        }
        let fee = self.quote.compute_exact_fee(self.body, &self.records.draws);
        (self.records.debit_coins(self.body.get_payer(), fee.0.into()))
            .map_err(|(_, message)| (InsufficientFee, message))
    }

    fn check_preconditions(&mut self) -> Result<(), Rejection> {
        for precondition in self.body.get_preconditions() {
            let (records, key) = (&mut self.records, precondition.get_key());
            let value = match key {
                PreconditionKey::Channel(id, channel) => {
                    records.channels.entry(id).or_default().get_next_number(channel)
                }
                PreconditionKey::Item(id) => records.get_item(id)?.version.0,
                PreconditionKey::Recovery(id) => {
                    records.get_account(id)?;
                    records.key_histories.entry(id).or_default().recovery_version.0
                }
            };
            precondition
                .check_value(value)
                .map_err(|failure| (failure, format!("{key} is {value}")))?;
        }
        let missing_key = self.body.find_missing_precondition();
        missing_key.map_or(Ok(()), |key| Err((PreconditionRequired, format!("it lacks {key}"))))
    }

    fn change_key(&mut self, id: AccountId, key: Ed25519PublicKey) -> Result<(), Rejection> {
        let old_key = std::mem::replace(&mut self.records.get_account(id)?.public_key, key);
        let (history, height) =
            (self.records.key_histories.entry(id).or_default(), self.quote.height.get_next());
        if key != old_key {
            reject_unless!(
                !history.has_replaced_key(key, height),
                WeakPublicKey,
                "a change of account {id} back to {key} would revive what that key has signed"
            );
            history.add_replaced_key(old_key, height);
        }
        Ok(())
    }

    fn apply_operation(
        &mut self,
        signer: AccountId,
        operation: &Operation,
    ) -> Result<(), Rejection> {
        use Operation::*;

        let records = &mut self.records;
        match *operation {
            CreateAccount { public_key, amount } => {
                reject_unless!(
                    !is_weak_key(&public_key),
                    WeakPublicKey,
                    "public_key is {public_key}"
                );
                records.debit_coins(signer, amount.0.into())?;
            }
            Transfer { recipient, amount } => {
                records.get_account(recipient)?;
                records.debit_coins(signer, amount.0.into())?;
                records.credit_coins(recipient, amount);
            }
            TransferItem { item, recipient } => {
                records.get_owned_item(signer, item)?;
                records.get_account(recipient)?;
                self.move_item(item, signer, recipient, Amount(0))?;
            }
            ListItem { item, price } => records.get_owned_item(signer, item)?.price = Some(price),
            CancelListing { item } => records.get_owned_item(signer, item)?.price = None,
            BurnItem { item } => *records.get_owned_item(signer, item)? = Item::BURNED,
            BuyItem { item, price } => self.buy_item(signer, item, price)?,
            CreateDraw(ref terms) => self.create_draw(signer, terms, &[])?,
            CreateDrawWithRules { ref terms, ref rules } => {
                self.create_draw(signer, terms, rules)?
            }
            BuyTickets { draw, ticket_count } => {
                self.buy_tickets(signer, draw, ticket_count, None)?
            }
            BuyTicketsWithTotal { draw, ticket_count, total } => {
                self.buy_tickets(signer, draw, ticket_count, Some(total))?;
            }
            CancelDraw { draw } => self.cancel_draw(signer, draw)?,
            SetRecoveryKey { recovery_key } => {
                let keys = records.get_account(signer)?.key_change.get_or_insert_default();
                if let Some(key) = std::mem::replace(&mut keys.recovery_key, recovery_key) {
                    check_cosigner(self.body, key, RecoveryKeyRequired)?;
                }
            }
            RecoverAccount { account, public_key } => {
                let key =
                    (records.get_account(account)?.key_change.unwrap_or_default().recovery_key)
                        .ok_or((
                            RecoveryKeyRequired,
                            format!("account {account} has no recovery key"),
                        ))?;
                check_cosigner(self.body, key, RecoveryKeyRequired)?;
                self.change_key(account, public_key)?;
            }
            ChangeKey { public_key } => self.change_key(signer, public_key)?,
            MintEditions { collection, count, recipient } => {
                records.mint_editions(signer, collection, count.into())?;
                records.get_account(recipient)?;
            }
            MintItem { .. } | CreateCollection(_) => {}
            Bond(_) | Exit { .. } | Withdraw { .. } | SubmitEvidence(_) => {}
        }
        Ok(())
    }

    fn buy_item(&mut self, buyer: AccountId, id: ItemId, price: Amount) -> Result<(), Rejection> {
        let item = self.records.get_item(id)?;
        let (Owner::Account(seller), Some(asking_price)) = (item.owner, item.price) else {
            return Err((ItemNotListed, format!("item {id} has no price")));
        };
        reject_unless!(
            price == asking_price,
            PriceMismatch,
            "item {id} costs {asking_price}; price is {price}"
        );
        self.records.debit_coins(buyer, price.0.into())?;
        self.move_item(id, seller, buyer, price)
    }

    /// Changes the item's owner, and divides `price` between `seller` and the issuer.
    fn move_item(
        &mut self,
        id: ItemId,
        seller: AccountId,
        recipient: AccountId,
        price: Amount,
    ) -> Result<(), Rejection> {
        let item = self.records.get_item(id)?;
        (item.owner, item.price) = (Owner::Account(recipient), None);
        let (issuer, edition) = (item.issuer, item.edition);
        let royalty = price.compute_share(self.records.get_royalty_ppm(edition, seller));
        self.records.credit_coins(issuer, royalty);
        self.records.credit_coins(seller, Amount(price.0 - royalty.0));
        Ok(())
    }

    fn create_draw(
        &mut self,
        creator: AccountId,
        terms: &DrawTerms,
        rules: &[DrawRule],
    ) -> Result<(), Rejection> {
        let (close_time_ms, time_ms) = (terms.close_time_ms, self.quote.timestamp_ms);
        reject_unless!(
            close_time_ms > time_ms,
            CloseTimePassed,
            "close_time_ms is {close_time_ms}; the chain's time is {time_ms}"
        );
        for prize in &terms.prizes {
            let Prize::Item(id) = *prize else { continue };
            let item = self.records.get_owned_item(creator, id)?;
            // No check depends on the ID of the draw that holds an item.
            (item.owner, item.price) = (Owner::Draw(DrawId(0)), None);
        }
        self.records.debit_coins(creator, terms.sum_coin_prizes(rules))
    }

    fn buy_tickets(
        &mut self,
        buyer: AccountId,
        id: DrawId,
        ticket_count: u32,
        total: Option<Amount>,
    ) -> Result<(), Rejection> {
        let draw = self.records.get_draw(id)?;
        let remaining_count = draw.count_remaining_tickets();
        if remaining_count > 0 {
            check_sales(self.quote, id, draw)?;
        }
        reject_unless!(
            ticket_count <= remaining_count,
            SoldOut,
            "draw {id} has {remaining_count} tickets left; ticket_count is {ticket_count}"
        );
        let cost = draw.terms.compute_ticket_cost(ticket_count);
        let total = total.map_or(cost, |total| total.0.into());
        reject_unless!(
            total == cost,
            PriceMismatch,
            "{ticket_count} tickets of draw {id} cost {cost}; total is {total}"
        );
        if let Some(key) = draw.get_admission_key() {
            check_cosigner(self.body, key, AdmissionKeyRequired)?;
        }
        let limit = draw.get_account_limit().unwrap_or(u32::MAX);
        reject_unless!(
            ticket_count <= limit,
            AccountLimitExceeded,
            "draw {id} has account_limit {limit}; ticket_count is {ticket_count}"
        );
        draw.ticket_count += ticket_count;
        self.records.debit_coins(buyer, cost)
    }

    fn cancel_draw(&mut self, signer: AccountId, id: DrawId) -> Result<(), Rejection> {
        let draw = self.records.get_draw(id)?;
        let Draw { creator, ticket_count, .. } = *draw;
        reject_unless!(creator == signer, NotDrawCreator, "account {creator} created draw {id}");
        check_sales(self.quote, id, draw)?;
        reject_unless!(ticket_count == 0, DrawHasTickets, "draw {id} has sold {ticket_count}");
        Ok(())
    }
}

impl RoyaltyRecords for Records {
    fn find_seller(&self, item: ItemId) -> Option<(AccountId, Option<CollectionId>)> {
        let &Item { owner, edition, .. } = self.items.get(&item)?;
        let seller = owner.get_account()?;
        let edition = edition.filter(|_| self.get_royalty_ppm(edition, seller) > 0);
        Some((seller, edition.map(|edition| edition.collection)))
    }

    fn find_issuer(&self, collection: CollectionId) -> Option<AccountId> {
        Some(self.collections.get(&collection)?.issuer)
    }

    fn find_ticket_seller(&self, draw: DrawId) -> Option<(AccountId, Amount)> {
        self.draws.get(&draw).map(|draw| (draw.creator, draw.terms.ticket_price))
    }
}

impl Records {
    fn get_royalty_ppm(&self, edition: Option<Edition>, seller: AccountId) -> u32 {
        (edition.and_then(|edition| self.collections.get(&edition.collection)))
            .filter(|collection| collection.issuer != seller)
            .map_or(0, |collection| collection.terms.royalty_ppm)
    }

    fn get_account(&mut self, id: AccountId) -> Result<&mut Account, Rejection> {
        (self.accounts.get_mut(&id))
            .ok_or_else(|| (UnknownAccount, format!("no account has index {id}")))
    }

    fn get_draw(&mut self, id: DrawId) -> Result<&mut Draw, Rejection> {
        self.draws.get_mut(&id).ok_or_else(|| (UnknownDraw, format!("no draw has index {id}")))
    }

    fn get_item(&mut self, id: ItemId) -> Result<&mut Item, Rejection> {
        let item = self
            .items
            .get_mut(&id)
            .ok_or_else(|| (UnknownItem, format!("no item has index {id}")))?;
        reject_unless!(item.owner != Owner::Burned, UnknownItem, "item {id} is burned");
        Ok(item)
    }

    fn get_owned_item(&mut self, owner: AccountId, id: ItemId) -> Result<&mut Item, Rejection> {
        let item = self.get_item(id)?;
        reject_unless!(
            item.owner == Owner::Account(owner),
            NotItemOwner,
            "account {owner} does not own item {id}"
        );
        Ok(item)
    }

    fn mint_editions(
        &mut self,
        signer: AccountId,
        id: CollectionId,
        count: u64,
    ) -> Result<(), Rejection> {
        let Collection { issuer, terms, minted_count } = (self.collections.get_mut(&id))
            .ok_or_else(|| (UnknownCollection, format!("no collection has index {id}")))?;
        reject_unless!(
            *issuer == signer,
            NotCollectionIssuer,
            "account {issuer} issues collection {id}"
        );
        let remaining_count = terms.supply_cap.saturating_sub(*minted_count);
        reject_unless!(
            count <= remaining_count,
            SupplyCapExceeded,
            "collection {id} can mint {remaining_count} more items; count is {count}"
        );
        *minted_count += count;
        Ok(())
    }

    fn debit_coins(&mut self, id: AccountId, amount: u128) -> Result<(), Rejection> {
        let Amount(balance) = &mut self.get_account(id)?.balance;
        reject_unless!(
            amount <= u128::from(*balance),
            InsufficientBalance,
            "account {id} needs {amount} coins, and has {balance} left"
        );
        *balance -= amount as u64;
        Ok(())
    }

    /// A seller or an issuer that the transaction does not name is absent, and spends nothing in it.
    fn credit_coins(&mut self, id: AccountId, amount: Amount) {
        if let Some(account) = self.accounts.get_mut(&id) {
            account.balance.0 = account.balance.0.saturating_add(amount.0);
        }
    }
}

fn check_royalties(guard: &RoyaltyGuard) -> Result<(), Rejection> {
    let seller = guard.find_bypassing_seller(ProtocolVersion::LATEST);
    seller.map_or(Ok(()), |id| Err((RoyaltyBypassed, format!("the seller is account {id}"))))
}

fn check_sales(quote: &Quote, id: DrawId, draw: &Draw) -> Result<(), Rejection> {
    let is_active = draw.is_active(&quote.parameters, quote.timestamp_ms);
    reject_unless!(is_active, DrawNotOpen, "the sales of draw {id} have ended");
    Ok(())
}

fn check_cosigner(
    body: &TransactionBody,
    key: Ed25519PublicKey,
    failure: Failure,
) -> Result<(), Rejection> {
    reject_unless!(body.has_cosigning_key(key), failure, "key {key} is not a cosigner");
    Ok(())
}
