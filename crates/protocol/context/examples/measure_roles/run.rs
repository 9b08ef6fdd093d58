//! Runs a replica as a node with one core would, on a virtual clock.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_consensus::{Action, Input, Message, Now, Replica};
use dervanta_types::ValidatorId;
use rustix::time::{ClockId, clock_gettime};

/// A node polls its replica after at most this many messages.
const MAX_MESSAGES_PER_POLL: usize = 128;
/// The run ends before the first retry.
const END_TIME: Duration = Duration::from_millis(1400);

/// A message with its time and its sender.
pub type Arrival = (Duration, ValidatorId, Message);

#[derive(Default)]
pub struct Outcome {
    pub busy_time: Duration,
    pub sent_messages: Vec<(Duration, Message)>,
}

/// Delivers `arrivals`. If `charges_time`, the clock also advances by the duration of each step.
pub fn run_replica(replica: &mut Replica, arrivals: &[Arrival], charges_time: bool) -> Outcome {
    let mut queue = VecDeque::from(arrivals.to_vec());
    queue.make_contiguous().sort_by_key(|arrival| arrival.0);
    let (mut time, mut outcome) = (Duration::ZERO, Outcome::default());
    while time < END_TIME {
        let (now, start) = (Now { monotonic: time, ..Now::default() }, read_cpu_time());
        let due_count = queue.partition_point(|arrival| arrival.0 <= time);
        for (_, sender, message) in queue.drain(..due_count.min(MAX_MESSAGES_PER_POLL)) {
            replica.handle_input(now, Input::Message(sender, message));
        }
        let (mut actions, mut messages) = (replica.poll_actions(now), Vec::new());
        while let Some(action) = actions.pop() {
            match action {
                Action::CombineShares(job) => {
                    replica.handle_input(now, Input::SharesCombined(job.combine_shares()));
                    actions.extend(replica.poll_actions(now));
                }
                Action::SearchAggregates(job) => {
                    replica.handle_input(now, Input::AggregatesSearched(job.search_aggregates()));
                    actions.extend(replica.poll_actions(now));
                }
                Action::Send { message, .. } => messages.push(message),
                _ => {}
            }
        }
        let duration = read_cpu_time() - start;
        outcome.busy_time += duration;
        time += duration * u32::from(charges_time);
        outcome.sent_messages.extend(messages.into_iter().map(|message| (time, message)));
        let next_times =
            queue.front().map(|arrival| arrival.0).into_iter().chain(replica.get_next_deadline());
        time = time.max(next_times.min().unwrap_or(END_TIME));
    }
    outcome
}

/// Returns the CPU time of the calling thread.
pub fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
