//! Faulty peers that subscribe in order to exclude a correct one.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Artifact, Input, Message, ValidatorSet};
use dervanta_test_keys::SetKeys;
use dervanta_types::{Height, ValidatorId};

use crate::support::*;

#[test]
fn exited_group_member_receives_artifacts_despite_480_faulty_subscribers() {
    // The faulty peers are in the validator set in the first case, and outside it in the second.
    for first_faulty_id in [200, VALIDATOR_COUNT] {
        let mut exited_member = ValidatorId(0);
        let mut host = Host::start_with(ValidatorId(100), |context| {
            exited_member = context.parent_group.members[1];
            let ids = list_validators().into_iter().filter(|&id| id != exited_member).collect();
            context.validators = Arc::new(ValidatorSet::new(ids, Box::new(SetKeys(Vec::new()))));
        });
        let faulty_peers = (first_faulty_id..).take(480).map(ValidatorId);
        for peer in faulty_peers.clone().chain([exited_member]).chain(faulty_peers) {
            host.deliver_input(Input::LinkChanged { peer, is_connected: true });
            host.deliver_message(peer, Message::Subscribe);
        }
        host.poll_after(Duration::ZERO);

        let beacon = create_group_secret().compute_signature(&compute_next_beacon_message());
        host.deliver_artifact(Artifact::Beacon(Height(2), beacon));
        let is_beacon = |sent: &Message| matches!(sent, Message::Artifact(_, Artifact::Beacon(..)));
        let messages = host.poll_messages(Duration::ZERO, is_beacon);
        assert_eq!(messages.len(), 16);
        assert!(
            messages.iter().any(|(peer, _)| *peer == exited_member),
            "no beacon for {exited_member} with first_faulty_id {first_faulty_id}"
        );
    }
}
