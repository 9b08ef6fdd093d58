//! The owners of validators that have left the state, which old blocks name as their fee recipients.
//!
//! An ID is never reused and its owner never changes. The file holds every validator that the node
//! has seen in a state. Any other one is found in genesis, or in the block with its bond,
//! which a history store may supply.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use dervanta_api::{Access, ReadResult};
use dervanta_crypto::{Hash, hash_parts};
use dervanta_membership::Membership;
use dervanta_storage::{HeightSet, StoragePath, write_file_atomically};
use dervanta_types::api::ErrorCode;
use dervanta_types::encoding::{decode_with_version, encode_with_version};
use dervanta_types::{AccountId, Block, BlockResults, ChainId, Header, Height, ValidatorId};
use parking_lot::Mutex;

use super::ProofService;
use crate::stored_chain::{PublishedReader, iter_bonds};

/// Holds a checksum, and then [`FORMAT_VERSION`] and the owners by ID.
const FILE_NAME: &str = "validator-owners";
const FORMAT_VERSION: u8 = 1;
/// How long one request searches for a bond. The next request continues that search.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ValidatorOwners {
    path: StoragePath,
    chain_id: ChainId,
    owners: Mutex<BTreeMap<ValidatorId, AccountId>>,
    /// The heights whose bonds are in `owners`. It is locked before `owners`.
    searched_heights: Mutex<HeightSet>,
    /// Whether every read of the file has failed. A write would then lose the owners in it.
    is_file_unread: AtomicBool,
}

impl ValidatorOwners {
    /// Reads the file in `directory`. One that is damaged or from another chain counts as empty.
    pub fn open(directory: &StoragePath, chain_id: ChainId) -> Self {
        let table = Self {
            path: directory.join(FILE_NAME),
            chain_id,
            owners: Mutex::default(),
            searched_heights: Mutex::default(),
            is_file_unread: AtomicBool::new(true),
        };
        table.merge_file(&mut table.owners.lock());
        table
    }

    /// Adds the file's entries to the locked `owners` once, and returns `false` while its read fails.
    fn merge_file(&self, owners: &mut BTreeMap<ValidatorId, AccountId>) -> bool {
        if self.is_file_unread.load(Ordering::Relaxed) {
            let Ok(bytes) = self.path.read_file() else { return false };
            let stored_owners: Option<BTreeMap<ValidatorId, AccountId>> = bytes.and_then(|bytes| {
                let (checksum, record) = bytes.split_first_chunk()?;
                (compute_checksum(&self.chain_id, record).0 == *checksum)
                    .then(|| decode_with_version(FORMAT_VERSION, record).ok())?
            });
            owners.extend(stored_owners.unwrap_or_default());
            self.is_file_unread.store(false, Ordering::Relaxed);
        }
        true
    }

    /// Stores the owners in `membership`, if it has a validator that is newer than the stored ones.
    pub fn record_new_validators(&self, membership: &Membership) {
        let last_id = self.owners.lock().keys().next_back().copied();
        if membership.iter_validators().any(|(id, _)| Some(id) > last_id) {
            self.insert_owners(list_owners(membership));
        }
    }

    fn get_owner(&self, id: ValidatorId) -> Option<AccountId> {
        let mut owners = self.owners.lock();
        self.merge_file(&mut owners);
        owners.get(&id).copied()
    }

    /// A failed write does not stop the node, because a search can find the owners again.
    fn insert_owners(&self, entries: Vec<(ValidatorId, AccountId)>) {
        let mut owners = self.owners.lock();
        let previous_count = owners.len();
        owners.extend(entries);
        if owners.len() == previous_count || !self.merge_file(&mut owners) {
            return;
        }
        let record = encode_with_version(FORMAT_VERSION, &*owners);
        let bytes = [&compute_checksum(&self.chain_id, &record).0[..], &record].concat();
        if let Err(error) = write_file_atomically(&self.path, &bytes, 0o644) {
            tracing::warn!(%error, "cannot write {FILE_NAME}");
        }
    }
}

