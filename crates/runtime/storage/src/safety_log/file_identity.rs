//! The properties of a file that no copy of it has.

use crate::error::{IoContext, Result};
use crate::file_system::DataFile;
use crate::header::{append_checksum, strip_checksum};

/// The second sector of the header's block, which no update of the header rewrites.
const IDENTITY_OFFSET: u64 = 512;
const FIELD_COUNT: usize = 3;
const ENCODED_BYTES: usize = FIELD_COUNT * size_of::<u64>() + size_of::<u32>();

/// The inode number, the creation time and the checksum of the disk's serial number. A field is 0
/// if the system does not report it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct FileIdentity([u64; FIELD_COUNT]);

impl FileIdentity {
    /// Returns the identity that `file` has now.
    pub fn inspect_file(file: &DataFile) -> Result<Self> {
        let (file_system, path) = (file.get_storage_path().get_file_system(), file.get_path());
        file_system.read_file_identity(path).add_context("stat", path).map(Self)
    }

    /// Returns the identity that is stored in `file`, if there is one.
    pub fn read_stored(file: &DataFile) -> Result<Option<Self>> {
        let bytes = file.read_at(IDENTITY_OFFSET, ENCODED_BYTES)?;
        Ok(strip_checksum(&bytes).map(|content| {
            Self(std::array::from_fn(|index| u64::from_le_bytes(content.as_chunks().0[index])))
        }))
    }

    pub fn write_stored(&self, file: &DataFile) -> Result<()> {
        file.write_at(IDENTITY_OFFSET, &append_checksum(self.0.map(u64::to_le_bytes).concat()))
    }

    /// Returns whether a field that both identities have differs.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).any(|(&own, other)| own != other && own != 0 && other != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::FileIdentity;

    #[test]
    fn compares_only_the_fields_that_both_systems_report() {
        let stored = FileIdentity([7, 1000, 55]);
        for fields in [[8, 1000, 55], [7, 1001, 55], [7, 1000, 56]] {
            assert!(stored.contradicts(&FileIdentity(fields)), "{fields:?}");
        }
        for fields in [[7, 1000, 55], [7, 0, 55], [7, 1000, 0]] {
            assert!(!stored.contradicts(&FileIdentity(fields)), "{fields:?}");
            assert!(!FileIdentity(fields).contradicts(&stored), "{fields:?}");
        }
    }
}
