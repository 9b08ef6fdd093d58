//! What the state remembers of an account's keys, so that no delayed transaction undoes a change.

use dervanta_crypto::{Ed25519PublicKey, define_byte_array};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Failure, Height, RecordVersion};

/// Maximum number of unexpired keys that `ChangeKey` has replaced since the last recovery.
pub const MAX_KEY_CHANGE_COUNT: usize = 32;
/// Maximum number of unexpired keys that `RecoverAccount` has replaced.
pub const MAX_RECOVERY_COUNT: usize = 16;
/// Number of entries that protocol version 3 retains.
const VERSION_3_ENTRY_COUNT: usize = 16;
/// The `key_prefix` of the entry that follows a key which a recovery has replaced.
const RECOVERY_MARKER: KeyPrefix = KeyPrefix([0; 8]);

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
    /// The replaced keys, oldest first. An entry with a `key_prefix` of zeros marks a recovery.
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

impl ReplacedKey {
    /// Returns the entry of `key`, whose signatures expire by `last_height`.
    pub fn new(key: Ed25519PublicKey, last_height: Height) -> Self {
        Self { key_prefix: KeyPrefix(key.0.as_chunks().0[0]), last_height }
    }
}

/// The key that authorizes the replacement of an account's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyAuthority {
    /// The account's key signs a `ChangeKey`.
    AccountKey,
    /// The recovery key signs a `RecoverAccount`.
    RecoveryKey,
}

impl KeyHistory {
    /// Returns whether a signature from before a replacement of `key` can be valid at `height`.
    pub fn has_replaced_key(&self, key: Ed25519PublicKey, height: Height) -> bool {
        (self.replaced_keys.iter())
            .any(|entry| key.0.starts_with(&entry.key_prefix.0) && height <= entry.last_height)
    }

    /// Appends `entry` at `height`, and removes only the entries that have expired.
    ///
    /// Each `authority` has its own limit, and a recovery resets that of the account's key. A thief
    /// of that key thus uses up neither the recoveries nor the changes that follow one.
    pub fn add_replaced_key(
        &mut self,
        entry: ReplacedKey,
        authority: KeyAuthority,
        height: Height,
    ) -> Result<(), Failure> {
        let is_unexpired = |entry: &ReplacedKey| height <= entry.last_height;
        let is_marker = |entry: &&ReplacedKey| entry.key_prefix == RECOVERY_MARKER;
        let entries = self.replaced_keys.iter().filter(|entry| is_unexpired(entry));
        let is_at_limit = match authority {
            KeyAuthority::AccountKey => {
                entries.rev().take_while(|entry| !is_marker(entry)).count() >= MAX_KEY_CHANGE_COUNT
            }
            KeyAuthority::RecoveryKey => entries.filter(is_marker).count() >= MAX_RECOVERY_COUNT,
        };
        if is_at_limit {
            return Err(Failure::KeyChangeLimitExceeded);
        }
        self.replaced_keys.retain(is_unexpired);
        self.replaced_keys.push(entry);
        if authority == KeyAuthority::RecoveryKey {
            self.replaced_keys.push(ReplacedKey { key_prefix: RECOVERY_MARKER, ..entry });
        }
        Ok(())
    }

    /// Appends `entry` in a block of protocol version 3, which evicts even an unexpired entry.
    pub fn add_version_3_key(&mut self, entry: ReplacedKey) {
        if self.replaced_keys.len() >= VERSION_3_ENTRY_COUNT {
            self.replaced_keys.remove(0);
        }
        self.replaced_keys.push(entry);
    }
}
