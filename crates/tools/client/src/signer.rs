//! Construction and signing of transactions: their salt and maximum fee.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use dervanta_crypto::ed25519::{SigningKey, verify_signature};
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature};
use dervanta_types::*;

use crate::{KnownTables, SigningLog};

/// The default maximum fee covers this multiple of the price of space. The price takes 28 s or more
/// of full blocks to rise that far.
const SPACE_PRICE_MARGIN: u64 = 4;
/// The default maximum fee covers this multiple of the price of state, which moves slowly.
const STATE_PRICE_MARGIN: u64 = 2;
/// Number of blocks for which a purchase stays valid after the last one that can apply it. One block
/// retires all IDs with one expiry, so a random choice spreads the purchases of a popular draw.
const PURCHASE_MARGINS: RangeInclusive<u64> = 3..=6;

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
    #[error("the transaction advances a channel of the sponsor, account {0}")]
    ChannelOfSponsor(AccountId),
    #[error("the transaction names grant {0}, so key {1} must sign for its sender")]
    ScopedKeyRequired(GrantId, Ed25519PublicKey),
    #[error("the transaction does not name grant {0}, so its key cannot sign")]
    GrantNotNamed(GrantId),
    #[error("the transaction also needs the signature of {0}")]
    OtherSigner(Cosigner),
    #[error("the transaction has max_fee {actual}; expected at most {maximum}")]
    FeeAboveMaximum { actual: Amount, maximum: Amount },
    #[error(
        "the wallet has signed a transaction that accepts the version {1} of this listing of item \
         {0}, and could replace it; create the listing again"
    )]
    ReplaceableListing(ItemId, RecordVersion),
}

/// Returns the parties that have yet to sign `transaction`. It does not verify the other signatures.
pub fn list_missing_signers(transaction: &Transaction) -> Vec<Cosigner> {
    iter_signatures(transaction)
        .filter_map(|(signer, signature)| (signature == MISSING_SIGNATURE).then_some(signer))
        .collect()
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
    /// The rules of the block. The next one has them too, unless it activates a later version.
    pub version: ProtocolVersion,
    /// The prices of the next block.
    pub prices: Prices,
    /// Size of the state after the block.
    pub state_bytes: u64,
    /// The parameters of the chain.
    pub parameters: Parameters,
    /// The play of any other table has the maximum fee of the most expensive one.
    pub known_tables: KnownTables,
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
        self.prices.compute_fee(&self.measure_usage(self.version, body))
    }

    /// Performs [`Self::compute_fee`] with the existing `draws` of which `body` buys tickets.
    /// It omits [`Usage::metered_bytes`], as a node does at admission.
    pub fn compute_exact_fee(
        &self,
        body: &TransactionBody,
        draws: &BTreeMap<DrawId, Draw>,
    ) -> Amount {
        let ticket_bytes =
            body.measure_ticket_bytes(|id| Some(measure_purchase(&draws.get(&id)?.rules)));
        self.prices.compute_fee(&Usage {
            ticket_bytes,
            metered_bytes: 0,
            ..self.measure_usage(self.version, body)
        })
    }

    /// Returns a maximum fee for `body` that tolerates a rise of the prices while it is pending.
    pub fn compute_max_fee(&self, body: &TransactionBody) -> Amount {
        let space_unit = Amount(self.prices.space_unit.0.saturating_mul(SPACE_PRICE_MARGIN));
        let state_byte = Amount(self.prices.state_byte.0.saturating_mul(STATE_PRICE_MARGIN));
        // A later version can activate before the inclusion, and add a surcharge.
        let usage = self.measure_usage(ProtocolVersion::LATEST, body);
        Prices { space_unit, state_byte }.compute_fee(&usage)
    }

    /// Returns a body with a new ID and the default maximum fee.
    pub fn create_body(
        &self,
        sender: AccountId,
        expiry: Height,
        operation: Operation,
    ) -> TransactionBody {
        self.create_extended_body(sender, expiry, operation, Vec::new())
    }

    /// Performs [`Self::create_body`] with `extensions`, in the order of their variants.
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
        body.max_fee = Some(self.compute_max_fee(&body));
        body
    }

    fn measure_usage(&self, version: ProtocolVersion, body: &TransactionBody) -> Usage {
        let metered_bytes = body.measure_metered_bytes(|id| self.known_tables.find_terms(id));
        let usage = body.measure_usage(&self.parameters, version, self.height.get_next());
        Usage { metered_bytes, ..usage }
    }
}

