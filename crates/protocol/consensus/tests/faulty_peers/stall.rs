//! When a replica whose peers send nothing reports a stall.

use std::time::Duration;

use dervanta_types::{Height, Parameters, ValidatorId};

use crate::support::*;

/// The genesis timestamp is not the time of a block, so its age is no evidence of a pause.
#[test]
fn old_block_shortens_the_stall_timeout_but_old_genesis_does_not() {
    let round_interval = Duration::from_millis(Parameters::default().round_interval_ms);
    for (parent_height, expected) in [(0, [false, true]), (1, [true, true])] {
        let mut host = Host::start_after(ValidatorId(0), Height(parent_height));
        host.wall_clock_offset = Duration::from_secs(86_400);
        let actual = [round_interval, 2 * round_interval].map(|delay| {
            host.poll_after(delay);
            host.get_progress().is_stalled
        });
        assert_eq!(actual, expected, "parent_height {parent_height}");
    }
}
