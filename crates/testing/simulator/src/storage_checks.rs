//! Checks what a node stores and serves against the final chain.

use dervanta_api::{Access, Backend};
use dervanta_types::Height;
use dervanta_types::api::{ReceiptQuery, ReceiptResult, TransactionStatus};

use crate::inventory::{ServedHeights, find_newest_snapshot, is_final};
use crate::reference_chain::FinalRecords;
use crate::{NodeIndex, Simulation, Violation};

impl Simulation {
    /// Fails if a node's disk holds a forged record, or lacks one that it may not prune.
    pub(crate) fn check_disk(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let node = &mut self.nodes[index];
        if node.is_forger() {
            return Ok(());
        }
        let tip_height = node.get_chain().map_or(node.height, |chain| chain.head.get_height());
        if !node.settings.is_archive {
            let end_height = find_newest_snapshot(&node.data_disk).get_next();
            let height = Height(end_height.0.saturating_sub(node.settings.retained_block_count));
            node.inventory.min_retained_height = node.inventory.min_retained_height.max(height);
        }
        node.inventory.check_disk(node.id, &node.data_disk, &self.checker.chain, tip_height)
    }

    /// Records what a process that is about to end has shown to clients.
    pub(crate) fn record_served_data(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let node = &mut self.nodes[index];
        if let Some(chain) = node.get_chain() {
            node.inventory.served_heights = read_served_heights(&chain.create_backend());
            node.height = node.inventory.served_heights.executed;
        }
        self.check_disk(index)
    }

    /// Checks a node that has just started. On an undamaged disk it serves all that it did before.
    pub(crate) fn check_recovery(&mut self, index: NodeIndex) -> Result<(), Violation> {
        let node = &mut self.nodes[index];
        let (chain, validator) = (node.get_chain().expect("the node runs").clone(), node.id);
        node.height = chain.head.get_height();
        if node.is_forger() {
            return Ok(());
        }
        self.checker.record_recovered_certificates(node)?;
        self.checker.check_state(validator, &chain.head.read_state().get_statement())?;
        let (old, new) =
            (node.inventory.served_heights, read_served_heights(&chain.create_backend()));
        for (name, old_height, new_height) in [
            ("executed", old.executed, new.executed),
            ("certified", old.certified, new.certified),
            ("beacon", old.beacon, new.beacon),
        ] {
            // A start verifies the stored beacon, so it discards a fake one.
            let is_exempt = name == "beacon" && !self.keys.are_real();
            if new_height < old_height && !node.inventory.is_damaged && !is_exempt {
                return Err(Violation::ServedHeightFell {
                    validator,
                    name,
                    old_height,
                    new_height,
                });
            }
        }
        self.check_disk(index)
    }

    /// Reads `heights` from a running node as a client does. Each answer is right, or an error.
    pub(crate) fn check_reads(
        &mut self,
        index: NodeIndex,
        heights: impl Iterator<Item = Height>,
    ) -> Result<(), Violation> {
        let node = &self.nodes[index];
        let Some(chain) = node.get_chain().filter(|_| !node.is_forger()) else { return Ok(()) };
        let backend = chain.create_backend();
        for height in heights {
            if let Some(name) =
                find_wrong_answer(&backend, height, self.checker.chain.get_records(height))
            {
                return Err(Violation::WrongAnswer { validator: node.id, name, height });
            }
        }
        self.finish_step(index, Ok(()))
    }
}

fn read_served_heights(backend: &Backend) -> ServedHeights {
    let status = backend.status.get_status();
    let (executed, certified) = (status.executed_tip.height, status.height);
    let has_next_beacon = backend.history.read_beacon(executed.get_next(), Access::Disk).is_ok();
    ServedHeights { executed, certified, beacon: Height(executed.0 + u64::from(has_next_beacon)) }
}

/// Returns the name of an answer about `height` that differs from `expected`.
fn find_wrong_answer(
    Backend { history, transactions, .. }: &Backend,
    height: Height,
    expected: Option<&FinalRecords>,
) -> Option<&'static str> {
    let block = history.read_block(height, Access::Disk);
    let Some(expected) = expected else { return block.is_ok().then_some("block") };
    let header = &expected.block.block.header;
    let has_wrong_receipt = expected.results.receipts.iter().any(|receipt| {
        let query = ReceiptQuery { id: receipt.transaction_id, expiry: None };
        transactions.read_receipts(&[query], Access::Disk).is_ok_and(|response| {
            let ReceiptResult { status, receipt_proof, .. } = &response.results[0];
            *status == TransactionStatus::Expired
                || receipt_proof.as_ref().is_some_and(|proof| proof.receipt.leaf != *receipt)
        })
    });
    let verdicts = [
        ("block", block.is_ok_and(|block| block.block_id != header.compute_id())),
        (
            "body",
            (history.read_block_body(height, Access::Disk))
                .is_ok_and(|bytes| !is_final("blocks", &bytes, expected)),
        ),
        (
            "beacon",
            (history.read_beacon(height, Access::Disk))
                .is_ok_and(|beacon| beacon.signature != header.beacon),
        ),
        (
            "history entry",
            history.read_history_entry(height, None, Access::Disk).is_ok_and(|response| {
                response.proof.leaf != expected.history_record.entry
                    || !response.proof.is_under_root(&response.root)
            }),
        ),
        ("receipt", has_wrong_receipt),
    ];
    verdicts.into_iter().find_map(|(name, is_wrong)| is_wrong.then_some(name))
}
