//! Random operations, which mostly apply in the given state.

use dervanta_crypto::Hash;
use dervanta_state::State;
use dervanta_types::*;
use rand::RngExt;

use crate::Random;

/// Only these accounts trade, so that their operations conflict.
const TRADER_COUNT: u32 = 3;

/// Returns a sender with an operation on coins, items, draws, the market or its income.
pub(super) fn create_operation(state: &State, random: &mut Random) -> (AccountId, Operation) {
    let summary = state.ledger.get_summary();
    let [sender, recipient] = [(); 2].map(|()| AccountId(random.random_range(0..TRADER_COUNT)));
    let draw = DrawId(summary.draw_count.saturating_sub(1));
    let ticket_count = random.random_range(1..=2);
    let operation = match random.random_range(0..20) {
        0 if random.random_bool(0.2) => Operation::Transfer { recipient, amount: Amount(u64::MAX) },
        0 => Operation::Transfer { recipient, amount: Amount(random.random_range(1..1200)) },
        1..7 => return create_item_operation(state, [sender, recipient], random),
        7 if let Some(record) = state.ledger.get_draw(draw) => {
            return (record.creator, Operation::CancelDraw { draw });
        }
        // Each trader owns the validator with its own index.
        8 if random.random_bool(0.2) => {
            Operation::WithdrawIncome { validator: ValidatorId(sender.0) }
        }
        10..13 if summary.draw_count > 0 => {
            let total = Amount(2 * u64::from(ticket_count));
            Operation::BuyTicketsWithTotal { draw, ticket_count, total }
        }
        17.. => return create_market_operation(state, sender, recipient, ticket_count),
        13.. if summary.draw_count > 0 => Operation::BuyTickets { draw, ticket_count },
        _ => create_draw(state, random),
    };
    (sender, operation)
}

/// Creates an asset and a series that it pays for, and then mints, plays and closes those.
fn create_market_operation(
    state: &State,
    sender: AccountId,
    recipient: AccountId,
    count: u32,
) -> (AccountId, Operation) {
    let (ledger, asset, name) = (&state.ledger, AssetId(1), "market".to_owned());
    let Some(Asset { issuer, .. }) = ledger.get_asset(asset) else {
        let terms = AssetTerms { name, decimals: 0, supply_cap: None };
        return (sender, MarketOperation::CreateAsset(terms).into());
    };
    if ledger.get_holding(HoldingKey { account: issuer, asset }).is_none() {
        let mint = MarketOperation::MintAsset { asset, amount: Amount(1_000), recipient: issuer };
        return (issuer, mint.into());
    }
    let table =
        TableId(RootKind::TABLES.find_root(&ledger.list_roots()).leaf_count.saturating_sub(1));
    match ledger.get_table(table).filter(|record| record.status == TableStatus::Open) {
        Some(record) if record.has_stock(count) => {
            let total = Amount(count.into());
            let request = PlayRequest { table, count, asset, total, recipient, min_stock: None };
            (issuer, MarketOperation::Play(request).into())
        }
        Some(record) => (record.creator, MarketOperation::CloseTable { table }.into()),
        None => {
            let prizes = [
                TablePrize::Nothing,
                TablePrize::Amount { asset: AssetId::COIN, amount: Amount(5) },
            ];
            let outcomes = prizes.map(|prize| TableOutcome { weight: 2, prize }).to_vec();
            let terms =
                TableTerms { name, kind: TableKind::Series, asset, price: Amount(1), outcomes };
            (sender, MarketOperation::CreateTable(terms).into())
        }
    }
}

fn create_draw(state: &State, random: &mut Random) -> Operation {
    let terms = Box::new(DrawTerms {
        name: "draw".to_owned(),
        ticket_price: Amount(2),
        ticket_cap: random.random_range(2..=4),
        close_time_ms: state.tip.timestamp_ms
            + random.random_range(2..20) * state.get_parameters().round_interval_ms,
        prizes: vec![Prize::Coins(Amount(10)); random.random_range(1..=2)],
    });
    match random.random_range(0..6) {
        0 => Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::AccountLimit(2)] },
        1 => Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::MinTicketCount(2)] },
        _ => Operation::CreateDraw(terms),
    }
}

fn create_item_operation(
    state: &State,
    [sender, recipient]: [AccountId; 2],
    random: &mut Random,
) -> (AccountId, Operation) {
    let (ledger, collection, price) = (&state.ledger, CollectionId(0), Amount(50));
    // One of the newest items, or the next ID.
    let item = ItemId(ledger.get_summary().item_count.saturating_sub(random.random_range(0..3)));
    let (owner, is_listed) = match ledger.get_item(item) {
        Some(Item { owner: Owner::Account(owner), price, .. }) => (owner, price.is_some()),
        _ => (sender, false),
    };
    match random.random_range(0..8) {
        0..4 if is_listed => (sender, Operation::BuyItem { item, price }),
        0 | 1 => (owner, Operation::ListItem { item, price }),
        2 => (owner, Operation::TransferItem { item, recipient }),
        3 => (owner, Operation::BurnItem { item }),
        4 => (owner, Operation::CancelListing { item }),
        5 if let Some(record) = ledger.get_collection(collection) => {
            (record.issuer, Operation::MintEditions { collection, count: 2, recipient })
        }
        5 => {
            let metadata = Document { uri: "https://game.example".into(), hash: Hash([1; 32]) };
            let name = "collection".to_owned();
            let terms = CollectionTerms { name, supply_cap: 5, metadata, royalty_ppm: 50_000 };
            (sender, Operation::CreateCollection(terms.into()))
        }
        _ => (sender, Operation::MintItem { name: "item".to_owned() }),
    }
}
