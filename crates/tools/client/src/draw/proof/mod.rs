//! The proof file of a draw's winners. `docs/spec/draw-proofs.md` specifies it.

mod closed_anchor;
mod file;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::api::BeaconResponse;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use serde::{Deserialize, Serialize};

pub use self::closed_anchor::ClosedDrawAnchor;
pub use self::file::Version1Draw;
use self::file::{DrawProofFile, serialize_pairs};
use super::{ProgressObserver, VerifiedDraw, get_beacon_height, recompute_winners};
use crate::verifier::{check_height, verify_finished_draw};
use crate::{VerificationError as Error, VerifiedBeacon, Verifier};

/// The winners of one draw, what decides them, and their link to the chain's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "DrawProofFile")]
pub struct DrawProof {
    /// [`Self::VERSION`], or 1 in a file of the first release.
    pub version: u32,
    /// The hash of `genesis`.
    pub chain_id: ChainId,
    /// The draw.
    pub draw_id: DrawId,
    /// Winners in prize order.
    pub winners: Vec<Winner>,
    /// The chain's genesis header.
    pub genesis: GenesisHeader,
    /// The link to a history root; `None` in a file of version 1, or with `closed_anchor`.
    pub anchor: Option<DrawAnchor>,
    /// Replaces `anchor` in a file that protocol version 3 exported without a certified settlement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub closed_anchor: Option<Box<ClosedDrawAnchor>>,
    /// The creator and the terms that a file of version 1 states.
    #[serde(skip)]
    pub version1_draw: Option<Version1Draw>,
    /// The beacon of the height after the closing block.
    pub beacon: BeaconResponse,
    /// The ticket list, with each purchase as the pair `[buyer, ticket_count]`.
    #[serde(serialize_with = "serialize_pairs")]
    pub purchases: Vec<Purchase>,
}

/// The paths from a finished draw and from its beacon to one history root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrawAnchor {
    /// The root. It counts only if the verifier's own root of trust confirms it.
    pub history_root: MerkleRoot,
    /// The draw's record.
    pub draw: FinishedDrawProof,
    /// The inputs of the beacon; `None` at height 1, whose inputs are in the genesis header, and
    /// for a beacon of a previous chain, which is in the record.
    pub beacon: Option<BeaconProof>,
    /// A certified state with that root.
    pub certification: Option<Certification>,
    /// The genesis of a later chain, which lists that root as the end of the draw's chain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub successor: Option<Box<GenesisHeader>>,
}

/// The root of trust that confirms a [`DrawAnchor`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RootOfTrust {
    /// The genesis: its unexpired keys, or its record of a previous chain.
    ChainId,
    /// The verifier's checkpoint.
    Checkpoint,
}

impl DrawProof {
    /// Version of this format.
    pub const VERSION: u32 = 2;
    /// Maximum size of a proof file. A purchase takes 6 to 24 bytes before any indentation.
    pub const MAX_FILE_BYTES: u64 = 512 * 1024 * 1024;

    pub(crate) fn new(
        genesis: GenesisHeader,
        draw_id: DrawId,
        draw: VerifiedDraw,
        anchor: DrawAnchor,
    ) -> Self {
        Self {
            version: Self::VERSION,
            chain_id: genesis.compute_chain_id(),
            draw_id,
            winners: draw.winners,
            genesis,
            anchor: Some(anchor),
            closed_anchor: None,
            version1_draw: None,
            beacon: (*draw.beacon).clone(),
            purchases: draw.purchases,
        }
    }

    /// Verifies the proof on the chain `chain_id`, without a node.
    ///
    /// [`Error::NotAnchored`] means that the file is consistent, but that neither
    /// `trusted_checkpoint` nor the genesis keys confirm it.
    /// [`Client::verify_draw_proof`](crate::Client::verify_draw_proof) then decides it.
    pub fn verify_winners(
        self,
        chain_id: ChainId,
        trusted_checkpoint: Option<Checkpoint>,
        on_progress: ProgressObserver,
    ) -> Result<VerifiedDraw, Error> {
        let result =
            self.verify_offline(chain_id, trusted_checkpoint, get_unix_time_ms(), on_progress);
        result.map(|(draw, _)| draw)
    }

    /// Performs [`Self::verify_winners`] at the time `now_ms`, and also returns the root of trust.
    pub fn verify_offline(
        &self,
        chain_id: ChainId,
        trusted_checkpoint: Option<Checkpoint>,
        now_ms: u64,
        on_progress: ProgressObserver,
    ) -> Result<(VerifiedDraw, RootOfTrust), Error> {
        if let Some(result) = self.verify_with_successor(chain_id, on_progress) {
            return Ok((result?, RootOfTrust::ChainId));
        }
        self.check_chain_id(chain_id)?;
        if let Some(anchor) = &self.closed_anchor {
            let verifier = Verifier::new(self.genesis.clone());
            let (draw, beacon) = self.verify_closed_anchor(&verifier, anchor)?;
            let draw =
                self.check_claims(&verifier, anchor.state.get_height(), draw, beacon, on_progress)?;
            return Ok((draw, self.find_root_of_trust(trusted_checkpoint, now_ms)?));
        }
        let anchor = self.anchor.as_ref().ok_or(Error::NotAnchored)?;
        let draw = self.verify_contents(anchor, on_progress)?;
        Ok((draw, anchor.find_root_of_trust(&self.genesis, trusted_checkpoint, now_ms)?))
    }

