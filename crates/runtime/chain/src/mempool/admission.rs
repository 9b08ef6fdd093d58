//! Admission of the transactions that clients submit.

use dervanta_api::ReadResult;
use dervanta_crypto::ed25519::find_invalid;
use dervanta_ledger::{Charge, Refusal};
use dervanta_types::api::*;
use dervanta_types::*;

use super::Mempool;
use super::pending::{MAX_PENDING_BYTES, MAX_PENDING_COUNT, PendingSet};
use crate::ChainState;
use crate::head::AnswerBasis;
use crate::verification::{SignerError, resolve_signers, verify_entries};

/// Each takes pairings, so the limit keeps a request's cost near that of its signature checks.
const MAX_VERIFICATIONS_PER_REQUEST: usize = 16;

/// The treatment of a correctly signed transaction that is not refused.
enum Admission {
    New,
    AlreadyPending,
    /// Included or past its expiry, so the history has its status.
    Decided,
}

impl Mempool {
    /// Checks `encoded_transactions`, and hands the new, valid ones to the data path. `find_statuses`
    /// searches the history for those that are included or expired.
    pub(crate) fn admit_transactions(
        &self,
        encoded_transactions: &[EncodedTransaction],
        is_retry: bool,
        find_statuses: impl Fn(&[ReceiptQuery]) -> ReadResult<Vec<TransactionStatus>>,
    ) -> ReadResult<Vec<SubmitResult>> {
        let mut results = Vec::new();
        let (mut result_indices, mut entries) = (Vec::new(), Vec::new());
        let (mut verification_count, mut limit) =
            (0, self.copy_limit(encoded_transactions, is_retry));
        for (index, encoded) in encoded_transactions.iter().enumerate() {
            let mut result =
                SubmitResult { id: None, status: TransactionStatus::Refused, error: None };
            let decoded = self.decode_transaction(&encoded.0, &mut result.id);
            match decoded
                .and_then(|transaction| self.check_capacity(&mut limit, transaction))
                .and_then(|transaction| self.verify_proof(transaction, &mut verification_count))
            {
                Ok(transaction) => {
                    result_indices.push(index);
                    entries.push(Entry::Account(transaction));
                }
                Err(error) => result.error = Some(error),
            }
            results.push(result);
        }
        // A request that fails for lack of the disk must not have admitted anything.
        let ids = result_indices.iter().filter_map(|&index| results[index].id);
        let known_queries = self.list_decided_queries(ids.zip(&entries));
        let known_statuses = find_statuses(&known_queries)?;
        let (signer_state, signer_basis) = self.head.read_state_with_basis();
        let signed_entries = resolve_signers(&signer_state, &entries);
        let key_height = signer_state.tip.height;
        drop(signer_state);
        let verified_ids =
            self.verification_pool.install(|| verify_entries(&signed_entries, find_invalid));

        let obstacle = self.find_purchase_obstacle();
        let mut new_transactions = Vec::new();
        let (mut decided_indices, mut queries) = (Vec::new(), Vec::new());
        // No block can include a transaction between its check against `state` and its insertion.
        let mut pending = self.pending.lock();
        let (state, basis) = self.head.read_state_with_basis();
        for (entry_index, entry) in entries.iter().enumerate() {
            let Entry::Account(transaction) = entry else { continue };
            let result_index = result_indices[entry_index];
            let result = &mut results[result_index];
            let id = match (verified_ids[entry_index], result.id) {
                (Ok(id), _) => id,
                // It may have executed under an earlier key or protocol version. A refusal would
                // tell its sender to pay again.
                (Err(_), Some(id))
                    if (has_changed_key(&state, transaction)
                        || transaction.body.check_form().is_err())
                        && is_decided(&state, &id, transaction) =>
                {
                    id
                }
                (Err(error), _) => {
                    result.error = Some(self.create_signer_error(signer_basis, transaction, error));
                    continue;
                }
            };
            let signed = (id, transaction, key_height);
            match self.admit_transaction(&state, basis, &mut pending, signed, obstacle) {
                Ok(Admission::New) => new_transactions.push((id, transaction.clone())),
                Ok(Admission::AlreadyPending) => {}
                Ok(Admission::Decided) => {
                    decided_indices.push(result_index);
                    queries.push(ReceiptQuery { id, expiry: Some(transaction.body.expiry) });
                }
                Err(error) => {
                    result.error = Some(error);
                    continue;
                }
            }
            result.status = TransactionStatus::Pending;
        }
        drop((pending, state));

        if !new_transactions.is_empty() {
            (self.submit)(new_transactions);
        }
        let statuses = match queries == known_queries {
            true => known_statuses,
            false => find_statuses(&queries).unwrap_or_default(),
        };
        for (query_index, result_index) in decided_indices.into_iter().enumerate() {
            results[result_index].status =
                statuses.get(query_index).copied().unwrap_or(TransactionStatus::Unknown);
        }
        Ok(results)
    }

