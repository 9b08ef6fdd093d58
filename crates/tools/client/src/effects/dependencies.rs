//! The parts of a computed effect that rest on an assumption.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use dervanta_ledger::Records;
use dervanta_types::*;

use super::assumed_state::{infer_ticket_price, is_offer_creation};
use super::{AppliedStep, Execution};

pub(super) struct Dependencies<'a> {
    /// For each account, a fact without which its effect could be worse than the computed one.
    pub unknown_causes: BTreeMap<AccountId, String>,
    /// For each account, what its computed effect may omit.
    pub omissions: BTreeMap<AccountId, Vec<String>>,
    /// The accounts with an omission that can add to their change.
    pub inexact_accounts: BTreeSet<AccountId>,
    known: &'a Records,
    execution: &'a Execution,
    /// The accounts that request a step.
    requesters: BTreeSet<AccountId>,
    /// The requesters and the other accounts that sign.
    parties: BTreeSet<AccountId>,
}

impl<'a> Dependencies<'a> {
    pub fn new(body: &TransactionBody, known: &'a Records, execution: &'a Execution) -> Self {
        let requesters = BTreeSet::from_iter(execution.steps.iter().map(|step| step.account));
        let signers = body.iter_signers().filter_map(Cosigner::get_account);
        let parties = signers.chain(requesters.iter().copied()).collect();
        let (unknown_causes, omissions, inexact_accounts) = Default::default();
        let mut result = Self {
            unknown_causes,
            omissions,
            inexact_accounts,
            known,
            execution,
            requesters,
            parties,
        };
        result.add_guessed_item();
        result.add_guessed_market_records(body);
        for (index, step) in execution.steps.iter().enumerate() {
            result.add_step(body, index, step);
        }
        result
    }

    /// An ID that is not known may be that of an item which a step mints.
    fn add_guessed_item(&mut self) {
        let Execution { steps, before, .. } = self.execution;
        let has_mint = steps
            .iter()
            .any(|step| matches!(step.created.get_record_id(), Some(RecordId::Item(_))));
        if has_mint
            && let Some(item) =
                before.records.items.keys().find(|id| !self.known.items.contains_key(id))
        {
            for account in self.requesters.clone() {
                self.add_cause(account, format!("the owner of item {item}"));
            }
        }
    }

    /// An ID that is not known may be that of an asset, table or offer which a step creates.
    fn add_guessed_market_records(&mut self, body: &TransactionBody) {
        let created_ids =
            self.execution.steps.iter().filter_map(|step| step.created.get_record_id());
        let created_kinds = Vec::from_iter(created_ids.map(|id| discriminant(&id)));
        for id in body.list_named_ids() {
            let kind = match id {
                RecordId::Asset(AssetId::COIN) => continue,
                RecordId::Asset(_) => "asset",
                RecordId::Table(_) => "table",
                RecordId::Offer(_) => "offer",
                RecordId::Account(_)
                | RecordId::Item(_)
                | RecordId::Draw(_)
                | RecordId::Collection(_) => continue,
            };
            if created_kinds.contains(&discriminant(&id)) && !self.is_known(id) {
                for account in self.requesters.clone() {
                    self.add_cause(account, format!("whether {kind} {} exists", id.get_index()));
                }
            }
        }
    }