    /// Verifies the proof if the genesis of `chain_id` lists its history root.
    pub(super) fn verify_with_successor(
        &self,
        chain_id: ChainId,
        on_progress: ProgressObserver,
    ) -> Option<Result<VerifiedDraw, Error>> {
        let anchor =
            self.anchor.as_ref().filter(|anchor| anchor.is_final_root(chain_id, self.chain_id))?;
        Some(
            self.check_chain_id(self.chain_id)
                .and_then(|()| self.verify_contents(anchor, on_progress)),
        )
    }

    /// Returns the root of trust that confirms `closed_anchor` or `anchor` at the time `now_ms`. The
    /// caller has compared the hash of `genesis` with its trusted chain ID.
    pub fn find_root_of_trust(
        &self,
        checkpoint: Option<Checkpoint>,
        now_ms: u64,
    ) -> Result<RootOfTrust, Error> {
        let Some(anchor) = &self.closed_anchor else {
            let anchor = self.anchor.as_ref().ok_or(Error::NotAnchored)?;
            return anchor.find_root_of_trust(&self.genesis, checkpoint, now_ms);
        };
        // A checkpoint's history hash does not cover the draw table, so only a signature counts.
        let key_path = anchor.key_path.clone().ok_or(Error::NotAnchored)?;
        let (start, root_of_trust) = find_path_start(&key_path, &self.genesis, checkpoint, now_ms)
            .ok_or(Error::NotAnchored)?;
        Certification { key_path, state: anchor.state }
            .verify_state(&self.genesis.compute_chain_id(), &start)?;
        Ok(root_of_trust)
    }

    /// Verifies the record and the beacon against the state of `anchor`, which is not confirmed yet.
    pub(super) fn verify_closed_anchor(
        &self,
        verifier: &Verifier,
        anchor: &ClosedDrawAnchor,
    ) -> Result<(Draw, VerifiedBeacon), Error> {
        let draw = anchor.verify_record(self.draw_id)?;
        if self.anchor.is_some() || !matches!(draw.status, DrawStatus::Closed { .. }) {
            return Err(Error::FalseDrawRecord(self.draw_id));
        }
        let root = &anchor.state.summary.history;
        let beacon = verify_draw_beacon(
            verifier,
            root,
            self.draw_id,
            &draw,
            &self.beacon,
            anchor.beacon.as_ref(),
        )?;
        Ok((draw, beacon))
    }

    pub(super) fn check_chain_id(&self, chain_id: ChainId) -> Result<(), Error> {
        check_genesis(&self.genesis, [chain_id, self.chain_id])
    }

    /// Checks everything that the file states against the root of `anchor`.
    pub(super) fn verify_contents(
        &self,
        anchor: &DrawAnchor,
        on_progress: ProgressObserver,
    ) -> Result<VerifiedDraw, Error> {
        let (verifier, root) = (Verifier::new(self.genesis.clone()), &anchor.history_root);
        let (draw, beacon) = anchor.verify_draw(&verifier, self.draw_id, &self.beacon)?;
        self.check_claims(&verifier, Height(root.leaf_count), draw, beacon, on_progress)
    }

    /// Compares the file's record, tickets and winners with the verified `draw` and `beacon`.
    pub(super) fn check_claims(
        &self,
        verifier: &Verifier,
        height: Height,
        draw: Draw,
        beacon: VerifiedBeacon,
        on_progress: ProgressObserver,
    ) -> Result<VerifiedDraw, Error> {
        if self.anchor.as_ref().is_some_and(|anchor| anchor.draw.record.leaf.draw != draw)
            || self.version1_draw.as_ref().is_some_and(|stated| !stated.matches_draw(&draw))
        {
            return Err(Error::FalseDrawRecord(self.draw_id));
        }
        verifier.verify_tickets(&draw, &self.purchases, on_progress)?;
        let winners = recompute_winners(self.draw_id, &draw, &self.purchases, &beacon)?;
        let mut prize_indices = 0..winners.len().max(self.winners.len());
        if let Some(prize_index) =
            prize_indices.find(|&index| winners.get(index) != self.winners.get(index))
        {
            return Err(Error::FalseWinner { prize_index });
        }
        Ok(VerifiedDraw { height, draw, purchases: self.purchases.clone(), beacon, winners })
    }
}

impl DrawAnchor {
    /// Returns whether the genesis of `trusted_chain_id` states that `chain_id` ended with `history_root`.
    pub(super) fn is_final_root(&self, trusted_chain_id: ChainId, chain_id: ChainId) -> bool {
        self.successor.as_ref().is_some_and(|genesis| {
            genesis.compute_chain_id() == trusted_chain_id
                && genesis
                    .previous_chains
                    .iter()
                    .any(|chain| (chain.chain_id, chain.history) == (chain_id, self.history_root))
        })
    }