/// Signs for one account.
#[derive(Debug)]
pub struct Signer {
    account: AccountId,
    key: SigningKey,
    grant: Option<GrantId>,
    pub(crate) log: SigningLog,
}

impl Signer {
    /// Returns a signer for `account`, whose key is `key`.
    pub fn new(account: AccountId, key: SigningKey) -> Self {
        Self { account, key, grant: None, log: SigningLog::default() }
    }

    /// Records what is signed in `log`. A signer from a wallet file has the log beside that file, and
    /// any other one in memory.
    #[must_use]
    pub fn with_log(self, log: SigningLog) -> Self {
        Self { log, ..self }
    }

    /// Declares that the key is the scoped key of `grant`, and not the account's own.
    #[must_use]
    pub fn with_grant(self, grant: GrantId) -> Self {
        Self { grant: Some(grant), ..self }
    }

    /// Returns the grant and the key, if the signer has a grant.
    pub fn get_scoped_key(&self) -> Option<ScopedKey> {
        self.grant.map(|grant| ScopedKey { grant, public_key: self.key.get_public_key() })
    }

    /// Returns the signing account.
    pub fn get_account(&self) -> AccountId {
        self.account
    }

    /// Signs `body`, whose sender is the signing account.
    pub fn sign_body(&self, chain_id: &ChainId, body: TransactionBody) -> Transaction {
        self.log.store_body(chain_id, &body);
        body.sign(chain_id, &self.key)
    }

    /// Adds the account's signature, which authorizes each of its operations, and the fee if it is
    /// the payer. Check the body of another party's transaction first, also with
    /// [`Client::check_accepted_versions`](crate::Client::check_accepted_versions).
    ///
    /// It refuses a listing that a transaction in the signer's [`SigningLog`] could replace.
    pub fn sign_transaction(
        &self,
        chain_id: &ChainId,
        transaction: &mut Transaction,
    ) -> Result<(), SigningError> {
        if let Some((item, version)) =
            self.log.find_replaceable_listing(chain_id, &transaction.body)
        {
            return Err(SigningError::ReplaceableListing(item, version));
        }
        self.add_account_signature(chain_id, transaction)?;
        self.log.store_body(chain_id, &transaction.body);
        Ok(())
    }

    /// Performs [`Self::sign_transaction`] without the log.
    pub(crate) fn add_account_signature(
        &self,
        chain_id: &ChainId,
        transaction: &mut Transaction,
    ) -> Result<(), SigningError> {
        let body = &transaction.body;
        match (body.get_scoped_key().filter(|_| body.sender == self.account), self.grant) {
            (Some(key), _) if key.public_key != self.key.get_public_key() => {
                return Err(SigningError::ScopedKeyRequired(key.grant, key.public_key));
            }
            (None, Some(grant)) => return Err(SigningError::GrantNotNamed(grant)),
            _ => {}
        }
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
        let is_own_channel = |precondition: &Precondition| matches!(*precondition, Precondition::Channel { account, .. } if account == self.account);
        if body.get_preconditions().iter().any(is_own_channel) {
            return Err(SigningError::ChannelOfSponsor(self.account));
        }
        if let Some(actual) = body.max_fee.filter(|&actual| actual > max_fee) {
            return Err(SigningError::FeeAboveMaximum { actual, maximum: max_fee });
        }
        self.add_account_signature(chain_id, transaction)
    }

    /// Signs `operation` without a [`Quote`]. Each call creates a distinct transaction, whose
    /// maximum fee suits the default base prices. It has no precondition, so use a
    /// [`TransactionBuilder`](crate::TransactionBuilder) for a listing, a cancellation or a recovery.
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
            version: ProtocolVersion::LATEST,
            prices: parameters.get_base_prices(),
            state_bytes: 0,
            parameters,
            known_tables: KnownTables::default(),
        };
        let key = self.get_scoped_key().map(|key| TransactionExtension::ScopedKey(key.into()));
        self.sign_body(
            chain_id,
            quote.create_extended_body(self.account, expiry, operation, Vec::from_iter(key)),
        )
    }

    /// Fails unless the account is the only signer of `body`.
    pub(crate) fn check_sole_signer(&self, body: &TransactionBody) -> Result<(), SigningError> {
        let other = body.iter_signers().find(|&signer| signer != Cosigner::Account(self.account));
        other.map_or(Ok(()), |signer| Err(SigningError::OtherSigner(signer)))
    }
}
