//! What each signer is shown, compared with what a whole ledger then does.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use dervanta_client::{
    AccountChange, EffectRecord, ListingEffect, Records, compute_effects, iter_steps,
};
use dervanta_ledger::Ledger;
use dervanta_ledger_fixture::fixture::{Fixture, build_parameters};
use dervanta_ledger_fixture::random_bodies::BodyGenerator;
use dervanta_types::*;
use serde_json::json;

/// Every operation except the four on validators.
const PLAYER_OPERATION_COUNT: usize = 18;
const MARKET_OPERATION_COUNT: usize = 16;

/// A block with one transaction, and the states around it.
pub struct Case {
    pub transaction: Transaction,
    pub receipt: Receipt,
    pub before: Ledger,
    pub after: Ledger,
}

/// Returns the consecutive cases of one chain.
pub fn generate_cases(version: ProtocolVersion, seed: u64) -> impl Iterator<Item = Case> {
    execute_bodies(version, BodyGenerator::new(seed)).map(|case| case.expect("no body is a no-op"))
}

/// Returns the case of each body of `generator`, or `None` for a no-op.
pub fn execute_bodies(
    version: ProtocolVersion,
    mut generator: BodyGenerator,
) -> impl Iterator<Item = Option<Case>> {
    execute_selected_bodies(version, move |ledger| generator.generate_body(ledger))
}

/// Performs [`execute_bodies`] with the body that `select_body` returns for each state.
fn execute_selected_bodies(
    version: ProtocolVersion,
    mut select_body: impl FnMut(&Ledger) -> TransactionBody,
) -> impl Iterator<Item = Option<Case>> {
    let parameters = Parameters { state_byte_price: Amount(1), ..build_parameters() };
    let mut fixture =
        Fixture { version: version.get_number(), ..Fixture::create_funded(parameters) };
    std::iter::repeat_with(move || {
        // An expiry or a settlement in the case's block would count as an effect of its body.
        loop {
            let mut next = fixture.clone();
            next.execute_block(&[]);
            let [old, new] = [&fixture, &next].map(|fixture| fixture.ledger.get_summary());
            let [old_holdings, new_holdings] = [&fixture, &next]
                .map(|fixture| RootKind::HOLDINGS.find_root(&fixture.ledger.list_roots()));
            if (old.accounts, old.items) == (new.accounts, new.items)
                && old_holdings == new_holdings
            {
                break;
            }
            fixture = next;
        }
        let before = fixture.ledger.clone();
        let signature = dervanta_crypto::Ed25519Signature([0; 64]);
        let transaction = Transaction::new(select_body(&before), signature);
        let receipt =
            fixture.execute_block(std::slice::from_ref(&transaction)).results.receipts.pop()?;
        let after = fixture.ledger.clone();
        // A draw that has sold out pays its winners in this block.
        fixture.execute_block(&[]);
        Some(Case { transaction, receipt, before, after })
    })
}

/// Returns the failure of `receipt`, and the index of its operation if a group has reached one.
pub fn get_failure(receipt: &Receipt) -> Option<(Failure, Option<u8>)> {
    match (receipt.outcome, receipt.group.as_deref()) {
        (Outcome::Applied(_), _) => None,
        (Outcome::Failed(failure), Some(&GroupOutcome::Failed { operation_index })) => {
            Some((failure, Some(operation_index)))
        }
        (Outcome::Failed(failure), _) => Some((failure, None)),
    }
}

/// Returns whether `body` buys from a draw that limits each account, and has sold tickets. No proof
/// tells whose those are.
pub fn depends_on_earlier_tickets(ledger: &Ledger, body: &TransactionBody) -> bool {
    body.list_named_ids().into_iter().any(|id| {
        let RecordId::Draw(id) = id else { return false };
        ledger
            .get_draw(id)
            .is_some_and(|draw| draw.get_account_limit().is_some() && draw.ticket_count > 0)
    })
}

impl Case {
    /// Returns the records that the transaction names, and the collections of its items.
    pub fn list_records(&self) -> Records {
        self.list_records_in(&self.before)
    }

