//! Assets, prize tables, plays, offers and grants.

mod play_file;
mod play_proof;
mod plays;
mod previous_plays;
mod records;
mod requests;

pub use self::play_file::PlayProofFile;
pub use self::play_proof::VerifiedPlay;
pub use self::plays::{PlayExecution, PlayStage, list_plays};
pub use self::requests::{
    compute_table_odds, create_play_request, find_top_prize, require_top_prizes,
};
