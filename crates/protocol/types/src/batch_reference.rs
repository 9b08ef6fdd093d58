//! The commitment to a batch, in block headers and in lanes.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::BatchId;

/// Names a batch. The weight lets a node enforce the block limit before it fetches anything.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(remote = "Self")]
pub struct BatchReference {
    /// Hash of the encoded batch.
    pub id: BatchId,
    /// Length of the encoded batch.
    pub size_bytes: u32,
    /// What the atomic groups of the batch weigh beyond their bytes; 0 before protocol version 4.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub surcharge: u32,
}

fn is_zero(value: &u32) -> bool {
    *value == 0
}

impl BatchReference {
    /// Returns what the batch counts toward `max_block_bytes`.
    pub fn get_weight(&self) -> u32 {
        self.size_bytes.saturating_add(self.surcharge)
    }

    /// Returns the reference as a block before protocol version 4 states it.
    #[must_use]
    pub fn remove_surcharge(self) -> Self {
        Self { surcharge: 0, ..self }
    }
}

/// The binary form has one integer for both numbers, so a surcharge of 0 adds no byte, and stored
/// blocks keep their encoding.
impl Serialize for BatchReference {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let sizes = u64::from(self.surcharge) << u32::BITS | u64::from(self.size_bytes);
        (self.id, sizes).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for BatchReference {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (id, sizes) = <(BatchId, u64)>::deserialize(deserializer)?;
        Ok(Self { id, size_bytes: sizes as u32, surcharge: (sizes >> u32::BITS) as u32 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn only_a_surcharge_changes_the_encoding_of_version_2() {
        let reference = BatchReference { id: BatchId([3; 32]), size_bytes: 70_000, surcharge: 192 };
        assert_eq!(encode(&reference.remove_surcharge()), encode(&(reference.id, 70_000_u32)));
        assert_eq!(decode(&encode(&reference)), Ok(reference));
    }
}
