//! One fetcher and its peers in virtual time, on links of limited rate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_transfer::*;
use dervanta_types::encoding::{encode_versioned, get_encoded_size};
use dervanta_types::*;

use crate::chain::{VALID_SIGNATURE, create_block};

const ROUND_TRIP: Duration = Duration::from_millis(200);
const LINK_BYTES_PER_SECOND: f64 = 250_000.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Correct,
    Silent,
    /// Answers after 2.7 s.
    Slow,
    Refusing,
    FalsePart,
    FalseLaneHeader,
    ForgedCertificate,
}

pub struct Simulation {
    pub blocks: Vec<FinalBlock>,
    pub downlink_bytes_per_second: f64,
    /// The node knows the validators of the epoch of its next height only.
    pub epoch_length: u64,
    pub held_batches: Vec<Arc<LaneBatch>>,
    pub received_bytes: usize,
    pub max_response_bytes: usize,
    pub banned_peers: BTreeSet<ValidatorId>,
    behaviors: Vec<Behavior>,
    next_height: Height,
}

impl OutlineVerifier for Simulation {
    fn verify_outline(&mut self, outline: &mut BlockOutline) -> FinalityVerdict {
        if outline.header.height.0 / self.epoch_length != self.next_height.0 / self.epoch_length {
            FinalityVerdict::Unverifiable
        } else if outline.certificate.signature == VALID_SIGNATURE {
            FinalityVerdict::Proven
        } else {
            FinalityVerdict::Invalid
        }
    }

    fn find_lane_batch(&self, header: &LaneBatchHeader) -> Option<Arc<LaneBatch>> {
        self.held_batches.iter().find(|batch| batch.header == *header).cloned()
    }
}

impl Simulation {
    pub fn new(behaviors: &[Behavior], block_count: u64, lane_bytes: usize) -> Self {
        Self {
            blocks: (0..block_count)
                .map(|height| create_block(Height(height), lane_bytes))
                .collect(),
            downlink_bytes_per_second: 12_500_000.0,
            epoch_length: 120,
            held_batches: Vec::new(),
            received_bytes: 0,
            max_response_bytes: 0,
            banned_peers: BTreeSet::new(),
            behaviors: behaviors.to_vec(),
            next_height: Height(0),
        }
    }

    /// Returns the bytes that peers have sent, divided by those of the blocks.
    pub fn compute_traffic_ratio(&self) -> f64 {
        self.received_bytes as f64 / get_encoded_size(&self.blocks) as f64
    }

    /// Returns the seconds until the node has every block, and asserts that each is the true one.
    pub fn fetch_blocks(&mut self, seed: u64) -> f64 {
        let records = self.blocks.iter().map(|block| encode_versioned(block).into());
        let served_blocks = Vec::from_iter(records.flat_map(ServedBlock::from_record));
        let seed = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut fetcher = BlockFetcher::new(Duration::from_millis(500), seed);
        let (mut now, mut downlink_time, mut responses) =
            (Duration::ZERO, Duration::ZERO, BTreeMap::new());
        let mut link_times = vec![now; self.behaviors.len()];
        while let Some(expected) = self.blocks.get(self.next_height.0 as usize).cloned() {
            assert!(now < Duration::from_secs(1000), "no block at height {}", self.next_height);
            fetcher.set_heights((self.next_height.0..self.blocks.len() as u64).map(Height));
            fetcher.verify_outlines(self).into_iter().for_each(|(peer, _)| self.ban_peer(peer));
            if let Some((_, block)) = fetcher.take_block(self.next_height) {
                assert!(block == expected, "block {} differs", self.next_height);
                self.next_height = self.next_height.get_next();
                continue;
            }
            for (peer, request) in fetcher.poll_requests(now, |_| self.iter_sources()) {
                let behavior = self.behaviors[peer.0 as usize];
                let block = &served_blocks[request.get_height().0 as usize];
                let Some(response) = answer_request(behavior, block, request) else { continue };
                let size_bytes = get_encoded_size(&response);
                self.received_bytes += size_bytes;
                self.max_response_bytes = self.max_response_bytes.max(size_bytes);
                let occupy_link = |time: &mut Duration, rate: f64| {
                    *time = now.max(*time) + Duration::from_secs_f64(size_bytes as f64 / rate);
                    *time
                };
                let end_time = occupy_link(&mut link_times[peer.0 as usize], LINK_BYTES_PER_SECOND)
                    .max(occupy_link(&mut downlink_time, self.downlink_bytes_per_second));
                let delay = if behavior == Behavior::Slow {
                    Duration::from_millis(2700)
                } else {
                    ROUND_TRIP
                };
                responses.insert((end_time + delay, peer, request), response);
            }
            let deadline = fetcher.get_next_deadline().unwrap();
            match responses.first_entry().filter(|entry| entry.key().0 <= deadline) {
                Some(entry) => {
                    let ((time, peer, _), response) = entry.remove_entry();
                    now = time;
                    if fetcher.handle_response(now, peer, response).is_err() {
                        self.ban_peer(peer);
                    }
                }
                None => now = deadline,
            }
        }
        println!("{now:.1?}, {:.2} times the blocks' bytes", self.compute_traffic_ratio());
        now.as_secs_f64()
    }

    fn iter_sources(&self) -> impl Iterator<Item = SourcePeer> {
        ((0..self.behaviors.len() as u32).map(ValidatorId))
            .filter(|peer| !self.banned_peers.contains(peer))
            .map(|peer| SourcePeer { peer, is_solicited: true })
    }

    fn ban_peer(&mut self, peer: ValidatorId) {
        use Behavior::*;
        assert!(!matches!(self.behaviors[peer.0 as usize], Correct | Slow | Refusing | Silent));
        self.banned_peers.insert(peer);
    }
}

fn answer_request(
    behavior: Behavior,
    block: &ServedBlock,
    request: BlockRequest,
) -> Option<BlockPiece> {
    let mut response = block.answer_request(request);
    match (behavior, &mut response) {
        (Behavior::Silent, _) => return None,
        (Behavior::Refusing, _) => return Some(BlockPiece::Unavailable(request)),
        (Behavior::FalsePart, BlockPiece::Part(.., bytes)) => {
            *bytes = [&bytes[..bytes.len() - 1], &[0]].concat().into();
        }
        (Behavior::FalseLaneHeader, BlockPiece::Outline(outline, _)) => {
            outline.lane_headers[0].0.payload.id.0[0] ^= 1;
        }
        (Behavior::ForgedCertificate, BlockPiece::Outline(outline, _)) => {
            outline.certificate.signature = BlsSignature([2; 48]);
        }
        _ => {}
    }
    Some(response)
}