    fn add_market_step(&mut self, index: usize, step: &AppliedStep, operation: &MarketOperation) {
        use MarketOperation::*;

        let account = step.account;
        match *operation {
            BuyItem { item, price, .. } => {
                self.add_purchase(index, step, item, price);
                // The seller can replace the commission, and keep the price.
                if price > Amount(0) && self.is_public_sale(index, item) {
                    self.add_cause(
                        step.seller.expect("a purchase pays its seller"),
                        format!("the commission of item {item} at execution"),
                    );
                    self.add_omission_for_all(&format!(
                        "the commission of step {index} if the listing names the account"
                    ));
                }
            }
            AcceptOffer { offer, item, .. } => {
                if let Some(record) = self.known.market.offers.get(&offer) {
                    let text = format!(
                        "the account's own offer {offer}, whose escrow pays for step {index}"
                    );
                    self.add_escrow_trade(record.bidder, text);
                }
                if !self.is_known(RecordId::Offer(offer)) || !self.is_known(RecordId::Item(item)) {
                    self.add_omission_for_all(&format!("the item, royalty or commission of step {index} if the account receives one"));
                }
            }
            CancelOffer { offer } => {
                self.add_note(
                    account,
                    &format!("the end of offer {offer}, whose refund is no gain"),
                );
                let assumed_offer = self.execution.before.records.market.offers.get(&offer);
                let max_quantity =
                    self.known.market.offers.get(&offer).map(|offer| offer.remaining_quantity);
                if assumed_offer.is_some_and(|offer| Some(offer.remaining_quantity) != max_quantity)
                {
                    self.add_omission(
                        account,
                        format!("any further escrow that offer {offer} returns"),
                    );
                }
            }
            Play(PlayRequest { table, recipient, .. }) => {
                self.add_note(recipient, "the prizes of the plays, which the next block pays");
                if let Some(record) = self.known.market.tables.get(&table) {
                    let text = format!(
                        "the account's own table {table}, which pays the prizes of step {index}"
                    );
                    self.add_escrow_trade(record.creator, text);
                }
                if !self.is_known(RecordId::Table(table)) {
                    self.add_omission_for_all(&format!(
                        "the price of step {index} if the account created table {table}"
                    ));
                }
            }
            MintAsset { .. } => {
                self.add_note(account, "new units, which raise the supply of the account's asset")
            }
            CreateTable(_) => self.add_note(
                account,
                "a new prize table, whose plays can mint the account's editions and assets",
            ),
            CloseTable { .. } => self.add_note(
                account,
                "the end of a table's sales, and the return of its stock in the next block",
            ),
            CreateOffer(_) => {
                self.add_note(account, "the items that the new offer buys, or its refund")
            }
            RevokeGrant { grant } => self.add_note(account, &format!("the end of grant {grant}")),
            RevokeAllGrants => self.add_note(account, "the end of all of the account's grants"),
            // The transaction alone determines their effects.
            CreateAsset(_)
            | TransferAsset { .. }
            | BurnAsset { .. }
            | BuyTickets { .. }
            | ListItem { .. }
            | CreateGrant { .. } => {}
        }
    }

    /// Records that a step trades with an existing offer or table of `owner`. The change omits what
    /// that takes from the escrow, so it would pass as a return for the account's steps.
    fn add_escrow_trade(&mut self, owner: AccountId, text: String) {
        if self.requesters.contains(&owner) {
            self.add_cause(owner, text);
        } else {
            self.add_note(owner, &text);
        }
    }

    /// No signature binds the seller of an item that no step before `index` names.
    fn is_public_sale(&self, index: usize, item: ItemId) -> bool {
        let id = RecordId::Item(item);
        let mut operations = self.execution.steps[..index].iter().map(|step| &step.operation);
        self.execution.find_creation(id).is_none()
            && !operations.any(|operation| {
                !is_offer_creation(operation) && operation.list_record_ids().contains(&id)
            })
    }

