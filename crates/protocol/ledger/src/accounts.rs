//! The account table.

use std::ops::Range;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::encoding::{append_encoding, append_varint};
use dervanta_types::{
    ACCOUNT_STATE_BYTES, Account, AccountId, AccountKeyChange, Amount, Failure, Record,
};

use crate::key_list::KeyList;
use crate::keys::{KeyRecord, KeyRecords};
use crate::leaf_reader::{LeafReader, NONE_TAG};
use crate::prefetch::prefetch_value;
use crate::table::{Layout, Table};
use crate::tree::FANOUT;

type Balances = [Amount; Account::RECORDS_PER_LEAF];

/// Keys are stored apart from the leaves, so that a change of a balance copies none.
#[derive(Clone, Default)]
pub(crate) struct AccountLayout {
    /// Keys beyond the last account are left by a discarded write set, and are overwritten.
    initial_keys: KeyList,
    /// These override `initial_keys`, in which a change would copy 64 KiB.
    pub key_records: KeyRecords,
}

impl AccountLayout {
    #[inline]
    pub fn get_keys(&self, account: AccountId) -> (Ed25519PublicKey, Option<AccountKeyChange>) {
        match self.key_records.get_record(account) {
            Some(record) => (record.public_key, Some(record.change)),
            None => (self.initial_keys.get_keys(account.to_index())[0], None),
        }
    }

    /// Provides keys for `account_count` accounts.
    pub fn reserve_keys(&mut self, account_count: usize) {
        self.initial_keys.reserve_keys(account_count);
    }

    /// Prefetches the initial key of an `account` that exists.
    pub fn prefetch_key(&self, account: AccountId) {
        prefetch_value(&self.initial_keys.get_keys(account.to_index())[0]);
    }
}

impl Layout for AccountLayout {
    type Record = Account;
    type Row = Amount;
    type Leaves = [Balances; FANOUT];
    const RECORDS_PER_LEAF: usize = Account::RECORDS_PER_LEAF;
    const MAX_ROW_COUNT: u64 = u32::MAX as u64;

    fn create_row(&mut self, index: u64, account: Account) -> Amount {
        self.initial_keys.edit_keys(index as usize)[0] = account.public_key;
        if let Account { public_key, key_change: Some(change), .. } = account {
            self.key_records.set_record(AccountId(index as u32), KeyRecord { public_key, change });
        }
        account.balance
    }

    #[inline]
    fn encode_record(&self, index: u64, balance: &Amount, buffer: &mut Vec<u8>) {
        let (public_key, key_change) = self.get_keys(AccountId(index as u32));
        // Serde would append the key one byte at a time.
        buffer.extend_from_slice(&public_key.0);
        append_varint(balance.0, buffer);
        append_encoding(&key_change, buffer);
    }

    fn measure_row(&self, _: &Amount) -> u64 {
        ACCOUNT_STATE_BYTES
    }

    fn write_row(leaves: &mut Self::Leaves, child: usize, offset: usize, balance: Amount) {
        leaves[child][offset] = balance;
    }

    fn unpack_leaf(leaf: &Balances) -> impl Iterator<Item = Amount> {
        leaf.iter().copied()
    }

    /// One search finds that no account of the leaf has changed a key, which is the usual case.
    fn encode_records(&self, indices: Range<u64>, leaf: &Balances, buffer: &mut Vec<u8>) {
        let ids = AccountId(indices.start as u32)..AccountId(indices.end as u32);
        let next_record = self.key_records.get_records().get_next(&ids.start);
        let has_key_change = next_record.is_some_and(|(id, _)| ids.contains(id));
        let initial_keys = self.initial_keys.get_keys(indices.start as usize);
        for ((index, balance), initial_key) in indices.zip(leaf).zip(initial_keys) {
            if has_key_change {
                self.encode_record(index, balance, buffer);
            } else {
                buffer.extend_from_slice(&initial_key.0);
                append_varint(balance.0, buffer);
                buffer.push(NONE_TAG);
            }
        }
    }

    fn load_records(
        &mut self,
        indices: Range<u64>,
        reader: &mut LeafReader,
        leaves: &mut Self::Leaves,
        child: usize,
    ) -> Option<u64> {
        let state_bytes = ACCOUNT_STATE_BYTES * (indices.end - indices.start);
        let keys = self.initial_keys.edit_keys(indices.start as usize);
        for ((index, balance), key) in indices.zip(&mut leaves[child]).zip(keys) {
            let public_key = Ed25519PublicKey(reader.read_array()?);
            *key = public_key;
            *balance = Amount(reader.read_varint()?);
            if reader.read_array()? != [NONE_TAG] {
                let record = KeyRecord { public_key, change: reader.read_value()? };
                self.key_records.set_record(AccountId(index as u32), record);
            }
        }
        Some(state_bytes)
    }

    fn prefetch_encoding(&self, leaf_index: u64) {
        let start = leaf_index as usize * Account::RECORDS_PER_LEAF;
        prefetch_value(&self.initial_keys.get_keys(start)[..Account::RECORDS_PER_LEAF]);
    }
}

pub(crate) type AccountTable = Table<AccountLayout>;

impl AccountTable {
    pub fn get_account(&self, account: AccountId) -> Option<Account> {
        let balance = self.get_row(account.0)?;
        let (public_key, key_change) = self.get_layout().get_keys(account);
        Some(Account { public_key, balance, key_change })
    }

    pub fn check_existence(&self, account: AccountId) -> Result<(), Failure> {
        (u64::from(account.0) < self.get_record_count())
            .then_some(())
            .ok_or(Failure::UnknownAccount)
    }

    /// Applies `edit` to the keys of an `account` that exists.
    pub fn edit_keys(&mut self, account: AccountId, edit: impl FnOnce(&mut KeyRecord)) {
        let layout = self.get_layout_mut();
        let (public_key, change) = layout.get_keys(account);
        let mut record = KeyRecord { public_key, change: change.unwrap_or_default() };
        edit(&mut record);
        layout.key_records.set_record(account, record);
        // The write makes the block hash the account's leaf again.
        self.edit_row(account.0, |_| ());
    }
}
