//! The net effect of a transaction on each account that requests one of its steps.
//!
//! The steps apply together or not at all, so the computation assumes that each succeeds. Unlike a
//! simulation of the current state, it then holds whenever the transaction executes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail};
use dervanta_client::iter_steps;
use dervanta_types::*;
use serde_json::{Value, json};

use crate::known_records::KnownRecords;
use crate::transaction_description::list_literal_ids;

/// Step `i` creates the item, collection or draw `FIRST_NEW_ID + i`. No well-formed body names one.
const FIRST_NEW_ID: u64 = 1 << 60;
/// Step `i` creates the account `FIRST_NEW_ACCOUNT + i`.
const FIRST_NEW_ACCOUNT: u32 = u32::MAX - MAX_GROUP_LENGTH as u32;

/// What a transaction does to one item, or to all that one step mints.
struct ItemChange {
    previous_owner: Option<AccountId>,
    owner: Option<AccountId>,
    price: Option<Amount>,
    count: u32,
}

#[derive(Default)]
struct AccountChange {
    coins: i128,
    /// The effects that are neither coins, items nor listings, or whose amount depends on the state.
    exclusions: Vec<String>,
    /// The reason that the effect cannot be computed.
    unknown_cause: Option<String>,
}

/// The net effects of one transaction.
#[derive(Default)]
pub struct Effects {
    records: KnownRecords,
    /// The signer of each step, and the account for which it requests that step.
    requesters: Vec<(Cosigner, AccountId)>,
    accounts: HashMap<AccountId, AccountChange>,
    items: BTreeMap<ItemId, ItemChange>,
    /// Each purchase from an unknown seller, with its buyer.
    open_purchases: Vec<(ItemId, AccountId)>,
}

impl Effects {
    /// Applies the steps of the well-formed `body`.
    pub fn compute_effects(body: &TransactionBody, records: KnownRecords) -> Self {
        let mut effects = Self { records, ..Self::default() };
        let (mut created, mut key_holders) = (Vec::new(), HashMap::new());
        for (index, step) in (0..).zip(iter_steps(body)) {
            let operation = (step.resolve_references(|index| created.get(index).copied()))
                .expect("check_form has resolved the references");
            let signer =
                body.get_signer(step.signer_index).expect("check_form has found the signer");
            let account = match signer {
                Cosigner::Account(account) => account,
                Cosigner::Key(key) => key_holders[&key],
            };
            effects.requesters.push((signer, account));
            let result = effects.apply_operation(index, account, &operation);
            let key_holder = match (&*operation, result) {
                (&Operation::RecoverAccount { account, .. }, _)
                | (_, Created::Account(account)) => account,
                _ => account,
            };
            key_holders.extend(operation.get_assigned_key().map(|key| (key, key_holder)));
            created.push(result);
        }
        effects.mark_unknown_parties(body);
        effects
    }

    /// Fails unless the effect is known for `signer`, or else for every signer.
    pub fn check_completeness(&self, signer: Option<Cosigner>) -> Result<()> {
        for &(requester, account) in &self.requesters {
            if signer.is_none_or(|signer| signer == requester)
                && let Some(cause) = &self.accounts[&account].unknown_cause
            {
                bail!("the effect on {requester} is unknown, because it depends on {cause}");
            }
        }
        Ok(())
    }

    /// Returns whether a step buys an item whose seller is unknown. The buyer may be that seller, or
    /// may receive the royalty.
    pub fn has_open_purchase(&self) -> bool {
        !self.open_purchases.is_empty()
    }

    /// Returns one entry for each account that requests a step.
    pub fn describe_effects(&self) -> Vec<Value> {
        let accounts: BTreeSet<_> = self.requesters.iter().map(|&(_, account)| account).collect();
        accounts.into_iter().map(|account| self.describe_account(account)).collect()
    }

