//! Reads the records of one height, and checks what needs no state.

use dervanta_history_store::{HistoryStore, RecordKind};
use dervanta_types::encoding::{Versioned, decode_versioned};
use dervanta_types::{BlockResults, FinalBlock, Height, HistoryRecord};
use serde::de::DeserializeOwned;

use crate::error::{HistoryError, Result, check_condition};

pub(crate) struct HeightRecords {
    pub block: FinalBlock,
    pub results: BlockResults,
    /// A height of protocol version 1 has none until that version has ended.
    pub history_record: Option<HistoryRecord>,
}

pub(crate) fn read_height_records(store: &HistoryStore, height: Height) -> Result<HeightRecords> {
    let report_absence = |cause| HistoryError::report_absence(height, cause);
    let block: FinalBlock = read_record(store, height, RecordKind::Block)?
        .ok_or_else(|| report_absence("the store lacks its block"))?;
    let results: BlockResults = read_record(store, height, RecordKind::Results)?
        .ok_or_else(|| report_absence("the store lacks its results"))?;
    check_condition(block.block.is_body_consistent(), height, "its body differs from its header")?;
    // No hash covers the producers' signatures, so a node publishes zeros instead.
    let are_erased = block.block.lane_batches.iter().all(|batch| batch.signature.0 == [0; 64]);
    check_condition(are_erased, height, "the signature field of a lane batch is not zero")?;
    for record in results.finished_draws.iter().filter(|_| block.block.header.version > 1) {
        let draw_height = (store.read_draw_height(record.draw_id))
            .map_err(|error| HistoryError::from_store_error(height, error))?;
        let cause = format!("the object of draw {} is missing or false", record.draw_id);
        let draw_height =
            draw_height.ok_or_else(|| HistoryError::report_absence(height, &cause))?;
        check_condition(draw_height == height, height, &cause)?;
    }
    let history_record = read_record(store, height, RecordKind::HistoryRecord)?;
    Ok(HeightRecords { block, results, history_record })
}

pub(crate) fn read_record<T: Versioned + DeserializeOwned>(
    store: &HistoryStore,
    height: Height,
    kind: RecordKind,
) -> Result<Option<T>> {
    let bytes = (store.read_record(height, kind, kind.get_max_bytes()))
        .map_err(|error| HistoryError::from_store_error(height, error))?;
    bytes.map(|bytes| decode_versioned(&bytes)).transpose().map_err(|error| {
        HistoryError::reject_height(height, format!("its {kind:?} does not decode: {error}"))
    })
}
