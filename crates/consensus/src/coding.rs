//! Erasure-coded push: a batch becomes one authenticated chunk for each row of the grid.
//!
//! The proposer sends a row's chunk to a few holders in that row. They pass it along the row, and
//! each member passes it down its column, so a node gets one chunk from each column peer.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::merkle::{MerklePath, MerkleRoot, MerkleTree, hash_leaf};
use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_types::encoding::{decode, encode, hash_value, serde_bytes};
use dervanta_types::{
    Batch, BatchReference, ChainId, Height, ValidatorId, View, is_within_block_limits,
};
use serde::{Deserialize, Serialize};

use crate::environment::Environment;
use crate::{Grid, Message, Route, ValidatorSet};

/// Chunks needed to decode, for every 100 that a node receives. With proofs, a node then receives
/// just under twice the batch.
const THRESHOLD_PERCENT: usize = 54;

/// A proposer's commitment to the chunks of a batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The height.
    pub height: Height,
    /// The view.
    pub view: View,
    /// The proposer.
    pub signer: ValidatorId,
    /// The batch.
    pub reference: BatchReference,
    /// Root of the chunks, by row.
    pub root: MerkleRoot,
    /// Identity signature on [`Manifest::compute_payload`].
    pub signature: Ed25519Signature,
}

impl Manifest {
    /// Ed25519 namespace of manifests.
    pub const NAMESPACE: &[u8] = b"dervanta/manifest";

    /// Returns what the signer signs.
    pub fn compute_payload(&self, chain_id: &ChainId) -> Hash {
        let content = (chain_id, self.height, self.view, self.reference, self.root);
        hash_value("dervanta/manifest", &content)
    }
}

/// One Reed-Solomon shard of a batch, which a relay can verify by itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The signed root.
    pub manifest: Manifest,
    /// The path to the root. Its index is the chunk's row.
    pub path: MerklePath,
    /// The shard.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

impl Chunk {
    /// Returns whether the shard has the right size and is under the manifest's root.
    pub(crate) fn is_consistent(&self, code: Code) -> bool {
        let Manifest { reference, root, .. } = &self.manifest;
        root.leaf_count == code.chunk_count as u64
            && self.data.len() == code.get_chunk_bytes(reference)
            && self.path.verify_leaf(hash_leaf(&self.data), root)
    }
}

/// The code of a grid.
#[derive(Clone, Copy)]
pub(crate) struct Code {
    chunk_count: usize,
    holder_count: usize,
    pub threshold: usize,
}

impl Code {
    pub fn new(validator_count: usize) -> Self {
        let chunk_count = Grid::new(validator_count).iter_column(0).count();
        // Each further holder costs every node one duplicate, which is large in a small grid.
        let holder_count = if chunk_count < 20 { 2 } else { 3 };
        let threshold = ((chunk_count + holder_count - 1) * THRESHOLD_PERCENT).div_ceil(100);
        Self { chunk_count, holder_count, threshold: threshold.min(chunk_count) }
    }

    /// The codec takes only even, nonzero sizes.
    fn get_chunk_bytes(&self, reference: &BatchReference) -> usize {
        (reference.size_bytes as usize).div_ceil(self.threshold).max(1).next_multiple_of(2)
    }

    fn encode_batch(&self, reference: &BatchReference, batch: &Batch) -> Vec<Vec<u8>> {
        let chunk_bytes = self.get_chunk_bytes(reference);
        let mut bytes = encode(batch);
        bytes.resize(chunk_bytes * self.threshold, 0);
        let mut shards: Vec<_> = bytes.chunks(chunk_bytes).map(<[u8]>::to_vec).collect();
        let recovery_count = self.chunk_count - self.threshold;
        if recovery_count > 0 {
            let recovery = reed_solomon_simd::encode(self.threshold, recovery_count, &shards);
            shards.extend(recovery.expect("shard counts and sizes are supported"));
        }
        shards
    }

    /// Returns `None` if the proposer's shards do not encode the batch `reference`.
    fn decode_batch(&self, reference: &BatchReference, chunks: &Chunks) -> Option<Batch> {
        let threshold = self.threshold;
        let original = chunks.range(..threshold).map(|(&index, chunk)| (index, &chunk.data));
        let recovery =
            chunks.range(threshold..).map(|(&index, chunk)| (index - threshold, &chunk.data));
        let restored = if original.clone().count() == threshold {
            Default::default()
        } else {
            reed_solomon_simd::decode(threshold, self.chunk_count - threshold, original, recovery)
                .ok()?
        };
        let mut bytes = Vec::with_capacity(threshold * self.get_chunk_bytes(reference));
        for index in 0..threshold {
            bytes.extend(chunks.get(&index).map(|chunk| &chunk.data).or(restored.get(&index))?);
        }
        let batch: Batch = decode(bytes.get(..reference.size_bytes as usize)?).ok()?;
        (batch.compute_reference() == *reference).then_some(batch)
    }
}

