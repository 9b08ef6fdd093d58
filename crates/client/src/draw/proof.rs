//! The proof of a draw's winners that needs no node. `docs/draw-proofs.md` specifies it.

use dervanta_types::api::BeaconResponse;
use dervanta_types::*;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{DrawProgress, DrawStage, ProgressObserver, VerifiedDraw};
use super::{get_beacon_height, recompute_winners};
use crate::{VerificationError as Error, Verifier};

/// Maximum number of group keys in a proof's root of trust and key updates together. The default
/// parameters change 5,600 keys in an evidence period.
pub(super) const MAX_KEY_COUNT: usize = 1 << 16;

/// Everything that leads from a root of trust to the winners of one draw.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrawProof {
    /// Equals [`Self::VERSION`].
    #[serde(deserialize_with = "deserialize_version")]
    pub version: u32,
    /// The hash of `genesis`.
    pub chain_id: ChainId,
    /// The draw.
    pub draw_id: DrawId,
    /// Winners in prize order.
    pub winners: Vec<Winner>,
    /// The chain's genesis header.
    pub genesis: GenesisHeader,
    /// The exporter's root of trust, if `key_updates` does not start at genesis.
    pub checkpoint: Option<Checkpoint>,
    /// Ascending updates with every key change between the root of trust, `beacon` and `state`.
    pub key_updates: Vec<KeyUpdate>,
    /// A state in which the draw is closed or settled.
    pub state: CertifiedState,
    /// The draw record, under the draw table of `state`.
    pub record: RecordProof<Draw>,
    /// The beacon of the height after the closing block.
    pub beacon: BeaconResponse,
    /// The ticket list, with each purchase as the pair `[buyer, ticket_count]`.
    #[serde(serialize_with = "serialize_pairs", deserialize_with = "deserialize_pairs")]
    pub purchases: Vec<Purchase>,
}

impl DrawProof {
    /// Version of this format.
    pub const VERSION: u32 = 1;
    /// Maximum size of a proof file. A purchase takes 6 to 24 bytes before any indentation.
    pub const MAX_FILE_BYTES: u64 = 512 * 1024 * 1024;

    /// Verifies the proof on the chain `chain_id`, without I/O or a clock.
    ///
    /// Nothing authenticates the proof's own checkpoint. A proof that has one therefore needs
    /// `trusted_checkpoint`, which replaces it. A proof that starts at genesis ignores that.
    pub fn verify_winners(
        self,
        chain_id: ChainId,
        trusted_checkpoint: Option<Checkpoint>,
        on_progress: ProgressObserver,
    ) -> Result<VerifiedDraw, Error> {
        let actual = self.genesis.compute_chain_id();
        if let Some(expected) = [chain_id, self.chain_id].into_iter().find(|id| *id != actual) {
            return Err(Error::ChainIdMismatch { expected, actual });
        }
        let checkpoint = (self.checkpoint)
            .map(|own| trusted_checkpoint.ok_or(Error::UntrustedCheckpoint(own.height)))
            .transpose()?;
        let verifier = follow_keys(self.genesis, checkpoint, &self.key_updates, on_progress)?;

        let Self { draw_id, purchases, .. } = self;
        let state = verifier.verify_state(&self.state)?;
        let draw = verifier.verify_record(&state, draw_id.0, &self.record)?;
        let beacon_height = get_beacon_height(&draw).ok_or(Error::DrawNotClosed(draw_id))?;
        let beacon = verifier.verify_beacon(beacon_height, &self.beacon)?;
        verifier.verify_tickets(&draw, &purchases, on_progress)?;
        let winners = recompute_winners(draw_id, &draw, &purchases, &beacon)?;
        let mut prize_indices = 0..winners.len().max(self.winners.len());
        match prize_indices.find(|&index| winners.get(index) != self.winners.get(index)) {
            Some(prize_index) => Err(Error::FalseWinner { prize_index }),
            None => {
                Ok(VerifiedDraw { height: state.get_height(), draw, purchases, beacon, winners })
            }
        }
    }
}

/// Returns a verifier that knows the keys of every height that `updates` cover.
///
/// The hash chain authenticates the changes below `checkpoint`, and signatures those above it.
pub(super) fn follow_keys(
    genesis: GenesisHeader,
    checkpoint: Option<Checkpoint>,
    updates: &[KeyUpdate],
    on_progress: ProgressObserver,
) -> Result<Verifier, Error> {
    if genesis.version > PROTOCOL_VERSION {
        return Err(Error::UnsupportedVersion(genesis.version));
    }
    check_key_count(&genesis, updates)?;
    let mut verifier = Verifier::new(genesis);
    if let Some(checkpoint) = checkpoint {
        verifier = verifier.with_checkpoint(checkpoint)?;
        for update in updates.iter().rev() {
            verifier.prepend_key_changes(&update.changes)?;
        }
    }
    let (stage, total_count) = (DrawStage::VerifyingKeyUpdates, updates.len());
    for (update, completed_count) in updates.iter().zip(1..) {
        // At time 0 no key is too old by the clock. The limit in heights still applies.
        verifier.apply_key_update(update, 0)?;
        on_progress(DrawProgress { stage, completed_count, total_count });
    }
    Ok(verifier)
}

pub(super) fn check_key_count(genesis: &GenesisHeader, updates: &[KeyUpdate]) -> Result<(), Error> {
    let changed_count: usize = updates.iter().map(|update| update.count_keys().max(1)).sum();
    match genesis.group_keys.len() + changed_count {
        ..=MAX_KEY_COUNT => Ok(()),
        key_count => Err(Error::TooManyKeys { key_count, max_key_count: MAX_KEY_COUNT }),
    }
}

fn deserialize_version<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    match u32::deserialize(deserializer)? {
        DrawProof::VERSION => Ok(DrawProof::VERSION),
        version => Err(D::Error::custom(format!(
            "draw proof version {version} is not supported; expected {}",
            DrawProof::VERSION
        ))),
    }
}

fn serialize_pairs<S: Serializer>(list: &[Purchase], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(list.iter().map(|purchase| (purchase.buyer, purchase.ticket_count)))
}

fn deserialize_pairs<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Purchase>, D::Error> {
    let pairs = Vec::<(AccountId, u32)>::deserialize(input)?;
    Ok(pairs.into_iter().map(|(buyer, ticket_count)| Purchase { buyer, ticket_count }).collect())
}
