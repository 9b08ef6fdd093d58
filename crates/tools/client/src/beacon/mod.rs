//! Verification of beacons against the history.
//!
//! A BLS signature is unique for its key and message. The history fixes both, so a beacon stays
//! verifiable however long ago its group retired.

mod version1;

use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::api::BeaconResponse;
use dervanta_types::*;
use tokio::time::{sleep, timeout};

use crate::VerificationError as Error;
use crate::verifier::{check_height, verify_history};
use crate::{
    Client, ClientError, EventFilter, NodeClient, NodeError, VerifiedBeacon, VerifiedState,
    Verifier,
};

impl Verifier {
    /// Checks that `beacon` has `height`, and that the group which the previous beacon selected
    /// signed it. Only height 1 needs no `proof`.
    pub fn verify_beacon(
        &self,
        state: &VerifiedState,
        height: Height,
        beacon: &BeaconResponse,
        proof: Option<&BeaconProof>,
    ) -> Result<VerifiedBeacon, Error> {
        self.verify_beacon_under_root(state.get_history_root(), height, beacon, proof)
    }

    pub(crate) fn verify_beacon_under_root(
        &self,
        history_root: &MerkleRoot,
        height: Height,
        beacon: &BeaconResponse,
        proof: Option<&BeaconProof>,
    ) -> Result<VerifiedBeacon, Error> {
        check_height(height, beacon.height)?;
        if height == Height(1) {
            return self.verify_beacon_with_keys(height, beacon, &self.get_genesis().group_keys);
        }
        let proof = proof.ok_or(Error::MissingField("beacon proof"))?;
        let (previous_beacon, group) = verify_inputs(history_root, beacon, proof)?;
        let beacon =
            self.check_beacon(self.get_chain_id(), beacon, Some(previous_beacon), group)?;
        Ok(VerifiedBeacon { is_group_id_proven: proof.headers.is_empty(), ..beacon })
    }

    /// Performs [`Self::verify_beacon`] for a caller that knows `groups`, the active keys of
    /// [`get_beacon_key_height`]. The message covers the previous beacon, so that needs no proof.
    pub fn verify_beacon_with_keys(
        &self,
        height: Height,
        beacon: &BeaconResponse,
        groups: &[GroupKey],
    ) -> Result<VerifiedBeacon, Error> {
        check_height(height, beacon.height)?;
        let previous_beacon =
            (height > Height(1)).then(|| parse_previous_beacon(beacon)).transpose()?;
        let randomness = compute_randomness(&self.get_chain_id(), previous_beacon.as_ref());
        let group = groups.get(select_group_index(&randomness, groups.len().max(1)));
        let group = *group.ok_or(Error::MissingField("group_keys"))?;
        self.check_beacon(self.get_chain_id(), beacon, previous_beacon, group)
    }

    /// Checks the beacon in a verified draw record. No proof links two chains, so its group is the
    /// one that the relaunch's ceremony verified.
    pub fn verify_previous_beacon(
        &self,
        PreviousBeacon { chain_id, beacon }: &PreviousBeacon,
    ) -> Result<VerifiedBeacon, Error> {
        let previous_beacon =
            (beacon.height > Height(1)).then(|| parse_previous_beacon(beacon)).transpose()?;
        let group = GroupKey { group_id: beacon.group_id, public_key: beacon.group_public_key };
        self.check_beacon(*chain_id, beacon, previous_beacon, group)
    }

    fn check_beacon(
        &self,
        chain_id: ChainId,
        beacon: &BeaconResponse,
        previous_beacon: Option<BlsSignature>,
        group: GroupKey,
    ) -> Result<VerifiedBeacon, Error> {
        let height = beacon.height;
        let reject_field = |field| Err(Error::InvalidBeacon { height, field });
        if beacon.previous_signature != get_beacon_bytes(&chain_id, previous_beacon.as_ref()) {
            return reject_field("previous_signature");
        }
        if beacon.group_id != group.group_id {
            return Err(Error::WrongGroup { expected: group.group_id, actual: beacon.group_id });
        }
        if beacon.group_public_key != group.public_key {
            return reject_field("group_public_key");
        }
        if beacon.randomness != compute_randomness(&chain_id, Some(&beacon.signature)) {
            return reject_field("randomness");
        }
        let message = compute_beacon_message(&chain_id, height, previous_beacon.as_ref());
        if !self.is_signature_valid(&group, &message, &beacon.signature) {
            return reject_field("signature");
        }
        Ok(VerifiedBeacon { response: beacon.clone(), is_group_id_proven: true })
    }
}

/// Returns the previous beacon and the group key that must verify the signature of `beacon`.
fn verify_inputs(
    history_root: &MerkleRoot,
    beacon: &BeaconResponse,
    BeaconProof { history, headers }: &BeaconProof,
) -> Result<(BlsSignature, GroupKey), Error> {
    let (height, entry_height) = (beacon.height, verify_history(history_root, history)?);
    let HistoryBlock::Recorded(block) = history.leaf.block else {
        return Err(Error::MissingField("recorded block"));
    };
    if !headers.is_empty() {
        return version1::verify_inputs(block.block_id, headers, beacon);
    }
    check_height(height, entry_height.get_next())?;
    Ok((block.beacon, block.group))
}

