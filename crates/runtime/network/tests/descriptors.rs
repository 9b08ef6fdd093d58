//! The reserve of file descriptors. The test lowers `RLIMIT_NOFILE`, so it has its own process.

use std::fs::File;
use std::os::fd::AsRawFd;

use dervanta_network::check_inbound_descriptor;
use nix::sys::resource::{Resource, setrlimit};

#[test]
fn refuses_the_highest_eighth_of_the_descriptors() {
    setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
    let files = std::iter::from_fn(|| File::open("/dev/null").ok());
    let (accepted, refused): (Vec<_>, Vec<_>) =
        files.partition(|file| check_inbound_descriptor(file).is_ok());
    assert_eq!(accepted.iter().map(File::as_raw_fd).max(), Some(223));
    assert_eq!(refused.iter().map(File::as_raw_fd).min(), Some(224));
}
