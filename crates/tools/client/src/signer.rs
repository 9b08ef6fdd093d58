//! Construction and signing of transactions: their salt, maximum fee and sequence number.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use dervanta_crypto::ed25519::{SigningKey, verify_signature};
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use parking_lot::Mutex;

/// The default maximum fee covers this multiple of the price of space. The price takes 28 s or more
/// of full blocks to rise that far.
const SPACE_PRICE_MARGIN: u64 = 4;
/// The default maximum fee covers this multiple of the price of state, which moves slowly.
const STATE_PRICE_MARGIN: u64 = 2;
/// Number of blocks for which a purchase stays valid after the last one that can apply it. One block
/// retires all IDs with one expiry, so a random choice spreads the purchases of a popular draw.
const PURCHASE_MARGINS: RangeInclusive<u64> = 3..=6;
/// The highest sequence number, for a cancellation whose signer cannot bound the final height. It
/// revokes every listing signed before its block.
const CANCELLATION_SEQUENCE: u64 = (1 << SALT_BIT_COUNT) - 1;

/// The sequence number that a [`Quote`] of this process generated last.
pub(crate) static LAST_SEQUENCE: Mutex<u64> = Mutex::new(0);

/// Stands for the signature of a party that has yet to sign.
pub(crate) const MISSING_SIGNATURE: Ed25519Signature = Ed25519Signature([0; 64]);

/// Reason that a party does not sign a transaction.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum SigningError {
    #[error("{0} is not a signer of the transaction")]
    NotASigner(Cosigner),
    #[error("the transaction requests an operation in the name of the sponsor, account {0}")]
    OperationOfSponsor(AccountId),
    #[error("the transaction has max_fee {actual}; expected at most {maximum}")]
    FeeAboveMaximum { actual: Amount, maximum: Amount },
}

/// Returns the parties that have yet to sign `transaction`. It does not verify the other signatures.
pub fn list_missing_signers(transaction: &Transaction) -> Vec<Cosigner> {
    iter_signatures(transaction)
        .filter_map(|(signer, signature)| (signature == MISSING_SIGNATURE).then_some(signer))
        .collect()
}

/// Returns whether `key` has signed `transaction` in any role.
pub fn is_signed_by_key(
    chain_id: &ChainId,
    transaction: &Transaction,
    key: &Ed25519PublicKey,
) -> bool {
    let id = transaction.body.compute_id(chain_id);
    (0..).zip(iter_signatures(transaction)).any(|(signer_index, (_, signature))| {
        is_valid_signature(&id, signer_index, key, &signature)
    })
}

pub(crate) fn is_valid_signature(
    id: &TransactionId,
    signer_index: u8,
    key: &Ed25519PublicKey,
    signature: &Ed25519Signature,
) -> bool {
    let payload = SignerPayload::new(id, signer_index);
    verify_signature(key, TRANSACTION_NAMESPACE, payload.as_bytes(), signature)
}

/// Returns each party of `transaction` with its signature, in the order of their indices.
pub(crate) fn iter_signatures(
    transaction: &Transaction,
) -> impl Iterator<Item = (Cosigner, Ed25519Signature)> {
    let signatures = std::iter::once(&transaction.signature).chain(&transaction.cosignatures);
    transaction.body.iter_signers().zip(signatures.copied())
}

/// Signs `transaction` with `key` in the role of `signer`.
pub(crate) fn add_signature(
    chain_id: &ChainId,
    transaction: &mut Transaction,
    signer: Cosigner,
    key: &SigningKey,
) -> Result<(), SigningError> {
    transaction.sign_as(chain_id, find_signer_index(&transaction.body, signer)?, key);
    Ok(())
}

fn find_signer_index(body: &TransactionBody, signer: Cosigner) -> Result<u8, SigningError> {
    let index = body.iter_signers().position(|other| other == signer);
    index.and_then(|index| index.try_into().ok()).ok_or(SigningError::NotASigner(signer))
}

/// Returns whether `operation` offers an item for sale.
pub fn is_listing(operation: &Operation) -> bool {
    matches!(operation, Operation::ListItem { .. })
}

/// Returns a salt that no other transaction of this process has.
///
/// Equal bodies are one transaction. All signers therefore share one counter, and its random start
/// separates processes: two that sign `n` transactions each overlap with probability `n / 2^52`.
fn generate_salt() -> u64 {
    static NEXT_SALT: LazyLock<AtomicU64> = LazyLock::new(|| AtomicU64::new(rand::random()));
    NEXT_SALT.fetch_add(1, Ordering::Relaxed) % (1 << SALT_BIT_COUNT)
}

