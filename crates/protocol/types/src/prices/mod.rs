//! What a transaction uses, and the fee for it.

mod market;

use dervanta_crypto::Ed25519Signature;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::market::*;
use crate::{
    Amount, AtomicGroup, CollectionTerms, DrawId, DrawRule, DrawTerms, Height, MAX_EXPIRY_DISTANCE,
    MAX_PURCHASE_COUNT, MarketOperation, Operation, Parameters, Precondition, Prize,
    ProtocolVersion, TablePrize, TransactionBody, find_account_limit,
};

/// Neither price exceeds this multiple of its base.
pub const MAX_PRICE_MULTIPLIER: u32 = 1 << 16;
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
/// Size of an account's changed key and recovery key.
pub const KEY_STATE_BYTES: u64 = 128;
/// Size of a channel, for which its number 0 pays.
pub const CHANNEL_STATE_BYTES: u64 = 128;
/// A buyer's ticket count in a draw that limits it.
const BUYER_STATE_BYTES: u64 = 24;
const MAX_PURCHASE_STATE_BYTES: u64 = PURCHASE_STATE_BYTES + BUYER_STATE_BYTES;
const COLLECTION_STATE_BYTES: u64 = 256;
const DRAW_STATE_BYTES: u64 = 512;
const RULE_STATE_BYTES: u64 = 64;
/// A prize and its winner.
const PRIZE_STATE_BYTES: u64 = 24;

const DEFAULT_VALIDITY_MS: u64 = 60_000;
const MAX_VALIDITY_MS: u64 = 24 * 60 * 60 * 1000;

/// The prices of one block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Prices {
    /// Price of each started 128 bytes of a transaction: the fee of a trade or transfer.
    pub space_unit: Amount,
    /// Price of each byte of new state.
    pub state_byte: Amount,
}

impl Prices {
    /// Returns the fee of a transaction that is applied.
    pub fn compute_fee(&self, usage: &Usage) -> Amount {
        let new_bytes = usage.state_bytes + usage.ticket_bytes + usage.metered_bytes;
        let state_fee = self.state_byte.0.saturating_mul(new_bytes);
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
    /// Size of the signed transaction, with a surcharge for a group, item prizes and later settlement.
    pub size_bytes: u64,
    /// The result of [`TransactionBody::count_surcharged_prizes`], which `size_bytes` includes.
    pub prize_count: u64,
    /// Size of its entry in the replay set, or 0 if it expires within the free distance.
    pub replay_bytes: u64,
    /// Size of the records that it creates.
    pub state_bytes: u64,
    /// Size of the entries that its purchases add to ticket lists.
    pub ticket_bytes: u64,
    /// Upper bound on the size of its new holdings and listings, and of the items that its plays
    /// reserve. The ledger charges for their actual size after the last operation.
    pub metered_bytes: u64,
}

impl TransactionBody {
    /// Returns the bytes for which the transaction pays, and which it takes of a queue or a block.
    pub fn get_weight(&self) -> usize {
        self.get_signed_size() + self.get_surcharge()
    }

    pub(crate) fn get_surcharge(&self) -> usize {
        (self.get_group().map_or(0, measure_group) + self.get_market_surcharge()) as usize
    }

    /// Returns the number of item prizes after the first, if a block of `version` counts each like a
    /// further operation. They are no part of the weight, which batches state in every version.
    pub fn count_surcharged_prizes(&self, version: ProtocolVersion) -> u64 {
        if !version.surcharges_item_prizes() {
            return 0;
        }
        self.iter_operations().map(Operation::count_item_prizes).sum::<u64>().saturating_sub(1)
    }

