//! The file that keeps the newest state certificates across a restart.
//!
//! No block holds the tip's certificate, and a paused chain cannot sign it again. Writes alternate
//! between two checksummed slots, so that a torn write leaves the previous one.

use dervanta_crypto::{Hash, hash_parts};
use dervanta_storage::{DataFile, Result, StoragePath};
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::{ChainId, Height};

use crate::certified_states::CertifiedStates;

const FILE_NAME: &str = "state-certificates";
/// A slot is the checksum, the little-endian size of the record in 2 bytes, and the record.
const SLOT_BYTES: usize = 4096;

pub(crate) struct CertificateFile {
    file: DataFile,
    chain_id: ChainId,
    /// The content of the newer slot.
    states: CertifiedStates,
    /// Index of the slot that the next write replaces.
    next_slot_index: usize,
}

impl CertificateFile {
    /// Opens or creates the file in `directory`. A slot that is unreadable, damaged or from another
    /// chain counts as empty, because the next certificate replaces it.
    pub fn open(directory: &StoragePath, chain_id: ChainId) -> Result<Self> {
        let file = DataFile::open_or_create(&directory.join(FILE_NAME))?;
        let slots = [0, 1].map(|index| read_slot(&file, &chain_id, index).unwrap_or_default());
        let newer_index = usize::from(get_heights(&slots[1]) >= get_heights(&slots[0]));
        if slots[newer_index].newest.is_some() {
            // The slot's fsync may have failed or never run. Only a new write then makes it durable.
            write_slot(&file, &chain_id, newer_index, &slots[newer_index])?;
        }
        Ok(Self { file, chain_id, states: slots[newer_index], next_slot_index: 1 - newer_index })
    }

    pub fn get_states(&self) -> CertifiedStates {
        self.states
    }

    /// Makes `states` durable, unless the stored ones are as new.
    pub fn write_states(&mut self, states: CertifiedStates) -> Result<()> {
        if get_heights(&states) <= get_heights(&self.states) {
            return Ok(());
        }
        write_slot(&self.file, &self.chain_id, self.next_slot_index, &states)?;
        (self.states, self.next_slot_index) = (states, 1 - self.next_slot_index);
        Ok(())
    }
}

fn write_slot(
    file: &DataFile,
    chain_id: &ChainId,
    index: usize,
    states: &CertifiedStates,
) -> Result<()> {
    let record = encode_versioned(states);
    let checksum = compute_checksum(chain_id, &record);
    let mut slot = [&checksum.0[..], &(record.len() as u16).to_le_bytes(), &record].concat();
    slot.resize(SLOT_BYTES, 0);
    file.write_at((index * SLOT_BYTES) as u64, &slot)?;
    file.sync_data()
}

fn read_slot(file: &DataFile, chain_id: &ChainId, index: usize) -> Option<CertifiedStates> {
    let slot = file.read_at((index * SLOT_BYTES) as u64, SLOT_BYTES).ok()?;
    let (checksum, rest) = slot.split_first_chunk()?;
    let (size, rest) = rest.split_first_chunk()?;
    let record = rest.get(..usize::from(u16::from_le_bytes(*size)))?;
    (compute_checksum(chain_id, record).0 == *checksum).then(|| decode_versioned(record).ok())?
}

fn compute_checksum(chain_id: &ChainId, record: &[u8]) -> Hash {
    hash_parts("dervanta/state-certificates", &[&chain_id.0, record])
}

fn get_heights(states: &CertifiedStates) -> [Option<Height>; 2] {
    [states.newest, states.logged].map(|state| state.map(|state| state.get_height()))
}
