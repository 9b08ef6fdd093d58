//! Emulates power loss for real nodes, through `LD_PRELOAD`; see `docs/testing/fault-testing.md`.
//!
//! In a `node` process, it records what each fsync makes durable in the key and data directories.
//! Before `main`, it resets them to that record. It does not affect other processes.

#![cfg(target_os = "linux")]
#![expect(unsafe_code, reason = "it replaces functions of the C library")]

mod durable_tree;

use std::ffi::{c_int, c_long};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, fs, io};

use durable_tree::DurableTree;
use nix::libc;

const DIRECTORY_FLAGS: [&str; 2] = ["--key-directory", "--data-directory"];
/// One restart in this many keeps the unsynced writes, which a later power loss can still drop.
const CRASH_PERIOD: u64 = 3;

static TREES: OnceLock<Vec<DurableTree>> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_library;

extern "C" fn initialize_library() {
    let arguments = Vec::from_iter(env::args_os());
    if arguments.get(1).is_some_and(|command| command == "node") {
        let pairs = arguments.windows(2);
        let pairs = pairs.filter(|pair| DIRECTORY_FLAGS.iter().any(|&flag| pair[0] == flag));
        let trees = pairs.map(|pair| open_tree(Path::new(&pair[1]))).collect::<io::Result<_>>();
        TREES.get_or_init(|| trees.expect("cannot emulate a power loss"));
    }
}

fn open_tree(root: &Path) -> io::Result<DurableTree> {
    let tree = DurableTree::open(root)?;
    let restart_count = tree.count_start()?;
    if !tree.has_record()? {
        tree.record_tree()?;
    } else if !restart_count.is_multiple_of(CRASH_PERIOD) {
        let changed_paths = tree.drop_unsynced_writes()?;
        eprintln!("{}", serde_json::json!({ "event": "power_lost", "paths": changed_paths }));
    }
    Ok(tree)
}

fn sync_descriptor(system_call: c_long, descriptor: c_int) -> c_int {
    let link_path = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    if let (Some(trees), Ok(path)) = (TREES.get(), fs::read_link(&link_path))
        && let Some(tree) = trees.iter().find(|tree| tree.contains_path(&path))
    {
        tree.record_fsync(&link_path).expect("cannot record an fsync");
    }
    // SAFETY: Both system calls take one integer, and access no memory of this process.
    unsafe { libc::syscall(system_call, descriptor) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_descriptor(libc::SYS_fsync, descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync_descriptor(libc::SYS_fdatasync, descriptor)
}
