//! The state bytes of each record, written from their specification.

use dervanta_types::*;

pub(super) const LISTING_BYTES: u64 = 24;
pub(super) const OFFER_BYTES: u64 = 192;

pub(super) fn measure_item(name: &str) -> u64 {
    32 + name.len() as u64
}

pub(super) fn count_prizes(terms: &DrawTerms, rules: &[DrawRule]) -> usize {
    let count_winners = |rule: &DrawRule| match rule {
        DrawRule::PrizeTier(tier) => tier.winner_count as usize,
        _ => 0,
    };
    terms.prizes.len() + rules.iter().map(count_winners).sum::<usize>()
}

pub(super) fn measure_draw(terms: &DrawTerms, rules: &[DrawRule]) -> u64 {
    let mut size_bytes =
        512 + terms.name.len() + 24 * count_prizes(terms, rules) + 64 * rules.len();
    size_bytes +=
        64 * terms.prizes.iter().filter(|prize| matches!(prize, Prize::Asset { .. })).count();
    for rule in rules {
        if let DrawRule::Document(document) = rule {
            size_bytes += document.uri.len();
        }
    }
    size_bytes as u64
}

pub(super) fn measure_reservation(terms: &DrawTerms, rules: &[DrawRule]) -> u64 {
    u64::from(terms.ticket_cap.min(MAX_PURCHASE_COUNT)) * measure_purchase(rules)
}

pub(super) fn measure_purchase(rules: &[DrawRule]) -> u64 {
    if rules.iter().any(|rule| matches!(rule, DrawRule::AccountLimit(_))) { 34 } else { 10 }
}

pub(super) fn measure_grant(terms: &GrantTerms) -> u64 {
    (256 + 24 * terms.budgets.len() + 4 * terms.counterparties.len()) as u64
}

/// Returns the bytes of block space that `operation` pays for beyond its encoding.
pub(super) fn measure_settlement(operation: &Operation) -> u64 {
    match operation.get_market_operation() {
        Some(MarketOperation::Play(request)) => 256 + 128 * u64::from(request.count),
        Some(MarketOperation::CloseTable { .. }) => 4096,
        _ => 0,
    }
}

pub(super) fn count_item_prizes(operation: &Operation) -> u64 {
    match operation {
        Operation::CreateDraw(terms) | Operation::CreateDrawWithRules { terms, .. } => {
            terms.prizes.iter().map(|prize| u64::from(matches!(prize, Prize::Item(_)))).sum()
        }
        _ => match operation.get_market_operation() {
            Some(MarketOperation::CreateTable(terms)) => (terms.outcomes.iter())
                .map(|outcome| u64::from(matches!(outcome.prize, TablePrize::Item(_))))
                .sum(),
            _ => 0,
        },
    }
}

fn measure_market_operation(operation: &MarketOperation) -> u64 {
    use MarketOperation::*;

    match operation {
        CreateAsset(terms) => 256 + terms.name.len() as u64,
        CreateTable(terms) => (512 + terms.name.len() + 64 * terms.outcomes.len()) as u64,
        CreateOffer(_) => OFFER_BYTES,
        CreateGrant { terms, .. } => measure_grant(terms),
        MintAsset { .. }
        | TransferAsset { .. }
        | BurnAsset { .. }
        | BuyTickets { .. }
        | ListItem { .. }
        | BuyItem { .. }
        | Play(_)
        | CloseTable { .. }
        | AcceptOffer { .. }
        | CancelOffer { .. }
        | RevokeGrant { .. }
        | RevokeAllGrants => 0,
    }
}

/// Returns the bytes of state that `operation` pays for, without the metered ones.
pub(super) fn measure_operation(operation: &Operation) -> u64 {
    match operation {
        Operation::Market(operation) => measure_market_operation(operation),
        Operation::CreateAccount { .. } => ACCOUNT_STATE_BYTES,
        Operation::ChangeKey { .. } | Operation::SetRecoveryKey { .. } => KEY_STATE_BYTES,
        Operation::MintItem { name } => measure_item(name),
        Operation::MintEditions { count, .. } => u64::from(*count) * measure_item(""),
        Operation::CreateCollection(terms) => {
            (256 + terms.name.len() + terms.metadata.uri.len()) as u64
        }
        Operation::CreateDraw(terms) => measure_draw(terms, &[]),
        Operation::CreateDrawWithRules { terms, rules } => measure_draw(terms, rules),
        Operation::Transfer { .. }
        | Operation::TransferItem { .. }
        | Operation::ListItem { .. }
        | Operation::CancelListing { .. }
        | Operation::BuyItem { .. }
        | Operation::BuyTickets { .. }
        | Operation::CancelDraw { .. }
        | Operation::Bond(_)
        | Operation::Exit { .. }
        | Operation::Withdraw { .. }
        | Operation::WithdrawIncome { .. }
        | Operation::SubmitEvidence(_)
        | Operation::BurnItem { .. }
        | Operation::RecoverAccount { .. }
        | Operation::BuyTicketsWithTotal { .. } => 0,
    }
}
