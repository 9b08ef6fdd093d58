//! The class, cost and priority with which a producer queues an entry.

use dervanta_crypto::Hash;
use dervanta_lanes::{Admission, Payer};
use dervanta_ledger::Charge;
use dervanta_state::State;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

const BOND_CLASS: u8 = 1;
const ACCOUNT_EVIDENCE_CLASS: u8 = 2;
const FIRST_VALIDATOR_CLASS: u8 = 3;

/// Returns the terms on which a producer takes `entry`, if it is inside its validity window, not
/// yet included, and paid for. `order_secret` makes the order of senders differ between
/// producers, and unpredictable for senders.
pub fn find_admission(
    state: &State,
    id: &TransactionId,
    entry: &Entry,
    order_secret: &Hash,
) -> Option<Admission> {
    match entry {
        Entry::Account(transaction) => {
            state.ledger.check_grant(&transaction.body, state.tip.timestamp_ms).ok()?;
            let (version, parameters) = (state.get_next_rules(), state.get_parameters());
            let charge = state.ledger.check_transaction(version, parameters, id, transaction);
            Some(create_account_admission(state, transaction, charge.ok()?, order_secret))
        }
        Entry::Validator(transaction) => (state.membership.is_useful(transaction))
            .then(|| create_validator_admission(state, &transaction.body, order_secret)),
    }
}

fn create_account_admission(
    state: &State,
    transaction: &Transaction,
    charge: Charge,
    order_secret: &Hash,
) -> Admission {
    let Charge { payer, fee: Amount(fee), balance: Amount(balance) } = charge;
    let bond_cost = fee.saturating_add(state.get_parameters().bond.0);
    let compute_priority = |urgency| {
        pack_priority(
            urgency,
            &hash_value("dervanta/sender-rank", &(compute_seed(state, order_secret), payer)),
        )
    };
    // An entry that fails its verification pays no fee, so its cost limits the number queued: one
    // request for each bond that the payer's balance covers, or else one entry.
    let (class, cost, priority) = match transaction.body.operation {
        Operation::Bond(_) if bond_cost <= balance => (BOND_CLASS, bond_cost, compute_priority(0)),
        Operation::Bond(_) => (BOND_CLASS, balance, compute_priority(1)),
        Operation::SubmitEvidence(_) => (ACCOUNT_EVIDENCE_CLASS, balance, compute_priority(0)),
        // The entries of a channel share one queue whatever their sizes, which keeps their order.
        _ if transaction.body.get_weight() as u64 > SPACE_UNIT_BYTES
            || transaction.body.get_channel_number().is_some() =>
        {
            (Payer::LARGE_CLASS, fee, 0)
        }
        Operation::CreateAccount { .. }
        | Operation::Transfer { .. }
        | Operation::MintItem { .. }
        | Operation::TransferItem { .. }
        | Operation::ListItem { .. }
        | Operation::CancelListing { .. }
        | Operation::BuyItem { .. }
        | Operation::CreateDraw(_)
        | Operation::BuyTickets { .. }
        | Operation::CancelDraw { .. }
        | Operation::Exit { .. }
        | Operation::Withdraw { .. }
        | Operation::WithdrawIncome { .. }
        | Operation::BurnItem { .. }
        | Operation::ChangeKey { .. }
        | Operation::SetRecoveryKey { .. }
        | Operation::RecoverAccount { .. }
        | Operation::CreateCollection(_)
        | Operation::MintEditions { .. }
        | Operation::Market(_)
        | Operation::CreateDrawWithRules { .. }
        | Operation::BuyTicketsWithTotal { .. } => (Payer::PLAIN_CLASS, fee, 0),
    };
    let payer = Payer { class, index: transaction.body.get_queue_index(), group_id: None };
    let needs_verification = matches!(class, BOND_CLASS | ACCOUNT_EVIDENCE_CLASS);
    Admission { payer, cost, allowance: balance, priority, needs_verification }
}

fn create_validator_admission(
    state: &State,
    body: &ValidatorTransactionBody,
    order_secret: &Hash,
) -> Admission {
    use ValidatorOperationKind::{Evidence, LateComplaint};

    let ValidatorPriority { kind, due_height, sender_rank } =
        state.membership.get_priority(body, &compute_seed(state, order_secret));
    let (class, group_id) = (FIRST_VALIDATOR_CLASS + kind as u8, body.operation.get_group_id());
    Admission {
        payer: Payer { class, index: body.validator.0.into(), group_id },
        cost: 1,
        allowance: 1,
        priority: pack_priority(due_height.0, &sender_rank),
        needs_verification: matches!(kind, Evidence | LateComplaint),
    }
}

fn compute_seed(state: &State, order_secret: &Hash) -> Hash {
    hash_value("dervanta/producer-order", &(order_secret, state.tip.height))
}

/// Returns a value that is ordered by `urgency`, and then by the first 16 bits of `rank`.
fn pack_priority(urgency: u64, rank: &Hash) -> u64 {
    (urgency.min(u64::MAX >> 16) << 16) | u64::from(u16::from_be_bytes([rank.0[0], rank.0[1]]))
}