    /// Performs [`Self::list_records`] in the state `ledger`.
    fn list_records_in(&self, ledger: &Ledger) -> Records {
        let mut records = Records::default();
        for id in self.transaction.body.list_named_ids() {
            match id {
                RecordId::Asset(id) => {
                    records.market.assets.extend(Some(id).zip(ledger.get_asset(id)))
                }
                RecordId::Table(id) => {
                    records.market.tables.extend(Some(id).zip(ledger.get_table(id)))
                }
                RecordId::Offer(id) => {
                    records.market.offers.extend(Some(id).zip(ledger.get_offer(id)))
                }
                RecordId::Account(id) => {
                    records.accounts.extend(Some(id).zip(ledger.get_account(id)));
                    records.channels.extend(Some(id).zip(ledger.get_channels(id)));
                    records.key_histories.extend(Some(id).zip(ledger.get_key_history(id)));
                }
                RecordId::Item(id) => records.items.extend(Some(id).zip(ledger.get_item(id))),
                RecordId::Draw(id) => records.draws.extend(Some(id).zip(ledger.get_draw(id))),
                RecordId::Collection(id) => {
                    records.collections.extend(Some(id).zip(ledger.get_collection(id)))
                }
            }
        }
        for Edition { collection: id, .. } in records.items.values().filter_map(|item| item.edition)
        {
            records.collections.extend(Some(id).zip(ledger.get_collection(id)));
        }
        records
    }

    /// Returns each operation's name, with the role of `account` in the transaction.
    pub fn list_coverage(&self, account: AccountId) -> Vec<(String, &'static str)> {
        let body = &self.transaction.body;
        let role = match account {
            _ if account == body.sender => "sender",
            _ if body.list_requesters().contains(&Some(account)) => "cosigner",
            _ if account == body.get_payer() => "sponsor",
            _ => "new account",
        };
        let get_name =
            |operation| json!(operation).as_object().unwrap().keys().next().unwrap().clone();
        body.iter_operations().map(|operation| (get_name(operation), role)).collect()
    }

    /// Derives the change of `account` from the two states. Its listings are the prices that differ.
    pub fn observe_change(&self, account: AccountId) -> AccountChange {
        let Self { before, after, .. } = self;
        let (old, new) = (before.get_account(account), after.get_account(account).unwrap());
        let fee = self.receipt.fee.filter(|_| account == self.transaction.body.get_payer());
        let get_recovery_key =
            |account: Account| account.key_change.unwrap_or_default().recovery_key;
        let mut change = AccountChange {
            coins: i128::from(new.balance.0 + fee.unwrap_or_default().0)
                - old.map_or(0, |old| i128::from(old.balance.0)),
            public_key: old.filter(|old| old.public_key != new.public_key).map(|_| new.public_key),
            recovery_key: Some(get_recovery_key(new))
                .filter(|&key| key != old.and_then(get_recovery_key)),
            ..AccountChange::default()
        };
        let describe_asset = |id| {
            let is_new = id != AssetId::COIN && before.get_asset(id).is_none();
            self.describe_record(RecordId::Asset(id), is_new).unwrap()
        };
        for Holding { key, balance, .. } in after.iter_holdings(account, AssetId::COIN) {
            let amount = i128::from(balance.0) - i128::from(before.get_asset_balance(key).0);
            change.assets.extend((amount != 0).then(|| (describe_asset(key.asset), amount)));
        }
        for play in after.iter_pending_plays().filter(|play| play.recipient == account) {
            let table = self.describe_record(
                RecordId::Table(play.table),
                before.get_table(play.table).is_none(),
            );
            change.plays.push((table.unwrap(), play.count));
        }
        let is_owned = |item: &Item| item.owner == Owner::Account(account);
        for id in (0..after.get_summary().item_count).map(ItemId) {
            let (old, new) = (before.get_item(id), after.get_item(id).unwrap());
            let Some(record) = self.describe_record(RecordId::Item(id), old.is_none()) else {
                continue;
            };
            let is_issued = old.is_none() && self.find_issuer(record) == Some(account);
            let old = old.filter(is_owned);
            match (old.is_some(), is_owned(&new)) {
                (was_owned, false) if was_owned || is_issued => change.given_items.push(record),
                (false, true) => change.received_items.push(record),
                _ => {}
            }
            let old_terms = old.map_or((None, None), |old| (old.price, old.listing));
            let listing = new.listing.clone();
            if is_owned(&new) && (new.price, new.listing) != old_terms {
                match listing {
                    Some(listing) => change.market_listings.push(ListingEffect {
                        item: record,
                        asset: describe_asset(listing.asset),
                        price: listing.price,
                        commission_ppm: listing
                            .commission
                            .map_or(0, |commission| commission.share_ppm),
                        expiry_time_ms: listing.expiry_time_ms,
                    }),
                    None => change.listings.push((record, new.price)),
                }
            }
        }
        for id in after.iter_draw_ids() {
            let old_count = before.get_draw(id).map(|draw| draw.purchase_count as usize);
            let purchases = after.get_purchase_page(id, old_count.unwrap_or(0), usize::MAX);
            for purchase in
                purchases.into_iter().flatten().filter(|purchase| purchase.buyer == account)
            {
                let record = self.describe_record(RecordId::Draw(id), old_count.is_none());
                change.tickets.push((record.unwrap(), purchase.ticket_count));
            }
        }
        change
    }