/// The prices after a recent block, from which transactions are built without further requests.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Quote {
    /// Height of the block.
    pub height: Height,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// The prices of the next block.
    pub prices: Prices,
    /// Size of the state after the block.
    pub state_bytes: u64,
    /// The parameters of the chain.
    pub parameters: Parameters,
}

impl Quote {
    /// Returns the expiry of a transaction that stays valid for about a minute.
    pub fn get_default_expiry(&self) -> Height {
        Height(self.height.0.saturating_add(self.parameters.get_default_expiry_distance()))
    }

    /// Returns an expiry just after the last block that can sell tickets of a draw with
    /// `close_time_ms`, so that a purchase that misses the close has its outcome soon.
    ///
    /// Blocks sell until the close time plus the tolerance, and for a grace period after a pause.
    /// Timestamps are at least a round interval apart, so slow rounds only lower that height.
    pub fn compute_purchase_expiry(&self, close_time_ms: u64) -> Height {
        let end_time_ms = close_time_ms
            .saturating_add(self.parameters.get_close_tolerance_ms() + CLOSING_GRACE_MS);
        let round_count =
            self.parameters.count_rounds(end_time_ms.saturating_sub(self.timestamp_ms));
        Height((self.height.0 + rand::random_range(PURCHASE_MARGINS)).saturating_add(round_count))
    }

    /// Returns the fee that `body` pays if the next block applies it. For a ticket purchase this is an
    /// upper bound, and [`Self::compute_exact_fee`] takes the draw into account.
    pub fn compute_fee(&self, body: &TransactionBody) -> Amount {
        self.prices.compute_fee(&self.measure_usage(body))
    }

    /// Performs [`Self::compute_fee`] with the existing `draws` of which `body` buys tickets.
    pub fn compute_exact_fee(
        &self,
        body: &TransactionBody,
        draws: &HashMap<DrawId, Draw>,
    ) -> Amount {
        let ticket_bytes =
            body.measure_ticket_bytes(|id| Some(measure_purchase(&draws.get(&id)?.rules)));
        self.prices.compute_fee(&Usage { ticket_bytes, ..self.measure_usage(body) })
    }

    /// Returns a maximum fee for `body` that tolerates a rise of the prices while it is pending.
    pub fn compute_max_fee(&self, body: &TransactionBody) -> Amount {
        let space_unit = Amount(self.prices.space_unit.0.saturating_mul(SPACE_PRICE_MARGIN));
        let state_byte = Amount(self.prices.state_byte.0.saturating_mul(STATE_PRICE_MARGIN));
        Prices { space_unit, state_byte }.compute_fee(&self.measure_usage(body))
    }

    /// Returns a body with a new ID and the default maximum fee. A listing takes precedence over those
    /// that were created before it, and so does a cancellation. A
    /// recovery or a change of the recovery key fails after another one above the quote's height.
    pub fn create_body(
        &self,
        sender: AccountId,
        expiry: Height,
        operation: Operation,
    ) -> TransactionBody {
        self.create_extended_body(sender, expiry, operation, Vec::new())
    }

    /// Performs [`Self::create_body`] with a memo, a group or both as `extensions`.
    pub fn create_extended_body(
        &self,
        sender: AccountId,
        expiry: Height,
        operation: Operation,
        extensions: Vec<TransactionExtension>,
    ) -> TransactionBody {
        let mut body =
            TransactionBody::new(sender, expiry, generate_salt(), Amount(u64::MAX), operation);
        body.extensions = extensions;
        let sequence = if body.iter_operations().any(Operation::needs_signing_height) {
            Some(self.generate_sequence())
        } else {
            body.iter_operations()
                .any(Operation::is_listing_change)
                .then(|| self.select_cancellation_sequence())
        };
        body.extensions.splice(..0, sequence.map(TransactionExtension::ListingSequence));
        body.max_fee = Some(self.compute_max_fee(&body));
        body
    }

    fn measure_usage(&self, body: &TransactionBody) -> Usage {
        body.measure_usage(&self.parameters, self.height.get_next())
    }

    /// Block timestamps are at least a round interval apart, so the age of the quote bounds the final
    /// height even if the quote lags. One more round allows for a slow clock.
    fn select_cancellation_sequence(&self) -> u64 {
        let age_ms = get_unix_time_ms().checked_sub(self.timestamp_ms);
        age_ms.map_or(CANCELLATION_SEQUENCE, |age_ms| {
            let round_count = age_ms / self.parameters.round_interval_ms.max(1) + 1;
            compute_cancellation_sequence(Height(self.height.0.saturating_add(round_count)))
        })
    }

