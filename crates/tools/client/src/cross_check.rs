//! Compares a state that is current only by its unconfirmed timestamp with those of other nodes.
//!
//! A state from a corrected clock step looks like one after a pause, once the true time has reached
//! its timestamp. Only a higher state shows the difference.

use std::time::Duration;

use dervanta_types::api::ReadOptions;
use dervanta_types::clock::get_unix_time_ms;
use futures::future::join_all;
use rand::seq::index;

use crate::{Client, NodeClient, NodeError, VerificationError, VerifiedState};

/// Time for which a read waits for the other nodes.
const CROSS_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Fails if `state`, which `node` sent, holds a jump and later blocks span more than `max_age`.
    pub(crate) async fn cross_check_state(
        &self,
        node: &NodeClient,
        state: &VerifiedState,
        max_age: Duration,
    ) -> Result<(), NodeError> {
        let max_age_ms = max_age.as_millis() as u64;
        if get_unix_time_ms().saturating_sub(state.get_confirmed_time_ms()) <= max_age_ms {
            return Ok(());
        }
        let check_time_ms = &self.endpoints.cross_check_time_ms;
        let is_due = || get_unix_time_ms().abs_diff(*check_time_ms.lock()) > max_age_ms;
        if is_due() {
            let _guard = self.endpoints.cross_check_lock.take_or_wait().await;
            if is_due() {
                self.fetch_other_states(node).await;
                *check_time_ms.lock() = get_unix_time_ms();
            }
        }
        let (height, min_height) = (state.get_height(), self.get_highest_height());
        if min_height.0 - height.0 > max_age_ms / self.get_genesis().parameters.round_interval_ms {
            return Err(VerificationError::HeightBelowMinimum { height, min_height }.into());
        }
        Ok(())
    }

    /// Raises the highest height to that of random nodes, which with `node` include a correct one.
    async fn fetch_other_states(&self, node: &NodeClient) {
        let (endpoints, count) = (&self.endpoints, self.endpoints.get_confirmation_count());
        let indices = index::sample(&mut rand::rng(), endpoints.count_nodes(), count);
        let options = ReadOptions { allow_stale: true, proof: true, ..ReadOptions::default() };
        let requests = (indices.into_iter().map(|index| endpoints.get_node(index)))
            .filter(|other| other.get_endpoint() != node.get_endpoint())
            .take(count - 1)
            .map(|other| async move {
                self.accept_state(other, &other.get_state(options).await?.state).await
            });
        let _ = tokio::time::timeout(CROSS_CHECK_TIMEOUT, join_all(requests)).await;
    }
}
