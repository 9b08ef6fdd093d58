//! The checks of a transaction's preconditions, and the channels that it advances.

use std::cmp::Ordering;

use dervanta_types::{Failure, Owner, Precondition, TransactionBody};

use crate::Ledger;

impl Ledger {
    pub(crate) fn check_preconditions(&self, body: &TransactionBody) -> Result<(), Failure> {
        body.get_preconditions().iter().try_for_each(|entry| self.check_precondition(entry))?;
        body.find_missing_precondition().map_or(Ok(()), |_| Err(Failure::PreconditionRequired))
    }

    /// No write set covers the channels, so this follows the last check of `body`.
    pub(crate) fn advance_channels(&mut self, body: &TransactionBody) {
        for precondition in body.get_preconditions() {
            if let Precondition::Channel { account, channel, .. } = *precondition {
                self.channels.edit_record(account, |record| record.increment_number(channel));
            }
        }
    }

    fn check_precondition(&self, precondition: &Precondition) -> Result<(), Failure> {
        let is_accepted = match *precondition {
            Precondition::Channel { account, channel, number } => {
                return match number.cmp(&self.channels.get_record(account).get_next_number(channel))
                {
                    Ordering::Less => Err(Failure::ChannelNumberUsed),
                    Ordering::Equal => Ok(()),
                    Ordering::Greater => Err(Failure::ChannelNumberEarly),
                };
            }
            Precondition::Item { item, ref versions } => {
                let row = self.items.get_row(item.0).filter(|row| row.owner != Owner::Burned);
                versions.contains(&row.ok_or(Failure::UnknownItem)?.version)
            }
            Precondition::Recovery { account, version } => {
                self.accounts.check_existence(account)?;
                self.key_histories.get_record(account).recovery_version == version
            }
        };
        is_accepted.then_some(()).ok_or(Failure::VersionConflict)
    }
}