    fn describe_account(&self, account: AccountId) -> Value {
        let change = &self.accounts[&account];
        let name = match account.0.checked_sub(FIRST_NEW_ACCOUNT) {
            Some(index) => json!(format!("created in step {index}")),
            None => json!(account),
        };
        if let Some(cause) = &change.unknown_cause {
            return json!({ "account": name, "unknown": format!("depends on {cause}") });
        }
        let (mut received, mut given, mut listings) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, item) in &self.items {
            let name = match id.0.checked_sub(FIRST_NEW_ID) {
                Some(index) => json!(format!("{} minted in step {index}", item.count)),
                None => json!(id),
            };
            let (was_owner, is_owner) =
                (item.previous_owner == Some(account), item.owner == Some(account));
            if is_owner && (was_owner || item.price.is_some()) {
                listings.push(json!({ "item": name, "price": item.price }));
            }
            let is_issuer = id.0 >= FIRST_NEW_ID && self.records.origins[&id].0 == account;
            match (was_owner, is_owner) {
                (false, false) if is_issuer => given.push(name),
                (false, true) => received.push(name),
                (true, false) => given.push(name),
                _ => {}
            }
        }
        json!({
            "account": name,
            "coins": change.coins.to_string(),
            "items_received": received,
            "items_given": given,
            "listings": listings,
            "not_included": change.exclusions,
        })
    }

    /// Applies the step at `index`, which `account` requests.
    fn apply_operation(
        &mut self,
        index: u32,
        account: AccountId,
        operation: &Operation,
    ) -> Created {
        use Operation::*;

        let (new_id, requester) = (FIRST_NEW_ID + u64::from(index), Some(account));
        let exclusion = describe_exclusion(operation).map(|text| format!("step {index}: {text}"));
        self.accounts.entry(account).or_default().exclusions.extend(exclusion);
        match *operation {
            CreateAccount { amount, .. } => {
                let recipient = AccountId(FIRST_NEW_ACCOUNT + index);
                self.transfer_coins(account, recipient, amount);
                return Created::Account(recipient);
            }
            Transfer { recipient, amount } => self.transfer_coins(account, recipient, amount),
            MintItem { .. } => return self.mint_items(ItemId(new_id), (account, None), account, 1),
            MintEditions { collection, count, recipient } => {
                return self.mint_items(
                    ItemId(new_id),
                    (account, Some(collection)),
                    recipient,
                    count,
                );
            }
            TransferItem { item, recipient } => {
                self.update_item(item, requester, Some(recipient), None)
            }
            BurnItem { item } => self.update_item(item, requester, None, None),
            ListItem { item, price } => self.update_item(item, requester, requester, Some(price)),
            CancelListing { item } => self.update_item(item, requester, requester, None),
            BuyItem { item, price } => self.buy_item(account, item, price),
            CreateCollection(ref terms) => {
                self.records.royalty_ppms.insert(CollectionId(new_id), terms.royalty_ppm);
                return Created::Collection(CollectionId(new_id));
            }
            CreateDraw(_) | CreateDrawWithRules { .. } => {
                let (terms, rules) =
                    operation.get_draw_terms().expect("the operation creates a draw");
                self.add_coins(account, -(terms.sum_coin_prizes(rules) as i128));
                for prize in &terms.prizes {
                    if let Prize::Item(item) = *prize {
                        self.update_item(item, requester, None, None);
                    }
                }
                self.records.ticket_prices.insert(DrawId(new_id), terms.ticket_price);
                return Created::Draw(DrawId(new_id));
            }
            BuyTickets { draw, ticket_count } => match self.records.ticket_prices.get(&draw) {
                Some(price) => {
                    self.add_coins(account, -i128::from(price.0) * i128::from(ticket_count))
                }
                None => self.mark_unknown(account, format!("the ticket price of draw {draw}")),
            },
            BuyTicketsWithTotal { total, .. } => self.add_coins(account, -i128::from(total.0)),
            ChangeKey { .. }
            | SetRecoveryKey { .. }
            | RecoverAccount { .. }
            | CancelDraw { .. } => {}
            Bond(_) | Exit { .. } | Withdraw { .. } | SubmitEvidence(_) => {}
        }
        Created::Nothing
    }

    fn buy_item(&mut self, buyer: AccountId, item: ItemId, price: Amount) {
        let seller = match self.items.get(&item) {
            Some(change) => change.owner,
            None => self.records.owners.get(&item).copied(),
        };
        // No signature binds the seller of an item that no earlier step names.
        if let Some(owner) = seller.filter(|_| !self.items.contains_key(&item)) {
            let cause = format!("whether account {owner} still owns item {item} at execution");
            self.mark_unknown(owner, cause);
        }
        self.update_item(item, seller, Some(buyer), None);
        let Some(seller) = seller else {
            self.add_coins(buyer, -i128::from(price.0));
            self.accounts.entry(buyer).or_default().exclusions.push(format!(
                "the share of the price that returns if the account is the owner or issuer of item {item}"
            ));
            return self.open_purchases.push((item, buyer));
        };
        self.transfer_coins(buyer, seller, price);
        match self.records.compute_royalty(item, seller, price) {
            Some((issuer, royalty)) => self.transfer_coins(seller, issuer, royalty),
            None if price == Amount(0) => {}
            None => self.mark_unknown(seller, format!("the royalty of item {item}")),
        }
    }

    /// Any other party may be an unknown seller, and so may a buyer that does not keep the item. An
    /// unknown ID may name an item that a step mints.
    fn mark_unknown_parties(&mut self, body: &TransactionBody) {
        let has_mint = self.items.keys().any(|item| item.0 >= FIRST_NEW_ID);
        let unknown_item =
            (iter_steps(body).flat_map(|step| list_literal_ids(&step))).find_map(|id| match id {
                RecordId::Item(item) if has_mint && !self.records.origins.contains_key(&item) => {
                    Some(item)
                }
                _ => None,
            });
        for (_, account) in self.requesters.clone() {
            let purchase = self.open_purchases.iter().find(|&&(item, buyer)| {
                buyer != account || self.items[&item].owner != Some(account)
            });
            if let Some(item) = unknown_item.or(purchase.map(|&(item, _)| item)) {
                self.mark_unknown(account, format!("the owner of item {item}"));
            }
        }
    }

    fn mint_items(
        &mut self,
        item: ItemId,
        origin: (AccountId, Option<CollectionId>),
        owner: AccountId,
        count: u32,
    ) -> Created {
        self.records.origins.insert(item, origin);
        let change = ItemChange { previous_owner: None, owner: Some(owner), price: None, count };
        self.items.insert(item, change);
        Created::Item(item)
    }

    fn update_item(
        &mut self,
        item: ItemId,
        previous_owner: Option<AccountId>,
        owner: Option<AccountId>,
        price: Option<Amount>,
    ) {
        let change =
            self.items.entry(item).or_insert(ItemChange { previous_owner, owner, price, count: 1 });
        (change.owner, change.price) = (owner, price);
    }

    fn transfer_coins(&mut self, sender: AccountId, recipient: AccountId, amount: Amount) {
        self.add_coins(sender, -i128::from(amount.0));
        self.add_coins(recipient, amount.0.into());
    }

    fn add_coins(&mut self, account: AccountId, coins: i128) {
        self.accounts.entry(account).or_default().coins += coins;
    }

    fn mark_unknown(&mut self, account: AccountId, cause: String) {
        self.accounts.entry(account).or_default().unknown_cause.get_or_insert(cause);
    }
}

fn describe_exclusion(operation: &Operation) -> Option<&'static str> {
    use Operation::*;

    match operation {
        CreateDraw(_) | CreateDrawWithRules { .. } => None,
        BuyTickets { .. } | BuyTicketsWithTotal { .. } => Some("the tickets"),
        CancelDraw { .. } => Some("the return of the prizes"),
        ChangeKey { .. } | RecoverAccount { .. } => {
            Some("a new key, which then controls the account")
        }
        SetRecoveryKey { .. } => {
            Some("a change of the recovery key, which outranks the account's key")
        }
        MintEditions { .. } => {
            Some("new editions, which use up supply of the account's collection")
        }
        Exit { .. } => Some("the exit of a validator"),
        Bond(_) => Some("the payment of the bond"),
        Withdraw { .. } => Some("the return of the bond"),
        _ => None,
    }
}
