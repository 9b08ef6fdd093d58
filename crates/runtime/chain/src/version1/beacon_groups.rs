//! The groups of the heights of protocol version 1, whose history entries do not record them.

use std::sync::Arc;

use dervanta_api::{Access, ReadResult};
use dervanta_crypto::BlsSignature;
use dervanta_types::{GroupKey, Height, HistoryRecord, compute_randomness, select_group_index};
use parking_lot::Mutex;

use crate::{ChainHead, HistoryReader};

/// The highest height that has been scanned, and the records up to it that change a key.
#[derive(Default)]
pub(crate) struct UnrecordedGroups(Mutex<(Height, Vec<Arc<HistoryRecord>>)>);

impl UnrecordedGroups {
    /// Returns the group that the `beacon` of `height` selects. Height 0 has no beacon.
    pub fn select_group(
        &self,
        head: &ChainHead,
        reader: &HistoryReader,
        (height, beacon): (Height, Option<&BlsSignature>),
        access: Access,
    ) -> ReadResult<GroupKey> {
        // A beacon selects among the groups that were active before its block.
        let keys =
            self.list_active_keys(head, reader, height.get_previous().unwrap_or_default(), access)?;
        let randomness = compute_randomness(&head.get_genesis().chain_id, beacon);
        Ok(keys[select_group_index(&randomness, keys.len())])
    }

    /// Returns the keys that were active after `height`, ascending by ID.
    fn list_active_keys(
        &self,
        head: &ChainHead,
        reader: &HistoryReader,
        height: Height,
        access: Access,
    ) -> ReadResult<Vec<GroupKey>> {
        let state = head.read_state();
        // The state keeps a retired group's term for the evidence period, and version 1 kept all.
        let age = state.tip.height.0.saturating_sub(height.0);
        if state.tip.version > 1 && age > state.get_parameters().evidence_period {
            drop(state);
            access.require_disk()?;
            let genesis_keys = &head.get_genesis().header.group_keys;
            return self.scan_active_keys(reader, genesis_keys, height);
        }
        let terms = state.membership.get_group_terms().iter().filter(|term| {
            term.activation_height <= height
                && term.retirement_height.is_none_or(|end| end > height)
        });
        let mut keys = Vec::from_iter(terms.map(|term| term.key));
        keys.sort_by_key(|key| key.group_id);
        Ok(keys)
    }

    /// Performs [`Self::list_active_keys`] on the history. It reads each record once.
    fn scan_active_keys(
        &self,
        reader: &HistoryReader,
        genesis_keys: &[GroupKey],
        height: Height,
    ) -> ReadResult<Vec<GroupKey>> {
        let (scanned_height, records) = &mut *self.0.lock();
        while *scanned_height < height {
            let record = reader.load_record(scanned_height.get_next())?;
            *scanned_height = record.get_height();
            if !(record.entry.activated_keys.is_empty() && record.entry.retired_groups.is_empty()) {
                records.push(record);
            }
        }
        let mut keys = genesis_keys.to_vec();
        for record in records.iter().take_while(|record| record.get_height() <= height) {
            keys.extend(&record.entry.activated_keys);
            keys.retain(|key| !record.entry.retired_groups.contains(&key.group_id));
        }
        keys.sort_by_key(|key| key.group_id);
        Ok(keys)
    }
}
