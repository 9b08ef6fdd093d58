//! Keeps file descriptors free for storage, since a node stops if it cannot open a file.
//!
//! The kernel assigns the lowest free descriptor. If no socket keeps one of the highest numbers,
//! those remain for files, however many sockets the peers and the clients open together.

use std::io;
use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};

/// No socket may have a descriptor in this highest fraction of the limit.
const FILE_RESERVE_DIVISOR: u64 = 16;
/// The same for an accepted socket, so that the node can still dial its neighbours.
const DIAL_RESERVE_DIVISOR: u64 = 8;

/// Returns the soft `RLIMIT_NOFILE`.
pub(crate) fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Fails if an accepted `socket` has a descriptor that is reserved for dials or files. The caller
/// then closes it.
pub fn check_inbound_descriptor(socket: &impl AsRawFd) -> io::Result<()> {
    check_descriptor(socket.as_raw_fd() as u64, get_descriptor_limit(), DIAL_RESERVE_DIVISOR)
}

/// Fails if `socket` has a descriptor that is reserved for files.
pub(crate) fn check_outbound_descriptor(socket: &impl AsRawFd) -> io::Result<()> {
    check_descriptor(socket.as_raw_fd() as u64, get_descriptor_limit(), FILE_RESERVE_DIVISOR)
}

fn check_descriptor(descriptor: u64, limit: u64, reserve_divisor: u64) -> io::Result<()> {
    if descriptor < limit - limit / reserve_divisor {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "{descriptor} file descriptors are open, and the rest of RLIMIT_NOFILE {limit} is reserved"
    )))
}
