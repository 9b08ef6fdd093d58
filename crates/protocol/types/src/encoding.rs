//! The binary encoding: the postcard 1 wire format.
//!
//! A decoder may accept an over-long varint. That is harmless, because hashes and signatures always
//! cover a value's re-encoded form and never the bytes as received. The exception is a batch, which
//! is stored and passed on as the bytes that its producer hashed.

use std::fmt;
use std::marker::PhantomData;

use dervanta_crypto::{Hash, hash_parts};
use postcard::ser_flavors::Flavor;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// A type that is stored or sent by itself, after one byte that states the version of its format.
pub trait Versioned: Sized {
    /// The version that [`encode_versioned`] writes.
    const FORMAT_VERSION: u8;

    /// Decodes a `payload` whose `version` is not [`Self::FORMAT_VERSION`].
    fn decode_other_version(version: u8, _payload: &[u8]) -> Result<Self, DecodeError> {
        Err(DecodeError::UnsupportedVersion { actual: version, expected: Self::FORMAT_VERSION })
    }
}

/// Reason that bytes are not the encoding of a value.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input has no version byte.
    #[error("input is empty")]
    Empty,
    /// The input was written by another release.
    #[error("format version {actual} is not supported; expected {expected}")]
    UnsupportedVersion {
        /// The first byte of the input.
        actual: u8,
        /// The version that this release writes.
        expected: u8,
    },
    /// The input is truncated or holds an invalid field.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// The input continues after the value.
    #[error("{0} bytes follow the end of the value")]
    TrailingBytes(usize),
    /// Bytes that are hashed as they are differ from the encoding of their value.
    #[error("an integer is longer than its shortest encoding")]
    NonCanonical,
}

/// Appends the encoding of `value` to `buffer`.
pub fn append_encoding<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer))
        .expect("every protocol type has a postcard encoding");
}

/// Performs [`append_encoding`] for an unsigned integer of more than 8 bits, in less time.
///
/// Below 2^56 no branch depends on the length, which a processor cannot predict for IDs or balances.
#[inline(always)]
pub fn append_varint(value: u64, buffer: &mut Vec<u8>) {
    // Each step halves the groups of bits and moves them apart, until each byte has 7.
    let mut bits = (value & 0x0fff_ffff) | (value & 0x00ff_ffff_f000_0000) << 4;
    bits = (bits & 0x0000_3fff_0000_3fff) | (bits & 0x0fff_c000_0fff_c000) << 2;
    bits = (bits & 0x007f_007f_007f_007f) | (bits & 0x3f80_3f80_3f80_3f80) << 1;
    if let high_byte @ 1.. = (value >> 56) as u8 {
        // Bit 63 is both the continuation bit of the ninth byte and the value of the tenth.
        let end = buffer.len() + 9 + usize::from(high_byte >> 7);
        buffer.extend_from_slice(&(bits | 0x8080_8080_8080_8080).to_le_bytes());
        buffer.extend_from_slice(&[high_byte, 1]);
        return buffer.truncate(end);
    }
    let last_index = (bits | 1).ilog2() as usize / 8;
    let continuation_bits = 0x8080_8080_8080_8080 & !(u64::MAX << (8 * last_index));
    let end = buffer.len() + last_index + 1;
    buffer.extend_from_slice(&(bits | continuation_bits).to_le_bytes());
    buffer.truncate(end);
}

/// Postcard's own appending output calls `memmove` for each byte and each varint.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // A varint has at most 10 bytes, and a loop copies those faster than a call does.
        if let Ok(word) = <&[u8; 8]>::try_from(bytes) {
            self.0.extend_from_slice(word);
        } else if bytes.len() <= 10 {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most values are Merkle leaves or transactions, which then need one allocation.
    let mut buffer = Vec::with_capacity(128);
    append_encoding(value, &mut buffer);
    buffer
}

/// Returns the length of the encoding of `value`, without allocating.
pub fn get_encoded_size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every protocol type has a postcard encoding")
}

/// Decodes one value that spans all of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Decodes the value at the start of `bytes`, and ignores the rest.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?.0)
}

/// Returns [`Versioned::FORMAT_VERSION`] followed by the encoding of `value`.
pub fn encode_versioned<T: Versioned + Serialize>(value: &T) -> Vec<u8> {
    encode_with_version(T::FORMAT_VERSION, value)
}

/// Decodes the output of [`encode_versioned`], or another format that `T` supports.
pub fn decode_versioned<T: Versioned + DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match decode_with_version(T::FORMAT_VERSION, bytes) {
        Err(DecodeError::UnsupportedVersion { actual, .. }) => {
            T::decode_other_version(actual, &bytes[1..])
        }
        result => result,
    }
}

/// Returns `version` followed by the encoding of `value`.
pub fn encode_with_version<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    let mut buffer = vec![version];
    append_encoding(value, &mut buffer);
    buffer
}

/// Decodes the output of [`encode_with_version`] for the same `version`.
pub fn decode_with_version<T: DeserializeOwned>(
    version: u8,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Empty),
        Some((&actual, payload)) if actual == version => decode(payload),
        Some((&actual, _)) => Err(DecodeError::UnsupportedVersion { actual, expected: version }),
    }
}

/// Returns the hash of the encoding of `value` in `domain`.
pub fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> Hash {
    hash_parts(domain, &[&encode(value)])
}

/// Deserializes a list, and fails at the first element beyond `MAX_LENGTH`.
///
/// A list needs this if its smallest element is much larger in memory than in its encoding.
pub fn deserialize_bounded_list<'de, const MAX_LENGTH: usize, D, T>(
    deserializer: D,
) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    deserializer.deserialize_seq(BoundedListVisitor::<MAX_LENGTH, T>(PhantomData))
}

struct BoundedListVisitor<const MAX_LENGTH: usize, T>(PhantomData<T>);

impl<'de, const MAX_LENGTH: usize, T: Deserialize<'de>> Visitor<'de>
    for BoundedListVisitor<MAX_LENGTH, T>
{
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a list of at most {MAX_LENGTH} elements")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut elements = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(MAX_LENGTH));
        while let Some(element) = sequence.next_element()? {
            if elements.len() == MAX_LENGTH {
                return Err(Error::invalid_length(MAX_LENGTH + 1, &self));
            }
            elements.push(element);
        }
        Ok(elements)
    }
}

/// Serde adapter for `Vec<u8>`: lowercase hex in text formats, a byte string in binary formats.
pub mod serde_bytes {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    /// Serializes `bytes`.
    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&hex::encode(bytes))
        } else {
            serializer.serialize_bytes(bytes)
        }
    }

    /// Deserializes a byte string.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        if deserializer.is_human_readable() {
            hex::decode(String::deserialize(deserializer)?).map_err(Error::custom)
        } else {
            <&[u8]>::deserialize(deserializer).map(<[u8]>::to_vec)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn append_varint_matches_postcard_at_every_length() {
        for shift in 0..u64::BITS {
            for value in [0, 1 << shift, u64::MAX >> shift, 0x9e37_79b9_7f4a_7c15 >> shift] {
                let mut buffer = vec![7];
                append_varint(value, &mut buffer);
                assert_eq!(buffer, encode(&(7_u8, value)));
            }
        }
    }
}
