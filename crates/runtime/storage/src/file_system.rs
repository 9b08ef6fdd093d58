//! File and directory operations with explicit durability.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::error::{IoContext, Result, StorageError};

/// Mode of the files that hold public data.
pub(crate) const PUBLIC_FILE_MODE: u32 = 0o644;

const TEMPORARY_EXTENSION: &str = "tmp";

/// Durably replaces the file at `path` with `bytes` and the permissions `mode`.
///
/// A crash leaves either the old or the new content. The new content is staged in `<path>.tmp`,
/// so calls for the same `path` must not overlap.
pub fn write_file_atomically(path: impl AsRef<Path>, bytes: &[u8], mode: u32) -> Result<()> {
    let path = path.as_ref();
    let staged = StagedFile::create(path, mode)?;
    staged.file.write_at(0, bytes)?;
    staged.publish(path).map(drop)
}

/// An open file whose errors name its path. All I/O is positional, so clones are independent.
#[derive(Clone, Debug)]
pub(crate) struct DataFile {
    file: Arc<File>,
    path: Arc<Path>,
}

impl DataFile {
    pub fn open_read_only(path: &Path) -> Result<Self> {
        Self::open_with_options(path, OpenOptions::new().read(true))
    }

    pub fn open_writable(path: &Path) -> Result<Self> {
        Self::open_with_options(path, OpenOptions::new().read(true).write(true))
    }

    fn open_with_options(path: &Path, options: &OpenOptions) -> Result<Self> {
        let file = options.open(path).add_context("open", path)?;
        Ok(Self { file: Arc::new(file), path: path.into() })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn read_size_bytes(&self) -> Result<u64> {
        Ok(self.file.metadata().add_context("stat", &self.path)?.len())
    }

    /// Reads exactly `size_bytes` bytes. A file that ends earlier is corrupt.
    pub fn read_at(&self, offset: u64, size_bytes: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; size_bytes];
        match self.file.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                let cause = format!("file ends within the {size_bytes} bytes at offset {offset}");
                Err(StorageError::new_corrupt(&self.path, cause))
            }
            result => result.add_context("read", &self.path).map(|()| bytes),
        }
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).add_context("write", &self.path)
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().add_context("fdatasync", &self.path)
    }
}

/// A temporary file that is either published by an atomic rename or removed on drop.
#[derive(Debug)]
pub(crate) struct StagedFile {
    pub file: DataFile,
    is_renamed: bool,
}

impl StagedFile {
    /// Creates `<base_path>.tmp`, replacing a file that a crash left there.
    pub fn create(base_path: &Path, mode: u32) -> Result<Self> {
        let path = base_path.with_added_extension(TEMPORARY_EXTENSION);
        remove_file(&path)?;
        let file = DataFile::open_with_options(
            &path,
            OpenOptions::new().read(true).write(true).create_new(true).mode(mode),
        )?;
        let staged = Self { file, is_renamed: false };
        // The mode at creation is reduced by the umask.
        let permissions = Permissions::from_mode(mode);
        staged.file.file.set_permissions(permissions).add_context("chmod", &path)?;
        Ok(staged)
    }

    /// Makes the content durable under `path`, which must be in the same directory.
    pub fn publish(mut self, path: &Path) -> Result<DataFile> {
        self.file.file.sync_all().add_context("fsync", &self.file.path)?;
        fs::rename(&self.file.path, path).add_context("rename a temporary file to", path)?;
        self.is_renamed = true;
        sync_parent_directory(path)?;
        Ok(DataFile { file: Arc::clone(&self.file.file), path: path.into() })
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if !self.is_renamed {
            // A file that cannot be removed now is removed or replaced after the next start.
            let _ = fs::remove_file(&self.file.path);
        }
    }
}

/// Removes the file at `path` if it exists. The removal is not yet durable.
pub(crate) fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path).add_context("remove", path) {
        Err(error) if error.is_file_missing() => Ok(()),
        result => result,
    }
}

