//! The transport: sends messages, and reports which links are up.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use dervanta_consensus::{Input, Message};
use dervanta_lanes as lanes;
use dervanta_node_core::{ConsensusInput, Host, LinkOwner, PeerMessage};
use dervanta_types::ValidatorId;

use super::EventKind;
use crate::network::sample_delay;
use crate::{Corruption, Envelope, MessageClass, NodeIndex, Simulation};

impl Simulation {
    /// Makes every node notice, after a delay, which of its links have changed.
    pub(crate) fn schedule_link_detection(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.schedule_link_event(index));
    }

    pub(super) fn set_persistent_peers(
        &mut self,
        index: NodeIndex,
        owner: LinkOwner,
        peers: Vec<ValidatorId>,
    ) {
        let held_peers = &mut self.get_process(index).persistent_peers[owner as usize];
        let changed_peers =
            &std::mem::replace(held_peers, peers.into_iter().collect()) ^ held_peers;
        for peer in changed_peers {
            if self.get_process(index).is_persistent_peer(peer) {
                self.prepare_link(index, peer);
            }
            self.iter_instances(peer).for_each(|instance| self.schedule_link_event(instance));
            self.schedule_link_event(index);
        }
    }

    /// Dials `peer` unless it is connected, and makes both ends notice the end of that dial.
    pub(super) fn prepare_link(&mut self, index: NodeIndex, peer: ValidatorId) {
        let delay = self.use_link(index, peer.to_index());
        for index in [index, peer.to_index()].into_iter().filter(|_| !delay.is_zero()) {
            self.push_event(index, delay, EventKind::DetectLinkChanges);
        }
    }

    /// Returns how long a message from `sender` to `recipient` waits for a dial.
    fn use_link(&mut self, sender: NodeIndex, recipient: NodeIndex) -> Duration {
        if !self.dial_model.is_enabled {
            return Duration::ZERO;
        }
        let (time, peer) = (self.get_time(), self.nodes[recipient].id);
        let is_persistent = self.get_process(sender).connected_peers.contains(&peer);
        self.dial_model.use_link([sender, recipient], is_persistent, time, &mut self.cpu_model)
    }

    pub(super) fn send_message(
        &mut self,
        sender: NodeIndex,
        recipients: &[ValidatorId],
        payload: PeerMessage,
        cpu_delay: Duration,
    ) {
        let extension = self.get_process(sender).host.get_extension();
        let payload = Rc::new(match extension.filter_message(&payload) {
            None => return,
            Some(Cow::Owned(false_payload)) => false_payload,
            Some(Cow::Borrowed(_)) => payload,
        });
        for &id in recipients {
            for recipient in self.iter_instances(id) {
                match &self.nodes[sender].corruption {
                    _ if self.is_ignored_by_forger(sender, recipient, &payload) => {}
                    Some(Corruption::Withhold(classes))
                        if classes.contains(&MessageClass::from_payload(&payload)) => {}
                    Some(Corruption::SendOnlyTo(nodes)) if !nodes.contains(&recipient) => {}
                    _ => self.transmit_message(sender, recipient, &payload, cpu_delay),
                }
            }
        }
    }

    /// A forger answers the requests of the real chain's nodes, and takes nothing else from them.
    fn is_ignored_by_forger(
        &self,
        sender: NodeIndex,
        recipient: NodeIndex,
        payload: &PeerMessage,
    ) -> bool {
        let is_status = matches!(payload, PeerMessage::Consensus(Message::Status(status))
            if status.height <= self.nodes[recipient].height);
        self.nodes[recipient].is_forger()
            && !self.nodes[sender].is_forger()
            && !is_status
            && !payload.expects_bulk_response()
    }

    fn transmit_message(
        &mut self,
        sender: NodeIndex,
        recipient: NodeIndex,
        payload: &Rc<PeerMessage>,
        cpu_delay: Duration,
    ) {
        let cpu_delay = cpu_delay + self.cpu_model.charge_message(sender, self.queue.get_time());
        let cpu_delay = cpu_delay.max(self.use_link(sender, recipient));
        let envelope = Envelope { sender, recipient, payload };
        if self.drops_fraud_proofs && envelope.is_fraud_proof() {
            return;
        }
        for _ in 0..self.network.sample_copy_count(&envelope, &mut self.random) {
            let delay = sample_delay(self.network.quality.max_delay, &mut self.random)
                + self.link_model.reserve_link(&envelope, self.queue.get_time(), &mut self.random);
            let kind = EventKind::Message(self.nodes[sender].id, payload.clone());
            self.push_event(recipient, cpu_delay + delay, kind);
        }
    }

    /// Returns the nodes that run the validator `id`.
    fn iter_instances(&self, id: ValidatorId) -> impl Iterator<Item = NodeIndex> + use<> {
        std::iter::once(id.to_index()).chain(self.twins.get(&id).copied())
    }

    fn schedule_link_event(&mut self, index: NodeIndex) {
        if let Some(process) = &mut self.nodes[index].process
            && !std::mem::replace(&mut process.has_link_event, true)
        {
            let delay = sample_delay(2 * self.network.quality.max_delay, &mut self.random);
            self.push_event(index, delay, EventKind::DetectLinkChanges);
        }
    }

    /// A link is up at the node that receives on it, so a one-way partition is asymmetric.
    pub(super) fn detect_link_changes(&mut self, index: NodeIndex) {
        self.get_process(index).has_link_event = false;
        let local_node = &self.nodes[index];
        let mut new_peers = BTreeSet::new();
        for (peer_index, peer) in self.nodes.iter().enumerate() {
            if let (Some(local), Some(remote)) = (&local_node.process, &peer.process)
                && (local.is_persistent_peer(peer.id) || remote.is_persistent_peer(local_node.id))
                && self.network.is_reachable(peer_index, index)
                && !self.dial_model.is_dialing([index, peer_index], self.get_time())
            {
                new_peers.insert(peer.id);
            }
        }
        let old_peers =
            std::mem::replace(&mut self.get_process(index).connected_peers, new_peers.clone());
        for &peer in old_peers.symmetric_difference(&new_peers) {
            let is_connected = new_peers.contains(&peer);
            self.deliver_input(
                index,
                ConsensusInput::Replica(Input::LinkChanged { peer, is_connected }),
            );
            self.deliver_lane_input(index, lanes::Input::LinkChanged { peer, is_connected });
        }
    }
}
