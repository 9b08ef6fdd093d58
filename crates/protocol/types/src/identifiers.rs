//! Newtypes for heights, indices, hashes and amounts.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use dervanta_crypto::define_byte_array;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
        $(#[$attribute])*
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

macro_rules! define_index {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        define_integer!($(#[$attribute])* #[derive(Serialize, Deserialize)] $name, $integer);

        impl $name {
            /// Returns the value as an index into a list.
            pub fn to_index(self) -> usize {
                self.0 as usize
            }

            /// Returns the following value, saturating at the maximum.
            pub fn get_next(self) -> Self {
                Self(self.0.saturating_add(1))
            }

            /// Returns the preceding value, or `None` for zero.
            pub fn get_previous(self) -> Option<Self> {
                self.0.checked_sub(1).map(Self)
            }
        }
    };
}

/// Defines a 64-bit integer that is a decimal string in JSON.
macro_rules! define_wide_integer {
    ($(#[$attribute:meta])* $name:ident) => {
        define_integer!(
            $(#[$attribute])*
            #[schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$")]
            $name, u64
        );

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_u64(self.0)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(Error::custom)
                } else {
                    u64::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_index!(
    /// Position of a block in the chain. Genesis has height 0.
    Height, u64
);
define_index!(
    /// Attempt to finalize a height, from 0.
    View, u32
);
define_index!(
    /// Index of an account, in order of creation.
    AccountId, u32
);
define_index!(
    /// Index of an item, in order of minting.
    ItemId, u64
);
define_index!(
    /// Index of a draw, in order of creation.
    DrawId, u64
);
define_index!(
    /// Index of a collection, in order of creation.
    CollectionId, u64
);
define_index!(
    /// An asset. The coin is 0, and the others count from 1 in order of creation.
    AssetId, u32
);
define_index!(
    /// Index of a prize table, in order of creation.
    TableId, u64
);
define_index!(
    /// Index of an offer, in order of creation.
    OfferId, u64
);
define_index!(
    /// Index of a grant, in order of creation. It is below 2^31.
    GrantId, u32
);
define_index!(
    /// Index of a validator, in order of registration. It never changes, unlike the validator's
    /// position in an epoch's set.
    ValidatorId, u32
);
define_index!(
    /// Index of a threshold group, in order of creation.
    GroupId, u32
);
define_index!(
    /// Index of one of an account's channels.
    ChannelId, u32
);
define_wide_integer!(
    /// A number of coins, or of units of the asset that its record names. JSON holds it as a decimal
    /// string, since it can exceed 2^53.
    Amount
);
define_wide_integer!(
    /// The version of a record, which only equality compares. JSON holds it as a decimal string.
    RecordVersion
);

impl RecordVersion {
    /// Returns the little-endian value of the first 8 bytes of `hash`.
    pub fn from_hash(hash: &[u8; 32]) -> Self {
        Self(u64::from_le_bytes(hash.as_chunks().0[0]))
    }
}

define_byte_array!(
    /// Hash of the genesis header.
    ChainId,
    32
);
define_byte_array!(
    /// Hash of a block header.
    BlockId,
    32
);
define_byte_array!(
    /// Hash of a batch.
    BatchId,
    32
);
define_byte_array!(
    /// Hash of the chain ID and a transaction's body. It does not cover the signature.
    TransactionId,
    32
);
