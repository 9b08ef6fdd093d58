//! Keys and signatures in their encoded form.
//!
//! These types hold bytes that may not be valid curve points. Decoding a message is therefore
//! cheap, and a duplicate can be dropped before any curve arithmetic.

/// Reason that a hex string is not a valid fixed-length byte array.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {expected_digit_count} hex digits: {cause}")]
pub struct ParseBytesError {
    expected_digit_count: usize,
    cause: String,
}

/// Serde adapter for `[u8; N]`: lowercase hex in text formats, raw bytes in postcard.
///
/// Serde has no byte array without a length, and a tuple of bytes takes a call and a bounds check for
/// each. Postcard stores an `f64` as its eight bytes, so the array passes through serde as those. No
/// arithmetic touches them, which preserves every bit pattern.
pub mod serde_array {
    use std::fmt;

    use serde::de::{Error, SeqAccess, Visitor};
    use serde::ser::SerializeTuple;
    use serde::{Deserializer, Serializer};

    use super::ParseBytesError;

    /// Parses exactly `2 * N` hex digits in either letter case.
    pub fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], ParseBytesError> {
        let mut bytes = [0; N];
        hex::decode_to_slice(text, &mut bytes).map_err(|error| ParseBytesError {
            expected_digit_count: 2 * N,
            cause: error.to_string(),
        })?;
        Ok(bytes)
    }

    /// Formats `bytes` as lowercase hex.
    pub fn format_hex(bytes: &[u8]) -> String {
        const_hex::encode(bytes)
    }

    /// Serializes `bytes` without a length prefix.
    pub fn serialize<S: Serializer, const N: usize>(
        bytes: &[u8; N],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.serialize_str(&format_hex(bytes));
        }
        let (words, last_bytes) = bytes.as_chunks();
        let mut tuple = serializer.serialize_tuple(count_elements(N))?;
        words.iter().try_for_each(|&word| tuple.serialize_element(&f64::from_le_bytes(word)))?;
        last_bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }

    /// Deserializes exactly `N` bytes.
    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(
        deserializer: D,
    ) -> Result<[u8; N], D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_str(ArrayVisitor)
        } else {
            deserializer.deserialize_tuple(count_elements(N), ArrayVisitor)
        }
    }

    /// Returns the number of words and last bytes in an array of `length`.
    const fn count_elements(length: usize) -> usize {
        length / size_of::<f64>() + length % size_of::<f64>()
    }

    struct ArrayVisitor<const N: usize>;

    impl<'de, const N: usize> Visitor<'de> for ArrayVisitor<N> {
        type Value = [u8; N];

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(formatter, "{N} bytes as {} hex digits", 2 * N)
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
            parse_hex(text).map_err(E::custom)
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self::Value, A::Error> {
            let mut bytes = [0; N];
            let (words, last_bytes) = bytes.as_chunks_mut();
            let create_error = || Error::custom(format_args!("expected {N} bytes"));
            for word in words {
                *word = sequence.next_element::<f64>()?.ok_or_else(create_error)?.to_le_bytes();
            }
            for byte in last_bytes {
                *byte = sequence.next_element()?.ok_or_else(create_error)?;
            }
            Ok(bytes)
        }
    }
}

/// Defines a newtype over `[u8; LENGTH]` that prints, parses and serializes as hex.
#[macro_export]
macro_rules! define_byte_array {
    ($(#[doc = $doc:literal])* $name:ident, $length:expr) => {
        $(#[doc = $doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl ::serde::Serialize for $name {
            fn serialize<S: ::serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::serde_array::serialize(&self.0, serializer)
            }
        }

        impl<'de> ::serde::Deserialize<'de> for $name {
            fn deserialize<D: ::serde::Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
                $crate::serde_array::deserialize(source).map(Self)
            }
        }

        impl $crate::schema::PartialSchema for $name {
            fn schema() -> $crate::schema::JsonSchema {
                $crate::schema::build_hex_schema(concat!($($doc),*), $length)
            }
        }

        impl $crate::schema::ToSchema for $name {}

        impl ::std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                formatter.write_str(&$crate::serde_array::format_hex(&self.0))
            }
        }

        impl ::std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                ::std::fmt::Display::fmt(self, formatter)
            }
        }

        impl ::std::str::FromStr for $name {
            type Err = $crate::ParseBytesError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::serde_array::parse_hex(text).map(Self)
            }
        }
    };
}

define_byte_array!(
    /// An Ed25519 verification key.
    Ed25519PublicKey,
    32
);
define_byte_array!(
    /// An Ed25519 signature.
    Ed25519Signature,
    64
);
define_byte_array!(
    /// A compressed BLS12-381 G2 point: a vote key, a group key or a polynomial coefficient.
    BlsPublicKey,
    96
);
define_byte_array!(
    /// A compressed BLS12-381 G1 point: a signature, an aggregate or a signature share.
    BlsSignature,
    48
);
