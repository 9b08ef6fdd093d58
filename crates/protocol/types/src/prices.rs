//! What a transaction uses, and the fee for it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Amount, DrawTerms, Height, MAX_EXPIRY_DISTANCE, MAX_PURCHASE_COUNT, Operation, Parameters,
    TransactionBody,
};

/// Block space is sold in units of this size. A purchase, trade or transfer takes one.
pub const SPACE_UNIT_BYTES: u64 = 128;
/// Size of an account in the state.
pub const ACCOUNT_STATE_BYTES: u64 = 48;
/// Size of an item and its listing in the state, without its name.
pub const ITEM_STATE_BYTES: u64 = 32;
/// Size of an entry of the replay set.
pub const REPLAY_STATE_BYTES: u64 = 40;
/// Size of an entry of a ticket list.
pub const PURCHASE_STATE_BYTES: u64 = 10;
const DRAW_STATE_BYTES: u64 = 512;
/// A prize and its winner.
const PRIZE_STATE_BYTES: u64 = 24;

const DEFAULT_VALIDITY_MS: u64 = 60_000;
const MAX_VALIDITY_MS: u64 = 24 * 60 * 60 * 1000;

/// The prices of one block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Prices {
    /// Price of each started 128 bytes of a transaction: the fee of a purchase, trade or transfer.
    pub space_unit: Amount,
    /// Price of each byte of new state.
    pub state_byte: Amount,
}

impl Prices {
    /// Returns the fee of a transaction that is applied.
    pub fn compute_fee(&self, usage: &Usage) -> Amount {
        let state_fee = self.state_byte.0.saturating_mul(usage.state_bytes);
        Amount(self.compute_inclusion_fee(usage).0.saturating_add(state_fee))
    }

    /// Returns the part of the fee that a failed transaction also pays.
    pub fn compute_inclusion_fee(&self, usage: &Usage) -> Amount {
        let replay_fee = self.state_byte.0.saturating_mul(usage.replay_bytes);
        Amount(self.compute_space_fee(usage).0.saturating_add(replay_fee))
    }

    /// Returns the part of the fee that pays for block space.
    pub fn compute_space_fee(&self, usage: &Usage) -> Amount {
        Amount(self.space_unit.0.saturating_mul(usage.size_bytes.div_ceil(SPACE_UNIT_BYTES)))
    }
}

/// The resources for which a transaction pays.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    /// Size of the signed transaction.
    pub size_bytes: u64,
    /// Size of its entry in the replay set, or 0 if it expires within the free distance.
    pub replay_bytes: u64,
    /// Size of the record that it creates.
    pub state_bytes: u64,
}

impl TransactionBody {
    /// Returns what the transaction uses in the block at `height`.
    pub fn measure_usage(&self, parameters: &Parameters, height: Height) -> Usage {
        let distance = self.expiry.0.saturating_sub(height.0);
        let is_long_lived = distance > parameters.get_free_expiry_distance();
        Usage {
            size_bytes: self.get_signed_size() as u64,
            replay_bytes: if is_long_lived { REPLAY_STATE_BYTES } else { 0 },
            state_bytes: match &self.operation {
                Operation::CreateAccount { .. } => ACCOUNT_STATE_BYTES,
                Operation::MintItem { name } => ITEM_STATE_BYTES + name.len() as u64,
                Operation::CreateDraw(terms) => terms.get_record_bytes(),
                _ => 0,
            },
        }
    }
}

impl DrawTerms {
    /// Returns the size of the draw's record in the state.
    pub fn get_record_bytes(&self) -> u64 {
        DRAW_STATE_BYTES + self.name.len() as u64 + PRIZE_STATE_BYTES * self.prizes.len() as u64
    }

    /// Returns the size of the longest possible ticket list, which the deposit reserves.
    pub fn get_reserved_bytes(&self) -> u64 {
        PURCHASE_STATE_BYTES * u64::from(self.ticket_cap.min(MAX_PURCHASE_COUNT))
    }
}

impl Parameters {
    /// Returns the prices of an uncongested chain with a small state.
    pub fn get_base_prices(&self) -> Prices {
        Prices { space_unit: self.transaction_fee, state_byte: self.state_byte_price }
    }

    /// Returns the distance from a final height to the default expiry: about a minute.
    pub fn get_default_expiry_distance(&self) -> u64 {
        self.count_rounds(DEFAULT_VALIDITY_MS).clamp(12, 120)
    }

    /// Returns the greatest distance from a block to an expiry that costs nothing.
    pub fn get_free_expiry_distance(&self) -> u64 {
        (self.get_default_expiry_distance() * 5 / 4).max(MAX_EXPIRY_DISTANCE)
    }

    /// Returns the greatest distance from a block to an expiry of format 2: a day.
    pub fn get_max_expiry_distance(&self) -> u64 {
        self.count_rounds(MAX_VALIDITY_MS).max(MAX_EXPIRY_DISTANCE)
    }

    /// Returns the least number of round intervals that cover `duration_ms`.
    pub fn count_rounds(&self, duration_ms: u64) -> u64 {
        duration_ms.div_ceil(self.round_interval_ms.max(1))
    }
}
