//! The sequence number of a transaction in a block of version 2 or 3.

use dervanta_types::{Height, MAX_EXPIRY_DISTANCE, Operation, ProtocolVersion, TransactionBody};

/// Number of sequence numbers for the listings that are signed at one final height.
const SEQUENCES_PER_HEIGHT: u64 = 1 << 20;
/// A cancellation's number from this value states, by its excess, the highest number of a listing
/// that it removes. Protocol version 2 takes any such number for the highest.
const CANCELLATION_SEQUENCE_BASE: u64 = 1 << 52;

/// Without the extension, `body` counts as signed at the lowest height that accepts its expiry.
pub(crate) fn get_sequence(body: &TransactionBody) -> u64 {
    body.get_explicit_sequence().unwrap_or(body.expiry.0.saturating_mul(SEQUENCES_PER_HEIGHT))
}

/// Returns the least sequence number of a listing whose signer knows the final `height`.
pub(crate) fn get_first_listing_sequence(height: Height) -> u64 {
    height.0.saturating_add(1 + MAX_EXPIRY_DISTANCE).saturating_mul(SEQUENCES_PER_HEIGHT)
}

/// Returns the final height that the signer of `sequence` claims to know.
pub(crate) fn get_signing_height(sequence: u64) -> Height {
    Height(sequence.saturating_sub(get_first_listing_sequence(Height(0))) / SEQUENCES_PER_HEIGHT)
}

/// Returns whether a cancellation with `sequence` states that it was signed before the item's
/// current listing, which has `listing_sequence`.
pub(crate) fn is_cancellation_superseded(sequence: u64, listing_sequence: u64) -> bool {
    sequence.checked_sub(CANCELLATION_SEQUENCE_BASE).is_some_and(|bound| bound < listing_sequence)
}

/// Returns whether the sequence number of a transaction with `operation` must state a final height.
pub(crate) fn needs_signing_height(operation: &Operation) -> bool {
    use Operation::*;

    matches!(operation, ListItem { .. } | RecoverAccount { .. } | SetRecoveryKey { .. })
}

/// Returns whether the expiry orders a listing of `body` in the block at `height`, and is too far
/// for its item to store the sequence number.
pub(crate) fn exceeds_sequence_validity(
    body: &TransactionBody,
    version: ProtocolVersion,
    height: Height,
) -> bool {
    use Operation::*;

    !version.has_record_versions()
        && body.expiry.0.saturating_sub(height.0) > MAX_EXPIRY_DISTANCE
        && body.get_explicit_sequence().is_none()
        && body
            .iter_operations()
            .any(|operation| matches!(operation, ListItem { .. } | CancelListing { .. }))
}
