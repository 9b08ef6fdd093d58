//! The verification of commit and state certificates, with real keys.

use std::sync::Arc;

use dervanta_consensus::Signer;
use dervanta_crypto::Hash;
use dervanta_crypto::bls::aggregate_signatures;
use dervanta_crypto::threshold::recover_signature;
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_storage::SnapshotManifest;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use tempfile::TempDir;

use super::simulation::create_block;
use crate::chain::{Chain, ChainOptions, open_chain};
use crate::genesis::Genesis;
use crate::keyring::IdentitySigner;
use crate::keys::{KeyDirectory, KeyHistory};
use crate::sync::checkpoint::{
    CheckpointSources, check_history, check_timestamp, confirm_checkpoint,
};
use crate::sync::environment::Environment;
use crate::sync::message::{BlockProof, Offer, Offers};
use crate::sync::survey::Survey;
use crate::sync::trust::{Finality, FinalityVerifier, TrustRoot};

const YEAR_MS: u64 = 365 * 86_400_000;
/// The validators of this height's epoch are not in the genesis state.
const DISTANT_HEIGHT: Height = Height(500);

/// A node at height 0, with every secret of its genesis validators and its only group.
struct Fixture {
    identities: Vec<Identity>,
    genesis: Arc<Genesis>,
    chain: Arc<Chain>,
    directory: TempDir,
}

impl Fixture {
    fn new(genesis_age_ms: u64) -> Self {
        let identities: Vec<_> = (0..4).map(|index| Identity::from_seed(&[index; 32])).collect();
        let registrations = (identities.iter())
            .map(|identity| identity.create_registration("127.0.0.1:1".into(), AccountId(0)));
        let parameters = Parameters { group_count: 1, ..Parameters::default() };
        let ceremony = Ceremony::new(parameters, registrations.collect(), 4).unwrap();
        let mut ledger = LedgerBuilder::new();
        ledger.set_bonded_coins(ceremony.compute_bonded_coins());
        let ceremony = run_local_ceremony(ceremony, &identities, |_| {}).unwrap();
        let public_key = identities[0].signing_key.get_public_key();
        ledger.add_account(Account::new(public_key, Amount(1)));
        let directory = tempfile::tempdir().unwrap();
        let genesis_directory = directory.path().join("genesis");
        let genesis = Genesis::write(
            &genesis_directory,
            &ceremony,
            &ledger.build(&Parameters::default()).unwrap(),
            get_unix_time_ms() - genesis_age_ms,
        );
        let genesis = Arc::new(genesis.unwrap());
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let options = ChainOptions {
            rules: Default::default(),
            data_directory: directory.path().join("data"),
            is_archive: false,
            snapshot_interval: 10,
            retained_block_count: 10,
            verification_pool: Arc::new(pool),
        };
        let (chain, _writer) = open_chain(genesis.clone(), options, Box::new(drop)).unwrap();
        Self { identities, genesis, chain, directory }
    }

    fn create_trust_root(&self, checkpoint: Option<Checkpoint>) -> TrustRoot {
        let key_directory = self.directory.path().join("keys");
        let sources = CheckpointSources { checkpoint, key_directory, ..Default::default() };
        TrustRoot::new(self.chain.clone(), self.genesis.header.clone(), sources)
    }

    fn sign_vote(&self, vote: Vote, signer_count: usize) -> Certificate {
        let (Self { identities, genesis, .. }, state) = (self, self.chain.read_state());
        let message = vote.compute_message(&genesis.chain_id);
        let signers = identities[..signer_count].iter().cloned().map(Arc::new).map(IdentitySigner);
        let signatures: Vec<_> = signers
            .map(|signer| signer.sign_vote(dervanta_types::PROTOCOL_VERSION, &message))
            .collect();
        let signature = aggregate_signatures(&signatures).unwrap();
        let get_position = |index| {
            let ids = state.membership.get_validator_set(vote.height);
            ids.iter().position(|id| id.to_index() == index).unwrap()
        };
        Certificate { vote, signers: (0..signer_count).map(get_position).collect(), signature }
    }