    fn list_created(&self) -> Vec<Created> {
        match (self.receipt.outcome, self.receipt.group.as_deref()) {
            (_, Some(GroupOutcome::Applied(created))) => created.clone(),
            (Outcome::Applied(created), _) => vec![created],
            (Outcome::Failed(_), _) => Vec::new(),
        }
    }

    /// Returns `None` for a new item after the first of its step.
    fn describe_record(&self, id: RecordId, is_new: bool) -> Option<EffectRecord> {
        if !is_new {
            return Some(EffectRecord::Existing(id.get_index()));
        }
        let created = self.list_created();
        let step_index = created.iter().position(|created| created.get_record_id() == Some(id))?;
        // Only the last step can mint several items.
        let is_last_mint = matches!(id, RecordId::Item(_)) && step_index + 1 == created.len();
        let count =
            if is_last_mint { self.after.get_summary().item_count - id.get_index() } else { 1 };
        Some(EffectRecord::Created { step_index, count: count as u32 })
    }

    /// A burned item has no issuer, so this finds the account that has the key of its step.
    fn find_issuer(&self, item: EffectRecord) -> Option<AccountId> {
        let (EffectRecord::Created { step_index, .. }, body) = (item, &self.transaction.body)
        else {
            return None;
        };
        body.list_requesters()[step_index].or_else(|| {
            let signer = body.get_signer(iter_steps(body).nth(step_index)?.signer_index)?;
            let effects = compute_effects(body, &Records::default());
            Some(self.resolve_account(
                effects.iter().find(|effect| effect.signers.contains(&signer))?.account,
            ))
        })
    }

    fn resolve_account(&self, account: EffectRecord) -> AccountId {
        AccountId(match account {
            EffectRecord::Existing(index) => index,
            EffectRecord::Created { step_index, .. } => {
                self.list_created()[step_index].get_record_id().unwrap().get_index()
            }
        } as u32)
    }

    /// Removes the final values of `change` that the account already had.
    fn remove_unchanged_values(&self, account: AccountId, change: &mut AccountChange) {
        let old = self.before.get_account(account);
        change.public_key.take_if(|&mut key| Some(key) == old.map(|old| old.public_key));
        change
            .recovery_key
            .take_if(|&mut key| key == old.and_then(|old| old.key_change?.recovery_key));
        change.listings.retain(|&(record, price)| {
            let EffectRecord::Existing(index) = record else { return true };
            let item = self.before.get_item(ItemId(index)).unwrap();
            (item.owner, item.price, item.listing) != (Owner::Account(account), price, None)
        });
        change.market_listings.retain(|listing| {
            let EffectRecord::Existing(index) = listing.item else { return true };
            let [old, new] =
                [&self.before, &self.after].map(|ledger| ledger.get_item(ItemId(index)).unwrap());
            (old.owner, old.listing) != (new.owner, new.listing)
        });
        // A later step can revoke a new grant, so the ledger may lack some of those that are shown.
        let new_grants =
            self.after.diff_grants(Some(&self.before)).filter(|grant| grant.old.is_none());
        for grant in
            new_grants.filter_map(|grant| grant.new).filter(|grant| grant.account == account)
        {
            assert!(change.grants.contains(&grant.terms));
        }
        change.grants.clear();
        change.tickets.sort_by_key(|&(draw, _)| draw);
    }
}

