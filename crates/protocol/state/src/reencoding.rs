//! Converts between types of two protocol versions that have the same encoding.

/// Converts `value` to a type of version 2 that has the same encoding.
pub(crate) fn reencode_value<T: serde::de::DeserializeOwned>(value: &impl serde::Serialize) -> T {
    use dervanta_types::encoding::{decode, encode};
    decode(&encode(value)).expect("version 2 decodes the encoding of version 1")
}
