//! The log event of a ban.

use dervanta_overlay::{BanCause, BanFields};
use dervanta_types::ValidatorId;

pub(crate) fn log_ban(peer: ValidatorId, cause: &BanCause) {
    let BanFields { height, view, block_id, kind, term, index, transaction_id, error } =
        cause.to_fields();
    tracing::warn!(
        event = "peer_banned",
        peer = peer.0,
        cause = cause.get_label(),
        height = height.map(|height| height.0),
        view = view.map(|view| view.0),
        block_id = block_id.map(display),
        kind,
        term = term.map(display),
        index,
        transaction_id = transaction_id.map(display),
        error,
        "banning a peer"
    );
}

#[cfg(test)]
mod tests {
    use dervanta_types::{Height, View, Vote, VoteKind};
    use serde_json::json;

    use super::*;
    use dervanta_log_capture::capture_events;

    #[test]
    fn logs_the_values_of_a_cause_as_fields() {
        let vote = Vote { height: Height(9), view: View(2), kind: VoteKind::Skip };
        let expected = json!({
            "event": "peer_banned", "message": "banning a peer",
            "peer": 7, "cause": "invalid_vote",
            "height": 9, "view": 2, "kind": "Skip",
        });
        assert_eq!(
            capture_events(|| log_ban(ValidatorId(7), &BanCause::InvalidVote(vote))),
            [expected]
        );

        let cause = BanCause::InvalidSnapshotChunk { height: Height(120), index: 3 };
        let expected = json!({
            "event": "peer_banned", "message": "banning a peer",
            "peer": 7, "cause": "invalid_snapshot_chunk",
            "height": 120, "index": 3,
        });
        assert_eq!(capture_events(|| log_ban(ValidatorId(7), &cause)), [expected]);
    }
}
