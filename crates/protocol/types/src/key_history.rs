//! What the state remembers of an account's keys, so that no delayed transaction undoes a change.

use dervanta_crypto::{Ed25519PublicKey, define_byte_array};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Height, RecordVersion};

/// A recovery pays for no state and works in a full one, so the record has a fixed bound.
const MAX_REPLACED_KEY_COUNT: usize = 16;

define_byte_array!(
    /// The first bytes of a key. A collision only makes an account choose another key.
    KeyPrefix,
    8
);

/// The history of one account's keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyHistory {
    /// The version that a `RecoverAccount` or `SetRecoveryKey` must state, and that each replaces.
    pub recovery_version: RecordVersion,
    /// The last 16 replaced keys, oldest first.
    pub replaced_keys: Vec<ReplacedKey>,
}

/// A key that an account has replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplacedKey {
    /// The first bytes of the key.
    pub key_prefix: KeyPrefix,
    /// Last height at which a transaction that the key signed can execute.
    pub last_height: Height,
}

impl KeyHistory {
    /// Returns whether a signature from before a replacement of `key` can be valid at `height`.
    pub fn has_replaced_key(&self, key: Ed25519PublicKey, height: Height) -> bool {
        (self.replaced_keys.iter())
            .any(|entry| key.0.starts_with(&entry.key_prefix.0) && height <= entry.last_height)
    }

    /// Records that `key` is replaced, and that its signatures expire by `last_height`.
    pub fn add_replaced_key(&mut self, key: Ed25519PublicKey, last_height: Height) {
        if self.replaced_keys.len() >= MAX_REPLACED_KEY_COUNT {
            self.replaced_keys.remove(0);
        }
        let key_prefix = KeyPrefix(key.0.as_chunks().0[0]);
        self.replaced_keys.push(ReplacedKey { key_prefix, last_height });
    }
}
