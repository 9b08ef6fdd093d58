//! The replaced segment files that may hold records which their replacements lack.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::error::{Result, StorageError};
use crate::file_system::{HeightDirectory, StoragePath};

/// Whether the log can take a kept file's records without its owner's verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trust {
    /// They were records of this log, and none has been removed on purpose since.
    Original,
    /// Only a search finds them, or they may have been erased as forged. Earlier releases gave
    /// every kept file this name.
    Unverified,
}

impl Trust {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Original => "original",
            Self::Unverified => "unreadable",
        }
    }
}

/// The name of a kept file, which is `<segment name>.<number>.<extension of trust>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeptFile {
    pub first_height: u64,
    number: u64,
    pub trust: Trust,
}

impl KeptFile {
    pub fn get_path(&self, directory: &HeightDirectory) -> StoragePath {
        let extension = format!("{}.{}", self.number, self.trust.get_extension());
        directory.format_path(self.first_height, 0).with_added_extension(extension)
    }

    fn parse_path(directory: &HeightDirectory, path: &StoragePath) -> Option<Self> {
        let mut parts = path.get_path().file_name()?.to_str()?.split('.');
        let (first_height, number) = (parts.next()?.parse().ok()?, parts.nth(1)?.parse().ok()?);
        ([Trust::Original, Trust::Unverified].into_iter())
            .map(|trust| Self { first_height, number, trust })
            .find(|file| file.get_path(directory).get_path() == path.get_path())
    }
}

/// The kept files of one directory. No other lock is taken while its lock is held.
#[derive(Debug)]
pub(super) struct KeptFiles(Mutex<BTreeSet<KeptFile>>);

impl KeptFiles {
    pub fn new(directory: &HeightDirectory) -> Self {
        let paths = directory.get_other_paths().iter();
        Self(Mutex::new(paths.filter_map(|path| KeptFile::parse_path(directory, path)).collect()))
    }

    /// Returns the files by ascending first height.
    pub fn list_files(&self) -> Vec<KeptFile> {
        self.0.lock().iter().copied().collect()
    }

    /// Durably links the segment of `first_height` as a kept file, before it is replaced.
    pub fn keep_segment(
        &self,
        directory: &HeightDirectory,
        first_height: u64,
        trust: Trust,
    ) -> Result<()> {
        self.link_file(directory, &directory.get_file_path(first_height), first_height, trust)
    }

    /// Prepares the replacement of the segment of `first_height`, whose read has failed with `error`.
    pub fn keep_unreadable_segment(
        &self,
        directory: &HeightDirectory,
        first_height: u64,
        error: &StorageError,
    ) -> Result<()> {
        if !error.is_metadata_damage() {
            return self.keep_segment(directory, first_height, Trust::Original);
        }
        directory.advance_generation(first_height);
        Ok(())
    }

    /// Keeps the files of earlier generations that a repair of the file system has made accessible.
    pub fn keep_abandoned_files(&self, directory: &HeightDirectory) -> Result<()> {
        for (first_height, path) in directory.list_abandoned_paths() {
            if path.exists() {
                self.link_file(directory, &path, first_height, Trust::Original)?;
                path.remove_file()?;
                path.get_parent().sync_directory()?;
            }
        }
        Ok(())
    }

    /// Durably makes every file [`Trust::Unverified`], so that no removed record returns.
    pub fn revoke_trust(&self, directory: &HeightDirectory) -> Result<()> {
        for file in self.list_files().into_iter().filter(|file| file.trust == Trust::Original) {
            let path = file.get_path(directory);
            self.link_file(directory, &path, file.first_height, Trust::Unverified)?;
            self.remove_file(directory, file)?;
        }
        Ok(())
    }

    /// Durably removes `file`.
    pub fn remove_file(&self, directory: &HeightDirectory, file: KeptFile) -> Result<()> {
        let path = file.get_path(directory);
        self.0.lock().remove(&file);
        path.remove_file()?;
        path.get_parent().sync_directory()
    }

    fn link_file(
        &self,
        directory: &HeightDirectory,
        path: &StoragePath,
        first_height: u64,
        trust: Trust,
    ) -> Result<()> {
        let file = ((0..).map(|number| KeptFile { first_height, number, trust }))
            .find(|file| !file.get_path(directory).exists())
            .expect("numbers never end");
        path.link_to(&file.get_path(directory))?;
        self.0.lock().insert(file);
        path.get_parent().sync_directory()
    }
}
