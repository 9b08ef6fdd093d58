//! Versions for which nobody can sign in advance.

use dervanta_crypto::Hash;
use dervanta_types::encoding::hash_value;
use dervanta_types::{AccountId, ItemId, RecordVersion};

/// The randomness of the executing block.
#[derive(Clone, Copy)]
pub(crate) struct VersionSeed(pub Hash);

impl VersionSeed {
    pub fn derive_item_version(self, item: ItemId, old_version: RecordVersion) -> RecordVersion {
        self.derive_version("dervanta/item-version", item.0, old_version)
    }

    pub fn derive_recovery_version(
        self,
        account: AccountId,
        old_version: RecordVersion,
    ) -> RecordVersion {
        self.derive_version("dervanta/recovery-version", account.0.into(), old_version)
    }

    pub fn derive_grant_version(
        self,
        account: AccountId,
        old_version: RecordVersion,
    ) -> RecordVersion {
        self.derive_version("dervanta/grant-version", account.0.into(), old_version)
    }

    fn derive_version(self, domain: &str, id: u64, old_version: RecordVersion) -> RecordVersion {
        RecordVersion::from_hash(&hash_value(domain, &(self.0, id, old_version)).0)
    }
}
