//! The parts of the state, and the commitment to them.

use std::sync::Arc;

use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_ledger::Ledger;
use dervanta_membership::{Group, Membership};
use dervanta_types::*;

use crate::lazy_ledger::LazyLedger;

/// The newest final block.
#[derive(Debug, Clone)]
pub struct Tip {
    /// Protocol version of the block, or of the genesis state at height 0.
    pub version: u32,
    /// Height of the block.
    pub height: Height,
    /// ID of the block; the bytes of the chain ID at height 0.
    pub block_id: BlockId,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// The times that follow from the timestamps up to the block.
    pub time: ChainTime,
    /// Beacon of the height; `None` at height 0.
    pub beacon: Option<BlsSignature>,
    /// Header of the block; `None` at height 0.
    pub header: Option<Arc<Header>>,
    /// A commit certificate of the block. Its signers differ between nodes, so neither the state
    /// root nor a snapshot covers it.
    pub certificate: Option<Certificate>,
    /// Root of the block's receipts.
    pub receipt_root: MerkleRoot,
    /// State root after the block.
    pub state_root: Hash,
    /// The group that the randomness of the height selects.
    pub group: Arc<Group>,
}

impl Tip {
    pub(crate) fn from_genesis(genesis: &GenesisHeader, membership: &Membership) -> Self {
        let chain_id = genesis.compute_chain_id();
        let version = match genesis.version {
            1 => 1,
            _ => membership.get_upgrade().get_version(Height(0)),
        };
        Self {
            version,
            height: Height(0),
            block_id: BlockId(chain_id.0),
            timestamp_ms: genesis.timestamp_ms,
            time: ChainTime::from_genesis(genesis),
            beacon: None,
            header: None,
            certificate: None,
            receipt_root: MerkleTree::default().get_root(),
            state_root: genesis.state.compute_root(),
            group: membership.select_group(&compute_randomness(&chain_id, None)).clone(),
        }
    }

    pub(crate) fn from_header(
        header: Arc<Header>,
        receipt_root: MerkleRoot,
        state_root: Hash,
        group: Arc<Group>,
    ) -> Self {
        Self {
            version: header.version,
            height: header.height,
            block_id: header.compute_id(),
            timestamp_ms: header.timestamp_ms,
            time: ChainTime::new(header.timestamp_ms),
            beacon: Some(header.beacon),
            header: Some(header),
            certificate: None,
            receipt_root,
            state_root,
            group,
        }
    }
}

/// The state after the tip.
#[derive(Clone)]
pub struct State {
    /// The chain.
    pub chain_id: ChainId,
    /// Accounts, items and draws.
    pub ledger: LazyLedger,
    /// Validators and groups.
    pub membership: Membership,
    /// The commitment to every final block. It is empty while the tip has version 1.
    pub history: History,
    /// The preimage of the state root; `None` while the root is that of protocol version 1.
    pub summary: Option<StateSummary>,
    /// The newest final block.
    pub tip: Tip,
    /// The state that the root commits to while the tip has version 1.
    pub(crate) version1: Option<Arc<dervanta_version1::State>>,
}

impl State {
    /// Returns the state at height 0. The caller has checked the parts against `genesis`.
    pub fn from_genesis(genesis: &GenesisHeader, ledger: Ledger, membership: Membership) -> Self {
        let history = History::default();
        Self {
            chain_id: genesis.compute_chain_id(),
            summary: Some(compute_genesis_summary(&ledger, &membership)),
            tip: Tip::from_genesis(genesis, &membership),
            ledger: ledger.into(),
            membership,
            history,
            version1: None,
        }
    }

    /// Returns the protocol version of a fresh block at the next height.
    pub fn get_next_version(&self) -> u32 {
        self.membership.get_upgrade().get_proposed_version(self.tip.height.get_next())
    }

    /// Returns the rules of a fresh block at the next height.
    pub fn get_next_rules(&self) -> ProtocolVersion {
        ProtocolVersion::from_number(self.get_next_version())
    }