fn parse_previous_beacon(beacon: &BeaconResponse) -> Result<BlsSignature, Error> {
    (beacon.previous_signature[..].try_into().map(BlsSignature))
        .map_err(|_| Error::InvalidBeacon { height: beacon.height, field: "previous_signature" })
}

/// Returns the height after whose block the signer of the beacon of `height` is selected.
pub fn get_beacon_key_height(height: Height) -> Height {
    Height(height.0.saturating_sub(2))
}

impl Client {
    /// Returns the beacon of `height`. Repeated and concurrent calls share one verification.
    pub async fn get_beacon(&self, height: Height) -> Result<VerifiedBeacon, ClientError> {
        let client = self.clone();
        let read = async move { client.fetch_beacon(height).await };
        self.beacon_reads.get_value(height, Box::pin(read)).await
    }

    async fn fetch_beacon(&self, height: Height) -> Result<VerifiedBeacon, ClientError> {
        self.read_history(|node| async move {
            let beacon = node.get_beacon(height).await?;
            node.record_height(Height(height.0.saturating_sub(1)));
            self.accept_beacon(node, height, &beacon).await
        })
        .await
    }

    /// Waits until the beacon of `height` exists, and returns it. Fails after `wait_timeout`.
    pub async fn wait_for_beacon(
        &self,
        height: Height,
        wait_timeout: Duration,
    ) -> Result<VerifiedBeacon, ClientError> {
        let client = self.clone();
        let arrival = async move { client.receive_beacon(height).await };
        timeout(wait_timeout, self.beacon_waits.get_value(height, Box::pin(arrival)))
            .await
            .map_err(|_| ClientError::BeaconTimeout { height, wait_timeout })?
    }

    async fn receive_beacon(&self, height: Height) -> Result<VerifiedBeacon, ClientError> {
        let previous_height = height.get_previous().ok_or(ClientError::NotFound {
            kind: "beacon",
            index: 0,
            height,
        })?;
        let filter = EventFilter { topics: vec![EventTopic::Beacon], accounts: Vec::new() };
        let mut events =
            self.subscribe_events(filter, Some(EventId::create_end(previous_height))).await?;
        let poll_beacon = async || loop {
            match self.get_beacon(height).await {
                Ok(beacon) => return beacon,
                Err(error) => tracing::debug!(%height, ?error, "waiting for a beacon"),
            }
            sleep(Duration::from_millis(self.get_genesis().parameters.round_interval_ms)).await;
        };
        // The event ends the wait at once. Polling bounds the delay that a silent stream causes.
        Ok(tokio::select! {
            biased;
            beacon = poll_beacon() => beacon,
            beacon = async { _ = events.receive_event().await; poll_beacon().await } => beacon,
        })
    }

    /// Verifies a `beacon` from any source, with a proof from a node.
    pub async fn verify_beacon(
        &self,
        beacon: &BeaconResponse,
    ) -> Result<VerifiedBeacon, ClientError> {
        self.read_history(|node| self.accept_beacon(node, beacon.height, beacon)).await
    }

    async fn accept_beacon(
        &self,
        node: &NodeClient,
        height: Height,
        beacon: &BeaconResponse,
    ) -> Result<VerifiedBeacon, NodeError> {
        let (root, proof) = self.fetch_beacon_proof(node, height, None).await?.unzip();
        let root = root.unwrap_or_else(|| History::default().get_root());
        Ok(self.verifier.verify_beacon_under_root(&root, height, beacon, proof.as_ref())?)
    }

    /// Returns a trusted history root, which is `root` if that is given, and the proof of the beacon
    /// of `height` under it. Height 1 needs neither.
    pub(crate) async fn fetch_beacon_proof(
        &self,
        node: &NodeClient,
        height: Height,
        root: Option<MerkleRoot>,
    ) -> Result<Option<(MerkleRoot, BeaconProof)>, NodeError> {
        let Some(entry_height) = height.get_previous().filter(|&height| height > Height(0)) else {
            return Ok(None);
        };
        let (root, history) = self.fetch_history_entry(node, entry_height, root).await?;
        let HistoryBlock::AncestorOf(last_height) = history.leaf.block else {
            return Ok(Some((root, BeaconProof { history, headers: Vec::new() })));
        };
        let (_, history) = self.fetch_history_entry(node, last_height, Some(root)).await?;
        let HistoryBlock::Recorded(BlockRecord { block_id, .. }) = history.leaf.block else {
            return Err(Error::MissingField("recorded block").into());
        };
        let headers = version1::fetch_headers(node, height, (last_height, block_id)).await?;
        Ok(Some((root, BeaconProof { history, headers })))
    }
}