#[test]
fn shows_each_signer_what_the_ledger_then_does() {
    let (mut coverage, mut offline_count) = (BTreeSet::new(), 0);
    let cases = (0..8).flat_map(|seed| generate_cases(ProtocolVersion::LATEST, seed).take(600));
    for case in cases.filter(|case| get_failure(&case.receipt).is_none()) {
        let (body, records) = (&case.transaction.body, case.list_records());
        for (is_online, records) in [(true, &records), (false, &Records::default())] {
            let effects = compute_effects(body, records);
            for signer in body.iter_signers().filter(|signer| signer.get_account().is_some()) {
                assert!(effects.iter().any(|effect| effect.signers.contains(&signer)), "{body:?}");
            }
            for effect in effects {
                let account = case.resolve_account(effect.account);
                let (expected, context) =
                    (case.observe_change(account), format!("{effect:?} of {body:?}"));
                match effect.change {
                    Err(cause) => assert!(
                        cause.contains(if is_online { "still owns" } else { "depends on" }),
                        "{context}"
                    ),
                    Ok(change) if !is_online && !effect.is_exact => {
                        assert!(change.coins <= expected.coins, "{context}")
                    }
                    Ok(mut change) => {
                        case.remove_unchanged_values(account, &mut change);
                        assert_eq!(change, expected, "{context}");
                        coverage.extend(case.list_coverage(account));
                        offline_count += usize::from(!is_online);
                    }
                }
            }
        }
    }
    for role in ["sender", "cosigner", "sponsor"] {
        let operation_count = coverage.iter().filter(|(_, other)| *other == role).count();
        assert_eq!(operation_count, PLAYER_OPERATION_COUNT, "{role}: {coverage:?}");
    }
    assert!(offline_count > 1000, "{offline_count}");
}

#[test]
fn shows_each_signer_what_the_market_then_does() {
    let (mut exact_count, mut market_operations) = (0, HashSet::new());
    let chains = (0..8).map(|seed| {
        execute_bodies(ProtocolVersion::LATEST, BodyGenerator::with_market(seed)).take(1500)
    });
    for case in chains.flatten().flatten() {
        let body = &case.transaction.body;
        for (is_online, records) in [(true, case.list_records()), (false, Records::default())] {
            let effects = compute_effects(body, &records);
            for effect in effects.into_iter().filter(|_| get_failure(&case.receipt).is_none()) {
                let context = format!("{effect:?} of {body:?}");
                let mut change = match effect.change {
                    Ok(change) => change,
                    Err(cause) => {
                        let is_public_trade = ["at execution", "the account's own"]
                            .iter()
                            .any(|text| cause.contains(text));
                        assert!(
                            cause.contains("depends on") && (is_public_trade || !is_online),
                            "{context}"
                        );
                        continue;
                    }
                };
                let account = case.resolve_account(effect.account);
                let expected = case.observe_change(account);
                if effect.is_exact {
                    case.remove_unchanged_values(account, &mut change);
                    assert_eq!(change, expected, "{context}");
                    exact_count += 1;
                    let operations =
                        body.iter_operations().filter_map(Operation::get_market_operation);
                    market_operations.extend(operations.map(std::mem::discriminant));
                } else {
                    assert!(is_lower_bound(&change, &expected), "{context}");
                }
            }
        }
    }
    assert!(exact_count > 1000, "{exact_count}");
    assert_eq!(market_operations.len(), MARKET_OPERATION_COUNT);
}

