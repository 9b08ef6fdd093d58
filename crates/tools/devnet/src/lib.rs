//! A local network: one node process for each validator, on loopback.
//!
//! [`run_devnet`] is the `devnet` command. Tests and fault runners use the [`Devnet`] handle.
//! `docs/developers/devnet.md` describes the directory and the flags.

// Replaces the standard print macros, which panic if the stream is a closed pipe.
#[macro_use]
extern crate anstream;

mod account_keys;
pub mod command;
pub mod configuration;
pub mod creation;
mod demo;
mod directory;
mod duration;
pub mod exposition;
mod faucet;
pub mod files;
mod handle;
pub mod layout;
pub mod log;
pub mod manifest;
mod options;
pub mod ports;
pub mod process;
mod site;
mod supervisor;
pub mod testing;
pub mod views;

pub use self::account_keys::derive_account_seed;
pub use self::command::ARCHIVE_NODE_COUNT;
pub use self::demo::{DemoResult, run_demo};
pub use self::duration::parse_duration;
pub use self::handle::Devnet;
pub use self::manifest::{DevnetManifest, NodeManifest};
pub use self::options::{ChainFlags, DevnetOptions};
pub use self::ports::find_free_base_port;
pub use self::process::run_until_signal;
pub use self::supervisor::run_devnet;
