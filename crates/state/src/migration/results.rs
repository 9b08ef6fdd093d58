//! The results of a block of version 1 as those of version 2.

use dervanta_ledger::ExecutedBlock;
use dervanta_types::BlockResults;
use dervanta_types::encoding::{DecodeError, decode, decode_versioned};
use dervanta_version1 as version1;

use super::reencode;

/// Decodes a `record` of the results log, whichever release wrote it.
pub fn decode_results(record: &[u8]) -> Result<BlockResults, DecodeError> {
    match record {
        [version1::FORMAT_VERSION, payload @ ..] => Ok(migrate_results(&decode(payload)?)),
        _ => decode_versioned(record),
    }
}

pub(super) fn migrate_executed_block(source: version1::ledger::ExecutedBlock) -> ExecutedBlock {
    let version1::ledger::ExecutedBlock { results, receipt_tree, retired_tree } = source;
    ExecutedBlock { results: migrate_results(&results), receipt_tree, retired_tree }
}

fn migrate_results(source: &version1::types::BlockResults) -> BlockResults {
    reencode(source)
}
