//! The values that cause a predicted failure of a market operation or of a scoped key.

use dervanta_ledger::{MarketRecords, PartialLedger};
use dervanta_types::Failure::*;
use dervanta_types::*;
use serde_json::json;

use crate::AssetUnit;

const SUSPENSION_NOTE: &str = "the expiry is undone if the chain's time proves wrong";

/// Returns `amount` in the unit of `id`, whose record is `asset`.
pub(super) fn describe_amount(id: AssetId, asset: Option<Asset>, amount: Amount) -> String {
    match asset {
        Some(asset) => AssetUnit::new(id, asset).describe_amount(amount),
        None if id == AssetId::COIN => AssetUnit::for_coin().describe_amount(amount),
        None => format!("{amount} of the smallest units of asset {id}"),
    }
}

pub(super) fn describe_coins(amount: Amount) -> String {
    describe_amount(AssetId::COIN, None, amount)
}

fn describe_budget(Budget { kind, amount }: Budget, records: &MarketRecords) -> String {
    let describe_units = |id| describe_amount(id, records.assets.get(&id).cloned(), amount);
    match kind {
        BudgetKind::Spending(id) => format!("spending {}", describe_units(id)),
        BudgetKind::Minting(id) => format!("minting {}", describe_units(id)),
        BudgetKind::Items => format!("{amount} items"),
        BudgetKind::Editions(id) => format!("{amount} editions of collection {id}"),
    }
}

/// Explains a `failure` that the grant of `body` causes.
pub(super) fn explain_grant_failure(
    failure: Failure,
    body: &TransactionBody,
    time_ms: u64,
    records: &MarketRecords,
) -> Option<String> {
    let ScopedKey { grant: id, public_key } = *body.get_scoped_key()?;
    let terms = records.grants.get(&id).map(|grant| &grant.terms);
    Some(match failure {
        UnknownGrant => {
            format!("account {} has no valid grant {id} for key {public_key}", body.sender)
        }
        SalesSuspended if has_expired(terms?.expiry_time_ms, time_ms) => {
            format!("grant {id} has expiry_time_ms {}; {SUSPENSION_NOTE}", terms?.expiry_time_ms)
        }
        NotPermitted => format!(
            "grant {id} has the permissions {} and the counterparties {}",
            json!(terms?.permissions),
            json!(terms?.counterparties)
        ),
        BudgetExceeded | InsufficientFee => {
            let budgets = terms?.budgets.iter().map(|&budget| describe_budget(budget, records));
            format!("grant {id} has the budgets [{}]", Vec::from_iter(budgets).join("; "))
        }
        _ => return None,
    })
}

/// Explains the `failure` of an `operation` that `requester` requests, in the `ledger` that it left.
pub(super) fn explain_market_failure(
    failure: Failure,
    requester: Option<AccountId>,
    operation: &Operation,
    time_ms: u64,
    ledger: &PartialLedger,
) -> Option<String> {
    match failure {
        ExpiryTimePassed => return Some(format!("the chain's time is {time_ms}")),
        SalesSuspended
            if operation.get_market_operation().is_some() && operation.get_purchase().is_none() =>
        {
            return Some(format!("the chain's time is {time_ms}; {SUSPENSION_NOTE}"));
        }
        CommissionTooHigh => {
            return Some(format!("share_ppm and royalty_ppm together exceed {MAX_SHARE_PPM}"));
        }
        GrantLimitExceeded => {
            return Some(format!("the account has {MAX_LIVE_GRANT_COUNT} grants"));
        }
        // The asset that a play names is that of its price.
        SupplyCapExceeded
            if let Some(MarketOperation::Play(request)) = operation.get_market_operation() =>
        {
            let PlayRequest { table, count, .. } = request;
            return Some(format!(
                "table {table} cannot reserve its largest prizes for count {count}"
            ));
        }
        // A new table mints no asset, so only a collection can lack supply.
        SupplyCapExceeded
            if let Some(MarketOperation::CreateTable(_)) = operation.get_market_operation() =>
        {
            return None;
        }
        _ => {}
    }
    let mut causes = Vec::new();
    for id in operation.list_record_ids() {
        let cause = match id {
            RecordId::Asset(id) => explain_asset(failure, requester, id, ledger),
            RecordId::Table(id) => explain_table(failure, id, ledger),
            RecordId::Offer(id) => explain_offer(failure, id, ledger),
            RecordId::Item(id) => explain_listing(failure, operation, id, ledger),
            RecordId::Account(_) | RecordId::Draw(_) | RecordId::Collection(_) => None,
        };
        causes.extend(cause.filter(|cause| !causes.contains(cause)));
    }
    if failure == UnknownAsset && causes.is_empty() {
        causes.push("asset 0 is the coin, which has no issuer".to_owned());
    }
    (!causes.is_empty()).then(|| causes.join("; "))
}

