//! Verifies withheld blocks by a group's signature, if no peer has the gap above them.

use dervanta_membership::GroupTerm;
use dervanta_types::{Height, HistoryBlock, StateStatement};

use super::{ChainError, StoredChain};

/// Number of a range's highest blocks that are searched, since a header can lack its parent's signature.
const MAX_BLOCK_COUNT: usize = 16;

impl StoredChain {
    /// Serves each withheld range up to its highest block that a bonded group has signed. Only a
    /// current tip shows which groups are bonded, so without one it only returns `false`.
    pub fn link_signed_blocks(&self) -> Result<bool, ChainError> {
        if !self.head.is_synced() {
            return Ok(false);
        }
        let unlinked = &self.store.unlinked;
        for range in unlinked.list_ranges() {
            if !unlinked.is_withheld(&range) {
                continue;
            }
            let heights = (range.first_height.0..range.last_height.0).rev().take(MAX_BLOCK_COUNT);
            let Some(last_height) =
                heights.map(Height).find(|&height| self.has_bonded_signer(height))
            else {
                continue;
            };
            unlinked.edit_ranges(|ranges| {
                for other in ranges.iter_mut().filter(|other| **other == range) {
                    other.first_height = last_height.get_next();
                }
            })?;
            tracing::info!(event = "blocks_linked", first_height = %range.first_height, %last_height, "verified stored blocks by a bonded group's signature");
        }
        Ok(true)
    }

    fn has_bonded_signer(&self, height: Height) -> bool {
        let headers =
            [height, height.get_next()].map(|height| self.store.read_withheld_header(height));
        let [Some(header), Some(child)] = headers else { return false };
        let Some(signature) = child.parent_state_signature else { return false };
        let statement = StateStatement {
            height,
            block_id: header.compute_id(),
            timestamp_ms: header.timestamp_ms,
            state_root: child.parent_state_root,
        };
        let message = statement.compute_message(&self.genesis.chain_id);
        let terms = self.head.read_state().membership.get_group_terms().to_vec();
        let max_age_ms = self.genesis.header.get_max_key_age_ms();
        let min_retirement_time_ms =
            self.head.get_clock().get_unix_time_ms().saturating_sub(max_age_ms);
        let get_timestamp_ms = |height| self.get_min_timestamp_ms(height);
        (terms.iter())
            .filter(|term| {
                may_certify_height(term, height, min_retirement_time_ms, get_timestamp_ms)
            })
            .any(|term| term.key.verify_signature(&message, &signature))
    }

    /// Returns the verified timestamp of `height`, or else the least one that it can have.
    fn get_min_timestamp_ms(&self, height: Height) -> u64 {
        let genesis = &self.genesis.header;
        match self.read_history_record(height).map(|record| record.entry.block) {
            Some(HistoryBlock::Recorded(block)) => block.timestamp_ms,
            _ => {
                genesis.timestamp_ms
                    + height.0.saturating_sub(1) * genesis.parameters.round_interval_ms
            }
        }
    }
}

/// Returns whether `term` includes `height`, and its key has not expired. A pause ages a key too.
fn may_certify_height(
    term: &GroupTerm,
    height: Height,
    min_retirement_time_ms: u64,
    get_timestamp_ms: impl Fn(Height) -> u64,
) -> bool {
    term.activation_height <= height
        && term
            .retirement_height
            .is_none_or(|end| end >= height && get_timestamp_ms(end) >= min_retirement_time_ms)
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::BlsPublicKey;
    use dervanta_types::{GroupId, GroupKey};

    use super::*;

    #[test]
    fn group_certifies_only_its_term_and_only_until_its_key_expires() {
        let key = GroupKey { group_id: GroupId(0), public_key: BlsPublicKey([0; _]) };
        let term =
            GroupTerm { key, activation_height: Height(5), retirement_height: Some(Height(9)) };
        let may_certify = |height, min_time_ms| {
            may_certify_height(&term, Height(height), min_time_ms, |end| 1000 * end.0)
        };
        assert_eq!(
            [4, 5, 9, 10].map(|height| may_certify(height, 9000)),
            [false, true, true, false]
        );
        assert!(!may_certify(7, 9001));
    }
}
