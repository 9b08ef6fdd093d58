//! What the node and the SDK share of outgoing HTTP: TLS settings, bounded responses, and the
//! download of a checkpoint from trusted URLs.

mod builder;
mod checkpoint;
mod response;

pub use builder::create_http_client_builder;
pub use checkpoint::{
    CheckpointUrlError, MAX_CHECKPOINT_BYTES, OtherChainError, check_checkpoint_chain,
    fetch_checkpoint, fetch_newest_checkpoint, find_checkpoint_chain, is_http_url,
    parse_checkpoint,
};
pub use response::{RequestError, read_body_within};
