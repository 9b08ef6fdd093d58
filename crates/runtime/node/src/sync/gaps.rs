//! Finds the gaps in the logs, recomputes what the blocks yield, and reports what stays missing.

use std::thread::sleep;
use std::time::{Duration, Instant};

use dervanta_chain::Chain;
use dervanta_chain::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};
use dervanta_types::Height;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A peer's copy of a record costs less than a replay, which starts if none arrives for this long.
const PEER_REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// Blocks count as unavailable after this long without any change of the gaps.
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

/// Returns only if a write fails.
pub(super) fn fill_gaps(chain: &Chain) -> anyhow::Result<()> {
    lower_thread_priority(CLIENT_NICE_INCREMENT);
    chain.stored.find_lost_records();
    chain.stored.index_earlier_results()?;
    let (mut excluded_heights, mut previous_gaps) = (Vec::new(), Vec::new());
    let (mut replay_time, mut warning_time) = (Instant::now(), Instant::now());
    let (mut previous_requests, mut is_link_due) = (Default::default(), false);
    loop {
        sleep(POLL_INTERVAL);
        let requests =
            (chain.stored.list_damaged_results(), chain.stored.list_repairable_history_heights());
        if requests != previous_requests {
            let has_request = requests != Default::default();
            replay_time = Instant::now() + PEER_REPAIR_TIMEOUT * u32::from(has_request);
            previous_requests = requests;
        }
        if Instant::now() >= replay_time {
            chain.stored.recompute_records(&mut excluded_heights)?;
        }
        let gaps = chain.stored.list_block_gaps();
        if gaps != previous_gaps {
            chain.stored.set_unavailable_height(None);
            (previous_gaps, warning_time) = (gaps, Instant::now() + FIRST_WARNING_DELAY);
        } else if let Some(gap) = gaps.last().filter(|_| Instant::now() >= warning_time) {
            warning_time = Instant::now() + WARNING_INTERVAL;
            chain.stored.set_unavailable_height(Some(Height(*gap.end())));
            tracing::warn!(
                event = "blocks_unavailable",
                first_height = gap.start(),
                last_height = gap.end(),
                gap_count = gaps.len(),
                "no validator or seed has supplied these missing blocks; add an archive that has \
                 them as --seed"
            );
            is_link_due = !chain.stored.link_signed_blocks()?;
            chain.stored.report_withheld_ranges();
        } else if is_link_due {
            is_link_due = !chain.stored.link_signed_blocks()?;
        }
    }
}
