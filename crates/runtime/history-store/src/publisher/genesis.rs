//! Publishes the verified genesis files, and replaces false copies of them.

use dervanta_storage::StoragePath;

use super::{PublishedChain, Publisher};
use crate::ObjectSource;
use crate::error::{HistoryStoreError, Result};
use crate::layout::format_genesis_name;
use crate::reader::GENESIS_PART_BYTES;

/// An attempt can load a ledger, so failures double the number of segments until the next, up to this.
const MAX_RETRY_SEGMENT_COUNT: u64 = 256;

#[derive(Default)]
pub(super) struct GenesisProgress {
    /// Whether this process has compared the store's files.
    is_compared: bool,
    /// The number of segments since the files were last known to be published.
    segment_count: u64,
    error: Option<HistoryStoreError>,
}

impl Publisher {
    /// Returns why the last attempt to publish the genesis failed, once.
    pub fn take_genesis_error(&mut self) -> Option<HistoryStoreError> {
        self.genesis.error.take()
    }

    /// A node can run without an intact genesis ledger, so a failure delays no segment.
    pub(super) fn publish_genesis(&mut self, chain: &impl PublishedChain) {
        let files = Vec::from_iter(chain.list_genesis_files().into_iter().map(|path| {
            let file_name = path.get_path().file_name().unwrap_or_default().to_string_lossy();
            let name = format_genesis_name(&self.chain_id, &file_name);
            (path, name)
        }));
        let has_objects = files.iter().all(|(_, name)| self.directory.join(name).exists());
        if files.is_empty() || (has_objects && self.genesis.is_compared) {
            return;
        }
        let segment_count = self.genesis.segment_count + 1;
        self.genesis = GenesisProgress { segment_count, ..Default::default() };
        if segment_count.is_power_of_two() || segment_count.is_multiple_of(MAX_RETRY_SEGMENT_COUNT)
        {
            match self.publish_genesis_files(chain, &files, has_objects) {
                Ok(()) => {
                    self.genesis = GenesisProgress { is_compared: true, ..Default::default() }
                }
                Err(error) => self.genesis.error = Some(error),
            }
        }
    }

    /// `files` has each local path with the name of its object.
    fn publish_genesis_files(
        &self,
        chain: &impl PublishedChain,
        files: &[(StoragePath, String)],
        has_objects: bool,
    ) -> Result<()> {
        let mut differing_files = Vec::new();
        for (path, name) in files {
            if path.exists() && !have_same_content(path, &self.directory.join(name))? {
                differing_files.push((path, name));
            }
        }
        let (local_path, name) = &files[0];
        let directory = self.directory.join(name).get_parent();
        // Two true copies can differ, for example in the layout of their JSON.
        if has_objects
            && (differing_files.is_empty() || chain.find_genesis_fault(&directory).is_none())
        {
            return Ok(());
        }
        if let Some(cause) = chain.find_genesis_fault(&local_path.get_parent()) {
            return Err(HistoryStoreError::InvalidGenesis { cause });
        }
        for (path, name) in differing_files {
            let staged = self.create_staged_file()?;
            for offset in (0..path.read_size_bytes()?.unwrap_or(0)).step_by(GENESIS_PART_BYTES) {
                staged.file.write_at(offset, &read_part(path, offset)?.unwrap_or_default())?;
            }
            self.create_public_directory(directory.clone())?;
            staged.publish(&self.directory.join(name))?;
        }
        // The local files can have changed since their verification.
        (chain.find_genesis_fault(&directory))
            .map_or(Ok(()), |cause| Err(HistoryStoreError::reject_object(name, cause)))
    }
}

fn have_same_content(path: &StoragePath, other_path: &StoragePath) -> Result<bool> {
    let mut offset = 0;
    loop {
        let part = read_part(path, offset)?;
        if part != read_part(other_path, offset)? {
            return Ok(false);
        }
        if part.is_none_or(|bytes| bytes.is_empty()) {
            return Ok(true);
        }
        offset += GENESIS_PART_BYTES as u64;
    }
}

fn read_part(path: &StoragePath, offset: u64) -> Result<Option<Vec<u8>>> {
    let file_name = path.get_path().file_name().unwrap_or_default().to_string_lossy();
    path.get_parent().read_range(&file_name, offset, GENESIS_PART_BYTES)
}
