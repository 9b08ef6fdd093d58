//! The payload of a snapshot: a length-prefixed [`Preamble`], then the ledger.
//!
//! Equal states give equal bytes on every node, so the payload omits the tip's commit certificate,
//! whose signers differ between nodes. The tip's receipt root is in the ledger's history.

use std::io::{self, Read, Write};

use dervanta_crypto::Hash;
use dervanta_ledger::Ledger;
use dervanta_membership::Membership;
use dervanta_storage::StorageError;
use dervanta_types::encoding::{DecodeError, decode_versioned, encode_versioned};
use dervanta_types::{ChainId, Header};
use serde::{Deserialize, Serialize};

use super::ChainState;
use crate::genesis::Genesis;

/// Maximum encoded size of a [`Preamble`], nearly all of which is the membership state.
const MAX_PREAMBLE_BYTES: u64 = 1 << 30;

#[derive(Serialize, Deserialize)]
struct Preamble {
    chain_id: ChainId,
    header: Header,
    state_root: Hash,
    membership: Membership,
}

/// Reason that bytes are not a snapshot of this chain.
#[derive(Debug, thiserror::Error)]
pub(super) enum SnapshotError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("preamble has {0} bytes; the maximum is {MAX_PREAMBLE_BYTES}")]
    PreambleTooLarge(u64),
    #[error("invalid preamble: {0}")]
    Preamble(#[from] DecodeError),
    #[error(transparent)]
    Ledger(#[from] dervanta_ledger::SnapshotError),
    #[error("the snapshot's {0} does not match")]
    Mismatch(&'static str),
}

impl SnapshotError {
    /// Returns the failure of the local disk, or else the description of the invalid content.
    pub(super) fn into_storage_error(self) -> Result<StorageError, String> {
        match self {
            Self::Io(error) | Self::Ledger(dervanta_ledger::SnapshotError::Io(error)) => {
                error.downcast().map_err(|error| error.to_string())
            }
            error => Err(error.to_string()),
        }
    }
}

/// Writes `state`, whose tip has `header`.
pub(super) fn write_snapshot(
    state: &ChainState,
    header: &Header,
    mut writer: impl Write,
) -> io::Result<()> {
    let preamble = encode_versioned(&Preamble {
        chain_id: state.chain_id,
        header: header.clone(),
        state_root: state.summary.compute_root(),
        membership: state.membership.clone(),
    });
    writer.write_all(&(preamble.len() as u64).to_le_bytes())?;
    writer.write_all(&preamble)?;
    state.ledger.write_snapshot(writer)
}

/// Reads a self-consistent state. If `reader` is untrusted, the caller must still compare
/// [`ChainState::get_statement`] with a trusted value.
pub(super) fn read_snapshot(
    genesis: &Genesis,
    mut reader: impl Read,
) -> Result<ChainState, SnapshotError> {
    let Preamble { chain_id, header, state_root, membership } = read_preamble(&mut reader)?;
    let check =
        |is_equal: bool, field| is_equal.then_some(()).ok_or(SnapshotError::Mismatch(field));
    check(chain_id == genesis.chain_id, "chain_id")?;
    let ledger = Ledger::read_snapshot(&mut reader)?;
    check(reader.read(&mut [0])? == 0, "length")?;
    check(ledger.get_height() == header.height, "ledger height")?;
    check(membership.get_height() == header.height, "membership height")?;
    let state = ChainState::new(genesis, Some(&header), ledger, membership);
    check(state.summary.compute_root() == state_root, "state_root")?;
    Ok(state)
}

fn read_preamble(reader: &mut impl Read) -> Result<Preamble, SnapshotError> {
    let mut size_field = [0; 8];
    reader.read_exact(&mut size_field)?;
    let size_bytes = u64::from_le_bytes(size_field);
    if size_bytes > MAX_PREAMBLE_BYTES {
        return Err(SnapshotError::PreambleTooLarge(size_bytes));
    }
    let mut bytes = Vec::new();
    reader.take(size_bytes).read_to_end(&mut bytes)?;
    Ok(decode_versioned(&bytes)?)
}
