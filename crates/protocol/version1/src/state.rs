//! The whole state: loading it, and executing a block.

use std::io::Read;
use std::sync::Arc;

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::{Block, GenesisHeader, StateStatement, version1};

use crate::ledger::{self, ExecutedBlock, Ledger};
use crate::membership::{self, BlockExecution, Membership};
use crate::types::encoding::{decode, decode_with_version, encode};
use crate::types::*;
use crate::{FORMAT_VERSION, LoadError, check_match};

/// The state after a block of version 1, or at a genesis of that version.
#[derive(Clone)]
pub struct State {
    /// The chain.
    pub chain_id: ChainId,
    /// Header of the newest block; `None` at height 0.
    pub header: Option<Arc<Header>>,
    /// Timestamp of that block, or of genesis.
    pub timestamp_ms: u64,
    /// Accounts, items, draws and the history.
    pub ledger: Ledger,
    /// Validators, groups and the key log.
    pub membership: Membership,
}

impl State {
    /// Reads the files of a genesis directory, and checks them against `genesis`.
    pub fn read_genesis(
        genesis: &GenesisHeader,
        membership_bytes: &[u8],
        mut ledger_reader: impl Read,
    ) -> Result<Self, LoadError> {
        let state = Self {
            chain_id: genesis.compute_chain_id(),
            header: None,
            timestamp_ms: genesis.timestamp_ms,
            ledger: Ledger::read_snapshot(&mut ledger_reader)?,
            membership: Membership::read_genesis(genesis, membership_bytes)?,
        };
        check_match(
            state.compute_summary().compute_root() == genesis.state.compute_root(),
            "root",
        )?;
        Ok(state)
    }

    /// Reads the ledger that follows `preamble` in a snapshot, and checks the stored state root.
    pub fn read_snapshot(preamble: &[u8], mut reader: impl Read) -> Result<Self, LoadError> {
        let (chain_id, header, state_root, mut membership): (
            _,
            version1::Header,
            Hash,
            Membership,
        ) = decode_with_version(FORMAT_VERSION, preamble)?;
        membership.finish_loading();
        let (header, ledger) = (Header::from(header), Ledger::read_snapshot(&mut reader)?);
        check_match(ledger.get_height() == header.height, "height")?;
        let timestamp_ms = header.timestamp_ms;
        let state =
            Self { chain_id, header: Some(Arc::new(header)), timestamp_ms, ledger, membership };
        check_match(state.compute_summary().compute_root() == state_root, "root")?;
        Ok(state)
    }

    /// Returns the preimage of the state root.
    pub fn compute_summary(&self) -> StateSummary {
        StateSummary {
            ledger: self.ledger.get_summary(),
            group_keys_hash: self.membership.groups.key_log.group_keys_hash,
            membership_hash: self.membership.compute_hash(),
        }
    }

    /// Executes a final block of version 1 that extends this state.
    pub fn execute_block(&mut self, block: &Block) -> ExecutedBlock {
        let (header, chain_id) = (&block.header, self.chain_id);
        let (transactions, validator_transactions) = decode_entries(block);
        if let Some(signature) = header.parent_state_signature {
            self.log_certified_state(signature);
        }
        let context = ledger::BlockContext {
            chain_id,
            height: header.height,
            timestamp_ms: header.timestamp_ms,
            parent_timestamp_ms: self.timestamp_ms,
            randomness: compute_randomness(&chain_id, Some(&header.beacon)),
            fee_recipient: self.membership.registry.validators[header.proposer.to_index()].owner,
            transaction_fee: self.membership.parameters.transaction_fee,
        };
        let membership_context = membership::BlockContext::from_header(chain_id, header);
        let mut execution = BlockExecution::begin(&mut self.membership, &membership_context);
        let executed_block =
            self.ledger.execute_block(&context, transactions.iter(), &mut execution);
        self.ledger.forfeit_bonds(execution.finish_block(validator_transactions.iter()));
        (self.header, self.timestamp_ms) = (Some(header.clone()), header.timestamp_ms);
        executed_block
    }

    fn log_certified_state(&mut self, signature: BlsSignature) {
        let (summary, groups) = (self.compute_summary(), &mut self.membership.groups);
        if let (Some(header), Some(group)) = (&self.header, &groups.tip_group)
            && groups.is_tip_group_logged()
        {
            let statement = StateStatement {
                height: header.height,
                block_id: header.compute_id(),
                timestamp_ms: header.timestamp_ms,
                state_root: summary.compute_root(),
            };
            let certificate = StateCertificate { statement, group_id: group.id, signature };
            groups.key_log.append_update(CertifiedState { certificate, summary });
        }
    }
}

/// Later versions only append variants, so each entry of version 1 still has its original encoding.
/// No correct validator has voted for a block of version 1 with any other entry.
fn decode_entries(block: &Block) -> (Vec<Transaction>, Vec<ValidatorTransaction>) {
    let (mut transactions, mut validator_transactions) = (Vec::new(), Vec::new());
    for entry in block.iter_entries().filter_map(|entry| decode(&encode(&entry)).ok()) {
        match entry {
            Entry::Account(transaction) => transactions.push(transaction),
            Entry::Validator(transaction) => validator_transactions.push(*transaction),
        }
    }
    (transactions, validator_transactions)
}