fn explain_asset(
    failure: Failure,
    requester: Option<AccountId>,
    id: AssetId,
    ledger: &PartialLedger,
) -> Option<String> {
    let asset = ledger.get_asset(id);
    let describe_units = |amount| describe_amount(id, ledger.get_asset(id), amount);
    Some(match failure {
        UnknownAsset if asset.is_none() && id != AssetId::COIN => {
            format!("asset {id} has no record")
        }
        NotAssetIssuer => {
            let issuer = Some(asset?.issuer).filter(|&issuer| Some(issuer) != requester)?;
            format!("account {issuer} issues asset {id}")
        }
        SupplyCapExceeded => {
            let Asset { terms, supply, .. } = asset?;
            let cap = terms.supply_cap.unwrap_or(Amount(u64::MAX));
            format!(
                "the supply is {}; supply_cap is {}",
                describe_units(supply),
                describe_units(cap)
            )
        }
        InsufficientBalance => {
            let balance = ledger.get_balance(HoldingKey { account: requester?, asset: id });
            format!("account {} has {} left", requester?, describe_units(balance))
        }
        _ => return None,
    })
}

fn explain_table(failure: Failure, id: TableId, ledger: &PartialLedger) -> Option<String> {
    let Some(PrizeTable { creator, terms, remaining_counts, pending_count, .. }) =
        ledger.get_table(id)
    else {
        return (failure == UnknownTable).then(|| format!("no prize table has index {id}"));
    };
    Some(match failure {
        TableNotOpen => format!("the creator has closed table {id}"),
        NotTableCreator => format!("account {creator} created table {id}"),
        SoldOut | StockBelowMinimum => {
            format!(
                "table {id} has remaining_counts {remaining_counts:?} and pending_count {pending_count}"
            )
        }
        AssetMismatch | PriceMismatch => {
            let price = describe_amount(terms.asset, ledger.get_asset(terms.asset), terms.price);
            format!("table {id} has price {price}")
        }
        _ => return None,
    })
}

fn explain_offer(failure: Failure, id: OfferId, ledger: &PartialLedger) -> Option<String> {
    let Some(Offer { bidder, terms, item_count, .. }) = ledger.get_offer(id) else {
        return (failure == UnknownOffer)
            .then(|| format!("offer {id} is filled, refunded or unassigned"));
    };
    Some(match failure {
        NotBidder => format!("account {bidder} made offer {id}"),
        ItemNotCovered => {
            format!("offer {id} has target {} and item_count {item_count}", json!(terms.target))
        }
        AssetMismatch | PriceMismatch => {
            let price = describe_amount(terms.asset, ledger.get_asset(terms.asset), terms.price);
            format!("offer {id} has price {price}")
        }
        _ => return None,
    })
}

fn explain_listing(
    failure: Failure,
    operation: &Operation,
    id: ItemId,
    ledger: &PartialLedger,
) -> Option<String> {
    let Listing { asset, price, .. } = ledger.get_item(id)?.get_listing()?;
    let is_purchase = matches!(operation.get_market_operation()?, MarketOperation::BuyItem { .. });
    (is_purchase && matches!(failure, AssetMismatch | PriceMismatch)).then(|| {
        format!("item {id} costs {}", describe_amount(asset, ledger.get_asset(asset), price))
    })
}