    /// Returns a query for each of `entries` whose status is in the history.
    fn list_decided_queries<'a>(
        &self,
        entries: impl Iterator<Item = (TransactionId, &'a Entry)>,
    ) -> Vec<ReceiptQuery> {
        let state = self.head.read_state();
        let queries = entries.filter_map(|(id, entry)| match entry {
            Entry::Account(transaction) if is_decided(&state, &id, transaction) => {
                Some(ReceiptQuery { id, expiry: Some(transaction.body.expiry) })
            }
            _ => None,
        });
        queries.collect()
    }

    /// Decodes a well-formed transaction, and sets `id` as soon as it is known.
    fn decode_transaction(
        &self,
        bytes: &[u8],
        id: &mut Option<TransactionId>,
    ) -> Result<Transaction, ApiError> {
        let reject = |cause: String| {
            self.head.create_error(
                ErrorCode::MalformedTransaction,
                format!("invalid transaction: {cause}"),
            )
        };
        if bytes.len() > MAX_TRANSACTION_BYTES {
            let size_bytes = bytes.len();
            return Err(reject(format!("{size_bytes} bytes exceed {MAX_TRANSACTION_BYTES}")));
        }
        let transaction =
            Transaction::from_bytes(bytes).map_err(|error| reject(error.to_string()))?;
        let id = id.insert(transaction.body.compute_id(&self.chain_id));
        if transaction.body.max_fee.is_some() {
            transaction.body.check_form().map_err(|error| reject(error.to_string()))?;
            return Ok(transaction);
        }
        // A refusal of a transaction that has executed would tell its sender to pay again.
        let (state, basis) = self.head.read_state_with_basis();
        if is_decided(&state, id, &transaction) {
            return Ok(transaction);
        }
        let message = "the transaction has format 1, which limits no fee; update the client".into();
        Err(basis.create_error(ErrorCode::MalformedTransaction, message))
    }

    /// Refuses an invalid bond request or invalid evidence, which no correct producer would include.
    fn verify_proof(
        &self,
        transaction: Transaction,
        verification_count: &mut usize,
    ) -> Result<Transaction, ApiError> {
        if !matches!(transaction.body.operation, Operation::Bond(_) | Operation::SubmitEvidence(_))
        {
            return Ok(transaction);
        }
        *verification_count += 1;
        if *verification_count > MAX_VERIFICATIONS_PER_REQUEST {
            let message = format!(
                "one request admits at most {MAX_VERIFICATIONS_PER_REQUEST} bond requests or \
                 pieces of evidence"
            );
            return Err(self.head.create_error(ErrorCode::Overloaded, message));
        }
        let entry = Entry::Account(transaction.clone());
        let (state, basis) = self.head.read_state_with_basis();
        let membership = state.membership.clone();
        drop(state);
        let verify_entry = || membership.verify_entry(&self.chain_id, &entry);
        match self.verification_pool.install(verify_entry) {
            Ok(()) => Ok(transaction),
            Err(cause) => {
                let message = format!("invalid transaction: {cause}");
                Err(basis.create_error(ErrorCode::MalformedTransaction, message))
            }
        }
    }

