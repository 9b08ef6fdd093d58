//! Connects the DKG participant to the data path, the peers and the keys that consensus signs with,
//! without I/O; `docs/spec/key-setup.md` describes it.

mod driver;
mod fetcher;

pub use driver::{KeySetupDriver, POLL_INTERVAL};