    /// Returns the timestamp of the block that closed the draw, unless that block has protocol
    /// version 1 or precedes a relaunch. It is proven once the proof with this anchor has been
    /// verified.
    pub fn get_closing_time_ms(&self) -> Option<u64> {
        let BeaconProof { history, headers } = self.beacon.as_ref()?;
        let HistoryBlock::Recorded(record) = &history.leaf.block else { return None };
        headers.is_empty().then_some(record.timestamp_ms)
    }

    /// Verifies the record of `draw_id` and its `beacon` against `history_root`.
    pub(super) fn verify_draw(
        &self,
        verifier: &Verifier,
        draw_id: DrawId,
        beacon: &BeaconResponse,
    ) -> Result<(Draw, VerifiedBeacon), Error> {
        let root = &self.history_root;
        let draw = verify_finished_draw(root, draw_id, &self.draw)?;
        let beacon =
            verify_draw_beacon(verifier, root, draw_id, &draw, beacon, self.beacon.as_ref())?;
        Ok((draw, beacon))
    }

    /// Returns the root of trust that confirms `history_root` at the time `now_ms`. The caller has
    /// compared the hash of `genesis` with its trusted chain ID.
    pub fn find_root_of_trust(
        &self,
        genesis: &GenesisHeader,
        checkpoint: Option<Checkpoint>,
        now_ms: u64,
    ) -> Result<RootOfTrust, Error> {
        find_root_of_trust(
            &self.history_root,
            self.certification.as_ref(),
            genesis,
            checkpoint,
            now_ms,
        )
    }
}

/// Performs [`DrawAnchor::find_root_of_trust`] for any `history_root`.
pub(crate) fn find_root_of_trust(
    history_root: &MerkleRoot,
    certification: Option<&Certification>,
    genesis: &GenesisHeader,
    checkpoint: Option<Checkpoint>,
    now_ms: u64,
) -> Result<RootOfTrust, Error> {
    let chain_id = genesis.compute_chain_id();
    let usable_certification = certification.and_then(|certification| {
        Some((
            certification,
            find_path_start(&certification.key_path, genesis, checkpoint, now_ms)?,
        ))
    });
    let Some((certification, (start, root_of_trust))) = usable_certification else {
        return (checkpoint.filter(|root| root.has_history_root(&chain_id, history_root)))
            .map(|_| RootOfTrust::Checkpoint)
            .ok_or(Error::NotAnchored);
    };
    certification.verify_state(&chain_id, &start)?;
    if certification.state.summary.history != *history_root {
        return Err(Error::InvalidPath("history entry"));
    }
    Ok(root_of_trust)
}

/// Verifies that `beacon` decides `draw`, with the inputs that `proof` has under `root`.
fn verify_draw_beacon(
    verifier: &Verifier,
    root: &MerkleRoot,
    draw_id: DrawId,
    draw: &Draw,
    beacon: &BeaconResponse,
    proof: Option<&BeaconProof>,
) -> Result<VerifiedBeacon, Error> {
    let height = get_beacon_height(draw)
        .ok_or_else(|| Error::DrawNotClosed(draw_id, draw.status.clone()))?;
    let previous = draw.get_previous_beacon();
    if (height == Height(1) || previous.is_some()) && proof.is_some() {
        return Err(Error::InvalidBeacon { height, field: "proof" });
    }
    check_height(height, beacon.height)?;
    match previous {
        Some(previous) if previous.beacon != *beacon => Err(Error::FalseBeacon(height)),
        Some(previous) => verifier.verify_previous_beacon(previous),
        None => verifier.verify_beacon_under_root(root, height, beacon, proof),
    }
}

/// Returns the root of trust at which `key_path` starts, unless it has expired at `now_ms`.
fn find_path_start(
    key_path: &KeyPath,
    genesis: &GenesisHeader,
    checkpoint: Option<Checkpoint>,
    now_ms: u64,
) -> Option<(Checkpoint, RootOfTrust)> {
    let chain_id = genesis.compute_chain_id();
    [(Checkpoint::from_genesis(genesis), RootOfTrust::ChainId)]
        .into_iter()
        .chain(checkpoint.map(|root| (root, RootOfTrust::Checkpoint)))
        .filter(|(root, _)| !root.is_expired(genesis, now_ms))
        .find(|(root, _)| root.check_keys(&chain_id, &key_path.start_keys).is_ok())
}

/// Fails unless `genesis` hashes to each of `chain_ids`.
pub(crate) fn check_genesis(genesis: &GenesisHeader, chain_ids: [ChainId; 2]) -> Result<(), Error> {
    let actual = genesis.compute_chain_id();
    match chain_ids.into_iter().find(|id| *id != actual) {
        Some(expected) => Err(Error::ChainIdMismatch { expected, actual }),
        None => Ok(()),
    }
}