    /// Decides on a transaction whose signatures the keys of `key_height` have verified.
    fn admit_transaction(
        &self,
        state: &ChainState,
        basis: AnswerBasis,
        pending: &mut PendingSet,
        (id, transaction, key_height): (TransactionId, &Transaction, Height),
        purchase_obstacle: Option<&str>,
    ) -> Result<Admission, ApiError> {
        let parameters = state.get_parameters();
        if is_decided(state, &id, transaction) {
            return Ok(Admission::Decided);
        }
        if pending.contains_id(&id) {
            // The pending copy may have the signature of a replaced key.
            let may_differ = has_changed_key(state, transaction);
            pending.renew_signatures(&id, key_height);
            return Ok(if may_differ { Admission::New } else { Admission::AlreadyPending });
        }
        if let Some(obstacle) = purchase_obstacle
            && transaction
                .body
                .iter_operations()
                .any(|operation| operation.get_purchase().is_some())
        {
            let message = format!("{obstacle}; use another node");
            return Err(self.head.create_error(ErrorCode::NotSynced, message));
        }
        let now_ms = self.head.get_clock().get_unix_time_ms();
        let version = state.get_next_rules();
        let charge = (state.ledger.check_submission(version, parameters, &id, transaction, now_ms))
            .map_err(|refusal| self.create_refusal_error(basis, &refusal))?;
        let Charge { payer, fee, balance } = charge;
        let total_fee = pending.sum_fees(transaction.body.get_queue_index()) + u128::from(fee.0);
        if total_fee > balance.0.into() {
            let message = format!(
                "balance {balance} of account {payer} does not cover the fees {total_fee} of its \
                 pending transactions"
            );
            return Err(basis.create_error(ErrorCode::InsufficientFee, message));
        }

        if !pending.insert_transaction(id, transaction, fee, now_ms, key_height) {
            let message = format!(
                "the node is at its limit of {MAX_PENDING_COUNT} pending transactions or \
                 {MAX_PENDING_BYTES} pending bytes"
            );
            return Err(self.head.create_error(ErrorCode::Overloaded, message));
        }
        self.charge_capacity(transaction);
        Ok(Admission::New)
    }

    fn create_refusal_error(&self, basis: AnswerBasis, refusal: &Refusal) -> ApiError {
        let message = refusal.to_string();
        let code = match refusal {
            Refusal::Malformed(_) => {
                return self.head.create_error(ErrorCode::MalformedTransaction, message);
            }
            // A block that a lagging node lacks may have included the purchase in time.
            Refusal::DrawClosed { .. } => ErrorCode::DrawClosed,
            Refusal::AlreadyDecided => ErrorCode::InvalidRequest,
            Refusal::ExpiryTooFar { .. } | Refusal::ReplaySetFull(_) => ErrorCode::ExpiryTooFar,
            Refusal::UnknownSender(_) => ErrorCode::UnknownSender,
            Refusal::InvalidGrant { .. } | Refusal::GrantPastExpiry { .. } => {
                ErrorCode::InvalidSignature
            }
            Refusal::FeeTooLow { .. } => ErrorCode::FeeTooLow,
            Refusal::InsufficientBalance { .. } => ErrorCode::InsufficientFee,
        };
        basis.create_error(code, message)
    }

    fn create_signer_error(
        &self,
        basis: AnswerBasis,
        transaction: &Transaction,
        error: SignerError,
    ) -> ApiError {
        let (body, chain_id) = (&transaction.body, self.chain_id);
        let SignerError::InvalidSignature { signer_index } = error else {
            // IDs are dense, so the highest is among those that do not exist.
            let signer = body.iter_signers().filter_map(Cosigner::get_account).max();
            return self.create_refusal_error(
                basis,
                &Refusal::UnknownSender(signer.unwrap_or(body.sender)),
            );
        };
        let message = match body.get_cosigners() {
            [] => {
                format!("the signature is not that of sender {} on chain {chain_id}", body.sender)
            }
            _ => format!("the signature of signer {signer_index} is invalid on chain {chain_id}"),
        };
        // An account's key is part of the state.
        basis.create_error(ErrorCode::InvalidSignature, message)
    }
}

/// Returns whether `transaction` is included or past its expiry.
fn is_decided(state: &ChainState, id: &TransactionId, transaction: &Transaction) -> bool {
    let expiry = transaction.body.expiry;
    expiry <= state.tip.height || state.ledger.is_included(id, expiry)
}

/// Returns whether an account that signs `transaction` has ever changed its key.
fn has_changed_key(state: &ChainState, transaction: &Transaction) -> bool {
    state.ledger.get_key_records().has_stale_signer(&transaction.body, Height(0))
}