    /// Returns the offer of a snapshot with an anchor at `height`, which the genesis validators commit
    /// and the genesis group certifies with a current timestamp.
    fn sign_offers(&self, height: Height) -> Offers {
        let FinalBlock { block, certificate } = create_block(height);
        let (state, block_id, timestamp_ms) =
            (self.chain.read_state().clone(), block.header.compute_id(), get_unix_time_ms());
        let (group, empty_root) = (&state.tip.group, state.history.get_root());
        let record = BlockRecord {
            block_id,
            timestamp_ms,
            beacon: block.header.beacon,
            group: group.get_key(),
            active_group_count: 1,
        };
        let mut history = History::default();
        for _ in 0..height.0 {
            history.append_entry(HistoryEntry {
                block: HistoryBlock::Recorded(record),
                receipt_root: empty_root,
                retired_root: empty_root,
                draw_root: empty_root,
                activated_keys: Vec::new(),
                retired_groups: Vec::new(),
            });
        }
        let summary = StateSummary { history: history.get_root(), ..state.summary.unwrap() };
        let statement =
            StateStatement { height, block_id, timestamp_ms, state_root: summary.compute_root() };
        let message = statement.compute_message(&self.genesis.chain_id);
        let sign_share =
            |(index, identity)| (index, group.recover_share(index, identity).sign(&message.0));
        let shares: Vec<_> = (0..3).zip(&self.identities).map(sign_share).collect();
        let signature = recover_signature(&shares, 3).unwrap();
        let certification = Certification {
            key_path: self.chain.find_key_path(Height(0), group.id).unwrap(),
            state: CertifiedState {
                certificate: StateCertificate { statement, group_id: group.id, signature },
                summary,
            },
        };
        let entry =
            prove_history_entry(height, height, |height| history.get_record(height).cloned())
                .unwrap();
        let offer = Offer {
            height: Height(height.0 - 1),
            manifest: Arc::new(SnapshotManifest { size_bytes: 1, chunk_hashes: vec![[0; 32]] }),
            anchor: block.header,
            certificate: self.sign_vote(certificate.vote, 4),
            anchor_proof: Some(Box::new(BlockProof { root: summary.history, entry })),
        };
        Offers {
            oldest_height: height,
            snapshots: vec![offer],
            certification: Some(certification.into()),
            pinned_proof: None,
        }
    }
}

/// Returns whether a survey takes the snapshot in `offers` as a candidate.
fn is_accepted(trust_root: &mut TrustRoot, offers: Offers) -> bool {
    let (mut environment, peer) = (Environment::new(Hash::ZERO), ValidatorId(1));
    environment.validators = [peer].into();
    let mut survey = Survey::start(&mut environment, None, trust_root.select_root());
    survey.handle_offers(&mut environment, trust_root, peer, offers);
    !survey.candidates.is_empty()
}

#[test]
fn accepts_only_a_commit_quorum_of_a_known_set() {
    let fixture = Fixture::new(0);
    let mut trust_root = fixture.create_trust_root(None);
    let sign_vote = |vote, signer_count| fixture.sign_vote(vote, signer_count);
    let FinalBlock { block, certificate: Certificate { vote, .. } } = create_block(Height(7));
    let valid_certificate = sign_vote(vote, 3);
    assert_eq!(trust_root.verify_finality(&block.header, &valid_certificate), Finality::Proven);
    for certificate in [
        sign_vote(vote, 2),
        Certificate { signature: sign_vote(vote, 2).signature, ..valid_certificate },
        sign_vote(Vote { height: Height(8), ..vote }, 3),
        sign_vote(Vote { kind: VoteKind::Prepare(block.header.compute_id()), ..vote }, 3),
        sign_vote(Vote { kind: VoteKind::Commit(BlockId([1; 32])), ..vote }, 3),
    ] {
        let finality = trust_root.verify_finality(&block.header, &certificate);
        assert_eq!(finality, Finality::Invalid, "{certificate:?}");
    }

    // The set of a distant epoch is unknown, so even a quorum of the local set proves nothing.
    let FinalBlock { block, certificate } = create_block(Height(500));
    let finality = trust_root.verify_finality(&block.header, &sign_vote(certificate.vote, 4));
    assert_eq!(finality, Finality::Unverifiable);
}

