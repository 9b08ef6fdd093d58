//! The verification shards in the status.

use dervanta_types::api::ShardStatus;

use super::ChainHead;

impl ChainHead {
    /// Describes the shards of the height after the tip.
    pub(super) fn get_shard_status(&self) -> ShardStatus {
        let local_id = self.tracker.lock().get_local_id();
        let state = self.read_state();
        let shards = self.shard_cache.lock().load_shards(&state.membership).clone();
        let validators = state.membership.get_validator_set(state.tip.height.get_next());
        let position =
            local_id.and_then(|local_id| validators.iter().position(|&id| id == local_id));
        ShardStatus {
            count: shards.count_shards() as u32,
            own_index: position.map(|position| shards.get_shard(position) as u32),
        }
    }
}
