//! Constructors of market operations.

use dervanta_crypto::Hash;
use dervanta_types::*;

use crate::fixture::{Fixture, ROUND_INTERVAL_MS, derive_key};

pub fn build_asset(supply_cap: Option<u64>) -> Operation {
    let (name, supply_cap) = ("gold".to_owned(), supply_cap.map(Amount));
    MarketOperation::CreateAsset(AssetTerms { name, decimals: 2, supply_cap }).into()
}

pub fn build_asset_mint(asset: u32, amount: u64, recipient: u32) -> Operation {
    let (asset, amount, recipient) = (AssetId(asset), Amount(amount), AccountId(recipient));
    MarketOperation::MintAsset { asset, amount, recipient }.into()
}

pub fn build_asset_transfer(asset: u32, amount: u64, recipient: u32) -> Operation {
    let (asset, amount, recipient) = (AssetId(asset), Amount(amount), AccountId(recipient));
    MarketOperation::TransferAsset { asset, amount, recipient }.into()
}

pub fn build_asset_burn(asset: u32, amount: u64) -> Operation {
    MarketOperation::BurnAsset { asset: AssetId(asset), amount: Amount(amount) }.into()
}

pub fn build_asset_tickets(draw: u64, ticket_count: u32, asset: u32, total: u64) -> Operation {
    let (draw, asset, total) = (DrawId(draw), AssetId(asset), Amount(total));
    MarketOperation::BuyTickets { draw, ticket_count, asset, total }.into()
}

/// Adds `rules` to a `CreateDraw`.
pub fn add_draw_rules(operation: Operation, rules: &[DrawRule]) -> Operation {
    let (terms, _) = operation.get_draw_terms().unwrap();
    Operation::CreateDrawWithRules { terms: terms.clone().into(), rules: rules.to_vec() }
}

pub fn build_tier_rule(winner_count: u32, amount: u64, revenue_share_ppm: u32) -> DrawRule {
    DrawRule::PrizeTier(PrizeTier { winner_count, amount: Amount(amount), revenue_share_ppm })
}

pub fn build_royalty_collection(supply_cap: u64, royalty_ppm: u32) -> Operation {
    let (name, metadata) = (String::new(), Document { uri: String::new(), hash: Hash::ZERO });
    Operation::CreateCollection(CollectionTerms { name, supply_cap, metadata, royalty_ppm }.into())
}

pub fn build_editions(collection: u64, count: u32, recipient: u32) -> Operation {
    let (collection, recipient) = (CollectionId(collection), AccountId(recipient));
    Operation::MintEditions { collection, count, recipient }
}

pub fn build_commission(recipient: u32, share_ppm: u32) -> Option<Commission> {
    Some(Commission { recipient: AccountId(recipient), share_ppm })
}

/// The listing expires at `expiry_height`.
pub fn build_market_listing(
    item: u64,
    (asset, price): (u32, u64),
    expiry_height: Option<u64>,
    commission: Option<Commission>,
) -> Operation {
    let expiry_time_ms = expiry_height.map(|height| height * ROUND_INTERVAL_MS);
    let listing =
        Listing { asset: AssetId(asset), price: Amount(price), expiry_time_ms, commission };
    MarketOperation::ListItem { item: ItemId(item), listing }.into()
}

pub fn build_market_purchase(item: u64, asset: u32, price: u64) -> Operation {
    MarketOperation::BuyItem { item: ItemId(item), asset: AssetId(asset), price: Amount(price) }
        .into()
}

pub fn build_amount_prize(asset: u32, amount: u64) -> TablePrize {
    TablePrize::Amount { asset: AssetId(asset), amount: Amount(amount) }
}

pub fn build_table(
    kind: TableKind,
    (asset, price): (u32, u64),
    outcomes: &[(u32, TablePrize)],
) -> Operation {
    let outcomes = outcomes.iter().map(|&(weight, prize)| TableOutcome { weight, prize }).collect();
    let (name, asset, price) = ("box".to_owned(), AssetId(asset), Amount(price));
    MarketOperation::CreateTable(TableTerms { name, kind, asset, price, outcomes }).into()
}

