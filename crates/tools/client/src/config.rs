//! Settings of a [`Client`](crate::Client).

use std::path::PathBuf;
use std::time::Duration;

use dervanta_types::{ChainId, Checkpoint};

use crate::Observer;
use crate::node::DEFAULT_REQUEST_TIMEOUT;

/// Settings of a [`Client`](crate::Client). Start from [`ClientConfig::new`].
#[derive(Clone)]
pub struct ClientConfig {
    /// Base URLs of the nodes. If they end with `#region=N`, the client prefers the nearest region.
    pub endpoints: Vec<String>,
    /// A trusted input. Obtain it from a source other than the nodes.
    pub chain_id: ChainId,
    /// A trusted checkpoint. A chain that is older than its evidence period needs one that is not:
    /// this one, or else that in `checkpoint_directory`, or else that of `checkpoint_urls`.
    pub checkpoint: Option<Checkpoint>,
    /// URLs that the application trusts to serve a checkpoint, such as `/v1/checkpoint` of its own
    /// nodes. The first that answers decides.
    pub checkpoint_urls: Vec<String>,
    /// Directory in which the client stores and renews its checkpoint; `None` stores nothing.
    pub checkpoint_directory: Option<PathBuf>,
    /// Directory through which short-lived clients share their highest verified height, so that no
    /// read of a later one returns a lower height; `None` stores nothing.
    pub height_directory: Option<PathBuf>,
    /// Called after every HTTP request.
    pub observer: Option<Observer>,
    /// Accepts state of any age, also from nodes that are not synced. It is still verified.
    pub allow_stale: bool,
    /// Maximum age of current state by the local clock. `None` means three round intervals, and
    /// at least 15 seconds, plus 10 seconds for clock skew.
    pub max_state_age: Option<Duration>,
    /// Timeout of one HTTP request, in addition to its long-poll time.
    pub request_timeout: Duration,
    /// Timeout of one read, over all endpoints.
    pub read_timeout: Duration,
    /// Timeout of [`Client::execute_operation`](crate::Client::execute_operation).
    pub send_timeout: Duration,
}

impl ClientConfig {
    /// Returns the default settings for `endpoints` on the chain `chain_id`.
    pub fn new(endpoints: Vec<String>, chain_id: ChainId) -> Self {
        Self {
            endpoints,
            chain_id,
            checkpoint: None,
            checkpoint_urls: Vec::new(),
            checkpoint_directory: crate::get_default_checkpoint_directory(),
            height_directory: None,
            observer: None,
            allow_stale: false,
            max_state_age: None,
            request_timeout: DEFAULT_REQUEST_TIMEOUT,
            read_timeout: Duration::from_secs(30),
            send_timeout: Duration::from_secs(60),
        }
    }
}
