//! Produces final blocks without consensus, and stores them as an archive node does.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use dervanta_chain::{Chain, ChainWriter};
use dervanta_crypto::Ed25519Signature;
use dervanta_membership::Event;
use dervanta_types::*;

use super::report::EventCounts;
use super::validators::Validators;
use super::workload::Workload;

const EXPIRY_DISTANCE: u64 = 12;
const MAX_FEE: Amount = Amount(1_000_000);
/// The largest entry, a dealing, has under 1 KiB, so no batch exceeds [`MAX_BATCH_BYTES`].
const BATCH_LENGTH: usize = 128;

pub(super) struct Producer {
    pub chain: Arc<Chain>,
    pub writer: ChainWriter,
    pub validators: Validators,
    pub workload: Workload,
    pub counts: EventCounts,
}

impl Producer {
    /// Builds and executes the next block. Fails unless each of its transactions is applied.
    pub fn produce_block(&mut self, may_bond: bool) -> Result<FinalBlock> {
        let state = self.chain.head.read_state();
        let (chain_id, tip, height) = (&state.chain_id, &state.tip, state.tip.height.get_next());
        let key_setup = self.validators.advance_key_setup(&state);
        let churn = self.validators.generate_churn(&state, may_bond);
        let (keys, writer, workload) =
            (&self.validators.keys, &mut self.writer, &mut self.workload);
        let sign_message = |message| keys.sign_as_group(&tip.group, &message);
        let ((batches, maintenance), (beacon, state_signature)) = rayon::join(
            || {
                rayon::join(
                    || {
                        build_batches(
                            &state,
                            [workload.generate_operations(&state), churn],
                            key_setup,
                        )
                    },
                    || writer.run_maintenance(),
                )
            },
            || {
                rayon::join(
                    || sign_message(compute_beacon_message(chain_id, height, tip.beacon.as_ref())),
                    || sign_message(state.get_statement().compute_message(chain_id)),
                )
            },
        );
        maintenance?;
        let validator_set = state.membership.get_validator_set(height);
        let header = Arc::new(Header {
            version: state.get_next_version(),
            height,
            parent_id: tip.block_id,
            timestamp_ms: tip.timestamp_ms + state.get_parameters().round_interval_ms,
            proposer: validator_set[height.to_index() % validator_set.len()],
            beacon,
            parent_certificate: tip.certificate.clone(),
            parent_state_root: tip.state_root,
            parent_state_signature: tip.header.is_some().then_some(state_signature),
            parent_receipt_root: tip.receipt_root,
            batches: batches.iter().map(|batch| batch.compute_reference()).collect(),
            lanes: Vec::new(),
        });
        let block = Block { header, batches, lane_batches: Vec::new() };
        writer.prepare_block(block.clone());
        let certificate = keys.sign_commit(&state, &block.header);
        let block = FinalBlock { block, certificate };
        let applied_block = writer.apply_block(&block)?;

        let transaction_count = block.block.count_transactions();
        let receipts = &applied_block.results.receipts;
        let failure =
            receipts.iter().find(|receipt| !matches!(receipt.outcome, Outcome::Applied(_)));
        ensure!(
            failure.is_none() && receipts.len() == transaction_count,
            "block {height} has {} receipts for {transaction_count} transactions; failure: {failure:?}",
            receipts.len()
        );
        self.counts.transaction_count += transaction_count as u64;
        for event in &applied_block.events {
            match event {
                Event::Exited { .. } => self.counts.exit_count += 1,
                Event::Retired { .. } => self.counts.retired_group_count += 1,
                Event::Ejected { .. } | Event::Slashed { .. } => bail!("block {height}: {event}"),
                _ => {}
            }
        }
        Ok(block)
    }
}

fn build_batches(
    state: &dervanta_state::State,
    operations: [Vec<(AccountId, Operation)>; 2],
    key_setup: Vec<ValidatorTransaction>,
) -> Vec<Arc<Batch>> {
    let expiry = Height(state.tip.height.get_next().0 + EXPIRY_DISTANCE);
    let transactions =
        operations.into_iter().flatten().zip(0..).map(|((sender, operation), salt)| {
            let body = TransactionBody::new(sender, expiry, salt, MAX_FEE, operation);
            let body = state.ledger.add_current_versions(body);
            // No node verifies the transaction signatures of a final block.
            Entry::Account(Transaction::new(body, Ed25519Signature([0; 64])))
        });
    let mut entries = transactions.chain(key_setup.into_iter().map(Box::new).map(Entry::Validator));
    std::iter::repeat_with(|| {
        Batch::from_entries(&Vec::from_iter(entries.by_ref().take(BATCH_LENGTH)))
    })
    .take_while(|batch| !batch.is_empty())
    .map(Arc::new)
    .collect()
}
