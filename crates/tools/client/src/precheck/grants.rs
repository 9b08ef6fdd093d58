//! The expired grants that a new one would replace. No proof lists the grants of an account.

use dervanta_ledger::Records;
use dervanta_types::marketplace::{ListOptions, MAX_LIST_LIMIT};
use dervanta_types::*;

use crate::{Client, List};

impl Client {
    /// Lowers the `live_count` in `records` to the unexpired grants, for each account that the new
    /// grants of `body` could take beyond the limit. A false index can only hide that failure.
    pub(super) async fn discount_expired_grants(
        &self,
        body: &TransactionBody,
        records: &mut Records,
    ) {
        let operations = body.iter_operations().filter_map(Operation::get_market_operation);
        let new_count = operations
            .filter(|operation| matches!(operation, MarketOperation::CreateGrant { .. }))
            .count() as u32;
        let state = self.highest_state.lock().expect("the reads have verified a state");
        for (&account, status) in &mut records.market.account_grants {
            if status.live_count.saturating_add(new_count) <= MAX_LIVE_GRANT_COUNT {
                continue;
            }
            let options = ListOptions { cursor: None, limit: MAX_LIST_LIMIT };
            match self.get_unverified_list(&List::for_grants(account), options).await {
                Ok(page) => status.live_count = status.live_count.min(page.entries.len() as u32),
                // Any of the grants may have expired in the time that is not confirmed.
                Err(_) if state.get_confirmed_time_ms() < state.get_statement().timestamp_ms => {
                    status.live_count = 0;
                }
                Err(_) => {}
            }
        }
    }
}
