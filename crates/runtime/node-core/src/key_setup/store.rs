//! The dealings and polynomials of the local validator's groups, as `groups/<group_id>/<file>`, and
//! their share keys, as `share-keys/<group_id>/keys`.
//!
//! Every read is checked against a hash, and what is lost is fetched or computed again. Writes are
//! durable, because all members can lose power together, and the state holds only the hashes.

use std::sync::Arc;

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::dkg::Dealing;
use dervanta_crypto::{BlsPublicKey, Hash};
use dervanta_membership::Group;
use dervanta_membership::participant::GroupStore;
use dervanta_storage::{StoragePath, create_directory, write_file_atomically};
use dervanta_types::GroupId;
use dervanta_types::encoding::{decode_with_version, encode_with_version, hash_value};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

const FORMAT_VERSION: u8 = 1;
const POLYNOMIAL_FILE_NAME: &str = "polynomial";
const SHARE_KEYS_FILE_NAME: &str = "keys";

/// The files of the groups in a data directory.
#[derive(Clone)]
pub struct FileStore {
    directory: StoragePath,
}

impl FileStore {
    /// Returns the store in `data_directory`.
    pub fn new(data_directory: impl Into<StoragePath>) -> Self {
        Self { directory: data_directory.into().join("groups") }
    }

    fn read_file<T: DeserializeOwned>(&self, group_id: GroupId, file_name: &str) -> Option<T> {
        let path = self.directory.join(group_id.to_string()).join(file_name);
        decode_with_version(FORMAT_VERSION, &path.read_file().ok()??).ok()
    }

    fn write_file(&self, group_id: GroupId, file_name: &str, value: &impl Serialize) {
        let directory = self.directory.join(group_id.to_string());
        let path = directory.join(file_name);
        let result = create_directory(&directory).and_then(|()| {
            write_file_atomically(&path, &encode_with_version(FORMAT_VERSION, value), 0o644)
        });
        if let Err(error) = result {
            warn!(%path, %error, "cannot write a group file");
        }
    }
}

fn compute_checksum(group: &Group, polynomial: &[BlsPublicKey]) -> Hash {
    hash_value("dervanta/polynomial-file", &(&group.dealing_hashes, polynomial))
}

impl GroupStore for FileStore {
    fn read_dealing(&self, group_id: GroupId, dealing_hash: &Hash) -> Option<Arc<Dealing>> {
        let dealing: Dealing = self.read_file(group_id, &dealing_hash.to_string())?;
        (dealing.compute_hash() == *dealing_hash).then(|| Arc::new(dealing))
    }

    fn write_dealing(&self, group_id: GroupId, dealing: &Arc<Dealing>) {
        self.write_file(group_id, &dealing.compute_hash().to_string(), dealing);
    }

    fn read_polynomial(&self, group: &Group) -> Option<Vec<BlsPublicKey>> {
        let (checksum, polynomial): (Hash, Vec<_>) =
            self.read_file(group.id, POLYNOMIAL_FILE_NAME)?;
        (checksum == compute_checksum(group, &polynomial)).then_some(polynomial)
    }

    fn write_polynomial(&self, group: &Group, polynomial: &[BlsPublicKey]) {
        let content = (compute_checksum(group, polynomial), polynomial);
        self.write_file(group.id, POLYNOMIAL_FILE_NAME, &content);
    }

    fn retain_groups(&self, is_needed: impl Fn(GroupId) -> bool) {
        for path in self.directory.list_directory().into_iter().flatten() {
            let group_id = path.get_path().file_name().and_then(|name| name.to_str()?.parse().ok());
            if group_id.is_some_and(|id| !is_needed(GroupId(id)))
                && let Err(error) = path.remove_directory()
            {
                warn!(%path, %error, "cannot delete a group's files");
            }
        }
    }
}

/// The share keys in a data directory. Unlike dealings, they also exist for the groups of genesis.
pub struct ShareKeyStore(FileStore);

impl ShareKeyStore {
    /// Returns the store in `data_directory`.
    pub fn new(data_directory: impl Into<StoragePath>) -> Self {
        Self(FileStore { directory: data_directory.into().join("share-keys") })
    }

    pub fn read_keys(&self, group: &Group) -> Option<Vec<VerifyingKey>> {
        let (checksum, keys): (Hash, Vec<_>) = self.0.read_file(group.id, SHARE_KEYS_FILE_NAME)?;
        let keys = (checksum == Self::compute_checksum(group, &keys)).then_some(keys)?;
        keys.iter().map(|key| VerifyingKey::decode_trusted(key).ok()).collect()
    }

    pub fn write_keys(&self, group: &Group, keys: &[VerifyingKey]) {
        let keys = Vec::from_iter(keys.iter().map(VerifyingKey::encode));
        let content = (Self::compute_checksum(group, &keys), keys);
        self.0.write_file(group.id, SHARE_KEYS_FILE_NAME, &content);
    }

    pub fn retain_groups(&self, is_needed: impl Fn(GroupId) -> bool) {
        self.0.retain_groups(is_needed);
    }

    fn compute_checksum(group: &Group, keys: &[BlsPublicKey]) -> Hash {
        hash_value("dervanta/share-keys-file", &(&group.public_key, keys))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use dervanta_crypto::dkg::{DecryptionKey, DkgParameters};

    use super::*;

    /// A process cannot observe an fsync, so this checks that the write is the durable replacement.
    #[test]
    fn publishes_a_group_file_without_a_write_in_place() {
        let directory = tempfile::tempdir().unwrap();
        let (store, group_directory) =
            (FileStore::new(directory.path()), directory.path().join("groups/1"));
        store.write_file(GroupId(1), "current", &1u8);
        fs::hard_link(group_directory.join("current"), group_directory.join("previous")).unwrap();
        store.write_file(GroupId(1), "current", &2u8);
        let values = ["previous", "current"].map(|name| store.read_file::<u8>(GroupId(1), name));
        assert_eq!(values, [Some(1), Some(2)]);
    }

    #[test]
    fn ignores_damaged_dealing_and_deletes_other_groups() {
        let parameters = DkgParameters { context: Hash([0; 32]), member_count: 1, threshold: 1 };
        let member_key = DecryptionKey::from_seed(&[1; 32]).get_encryption_key();
        let dealing = Arc::new(Dealing::create(&parameters, 0, &[member_key], &[2; 32]).unwrap());
        let (directory, hash) = (tempfile::tempdir().unwrap(), dealing.compute_hash());
        let store = FileStore::new(directory.path());
        (1..=3).for_each(|index| store.write_dealing(GroupId(index), &dealing));

        let path = directory.path().join(format!("groups/2/{hash}"));
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        store.retain_groups(|group_id| group_id <= GroupId(2));
        let dealings = [1, 2, 3].map(|index| store.read_dealing(GroupId(index), &hash));
        assert_eq!(dealings, [Some(dealing), None, None]);
    }
}