/// Returns whether no balance ends lower by `actual` than by `shown`.
fn is_lower_bound(shown: &AccountChange, actual: &AccountChange) -> bool {
    let mut gains = BTreeMap::from_iter(actual.assets.iter().copied());
    shown.assets.iter().for_each(|&(asset, amount)| *gains.entry(asset).or_default() -= amount);
    shown.coins <= actual.coins && gains.values().all(|&gain| gain >= 0)
}

#[test]
fn shows_the_worst_case_whatever_executes_between_the_signature_and_the_transaction() {
    let mut compared_count = 0;
    for (seed, delay) in (0..8).zip([1, 2, 4, 8].into_iter().cycle()) {
        let (mut generator, mut queue) = (BodyGenerator::with_market(seed), VecDeque::new());
        let signing_state = RefCell::new(None);
        let select_body = |ledger: &Ledger| {
            while queue.len() <= delay {
                queue.push_back((generator.generate_body(ledger), ledger.clone()));
            }
            let (body, old_ledger) = queue.pop_front().unwrap();
            signing_state.replace(Some(old_ledger));
            TransactionBody { expiry: ledger.get_height().get_next(), ..body }
        };
        let cases =
            execute_selected_bodies(ProtocolVersion::LATEST, select_body).take(1500).flatten();
        for case in cases.filter(|case| get_failure(&case.receipt).is_none()) {
            let (body, ledger) = (&case.transaction.body, signing_state.take().unwrap());
            for effect in compute_effects(body, &case.list_records_in(&ledger)) {
                let Ok(shown) = &effect.change else { continue };
                let actual = case.observe_change(case.resolve_account(effect.account));
                assert!(is_lower_bound(shown, &actual), "{effect:?}, {actual:?} of {body:?}");
                compared_count += 1;
            }
        }
    }
    assert!(compared_count > 1000, "{compared_count}");
}

#[test]
fn counts_no_commission_or_refund_that_another_party_can_remove() {
    use dervanta_ledger_fixture::fixture::build_transaction;
    use dervanta_ledger_fixture::market::*;

    let mut records = Records::default();
    let commission = build_commission(2, 999_900);
    let listing = Listing { commission, ..Listing::from_coins(Amount(1_000_000)) };
    let item = Item { listing: Some(listing.into()), ..Item::new(AccountId(1), String::new()) };
    records.items.insert(ItemId(0), item);
    let operation = build_offer((OfferTarget::Collection(CollectionId(0)), 3), (0, 1000), 9, None);
    let Some(&MarketOperation::CreateOffer(terms)) = operation.get_market_operation() else {
        panic!()
    };
    let offer = Offer { bidder: AccountId(2), terms, item_count: 9, remaining_quantity: 3 };
    records.market.offers.insert(OfferId(0), offer);
    for (operation, expected) in
        [(build_market_purchase(0, 0, 1_000_000), -1_000_000), (build_offer_cancellation(0), 1000)]
    {
        let effects = compute_effects(&build_transaction(2, 1, 0, operation).body, &records);
        assert_eq!(effects[0].change.as_ref().unwrap().coins, expected);
    }
}

