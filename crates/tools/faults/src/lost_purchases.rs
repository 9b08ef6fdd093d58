//! Purchases that missed their draw although the chain had time to include them.

use std::time::Duration;

use dervanta_client::SendOutcome;
use dervanta_history::Timeline;
use dervanta_types::api::ErrorCode;

/// For how long the chain may run without including a purchase.
pub(super) struct PurchaseLimits {
    pub round_interval: Duration,
    /// Holds for a draw that closes before `first_fault_time_ms`, unless a node was overloaded.
    pub healthy_delay: Duration,
    /// Holds otherwise, since a producer may be lost.
    pub max_delay: Duration,
    pub first_fault_time_ms: u64,
}

/// Returns a description of each transaction that expired or was refused as `draw_closed`, unless it
/// is a purchase between whose send and close time the chain ran for less than its limit.
pub(super) fn list_lost_purchases(timeline: &Timeline, limits: &PurchaseLimits) -> Vec<String> {
    let records = timeline.transactions.iter().filter(|record| {
        record.rejections.last_code == Some(ErrorCode::DrawClosed)
            && !matches!(record.outcome, SendOutcome::Final { .. } | SendOutcome::Unknown)
    });
    Vec::from_iter(records.filter_map(|record| {
        let id = record.id;
        let Some(close_time_ms) = record.close_time_ms else {
            return Some(format!("transaction {id} ended as draw_closed, and is no purchase"));
        };
        let sale_times_ms = record.scheduled_ms + record.send_lag.as_millis() as u64..close_time_ms;
        let times_ms = timeline.first_seen_ms.values();
        let block_count = times_ms.filter(|time_ms| sale_times_ms.contains(time_ms)).count() as u32;
        let is_healthy = !record.rejections.has_overload
            && close_time_ms + (limits.healthy_delay.as_millis() as u64)
                < limits.first_fault_time_ms;
        let max_delay = if is_healthy { limits.healthy_delay } else { limits.max_delay };
        // The first of those blocks may have been proposed before the send.
        (limits.round_interval * block_count.saturating_sub(1) >= max_delay).then(|| {
            format!(
                "purchase {id} has no receipt, although {block_count} blocks became final between \
                 its send and close_time_ms {close_time_ms}"
            )
        })
    }))
}

#[cfg(test)]
mod tests {
    use dervanta_history::{Rejections, TransactionRecord};
    use dervanta_types::{Height, TransactionId};

    use super::*;

    #[test]
    fn excuses_only_a_purchase_with_few_blocks_before_its_close() {
        // A fault pauses the chain from 10 s to 30 s.
        let times_ms = (1..=10).chain(30..=40).map(|seconds| seconds * 1000);
        for (scheduled_ms, close_time_ms, is_lost) in [
            (500, Some(3500), true),
            (500, Some(2500), false),
            (30_500, Some(35_500), true),
            (30_500, Some(34_500), false),
            (8500, Some(31_500), false),
            (8500, Some(32_500), true),
            (6000, Some(5500), false),
            (6000, None, true),
        ] {
            let last_code = Some(ErrorCode::DrawClosed);
            let record = TransactionRecord {
                id: TransactionId([0; 32]),
                scheduled_ms,
                send_lag: Duration::ZERO,
                close_time_ms,
                outcome: SendOutcome::Expired,
                latency: None,
                tags: Default::default(),
                rejections: Rejections { last_code, ..Rejections::default() },
            };
            let timeline = Timeline {
                load_start_ms: 0,
                first_seen_ms: (1..).map(Height).zip(times_ms.clone()).collect(),
                transactions: vec![record],
            };
            let [round_interval, healthy_delay, max_delay] = [1, 2, 4].map(Duration::from_secs);
            let limits = PurchaseLimits {
                round_interval,
                healthy_delay,
                max_delay,
                first_fault_time_ms: 10_000,
            };
            let losses = list_lost_purchases(&timeline, &limits);
            assert_eq!(losses.len(), usize::from(is_lost), "{scheduled_ms} to {close_time_ms:?}");
        }
    }
}
