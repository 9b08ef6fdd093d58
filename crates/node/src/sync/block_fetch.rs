//! Fetches individual final blocks: damaged ones, and that of the checkpoint.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_types::{FinalBlock, Height, ValidatorId};

use super::environment::{Environment, REQUEST_TIMEOUT};
use super::message::Request;
use super::trust::{Finality, FinalityVerifier};

/// Limits the rate of new connections while the node searches for a peer that retains a block.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Keeps one request open, and stays with a peer for as long as it delivers, also into the next
/// search. It then chooses peers in passes without repetition, so a silent peer costs one timeout
/// in each pass. All heights share a pass, so an unavailable one can add passes for the others.
#[derive(Default)]
pub(super) struct BlockFetch {
    peer: Option<ValidatorId>,
    /// The peers that the current pass has chosen.
    asked_peers: BTreeSet<ValidatorId>,
    is_request_open: bool,
    last_height: Height,
    next_request_time: Duration,
}

impl BlockFetch {
    /// Requests the ascending `heights` in rotation, so that an unavailable one blocks no other.
    /// The rotation descends, because an old block is verified against its child.
    pub fn request_block(&mut self, env: &mut Environment, heights: &[Height]) {
        if env.now < self.next_request_time {
            return;
        }
        if std::mem::take(&mut self.is_request_open) {
            self.peer = None;
        }
        let next_height = heights.iter().rfind(|&&height| height < self.last_height);
        let Some(&height) = next_height.or(heights.last()) else {
            return self.asked_peers.clear();
        };
        self.peer = self.peer.or_else(|| self.choose_peer(env));
        let Some(peer) = self.peer else { return };
        env.send_request(peer, Request::Block(height));
        self.is_request_open = true;
        self.last_height = height;
        self.next_request_time = env.now + REQUEST_TIMEOUT;
    }

    /// Returns `block` if it answers the open request, and its certificate and body are valid.
    pub fn handle_block(
        &mut self,
        env: &mut Environment,
        verifier: &mut impl FinalityVerifier,
        peer: ValidatorId,
        height: Height,
        mut block: Option<FinalBlock>,
    ) -> Option<FinalBlock> {
        if !self.is_request_open || self.peer != Some(peer) || self.last_height != height {
            return None;
        }
        self.is_request_open = false;
        let finality = match &mut block {
            None => Finality::Unverifiable,
            Some(response)
                if response.get_height() != height || !response.block.is_body_consistent() =>
            {
                Finality::Invalid
            }
            Some(response) => match verifier.find_stored_certificate(&response.block.header) {
                Some(certificate) => {
                    response.certificate = certificate;
                    Finality::Proven
                }
                None => verifier.verify_finality(&response.block.header, &response.certificate),
            },
        };
        match finality {
            Finality::Proven => {
                self.next_request_time = env.now;
                return block;
            }
            Finality::Unverifiable => {}
            Finality::Invalid => env.ban_peer(peer, "invalid final block"),
        }
        self.peer = None;
        self.next_request_time = env.now + RETRY_DELAY;
        None
    }

    /// Returns a peer that is new in the current pass, or else the first of a new pass.
    fn choose_peer(&mut self, env: &mut Environment) -> Option<ValidatorId> {
        let peer = env.sample_peers(1, &self.asked_peers).pop().or_else(|| {
            self.asked_peers.clear();
            env.sample_peers(1, &self.asked_peers).pop()
        })?;
        self.asked_peers.insert(peer);
        Some(peer)
    }
}
