//! A node whose wall clock steps, as it does after a pause of its machine.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use dervanta_chain::clock::{NodeClock, SystemClock};
use dervanta_types::api::ErrorCode::NotSynced;

use crate::support::*;

#[derive(Debug)]
struct SteppedClock {
    system: Arc<dyn NodeClock>,
    offset_ms: AtomicI64,
}

impl SteppedClock {
    fn install_clock(fixture: &mut Fixture) -> Arc<Self> {
        let clock = Arc::new(Self { system: SystemClock::create_shared(), offset_ms: 0.into() });
        fixture.options.clock = clock.clone();
        clock
    }

    fn set_offset_ms(&self, offset_ms: i64) {
        self.offset_ms.store(offset_ms, Ordering::Relaxed);
    }
}

impl NodeClock for SteppedClock {
    fn get_unix_time_ms(&self) -> u64 {
        self.system.get_unix_time_ms().saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))
    }

    fn get_monotonic_time(&self) -> Duration {
        self.system.get_monotonic_time()
    }
}

async fn start_synced_node(fixture: &mut Fixture) -> (Node, Arc<SteppedClock>) {
    let clock = SteppedClock::install_clock(fixture);
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], clock.get_unix_time_ms() + 10));
    node.certify_state();
    assert!(node.api.is_synced().await);
    (node, clock)
}

#[tokio::test]
async fn refuses_state_from_before_a_pause_of_the_machine() {
    let mut fixture = Fixture::with_round_interval(5000);
    let (mut node, clock) = start_synced_node(&mut fixture).await;
    clock.set_offset_ms(33_000);
    assert_eq!(node.api.get_refusal("/v1/accounts/2").await, (503, NotSynced));
    node.apply_block(&node.build_block(&[], clock.get_unix_time_ms()));
    node.certify_state();
    assert!(node.api.is_synced().await);
}

#[tokio::test]
async fn refuses_state_that_precedes_the_start_by_the_wall_clock() {
    let mut fixture = Fixture::with_round_interval(5000);
    let clock = SteppedClock::install_clock(&mut fixture);
    let start_time_ms = clock.get_unix_time_ms();
    clock.set_offset_ms(8000);
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], start_time_ms + 10));
    node.certify_state();
    assert_eq!(node.api.get_refusal("/v1/accounts/2").await, (503, NotSynced));
}

#[tokio::test]
async fn follows_a_wrong_step_and_its_correction_without_a_block() {
    let mut fixture = Fixture::with_round_interval(5000);
    let (node, clock) = start_synced_node(&mut fixture).await;
    for offset_ms in [3_600_000, -3_600_000] {
        clock.set_offset_ms(offset_ms);
        assert!(!node.chain.head.is_synced(), "offset_ms={offset_ms}");
        assert_eq!(node.chain.head.read_clock().is_behind, offset_ms < 0);
        clock.set_offset_ms(0);
        assert!(node.chain.head.is_synced(), "offset_ms={offset_ms}");
    }
}

#[tokio::test]
async fn tip_expires_by_the_wall_clock() {
    let mut fixture = Fixture::with_round_interval(5000);
    let (node, clock) = start_synced_node(&mut fixture).await;
    clock.set_offset_ms(30 * 86_400_000);
    assert!(!node.chain.head.may_follow_chain());
}
