//! Derives the inputs of the replica and of the data path from the state and a node's identity,
//! with real keys. Nothing here does I/O.

mod admission;
mod height_context;
mod keys;
mod member_keys;
mod overlay;
mod shard_cache;
mod tip;
mod validator_sets;

pub use admission::find_admission;
pub use height_context::{ContextBuilder, describe_tip};
pub use keys::{BlsGroupKeys, IdentitySigner};
pub use member_keys::{MemberKeyCache, MemberKeys};
pub use overlay::{build_overlay, find_local_id};
pub use shard_cache::ShardCache;
pub use tip::TipBuilder;
pub use validator_sets::ValidatorSetCache;
