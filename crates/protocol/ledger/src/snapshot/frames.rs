//! A tree as a stream that authenticates itself from the root down.
//!
//! Nodes appear in pre-order. A node of at most 256 leaves, or 16 draws, is a frame: a
//! little-endian `u32` size, then each leaf's encoding as a byte string.
//! A larger node is the hashes of its children. A node whose hash is that of an empty subtree is
//! omitted.

use std::io::{self, Read, Write};

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree, hash_leaves};
use dervanta_types::encoding::{DecodeError, append_encoding};

use super::{LedgerSnapshotError, require_match};
use crate::tree::{EMPTY_LEAF, LeafArray, Span, Tree, combine_hashes, get_empty_hash};

/// The level of a node with 256 leaves.
pub(super) const FRAME_LEVEL: usize = 2;
/// The level of a node with 16 leaves. A draw with its winners has up to 125 KiB.
pub(super) const DRAW_FRAME_LEVEL: usize = 1;
/// Any other leaf has less than 8 KiB.
pub(super) const MAX_FRAME_BYTES: usize = 2 << 20;

/// The index, hash and encoding of each leaf of a frame that is not empty.
pub(super) type Leaves<'a> = Vec<(u64, Hash, &'a [u8])>;

/// The nodes of a tree that are not empty and have not been visited, the next one last.
struct Traversal(Vec<(Span, Hash)>);

impl Traversal {
    fn new(root: &MerkleRoot) -> Self {
        let node = (root.leaf_count > 0).then(|| (Span::for_root(root.leaf_count), root.hash));
        Self(Vec::from_iter(node))
    }

    fn pop_node(&mut self) -> Option<(Span, Hash)> {
        std::iter::from_fn(|| self.0.pop()).find(|(span, hash)| *hash != get_empty_hash(span.level))
    }

    fn push_children(&mut self, span: Span, hashes: &[Hash]) {
        let children = hashes.iter().enumerate().rev();
        self.0.extend(children.map(|(index, &hash)| (span.get_child(index), hash)));
    }
}

pub(super) fn write_tree<A: LeafArray>(
    writer: &mut dyn Write,
    tree: &Tree<A>,
    frame_level: usize,
    encode_leaf: &impl Fn(u64, &A::Leaf, &mut Vec<u8>),
) -> io::Result<()> {
    let mut traversal = Traversal::new(&tree.get_root());
    let (mut frame, mut leaf_bytes) = (Vec::new(), Vec::new());
    while let Some((span, _)) = traversal.pop_node() {
        if span.level > frame_level {
            let hashes = &tree.get_child_hashes(span)[..span.count_children()];
            hashes.iter().try_for_each(|hash| writer.write_all(&hash.0))?;
            traversal.push_children(span, hashes);
            continue;
        }
        frame.clear();
        for index in span.start..span.end {
            leaf_bytes.clear();
            match tree.get_leaf(index) {
                Some(leaf) => encode_leaf(index, leaf, &mut leaf_bytes),
                None => leaf_bytes.extend_from_slice(EMPTY_LEAF),
            }
            append_encoding(&leaf_bytes.len(), &mut frame);
            frame.extend_from_slice(&leaf_bytes);
        }
        writer.write_all(&(frame.len() as u32).to_le_bytes())?;
        writer.write_all(&frame)?;
    }
    Ok(())
}

/// Passes the leaves of the tree with `root` to `add_leaves`, one verified frame at a time.
pub(super) fn read_tree(
    reader: &mut dyn Read,
    root: &MerkleRoot,
    frame_level: usize,
    add_leaves: &mut dyn FnMut(Leaves) -> Result<(), LedgerSnapshotError>,
) -> Result<(), LedgerSnapshotError> {
    let (mut traversal, mut frame) = (Traversal::new(root), Vec::new());
    while let Some((span, hash)) = traversal.pop_node() {
        if span.level > frame_level {
            let hashes = (0..span.count_children()).map(|_| read_array(reader).map(Hash));
            let hashes = hashes.collect::<io::Result<Vec<_>>>()?;
            require_match(combine_hashes(&hashes) == hash)?;
            traversal.push_children(span, &hashes);
            continue;
        }
        match u32::from_le_bytes(read_array(reader)?) as usize {
            size_bytes @ ..=MAX_FRAME_BYTES => frame.resize(size_bytes, 0),
            size_bytes => return Err(LedgerSnapshotError::FrameTooLarge(size_bytes)),
        }
        reader.read_exact(&mut frame)?;
        add_leaves(split_frame(&frame, span, hash)?)?;
    }
    Ok(())
}

fn split_frame(
    mut frame: &[u8],
    span: Span,
    expected_hash: Hash,
) -> Result<Leaves<'_>, LedgerSnapshotError> {
    let mut encodings = Vec::new();
    for _ in span.start..span.end {
        let bytes: &[u8];
        (bytes, frame) = postcard::take_from_bytes(frame).map_err(DecodeError::from)?;
        encodings.push(bytes);
    }
    let hashes = hash_leaves(&encodings, |bytes, buffer| buffer.extend_from_slice(bytes));
    let root = MerkleTree::from_leaves(hashes.clone()).get_root();
    require_match(frame.is_empty() && root.hash == expected_hash)?;
    let leaves =
        (span.start..).zip(hashes).zip(encodings).filter(|&(_, bytes)| bytes != EMPTY_LEAF);
    Ok(leaves.map(|((index, hash), bytes)| (index, hash, bytes)).collect())
}

pub(super) fn read_array<const LENGTH: usize>(reader: &mut dyn Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