    /// Returns the parameters of the next block.
    pub fn get_parameters(&self) -> &Parameters {
        self.membership.get_parameters()
    }

    /// Returns the time by which bonds unlock and keys age. Unlike the timestamp, it never falls.
    pub fn get_confirmed_time_ms(&self) -> u64 {
        self.tip.time.get_confirmed_time_ms()
    }

    /// Returns the time from which the bonds of the tip's validators and groups are locked for an
    /// evidence period.
    pub fn get_lock_time_ms(&self) -> u64 {
        self.tip.time.get_lock_time_ms(ProtocolVersion::from_number(self.tip.version))
    }

    /// Returns the sum of all coins, which no block changes.
    pub fn compute_total_coins(&self) -> u128 {
        self.ledger.compute_total_coins() + self.membership.get_participation().income.sum_coins()
    }

    /// Returns the statement that the tip's group signs for this state.
    pub fn get_statement(&self) -> StateStatement {
        let Tip { height, block_id, timestamp_ms, state_root, .. } = self.tip;
        StateStatement { height, block_id, timestamp_ms, state_root }
    }

    /// Returns [`Self::summary`] with the `signature` of the tip's group on it.
    pub fn attach_signature(&self, signature: BlsSignature) -> Option<CertifiedState> {
        let (statement, group_id) = (self.get_statement(), self.tip.group.id);
        let certificate = StateCertificate { statement, group_id, signature };
        let summary = self.summary.filter(|_| !self.has_deferred_roots())?;
        Some(CertifiedState { certificate, summary })
    }

    /// Returns this state as a root of trust.
    pub fn create_checkpoint(&self) -> Checkpoint {
        let Tip { height, timestamp_ms, .. } = self.tip;
        match self.summary.filter(|_| height > Height(0)) {
            Some(summary) => {
                Checkpoint::from_state(&self.chain_id, &self.get_statement(), &summary)
            }
            None => Checkpoint::new(
                &self.chain_id,
                height,
                timestamp_ms,
                None,
                &compute_keys_root(&self.membership),
            ),
        }
    }

    /// Returns the owner of the proposer of `header`, if that is a registered validator.
    pub fn get_fee_recipient(&self, header: &Header) -> Option<AccountId> {
        Some(self.membership.get_validator(header.proposer)?.owner)
    }
}

/// Returns the preimage of the root of a genesis state with these parts.
pub fn compute_genesis_summary(ledger: &Ledger, membership: &Membership) -> StateSummary {
    compute_summary(ledger, membership, &History::default(), &ChainTime::default())
}

/// Returns the preimage of the root of the state with these parts.
pub fn compute_summary(
    ledger: &Ledger,
    membership: &Membership,
    history: &History,
    time: &ChainTime,
) -> StateSummary {
    let version = membership.get_upgrade().get_version(membership.get_height());
    let extension = ProtocolVersion::from_number(version).has_summary_extension().then(|| {
        let roots = ledger.list_roots().into_iter().map(|entry| (entry.kind, entry.root));
        let deferrals = time.get_deferrals();
        let time_root = deferrals.map(|value| (RootKind::TIME_DEFERRALS, value.compute_root()));
        let version_root = (RootKind::VERSIONS, ProtocolVersion::compute_root(version));
        let roots = roots.chain(time_root).chain([version_root]);
        SummaryExtension::new(time.get_confirmed_time_ms(), roots)
    });
    StateSummary {
        ledger: ledger.get_summary(),
        history: history.get_root(),
        group_keys: compute_keys_root(membership),
        membership_hash: membership.compute_hash(),
        extension,
    }
}

fn compute_keys_root(membership: &Membership) -> MerkleRoot {
    let (active_keys, height) = (membership.get_group_keys(), membership.get_height());
    compute_list_root(&membership.get_key_log().list_signer_keys(&active_keys, height))
}
