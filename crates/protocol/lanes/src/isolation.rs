//! Detects that no message of the data path reaches the node, while consensus may still work.

use std::time::Duration;

use crate::environment::Environment;
use crate::{Action, LaneEvent};

/// The node is *isolated* after this many network delays without a message. Its neighbours send it one
/// status in each on average, besides all batches.
const ISOLATION_DELAY_COUNT: u32 = 6;

#[derive(Default)]
pub(crate) struct Isolation {
    /// The time of the last message, or else of the first poll.
    message_time: Option<Duration>,
    /// The value of the newest [`LaneEvent::Isolated`].
    is_isolated: bool,
}

impl Isolation {
    pub fn record_message(&mut self, env: &Environment) {
        self.message_time = Some(env.get_time());
    }

    /// Notifies the replica of a change. The status timer causes enough polls.
    pub fn report_change(&mut self, env: &mut Environment) {
        let age = env.get_time() - *self.message_time.get_or_insert(env.get_time());
        let is_isolated =
            !env.mesh_peers.is_empty() && age >= ISOLATION_DELAY_COUNT * env.limits.delay;
        if std::mem::replace(&mut self.is_isolated, is_isolated) != is_isolated {
            env.actions.push(Action::Notify(LaneEvent::Isolated(is_isolated)));
        }
    }
}
