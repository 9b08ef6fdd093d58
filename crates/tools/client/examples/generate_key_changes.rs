//! Prints what a node answers to a client that was away for 6 days of default group rotation.
//!
//! Every change has a real key and a real certificate, and the node's own key log selects the path.
//! The explorer's benchmark `measure-key-sync` reads the output, which expires in 30 minutes.

use dervanta_crypto::Hash;
use dervanta_crypto::bls::SecretKey;
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::KeyLog;
use dervanta_types::*;
use serde_json::json;

const CHANGE_COUNT: u32 = 2400;
/// The newest state is this far in the future, so that the benchmark finds it current.
const VALIDITY_MS: u64 = 1_800_000;

fn derive_secret_key(group_id: GroupId) -> SecretKey {
    SecretKey::from_seed(&encoding::hash_value("example/group", &group_id).0)
}

fn derive_group_key(index: u32) -> GroupKey {
    let group_id = GroupId(index);
    GroupKey { group_id, public_key: derive_secret_key(group_id).get_public_key() }
}

/// Returns the state at `height` with `group_keys`, which a random one of `signers` certifies.
fn certify_state(
    genesis: &GenesisHeader,
    height: Height,
    group_keys: &[GroupKey],
    signers: &[GroupKey],
) -> CertifiedState {
    let mut summary = genesis.state.get_summary().expect("the genesis has the current version");
    summary.group_keys = compute_list_root(group_keys);
    let statement = StateStatement {
        height,
        block_id: BlockId([0; 32]),
        timestamp_ms: genesis.timestamp_ms + height.0 * genesis.parameters.round_interval_ms,
        state_root: summary.compute_root(),
    };
    let group_id = signers[rand::random_range(..signers.len())].group_id;
    let message = statement.compute_message(&genesis.compute_chain_id());
    let signature = derive_secret_key(group_id).sign(&message.0);
    CertifiedState { certificate: StateCertificate { statement, group_id, signature }, summary }
}

fn main() {
    let parameters = Parameters::default();
    let Parameters { group_count, group_lifetime, round_interval_ms, .. } = parameters;
    let get_change_height =
        |index: u32| Height(u64::from(index + 1) * group_lifetime / u64::from(group_count));
    let tip_height = get_change_height(CHANGE_COUNT);
    let mut keys: Vec<_> = (0..group_count).map(derive_group_key).collect();
    let genesis = GenesisHeader {
        version: GENESIS_VERSION,
        previous_chains: Vec::new(),
        timestamp_ms: clock::get_unix_time_ms() + VALIDITY_MS - tip_height.0 * round_interval_ms,
        genesis_dealer_count: 1,
        group_keys: keys.clone(),
        state: GenesisState::Version2(StateSummary {
            ledger: LedgerBuilder::new()
                .build(&parameters)
                .expect("the ledger is empty")
                .get_summary(),
            history: History::default().get_root(),
            group_keys: compute_list_root(&keys),
            membership_hash: Hash::ZERO,
            extension: None,
        }),
        parameters,
    };
    let chain_id = genesis.compute_chain_id();
    let CertifiedState { certificate, summary } = certify_state(&genesis, Height(1), &keys, &keys);
    let checkpoint = Checkpoint::from_state(&chain_id, &certificate.statement, &summary);

    let mut key_log = KeyLog::create_initial(&keys);
    for index in 0..CHANGE_COUNT {
        let height = get_change_height(index);
        let all_keys = [&keys[..], &[derive_group_key(group_count + index)]].concat();
        key_log.record_change(height, &keys, &all_keys[1..]);
        key_log.append_update(certify_state(&genesis, height, &all_keys, &keys));
        keys = all_keys[1..].to_vec();
    }
    let state = certify_state(&genesis, tip_height, &keys, &keys);
    let path = (key_log.find_path(&keys, checkpoint.height, state.certificate.group_id))
        .expect("every update has a signer that was active before it");
    eprintln!("{CHANGE_COUNT} key changes need {} steps", path.steps.len());
    let answers = json!({
        "chain_id": chain_id,
        "checkpoint": checkpoint.to_string(),
        "genesis": genesis,
        "state": { "height": tip_height, "state": state },
        "key-path": path,
    });
    println!("{answers}");
}
