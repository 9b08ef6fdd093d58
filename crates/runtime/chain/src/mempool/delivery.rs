//! The refusal of purchases at a node that cannot get them into a block before their draw closes.

use std::time::Duration;

use dervanta_diagnosis::DeliveryFault;

use super::Mempool;

/// The consensus driver reports at least once a second, unless it is blocked or was suspended.
const REPORT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct DeliveryReport {
    /// On the monotonic clock.
    time: Duration,
    fault: Option<DeliveryFault>,
}

impl Mempool {
    /// Reports whether an accepted transaction would reach the next blocks. After the first call,
    /// the node accepts purchases only while the last report is recent and has no `fault`.
    pub fn set_delivery_fault(&self, fault: Option<DeliveryFault>) {
        let time = self.head.get_clock().get_monotonic_time();
        *self.delivery_report.lock() = Some(DeliveryReport { time, fault });
    }

    /// Returns whether an accepted transaction is not final. It is `true` during an admission, and
    /// so never waits for one.
    pub fn has_pending_transactions(&self) -> bool {
        self.pending.try_lock().is_none_or(|pending| !pending.is_empty())
    }

    /// Returns why the node accepts no new purchase now.
    pub(super) fn find_purchase_obstacle(&self) -> Option<&'static str> {
        // After a stall, the ledger relies on this node's clock to exclude a late purchase.
        if self.head.read_clock().is_behind {
            return Some(
                "the node's clock is behind its newest block, so it cannot check the \
                 close_time_ms of a draw",
            );
        }
        let DeliveryReport { time, fault } = (*self.delivery_report.lock())?;
        let is_expired = self.head.get_clock().get_monotonic_time() > time + REPORT_LIFETIME;
        Some(match fault.or(is_expired.then_some(DeliveryFault::Behind))? {
            DeliveryFault::Behind => {
                "the node is behind the chain, so it may not deliver a purchase before the \
                 close_time_ms of its draw"
            }
            DeliveryFault::Disconnected => {
                "the node reaches too few validators, so it may not deliver a purchase before the \
                 close_time_ms of its draw"
            }
        })
    }
}
