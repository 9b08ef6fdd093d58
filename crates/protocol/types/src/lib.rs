//! Wire types and their encoding.
//!
//! One serde definition gives both forms of a type: the binary form of [`encoding`], which is
//! hashed, signed, stored and sent between nodes, and the JSON form of the HTTP API.

pub mod api;
mod batch;
mod block;
mod bond;
mod certificate;
mod checkpoint;
pub mod clock;
mod diagnosis;
mod draw;
pub mod encoding;
mod events;
mod evidence;
mod formats;
mod genesis;
mod history;
mod identifiers;
mod key_path;
mod lane;
mod lane_schedule;
pub mod marketplace;
mod prices;
mod proof;
mod receipt;
mod round_interval;
mod schema;
mod snapshot_manifest;
mod state;
mod ticket_list;
mod transaction;
mod validator_transaction;
pub mod version1;
mod views;

pub use batch::*;
pub use block::*;
pub use bond::*;
pub use certificate::*;
pub use checkpoint::*;
pub use draw::*;
pub use events::*;
pub use evidence::*;
pub use genesis::*;
pub use history::*;
pub use identifiers::*;
pub use key_path::*;
pub use lane::*;
pub use lane_schedule::*;
pub use prices::*;
pub use proof::*;
pub use receipt::*;
pub use round_interval::ShortRoundWarning;
pub use snapshot_manifest::*;
pub use state::*;
pub use ticket_list::*;
pub use transaction::*;
pub use validator_transaction::*;
pub use views::*;