#[test]
fn accepts_a_distant_anchor_only_with_a_whole_proof() {
    let fixture = Fixture::new(0);
    let offers = fixture.sign_offers(DISTANT_HEIGHT);
    assert!(is_accepted(&mut fixture.create_trust_root(None), offers.clone()));
    let modifications: [fn(&mut Offers); 5] = [
        |offers| offers.certification = None,
        |offers| {
            offers.certification.as_mut().unwrap().state.certificate.statement.timestamp_ms += 1
        },
        |offers| offers.certification.as_mut().unwrap().key_path.start_keys.leaf_count += 1,
        |offers| offers.snapshots[0].anchor_proof = None,
        |offers| {
            offers.snapshots[0].anchor_proof.as_mut().unwrap().entry.path.siblings[0] = Hash::ZERO
        },
    ];
    for (index, modify_offers) in modifications.into_iter().enumerate() {
        let mut offers = offers.clone();
        modify_offers(&mut offers);
        assert!(!is_accepted(&mut fixture.create_trust_root(None), offers), "modification {index}");
    }
}

/// At height 7 the commit certificate is that of the node's own, equally old validator set.
#[test]
fn refuses_anchors_of_a_retired_group_and_of_unbonded_validators() {
    let fixture = Fixture::new(YEAR_MS);
    let current_keys = compute_list_root(&[GroupId(9)]);
    let checkpoint = Checkpoint::new(
        &fixture.genesis.chain_id,
        Height(6_000_000),
        get_unix_time_ms(),
        Some(Hash::ZERO),
        &current_keys,
    );
    for checkpoint in [None, Some(checkpoint)] {
        for height in [Height(7), DISTANT_HEIGHT] {
            let offers = fixture.sign_offers(height);
            assert!(
                !is_accepted(&mut fixture.create_trust_root(checkpoint), offers),
                "height {height}"
            );
        }
    }
}

#[test]
fn accepts_an_expired_checkpoint_only_while_its_confirmation_is_recent() {
    let fixture = Fixture::new(YEAR_MS);
    let checkpoint = Checkpoint::from_genesis(&fixture.genesis.header);
    let mut trust_root = fixture.create_trust_root(Some(checkpoint));
    let (offers, key_directory) =
        (fixture.sign_offers(DISTANT_HEIGHT), fixture.directory.path().join("keys"));
    assert!(!is_accepted(&mut trust_root, offers.clone()));
    KeyDirectory::create_from_seed(&key_directory, &[9; 32], KeyHistory::Unused).unwrap();
    for (confirmation_age_ms, is_valid) in [(YEAR_MS / 12, false), (0, true)] {
        confirm_checkpoint(&key_directory, checkpoint, get_unix_time_ms() - confirmation_age_ms)
            .unwrap();
        assert_eq!(is_accepted(&mut trust_root, offers.clone()), is_valid);
    }
}

#[test]
fn detects_a_chain_that_contradicts_the_checkpoint() {
    let fixture = Fixture::new(0);
    let (chain_id, offers) = (fixture.genesis.chain_id, fixture.sign_offers(DISTANT_HEIGHT));
    let CertifiedState { certificate, summary } = offers.certification.unwrap().state;
    let checkpoint = Checkpoint::from_state(&chain_id, &certificate.statement, &summary);
    let mut history_root = summary.history;
    assert_eq!(check_history(&chain_id, &checkpoint, &history_root), Ok(()));
    history_root.hash = Hash::ZERO;
    assert!(check_history(&chain_id, &checkpoint, &history_root).is_err());

    for (height, delay_ms, is_valid) in [(1, 1, false), (500, 0, true), (501, 1, true)] {
        let timestamp_ms = checkpoint.timestamp_ms + delay_ms;
        let header =
            Header { timestamp_ms, ..(*create_block(Height(height)).block.header).clone() };
        assert_eq!(check_timestamp(&checkpoint, &header).is_ok(), is_valid, "height {height}");
    }
}
