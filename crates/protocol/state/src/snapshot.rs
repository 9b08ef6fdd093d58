//! The payload of a snapshot: a length-prefixed [`Preamble`], the membership, then the ledger.
//! From protocol version 4, the length-prefixed time deferrals follow the preamble.
//! The preamble hashes to the state root, and bounds or authenticates all that follows it.
//!
//! Equal states give equal bytes on every node, so the payload omits the tip's commit certificate,
//! whose signers differ between nodes.

use std::io::{self, Read, Write};
use std::sync::Arc;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_ledger::Ledger;
use dervanta_membership::{Membership, MembershipSummary};
use dervanta_types::encoding::{
    DecodeError, Versioned, decode, decode_versioned, encode, encode_versioned,
};
use dervanta_types::{ChainId, ChainTime, Header, History, StateSummary};
use serde::{Deserialize, Serialize};

use crate::{State, Tip, compute_summary};

/// Maximum encoded size of a [`Preamble`], nearly all of which is the recent history.
const MAX_PREAMBLE_BYTES: u64 = 16 << 20;
/// The preamble of version 1 holds the whole membership state.
const MAX_STORED_PREAMBLE_BYTES: u64 = 1 << 30;

#[derive(Serialize, Deserialize)]
struct Preamble {
    chain_id: ChainId,
    header: Arc<Header>,
    receipt_root: MerkleRoot,
    summary: StateSummary,
    membership: MembershipSummary,
    history: History,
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
    #[error("preamble has {size_bytes} bytes; the maximum is {max_bytes}")]
    PreambleTooLarge { size_bytes: u64, max_bytes: u64 },
    #[error("invalid preamble or membership: {0}")]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Ledger(#[from] dervanta_ledger::LedgerSnapshotError),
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
            | Self::Ledger(dervanta_ledger::LedgerSnapshotError::Io(error))
            | Self::Version1(dervanta_version1::LoadError::Io(error)) => Ok(error),
            error => Err(error),
        }
    }
}

impl State {
    /// Returns whether [`Self::write_snapshot`] can write this state.
    pub fn has_snapshot_format(&self) -> bool {
        self.tip.header.is_some() && self.summary.is_some()
    }

    /// Writes the state to `writer`.
    ///
    /// # Panics
    ///
    /// Panics at height 0, whose state is in the genesis directory, and at a tip of version 1.
    pub fn write_snapshot(&self, mut writer: impl Write) -> io::Result<()> {
        let preamble = encode_versioned(&Preamble {
            chain_id: self.chain_id,
            header: self.tip.header.clone().expect("the height is above 0"),
            receipt_root: self.tip.receipt_root,
            summary: self.summary.expect("the version is above 1"),
            membership: self.membership.compute_summary(),
            history: self.history.clone(),
        });
        for section in std::iter::once(preamble).chain(self.tip.time.get_deferrals().map(encode)) {
            writer.write_all(&(section.len() as u64).to_le_bytes())?;
            writer.write_all(&section)?;
        }
        writer.write_all(&encode(&self.membership))?;
        self.ledger.write_snapshot(writer)
    }

    /// Reads a snapshot of the chain `chain_id` that this node stored, with any release.
    pub fn read_snapshot(chain_id: ChainId, mut reader: impl Read) -> Result<Self, SnapshotError> {
        let preamble = read_preamble(&mut reader, MAX_STORED_PREAMBLE_BYTES)?;
        if preamble.first() == Some(&dervanta_version1::FORMAT_VERSION) {
            let source = dervanta_version1::State::read_snapshot(&preamble, reader)?;
            check_match(source.chain_id == chain_id, "chain_id")?;
            return Ok(Self::from_version1(source));
        }
        Self::read_parts(chain_id, decode_versioned(&preamble)?, reader)
    }

    /// Reads an untrusted snapshot of the state before the final header `anchor`. The caller must
    /// still pass that header to [`Self::check_header`], which authenticates the tip.
    pub fn read_peer_snapshot(
        chain_id: ChainId,
        anchor: &Header,
        mut reader: impl Read,
    ) -> Result<Self, SnapshotError> {
        let preamble: Preamble =
            decode_versioned(&read_preamble(&mut reader, MAX_PREAMBLE_BYTES)?)?;
        check_match(preamble.summary.compute_root() == anchor.parent_state_root, "state_root")?;
        Self::read_parts(chain_id, preamble, reader)
    }

    fn read_parts(
        expected_id: ChainId,
        preamble: Preamble,
        mut reader: impl Read,
    ) -> Result<Self, SnapshotError> {
        let Preamble { chain_id, header, receipt_root, summary, membership, history } = preamble;
        check_match(chain_id == expected_id, "chain_id")?;
        check_match(membership.compute_hash() == summary.membership_hash, "membership summary")?;
        check_match(history.get_root() == summary.history, "history")?;
        let time = if summary.extension.is_some() {
            let deferrals = decode(&read_preamble(&mut reader, MAX_PREAMBLE_BYTES)?)?;
            ChainTime::from_deferrals(header.timestamp_ms, deferrals)
        } else {
            ChainTime::new(header.timestamp_ms)
        };
        let membership: Membership = decode(&read_bytes(&mut reader, membership.size_bytes)?)?;
        // Only the decoder, its consistency checks and the hash see an unauthenticated membership.
        check_match(membership.compute_hash() == summary.membership_hash, "membership")?;
        let ledger = Ledger::read_snapshot(&mut reader, &summary.ledger, summary.get_roots())?;
        check_match(reader.read(&mut [0])? == 0, "length")?;
        check_match(ledger.get_height() == header.height, "ledger height")?;
        check_match(membership.get_height() == header.height, "membership height")?;
        check_match(compute_summary(&ledger, &membership, &history, &time) == summary, "summary")?;
        let group = membership.get_tip_group().ok_or(SnapshotError::Mismatch("tip group"))?;
        let tip = Tip::from_header(header, receipt_root, summary.compute_root(), group.clone());
        let tip = Tip { time, ..tip };
        let (ledger, summary) = (ledger.into(), Some(summary));
        Ok(Self { chain_id, ledger, membership, history, summary, tip, version1: None })
    }
}

fn check_match(is_equal: bool, field: &'static str) -> Result<(), SnapshotError> {
    is_equal.then_some(()).ok_or(SnapshotError::Mismatch(field))
}

fn read_preamble(reader: &mut impl Read, max_bytes: u64) -> Result<Vec<u8>, SnapshotError> {
    let mut size_field = [0; 8];
    reader.read_exact(&mut size_field)?;
    let size_bytes = u64::from_le_bytes(size_field);
    if size_bytes > max_bytes {
        return Err(SnapshotError::PreambleTooLarge { size_bytes, max_bytes });
    }
    Ok(read_bytes(reader, size_bytes)?)
}

fn read_bytes(reader: &mut impl Read, size_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(size_bytes).read_to_end(&mut bytes)?;
    Ok(bytes)
}
