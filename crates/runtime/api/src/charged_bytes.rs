//! Bytes that count toward a budget until their last reference is dropped.

use axum::body::Bytes;

use crate::limits::UNCHARGED_BYTES;
use crate::quota::{Connection, QuotaError, Resource};

struct ChargedBytes<P> {
    bytes: Bytes,
    _permit: P,
}

impl<P> AsRef<[u8]> for ChargedBytes<P> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Charges `bytes` to the calling client.
pub(crate) fn charge_bytes(bytes: Bytes, resource: Resource) -> Result<Bytes, QuotaError> {
    let charged_bytes = bytes.len().saturating_sub(UNCHARGED_BYTES);
    let permit = Connection::get_current().reserve_units(resource, charged_bytes)?;
    Ok(attach_permit(bytes, permit))
}

/// Returns `bytes`, whose last reference then drops `permit`.
pub(crate) fn attach_permit(bytes: Bytes, permit: impl Send + 'static) -> Bytes {
    Bytes::from_owner(ChargedBytes { bytes, _permit: permit })
}
