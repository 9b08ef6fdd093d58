//! Verification of the result of a play, without I/O.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::market_api::*;
use dervanta_types::*;
use serde::Serialize;

use crate::verifier::{check_height, verify_history};
use crate::{VerificationError as Error, VerifiedState, Verifier};

/// The proven result of a purchase of plays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedPlay {
    /// The purchase.
    pub id: PlayId,
    /// Its table.
    pub table: TableId,
    /// Account that receives the prizes.
    pub recipient: AccountId,
    /// For each play, the index into the table's outcomes. Nothing can change these.
    pub outcome_indices: Vec<u8>,
    /// What each play has paid, with the IDs of new items; `None` in a proof from before the settlement.
    pub prizes: Option<Vec<Option<Prize>>>,
}

impl Verifier {
    /// Returns the result of the purchase `id`.
    pub fn verify_play(
        &self,
        state: &VerifiedState,
        id: PlayId,
        proof: &PlayResultProof,
    ) -> Result<VerifiedPlay, Error> {
        match proof {
            PlayResultProof::Pending(proof) => {
                self.verify_pending_play(state.get_summary(), id, proof)
            }
            PlayResultProof::Settled(proof) => {
                let summary = match &proof.ancestor {
                    Some(ancestor) => verify_ancestor(state.get_history_root(), ancestor)?,
                    None => state.get_summary(),
                };
                verify_settled_play(summary, id, &proof.play)
            }
        }
    }

    pub(super) fn verify_pending_play(
        &self,
        summary: &StateSummary,
        id: PlayId,
        proof: &PendingPlayProof,
    ) -> Result<VerifiedPlay, Error> {
        check_height(id.height, summary.ledger.height)?;
        let (chain_id, height) = (self.get_chain_id(), id.height.get_next());
        let block = verify_block_record(&summary.history, id.height, &proof.history)?;
        let message = compute_beacon_message(&chain_id, height, Some(&block.beacon));
        if !self.is_cached_signature_valid(height, &block.group, &message, &proof.beacon) {
            return Err(Error::InvalidBeacon { height, field: "signature" });
        }
        let randomness = compute_randomness(&chain_id, Some(&proof.beacon));
        let inputs = PlayProof { play: proof.play.clone(), table: proof.table.clone() };
        let outcome_indices = inputs.verify_outcomes(summary.get_roots(), id.index, &randomness)?;
        let PendingPlay { table, recipient, .. } = inputs.play.leaf[0];
        Ok(VerifiedPlay { id, table, recipient, outcome_indices, prizes: None })
    }
}

/// Returns the summary of `ancestor`, if the history under `history_root` commits to it.
pub(super) fn verify_ancestor<'a>(
    history_root: &MerkleRoot,
    AncestorState { summary, header, history }: &'a AncestorState,
) -> Result<&'a StateSummary, Error> {
    if verify_block_record(history_root, header.height, history)?.block_id != header.compute_id() {
        return Err(Error::DisconnectedHeader(header.height));
    }
    (summary.compute_root() == header.parent_state_root)
        .then_some(summary)
        .ok_or(Error::PastStateMismatch(summary.ledger.height))
}

pub(super) fn verify_settled_play(
    summary: &StateSummary,
    id: PlayId,
    proof: &RecordProof<SettledPlay>,
) -> Result<VerifiedPlay, Error> {
    check_height(id.height.get_next(), summary.ledger.height)?;
    let SettledPlay { play, results } =
        SettledPlay::verify_record(summary.get_roots(), id.index.into(), Some(proof))?
            .ok_or(InvalidRecordProof)?;
    let (outcome_indices, prizes) =
        results.iter().map(|result| (result.outcome_index, result.prize)).unzip();
    Ok(VerifiedPlay {
        id,
        table: play.table,
        recipient: play.recipient,
        outcome_indices,
        prizes: Some(prizes),
    })
}

fn verify_block_record(
    history_root: &MerkleRoot,
    height: Height,
    proof: &LeafProof<HistoryEntry>,
) -> Result<BlockRecord, Error> {
    check_height(height, verify_history(history_root, proof)?)?;
    match proof.leaf.block {
        HistoryBlock::Recorded(block) => Ok(block),
        HistoryBlock::AncestorOf(_) => Err(Error::MissingField("recorded block")),
    }
}
