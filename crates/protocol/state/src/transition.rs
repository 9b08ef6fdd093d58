//! The execution of one final block.

use std::fmt::Debug;
use std::sync::Arc;

use dervanta_ledger::{BlockContext, ExecutedBlock};
use dervanta_membership::{self as membership, Event, sum_penalties};
use dervanta_types::*;

use crate::{Rules, State, Tip, build_history_entry, compute_summary};

/// Reason that a block does not extend a state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum HeaderError {
    #[error("block {height} has {field} {actual}, but the local chain expects {expected}")]
    Mismatch { height: Height, field: &'static str, actual: String, expected: String },
    #[error("block {height} has proposer {proposer}, which is not a registered validator")]
    UnknownProposer { height: Height, proposer: ValidatorId },
}

/// What executing a block produced besides the new state.
#[derive(Debug, Clone)]
pub struct BlockOutput {
    /// The ledger's results, with their trees.
    pub executed_block: ExecutedBlock,
    /// The changes of validators and groups, in order.
    pub events: Vec<Event>,
    /// The block's history record. The first block after version 1 also yields all earlier ones.
    pub history_records: Vec<Arc<HistoryRecord>>,
}

impl State {
    /// Checks that the block of `header` extends this state.
    pub fn check_header(&self, header: &Header) -> Result<(), HeaderError> {
        let (&Header { height, proposer, .. }, tip) = (header, &self.tip);
        check_field(height, "height", height.0, tip.height.get_next().0)?;
        check_field(height, "parent_id", header.parent_id, tip.block_id)?;
        check_field(height, "parent_state_root", header.parent_state_root, tip.state_root)?;
        check_field(height, "parent_receipt_root", header.parent_receipt_root, tip.receipt_root)?;
        if !self.permits_earlier_version(header.version) {
            check_field(height, "version", header.version, self.get_next_version())?;
        }
        match self.get_fee_recipient(header) {
            Some(_) => Ok(()),
            None => Err(HeaderError::UnknownProposer { height, proposer }),
        }
    }

    /// Returns whether an earlier release can have proposed the next block with `version`.
    fn permits_earlier_version(&self, version: u32) -> bool {
        version == self.membership.get_upgrade().get_version(self.tip.height.get_next())
            || (version == 1 && self.version1.is_some())
            || ProtocolVersion::from_number(self.tip.version).skips_signal_for(version)
    }

    /// Executes a block that has passed [`Self::check_header`].
    pub fn execute_block(&mut self, FinalBlock { block, certificate }: &FinalBlock) -> BlockOutput {
        let output = self.execute_block_with(&Rules::default(), block);
        self.tip.certificate = Some(certificate.clone());
        output
    }

    /// Performs [`Self::execute_block`] with `rules`, and leaves the tip without a certificate.
    ///
    /// # Panics
    ///
    /// Panics if [`Rules::check_next_block`] fails.
    pub fn execute_block_with(&mut self, rules: &Rules, block: &Block) -> BlockOutput {
        match block.header.version {
            1 => self.execute_version1_block(block),
            _ => self.apply_rules(rules, block),
        }
    }

    fn apply_rules(&mut self, rules: &Rules, block: &Block) -> BlockOutput {
        let mut history_records = self.finish_version1();
        rules.migrate_state(self, block.header.version);
        let header = &block.header;
        let version = ProtocolVersion::from_number(header.version);
        let time = self.tip.time.compute_next_time(
            self.get_parameters(),
            version,
            header.height,
            header.timestamp_ms,
            dervanta_types::is_block_congested(
                self.get_parameters(),
                &header.lanes,
                &block.lane_batches,
            ),
            self.membership.get_attested_time_ms(),
        );
        let context = BlockContext {
            chain_id: self.chain_id,
            version,
            height: header.height,
            timestamp_ms: header.timestamp_ms,
            confirmed_time_ms: time.get_confirmed_time_ms(),
            closing_time_ms: time.get_closing_time_ms(),
            parent_closing_time_ms: self.tip.time.get_closing_time_ms(),
            randomness: compute_randomness(&self.chain_id, Some(&header.beacon)),
            fee_recipient: self.get_fee_recipient(header).expect("the proposer is registered"),
            parameters: &self.get_parameters().clone(),
        };
        if let Some(signature) = header.parent_state_signature
            && let Some(parent_state) = self.attach_signature(signature)
        {
            self.membership.log_certified_state(parent_state);
        }
        // The selection is among the groups that were active before this block.
        let group = self.membership.select_group(&context.randomness).clone();
        let record = BlockRecord {
            block_id: header.compute_id(),
            timestamp_ms: header.timestamp_ms,
            beacon: header.beacon,
            group: group.get_key(),
            active_group_count: self.membership.get_active_groups().len() as u32,
        };
        let mut membership_context = membership::MembershipContext::from_block(
            self.chain_id,
            block,
            time.get_confirmed_time_ms(),
        );
        // The signature on the last state of version 1 does not enter the key log.
        membership_context.is_parent_certified &= self.summary.is_some();
        let mut execution = self.membership.begin_block(&membership_context);
        let transactions = block.iter_identified_transactions(&self.chain_id);
        let executed_block = self.ledger.execute_block(&context, transactions, &mut execution);
        let events =
            execution.finish_block(Vec::from_iter(block.iter_validator_transactions()).iter());
        self.ledger.forfeit_bonds(sum_penalties(&events));
        let key_log = self.membership.get_key_log();
        let entry = build_history_entry(record, &executed_block, key_log);
        history_records.push(self.history.append_entry(entry));

        let summary = compute_summary(&self.ledger, &self.membership, &self.history, &time);
        let receipt_root = executed_block.receipt_tree.get_root();
        self.tip = Tip::from_header(header.clone(), receipt_root, summary.compute_root(), group);
        self.tip.time = time;
        self.summary = Some(summary);
        BlockOutput { executed_block, events, history_records }
    }
}

/// Fails unless `field` of the block at `height` has the `expected` value.
pub fn check_field<T: PartialEq + Debug>(
    height: Height,
    field: &'static str,
    actual: T,
    expected: T,
) -> Result<(), HeaderError> {
    if actual == expected {
        return Ok(());
    }
    let (actual, expected) = (format!("{actual:?}"), format!("{expected:?}"));
    Err(HeaderError::Mismatch { height, field, actual, expected })
}
