//! The system calls on an open file.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use dervanta_storage::OpenFile;
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;

use crate::disk::{Disk, WriteFault, create_device_error};
use crate::namespace::SharedInode;

#[derive(Debug)]
pub(crate) struct MemoryFile {
    /// It is locked before `inode`.
    pub disk: Arc<Mutex<Disk>>,
    pub inode: SharedInode,
    pub is_writable: bool,
}

impl MemoryFile {
    fn lock_for_write(&self) -> io::Result<MutexGuard<'_, Disk>> {
        self.is_writable.then(|| self.disk.lock()).ok_or(ErrorKind::PermissionDenied.into())
    }
}

impl OpenFile for MemoryFile {
    fn read_size_bytes(&self) -> io::Result<u64> {
        Ok(self.inode.lock().content.cached.get_size_bytes() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let inode = self.inode.lock();
        if inode.is_unreadable {
            return Err(create_device_error());
        }
        if buffer.len() > inode.content.cached.get_size_bytes().saturating_sub(offset as usize) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        inode.content.cached.read_at(offset as usize, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.lock_for_write()?;
        let result = disk.begin_write();
        let written_bytes = match result {
            Ok(()) => bytes.len(),
            Err(WriteFault::Error) => disk.rng.random_range(0..=bytes.len()),
            Err(WriteFault::Stop) => 0,
        };
        if written_bytes > 0 {
            self.inode.lock().content.write_at(offset as usize, &bytes[..written_bytes]);
        }
        Ok(result?)
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.lock_for_write()?.begin_write()?;
        self.inode.lock().content.set_size(size_bytes as usize);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut disk = self.disk.lock();
        disk.sync_count += 1;
        let result = disk.begin_write();
        match result {
            Ok(()) => self.inode.lock().content.complete_sync(),
            Err(WriteFault::Error) => self.inode.lock().content.fail_sync(),
            Err(WriteFault::Stop) => {}
        }
        Ok(result?)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.sync_data()
    }
}