    /// Returns what the transaction uses in the block with `version` and `height`. `ticket_bytes` is
    /// an upper bound, since [`Self::measure_ticket_bytes`] needs the draws.
    pub fn measure_usage(
        &self,
        parameters: &Parameters,
        version: ProtocolVersion,
        height: Height,
    ) -> Usage {
        let distance = self.expiry.0.saturating_sub(height.0);
        let is_long_lived = distance > parameters.get_free_expiry_distance();
        let new_channels = (self.get_preconditions().iter())
            .filter(|precondition| matches!(precondition, Precondition::Channel { number: 0, .. }));
        let operation_bytes: u64 = self.iter_operations().map(Operation::get_state_bytes).sum();
        // Only a new record has prizes, so a trade skips their count.
        let prize_count =
            if operation_bytes > 0 { self.count_surcharged_prizes(version) } else { 0 };
        Usage {
            size_bytes: self.get_weight() as u64 + SPACE_UNIT_BYTES * prize_count,
            prize_count,
            replay_bytes: if is_long_lived { REPLAY_STATE_BYTES } else { 0 },
            state_bytes: operation_bytes + CHANNEL_STATE_BYTES * new_channels.count() as u64,
            ticket_bytes: MAX_PURCHASE_STATE_BYTES
                * self.iter_operations().filter_map(Operation::get_purchase).count() as u64,
            metered_bytes: self.measure_metered_bytes(|_| None),
        }
    }

    /// Returns the size of the entries that the purchases add. `find_purchase_bytes` returns
    /// [`measure_purchase`] of a draw that is in the state before the transaction.
    pub fn measure_ticket_bytes(&self, find_purchase_bytes: impl Fn(DrawId) -> Option<u64>) -> u64 {
        let measure_new_draws = || {
            let draws = self.iter_operations().filter_map(Operation::get_draw_terms);
            draws.map(|(_, rules)| measure_purchase(rules)).fold(PURCHASE_STATE_BYTES, u64::max)
        };
        let entries = self.get_group_operations().iter();
        std::iter::once((&self.operation, 0))
            .chain(entries.map(|entry| (&entry.operation, entry.reference_mask)))
            .filter_map(|(operation, reference_mask)| {
                let (draw, _) = operation.get_purchase()?;
                let known_bytes = find_purchase_bytes(draw).filter(|_| reference_mask == 0);
                Some(known_bytes.unwrap_or_else(measure_new_draws))
            })
            .sum()
    }
}

/// Returns the bytes with which each further operation and signature costs a unit of space.
fn measure_group(group: &AtomicGroup) -> u64 {
    let cosigner_bytes = SPACE_UNIT_BYTES - size_of::<Ed25519Signature>() as u64;
    SPACE_UNIT_BYTES * group.operations.len() as u64 + cosigner_bytes * group.cosigners.len() as u64
}

impl Operation {
    /// Returns the number of items that the operation escrows for a draw or a table.
    fn count_item_prizes(&self) -> u64 {
        let count = match (self.get_draw_terms(), self.get_market_operation()) {
            (Some((terms, _)), _) => {
                terms.prizes.iter().filter(|prize| matches!(prize, Prize::Item(_))).count()
            }
            (_, Some(MarketOperation::CreateTable(terms))) => (terms.outcomes.iter())
                .filter(|outcome| matches!(outcome.prize, TablePrize::Item(_)))
                .count(),
            _ => 0,
        };
        count as u64
    }

