//! The values that cause a predicted failure. The ledger has decided the failure itself.

use dervanta_crypto::ed25519::is_weak_key;
use dervanta_ledger::{PartialLedger, Records};
use dervanta_types::Failure::*;
use dervanta_types::*;

use super::market_explanation::{
    describe_amount, describe_coins, explain_grant_failure, explain_market_failure,
};
use crate::Quote;

/// Explains the `failure` of `body` before its first operation.
pub(super) fn explain_body_failure(
    failure: Failure,
    body: &TransactionBody,
    quote: &Quote,
    records: &Records,
) -> Option<String> {
    let mut signers = body.iter_signers().filter_map(Cosigner::get_account);
    if let Some(id) = signers.find(|id| !records.accounts.contains_key(id)) {
        return Some(format!("no account has index {id}"));
    }
    let grant_cause = explain_grant_failure(failure, body, quote.timestamp_ms, &records.market);
    match failure {
        InsufficientFee => {
            let (payer, fee) = (body.get_payer(), quote.compute_exact_fee(body, &records.draws));
            let balance = records.accounts.get(&payer)?.balance;
            let grant_cause = grant_cause.map(|cause| format!("; {cause}")).unwrap_or_default();
            let (balance, fee) = (describe_coins(balance), describe_coins(fee));
            Some(format!("account {payer} has {balance}; the fee is {fee}{grant_cause}"))
        }
        FeeBelowPrice => Some(format!(
            "max_fee is {}, which does not cover the new records; the fee is up to {}",
            describe_coins(body.max_fee?),
            describe_coins(quote.compute_fee(body))
        )),
        PreconditionRequired => {
            let key = body.find_missing_precondition().or_else(|| {
                (body.list_unversioned_items().into_iter())
                    .find(|id| records.items.get(id).is_some_and(|item| item.version.0 != 0))
                    .map(PreconditionKey::Item)
            });
            Some(format!("it lacks {}", key?))
        }
        StateFull | BlockLimitExceeded => {
            Some(format!("the state has {} bytes", quote.state_bytes))
        }
        _ => grant_cause.or_else(|| {
            body.get_preconditions().iter().find_map(|entry| explain_precondition(entry, records))
        }),
    }
}

/// Returns `None` if `precondition` holds.
fn explain_precondition(precondition: &Precondition, records: &Records) -> Option<String> {
    let key = precondition.get_key();
    let value = match key {
        PreconditionKey::Channel(id, channel) => {
            records.channels.get(&id)?.get_next_number(channel)
        }
        PreconditionKey::Item(id) => match records.items.get(&id) {
            Some(item) if item.owner != Owner::Burned => item.version.0,
            item => return Some(describe_unknown_item(id, item.is_some())),
        },
        PreconditionKey::Recovery(id) => match records.key_histories.get(&id) {
            Some(history) => history.recovery_version.0,
            None => return Some(format!("no account has index {id}")),
        },
    };
    precondition.check_value(value).err().map(|_| format!("{key} is {value}"))
}

/// Explains the `failure` of an `operation` that `requester` requests, in the `ledger` that it left.
pub(super) fn explain_operation_failure(
    failure: Failure,
    requester: Option<AccountId>,
    operation: &Operation,
    quote: &Quote,
    ledger: &PartialLedger,
) -> Option<String> {
    if let cause @ Some(_) =
        explain_market_failure(failure, requester, operation, quote.timestamp_ms, ledger)
    {
        return cause;
    }
    let ids = operation.list_record_ids();
    match failure {
        InsufficientBalance => Some(format!(
            "account {} has {} left",
            requester?,
            describe_coins(ledger.get_account(requester?)?.balance)
        )),
        CloseTimePassed => {
            let (close_time_ms, time_ms) =
                (operation.get_draw_terms()?.0.close_time_ms, quote.timestamp_ms);
            Some(format!("close_time_ms is {close_time_ms}; the chain's time is {time_ms}"))
        }
        WeakPublicKey => Some(match operation.get_assigned_key()? {
            key if is_weak_key(&key) => format!("public_key is {key}"),
            key => format!("a change back to {key} would revive what that key has signed"),
        }),
        KeyChangeLimitExceeded => Some(format!(
            "a day allows {MAX_RECOVERY_COUNT} recoveries, and {MAX_KEY_CHANGE_COUNT} key changes \
             since the last recovery"
        )),
        RecoveryKeyRequired => {
            let id = if let [RecordId::Account(id)] = ids[..] { id } else { requester? };
            Some(match ledger.get_account(id)?.key_change.and_then(|keys| keys.recovery_key) {
                Some(key) => format!("key {key} is not a cosigner"),
                None => format!("account {id} has no recovery key"),
            })
        }
        // A series can reserve editions of several collections, and any of them can be the cause.
        SupplyCapExceeded => {
            let mut causes = Vec::new();
            for id in ids {
                let RecordId::Collection(id) = id else { continue };
                let cause = explain_collection(failure, requester, id, ledger);
                causes.extend(cause.filter(|cause| !causes.contains(cause)));
            }
            (!causes.is_empty()).then(|| causes.join("; "))
        }
        _ => ids.into_iter().find_map(|id| match id {
            RecordId::Account(id) => (failure == UnknownAccount
                && ledger.get_account(id).is_none())
            .then(|| format!("no account has index {id}")),
            RecordId::Item(id) => explain_item(failure, requester, operation, id, ledger),
            RecordId::Draw(id) => explain_draw(failure, operation, id, ledger),
            RecordId::Collection(id) => explain_collection(failure, requester, id, ledger),
            RecordId::Asset(_) | RecordId::Table(_) | RecordId::Offer(_) => None,
        }),
    }
}