type Chunks = BTreeMap<usize, Arc<Chunk>>;

/// The local proposer's side of the push.
pub(crate) struct Encoder {
    height: Height,
    view: View,
    code: Code,
    /// Indexed by row.
    holders: Vec<Vec<ValidatorId>>,
}

impl Encoder {
    /// Chooses the holders of each row, and dials them.
    pub fn new(
        env: &mut Environment,
        validators: &ValidatorSet,
        height: Height,
        view: View,
    ) -> Self {
        let ids = validators.get_ids();
        let (grid, code) = (Grid::new(ids.len()), Code::new(ids.len()));
        let choose_holders = |row| {
            let members: Vec<_> = grid.iter_row(row).map(|position| ids[position]).collect();
            let mut holders = env.sample_peers(&members, members.len());
            // A connected member is live, and needs no handshake.
            holders.sort_by_key(|&peer| peer != env.local_id && !env.is_connected(peer));
            holders.truncate(code.holder_count);
            holders
        };
        let holders: Vec<_> = (0..code.chunk_count).map(choose_holders).collect();
        env.prepare_links(&holders.concat());
        Self { height, view, code, holders }
    }

    pub fn push_batch(&self, env: &mut Environment, reference: BatchReference, batch: &Batch) {
        let shards = self.code.encode_batch(&reference, batch);
        let tree = MerkleTree::from_leaves(shards.iter().map(|shard| hash_leaf(shard)));
        let mut manifest = Manifest {
            height: self.height,
            view: self.view,
            signer: env.local_id,
            reference,
            root: tree.get_root(),
            signature: Ed25519Signature([0; 64]),
        };
        let payload = manifest.compute_payload(&env.chain_id);
        manifest.signature = env.signer.sign_identity(Manifest::NAMESPACE, &payload.0);
        for (row, data) in shards.into_iter().enumerate() {
            let path = tree.prove_leaf(row).expect("each row has a leaf");
            let chunk = Arc::new(Chunk { manifest: manifest.clone(), path, data });
            env.send_message(&self.holders[row], Message::Chunk(Route::Row, chunk));
        }
    }
}

struct Assembly {
    manifest: Manifest,
    /// `None` once the threshold has been reached.
    chunks: Option<Chunks>,
    is_relayed: bool,
}

/// The chunks of one view, under verified manifests.
#[derive(Default)]
pub(crate) struct Decoder {
    assemblies: Vec<Assembly>,
}

impl Decoder {
    pub fn has_manifest(&self, manifest: &Manifest) -> bool {
        self.assemblies.iter().any(|held| held.manifest == *manifest)
    }

    /// Stores a verified manifest, and returns whether its signer is within the block limits.
    pub fn add_manifest(&mut self, manifest: &Manifest, max_block_bytes: u32) -> bool {
        let manifests = self.assemblies.iter().map(|held| &held.manifest).chain([manifest]);
        let references: Vec<_> = manifests
            .filter(|held| held.signer == manifest.signer)
            .map(|held| held.reference)
            .collect();
        let is_within_limits = is_within_block_limits(&references, max_block_bytes);
        if is_within_limits {
            let (manifest, chunks) = (manifest.clone(), Some(Chunks::new()));
            self.assemblies.push(Assembly { manifest, chunks, is_relayed: false });
        }
        is_within_limits
    }

    /// Returns `true` at the first call for `manifest`.
    pub fn mark_relayed(&mut self, manifest: &Manifest) -> bool {
        self.find_assembly(manifest)
            .is_some_and(|held| !std::mem::replace(&mut held.is_relayed, true))
    }

    /// Stores a verified chunk, and returns the batch if this chunk completes it.
    pub fn add_chunk(&mut self, code: Code, chunk: &Arc<Chunk>) -> Option<Batch> {
        let assembly = self.find_assembly(&chunk.manifest)?;
        assembly.chunks.as_mut()?.insert(chunk.path.leaf_index as usize, chunk.clone());
        let chunks = assembly.chunks.take_if(|chunks| chunks.len() >= code.threshold)?;
        code.decode_batch(&chunk.manifest.reference, &chunks)
    }

    fn find_assembly(&mut self, manifest: &Manifest) -> Option<&mut Assembly> {
        self.assemblies.iter_mut().rev().find(|held| held.manifest == *manifest)
    }
}
