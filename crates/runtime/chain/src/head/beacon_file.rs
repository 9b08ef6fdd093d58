//! The file that keeps the beacons that a node serves before their blocks.
//!
//! Such a beacon decides the closed draws, and a lost group cannot sign it again. The slot of a
//! height is `height % SLOT_COUNT`. A slot needs no height or checksum, since a reader verifies
//! the signature, and all slots share one sector, so no write is torn.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use dervanta_crypto::BlsSignature;
use dervanta_types::Height;

use crate::{ChainError, ChainState};

const FILE_NAME: &str = "next-beacons";
pub(super) const SLOT_COUNT: u64 = 8;
const SLOT_BYTES: usize = 48;

pub(super) struct BeaconFile(File);

impl BeaconFile {
    /// Opens or creates the file in `directory`.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        File::open(directory)?.sync_all()?;
        Ok(Self(file))
    }

    /// Makes the `beacon` of `height` durable.
    pub fn write_beacon(&self, height: Height, beacon: &BlsSignature) -> io::Result<()> {
        self.0.write_all_at(&beacon.0, get_slot_offset(height))?;
        self.0.sync_data()
    }
}

/// Returns the verified beacon of the height after the tip of `state`, if `data_directory` holds
/// it. Changes no file.
pub fn load_next_beacon(
    data_directory: &Path,
    state: &ChainState,
) -> Result<Option<BlsSignature>, ChainError> {
    let mut beacon = BlsSignature([0; SLOT_BYTES]);
    let offset = get_slot_offset(state.tip.height.get_next());
    let result = File::open(data_directory.join(FILE_NAME))
        .and_then(|file| file.read_exact_at(&mut beacon.0, offset));
    match result {
        Ok(()) => Ok(state.is_next_beacon(&beacon).then_some(beacon)),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            Ok(None)
        }
        Err(error) => Err(ChainError::NextBeacons(error)),
    }
}

fn get_slot_offset(height: Height) -> u64 {
    height.0 % SLOT_COUNT * SLOT_BYTES as u64
}
