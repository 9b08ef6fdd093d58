//! Group rotation on real processes, while three of ten validators attack the key setup.
//!
//! They also withhold their signature shares, so each beacon shows that its group signs without
//! them. `dkg-bad-shares` has two correct victims, which would leave five of the six shares needed.

#[expect(dead_code, reason = "these tests send no load")]
mod support;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_devnet::{ChainFlags, find_free_base_port};
use dervanta_types::api::ReadOptions;
use dervanta_types::*;

use crate::support::FaultyDevnet;

const NODE_COUNT: u16 = 10;
const GROUP_COUNT: usize = 2;
const BOND: Amount = Amount(1_000_000);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_HEIGHT: Height = Height(400);

const BAD_SHARES: &str = "dkg-bad-shares";
const COMPLAINT_FLOOD: &str = "dkg-padded-report,dkg-complaint-flood";
const PADDED_REPORTS: &str = "dkg-padded-report";
const LATE_COMPLAINTS: &str = "dkg-late-complaint";
const FREE_ENTRIES: &str = "free-entry-flood";

struct AttackedNetwork {
    network: FaultyDevnet,
    /// A correct archive node.
    node: NodeClient,
    /// The last height that [`Self::wait_for_beacon`] has seen.
    height: Height,
}

impl AttackedNetwork {
    async fn start() -> Self {
        let executable = Path::new(env!("CARGO_BIN_EXE_dervanta-byzantine"));
        let chain = ChainFlags {
            nodes: Some(NODE_COUNT.into()),
            base_port: Some(find_free_base_port(NODE_COUNT).unwrap()),
            accounts: Some(16),
            items: Some(16),
            round_interval: Some(Duration::from_millis(500)),
            group_count: Some(GROUP_COUNT as _),
            group_lifetime: Some(40),
            dkg_phase_length: Some(10),
            activation_delay: Some(8),
            epoch_length: Some(8),
            bond: Some(BOND),
            ..ChainFlags::default()
        };
        let network = FaultyDevnet::start(chain, executable, executable).await.unwrap();
        let node = NodeClient::new(&network.devnet.get_manifest().nodes[0].api_url);
        Self { network, node, height: Height(0) }
    }

    /// Waits for the next height, and returns the group that signed its beacon.
    async fn wait_for_beacon(&mut self) -> GroupId {
        self.height = self.height.get_next();
        assert!(self.height <= MAX_HEIGHT, "the test has not ended at height {}", self.height);
        let polling = async {
            while self.node.get_status().await.unwrap().height < self.height {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(BLOCK_TIMEOUT, polling).await.expect("the selected group signs");
        self.node.get_beacon(self.height).await.unwrap().group_id
    }

    /// Assigns `attacks` to the faulty validators in round-robin order, and waits until groups whose
    /// whole DKG was under attack have signed beacons.
    async fn rotate_groups(&mut self, attacks: &[&str]) {
        for (path, attack) in
            self.network.list_faulty_paths("behaviours").zip(attacks.iter().cycle())
        {
            std::fs::write(path, format!("withhold,{attack}")).unwrap();
        }
        self.height = self.node.get_status().await.unwrap().height;
        // IDs ascend, and at most `2 * GROUP_COUNT` groups are pending or active.
        let first_new_group = GroupId(self.wait_for_beacon().await.0 + 2 * GROUP_COUNT as u32);
        let mut signers = BTreeSet::new();
        while signers.range(first_new_group..).count() < GROUP_COUNT {
            signers.insert(self.wait_for_beacon().await);
        }
        let counts = self.network.read_action_counts().unwrap();
        assert!(attacks.join(",").split(',').all(|name| counts.contains_key(name)), "{counts:?}");
    }

    /// Checks that `slashed_indices` have lost their bonds, and that nobody else lost anything.
    async fn check_penalties(&mut self, slashed_indices: &[u16]) {
        let options = ReadOptions { allow_stale: true, ..ReadOptions::default() };
        for index in 0..NODE_COUNT {
            let view = self.node.get_view::<ValidatorView>(index.into(), options).await.unwrap();
            let expected_bond = if slashed_indices.contains(&index) { Amount(0) } else { BOND };
            assert_eq!(view.entry.status.bond, expected_bond, "validator {index}");
        }
        let banned_indices = BTreeSet::from_iter(self.network.list_banned_indices().unwrap());
        assert!(banned_indices.is_subset(&self.network.faulty_indices), "{banned_indices:?}");
        assert_eq!(self.network.devnet.reap_nodes(), []);
    }
}

#[tokio::test]
async fn rotates_groups_under_attacks_that_cost_no_bond() {
    let mut network = AttackedNetwork::start().await;
    network.rotate_groups(&[PADDED_REPORTS]).await;
    network.rotate_groups(&[FREE_ENTRIES]).await;
    network.check_penalties(&[]).await;
}

#[tokio::test]
async fn slashes_dealer_of_bad_shares_under_a_flood_of_complaints() {
    let mut network = AttackedNetwork::start().await;
    network.rotate_groups(&[COMPLAINT_FLOOD, BAD_SHARES]).await;
    network.check_penalties(&[5]).await;
}

#[tokio::test]
async fn slashes_dealers_on_complaints_after_the_activation() {
    let mut network = AttackedNetwork::start().await;
    network.rotate_groups(&[LATE_COMPLAINTS]).await;
    network.check_penalties(&[3, 5, 8]).await;
}

#[tokio::test]
async fn rotates_groups_under_all_attacks_together() {
    let attacks = [BAD_SHARES, LATE_COMPLAINTS, COMPLAINT_FLOOD]
        .map(|attack| format!("{attack},{FREE_ENTRIES},dkg-censor"));
    let mut network = AttackedNetwork::start().await;
    network.rotate_groups(&attacks.each_ref().map(String::as_str)).await;
    network.check_penalties(&[3, 5]).await;
}