    fn add_step(&mut self, body: &TransactionBody, index: usize, step: &AppliedStep) {
        use Operation::*;

        let account = step.account;
        match step.operation {
            BuyItem { item, price } => self.add_purchase(index, step, item, price),
            BuyTickets { draw, .. } => {
                if !self.is_known(RecordId::Draw(draw)) && infer_ticket_price(body, draw).is_none()
                {
                    self.add_cause(account, format!("the ticket price of draw {draw}"));
                }
            }
            CancelDraw { draw } => {
                self.add_note(
                    account,
                    &format!("the end of draw {draw}, whose returned prizes are no gain"),
                );
                if !self.is_known(RecordId::Draw(draw)) {
                    self.add_omission(account, format!("the return of the prizes of draw {draw}"));
                }
            }
            Market(ref operation) => self.add_market_step(index, step, operation),
            MintEditions { .. } => self
                .add_note(account, "new editions, which use up supply of the account's collection"),
            Bond(_) => self.add_note(account, "the payment of the bond"),
            Exit { .. } => self.add_note(account, "the exit of a validator"),
            Withdraw { .. } => self.add_note(account, "the return of the bond"),
            WithdrawIncome { .. } => self.add_note(account, "the validator's unpaid income"),
            SubmitEvidence(_) => self.add_note(account, "the slashing of a validator"),
            // The transaction alone determines their effects.
            CreateAccount { .. }
            | Transfer { .. }
            | MintItem { .. }
            | TransferItem { .. }
            | BurnItem { .. }
            | ListItem { .. }
            | CancelListing { .. }
            | CreateDraw(_)
            | CreateDrawWithRules { .. }
            | BuyTicketsWithTotal { .. }
            | ChangeKey { .. }
            | SetRecoveryKey { .. }
            | RecoverAccount { .. }
            | CreateCollection(_) => {}
        }
    }

    fn add_purchase(&mut self, index: usize, step: &AppliedStep, item: ItemId, price: Amount) {
        let Execution { before, after, .. } = self.execution;
        let seller = step.seller.expect("a purchase pays its seller");
        let is_public = self.is_public_sale(index, item);
        let is_royalty_known = price == Amount(0) || self.is_known(RecordId::Item(item));
        let final_owner = after.get_item(item).and_then(|item| item.owner.get_account());
        for account in self.parties.clone() {
            let is_requester = self.requesters.contains(&account);
            if seller == before.unknown_account {
                // The price bounds the loss of a buyer that keeps the item.
                if account == step.account && final_owner == Some(account) {
                    let text = format!(
                        "the share of the price that returns if the account is the owner or issuer of item {item}"
                    );
                    self.add_omission(account, text);
                } else if is_requester {
                    self.add_cause(account, format!("the owner of item {item}"));
                } else {
                    self.add_omission(account, format!("the sale or the royalty if the account is the owner or issuer of item {item}"));
                }
            } else if account == seller && is_public && is_requester {
                self.add_cause(
                    account,
                    format!("whether account {account} still owns item {item} at execution"),
                );
            } else if account == seller && !is_royalty_known {
                self.add_cause(account, format!("the royalty of item {item}"));
            } else if !is_royalty_known {
                self.add_omission(
                    account,
                    format!("the royalty of step {index} if the account is the item's issuer"),
                );
            }
        }
    }

    /// Returns whether the permanent fields of the record `id` were read, or follow from the steps.
    fn is_known(&self, id: RecordId) -> bool {
        if let Some((_, step)) = self.execution.find_creation(id) {
            let Operation::MintEditions { collection, .. } = step.operation else { return true };
            return self.is_known(RecordId::Collection(collection));
        }
        match id {
            RecordId::Account(id) => self.known.accounts.contains_key(&id),
            RecordId::Item(id) => self.known.items.contains_key(&id),
            RecordId::Draw(id) => self.known.draws.contains_key(&id),
            RecordId::Collection(id) => self.known.collections.contains_key(&id),
            RecordId::Asset(id) => self.known.market.assets.contains_key(&id),
            RecordId::Table(id) => self.known.market.tables.contains_key(&id),
            RecordId::Offer(id) => self.known.market.offers.contains_key(&id),
        }
    }

    fn add_cause(&mut self, account: AccountId, cause: String) {
        self.unknown_causes.entry(account).or_insert(cause);
    }

    fn add_omission(&mut self, account: AccountId, omission: String) {
        self.inexact_accounts.insert(account);
        self.add_note(account, &omission);
    }

    fn add_omission_for_all(&mut self, omission: &str) {
        self.parties
            .clone()
            .into_iter()
            .for_each(|account| self.add_omission(account, omission.into()));
    }

    /// Adds an omission that no record removes.
    fn add_note(&mut self, account: AccountId, text: &str) {
        self.omissions.entry(account).or_default().push(text.to_owned());
    }
}
