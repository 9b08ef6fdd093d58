//! Fills the gaps, from the highest missing height down.

use dervanta_storage::{HeightLog, HeightSet};
use dervanta_sync::PinnedBlock;
use dervanta_types::{Certificate, FinalBlock, Header, Height, HistoryRecord};

use super::history_repair::log_history_repair;
use crate::store::{BlockLogs, HeightRecords, IMPORT_DIRECTORY_NAME, Link};
use crate::{BlockArchive, ChainError, StoredChain};

impl StoredChain {
    /// Stores those of the verified `blocks` that are missing.
    pub fn repair_blocks(&self, mut blocks: Vec<FinalBlock>) -> Result<(), ChainError> {
        let _guard = self.store.pruning_lock.lock();
        let missing_heights = self.get_missing_block_heights();
        blocks.retain(|block| missing_heights.contains(&block.get_height().0));
        blocks.sort_by_key(FinalBlock::get_height);
        self.write_old_blocks(&mut blocks)?;
        for height in blocks.iter().map(FinalBlock::get_height) {
            tracing::info!(event = "block_repaired", height = height.0, "repaired a damaged block");
        }
        Ok(())
    }

    /// Returns the certificate with which to store `header`, if that is a final block below the tip.
    /// Without its child, only its history record names it, and the result is a placeholder.
    pub(crate) fn find_stored_certificate(&self, header: &Header) -> Option<Certificate> {
        let (height, block_id) = (header.height, header.compute_id());
        match self.store.logs.read_block(height.get_next()).map(|child| child.block.header) {
            Some(child) => get_parent_certificate(&child, header),
            None => (height < self.get_height() && self.find_block_id(height) == Some(block_id))
                .then(|| Certificate::create_placeholder(header)),
        }
    }

    /// Stores the ascending `blocks`. A child's certificate replaces each placeholder in or below them.
    fn write_old_blocks(&self, blocks: &mut [FinalBlock]) -> Result<(), ChainError> {
        for index in 0..blocks.len() {
            let FinalBlock { block, certificate } = &blocks[index];
            if *certificate == Certificate::create_placeholder(&block.header) {
                let child = blocks
                    .get(index + 1)
                    .filter(|child| child.get_height() == block.header.height.get_next());
                blocks[index].certificate = (child
                    .and_then(|child| child.block.header.parent_certificate.clone()))
                .or_else(|| self.find_stored_certificate(&block.header))
                .unwrap_or_else(|| certificate.clone());
            }
        }
        for header in blocks.iter().map(|child| &child.block.header) {
            if let Some(height) = header.height.get_previous()
                && self.store.logs.blocks.is_intact(height.0)
                && let Some(FinalBlock { block, certificate }) = self.store.logs.read_block(height)
                && certificate == Certificate::create_placeholder(&block.header)
                && let Some(certificate) = header.parent_certificate.clone()
            {
                self.store.write_old_blocks(&[FinalBlock { block, certificate }])?;
            }
        }
        self.store.write_old_blocks(blocks)
    }

    /// Stores the history record and the block of `height` from an untrusted `archive`, each if it is
    /// missing and the verified chain above names it. Returns whether it stores any.
    ///
    /// No hash covers all fields of the results, so [`Self::recompute_records`] restores those.
    pub fn backfill_height(
        &self,
        archive: &impl BlockArchive,
        height: Height,
    ) -> Result<bool, ChainError> {
        Ok(self.backfill_heights(archive, height, 1)? > 0)
    }

    /// Performs [`Self::backfill_height`] for up to `max_count` heights of one segment, from
    /// `last_height` down, and copies that segment once. Returns the number of heights.
    pub fn backfill_heights(
        &self,
        archive: &impl BlockArchive,
        last_height: Height,
        max_count: usize,
    ) -> Result<usize, ChainError> {
        let lower_heights =
            (1..last_height.0).rev().take_while(|&height| !HeightLog::is_batch_end(height, 0));
        let heights = std::iter::once(last_height).chain(lower_heights.map(Height)).take(max_count);
        let record_count = self.backfill_history_records(archive, heights.clone())?;
        Ok(record_count.max(self.backfill_blocks(archive, heights)?))
    }

    /// Stores the records of the descending `heights`, until one is present, absent or false.
    fn backfill_history_records(
        &self,
        archive: &impl BlockArchive,
        heights: impl Iterator<Item = Height>,
    ) -> Result<usize, ChainError> {
        let (log, mut records) = (&self.store.logs.history, Vec::<HistoryRecord>::new());
        for height in heights.take_while(|&height| self.is_missing(log, height)) {
            let record =
                archive.read_history_record(height).filter(|record| match records.last() {
                    Some(next) => next.frontier.get_root() == record.compute_root(),
                    None => self.verify_history_record(record),
                });
            let Some(record) = record else { break };
            records.push(record);
        }
        records.reverse();
        let _guard = self.store.pruning_lock.lock();
        records.retain(|record| self.is_missing(log, record.get_height()));
        self.store.write_history_records(&records)?;
        records.iter().for_each(log_history_repair);
        Ok(records.len())
    }

