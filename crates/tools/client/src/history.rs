//! Verified reads of the history, which proves any final height from any current root.

use std::time::Duration;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::api::HistoryResponse;
use dervanta_types::*;

use crate::VerificationError::MissingField;
use crate::verifier::{check_height, verify_history};
use crate::{Client, ClientError, NodeClient, NodeError, Verified};

impl Client {
    /// Returns the entry of the final `height`: its block, beacon, roots and key change.
    pub async fn get_history_entry(
        &self,
        height: Height,
    ) -> Result<Verified<HistoryEntry>, ClientError> {
        let fetch_entry = |node| self.fetch_history_entry(node, height, None);
        let (root, proof) = self.endpoints.read_with_failover(fetch_entry).await?;
        Ok(Verified { height: Height(root.leaf_count), value: proof.leaf })
    }

    /// Performs a `read` that proves a beacon, with failover.
    ///
    /// It has no total timeout if it may download every header of protocol version 1. Each request
    /// has its own, and must yield a verified header, so no attempt continues without progress.
    pub(crate) async fn read_history<'a, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        read: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        if self.get_genesis().version == 1 {
            self.endpoints.read_within(Duration::MAX, read).await
        } else {
            self.endpoints.read_with_failover(read).await
        }
    }

    /// Returns a trusted history root, which is `root` if that is given, and the verified entry of
    /// `height` under it.
    pub(crate) async fn fetch_history_entry(
        &self,
        node: &NodeClient,
        height: Height,
        root: Option<MerkleRoot>,
    ) -> Result<(MerkleRoot, LeafProof<HistoryEntry>), NodeError> {
        let response = node.get_history_entry(height, get_root_height(root)).await?;
        let root = self.accept_history_root(node, &response, root).await?;
        check_height(height, verify_history(&root, &response.proof)?)?;
        Ok((root, response.proof))
    }

    /// Returns the history root that `checkpoint` commits to.
    pub(crate) async fn fetch_checkpoint_root(
        &self,
        node: &NodeClient,
        checkpoint: &Checkpoint,
    ) -> Result<MerkleRoot, NodeError> {
        let height = checkpoint.height;
        let root = node.get_history_entry(height, Some(height)).await?.root;
        if !checkpoint.has_history_root(&self.config.chain_id, &root) {
            return Err(NodeError::Verification(TrustError::CheckpointMismatch(height).into()));
        }
        Ok(root)
    }

    /// Returns the `requested_root`, or else the root of the verified state in `response`.
    pub(crate) async fn accept_history_root<T>(
        &self,
        node: &NodeClient,
        response: &HistoryResponse<T>,
        requested_root: Option<MerkleRoot>,
    ) -> Result<MerkleRoot, NodeError> {
        if let Some(root) = requested_root {
            return Ok(root);
        }
        let state = response.state.as_ref().ok_or(MissingField("state"))?;
        Ok(*self.accept_state(node, state).await?.get_history_root())
    }
}

pub(crate) fn get_root_height(root: Option<MerkleRoot>) -> Option<Height> {
    root.map(|root| Height(root.leaf_count))
}
