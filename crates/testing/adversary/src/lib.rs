//! Byzantine behaviours, as filters around the production state machines.
//!
//! A faulty validator runs an unmodified replica and data path. [`ReplicaAdversary`] and
//! [`DataPathAdversary`] drop, delay, change and add to their inputs and actions. They do no I/O,
//! so the simulator and `dervanta-byzantine` run the same code. `docs/testing/byzantine-node.md`
//! describes each [`Behaviour`].

mod behaviour;
mod control;
mod data_path;
mod delay_queue;
mod extension;
mod flood;
mod forgery;
mod key_setup;
mod replica;
mod sync;

pub use behaviour::{Behaviour, Settings};
pub use control::{Control, Partition};
pub use data_path::DataPathAdversary;
pub use extension::{BackendWrapper, FaultyExtension, SharedDataPath};
pub use flood::MessageFlood;
pub use forgery::create_invalid_batch;
pub use key_setup::FaultyMember;
pub use replica::ReplicaAdversary;
pub use sync::{falsify_catch_up_message, falsify_sync_message};
