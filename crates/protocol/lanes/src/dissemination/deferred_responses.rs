//! The batches that mesh peers have pulled while the upload budget was exhausted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{LaneBatch, ValidatorId};

use crate::environment::{Environment, UploadClass};

const MAX_PEER_RESPONSE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct DeferredResponses {
    /// Each peer's batches, oldest request first, with the time at which it asks another holder.
    queues: BTreeMap<ValidatorId, Vec<(Duration, Arc<LaneBatch>)>>,
    last_peer: ValidatorId,
}

impl DeferredResponses {
    pub fn add_response(&mut self, env: &Environment, peer: ValidatorId, batch: Arc<LaneBatch>) {
        let queue = self.queues.entry(peer).or_default();
        if queue.len() < MAX_PEER_RESPONSE_COUNT {
            queue.push((env.get_time() + env.limits.delay, batch));
        }
    }

    /// Returns the next response, if the budget allows one. Peers take turns.
    pub fn poll_response(
        &mut self,
        env: &mut Environment,
    ) -> Option<(ValidatorId, Arc<LaneBatch>)> {
        self.queues.retain(|_, queue| {
            queue.retain(|(deadline, _)| env.get_time() < *deadline);
            !queue.is_empty()
        });
        if self.queues.is_empty() || !env.poll_upload(UploadClass::MeshResponse) {
            return None;
        }
        let (&peer, queue) =
            self.queues.iter_mut().min_by_key(|(peer, _)| **peer <= self.last_peer)?;
        self.last_peer = peer;
        Some((peer, queue.remove(0).1))
    }
}
