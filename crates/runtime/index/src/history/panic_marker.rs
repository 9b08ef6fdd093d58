//! Keeps a panic in the history from stopping the node at every start.
//!
//! A panic aborts the process, and its cause is usually still on the disk at the next start.

use std::path::{Path, PathBuf};
use std::{fs, panic, thread};

pub(crate) const HISTORY_THREAD_NAME: &str = "index-history";
const STORE_THREAD_NAME: &str = "fjall:worker";
const MARKER_NAME: &str = "panicked";

/// Extends the process's panic hook. After a panic of a thread of the history in `directory`, the
/// next [`Indexer`](crate::Indexer) there runs without the history.
pub fn install_panic_hook(directory: PathBuf) {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        previous_hook(info);
        if matches!(thread::current().name(), Some(HISTORY_THREAD_NAME | STORE_THREAD_NAME)) {
            // A hook has no way to report its own failure.
            _ = fs::create_dir_all(&directory);
            _ = fs::write(directory.join(MARKER_NAME), []);
        }
    }));
}

/// Removes the marker, and returns whether there was one.
pub(crate) fn take_panic_marker(directory: &Path) -> bool {
    let path = directory.join(MARKER_NAME);
    fs::remove_file(&path).is_ok() || path.exists()
}
