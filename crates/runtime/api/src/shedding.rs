//! Refuses submissions while the node is short of CPU or upload.
//!
//! Each admitted transaction causes more work than its submission: polls, and a receipt. A node that
//! queued submissions would finish that work only for clients that have timed out and sent again.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use dervanta_types::api::{
    EncodedTransaction, ErrorCode, SubmitResponse, SubmitResult, TransactionStatus,
};

use crate::context::Context;
use crate::error::{HttpError, HttpResult};
use crate::quota::{Connection, Pool};
use crate::submission_filter::{Pressure, Selection};

/// The polls of a block end at once, so their reads and responses may wait this many times as long.
const READ_DELAY_FACTOR: u32 = 2;
const RESPONSE_DELAY_FACTOR: u32 = 5;

impl Context {
    /// Submits those of `transactions` for which the node has capacity, and refuses the others.
    pub async fn submit_within_capacity(
        &self,
        transactions: Vec<EncodedTransaction>,
        is_retry: bool,
    ) -> HttpResult<SubmitResponse> {
        let client = Connection::get_current().get_address();
        let delays @ [check_delay, read_delay, response_delay] = self.list_delays(Some(client));
        let [cpu, uplink] = self.compute_pressures(delays);
        let [shared_cpu, shared_uplink] = self.compute_pressures(self.list_delays(None));
        let pressure = Pressure { cpu, uplink, shared: shared_cpu.max(shared_uplink) };
        let (is_retry, selection) = {
            let mut filter = self.submission_filter.lock();
            let is_retry = filter.record_request(&transactions) || is_retry;
            (
                is_retry,
                filter.select_transactions(
                    client,
                    transactions.len(),
                    is_retry,
                    pressure,
                    Instant::now(),
                ),
            )
        };
        if selection == Selection::All {
            return self.submit_transactions(transactions.into(), is_retry).await;
        }
        let message = if pressure.uplink > 1.0 {
            format!("earlier requests wait {} ms for the uplink", response_delay.as_millis())
        } else if is_retry {
            "retries exceed the node's spare capacity".to_owned()
        } else {
            format!(
                "earlier requests wait {} ms for a thread",
                check_delay.max(read_delay).as_millis()
            )
        };
        let error = self.create_error(ErrorCode::Overloaded, message);
        if selection == Selection::Nothing {
            return Err(error);
        }
        self.submit_urgent_purchases(transactions, error).await
    }

    /// Returns how long a check, a read and a response of `client` would wait.
    fn list_delays(&self, client: Option<IpAddr>) -> [Duration; 3] {
        [
            self.pools.get_queue_delay(Pool::Admission, client),
            self.pools.get_queue_delay(Pool::MemoryRead, client),
            self.pacer.as_ref().map(|pacer| pacer.estimate_delay(client)).unwrap_or_default(),
        ]
    }

    /// Returns the pressures on the CPU and on the uplink.
    fn compute_pressures(
        &self,
        [check_delay, read_delay, response_delay]: [Duration; 3],
    ) -> [f64; 2] {
        [check_delay.max(read_delay / READ_DELAY_FACTOR), response_delay / RESPONSE_DELAY_FACTOR]
            .map(|delay| delay.div_duration_f64(self.limits.max_queue_delay))
    }

    /// Refuses the other `transactions` with `error`.
    async fn submit_urgent_purchases(
        &self,
        transactions: Vec<EncodedTransaction>,
        error: HttpError,
    ) -> HttpResult<SubmitResponse> {
        let flags = self.backend.transactions.flag_urgent_purchases(&transactions);
        if !flags.contains(&true) {
            return Err(error);
        }
        let purchases = transactions.into_iter().zip(&flags).filter(|(_, is_urgent)| **is_urgent);
        let purchases = purchases.map(|(purchase, _)| purchase).collect();
        let SubmitResponse { height, results } = self.submit_transactions(purchases, false).await?;
        let refusal =
            SubmitResult { id: None, status: TransactionStatus::Refused, error: Some(error.0) };
        let mut results = results.into_iter();
        let results = flags.iter().map(|is_urgent| {
            is_urgent.then(|| results.next()).flatten().unwrap_or_else(|| refusal.clone())
        });
        Ok(SubmitResponse { height, results: results.collect() })
    }
}