impl ProofService {
    /// Returns the owner of the proposer of the final `header`, which has left the state.
    pub(crate) fn find_fee_recipient(
        &self,
        header: &Header,
        access: Access,
    ) -> ReadResult<AccountId> {
        access.require_disk()?;
        let owner = self.search_stored_bonds(header);
        self.stored.complete_read(owner, access, |published| {
            self.search_published_bonds(published, header)
        })
    }

    /// Tries the heights that the stores name, and then every height from `header` down, because a
    /// store of an earlier release names none.
    fn search_published_bonds(
        &self,
        published: &PublishedReader,
        header: &Header,
    ) -> Option<AccountId> {
        let (table, proposer) = (&self.validator_owners, header.proposer);
        let search_height = |height: Height| {
            if published.read_history_record(height)?.entry.receipt_root.leaf_count > 0 {
                let results = &published.read_results(height)?.results;
                table.insert_owners(
                    self.list_bonded_owners(results, || published.read_block(height))?,
                );
            }
            table.searched_heights.lock().insert(height.0..=height.0);
            Some(())
        };
        let named_heights = published.list_bond_heights(proposer);
        let heights = Vec::from_iter(table.searched_heights.lock().gaps(&(0..=header.height.0)));
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        let other_heights = heights.into_iter().flatten().rev().map(Height);
        let other_heights =
            other_heights.take_while(|&height| height > Height(0) && Instant::now() < deadline);
        named_heights.into_iter().chain(other_heights).find_map(|height| {
            search_height(height);
            table.get_owner(proposer)
        })
    }

    fn search_stored_bonds(&self, header: &Header) -> ReadResult<AccountId> {
        let (table, proposer) = (&self.validator_owners, header.proposer);
        if let Some(owner) = table.get_owner(proposer) {
            return Ok(owner);
        }
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        let mut searched_heights = table.searched_heights.lock();
        let missing_heights = self.stored.get_missing_results_heights();
        let mut heights = HeightSet::from([0..=0]);
        if self.stored.get_oldest_height() <= header.height {
            heights.insert(self.stored.get_oldest_height().0..=header.height.0);
        }
        searched_heights
            .iter()
            .chain(missing_heights.iter())
            .for_each(|run| heights.remove(run.clone()));
        for height in heights.into_iter().flatten() {
            if table.get_owner(proposer).is_some() || Instant::now() >= deadline {
                break;
            }
            if let Some(owners) = self.load_bonded_owners(Height(height)) {
                table.insert_owners(owners);
                searched_heights.insert(height..=height);
            }
        }
        table.get_owner(proposer).ok_or_else(|| {
            let message = format!(
                "this node has not found the owner of validator {proposer}, which proposed block {}; \
                 retry, or use another node",
                header.height
            );
            self.head.create_error(ErrorCode::Unavailable, message).into()
        })
    }

    /// Returns the validators that `height` registered, or `None` if its records cannot be read.
    fn load_bonded_owners(&self, height: Height) -> Option<Vec<(ValidatorId, AccountId)>> {
        if height == Height(0) {
            return Some(list_owners(&self.genesis.load_membership().ok()?));
        }
        let results = self.stored.load_results(&Default::default(), height, Access::LargeRecords);
        let results = results.ok()??.results.clone();
        self.list_bonded_owners(&results, || Some(self.stored.load_final_block(height)?.block))
    }

    /// Returns the validators that `results` have registered, unless `load_block` fails.
    fn list_bonded_owners(
        &self,
        results: &BlockResults,
        load_block: impl FnOnce() -> Option<Block>,
    ) -> Option<Vec<(ValidatorId, AccountId)>> {
        let bonds = BTreeMap::from_iter(iter_bonds(results));
        if bonds.is_empty() {
            return Some(Vec::new());
        }
        let block = load_block()?;
        let transactions = block.iter_identified_transactions(&self.genesis.chain_id);
        Some(Vec::from_iter(transactions.filter_map(|transaction| {
            Some((*bonds.get(&transaction.id)?, transaction.body.sender))
        })))
    }
}

fn list_owners(membership: &Membership) -> Vec<(ValidatorId, AccountId)> {
    membership.iter_validators().map(|(id, validator)| (id, validator.owner)).collect()
}

fn compute_checksum(chain_id: &ChainId, record: &[u8]) -> Hash {
    hash_parts("dervanta/validator-owners", &[&chain_id.0, record])
}