pub fn build_play_request(
    table: u64,
    count: u32,
    (asset, total): (u32, u64),
    recipient: u32,
) -> PlayRequest {
    let (table, asset, total) = (TableId(table), AssetId(asset), Amount(total));
    PlayRequest { table, count, asset, total, recipient: AccountId(recipient), min_stock: None }
}

pub fn build_play(table: u64, count: u32, payment: (u32, u64), recipient: u32) -> Operation {
    MarketOperation::Play(build_play_request(table, count, payment, recipient)).into()
}

pub fn build_table_closure(table: u64) -> Operation {
    MarketOperation::CloseTable { table: TableId(table) }.into()
}

/// The offer expires at `expiry_height`.
pub fn build_offer(
    (target, quantity): (OfferTarget, u32),
    (asset, price): (u32, u64),
    expiry_height: u64,
    commission: Option<Commission>,
) -> Operation {
    let (asset, price) = (AssetId(asset), Amount(price));
    let expiry_time_ms = expiry_height * ROUND_INTERVAL_MS;
    MarketOperation::CreateOffer(OfferTerms {
        target,
        asset,
        price,
        quantity,
        expiry_time_ms,
        commission,
    })
    .into()
}

pub fn build_acceptance(offer: u64, item: u64, asset: u32, proceeds: u64) -> Operation {
    let (offer, item) = (OfferId(offer), ItemId(item));
    MarketOperation::AcceptOffer { offer, item, asset: AssetId(asset), proceeds: Amount(proceeds) }
        .into()
}

pub fn build_offer_cancellation(offer: u64) -> Operation {
    MarketOperation::CancelOffer { offer: OfferId(offer) }.into()
}

/// The grant has every permission, and expires at `expiry_height`.
pub fn build_grant_terms(
    budgets: &[(BudgetKind, u64)],
    counterparties: &[u32],
    expiry_height: u64,
) -> GrantTerms {
    use Permission::*;

    GrantTerms {
        public_key: derive_key(2),
        expiry_time_ms: expiry_height * ROUND_INTERVAL_MS,
        permissions: vec![Transfer, TransferItem, Sell, Buy, BuyTickets, Play, Burn, Mint],
        budgets: budgets
            .iter()
            .map(|&(kind, amount)| Budget { kind, amount: Amount(amount) })
            .collect(),
        counterparties: counterparties.iter().copied().map(AccountId).collect(),
    }
}

pub fn build_grant(terms: GrantTerms, version: RecordVersion) -> Operation {
    MarketOperation::CreateGrant { terms, version }.into()
}

/// Makes the key of [`build_grant_terms`] the first signer.
pub fn add_scoped_key(mut transaction: Transaction, grant: u32) -> Transaction {
    let key = ScopedKey { grant: GrantId(grant), public_key: derive_key(2) };
    transaction.body.set_extension(TransactionExtension::ScopedKey(key.into()));
    transaction
}

impl Fixture {
    /// Returns the balance of a holding, if that exists.
    pub fn get_holding(&self, account: u32, asset: u32) -> Option<u64> {
        let key = HoldingKey { account: AccountId(account), asset: AssetId(asset) };
        self.ledger.get_holding(key).map(|balance| balance.0)
    }

    /// Executes one block, in which each operation must apply.
    #[track_caller]
    pub fn apply_operations(&mut self, operations: &[(u32, Operation)]) {
        self.expect_failures(
            operations.iter().cloned().map(|(sender, operation)| (sender, operation, None)),
        );
    }

    /// Executes one block, in which each operation must have its failure, or else apply.
    #[track_caller]
    pub fn expect_failures(
        &mut self,
        cases: impl IntoIterator<Item = (u32, Operation, Option<Failure>)>,
    ) {
        let (operations, expected): (Vec<_>, Vec<_>) = cases
            .into_iter()
            .map(|(sender, operation, failure)| ((sender, operation), failure))
            .unzip();
        let failures = self.execute_operations(&operations).into_iter().map(get_failure);
        assert_eq!(Vec::from_iter(failures), expected);
        assert_eq!(self.ledger.check_invariants(), Ok(()));
    }
}

pub fn get_failure(outcome: Outcome) -> Option<Failure> {
    if let Outcome::Failed(failure) = outcome { Some(failure) } else { None }
}
