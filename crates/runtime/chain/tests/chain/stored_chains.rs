//! Reads of the chains that earlier releases stored.

use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::genesis::Genesis;
use dervanta_crypto::Hash;
use dervanta_crypto::threshold::recover_signature;
use dervanta_membership::Identity;
use dervanta_state::{SnapshotError, State};
use dervanta_sync::*;
use dervanta_transfer::answer_from_block;
use dervanta_types::api::{BeaconResponse, ErrorCode};
use dervanta_types::*;
use tempfile::TempDir;

use crate::support::*;
use crate::transfer::install_snapshot;

/// Returns a fixture with the data of node 0 of the stored devnet of protocol `version`.
pub fn unpack_devnet(version: u32) -> (Fixture, TempDir) {
    let (directory, mut fixture) = (TempDir::new().unwrap(), Fixture::new());
    let archive_path =
        format!("{}/../../../fixtures/version-{version}/devnet.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let status = Command::new("tar").args(["-xf", &archive_path]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    fixture.genesis = Arc::new(Genesis::open(&directory.path().join("devnet/genesis")).unwrap());
    fixture.options.data_directory = directory.path().join("devnet/nodes/0/data");
    (fixture, directory)
}

/// Checks the beacons from `first_height` against the groups that an execution from genesis selects.
async fn check_beacons(node: &Node, first_height: Height, expected: &[(Header, GroupKey)]) {
    for (header, group) in expected.iter().filter(|(header, _)| header.height >= first_height) {
        let beacon: BeaconResponse =
            node.api.get_json(&format!("/v1/beacons/{}", header.height)).await;
        assert_eq!((beacon.signature, beacon.group_id), (header.beacon, group.group_id));
    }
}

#[tokio::test]
async fn serves_retained_beacons_of_version_1_before_the_upgrade_and_after_pruning() {
    let (fixture, _directory) = unpack_devnet(1);
    let mut node = fixture.start_node().await;
    let mut state: State = fixture.genesis.load_state().unwrap();
    let expected = Vec::from_iter((1..=node.chain.head.get_height().0).map(|height| {
        let (block, group) = (
            node.chain.stored.load_final_block(Height(height)).unwrap(),
            state.tip.group.get_key(),
        );
        state.execute_block(&block);
        (Header::clone(&block.block.header), group)
    }));
    check_beacons(&node, Height(1), &expected).await;
    assert_eq!(node.api.get_refusal("/v1/history/blocks/1").await, (503, ErrorCode::Unavailable));

    // Pruning removes the first history records, which hold the earliest changes of keys.
    node.commit_empty_blocks(40);
    node.stop_node().await;
    let history = dervanta_storage::HeightLog::open(fixture.get_data_path("history")).unwrap();
    history.prune_before(33).unwrap();
    let first_height = Height(*history.get_range().unwrap().start());
    assert!(
        Height(1) < first_height && first_height.to_index() + 1 < expected.len(),
        "{first_height} {}",
        expected.len()
    );
    drop(history);
    check_beacons(&fixture.start_node().await, first_height.get_next(), &expected).await;
}

/// Peers combine the chunks of one snapshot from nodes of different releases.
#[tokio::test]
async fn snapshots_of_version_2_keep_their_stored_bytes() {
    let (fixture, _directory) = unpack_devnet(2);
    let chain = &fixture.start_node().await.chain;
    let mut state = fixture.genesis.load_state().unwrap();
    let heights = chain.stored.list_snapshot_heights();
    assert!(!heights.is_empty());
    for height in heights {
        while state.tip.height < height {
            state.execute_block(
                &chain.stored.load_final_block(state.tip.height.get_next()).unwrap(),
            );
        }
        let mut bytes = Vec::new();
        state.write_snapshot(&mut bytes).unwrap();
        let chunk_count = chain.stored.read_snapshot_manifest(height).unwrap().chunk_hashes.len();
        let chunks = (0..chunk_count)
            .flat_map(|index| chain.stored.read_snapshot_chunk(height, index).unwrap());
        assert!(chunks.eq(bytes), "the snapshot of height {height} has other bytes");
    }
}

/// Starts node 0 of the stored devnet of version 1, and a node that has only its first `block_count` blocks.
async fn start_version1_nodes(fixture: &mut Fixture, block_count: u64) -> (Node, Node) {
    let server = fixture.start_node().await;
    fixture.options.data_directory.set_file_name("lagging-data");
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    copy_blocks(&server, &mut node, Height(block_count));
    (server, node)
}

pub fn copy_blocks(server: &Node, node: &mut Node, last_height: Height) {
    for height in node.chain.head.get_height().0 + 1..=last_height.0 {
        node.apply_block(&server.chain.stored.load_final_block(Height(height)).unwrap());
    }
}

/// The stored chain with a clock that is `tip_age_ms` after the timestamp of its tip.
struct ChainAtTime {
    chain: Arc<dervanta_chain::Chain>,
    tip_age_ms: u64,
    /// The heights whose headers appear without a state signature.
    unsigned_heights: Vec<Height>,
}

impl LocalChain for ChainAtTime {
    fn read_state(&self) -> Arc<impl std::ops::Deref<Target = State>> {
        self.chain.head.read_state()
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.chain.head.read_state().tip.timestamp_ms + self.tip_age_ms
    }

    fn get_oldest_height(&self) -> Height {
        self.chain.stored.get_oldest_height()
    }

    fn load_final_block(&self, height: Height) -> Option<FinalBlock> {
        let mut block = self.chain.stored.load_final_block(height)?;
        if self.unsigned_heights.contains(&height) {
            Arc::make_mut(&mut block.block.header).parent_state_signature = None;
        }
        Some(block)
    }

    fn load_history_record(&self, _: Height) -> Option<Arc<HistoryRecord>> {
        None
    }

    fn estimate_block_bytes(&self, _: Height, _: Height) -> Option<u64> {
        None
    }

    fn list_snapshot_heights(&self) -> Vec<Height> {
        self.chain.stored.list_snapshot_heights()
    }

    fn read_snapshot_manifest(&self, height: Height) -> Option<SnapshotManifest> {
        self.chain.stored.read_snapshot_manifest(height)
    }

    fn certify_state(&self, _: Height) -> Option<Certification> {
        None
    }
}

/// Runs two surveys of `server` as if it had pruned its blocks, and returns the offer that `node` downloads.
fn run_survey(
    server: &Node,
    node: &Node,
    tip_age_ms: u64,
    edit_offers: impl Fn(&mut Offers),
) -> Option<Offer> {
    run_survey_from_checkpoint(&*server.chain, node, tip_age_ms, None, edit_offers, |height| {
        server.chain.stored.load_final_block(height)
    })
}

/// Performs [`run_survey`] with a `checkpoint` option. `load_block` answers the block requests.
fn run_survey_from_checkpoint(
    server: &impl LocalChain,
    node: &Node,
    tip_age_ms: u64,
    checkpoint: Option<Checkpoint>,
    edit_offers: impl Fn(&mut Offers),
    load_block: impl Fn(Height) -> Option<FinalBlock>,
) -> Option<Offer> {
    run_fetcher(server, node, tip_age_ms, checkpoint, None, edit_offers, load_block).unwrap()
}

/// Performs [`run_survey_from_checkpoint`] with a `pinned_block`.
fn run_fetcher(
    server: &impl LocalChain,
    node: &Node,
    tip_age_ms: u64,
    checkpoint: Option<Checkpoint>,
    pinned_block: Option<PinnedBlock>,
    edit_offers: impl Fn(&mut Offers),
    load_block: impl Fn(Height) -> Option<FinalBlock>,
) -> Result<Option<Offer>, dervanta_sync::CheckpointError> {
    let (height, peer) = (node.chain.head.get_height(), ValidatorId(0));
    let chain = Arc::new(ChainAtTime {
        chain: node.chain.clone(),
        tip_age_ms,
        unsigned_heights: Vec::new(),
    });
    let genesis = node.chain.head.get_genesis().header.clone();
    let mut trust_root = TrustRoot::new(chain, genesis, checkpoint, Arc::default());
    let mut fetcher = Fetcher::new(FetcherConfig {
        height,
        is_archive: false,
        has_index: false,
        round_interval: Duration::from_secs(1),
        pinned_block,
        is_pinned_block_confirmed: false,
        identity_key: dervanta_crypto::Ed25519PublicKey([0; 32]),
        seed: Hash::ZERO,
    });
    let create_state = || LocalState {
        local_id: ValidatorId(3),
        height,
        is_synced: false,
        damaged_heights: Vec::new(),
        validators: [peer].into(),
        seeds: Vec::new(),
    };
    // Each poll verifies one more header.
    let poll_count = 2 * server.read_state().tip.height.to_index();
    for now in [0, 5].into_iter().flat_map(|seconds| vec![Duration::from_secs(seconds); poll_count])
    {
        fetcher.record_claim();
        for effect in fetcher.poll_effects(now, &mut trust_root, create_state())? {
            match effect {
                Effect::StartDownload(offer) => return Ok(Some(offer)),
                Effect::SendRequest(
                    _,
                    SyncRequest::Offers { trusted_height, pinned_height, .. },
                ) => {
                    let mut offers = OfferCache::default().list_offers(
                        server,
                        height,
                        trusted_height,
                        pinned_height,
                    );
                    offers.oldest_height = server.read_state().tip.height;
                    edit_offers(&mut offers);
                    fetcher.handle_response(
                        now,
                        &mut trust_root,
                        peer,
                        SyncMessage::Offers(offers),
                    );
                }
                Effect::RequestBlock(_, request) => {
                    let block = load_block(request.get_height());
                    fetcher.handle_block_response(
                        now,
                        peer,
                        answer_from_block(block.as_ref(), request),
                    );
                }
                _ => {}
            }
        }
    }
    Ok(None)
}

#[tokio::test]
async fn lagging_node_reaches_a_tip_of_version_1_from_a_snapshot() {
    let (mut fixture, _directory) = unpack_devnet(1);
    let (server, mut node) = start_version1_nodes(&mut fixture, 3).await;
    let offer = run_survey(&server, &node, 0, |_| {}).expect("the survey starts a download");
    let payload = server.chain.stored.read_snapshot_chunk(offer.height, 0).unwrap();
    install_snapshot(&mut node, &payload, &offer.anchor);
    assert!(verify_tip_certificate(&node.chain.head.read_state(), &fixture.genesis.chain_id));
    node.stop_node().await;

    let mut node = fixture.start_node().await;
    assert_eq!(node.chain.head.get_height(), Height(48));
    copy_blocks(&server, &mut node, server.chain.head.get_height());
    assert_eq!(
        node.chain.head.read_state().get_statement(),
        server.chain.head.read_state().get_statement()
    );
}

#[tokio::test]
async fn anchor_of_version_1_needs_a_signature_of_bonded_signers() {
    let (mut fixture, _directory) = unpack_devnet(1);
    let (server, mut node) = start_version1_nodes(&mut fixture, 3).await;
    let expired_age_ms = fixture.genesis.header.get_max_key_age_ms() + 1;
    assert_eq!(run_survey(&server, &node, expired_age_ms, |_| {}), None);
    assert_eq!(run_survey(&server, &node, 0, |offers| offers.certification = None), None);
    let remove_steps =
        |offers: &mut Offers| offers.certification.as_mut().unwrap().key_path.steps.clear();
    assert_eq!(run_survey(&server, &node, 0, remove_steps), None);
    for is_statement_forged in [false, true] {
        let forge_anchor = |offers: &mut Offers| {
            // The older anchor is a true ancestor of the certified block.
            offers.snapshots.truncate(1);
            let offer = &mut offers.snapshots[0];
            Arc::make_mut(&mut offer.anchor).parent_state_root = Hash::ZERO;
            let block_id = offer.anchor.compute_id();
            offer.certificate.vote.kind = VoteKind::Commit(block_id);
            if is_statement_forged {
                offers.certification.as_mut().unwrap().state.certificate.statement.block_id =
                    block_id;
            }
        };
        assert_eq!(run_survey(&server, &node, 0, forge_anchor), None);
    }

    // Within one epoch of the tip, the commit certificate suffices.
    copy_blocks(&server, &mut node, Height(42));
    assert!(run_survey(&server, &node, 0, |offers| offers.certification = None).is_some());
    assert_eq!(run_survey(&server, &node, expired_age_ms, |_| {}), None);
}

/// A header of version 1 may omit its parent's state signature.
#[tokio::test]
async fn later_state_signature_proves_a_distant_anchor_of_version_1() {
    let (mut fixture, _directory) = unpack_devnet(1);
    let (server, node) = start_version1_nodes(&mut fixture, 0).await;
    let unsigned_heights = Vec::from_iter((1..=48).chain([50]).map(Height));
    let chain = ChainAtTime { chain: server.chain.clone(), tip_age_ms: 0, unsigned_heights };
    let find_height = |is_anchor_forged, is_child_forged| {
        let mut anchor = server.chain.stored.load_final_block(Height(49)).unwrap().block.header;
        if is_anchor_forged {
            Arc::make_mut(&mut anchor).parent_state_root = Hash::ZERO;
        }
        let edit_offers = |offers: &mut Offers| {
            offers.snapshots.truncate(1);
            offers.snapshots[0].anchor = anchor.clone();
            offers.snapshots[0].certificate.vote.kind = VoteKind::Commit(anchor.compute_id());
        };
        let load_block = |height| {
            let mut block = server.chain.stored.load_final_block(height)?;
            if is_child_forged && height == Height(50) {
                Arc::make_mut(&mut block.block.header).parent_id = anchor.compute_id();
            }
            Some(block)
        };
        run_survey_from_checkpoint(&chain, &node, 0, None, edit_offers, load_block)
            .map(|offer| offer.height)
    };
    assert_eq!(find_height(false, false), Some(Height(48)));
    assert_eq!(find_height(true, false), None);
    assert_eq!(find_height(true, true), None);

    // Without any signature above the newest anchor, the node takes the older snapshot.
    let unsigned_heights = Vec::from_iter((50..=server.chain.head.get_height().0).map(Height));
    let chain = ChainAtTime { unsigned_heights, ..chain };
    let offer = run_survey_from_checkpoint(&chain, &node, 0, None, |_| {}, |_| None).unwrap();
    assert_eq!(offer.height, server.chain.stored.list_snapshot_heights()[0]);
}

/// The anchor's signer has retired below the requester's checkpoint, so no key path leads to it.
#[tokio::test]
async fn checkpoint_above_an_anchor_of_version_1_proves_its_snapshot() {
    for version2_block_count in [0, 1] {
        let (mut fixture, _directory) = unpack_devnet(1);
        std::fs::remove_file(fixture.get_data_path(&format!("snapshots/{:020}.snapshot", 48)))
            .unwrap();
        let (mut server, mut node) = start_version1_nodes(&mut fixture, 3).await;
        let expected_height = server.chain.stored.list_snapshot_heights()[0];
        server.commit_empty_blocks(version2_block_count);
        let (chain, checkpoint) =
            (&*server.chain, server.chain.head.read_state().create_checkpoint());
        // It omits the fixture's certificates of version 2, whose signatures are invalid.
        let server = ChainAtTime {
            chain: server.chain.clone(),
            tip_age_ms: 0,
            unsigned_heights: Vec::new(),
        };
        let run_survey = |tip_age_ms| {
            let load_block = |height| chain.stored.load_final_block(height);
            run_survey_from_checkpoint(
                &server,
                &node,
                tip_age_ms,
                Some(checkpoint),
                |_| {},
                load_block,
            )
        };
        assert_eq!(run_survey(checkpoint.timestamp_ms), None, "the checkpoint has expired");
        let offer = run_survey(0).expect("the survey starts a download");
        let payload = chain.stored.read_snapshot_chunk(offer.height, 0).unwrap();
        install_snapshot(&mut node, &payload, &offer.anchor);
        assert_eq!(node.chain.head.get_height(), expected_height);
    }
}

/// Publishes a valid certificate of the tip, signed with the keys of the devnet in `directory`.
fn sign_tip_state(server: &Node, directory: &TempDir) {
    let state = server.chain.head.read_state();
    let (statement, group) = (state.get_statement(), &state.tip.group);
    let message = statement.compute_message(&state.chain_id);
    let shares = Vec::from_iter((0..4).filter_map(|node_index| {
        let path = directory.path().join(format!("devnet/nodes/{node_index}/keys/identity.key"));
        let key_file: serde_json::Value =
            serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let seed: Hash = key_file["seed"].as_str().unwrap().parse().unwrap();
        let identity = Identity::from_seed(&seed.0);
        let validator = state.membership.find_validator(&identity.signing_key.get_public_key())?;
        let member_index = group.members.binary_search(&validator).ok()? as u16;
        Some((member_index, group.recover_share(member_index, &identity).sign(&message.0)))
    }));
    let signature = recover_signature(&shares, group.get_threshold()).unwrap();
    let certificate = StateCertificate { statement, group_id: group.id, signature };
    server.chain.head.publish_state_certificate(certificate).unwrap();
}

fn apply_uncertified_block(server: &mut Node) {
    server.apply_block(&server.build_block(&[], server.get_statement().timestamp_ms + 1));
}

/// Starts a pruning server whose version 1 ends at its snapshot of height 48, and whose tip is the
/// uncertified block 49. Also starts a node at genesis.
async fn start_nodes_at_the_upgrade(fixture: &mut Fixture) -> (Node, Node) {
    let source_directory = fixture.get_data_path("snapshots");
    start_version1_nodes(fixture, 48).await.1.stop_node().await;
    for name in [32, 48].map(|height| format!("{height:020}.snapshot")) {
        std::fs::copy(source_directory.join(&name), fixture.get_data_path("snapshots").join(name))
            .unwrap();
    }
    let mut server = fixture.start_node().await;
    apply_uncertified_block(&mut server);
    fixture.options.data_directory.set_file_name("new-data");
    (server, fixture.start_node().await)
}

#[tokio::test]
async fn lagging_node_reaches_an_uncertified_first_block_of_version_2() {
    let (mut fixture, _directory) = unpack_devnet(1);
    let (mut server, mut node) = start_nodes_at_the_upgrade(&mut fixture).await;
    let offer = run_survey(&server, &node, 0, |_| {}).expect("the survey starts a download");
    let payload = server.chain.stored.read_snapshot_chunk(offer.height, 0).unwrap();
    install_snapshot(&mut node, &payload, &offer.anchor);
    copy_blocks(&server, &mut node, Height(49));
    assert_eq!(node.get_statement(), server.get_statement());

    server.commit_empty_blocks(11);
    assert_eq!(server.chain.stored.list_snapshot_heights(), [50, 60].map(Height));
}

/// The history entry of that block has no ID, and every offered snapshot is above it.
#[tokio::test]
async fn descendants_confirm_or_contradict_a_pinned_block_of_version_1() {
    let (mut fixture, directory) = unpack_devnet(1);
    let (mut server, node) = start_version1_nodes(&mut fixture, 0).await;
    let height = Height(25);
    let true_id = server.chain.stored.load_final_block(height).unwrap().block.header.compute_id();
    for expected_version in [1, 2] {
        if expected_version == 2 {
            (0..2).for_each(|_| apply_uncertified_block(&mut server));
            sign_tip_state(&server, &directory);
        }
        let find_offer = |block_id| {
            let load_block = |height| server.chain.stored.load_final_block(height);
            let pinned_block = Some(PinnedBlock { height, block_id });
            run_fetcher(&*server.chain, &node, 0, None, pinned_block, |_| {}, load_block)
        };
        let offer = find_offer(true_id).unwrap().expect("the survey starts a download");
        assert_eq!(offer.anchor.version, expected_version);
        let expected = BlockId([1; 32]);
        assert_eq!(
            find_offer(expected),
            Err(dervanta_sync::CheckpointError::Contradicted { height, actual: true_id, expected })
        );
    }
}

/// The snapshot has the format of version 1, and its anchor has version 2.
#[tokio::test]
async fn lagging_node_installs_a_snapshot_of_the_last_height_of_version_1() {
    let (mut fixture, directory) = unpack_devnet(1);
    let (server, mut node) = start_nodes_at_the_upgrade(&mut fixture).await;
    sign_tip_state(&server, &directory);
    let chain = &*server.chain;
    let payload = chain.stored.read_snapshot_chunk(Height(48), 0).unwrap();
    let offer = run_survey(&server, &node, 0, |_| {}).expect("the survey starts a download");
    assert_eq!((offer.height, offer.anchor.version), (Height(48), 2));
    install_snapshot(&mut node, &payload, &offer.anchor);
    copy_blocks(&server, &mut node, Height(49));
    assert_eq!(
        node.chain.head.read_state().get_statement(),
        chain.head.read_state().get_statement()
    );

    // Any other anchor of version 2 selects the format that is verified while it is read.
    let other_anchor = Header { parent_id: BlockId([0; 32]), ..Header::clone(&offer.anchor) };
    let error =
        State::read_peer_snapshot(fixture.genesis.chain_id, &other_anchor, &payload[..]).err();
    assert!(matches!(error, Some(SnapshotError::Decode(_))), "{error:?}");
}

#[tokio::test]
async fn rejects_an_altered_snapshot_of_version_1() {
    let (fixture, _directory) = unpack_devnet(1);
    let chain = &fixture.start_node().await.chain;
    let payload = chain.stored.read_snapshot_chunk(Height(48), 0).unwrap();
    let anchor = chain.stored.load_final_block(Height(49)).unwrap().block.header;
    let find_error = |payload: &[u8], anchor: &Header| {
        State::read_peer_snapshot(fixture.genesis.chain_id, anchor, payload).err()
    };
    assert!(find_error(&payload, &anchor).is_none());
    assert!(find_error(&[&payload[..], &[0]].concat(), &anchor).is_some());
    assert!(
        find_error(&payload, &Header { parent_state_root: Hash::ZERO, ..Header::clone(&anchor) })
            .is_some()
    );
    let ledger_offset = 8 + u64::from_le_bytes(*payload.first_chunk().unwrap()) as usize;
    let mut has_altered_ticket_list = false;
    for offset in (0..ledger_offset).step_by(37).chain(ledger_offset..payload.len()) {
        let mut altered_payload = payload.clone();
        altered_payload[offset] ^= 1;
        let error = find_error(&altered_payload, &anchor);
        assert!(error.is_some(), "offset {offset}");
        has_altered_ticket_list |=
            matches!(error, Some(SnapshotError::Mismatch("ticket_list_hash")));
    }
    assert!(has_altered_ticket_list);

    // The ticket lists follow the version byte and three sections, which each end with an empty frame.
    let (mut offset, mut section_count) = (ledger_offset + 1, 0);
    while section_count < 3 {
        let frame_bytes = u32::from_le_bytes(*payload[offset..].first_chunk().unwrap()) as usize;
        (offset, section_count) =
            (offset + 4 + frame_bytes, section_count + u8::from(frame_bytes == 0));
    }
    let unknown_draw_frame = [3, 0, 0, 0, 100, 0, 1];
    let padded_payload = [&payload[..offset], &unknown_draw_frame, &payload[offset..]].concat();
    let error = find_error(&padded_payload, &anchor);
    assert!(matches!(error, Some(SnapshotError::Mismatch("ticket_list_hash"))), "{error:?}");
}