    fn generate_sequence(&self) -> u64 {
        let elapsed_ms = get_unix_time_ms().saturating_sub(self.timestamp_ms);
        let mut last_sequence = LAST_SEQUENCE.lock();
        *last_sequence = compute_sequence(self.height, elapsed_ms, *last_sequence);
        *last_sequence
    }
}

/// The height orders listings without a clock. Within one height, the time since the block
/// orders those of different processes, and `last_sequence` those of this one.
pub(crate) fn compute_sequence(height: Height, elapsed_ms: u64, last_sequence: u64) -> u64 {
    let first_sequence = get_first_listing_sequence(height);
    let next_offset = last_sequence.saturating_add(1).saturating_sub(first_sequence);
    // A larger offset belongs to a later height or to another chain.
    let min_offset = if next_offset < SEQUENCES_PER_HEIGHT { next_offset } else { 0 };
    first_sequence.saturating_add(elapsed_ms.min(SEQUENCES_PER_HEIGHT / 2).max(min_offset))
}

/// Signs for one account.
#[derive(Debug)]
pub struct Signer {
    account: AccountId,
    key: SigningKey,
}

impl Signer {
    /// Returns a signer for `account`, whose key is `key`.
    pub fn new(account: AccountId, key: SigningKey) -> Self {
        Self { account, key }
    }

    /// Returns the signing account.
    pub fn get_account(&self) -> AccountId {
        self.account
    }

    /// Signs `body`, whose sender is the signing account.
    pub fn sign_body(&self, chain_id: &ChainId, body: TransactionBody) -> Transaction {
        body.sign(chain_id, &self.key)
    }

    /// Adds the account's signature, which authorizes each of its operations, and the fee if it is
    /// the payer. Check the body of another party's transaction first, also with
    /// [`Client::check_signing_height`](crate::Client::check_signing_height).
    pub fn sign_transaction(
        &self,
        chain_id: &ChainId,
        transaction: &mut Transaction,
    ) -> Result<(), SigningError> {
        add_signature(chain_id, transaction, Cosigner::Account(self.account), &self.key)
    }

    /// Signs `transaction` only if that can cost the account nothing but a fee of at most `max_fee`.
    pub fn sponsor_transaction(
        &self,
        chain_id: &ChainId,
        transaction: &mut Transaction,
        max_fee: Amount,
    ) -> Result<(), SigningError> {
        let body = &transaction.body;
        let index = find_signer_index(body, Cosigner::Account(self.account))?;
        if index == 0 || body.get_group_operations().iter().any(|entry| entry.signer_index == index)
        {
            return Err(SigningError::OperationOfSponsor(self.account));
        }
        if let Some(actual) = body.max_fee.filter(|&actual| actual > max_fee) {
            return Err(SigningError::FeeAboveMaximum { actual, maximum: max_fee });
        }
        self.sign_transaction(chain_id, transaction)
    }

    /// Signs `operation` without a [`Quote`]. Each call creates a distinct transaction, whose
    /// maximum fee suits the default base prices. Listings are ordered by `expiry`, which for them
    /// may be at most [`MAX_EXPIRY_DISTANCE`] above the next height. Only that greatest expiry
    /// orders a listing after a cancellation in the last final block.
    ///
    /// A `SetRecoveryKey` counts as signed at height 0, so that it undoes no other. It fails if the
    /// account has set a recovery key before; use [`Quote::create_body`] then.
    pub fn sign_operation(
        &self,
        chain_id: &ChainId,
        expiry: Height,
        operation: Operation,
    ) -> Transaction {
        let parameters = Parameters::default();
        let quote = Quote {
            height: expiry,
            timestamp_ms: 0,
            prices: parameters.get_base_prices(),
            state_bytes: 0,
            parameters,
        };
        let mut body = TransactionBody::new(
            self.account,
            expiry,
            generate_salt(),
            Amount(u64::MAX),
            operation,
        );
        let sequence = match body.operation {
            Operation::CancelListing { .. } => Some(CANCELLATION_SEQUENCE),
            Operation::SetRecoveryKey { .. } => Some(get_first_listing_sequence(Height(0))),
            _ => None,
        };
        body.extensions.extend(sequence.map(TransactionExtension::ListingSequence));
        body.max_fee = Some(quote.compute_max_fee(&body));
        self.sign_body(chain_id, body)
    }
}
