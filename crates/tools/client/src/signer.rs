//! Construction and signing of transactions: their salt, maximum fee and sequence number.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use dervanta_crypto::ed25519::SigningKey;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use parking_lot::Mutex;

/// The default maximum fee covers this multiple of the price of space. The price takes 28 s or more
/// of full blocks to rise that far.
const SPACE_PRICE_MARGIN: u64 = 4;
/// The default maximum fee covers this multiple of the price of state, which moves slowly.
const STATE_PRICE_MARGIN: u64 = 2;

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
    /// The parameters of the chain.
    pub parameters: Parameters,
}

impl Quote {
    /// Returns the expiry of a transaction that stays valid for about a minute.
    pub fn get_default_expiry(&self) -> Height {
        Height(self.height.0.saturating_add(self.parameters.get_default_expiry_distance()))
    }

    /// Returns the fee that `body` pays if the next block applies it.
    pub fn compute_fee(&self, body: &TransactionBody) -> Amount {
        self.prices.compute_fee(&self.measure_usage(body))
    }

    /// Returns a maximum fee for `body` that tolerates a rise of the prices while it is pending.
    pub fn compute_max_fee(&self, body: &TransactionBody) -> Amount {
        let space_unit = Amount(self.prices.space_unit.0.saturating_mul(SPACE_PRICE_MARGIN));
        let state_byte = Amount(self.prices.state_byte.0.saturating_mul(STATE_PRICE_MARGIN));
        Prices { space_unit, state_byte }.compute_fee(&self.measure_usage(body))
    }

    /// Returns a body with a new ID and the default maximum fee. A listing or cancellation takes
    /// precedence over those that were created before it.
    pub fn create_body(
        &self,
        sender: AccountId,
        expiry: Height,
        operation: Operation,
    ) -> TransactionBody {
        let mut body = TransactionBody::new(sender, expiry, 0, Amount(u64::MAX), operation);
        if body.operation.is_listing_change() {
            body.extensions.push(TransactionExtension::ListingSequence(self.generate_sequence()));
        } else {
            body.salt = generate_salt();
        }
        body.max_fee = Some(self.compute_max_fee(&body));
        body
    }

    fn measure_usage(&self, body: &TransactionBody) -> Usage {
        body.measure_usage(&self.parameters, self.height.get_next())
    }

    /// The height orders listings without a clock. Within one height, the time since the block
    /// orders those of different processes, and a counter those of this one.
    fn generate_sequence(&self) -> u64 {
        static LAST_SEQUENCE: Mutex<u64> = Mutex::new(0);
        let first_sequence = get_first_listing_sequence(self.height);
        let elapsed_ms = get_unix_time_ms().saturating_sub(self.timestamp_ms);
        let mut last_sequence = LAST_SEQUENCE.lock();
        let next_offset = last_sequence.saturating_add(1).saturating_sub(first_sequence);
        // A larger offset belongs to a later height or to another chain.
        let min_offset = if next_offset < SEQUENCES_PER_HEIGHT { next_offset } else { 0 };
        let offset = elapsed_ms.min(SEQUENCES_PER_HEIGHT / 2).max(min_offset);
        *last_sequence = first_sequence.saturating_add(offset);
        *last_sequence
    }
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

    /// Signs `operation` without a [`Quote`]. Each call creates a distinct transaction, whose
    /// maximum fee suits the default base prices. Listings are ordered by `expiry`, which for them
    /// may be at most [`MAX_EXPIRY_DISTANCE`] above the next height.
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
            parameters,
        };
        let mut body = TransactionBody::new(
            self.account,
            expiry,
            generate_salt(),
            Amount(u64::MAX),
            operation,
        );
        body.max_fee = Some(quote.compute_max_fee(&body));
        self.sign_body(chain_id, body)
    }
}
