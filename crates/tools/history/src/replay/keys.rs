//! Key changes and recoveries, written from their specification.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::Failure::*;
use dervanta_types::*;

use super::model::Model;
use super::operations::require;

impl Model {
    pub(super) fn set_key(
        &mut self,
        id: AccountId,
        key: Ed25519PublicKey,
        authority: KeyAuthority,
    ) -> Result<(), Failure> {
        let (height, old_key) =
            (self.get_height(), self.accounts.get_records()[id.to_index()].public_key);
        if self.version >= 3 && key != old_key {
            let day_length = 86_400_000_u64.div_ceil(self.parameters.round_interval_ms).max(60);
            let replaced_keys = &mut self.key_histories.entry(id).or_default().replaced_keys;
            let entries =
                (replaced_keys.iter().rev()).take_while(|entry| height.0 - entry.1 <= day_length);
            require(entries.clone().all(|entry| entry.0.0[..8] != key.0[..8]), WeakPublicKey)?;
            let is_below_limit = match authority {
                KeyAuthority::AccountKey => {
                    entries.take_while(|entry| entry.2 == authority).count() < 32
                }
                KeyAuthority::RecoveryKey => {
                    entries.filter(|entry| entry.2 == authority).count() < 16
                }
            };
            if self.version == 3 {
                replaced_keys.drain(..replaced_keys.len().saturating_sub(15));
                replaced_keys.push((old_key, height.0, KeyAuthority::AccountKey));
            } else {
                require(is_below_limit, KeyChangeLimitExceeded)?;
                replaced_keys.push((old_key, height.0, authority));
            }
        }
        self.end_all_grants(id);
        self.edit_key_change(id).height = height;
        self.accounts.edit_record(id.to_index()).public_key = key;
        Ok(())
    }

    pub(super) fn set_recovery_key(
        &mut self,
        body: &TransactionBody,
        id: AccountId,
        recovery_key: Option<Ed25519PublicKey>,
    ) -> Result<(), Failure> {
        let key = self.get_recovery_key(id)?;
        require(key.is_none_or(|key| body.has_cosigning_key(key)), RecoveryKeyRequired)?;
        self.apply_in_recovery_order(body, id, |model| {
            model.edit_key_change(id).recovery_key = recovery_key;
            Ok(())
        })
    }

    pub(super) fn recover_account(
        &mut self,
        body: &TransactionBody,
        id: AccountId,
        public_key: Ed25519PublicKey,
    ) -> Result<(), Failure> {
        let key = self.get_recovery_key(id)?;
        require(key.is_some_and(|key| body.has_cosigning_key(key)), RecoveryKeyRequired)?;
        self.apply_in_recovery_order(body, id, |model| {
            model.set_key(id, public_key, KeyAuthority::RecoveryKey)
        })
    }

    /// Runs `apply` and replaces the recovery version of the account `id`. In version 3, it fails if
    /// `body` was signed before the recovery height.
    fn apply_in_recovery_order(
        &mut self,
        body: &TransactionBody,
        id: AccountId,
        apply: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        if self.version >= 4 {
            apply(self)?;
            let old_version = self.key_histories.entry(id).or_default().recovery_version;
            self.key_histories.entry(id).or_default().recovery_version =
                self.derive_version("dervanta/recovery-version", id.0.into(), old_version);
            return Ok(());
        }
        if self.version < 3 || self.ordered_records.contains(&RecordId::Account(id)) {
            return apply(self);
        }
        let mut next_height = self.get_height().0;
        let signing_height = match body.extensions[..] {
            [TransactionExtension::ListingSequence(sequence), ..] => {
                require(sequence < (next_height + 61) << 20, RecoveryKeyRequired)?;
                (sequence >> 20).saturating_sub(61)
            }
            _ => {
                let distance =
                    60_000_u64.div_ceil(self.parameters.round_interval_ms).clamp(12, 120);
                next_height = next_height.min(body.expiry.0.saturating_sub(distance));
                body.expiry.0.saturating_sub(distance)
            }
        };
        let recovery_height = self.key_histories.entry(id).or_default().recovery_version;
        require(signing_height >= recovery_height, RecoveryKeyRequired)?;
        apply(self)?;
        self.ordered_records.push(RecordId::Account(id));
        self.key_histories.entry(id).or_default().recovery_version = next_height;
        Ok(())
    }

    fn get_recovery_key(&self, id: AccountId) -> Result<Option<Ed25519PublicKey>, Failure> {
        let account = self.accounts.get_record(id.to_index()).ok_or(UnknownAccount)?;
        Ok(account.key_change.and_then(|change| change.recovery_key))
    }

    fn edit_key_change(&mut self, id: AccountId) -> &mut AccountKeyChange {
        self.accounts.edit_record(id.to_index()).key_change.get_or_insert_with(|| {
            self.state_bytes += KEY_STATE_BYTES;
            AccountKeyChange::default()
        })
    }
}
