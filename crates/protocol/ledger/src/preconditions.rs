//! The checks of a transaction's preconditions, and the channels that it advances.

use dervanta_types::{
    Failure, ItemId, Owner, Precondition, PreconditionKey, RecordVersion, TransactionBody,
};

use crate::Ledger;

impl Ledger {
    /// Fails unless `body` has its required preconditions, and all of them hold in this state.
    pub fn check_preconditions(&self, body: &TransactionBody) -> Result<(), Failure> {
        for precondition in body.get_preconditions() {
            precondition.check_value(self.read_value(precondition.get_key())?)?;
        }
        (body.find_missing_precondition())
            .or_else(|| self.iter_missing_item_versions(body).next())
            .map_or(Ok(()), |_| Err(Failure::PreconditionRequired))
    }

    /// Gives version 1 to each item of an account that has version 0, before the first block that
    /// [assigns item versions](dervanta_types::ProtocolVersion::assigns_item_versions).
    ///
    /// Such an item may have left its owner and returned, which version 0 would deny. An item in
    /// escrow gets a version when it is released.
    pub fn assign_item_versions(&mut self) {
        self.items.replace_versions(
            |row| matches!(row.owner, Owner::Account(_)) && row.version == RecordVersion(0),
            RecordVersion(1),
        );
    }

    /// Returns the unversioned items of `body` that may have left its sender and returned. An item
    /// of another owner fails its operation instead.
    fn iter_missing_item_versions(
        &self,
        body: &TransactionBody,
    ) -> impl Iterator<Item = PreconditionKey> {
        let needs_version = |item: &ItemId| {
            (self.items.get_row(item.0)).is_some_and(|row| {
                row.owner == Owner::Account(body.sender) && row.version != RecordVersion(0)
            })
        };
        body.list_unversioned_items().into_iter().filter(needs_version).map(PreconditionKey::Item)
    }

    /// No write set covers the channels, so this follows the last check of `body`.
    pub(crate) fn advance_channels(&mut self, body: &TransactionBody) {
        for precondition in body.get_preconditions() {
            if let Precondition::Channel { account, channel, .. } = *precondition {
                self.channels.edit_record(account, |record| record.increment_number(channel));
            }
        }
    }

    /// Adds each precondition that `body` requires, with its value in this state.
    pub fn add_current_versions(&self, body: TransactionBody) -> TransactionBody {
        let mut keys = body.list_required_preconditions();
        keys.extend(self.iter_missing_item_versions(&body));
        body.with_preconditions(keys.into_iter().map(|key| self.create_precondition(key)))
    }

    /// Returns the precondition with the value of `key` in this state, or 0 for a missing record.
    pub fn create_precondition(&self, key: PreconditionKey) -> Precondition {
        Precondition::new(key, self.read_value(key).unwrap_or(0))
    }

    fn read_value(&self, key: PreconditionKey) -> Result<u64, Failure> {
        match key {
            PreconditionKey::Channel(account, channel) => {
                Ok(self.channels.get_record(account).get_next_number(channel))
            }
            PreconditionKey::Item(item) => {
                let row = self.items.get_row(item.0).filter(|row| row.owner != Owner::Burned);
                Ok(row.ok_or(Failure::UnknownItem)?.version.0)
            }
            PreconditionKey::Recovery(account) => {
                self.accounts.check_existence(account)?;
                Ok(self.key_histories.get_record(account).recovery_version.0)
            }
        }
    }
}