/// Durably links the file at `path` as `<path>.<number>.unreadable`, before it is replaced.
pub(crate) fn keep_unreadable_file(path: &Path) -> Result<()> {
    let mut paths = (0..).map(|number| path.with_added_extension(format!("{number}.unreadable")));
    let link_path = paths.find(|path| path.symlink_metadata().is_err()).expect("numbers never end");
    fs::hard_link(path, &link_path).add_context("link", &link_path)?;
    sync_parent_directory(path)
}

pub(crate) fn sync_directory(directory: &Path) -> Result<()> {
    File::open(directory).and_then(|file| file.sync_all()).add_context("fsync", directory)
}

pub(crate) fn sync_parent_directory(path: &Path) -> Result<()> {
    sync_directory(get_parent_directory(path))
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Durably creates `directory` and its missing ancestors.
pub fn create_directory(directory: &Path) -> Result<()> {
    create_directory_with_mode(directory, 0o777)
}

/// Performs [`create_directory`] with the permissions `mode`, less the umask.
pub fn create_directory_with_mode(directory: &Path, mode: u32) -> Result<()> {
    let missing_directories: Vec<&Path> = directory
        .ancestors()
        .take_while(|ancestor| !ancestor.as_os_str().is_empty() && !ancestor.is_dir())
        .collect();
    (DirBuilder::new().recursive(true).mode(mode).create(directory))
        .add_context("create directory", directory)?;
    missing_directories.into_iter().try_for_each(sync_parent_directory)
}

/// A directory whose files are named `<height>.<extension>`.
#[derive(Debug)]
pub(crate) struct HeightDirectory {
    pub path: PathBuf,
    extension: &'static str,
}

impl HeightDirectory {
    /// Creates the directory if necessary, removes temporary files and lists the heights.
    pub fn open(path: &Path, extension: &'static str) -> Result<(Self, BTreeSet<u64>)> {
        create_directory(path)?;
        for file_path in list_files(path)? {
            if file_path.extension().is_some_and(|extension| extension == TEMPORARY_EXTENSION) {
                remove_file(&file_path)?;
            }
        }
        // The previous process may have stopped between a rename and the directory fsync.
        sync_directory(path)?;
        Self::open_read_only(path, extension)
    }

    /// Lists the heights, of which a missing directory has none.
    pub fn open_read_only(path: &Path, extension: &'static str) -> Result<(Self, BTreeSet<u64>)> {
        let directory = Self { path: path.to_owned(), extension };
        let file_paths = match list_files(path) {
            Err(error) if error.is_file_missing() => Vec::new(),
            result => result?,
        };
        let heights = file_paths.iter().filter_map(|path| directory.parse_height(path)).collect();
        Ok((directory, heights))
    }

    pub fn get_file_path(&self, height: u64) -> PathBuf {
        self.path.join(format!("{height:020}.{}", self.extension))
    }

    /// Durably removes the file of `height`.
    pub fn remove_file(&self, height: u64) -> Result<()> {
        remove_file(&self.get_file_path(height))?;
        sync_directory(&self.path)
    }

    fn parse_height(&self, file_path: &Path) -> Option<u64> {
        let height = file_path.file_stem()?.to_str()?.parse().ok()?;
        (self.get_file_path(height) == file_path).then_some(height)
    }
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory).add_context("list", directory)?;
    entries.map(|entry| Ok(entry.add_context("list", directory)?.path())).collect()
}

/// Reads the whole file at `path`, and fails if it exceeds `max_bytes`. The buffer of a regular file
/// is allocated once, so no copy of a secret remains in freed memory.
pub fn read_file_within(path: &Path, max_bytes: u64) -> io::Result<Vec<u8>> {
    let check_size = |size_bytes| match size_bytes <= max_bytes {
        true => Ok(size_bytes as usize),
        false => Err(io::Error::new(
            io::ErrorKind::FileTooLarge,
            format!("the file exceeds {max_bytes} bytes"),
        )),
    };
    let file = File::open(path)?;
    let mut bytes = Vec::with_capacity(check_size(file.metadata()?.len())?);
    // A pipe or a device has no size in its metadata.
    check_size(file.take(max_bytes + 1).read_to_end(&mut bytes)? as u64)?;
    Ok(bytes)
}
