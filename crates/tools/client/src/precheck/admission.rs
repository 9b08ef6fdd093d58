//! Predicts a node's refusal of a signed transaction from copies of the records that it names.

use dervanta_ledger::Records;
use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::*;

use crate::signer::{MISSING_SIGNATURE, is_valid_signature, iter_signatures};
use crate::{Quote, iter_steps};

/// A code, and a message with the values that cause it.
type Refusal = (ErrorCode, String);

/// Returns the records that [`check_admission`] needs.
pub(super) fn iter_admission_ids(body: &TransactionBody) -> impl Iterator<Item = RecordId> {
    let signers = body.iter_signers().filter_map(Cosigner::get_account).map(RecordId::Account);
    signers.chain(iter_purchased_draws(body).map(RecordId::Draw))
}

/// Fails if a node with the state of `quote` would refuse `transaction`.
pub(super) fn check_admission(
    chain_id: &ChainId,
    transaction: &Transaction,
    quote: &Quote,
    records: &Records,
) -> Result<(), ApiError> {
    (check_signatures(chain_id, transaction, records))
        .and_then(|()| check_times(&transaction.body, quote, records))
        .and_then(|()| check_fee(&transaction.body, quote, records))
        .map_err(|(code, message)| ApiError::new(code, message, quote.height))
}

fn check_signatures(
    chain_id: &ChainId,
    transaction: &Transaction,
    records: &Records,
) -> Result<(), Refusal> {
    let id = transaction.body.compute_id(chain_id);
    for (signer_index, (signer, signature)) in (0..).zip(iter_signatures(transaction)) {
        let key = match signer {
            Cosigner::Account(account) if signer_index == 0 => {
                transaction.body.select_sender_key(get_account(records, account)?.public_key)
            }
            Cosigner::Account(account) => get_account(records, account)?.public_key,
            Cosigner::Key(key) => key,
        };
        if signature == MISSING_SIGNATURE {
            return Err((InvalidSignature, format!("{signer} has not signed")));
        }
        if !is_valid_signature(&id, signer_index, &key, &signature) {
            return Err((InvalidSignature, format!("the signature of {signer} is not by {key}")));
        }
    }
    Ok(())
}

fn check_times(body: &TransactionBody, quote: &Quote, records: &Records) -> Result<(), Refusal> {
    let (expiry, height) = (body.expiry, quote.height.get_next());
    let max_distance = body.get_max_expiry_distance(&quote.parameters);
    if expiry.0.saturating_sub(height.0) > max_distance {
        let message =
            format!("expiry {expiry} is more than {max_distance} above the next height {height}");
        return Err((ExpiryTooFar, message));
    }
    // A node leaves the other half of the tolerance for forwarding.
    let time_ms = quote.timestamp_ms.saturating_sub(quote.parameters.get_close_tolerance_ms() / 2);
    for id in iter_purchased_draws(body) {
        let close_time_ms = records.draws.get(&id).map(|draw| draw.terms.close_time_ms);
        if let Some(close_time_ms) = close_time_ms.filter(|&value| value < time_ms) {
            let message = format!("draw {id} has close_time_ms {close_time_ms}, which has passed");
            return Err((DrawClosed, message));
        }
    }
    Ok(())
}

fn check_fee(body: &TransactionBody, quote: &Quote, records: &Records) -> Result<(), Refusal> {
    let (fee, payer) = (quote.compute_exact_fee(body, &records.draws), body.get_payer());
    if let Some(max_fee) = body.max_fee.filter(|&max_fee| max_fee < fee) {
        return Err((FeeTooLow, format!("max_fee {max_fee} is below the fee {fee}")));
    }
    let balance = get_account(records, payer)?.balance;
    if balance < fee {
        let message = format!("balance {balance} of account {payer} does not cover the fee {fee}");
        return Err((InsufficientFee, message));
    }
    Ok(())
}

fn iter_purchased_draws(body: &TransactionBody) -> impl Iterator<Item = DrawId> {
    let steps = iter_steps(body).filter(|step| step.reference_mask == 0);
    steps.filter_map(|step| Some(step.operation.get_purchase()?.0))
}

fn get_account(records: &Records, id: AccountId) -> Result<&Account, Refusal> {
    records.accounts.get(&id).ok_or_else(|| (UnknownSender, format!("signer {id} does not exist")))
}
