//! Turns the pull paths of a stream's first, empty batch into a tree that pushes the later ones.
//!
//! A pull costs three one-way delays for each hop and a push costs one. The first holder to deliver
//! is live and near, so the tree avoids faulty nodes and slow links without measuring anything.
//! Announcements continue, and a node whose upstream peer is late pulls and changes its upstream.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_types::{Batch, BatchReference, Height, ValidatorId};

use crate::Message;
use crate::environment::Environment;

/// A wide tree is shallow, which is fastest while the uplinks have spare capacity.
const MAX_DOWNSTREAM_COUNT: usize = 10;
/// Full updates carry 10.5 Mbit/s. Ten copies would exceed a 100 Mbit/s uplink, and the block would
/// arrive so late that the next rank replaces it. This many leave room for pulls and forwarding.
const MAX_LOADED_DOWNSTREAM_COUNT: usize = 5;
const MAX_EARLY_BATCH_COUNT: usize = 16;

/// The local node's links in the tree of one proposer.
#[derive(Default)]
pub(crate) struct PushTree {
    root: Option<ValidatorId>,
    upstream: Option<ValidatorId>,
    /// Becomes the upstream peer once no pull is in flight, so that no batch arrives twice.
    next_upstream: Option<ValidatorId>,
    downstream: Vec<ValidatorId>,
    /// Pushed batches that overtook the signed update that names them. They are not passed on.
    early_batches: BTreeMap<BatchReference, Arc<Batch>>,
}

impl PushTree {
    pub fn get_upstream(&self) -> Option<ValidatorId> {
        self.upstream
    }

    pub fn get_downstream(&self) -> &[ValidatorId] {
        &self.downstream
    }

    /// Follows the stream of `proposer`. The links towards another proposer lead the wrong way.
    pub fn set_root(&mut self, env: &mut Environment, height: Height, proposer: ValidatorId) {
        if self.root.replace(proposer) != Some(proposer) {
            self.next_upstream = None;
            self.set_upstream(env, height, None);
        }
    }

    /// Records that a pull from `peer` succeeded where no push did.
    pub fn record_pull(&mut self, peer: ValidatorId) {
        self.next_upstream.get_or_insert(peer);
    }

    /// Subscribes to the peer that [`PushTree::record_pull`] named, if any.
    pub fn adopt_upstream(&mut self, env: &mut Environment, height: Height) {
        if let Some(peer) = self.next_upstream.take() {
            self.set_upstream(env, height, Some(peer));
        }
    }

    /// `is_loaded` states whether the stream is likely to carry full updates.
    pub fn handle_subscription(&mut self, peer: ValidatorId, is_active: bool, is_loaded: bool) {
        let max_count = if is_loaded { MAX_LOADED_DOWNSTREAM_COUNT } else { MAX_DOWNSTREAM_COUNT };
        self.downstream.retain(|&other| other != peer);
        if is_active && self.downstream.len() < max_count {
            self.downstream.push(peer);
        }
    }

    pub fn hold_early_batch(&mut self, reference: BatchReference, batch: Arc<Batch>) {
        if self.early_batches.len() < MAX_EARLY_BATCH_COUNT {
            self.early_batches.insert(reference, batch);
        }
    }

    pub fn take_early_batch(&mut self, reference: &BatchReference) -> Option<Arc<Batch>> {
        self.early_batches.remove(reference)
    }

    fn set_upstream(&mut self, env: &mut Environment, height: Height, peer: Option<ValidatorId>) {
        let previous = std::mem::replace(&mut self.upstream, peer);
        self.early_batches.clear();
        for (peer, is_active) in [(previous, false), (peer, true)] {
            env.send_message(peer.as_slice(), Message::BatchSubscription { height, is_active });
        }
    }
}
