//! The append-only text files of a [`SigningLog`](super::SigningLog).

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use dervanta_types::ChainId;
use parking_lot::Mutex;

/// Size from which the lines in memory start a new generation. Two generations are kept.
const MAX_MEMORY_BYTES: usize = 16 << 20;
/// The same for the file of an item, which is read whenever that item is signed for.
const MAX_ITEM_FILE_BYTES: u64 = 128 << 10;
const PREVIOUS_EXTENSION: &str = "previous";

/// Returns the directory for the wallet at `wallet_path` on the chain `chain_id`. It is beside the
/// target of a symbolic link, so that all paths of one wallet share it.
pub fn get_state_directory(wallet_path: &Path, chain_id: &ChainId) -> PathBuf {
    let target_path =
        wallet_path.is_symlink().then(|| fs::canonicalize(wallet_path).ok()).flatten();
    target_path
        .as_deref()
        .unwrap_or(wallet_path)
        .with_added_extension("state")
        .join(chain_id.to_string())
}

/// Creates the directory of [`get_state_directory`] durably.
pub fn create_state_directory(wallet_path: &Path, chain_id: &ChainId) -> io::Result<PathBuf> {
    let directory = std::path::absolute(get_state_directory(wallet_path, chain_id))?;
    if !directory.is_dir() {
        fs::create_dir_all(&directory)?;
        directory.ancestors().skip(1).take(2).try_for_each(|path| File::open(path)?.sync_all())?;
    }
    Ok(directory)
}

/// How long the lines of a file must last.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Retention {
    /// Until thousands of later lines have followed.
    Recent,
    /// For good.
    Permanent,
    /// For good, and also after a power loss.
    Synced,
}

#[derive(Default)]
struct MemoryFiles {
    /// The previous generation, and the current one.
    generations: [HashMap<(ChainId, String), String>; 2],
    current_bytes: usize,
}

/// The files beside a wallet. Without a wallet, or if a write fails, the lines stay in memory.
#[derive(Default)]
pub(super) struct LogFiles {
    wallet_path: Option<PathBuf>,
    memory: Mutex<MemoryFiles>,
}

impl LogFiles {
    pub fn for_wallet(path: &Path) -> Self {
        let wallet_path = Some(std::path::absolute(path).unwrap_or_else(|_| path.into()));
        Self { wallet_path, memory: Mutex::default() }
    }

    /// Returns the lines of the file `name`, oldest first.
    pub fn read_text(&self, chain_id: &ChainId, name: &str) -> String {
        let mut text = String::new();
        if let Some(wallet_path) = &self.wallet_path {
            let path = get_state_directory(wallet_path, chain_id).join(name);
            for path in [path.with_extension(PREVIOUS_EXTENSION), path] {
                text += &String::from_utf8_lossy(&fs::read(path).unwrap_or_default());
                text.push('\n');
            }
        }
        let (key, memory) = ((*chain_id, name.to_owned()), self.memory.lock());
        text.extend(memory.generations.iter().filter_map(|files| Some(files.get(&key)?.as_str())));
        text
    }

    /// Appends the whole `lines` to the file `name`. A wallet may be on a read-only medium, so a
    /// failure is logged and not returned.
    pub fn append_lines(&self, chain_id: &ChainId, name: &str, lines: &str, retention: Retention) {
        if let Some(wallet_path) = &self.wallet_path {
            let result = create_state_directory(wallet_path, chain_id)
                .and_then(|directory| append_to_file(&directory, name, lines, retention));
            let Err(error) = result else { return };
            tracing::warn!(?wallet_path, %error, "cannot store what is signed beside the wallet");
        }
        let MemoryFiles { generations: [previous, current], current_bytes } =
            &mut *self.memory.lock();
        if *current_bytes > MAX_MEMORY_BYTES {
            (*previous, *current_bytes) = (std::mem::take(current), 0);
        }
        *current_bytes += name.len() + lines.len();
        current.entry((*chain_id, name.to_owned())).or_default().push_str(lines);
    }
}

fn append_to_file(
    directory: &Path,
    name: &str,
    lines: &str,
    retention: Retention,
) -> io::Result<()> {
    let path = directory.join(name);
    let mut file = crate::lock_file(&path, File::options().append(true).create(true))?;
    // The leading line end separates the lines from any that a power loss has truncated.
    file.write_all(format!("\n{lines}").as_bytes())?;
    match retention {
        Retention::Recent if file.metadata()?.len() > MAX_ITEM_FILE_BYTES => {
            let previous_path = path.with_extension(PREVIOUS_EXTENSION);
            fs::rename(&path, previous_path)?;
            // A process that waits for the lock expects a file at `path`.
            File::options().append(true).create(true).open(path).map(drop)
        }
        Retention::Synced => file.sync_data().and_then(|()| File::open(directory)?.sync_all()),
        Retention::Recent | Retention::Permanent => Ok(()),
    }
}
