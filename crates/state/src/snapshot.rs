//! The payload of a snapshot: a length-prefixed [`Preamble`], then the ledger.
//!
//! Equal states give equal bytes on every node, so the payload omits the tip's commit certificate,
//! whose signers differ between nodes.

use std::io::{self, Read, Write};
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_ledger::Ledger;
use dervanta_membership::Membership;
use dervanta_types::encoding::{DecodeError, Versioned, decode_versioned, encode_versioned};
use dervanta_types::{ChainId, Header, History, LedgerSummary};
use serde::{Deserialize, Serialize};

use crate::{State, Tip, compute_summary};

/// Maximum encoded size of a [`Preamble`], nearly all of which is the membership state.
const MAX_PREAMBLE_BYTES: u64 = 1 << 30;

#[derive(Serialize, Deserialize)]
struct Preamble {
    chain_id: ChainId,
    header: Arc<Header>,
    receipt_root: MerkleRoot,
    state_root: Hash,
    membership: Membership,
    history: History,
    /// The ledger's snapshot is verified against this while it is read.
    ledger: LedgerSummary,
}

impl Versioned for Preamble {
    const FORMAT_VERSION: u8 = 2;
}

/// Reason that bytes are not a snapshot of this chain.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum SnapshotError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("preamble has {0} bytes; the maximum is {MAX_PREAMBLE_BYTES}")]
    PreambleTooLarge(u64),
    #[error("invalid preamble: {0}")]
    Preamble(#[from] DecodeError),
    #[error(transparent)]
    Ledger(#[from] dervanta_ledger::SnapshotError),
    #[error(transparent)]
    Version1(#[from] dervanta_version1::LoadError),
    #[error("the snapshot's {0} does not match")]
    Mismatch(&'static str),
}

impl SnapshotError {
    /// Returns the failure of the reader, or else the error itself.
    pub fn into_io_error(self) -> Result<io::Error, Self> {
        match self {
            Self::Io(error)
            | Self::Ledger(dervanta_ledger::SnapshotError::Io(error))
            | Self::Version1(dervanta_version1::LoadError::Io(error)) => Ok(error),
            error => Err(error),
        }
    }
}

impl State {
    /// Writes the state to `writer`.
    ///
    /// # Panics
    ///
    /// Panics at height 0, whose state is in the genesis directory.
    pub fn write_snapshot(&self, mut writer: impl Write) -> io::Result<()> {
        let preamble = encode_versioned(&Preamble {
            chain_id: self.chain_id,
            header: self.tip.header.clone().expect("the height is above 0"),
            receipt_root: self.tip.receipt_root,
            state_root: self.tip.state_root,
            membership: self.membership.clone(),
            history: self.history.clone(),
            ledger: self.ledger.get_summary(),
        });
        writer.write_all(&(preamble.len() as u64).to_le_bytes())?;
        writer.write_all(&preamble)?;
        self.ledger.write_snapshot(writer)
    }

    /// Reads a self-consistent state of the chain `expected_id`. If `reader` is untrusted, the
    /// caller must still pass a final header to [`Self::check_header`].
    pub fn read_snapshot(
        expected_id: ChainId,
        mut reader: impl Read,
    ) -> Result<Self, SnapshotError> {
        let preamble = read_preamble(&mut reader)?;
        if preamble.first() == Some(&dervanta_version1::FORMAT_VERSION) {
            let source = dervanta_version1::State::read_snapshot(&preamble, reader)?;
            check_match(source.chain_id == expected_id, "chain_id")?;
            return Ok(Self::from_version1(source));
        }
        let Preamble { chain_id, header, receipt_root, state_root, membership, history, ledger } =
            decode_versioned(&preamble)?;
        check_match(chain_id == expected_id, "chain_id")?;
        let ledger = Ledger::read_snapshot(&mut reader, &ledger)?;
        check_match(reader.read(&mut [0])? == 0, "length")?;
        check_match(ledger.get_height() == header.height, "ledger height")?;
        check_match(membership.get_height() == header.height, "membership height")?;
        let summary = compute_summary(&ledger, &membership, &history);
        check_match(summary.compute_root() == state_root, "state_root")?;
        let group = membership.get_tip_group().ok_or(SnapshotError::Mismatch("tip group"))?;
        let tip = Tip::from_header(header, receipt_root, state_root, group.clone());
        Ok(Self {
            chain_id,
            ledger: ledger.into(),
            membership,
            history,
            summary: Some(summary),
            tip,
            version1: None,
        })
    }
}

fn check_match(is_equal: bool, field: &'static str) -> Result<(), SnapshotError> {
    is_equal.then_some(()).ok_or(SnapshotError::Mismatch(field))
}

fn read_preamble(reader: &mut impl Read) -> Result<Vec<u8>, SnapshotError> {
    let mut size_field = [0; 8];
    reader.read_exact(&mut size_field)?;
    let size_bytes = u64::from_le_bytes(size_field);
    if size_bytes > MAX_PREAMBLE_BYTES {
        return Err(SnapshotError::PreambleTooLarge(size_bytes));
    }
    let mut bytes = Vec::new();
    reader.take(size_bytes).read_to_end(&mut bytes)?;
    Ok(bytes)
}
