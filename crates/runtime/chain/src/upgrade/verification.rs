//! Finds the stored records that no hashes link to a trusted block. It changes no file.

use std::collections::BTreeMap;

use dervanta_storage::{HeightLog, HeightSet, SnapshotStore, StoragePath};
use dervanta_types::{BlockId, Height, HistoryBlock};

use super::UpgradeTrust;
use crate::genesis::Genesis;
use crate::recovery::load_snapshot;
use crate::store::{BlockLogs, HeightRecords, IMPORT_DIRECTORY_NAME, Link};
use crate::{ChainError, UpgradeError};

const PROGRESS_INTERVAL_HEIGHTS: u64 = 10_000;

#[derive(Default)]
pub(super) struct UnverifiedRecords {
    /// In the order of [`BlockLogs::list_logs`].
    pub log_heights: [HeightSet; 3],
    pub snapshot_heights: Vec<Height>,
    /// The heights that have a verified record or snapshot.
    pub verified_heights: HeightSet,
    /// Whether the newest block is unverified.
    pub is_rollback: bool,
}

pub(super) fn find_unverified_records(
    genesis: &Genesis,
    directory: &StoragePath,
    trust: &UpgradeTrust,
    now_ms: u64,
) -> Result<UnverifiedRecords, ChainError> {
    let store = FormerStore::open(genesis, directory)?;
    let mut anchors = store.find_anchors(genesis, trust)?;
    // Bonded validators signed the descendants of an unexpired block, and the node checked that for
    // each one that it executed.
    if let Some((&height, &Anchor { link, time_ms })) = anchors.last_key_value()
        && now_ms.saturating_sub(time_ms) <= genesis.header.get_max_key_age_ms()
    {
        let (height, link) = store.find_last_descendant(height, link)?;
        anchors.insert(height, Anchor { link, time_ms });
    }
    let (mut unverified, mut tip_height) = (UnverifiedRecords::default(), None);
    let mut parent = (Height(0), Link::default());
    for height in store.get_heights().into_iter().rev().flat_map(Iterator::rev).map(Height) {
        if height.0.is_multiple_of(PROGRESS_INTERVAL_HEIGHTS) {
            tracing::info!(height = height.0, "verifying the stored blocks from the highest down");
        }
        let mut link = if parent.0 == height { parent.1 } else { Link::default() };
        let has_verified_child = link != Link::default();
        if let Some(anchor) = anchors.get(&height) {
            link.block_id = link.block_id.or(anchor.link.block_id);
            link.history_root = link.history_root.or(anchor.link.history_root);
        }
        let mut records = store.read_records(height)?;
        let stored @ [has_block, _, has_history_record] = records.list_presence();
        records.retain_linked(link);
        let verified = records.list_presence();
        for (index, heights) in unverified.log_heights.iter_mut().enumerate() {
            heights.extend((stored[index] && !verified[index]).then_some(height.0..=height.0));
        }
        let snapshot_id = store.snapshot_ids.get(&height).copied();
        // A block ID does not commit to the state after its block, which a peer can have forged.
        let is_own_state = records.results.is_some() && store.installed_height != height;
        let is_snapshot_verified = snapshot_id.is_some()
            && (has_verified_child || is_own_state)
            && snapshot_id == link.block_id.or(records.compute_link().block_id);
        unverified
            .snapshot_heights
            .extend(snapshot_id.filter(|_| !is_snapshot_verified).map(|_| height));
        let is_verified = verified.contains(&true) || is_snapshot_verified;
        if is_verified {
            unverified.verified_heights.insert(height.0..=height.0);
        }
        if tip_height.is_none() && (has_block || has_history_record || snapshot_id.is_some()) {
            let is_verified = is_verified && (snapshot_id.is_none() || is_snapshot_verified);
            (tip_height, unverified.is_rollback) = (Some(height), !is_verified);
            if !is_verified && !trust.allows_rollback {
                let is_version1 = trust.checkpoints.iter().any(|root| root.history_hash.is_none());
                return Err(match is_version1 {
                    true => UpgradeError::Version1Checkpoint { height }.into(),
                    false => UpgradeError::UnverifiedTip { height }.into(),
                });
            }
        }
        parent = (height.get_previous().unwrap_or_default(), records.compute_parent_link());
    }
    Ok(unverified)
}

/// A stored height that the operator trusts, with the time from which its keys age.
struct Anchor {
    link: Link,
    time_ms: u64,
}

struct FormerStore {
    logs: BlockLogs,
    /// The block ID of each intact snapshot.
    snapshot_ids: BTreeMap<Height, BlockId>,
    /// The height of the newest snapshot, even if it is damaged or an interrupted call has moved it.
    max_snapshot_height: Height,
    /// The height of the last snapshot from a peer, if the release of version 3 has recorded it.
    installed_height: Height,
}

