//! The operations that change an account's keys.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::{AccountId, Failure, Height, RecordId, TransactionBody, get_signing_height};

use crate::execution::BlockScope;
use crate::keys::KeyRecords;
use crate::{BlockContext, Ledger};

impl Ledger {
    /// Returns the key changes of all accounts.
    pub fn get_key_records(&self) -> &KeyRecords {
        &self.accounts.get_layout().key_records
    }

    pub(crate) fn change_key(
        &mut self,
        account: AccountId,
        key: Ed25519PublicKey,
        context: &BlockContext,
    ) -> Result<(), Failure> {
        let BlockContext { version, height, parameters, .. } = *context;
        let (old_key, _) = self.accounts.get_layout().get_keys(account);
        if version.has_key_history() && key != old_key {
            // A plain transaction has no signing height, so a change back would revive it.
            if self.key_histories.get_history(account).has_replaced_key(key, height) {
                return Err(Failure::WeakPublicKey);
            }
            let last_height = Height(height.0 + parameters.get_max_expiry_distance());
            (self.key_histories)
                .edit_history(account, |history| history.add_replaced_key(old_key, last_height));
        }
        self.accounts
            .edit_keys(account, |keys| (keys.public_key, keys.change.height) = (key, height));
        Ok(())
    }

    pub(crate) fn set_recovery_key(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        account: AccountId,
        recovery_key: Option<Ed25519PublicKey>,
    ) -> Result<(), Failure> {
        if self.get_recovery_key(account).is_some() {
            self.check_recovery_cosigner(body, account)?;
        }
        let recovery_height = self.check_recovery_order(scope, body, account)?;
        self.accounts.edit_keys(account, |keys| keys.change.recovery_key = recovery_key);
        self.set_recovery_height(account, recovery_height);
        Ok(())
    }

    pub(crate) fn recover_account(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        account: AccountId,
        key: Ed25519PublicKey,
    ) -> Result<(), Failure> {
        self.check_recovery_cosigner(body, account)?;
        let recovery_height = self.check_recovery_order(scope, body, account)?;
        self.change_key(account, key, scope.context)?;
        self.set_recovery_height(account, recovery_height);
        Ok(())
    }

    /// Fails if `body` was signed before the last recovery or change of the recovery key of
    /// `account`. Returns the account's next recovery height, if that must be stored.
    ///
    /// `ChangeKey` does not raise that height, or a thief could invalidate every recovery.
    fn check_recovery_order(
        &self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        account: AccountId,
    ) -> Result<Option<Height>, Failure> {
        let BlockContext { version, height, parameters, .. } = *scope.context;
        if !version.has_key_history() || !scope.begin_order_check(RecordId::Account(account)) {
            return Ok(None);
        }
        let (signing_height, next_height) = match body.get_explicit_sequence() {
            Some(sequence) if get_signing_height(sequence) >= height => {
                return Err(Failure::RecoveryKeyRequired);
            }
            Some(sequence) => (get_signing_height(sequence), height),
            // A client of version 2 may sign its next operation from a state before this block.
            None => {
                let distance = parameters.get_default_expiry_distance();
                let signing_height = Height(body.expiry.0.saturating_sub(distance));
                (signing_height, signing_height.min(height))
            }
        };
        let is_current = signing_height >= self.key_histories.get_history(account).recovery_height;
        is_current.then_some(Some(next_height)).ok_or(Failure::RecoveryKeyRequired)
    }

    fn set_recovery_height(&mut self, account: AccountId, height: Option<Height>) {
        if let Some(height) = height {
            self.key_histories.edit_history(account, |history| history.recovery_height = height);
        }
    }

    /// Fails unless `account` has a recovery key that cosigns `body`.
    fn check_recovery_cosigner(
        &self,
        body: &TransactionBody,
        account: AccountId,
    ) -> Result<(), Failure> {
        self.accounts.check_existence(account)?;
        let key = self.get_recovery_key(account).filter(|&key| body.has_cosigning_key(key));
        key.map(drop).ok_or(Failure::RecoveryKeyRequired)
    }

    fn get_recovery_key(&self, account: AccountId) -> Option<Ed25519PublicKey> {
        self.get_key_records().get_record(account)?.change.recovery_key
    }
}
