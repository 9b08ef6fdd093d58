//! The results of a block of version 1 as those of version 2.

use dervanta_ledger::{ExecutedBlock, RetiredTree};
use dervanta_types::encoding::{DecodeError, decode, decode_versioned};
use dervanta_types::{BlockResults, Receipt};
use dervanta_version1 as version1;

use crate::reencoding::reencode_value;

/// Decodes a `record` of the results log, whichever release wrote it.
pub fn decode_results(record: &[u8]) -> Result<BlockResults, DecodeError> {
    match record {
        [version1::FORMAT_VERSION, payload @ ..] => Ok(migrate_results(&decode(payload)?)),
        _ => decode_versioned(record),
    }
}

pub(super) fn migrate_executed_block(source: version1::ledger::ExecutedBlock) -> ExecutedBlock {
    let version1::ledger::ExecutedBlock { results, receipt_tree, .. } = source;
    let results = migrate_results(&results);
    let retired_tree = RetiredTree::from_ids(&results.retired_ids);
    ExecutedBlock { draw_tree: results.build_draw_tree(), results, receipt_tree, retired_tree }
}

fn migrate_results(source: &version1::types::BlockResults) -> BlockResults {
    let migrate_receipt = |receipt| {
        let (transaction_id, outcome) = reencode_value(receipt);
        Receipt { transaction_id, outcome, fee: None, group: None }
    };
    BlockResults {
        height: source.height,
        receipts: source.receipts.iter().map(migrate_receipt).collect(),
        retired_ids: source.retired_ids.clone().into(),
        inclusion_distances: Vec::new(),
        finished_draws: Vec::new(),
        settled_draws: reencode_value(&source.settled_draws),
        draw_changes: reencode_value(&source.draw_changes),
    }
}
