//! The file system of the operating system.

use std::fmt::Debug;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{
    DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, lchown,
};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use super::interface::{EntryKind, FileSystem, OpenFile, OpenMode};

/// The serial number of a virtio disk, of an NVMe disk, and of the disk of a partition of either.
const SERIAL_PATHS: [&str; 4] = ["serial", "device/serial", "../serial", "../device/serial"];

static FSYNC_DELAY: OnceLock<Duration> = OnceLock::new();
static FSYNC_TIME_US: AtomicU64 = AtomicU64::new(0);

/// Emulates a slow disk: adds `delay` to each fsync of [`OsFileSystem`]. Only the first call counts.
pub fn set_fsync_delay(delay: Duration) {
    FSYNC_DELAY.get_or_init(|| delay);
}

/// Returns the time that this process's threads have spent in the fsyncs of [`OsFileSystem`].
pub fn get_fsync_time() -> Duration {
    Duration::from_micros(FSYNC_TIME_US.load(Ordering::Relaxed))
}

fn run_fsync(fsync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let start_time = Instant::now();
    FSYNC_DELAY.get().copied().into_iter().for_each(std::thread::sleep);
    let result = fsync();
    FSYNC_TIME_US.fetch_add(start_time.elapsed().as_micros() as u64, Ordering::Relaxed);
    result
}

/// The real file system.
#[derive(Debug)]
pub struct OsFileSystem;

impl FileSystem for OsFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        let mut options = File::options();
        options.read(true).write(mode != OpenMode::ReadOnly);
        let OpenMode::CreateNew(permissions) = mode else {
            return Ok(Arc::new(options.create(mode == OpenMode::CreateIfMissing).open(path)?));
        };
        let file = options.create_new(true).mode(permissions).open(path)?;
        // The mode at creation is reduced by the umask.
        file.set_permissions(Permissions::from_mode(permissions))?;
        Ok(Arc::new(file))
    }

    fn read_entry_kind(&self, path: &Path) -> io::Result<EntryKind> {
        let metadata = fs::metadata(path)?;
        Ok(if metadata.is_dir() { EntryKind::Directory } else { EntryKind::File(metadata.len()) })
    }

    fn read_file_identity(&self, path: &Path) -> io::Result<[u64; 3]> {
        let metadata = fs::metadata(path)?;
        let creation_time = metadata.created().ok();
        let age = creation_time.and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
        let creation_time_ns = age.map_or(0, |age| age.as_nanos() as u64);
        Ok([metadata.ino(), creation_time_ns, read_serial_checksum(metadata.dev())])
    }

    fn inherit_owner(&self, path: &Path) -> io::Result<()> {
        lchown(path, Some(path.with_file_name(".").metadata()?.uid()), None)
    }

    fn add_permissions(&self, path: &Path, mode: u32) -> io::Result<()> {
        let old_mode = fs::metadata(path)?.mode();
        if old_mode & mode == mode {
            return Ok(());
        }
        fs::set_permissions(path, Permissions::from_mode(old_mode | mode))
    }

    fn rename_entry(&self, old_path: &Path, new_path: &Path) -> io::Result<()> {
        fs::rename(old_path, new_path)
    }

    fn link_file(&self, path: &Path, link_path: &Path) -> io::Result<()> {
        fs::hard_link(path, link_path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn create_directories(&self, directory: &Path, mode: u32) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(mode).create(directory)
    }

    fn remove_directory(&self, directory: &Path) -> io::Result<()> {
        fs::remove_dir_all(directory)
    }

    fn list_directory(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect()
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let file = File::open(directory)?;
        run_fsync(|| File::sync_all(&file))
    }

    fn lock_directory(&self, directory: &Path) -> io::Result<Box<dyn Debug + Send + Sync>> {
        let file = File::open(directory)?;
        file.try_lock()?;
        Ok(Box::new(LockedFile(file)))
    }
}

impl OpenFile for File {
    fn read_size_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        self.set_len(size_bytes)
    }

    fn sync_data(&self) -> io::Result<()> {
        run_fsync(|| File::sync_data(self))
    }

    fn sync_all(&self) -> io::Result<()> {
        run_fsync(|| File::sync_all(self))
    }
}

#[derive(Debug)]
struct LockedFile(File);

impl Drop for LockedFile {
    fn drop(&mut self) {
        // Closing alone would keep the lock while a forked child still holds the descriptor.
        let _ = self.0.unlock();
    }
}

/// A volume that is created from a disk snapshot keeps its inodes, but gets a new serial number.
fn read_serial_checksum(device: u64) -> u64 {
    let (major, minor) = (rustix::fs::major(device as _), rustix::fs::minor(device as _));
    let read_serial = |name| fs::read(format!("/sys/dev/block/{major}:{minor}/{name}")).ok();
    let serial = SERIAL_PATHS.into_iter().find_map(read_serial).unwrap_or_default();
    crc32fast::hash(serial.trim_ascii()).into()
}

/// Reads the whole file at `path`, and fails if it exceeds `max_bytes`. The buffer of a regular file
/// is allocated once, so no copy of a secret remains in freed memory.
pub fn read_file_within(path: &Path, max_bytes: u64) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = Vec::with_capacity(check_file_size(file.metadata()?.len(), max_bytes)?);
    // A pipe or a device has no size in its metadata.
    check_file_size(file.take(max_bytes + 1).read_to_end(&mut bytes)? as u64, max_bytes)?;
    Ok(bytes)
}

pub(super) fn check_file_size(size_bytes: u64, max_bytes: u64) -> io::Result<usize> {
    (size_bytes <= max_bytes).then_some(size_bytes as usize).ok_or_else(|| {
        io::Error::new(io::ErrorKind::FileTooLarge, format!("the file exceeds {max_bytes} bytes"))
    })
}
