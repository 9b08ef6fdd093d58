//! The file that keeps the beacons that a node serves before their blocks.
//!
//! Such a beacon decides the closed draws, and a lost group cannot sign it again. The slot of a
//! height is `height % SLOT_COUNT`. A slot needs no height or checksum, since a reader verifies
//! the signature, and all slots share one sector, so no write is torn.

use dervanta_crypto::BlsSignature;
use dervanta_storage::{DataFile, Result, StoragePath};
use dervanta_types::Height;

use crate::{ChainError, ChainState};

const FILE_NAME: &str = "next-beacons";
pub(super) const SLOT_COUNT: u64 = 8;
const SLOT_BYTES: usize = 48;

pub(super) struct BeaconFile(DataFile);

impl BeaconFile {
    /// Opens or creates the file in `directory`.
    pub fn open(directory: &StoragePath) -> Result<Self> {
        let file = DataFile::open_or_create(&directory.join(FILE_NAME))?;
        let size_bytes = file.read_size_bytes()?.min(SLOT_COUNT * SLOT_BYTES as u64) as usize;
        // The last fsync may have failed or never run. Only a new write then makes the slots durable.
        if size_bytes > 0
            && let Ok(slots) = file.read_at(0, size_bytes)
        {
            file.write_at(0, &slots)?;
            file.sync_data()?;
        }
        Ok(Self(file))
    }

    /// Makes the `beacon` of `height` durable.
    pub fn write_beacon(&self, height: Height, beacon: &BlsSignature) -> Result<()> {
        self.0.write_at(get_slot_offset(height), &beacon.0)?;
        self.0.sync_data()
    }
}

/// Returns the verified beacon of the height after the tip of `state`, if `data_directory` holds
/// it. Changes no file.
pub fn load_next_beacon(
    data_directory: impl Into<StoragePath>,
    state: &ChainState,
) -> Result<Option<BlsSignature>, ChainError> {
    let offset = get_slot_offset(state.tip.height.get_next());
    let file = DataFile::open_read_only(&data_directory.into().join(FILE_NAME));
    match file.and_then(|file| file.read_at(offset, SLOT_BYTES)) {
        Err(error) if error.is_file_missing() || error.is_corruption() => Ok(None),
        bytes => Ok(bytes?
            .try_into()
            .ok()
            .map(BlsSignature)
            .filter(|beacon| state.is_next_beacon(beacon))),
    }
}

fn get_slot_offset(height: Height) -> u64 {
    height.0 % SLOT_COUNT * SLOT_BYTES as u64
}
