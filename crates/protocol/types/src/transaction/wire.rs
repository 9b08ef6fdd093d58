//! The encoding of transactions and entries.
//!
//! Both are a variant index followed by the body and its signatures. A transaction has the index of
//! its format. An entry has index 0 for format 1, 1 for a validator transaction, and 2 for format 2.

use std::fmt;

use dervanta_crypto::Ed25519Signature;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{FORMAT_2_INDEX, Operation, Transaction, TransactionBody, TransactionExtension};
use crate::encoding::{DecodeError, decode, deserialize_bounded_list};
use crate::{AccountId, Amount, Entry, Height, ValidatorTransaction};

impl Transaction {
    /// Decodes a transaction of either format, and names any other in its error.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match *bytes.first().ok_or(DecodeError::Empty)? {
            1 | 2 => decode(bytes),
            actual => Err(DecodeError::UnsupportedVersion { actual, expected: 2 }),
        }
    }
}

impl Serialize for TransactionBody {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { sender, expiry, salt, max_fee, operation, extensions } = self;
        match max_fee {
            None => (sender, expiry, salt, operation).serialize(serializer),
            Some(fee) => (sender, expiry, salt, fee, operation, extensions).serialize(serializer),
        }
    }
}

/// A body and its signatures, whose number the body determines.
struct SignedBody<'a>(&'a Transaction);

impl SignedBody<'_> {
    fn serialize_variant<S: Serializer>(
        &self,
        format_1_index: u32,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let (index, variant) = match self.0.body.max_fee {
            None => (format_1_index, "Format1"),
            Some(_) => (FORMAT_2_INDEX.into(), "Format2"),
        };
        serializer.serialize_newtype_variant("Transaction", index, variant, self)
    }
}

impl Serialize for SignedBody<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Transaction { body, signature, cosignatures } = self.0;
        let mut fields = serializer.serialize_tuple(2 + cosignatures.len())?;
        fields.serialize_element(body)?;
        fields.serialize_element(signature)?;
        cosignatures.iter().try_for_each(|signature| fields.serialize_element(signature))?;
        fields.end()
    }
}

impl Serialize for Transaction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        SignedBody(self).serialize_variant(1, serializer)
    }
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Account(transaction) => SignedBody(transaction).serialize_variant(0, serializer),
            Self::Validator(transaction) => {
                serializer.serialize_newtype_variant("Entry", 1, "Validator", transaction)
            }
        }
    }
}

fn deserialize_format_1<'de, D: Deserializer<'de>>(input: D) -> Result<Transaction, D::Error> {
    let ((sender, expiry, salt, operation), signature): ((_, _, u32, _), _) =
        Deserialize::deserialize(input)?;
    let (salt, extensions) = (salt.into(), Vec::new());
    let body = TransactionBody { sender, expiry, salt, max_fee: None, operation, extensions };
    Ok(Transaction::new(body, signature))
}

fn deserialize_format_2<'de, D: Deserializer<'de>>(input: D) -> Result<Transaction, D::Error> {
    // The length is only an upper bound: a tuple's encoding does not state it.
    input.deserialize_tuple(usize::MAX, Format2Visitor)
}

#[derive(Deserialize)]
struct Format2Body(
    AccountId,
    Height,
    u64,
    Amount,
    Operation,
    #[serde(
        deserialize_with = "deserialize_bounded_list::<{ TransactionExtension::COUNT }, _, _>"
    )]
    Vec<TransactionExtension>,
);

struct Format2Visitor;

impl<'de> Visitor<'de> for Format2Visitor {
    type Value = Transaction;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a transaction body and one signature for each signer")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Transaction, A::Error> {
        let Format2Body(sender, expiry, salt, max_fee, operation, extensions) =
            fields.next_element()?.ok_or_else(|| Error::missing_field("body"))?;
        let max_fee = Some(max_fee);
        let body = TransactionBody { sender, expiry, salt, max_fee, operation, extensions };
        let mut read_signature = || -> Result<Ed25519Signature, A::Error> {
            fields.next_element()?.ok_or_else(|| Error::missing_field("signature"))
        };
        let signature = read_signature()?;
        let cosignatures = body.get_cosigners().iter().map(|_| read_signature());
        Ok(Transaction { signature, cosignatures: cosignatures.collect::<Result<_, _>>()?, body })
    }
}

#[derive(Deserialize)]
enum UnusedIndex {}

#[derive(Deserialize)]
enum TransactionVariant {
    Unused(UnusedIndex),
    Format1(#[serde(deserialize_with = "deserialize_format_1")] Transaction),
    Format2(#[serde(deserialize_with = "deserialize_format_2")] Transaction),
}

impl<'de> Deserialize<'de> for Transaction {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (TransactionVariant::Format1(transaction) | TransactionVariant::Format2(transaction)) =
            TransactionVariant::deserialize(deserializer)?;
        Ok(transaction)
    }
}

#[derive(Deserialize)]
enum EntryVariant {
    Format1(#[serde(deserialize_with = "deserialize_format_1")] Transaction),
    Validator(Box<ValidatorTransaction>),
    Format2(#[serde(deserialize_with = "deserialize_format_2")] Transaction),
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match EntryVariant::deserialize(deserializer)? {
            EntryVariant::Format1(transaction) | EntryVariant::Format2(transaction) => {
                Self::Account(transaction)
            }
            EntryVariant::Validator(transaction) => Self::Validator(transaction),
        })
    }
}