    /// Returns the size of the records that the operation pays for.
    pub fn get_state_bytes(&self) -> u64 {
        match self {
            Self::CreateAccount { .. } => ACCOUNT_STATE_BYTES,
            // A recovery needs a recovery key, which has paid for the record.
            Self::ChangeKey { .. } | Self::SetRecoveryKey { .. } => KEY_STATE_BYTES,
            Self::MintItem { name } => ITEM_STATE_BYTES + name.len() as u64,
            Self::MintEditions { count, .. } => ITEM_STATE_BYTES * u64::from(*count),
            Self::CreateCollection(terms) => terms.get_record_bytes(),
            Self::CreateDraw(terms) => terms.get_record_bytes(&[]),
            Self::CreateDrawWithRules { terms, rules } => terms.get_record_bytes(rules),
            Self::Market(operation) => operation.measure_records().0,
            Self::Transfer { .. }
            | Self::TransferItem { .. }
            | Self::ListItem { .. }
            | Self::CancelListing { .. }
            | Self::BuyItem { .. }
            | Self::BuyTickets { .. }
            | Self::CancelDraw { .. }
            | Self::Bond(_)
            | Self::Exit { .. }
            | Self::Withdraw { .. }
            | Self::WithdrawIncome { .. }
            | Self::SubmitEvidence(_)
            | Self::BurnItem { .. }
            | Self::RecoverAccount { .. }
            | Self::BuyTicketsWithTotal { .. } => 0,
        }
    }
}

/// Returns the size in the state of one purchase in a draw with `rules`.
pub fn measure_purchase(rules: &[DrawRule]) -> u64 {
    find_account_limit(rules).map_or(PURCHASE_STATE_BYTES, |_| MAX_PURCHASE_STATE_BYTES)
}

impl CollectionTerms {
    /// Returns the size of the collection's record in the state.
    pub fn get_record_bytes(&self) -> u64 {
        COLLECTION_STATE_BYTES + (self.name.len() + self.metadata.uri.len()) as u64
    }
}

impl DrawTerms {
    /// Returns the size in the state of the record of a draw with `rules`.
    pub fn get_record_bytes(&self, rules: &[DrawRule]) -> u64 {
        let rule_sizes = rules.iter().map(|rule| match rule {
            DrawRule::Document(document) => RULE_STATE_BYTES + document.uri.len() as u64,
            _ => RULE_STATE_BYTES,
        });
        // The winner of such a prize may have no holding yet.
        let asset_prizes = self.prizes.iter().filter(|prize| matches!(prize, Prize::Asset { .. }));
        let prize_bytes = PRIZE_STATE_BYTES * self.count_prizes(rules) as u64
            + HOLDING_STATE_BYTES * asset_prizes.count() as u64;
        DRAW_STATE_BYTES + self.name.len() as u64 + prize_bytes + rule_sizes.sum::<u64>()
    }

    /// Returns the size of the longest ticket list of a draw with `rules`. Before protocol
    /// version 4, its deposit reserves that.
    pub fn get_reserved_bytes(&self, rules: &[DrawRule]) -> u64 {
        self.get_unused_bytes(rules, 0)
    }

    /// Returns the part of [`Self::get_reserved_bytes`] that `purchase_count` purchases leave unused.
    pub fn get_unused_bytes(&self, rules: &[DrawRule], purchase_count: u32) -> u64 {
        let unused_count = self.ticket_cap.min(MAX_PURCHASE_COUNT).saturating_sub(purchase_count);
        measure_purchase(rules) * u64::from(unused_count)
    }
}

impl Parameters {
    /// Returns the prices of an uncongested chain with a small state.
    pub fn get_base_prices(&self) -> Prices {
        Prices { space_unit: self.transaction_fee, state_byte: self.state_byte_price }
    }

    /// Returns the price of a byte in a state of `state_bytes`: the base, divided by the square of the
    /// free fraction and rounded down to a multiple of the base. `excluded_bytes` of `state_bytes`
    /// count toward neither the state nor its capacity.
    pub fn compute_state_price(&self, state_bytes: u64, excluded_bytes: u64) -> Amount {
        let [max_bytes, free_bytes] = [excluded_bytes, state_bytes]
            .map(|bytes| u128::from(self.max_state_bytes.saturating_sub(bytes)));
        let multiplier = max_bytes.pow(2).checked_div(free_bytes.pow(2)).unwrap_or(u128::MAX);
        let multiplier = multiplier.min(MAX_PRICE_MULTIPLIER.into()) as u64;
        Amount(self.state_byte_price.0.saturating_mul(multiplier))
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
