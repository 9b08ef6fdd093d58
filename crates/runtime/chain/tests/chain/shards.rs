//! The verification shards in the status.

use dervanta_types::api::{ShardStatus, StatusResponse};
use dervanta_types::*;

use crate::support::*;

#[tokio::test]
async fn status_names_the_shard_of_the_local_validator() {
    for (min_shard_size, count) in [(1, 4), (2, 2), (3, 1)] {
        let fixture = Fixture::with_min_shard_size(min_shard_size);
        let node = fixture.start_node().await;
        let membership = node.chain.head.read_state().membership.clone();
        let shards = membership.get_shard_plan().as_ref().map(Shards::shuffle_validators);
        let shards = shards.unwrap_or_default();
        let members = (membership.get_validator_set(Height(1)).iter().enumerate())
            .map(|(position, &id)| (id, Some(shards.get_shard(position) as u32)));
        for (id, own_index) in members.chain([(ValidatorId(4), None)]) {
            node.chain.head.set_local_id(id);
            let status: StatusResponse = node.api.get_json("/v1/status").await;
            assert_eq!(status.shards, ShardStatus { count, own_index });
        }
    }
}

#[tokio::test]
async fn status_of_an_earlier_release_has_one_shard() {
    let fixture = Fixture::with_min_shard_size(1);
    let node = fixture.start_node().await;
    let mut status: serde_json::Value = node.api.get_json("/v1/status").await;
    status.as_object_mut().unwrap().remove("shards").unwrap();
    assert_eq!(serde_json::from_value::<StatusResponse>(status).unwrap().shards.count, 1);
}