    /// Stores the blocks of the descending `heights`, until one is present, absent or false.
    fn backfill_blocks(
        &self,
        archive: &impl BlockArchive,
        heights: impl Iterator<Item = Height>,
    ) -> Result<usize, ChainError> {
        let (log, mut blocks, mut size_bytes) =
            (&self.store.logs.blocks, Vec::<FinalBlock>::new(), 0);
        for height in heights.take_while(|&height| self.is_missing(log, height)) {
            let Some(FinalBlock { block, .. }) = archive.read_block(height) else { break };
            let certificate = match blocks.last().map(|child| &child.block.header) {
                Some(child) => get_parent_certificate(child, &block.header),
                None => self.find_stored_certificate(&block.header),
            };
            let Some(certificate) = certificate.filter(|_| block.is_body_consistent()) else {
                break;
            };
            size_bytes += block.header.sum_body_bytes() as usize;
            blocks.push(FinalBlock { block, certificate });
            if HeightLog::is_batch_end(height.0.saturating_sub(1), size_bytes) {
                break;
            }
        }
        blocks.reverse();
        let _guard = self.store.pruning_lock.lock();
        blocks.retain(|block| self.is_missing(log, block.get_height()));
        self.write_old_blocks(&mut blocks)?;
        Ok(blocks.len())
    }

    /// Stores an untrusted block if it is missing and the verified chain names it, and returns whether it does.
    pub(super) fn backfill_block(
        &self,
        FinalBlock { block, .. }: FinalBlock,
    ) -> Result<bool, ChainError> {
        let (height, certificate) =
            (block.header.height, self.find_stored_certificate(&block.header));
        let Some(certificate) = certificate.filter(|_| block.is_body_consistent()) else {
            return Ok(false);
        };
        let write_block = || self.write_old_blocks(&mut [FinalBlock { block, certificate }]);
        self.write_if_missing(&self.store.logs.blocks, height, write_block)
    }

    /// Restores the missing records that the upgrade has moved to `import/`, and that the verified
    /// chain or `pinned_block` now names. It changes no file there.
    pub fn import_former_records(
        &self,
        pinned_block: Option<PinnedBlock>,
    ) -> Result<(), ChainError> {
        let directory = self.store.directory.join(IMPORT_DIRECTORY_NAME);
        let archive = match BlockLogs::open(&directory, HeightLog::open_read_only) {
            Ok(archive) => archive,
            Err(error) => {
                tracing::warn!(%error, "cannot open {directory}");
                return Ok(());
            }
        };
        let mut heights = HeightSet::new();
        for (source, log) in archive.list_logs().into_iter().zip(self.store.logs.list_logs()) {
            heights
                .extend(source.get_intact_heights().intersection(&self.get_missing_heights(log)));
        }
        let pinned_height = pinned_block.map_or(0, |block| block.height.0);
        for gap in heights.into_iter().rev() {
            let pinned_range = gap.contains(&pinned_height).then(|| *gap.start()..=pinned_height);
            for range in [gap].into_iter().chain(pinned_range) {
                let (last_height, mut height_count) = (*range.end(), 0);
                for height in range.rev().map(Height) {
                    if !self.import_height(&archive, height, pinned_block)? {
                        break;
                    }
                    height_count += 1;
                }
                if height_count > 0 {
                    let message = "verified and restored records from import/";
                    tracing::info!(event = "blocks_imported", last_height, height_count, message);
                }
            }
        }
        Ok(())
    }

    /// Returns whether `archive` has a verified record of `height`.
    fn import_height(
        &self,
        archive: &BlockLogs,
        height: Height,
        pinned_block: Option<PinnedBlock>,
    ) -> Result<bool, ChainError> {
        let pinned_id = pinned_block.filter(|pin| pin.height == height).map(|pin| pin.block_id);
        let mut records = HeightRecords::read_from(archive, height);
        records.retain_linked(Link {
            block_id: self.find_block_id(height).or(pinned_id),
            history_root: self.find_history_root(height),
        });
        let (store, logs) = (&self.store, &self.store.logs);
        if let Some(results) = &records.results {
            self.write_if_missing(&logs.results, height, || store.write_results(results))?;
        }
        if let Some(record) = &records.history_record {
            self.write_if_missing(&logs.history, height, || store.write_history_record(record))?;
        }
        if let Some(block) = &records.block {
            self.write_if_missing(&logs.blocks, height, || store.write_block(block))?;
        }
        Ok(records.list_presence().contains(&true))
    }
}

/// Returns the certificate that `child` holds for `header`, if that is its parent.
fn get_parent_certificate(child: &Header, header: &Header) -> Option<Certificate> {
    child.parent_certificate.clone().filter(|_| child.parent_id == header.compute_id())
}
