//! The state bytes of each record, written from their specification.

use dervanta_types::*;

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

/// Returns the bytes of state that `operation` pays for.
pub(super) fn measure_operation(operation: &Operation) -> u64 {
    match operation {
        Operation::Market(_) => unreachable!("check_support has passed"),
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
