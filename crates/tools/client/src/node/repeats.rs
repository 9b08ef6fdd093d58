//! Repetition of one request to an endpoint that balances requests between several nodes.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use dervanta_types::Height;
use dervanta_types::api::ErrorCode::*;
use reqwest::header::HeaderMap;
use tokio::time::Instant;

use crate::NodeError;

/// The response header in which a proxy states the number of its nodes.
const NODE_COUNT_HEADER: &str = "dervanta-node-count";
/// A random choice among up to five nodes misses the only usable one with probability below `10^-5`.
const REPEATS_PER_OTHER_NODE: u32 = 16;
/// The count for an answer that all nodes may share, and after which a read makes further attempts.
const ABSENCE_REPEATS_PER_OTHER_NODE: u32 = 2;
const MAX_REPEAT_COUNT: u32 = 64;
/// An answer is slow if it takes the time of all repeats divided by this.
const SLOW_ANSWER_DIVISOR: u32 = 4;

/// What is known about the nodes behind one URL.
#[derive(Default)]
pub(super) struct RepeatPolicy {
    other_node_count: AtomicU32,
    highest_height: AtomicU64,
}

impl RepeatPolicy {
    /// Records the node count in the `headers` of a response.
    pub fn record_headers(&self, headers: &HeaderMap) {
        let node_count: Option<u32> =
            headers.get(NODE_COUNT_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        self.other_node_count.store(node_count.unwrap_or(1).saturating_sub(1), Relaxed);
    }

    /// Returns the stated node count less one, at most `MAX_REPEAT_COUNT`.
    pub fn get_other_node_count(&self) -> u32 {
        self.other_node_count.load(Relaxed).min(MAX_REPEAT_COUNT)
    }

    /// Records that a node of the endpoint has reached `height`.
    pub fn record_height(&self, height: Height) {
        self.highest_height.fetch_max(height.0, Relaxed);
    }

    /// Calls the idempotent `send` again while another node of the endpoint may lack its error.
    /// No repeat starts later than `timeout` after the first call. If one slow answer has used up
    /// that time, the other nodes were not asked, so the error is a timeout.
    pub async fn repeat_request<T, F: Future<Output = Result<T, NodeError>>>(
        &self,
        timeout: Duration,
        send: impl Fn() -> F,
    ) -> Result<T, NodeError> {
        let (known_height, start_time) =
            (Height(self.highest_height.load(Relaxed)), Instant::now());
        let (mut repeat_count, mut max_repeat_count) = (0, 0);
        let mut has_slow_answer = false;
        loop {
            let send_time = Instant::now();
            let error = match send().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let allowed_count = self.count_repeats(&error, known_height);
            max_repeat_count = allowed_count.clamp(max_repeat_count, MAX_REPEAT_COUNT);
            if allowed_count == 0 || repeat_count >= max_repeat_count {
                return Err(error);
            }
            has_slow_answer |= send_time.elapsed() >= timeout / SLOW_ANSWER_DIVISOR;
            if start_time.elapsed() >= timeout {
                let is_inconclusive =
                    has_slow_answer && matches!(error.get_code(), Some(Pruned | NotIndexed));
                let message = format!(
                    "a slow node kept the request from the endpoint's other nodes for {timeout:?}; {error}"
                );
                return Err(if is_inconclusive { NodeError::Transport(message) } else { error });
            }
            repeat_count += 1;
        }
    }

    /// A node's height never decreases, so one below `known_height` reveals a second node.
    fn count_repeats(&self, error: &NodeError, known_height: Height) -> u32 {
        let other_node_count = self.get_other_node_count();
        match error {
            NodeError::Api { error, .. } => match error.code {
                NotFinal | NotFound | HeightNotReached | NotSynced
                    if error.height < known_height =>
                {
                    REPEATS_PER_OTHER_NODE * other_node_count.max(1)
                }
                Pruned | NotIndexed => REPEATS_PER_OTHER_NODE * other_node_count,
                NotFinal => ABSENCE_REPEATS_PER_OTHER_NODE * other_node_count,
                _ => 0,
            },
            NodeError::NoReceipt(..) => ABSENCE_REPEATS_PER_OTHER_NODE * other_node_count,
            _ => 0,
        }
    }
}
