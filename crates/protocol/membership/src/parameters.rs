//! Limits on the protocol constants of a chain.

use std::ops::RangeInclusive;

use dervanta_types::{ExtensionParameter, MAX_BATCH_BYTES, Parameters, ValidatorId};

/// No exit, ejection or slashing takes the validator set below this size.
pub const MIN_VALIDATOR_COUNT: usize = 4;
/// Maximum number of validators that are in the set or wait to join it.
pub const MAX_VALIDATOR_COUNT: u32 = 65_536;
/// Maximum number of validators in the state. Each stays for at least two evidence periods, so by
/// default a registry that is always full uses up the IDs in 103 years.
pub const MAX_REGISTRY_COUNT: u32 = 400_000;
/// The IDs from this one name peers that are not registered.
pub(crate) const VALIDATOR_ID_LIMIT: ValidatorId = ValidatorId(1 << 30);
/// Maximum `group_size`. A dealing of this size, 82 KB, fits in one batch.
pub const MAX_GROUP_SIZE: u16 = 1024;
/// Maximum `group_count`.
pub const MAX_GROUP_COUNT: u32 = 16_384;
/// Number of dealers in a group of at least this size.
pub const MAX_DEALER_COUNT: u16 = 128;

/// With these two bounds, sums of heights and multiples of delays cannot overflow 64 bits.
const MAX_DURATION_MS: u64 = 3_600_000;
const MAX_HEIGHT_SPAN: u64 = u32::MAX as u64;

/// A parameter is outside its permitted range.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{field} is {value}; expected {} to {}", range.start(), range.end())]
pub struct RangeError {
    /// Name of the parameter.
    pub field: &'static str,
    /// The rejected value.
    pub value: u64,
    /// The permitted values.
    pub range: RangeInclusive<u64>,
}

pub(crate) fn check_range(
    field: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<(), RangeError> {
    if range.contains(&value) { Ok(()) } else { Err(RangeError { field, value, range }) }
}

/// Maximum of `max_block_bytes`. A block with its header and certificate must fit the transport's
/// largest message, 24 MiB.
pub const MAX_BLOCK_BYTES: u64 = 20 * 1024 * 1024;

/// Checks that each field of `parameters` is within its range.
pub fn validate_parameters(parameters: &Parameters) -> Result<(), RangeError> {
    let block_sizes = MAX_BATCH_BYTES as u64..=MAX_BLOCK_BYTES;
    check_range("round_interval_ms", parameters.round_interval_ms, 1..=MAX_DURATION_MS)?;
    check_range("network_delay_ms", parameters.network_delay_ms, 1..=MAX_DURATION_MS)?;
    check_range("max_block_bytes", parameters.max_block_bytes.into(), block_sizes.clone())?;
    check_range("max_key_setup_bytes", parameters.max_key_setup_bytes.into(), block_sizes)?;
    check_range("group_size", parameters.group_size.into(), 1..=MAX_GROUP_SIZE.into())?;
    check_range("group_count", parameters.group_count.into(), 1..=MAX_GROUP_COUNT.into())?;
    check_range("epoch_length", parameters.epoch_length, 1..=MAX_HEIGHT_SPAN)?;
    check_range("group_lifetime", parameters.group_lifetime, 1..=MAX_HEIGHT_SPAN)?;
    check_range("activation_delay", parameters.activation_delay, 0..=MAX_HEIGHT_SPAN)?;
    check_range("bond", parameters.bond.0, 0..=u64::MAX / u64::from(MAX_VALIDATOR_COUNT))?;
    check_range("evidence_period", parameters.evidence_period, 1..=MAX_HEIGHT_SPAN)?;
    check_range("upgrade_notice_period", parameters.upgrade_notice_period, 1..=MAX_HEIGHT_SPAN)?;
    check_range("ejection_timeout", parameters.ejection_timeout, 2..=MAX_HEIGHT_SPAN)?;
    for parameter in ExtensionParameter::ALL {
        if let Some(value) = parameters.extension.get_value(parameter) {
            check_range(parameter.name, value, parameter.range.clone())?;
        }
    }
    check_range("dkg_phase_length", parameters.dkg_phase_length, 1..=MAX_HEIGHT_SPAN)
}
