//! The replaced segment files that may hold records which their replacements lack.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::error::Result;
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
        directory.get_file_path(self.first_height).with_added_extension(extension)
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