#[test]
fn shows_no_use_of_the_accounts_offer_or_table_as_the_return_for_its_step() {
    use dervanta_ledger_fixture::fixture::{GroupBuilder, build_transaction, build_versions};
    use dervanta_ledger_fixture::market::*;

    let mut records = Records::default();
    records.items.insert(ItemId(0), Item::new(AccountId(1), String::new()));
    let offer = build_offer((OfferTarget::Item(ItemId(0)), 1), (0, 500), 9, None);
    let table = build_table(TableKind::Series, (0, 500), &[(1, build_amount_prize(0, 500))]);
    let (Some(&MarketOperation::CreateOffer(terms)), Some(MarketOperation::CreateTable(table))) =
        (offer.get_market_operation(), table.get_market_operation())
    else {
        panic!()
    };
    let offer = Offer { bidder: AccountId(2), terms, item_count: 0, remaining_quantity: 1 };
    records.market.offers.insert(OfferId(0), offer);
    records.market.tables.insert(TableId(0), PrizeTable::new(AccountId(2), table.clone()));
    for (operation, preconditions) in [
        (build_acceptance(0, 0, 0, 500), vec![build_versions(0, &[0])]),
        (build_play(0, 1, (0, 500), 1), Vec::new()),
    ] {
        let payment = Operation::Transfer { recipient: AccountId(1), amount: Amount(8) };
        let mut body = GroupBuilder::new(1, operation).add_operation(2, payment).build().body;
        if !preconditions.is_empty() {
            body = body.with_preconditions(preconditions);
        }
        let effects = compute_effects(&body, &records);
        assert!(effects[0].change.is_ok(), "{effects:?}");
        let is_refused = |cause: &String| cause.contains("the account's own");
        assert!(effects[1].change.as_ref().is_err_and(is_refused), "{effects:?}");
    }
    let compute_own_effect = |operation| {
        compute_effects(&build_transaction(2, 1, 0, operation).body, &records).remove(0)
    };
    assert!(compute_own_effect(build_play(0, 1, (0, 500), 1)).change.is_err());
    assert!(compute_own_effect(build_offer_cancellation(0)).omissions[0].contains("no gain"));
}

#[test]
fn shows_a_mint_beside_a_payment_from_an_escrow() {
    use dervanta_ledger_fixture::fixture::{GroupBuilder, build_versions};
    use dervanta_ledger_fixture::market::*;

    let mut records = Records::default();
    records.items.insert(ItemId(0), Item::new(AccountId(2), String::new()));
    let operation = build_offer((OfferTarget::Item(ItemId(0)), 1), (1, 500), 9, None);
    let Some(&MarketOperation::CreateOffer(terms)) = operation.get_market_operation() else {
        panic!()
    };
    let offer = Offer { bidder: AccountId(3), terms, item_count: 0, remaining_quantity: 1 };
    records.market.offers.insert(OfferId(0), offer);
    for (operation, expected) in [
        (build_acceptance(0, 0, 1, 500), 510),
        (build_asset_transfer(1, (1 << 63) + 11, 3), -(1 << 63) - 1),
    ] {
        let group = GroupBuilder::new(1, build_asset_mint(1, 10, 2)).add_operation(2, operation);
        let body = group.build().body.with_preconditions(vec![build_versions(0, &[0])]);
        let effects = compute_effects(&body, &records);
        let assets = effects[1].change.as_ref().map(|change| change.assets.clone());
        assert_eq!(assets, Ok(vec![(EffectRecord::Existing(1), expected)]));
    }
}

#[test]
fn names_the_effects_on_validators_as_omissions() {
    use dervanta_ledger_fixture::fixture::build_transaction;

    let validator = ValidatorId(0);
    for operation in [
        Operation::Exit { validator },
        Operation::Withdraw { validator },
        Operation::WithdrawIncome { validator },
    ] {
        let effects =
            compute_effects(&build_transaction(1, 1, 0, operation).body, &Records::default());
        assert_eq!(
            (&effects[0].change, effects[0].omissions.len()),
            (&Ok(AccountChange::default()), 1)
        );
    }
}

#[test]
fn accepts_the_highest_ids_and_amounts() {
    use dervanta_ledger_fixture::fixture::*;

    let (amount, public_key) = (Amount(u64::MAX), get_public_key());
    for id in [u32::MAX - 1, u32::MAX] {
        for operation in [
            Operation::CreateAccount { public_key, amount: Amount(1) },
            build_transfer(0, 1 << 63),
            build_transfer(0, u64::MAX),
            Operation::BuyItem { item: ItemId((1 << 53) - 1), price: amount },
            build_ticket_purchase((1 << 53) - 1, u32::MAX),
            build_ticket_purchase(0, u32::MAX),
        ] {
            let effects =
                compute_effects(&build_transaction(id, 1, 0, operation).body, &Records::default());
            assert_eq!(effects[0].account, EffectRecord::Existing(id.into()));
        }
    }
}
