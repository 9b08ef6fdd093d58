//! Assets, listings with terms, prize tables and offers.

mod assets;
mod draws;
mod expiries;
mod grants;
mod item_prizes;
mod odds;
mod properties;
mod sales;
mod tables;

use dervanta_ledger_fixture::market::*;
use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::fixture::*;

/// The first edition of collection 0.
const EDITION: u64 = ITEM_COUNT;

/// Returns the state at height 1. Account 0 issues asset 1, of which accounts 0 to 2 hold 1,000 of
/// at most 5,000, and collection 0, with a royalty of 10%, of which account 1 owns 2 of at most 12.
fn create_market() -> Fixture {
    let mut fixture =
        Fixture::create_funded(Parameters { state_byte_price: Amount(1), ..build_parameters() });
    fixture.apply_operations(&[
        (0, build_asset(Some(5_000))),
        (0, build_asset_mint(1, 1_000, 0)),
        (0, build_asset_mint(1, 1_000, 1)),
        (0, build_asset_mint(1, 1_000, 2)),
        (0, build_royalty_collection(12, 100_000)),
        (0, build_editions(0, 2, 1)),
    ]);
    fixture
}

/// Returns the holdings of asset 1 of the first accounts.
fn get_holdings<const COUNT: usize>(fixture: &Fixture) -> [u64; COUNT] {
    std::array::from_fn(|account| fixture.get_holding(account as u32, 1).unwrap_or(0))
}
