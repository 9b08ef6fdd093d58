//! Preconditions, versions and channels, written from their specification.

use dervanta_types::Failure::*;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use super::model::Model;
use super::operations::{read_version, require};

impl Model {
    /// Returns the version or the channel number that a precondition with `key` must state now.
    pub fn read_precondition_value(&self, key: PreconditionKey) -> Result<u64, Failure> {
        match key {
            PreconditionKey::Channel(account, channel) => {
                Ok(self.channels.get(&(account, channel)).copied().unwrap_or(0))
            }
            PreconditionKey::Item(id) => Ok(self.get_live_item(id)?.version.0),
            PreconditionKey::Recovery(id) => {
                self.accounts.get_record(id.to_index()).ok_or(UnknownAccount)?;
                Ok(self.key_histories.get(&id).map_or(0, |history| history.recovery_version))
            }
        }
    }

    pub(super) fn check_preconditions(&self, body: &TransactionBody) -> Result<(), Failure> {
        for precondition in body.get_preconditions() {
            let value = self.read_precondition_value(precondition.get_key())?;
            match precondition {
                Precondition::Channel { number, .. } => {
                    require(*number >= value, ChannelNumberUsed)?;
                    require(*number <= value, ChannelNumberEarly)?;
                }
                Precondition::Item { versions, .. } => {
                    require(versions.iter().any(|version| version.0 == value), VersionConflict)?;
                }
                Precondition::Recovery { version, .. } => {
                    require(version.0 == value, VersionConflict)?
                }
            }
        }
        let is_complete = body.find_missing_precondition().is_none()
            && (body.list_unversioned_items().into_iter())
                .filter_map(|id| self.items.get_record(id.to_index()))
                .all(|item| item.version.0 == 0 || item.owner != Owner::Account(body.sender));
        require(self.version < 4 || is_complete, PreconditionRequired)
    }

    pub(super) fn advance_channels(&mut self, body: &TransactionBody) {
        for precondition in body.get_preconditions() {
            if let Precondition::Channel { account, channel, number } = *precondition {
                self.channels.insert((account, channel), number + 1);
            }
        }
        self.state_bytes += measure_new_channels(body);
    }

    /// Returns the version that follows `old_version` for the record `id`, in the current block.
    pub(super) fn derive_version(&self, domain: &str, id: u64, old_version: u64) -> u64 {
        read_version(&hash_value(domain, &(self.randomness, id, old_version)).0)
    }

    /// From version 4, gives the item `id` a version that nobody could predict.
    pub(super) fn replace_item_version(&mut self, id: ItemId) {
        if self.version >= 4 {
            let old_version = self.items.get_records()[id.to_index()].version.0;
            self.items.edit_record(id.to_index()).version.0 =
                self.derive_version("dervanta/item-version", id.0, old_version);
        }
    }
}

pub(super) fn measure_new_channels(body: &TransactionBody) -> u64 {
    let is_new = |entry: &&Precondition| matches!(entry, Precondition::Channel { number: 0, .. });
    128 * body.get_preconditions().iter().filter(is_new).count() as u64
}
