//! The system calls on paths.

use std::fmt::Debug;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dervanta_storage::{EntryKind, FileSystem, OpenFile, OpenMode};
use parking_lot::MutexGuard;

use crate::MemoryFileSystem;
use crate::disk::{Disk, WriteFault};
use crate::file::MemoryFile;
use crate::namespace::Entry;

impl MemoryFileSystem {
    fn begin_write(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.disk.lock();
        disk.begin_write()?;
        Ok(disk)
    }
}

impl FileSystem for MemoryFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        self.disk.lock().check_inode(path)?;
        let existing_inode = self.disk.lock().namespace.find_file(path);
        let inode = match (mode, existing_inode) {
            (OpenMode::CreateNew(_), _) | (OpenMode::CreateIfMissing, Err(_)) => {
                self.begin_write()?.create_file(path)?
            }
            (_, inode) => inode?,
        };
        let is_writable = mode != OpenMode::ReadOnly;
        Ok(Arc::new(MemoryFile { disk: self.disk.clone(), inode, is_writable }))
    }

    fn read_entry_kind(&self, path: &Path) -> io::Result<EntryKind> {
        self.disk.lock().check_inode(path)?;
        Ok(match self.disk.lock().namespace.find_entry(path)? {
            Entry::File(inode) => {
                EntryKind::File(inode.lock().content.cached.get_size_bytes() as u64)
            }
            Entry::Directory(_) => EntryKind::Directory,
        })
    }

    fn read_file_identity(&self, path: &Path) -> io::Result<[u64; 3]> {
        Ok([self.disk.lock().namespace.find_file(path)?.lock().id, 0, 0])
    }

    fn inherit_owner(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn add_permissions(&self, _path: &Path, _mode: u32) -> io::Result<()> {
        Ok(())
    }

    fn rename_entry(&self, old_path: &Path, new_path: &Path) -> io::Result<()> {
        self.disk.lock().check_inode(new_path)?;
        let namespace = &mut self.begin_write()?.namespace;
        let entry = namespace.find_entry(old_path)?;
        let (old_key, new_key) = (namespace.find_key(old_path)?, namespace.find_key(new_path)?);
        match (&entry, namespace.get_entry(&new_key)) {
            (Entry::File(_), Some(Entry::Directory(_))) => Err(ErrorKind::IsADirectory)?,
            (Entry::Directory(_), Some(Entry::File(_))) => Err(ErrorKind::NotADirectory)?,
            (_, Some(Entry::Directory(id))) if namespace.iter_entries(*id).next().is_some() => {
                Err(ErrorKind::DirectoryNotEmpty)?
            }
            _ => {}
        }
        namespace.change_entries(vec![(old_key, None), (new_key, Some(entry))]);
        Ok(())
    }

    fn link_file(&self, path: &Path, link_path: &Path) -> io::Result<()> {
        self.disk.lock().check_inode(path)?;
        let namespace = &mut self.begin_write()?.namespace;
        namespace.insert_entry(link_path, Entry::File(namespace.find_file(path)?))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.disk.lock().check_inode(path)?;
        self.disk.lock().namespace.find_file(path)?;
        self.begin_write()?.namespace.remove_entry(path)
    }

    fn create_directories(&self, directory: &Path, _mode: u32) -> io::Result<()> {
        if self.disk.lock().namespace.find_directory(directory).is_ok() {
            return Ok(());
        }
        self.begin_write()?.create_directories(directory)
    }

    fn remove_directory(&self, directory: &Path) -> io::Result<()> {
        for path in self.list_directory(directory)? {
            match self.read_entry_kind(&path)? {
                EntryKind::File(_) => self.remove_file(&path)?,
                EntryKind::Directory => self.remove_directory(&path)?,
            }
        }
        self.begin_write()?.namespace.remove_entry(directory)
    }

    fn list_directory(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        let namespace = &self.disk.lock().namespace;
        let entries = namespace.iter_entries(namespace.find_directory(directory)?);
        Ok(entries.map(|(name, _)| directory.join(name)).collect())
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let mut disk = self.disk.lock();
        if disk.write_fault == Some((disk.write_count, WriteFault::Stop)) {
            disk.interrupted_directory_id = disk.namespace.find_directory(directory).ok();
        }
        disk.begin_write()?;
        let directory_id = disk.namespace.find_directory(directory)?;
        disk.sync_count += 1;
        disk.namespace.sync_directory(directory_id);
        Ok(())
    }

    fn lock_directory(&self, directory: &Path) -> io::Result<Box<dyn Debug + Send + Sync>> {
        let mut disk = self.disk.lock();
        let directory_id = disk.namespace.find_directory(directory)?;
        let (holder, guard) = (disk.locks.entry(directory_id).or_default(), Arc::new(()));
        if holder.strong_count() > 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        *holder = Arc::downgrade(&guard);
        Ok(Box::new(guard))
    }
}
