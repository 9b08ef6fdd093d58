//! Verified reads of the history, which proves any final height from any current root.

use std::time::Duration;

use dervanta_crypto::merkle::{MerklePath, MerkleRoot};
use dervanta_types::api::HistoryResponse;
use dervanta_types::*;

use crate::VerificationError::{InvalidPath, MissingField};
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

    /// Fails unless `root` is the history root of the height `root.leaf_count`.
    pub(crate) async fn confirm_history_root(&self, root: &MerkleRoot) -> Result<(), ClientError> {
        let height = Height(root.leaf_count);
        if self.get_highest_height() < height {
            self.reach_height(height).await?;
        }
        let fetch_entry = |node| self.fetch_history_entry(node, height, None);
        let (current_root, LeafProof { leaf, path }) =
            self.endpoints.read_with_failover(fetch_entry).await?;
        let proof = LeafProof { leaf, path: remove_right_siblings(path, current_root.leaf_count) };
        if proof.is_under_root(root) { Ok(()) } else { Err(InvalidPath("history entry").into()) }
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

/// Converts a `path` in a tree of `leaf_count` leaves to the path in the prefix that ends at its leaf.
fn remove_right_siblings(mut path: MerklePath, leaf_count: u64) -> MerklePath {
    let mut node_indices = (0..u64::BITS).filter_map(|level| {
        let index = path.leaf_index >> level;
        (index ^ 1 <= (leaf_count - 1) >> level).then_some(index)
    });
    path.siblings.retain(|_| node_indices.next().is_some_and(|index| index % 2 == 1));
    path
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::merkle::{MerkleTree, hash_leaf};

    use super::*;

    #[test]
    fn left_siblings_form_the_path_in_each_prefix() {
        let prove_leaf = |index: u8, leaf_count: u8| {
            let tree = MerkleTree::from_leaves((0..leaf_count).map(|leaf| hash_leaf(&[leaf])));
            tree.prove_leaf(index.into()).unwrap()
        };
        for leaf_count in 1..=40 {
            for index in 0..leaf_count {
                let path = remove_right_siblings(prove_leaf(index, leaf_count), leaf_count.into());
                assert_eq!(path, prove_leaf(index, index + 1));
            }
        }
    }
}
