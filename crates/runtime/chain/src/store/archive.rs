//! The records of final heights, and the logs that hold them.

use dervanta_state::migration::decode_results;
use dervanta_storage::{HeightLog, StorageError, StoragePath};
use dervanta_types::encoding::decode_versioned;
use dervanta_types::{BlockResults, FinalBlock, Height, HistoryRecord};

/// A source of the records of final heights. Each read returns `None` if its record is absent,
/// damaged or of another height. The reader verifies those of any archive but the node's own.
pub trait BlockArchive {
    /// Returns the block of `height`.
    fn read_block(&self, height: Height) -> Option<FinalBlock>;

    /// Returns the execution results of `height`.
    fn read_results(&self, height: Height) -> Option<BlockResults>;

    /// Returns the history record of `height`.
    fn read_history_record(&self, height: Height) -> Option<HistoryRecord>;
}

/// An archive in one directory, with a log for each kind of record.
pub(crate) struct BlockLogs {
    /// A block is fsynced before it is executed.
    pub blocks: HeightLog,
    /// It is durable up to the newest snapshot, and recovery recomputes the rest.
    pub results: HeightLog,
    /// As durable as `results`.
    pub history: HeightLog,
}

impl BlockLogs {
    /// Opens each log of `directory` with `open_log`.
    pub fn open(
        directory: &StoragePath,
        open_log: impl Fn(StoragePath) -> Result<HeightLog, StorageError>,
    ) -> Result<Self, StorageError> {
        let open_log = |name| open_log(directory.join(name));
        Ok(Self {
            blocks: open_log("blocks")?,
            results: open_log("results")?,
            history: open_log("history")?,
        })
    }

    pub fn list_logs(&self) -> [&HeightLog; 3] {
        [&self.blocks, &self.results, &self.history]
    }

    pub fn read_block_bytes(&self, height: Height) -> Option<Vec<u8>> {
        read_log_record(&self.blocks, "a block", height.0)
    }

    /// Returns the results of `height` in the format in which they are stored.
    pub fn read_results_bytes(&self, height: Height) -> Option<Vec<u8>> {
        read_log_record(&self.results, "block results", height.0)
    }
}

impl BlockArchive for BlockLogs {
    fn read_block(&self, height: Height) -> Option<FinalBlock> {
        let block = decode_versioned(&self.read_block_bytes(height)?).ok();
        let block = block.filter(|block: &FinalBlock| block.get_height() == height);
        if block.is_none() {
            self.blocks.mark_damaged(height.0..=height.0);
        }
        block
    }

    fn read_results(&self, height: Height) -> Option<BlockResults> {
        let results = decode_results(&self.read_results_bytes(height)?).ok()?;
        (results.height == height).then_some(results)
    }

    fn read_history_record(&self, height: Height) -> Option<HistoryRecord> {
        let bytes = read_log_record(&self.history, "a history record", height.0)?;
        decode_versioned(&bytes).ok().filter(|record: &HistoryRecord| record.get_height() == height)
    }
}

/// Returns the checksummed record of `height`, and logs a failure unless the damage is known.
pub(super) fn read_log_record(log: &HeightLog, record_name: &str, height: u64) -> Option<Vec<u8>> {
    let is_known = log.is_damaged(height);
    log.read(height).unwrap_or_else(|error| {
        if !is_known {
            tracing::warn!(height, %error, "cannot read {record_name}");
        }
        None
    })
}
