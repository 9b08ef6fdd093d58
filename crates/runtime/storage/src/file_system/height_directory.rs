//! A directory whose files are named by height.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use parking_lot::RwLock;

use super::create_directory;
use super::data_file::TEMPORARY_EXTENSION;
use super::path::StoragePath;
use crate::error::Result;

/// A directory whose files are named `<height>.<extension>`, or `<height>-<generation>.<extension>`
/// once the file system has refused to replace the previous name.
#[derive(Debug)]
pub(crate) struct HeightDirectory {
    path: StoragePath,
    extension: &'static str,
    other_paths: Vec<StoragePath>,
    /// The current generation of each height, unless it is 0.
    generations: RwLock<BTreeMap<u64, u64>>,
}

impl HeightDirectory {
    /// Creates the directory if necessary, removes temporary files and lists the heights.
    pub fn open(path: StoragePath, extension: &'static str) -> Result<(Self, BTreeSet<u64>)> {
        create_directory(&path)?;
        for file_path in path.list_directory()? {
            if file_path.get_path().extension() == Some(TEMPORARY_EXTENSION.as_ref()) {
                file_path.remove_file()?;
            }
        }
        // The previous process may have stopped between a rename and the directory fsync.
        path.sync_directory()?;
        Self::open_read_only(path, extension)
    }

    /// Lists the heights, of which a missing directory has none.
    pub fn open_read_only(
        path: StoragePath,
        extension: &'static str,
    ) -> Result<(Self, BTreeSet<u64>)> {
        let file_paths = path.list_directory()?;
        let mut directory =
            Self { path, extension, other_paths: Vec::new(), generations: RwLock::default() };
        let mut heights = BTreeSet::new();
        for path in file_paths {
            let Some((height, generation)) = directory.parse_name(path.get_path()) else {
                directory.other_paths.push(path);
                continue;
            };
            heights.insert(height);
            if generation > directory.get_generation(height) {
                directory.generations.write().insert(height, generation);
            }
        }
        Ok((directory, heights))
    }

    /// Returns the files with other names that the directory had when it was opened.
    pub fn get_other_paths(&self) -> &[StoragePath] {
        &self.other_paths
    }

    pub fn get_path(&self) -> &Path {
        self.path.get_path()
    }

    pub fn get_file_path(&self, height: u64) -> StoragePath {
        self.format_path(height, self.get_generation(height))
    }

    pub fn format_path(&self, height: u64, generation: u64) -> StoragePath {
        let suffix = if generation == 0 { String::new() } else { format!("-{generation}") };
        self.path.join(format!("{height:020}{suffix}.{}", self.extension))
    }

    /// Gives the file of `height` a new name, under which the caller creates it.
    pub fn advance_generation(&self, height: u64) {
        *self.generations.write().entry(height).or_default() += 1;
    }

    /// Returns the paths of the earlier generations, which may not exist, each with its height.
    pub fn list_abandoned_paths(&self) -> Vec<(u64, StoragePath)> {
        let generations = self.generations.read().clone().into_iter();
        let names =
            generations.flat_map(|(height, count)| (0..count).map(move |index| (height, index)));
        names.map(|(height, generation)| (height, self.format_path(height, generation))).collect()
    }

    /// Durably removes the files of `height`, the current one last.
    pub fn remove_file(&self, height: u64) -> Result<()> {
        (0..=self.get_generation(height)).try_for_each(|generation| {
            self.format_path(height, generation).remove_file()?;
            self.path.sync_directory()
        })
    }

    fn get_generation(&self, height: u64) -> u64 {
        self.generations.read().get(&height).copied().unwrap_or(0)
    }

    fn parse_name(&self, file_path: &Path) -> Option<(u64, u64)> {
        let stem = file_path.file_stem()?.to_str()?;
        let (height, generation) = stem.split_once('-').unwrap_or((stem, "0"));
        let (height, generation) = (height.parse().ok()?, generation.parse::<u16>().ok()?.into());
        (self.format_path(height, generation).get_path() == file_path)
            .then_some((height, generation))
    }
}
