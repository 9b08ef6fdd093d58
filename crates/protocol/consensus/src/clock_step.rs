//! Lets a quorum confirm a forward step of its wall clocks, by finalizing a block with that time.

use dervanta_types::clock::StepPolicy;
use dervanta_types::{Height, View};

/// A node proposes a new step at this many consecutive heights.
const INITIAL_HEIGHT_COUNT: u64 = 3;
/// It then retries at multiples of this height only, because a step without a quorum costs views.
const RETRY_HEIGHT_INTERVAL: u64 = 32;

#[derive(Default)]
pub(crate) struct ClockStep {
    policy: StepPolicy,
    /// The height at which `policy` became [`StepPolicy::Propose`].
    first_height: Height,
}

impl ClockStep {
    pub fn set_policy(&mut self, policy: StepPolicy, height: Height) {
        if !matches!(self.policy, StepPolicy::Propose { .. }) {
            self.first_height = height;
        }
        self.policy = policy;
    }

    /// Returns how far a timestamp may be ahead of the node's time, besides the clock tolerance.
    /// It is `None` if the node accepts no timestamp.
    pub fn get_accepted_step_ms(&self) -> Option<u64> {
        match self.policy {
            StepPolicy::Ignore => Some(0),
            StepPolicy::Propose { step_ms } => Some(step_ms),
            StepPolicy::Abstain => None,
        }
    }

    /// Returns what a fresh proposal adds to the node's time, or `None` if the node makes none.
    pub fn get_proposed_step_ms(&self, height: Height, view: View) -> Option<u64> {
        let is_due = height.0 < self.first_height.0 + INITIAL_HEIGHT_COUNT
            || height.0.is_multiple_of(RETRY_HEIGHT_INTERVAL);
        let step_ms = self.get_accepted_step_ms()?;
        Some(if is_due && view == View(0) { step_ms } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proposes_a_step_in_view_0_of_few_heights() {
        let mut step = ClockStep::default();
        let heights = Vec::from_iter((10..70).filter(|&height| {
            step.set_policy(StepPolicy::Propose { step_ms: 30_000 }, Height(height));
            assert_eq!(step.get_proposed_step_ms(Height(height), View(1)), Some(0));
            step.get_proposed_step_ms(Height(height), View(0)) == Some(30_000)
        }));
        assert_eq!(heights, [10, 11, 12, 32, 64]);
    }
}
