//! The verification shards of consecutive heights.

use std::sync::Arc;

use dervanta_membership::Membership;
use dervanta_types::{ShardPlan, Shards};

/// Shuffles the validators once in an epoch.
#[derive(Default)]
pub struct ShardCache {
    plan: Option<ShardPlan>,
    shards: Arc<Shards>,
}

impl ShardCache {
    /// Returns the shards of the height after `membership`.
    pub fn load_shards(&mut self, membership: &Membership) -> &Arc<Shards> {
        let plan = membership.get_shard_plan();
        if std::mem::replace(&mut self.plan, plan) != plan {
            self.shards =
                Arc::new(plan.as_ref().map(Shards::shuffle_validators).unwrap_or_default());
        }
        &self.shards
    }
}