impl FormerStore {
    fn open(genesis: &Genesis, directory: &StoragePath) -> Result<Self, ChainError> {
        let snapshots = SnapshotStore::open_read_only(directory.join("snapshots"))?;
        let mut snapshot_ids = BTreeMap::new();
        for height in snapshots.list_heights().into_iter().map(Height) {
            match load_snapshot(genesis, &snapshots, height) {
                Err(ChainError::Storage(error)) if error.is_corruption() => {}
                state => _ = snapshot_ids.insert(height, state?.tip.block_id),
            }
        }
        let moved_snapshots =
            SnapshotStore::open_read_only(directory.join(IMPORT_DIRECTORY_NAME).join("snapshots"))?;
        let heights = snapshots.list_heights().into_iter().chain(moved_snapshots.list_heights());
        let marker = directory.join("installed-snapshot").read_file()?.unwrap_or_default();
        Ok(Self {
            logs: BlockLogs::open(directory, HeightLog::open_read_only)?,
            snapshot_ids,
            max_snapshot_height: Height(heights.max().unwrap_or(0)),
            installed_height: String::from_utf8_lossy(&marker).parse().unwrap_or_default(),
        })
    }

    fn get_heights(&self) -> HeightSet {
        let log_heights = self.logs.list_logs().into_iter().flat_map(HeightLog::get_intact_heights);
        log_heights.chain(self.snapshot_ids.keys().map(|height| height.0..=height.0)).collect()
    }

    /// Fails at a record that is neither readable nor corrupt, because it would stay unverified.
    fn read_records(&self, height: Height) -> Result<HeightRecords, ChainError> {
        let records = HeightRecords::read_from(&self.logs, height);
        for (log, is_present) in self.logs.list_logs().into_iter().zip(records.list_presence()) {
            match (!is_present).then(|| log.read(height.0)) {
                Some(Err(error)) if !error.is_corruption() => return Err(error.into()),
                Some(Ok(Some(_))) => {
                    let (record_name, cause) = ("record", "it does not decode".into());
                    return Err(ChainError::UnusableRecord { record_name, height, cause });
                }
                _ => {}
            }
        }
        Ok(records)
    }

    /// Returns those of the trusted heights that the store has and matches.
    fn find_anchors(
        &self,
        genesis: &Genesis,
        trust: &UpgradeTrust,
    ) -> Result<BTreeMap<Height, Anchor>, ChainError> {
        let mut anchors = BTreeMap::new();
        let mut add_anchor = |height, is_match, link, time_ms| match is_match {
            Some(false) if !trust.allows_rollback => Err(UpgradeError::Contradicted { height }),
            _ => {
                anchors
                    .extend((is_match == Some(true)).then_some((height, Anchor { link, time_ms })));
                Ok(())
            }
        };
        for pin in &trust.pinned_blocks {
            let records = self.read_records(pin.height)?;
            let snapshot_id = self.snapshot_ids.get(&pin.height).copied();
            let block_id = records.compute_link().block_id.or(snapshot_id);
            let time_ms =
                match (records.block, records.history_record.map(|record| record.entry.block)) {
                    (Some(block), _) => block.block.header.timestamp_ms,
                    (None, Some(HistoryBlock::Recorded(block))) => block.timestamp_ms,
                    (None, _) => 0,
                };
            let is_match = block_id.map(|block_id| block_id == pin.block_id);
            add_anchor(pin.height, is_match, Link { block_id, history_root: None }, time_ms)?;
        }
        for checkpoint in trust.checkpoints.iter().filter(|value| value.history_hash.is_some()) {
            let history_root = self.read_records(checkpoint.height)?.compute_link().history_root;
            let is_match =
                history_root.map(|root| checkpoint.has_history_root(&genesis.chain_id, &root));
            let link = Link { block_id: None, history_root };
            add_anchor(checkpoint.height, is_match, link, checkpoint.timestamp_ms)?;
        }
        Ok(anchors)
    }

    /// Returns whether a peer's snapshot can have skipped `height`, so that the node has checked no
    /// certificate of it. Only version 3 computes such a height's results, and it records the snapshot.
    fn may_be_skipped(&self, height: Height, records: &HeightRecords) -> bool {
        let is_executed = records.block.is_some() && records.results.is_some();
        height <= self.installed_height || (height <= self.max_snapshot_height && !is_executed)
    }

    /// Follows the stored children of the block that has `link` at `height`, up to any snapshot
    /// from a peer.
    fn find_last_descendant(
        &self,
        mut height: Height,
        link: Link,
    ) -> Result<(Height, Link), ChainError> {
        let mut records = self.read_records(height)?;
        records.retain_linked(link);
        if self.may_be_skipped(height, &records) {
            return Ok((height, link));
        }
        let mut link = records.compute_link();
        loop {
            let mut child = self.read_records(height.get_next())?;
            let (parent_link, mut child_link) = (child.compute_parent_link(), child.compute_link());
            child_link
                .block_id
                .take_if(|_| link.block_id.is_none() || parent_link.block_id != link.block_id);
            child_link.history_root.take_if(|_| parent_link.history_root != link.history_root);
            if child_link == Link::default() || self.may_be_skipped(height.get_next(), &child) {
                return Ok((height, link));
            }
            child.results = None;
            child.retain_linked(child_link);
            (height, link) = (height.get_next(), child.compute_link());
        }
    }
}