fn explain_item(
    failure: Failure,
    requester: Option<AccountId>,
    operation: &Operation,
    id: ItemId,
    ledger: &PartialLedger,
) -> Option<String> {
    let item = ledger.get_item(id);
    match (failure, item.as_ref().map_or(Owner::Burned, |item| item.owner)) {
        (UnknownItem, Owner::Burned) => Some(describe_unknown_item(id, item.is_some())),
        (NotItemOwner, Owner::Account(owner)) if Some(owner) == requester => None,
        // Before version 5, the draw that failed to open has taken its earlier prizes.
        (NotItemOwner, Owner::Draw(draw)) if draw.0 >= ledger.get_draw_count() => None,
        // So has the table that failed to open, in every version.
        (NotItemOwner, Owner::Table(table))
            if let Some(MarketOperation::CreateTable(terms)) = operation.get_market_operation()
                && ledger.get_table(table).is_some_and(|table| *table.terms == *terms) =>
        {
            None
        }
        (NotItemOwner, _) => Some(format!("account {} does not own item {id}", requester?)),
        (ItemNotListed, _) => Some(match item?.listing {
            Some(listing) => format!(
                "item {id} has a listing in asset {}, which needs the market's buy_item",
                listing.asset
            ),
            None => format!("item {id} has no price"),
        }),
        (PriceMismatch, _) => Some(format!("item {id} costs {}", describe_coins(item?.price?))),
        _ => None,
    }
}

fn describe_unknown_item(id: ItemId, is_burned: bool) -> String {
    if is_burned { format!("item {id} is burned") } else { format!("no item has index {id}") }
}

fn explain_draw(
    failure: Failure,
    operation: &Operation,
    id: DrawId,
    ledger: &PartialLedger,
) -> Option<String> {
    let (draw, purchase) = (ledger.get_draw(id), operation.get_purchase());
    Some(match failure {
        UnknownDraw => format!("no draw has index {id}"),
        DrawNotOpen => format!("the sales of draw {id} have ended"),
        SalesSuspended => format!("draw {id} has close_time_ms {}", draw?.terms.close_time_ms),
        SoldOut => format!(
            "draw {id} has {} left; ticket_count is {}",
            draw?.count_remaining_tickets(),
            purchase?.1
        ),
        PriceMismatch => {
            let (draw, total) = (draw?, operation.get_ticket_total()?.amount);
            let (asset, cost) = (draw.get_asset(), draw.terms.compute_ticket_cost(purchase?.1));
            let [cost, total] = [Amount(cost.try_into().unwrap_or(u64::MAX)), total]
                .map(|amount| describe_amount(asset, ledger.get_asset(asset), amount));
            format!("the tickets of draw {id} cost {cost}; total is {total}")
        }
        AssetMismatch => format!("draw {id} sells tickets for asset {}", draw?.get_asset()),
        AdmissionKeyRequired => format!("key {} is not a cosigner", draw?.get_admission_key()?),
        AccountLimitExceeded => {
            format!(
                "draw {id} has account_limit {}; ticket_count is {}",
                draw?.get_account_limit()?,
                purchase?.1
            )
        }
        NotDrawCreator => format!("account {} created draw {id}", draw?.creator),
        DrawHasTickets => format!("draw {id} has sold {}", draw?.ticket_count),
        _ => return None,
    })
}

fn explain_collection(
    failure: Failure,
    requester: Option<AccountId>,
    id: CollectionId,
    ledger: &PartialLedger,
) -> Option<String> {
    let collection = ledger.get_collection(id);
    Some(match failure {
        UnknownCollection if collection.is_none() => format!("no collection has index {id}"),
        NotCollectionIssuer => {
            let issuer = Some(collection?.issuer).filter(|&issuer| Some(issuer) != requester)?;
            format!("account {issuer} issues collection {id}")
        }
        SupplyCapExceeded => {
            let Collection { terms, minted_count, .. } = collection?;
            let count = terms.supply_cap - minted_count;
            format!("collection {id} can mint {count} more, less what its series have reserved")
        }
        _ => return None,
    })
}
