//! `dervanta genesis`, with a separate directory for each operator.

use std::fs;
use std::process::Command;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::Dealing;
use dervanta_devnet::find_free_base_port;
use dervanta_node::keys::KeyDirectory;
use dervanta_types::encoding::encode;
use serde_json::{Value, json};

use crate::stored_devnet::FIXTURE_DIRECTORY;
use crate::support::Workspace;

const PUBLIC_SEED: &str = "8f2c61d07b9a4e35a1c6f0d39e7b5248";
const PLAN: &str = "genesis plan --directory 0/public --key-directory 0/keys --network test \
    --parameters parameters.json";
const ASSEMBLY_FLAGS: &str = "--parameters parameters.json --allocation allocation.csv";

/// Operator `i` has the directories `i/keys` and `i/public`. Operator 0 coordinates.
struct Launch {
    workspace: Workspace,
    base_port: u16,
    inputs_hash: String,
}

impl Launch {
    fn register_operators(operator_count: u16) -> Self {
        let workspace = Workspace::new();
        let base_port = find_free_base_port(operator_count).unwrap();
        let mut launch = Self { workspace, base_port, inputs_hash: String::new() };
        let mut allocation = "\u{feff}public_key,balance\r\n\r\n".to_owned();
        for operator in 0..operator_count {
            let wallet = format!("wallet new --no-password --wallet wallet-{operator}.json");
            let owner_key = get_text(&launch.workspace.run_command(&wallet), "public_key");
            launch.workspace.run_command(&format!(
                "genesis register --directory {operator}/public --key-directory {operator}/keys \
                 --network test --owner-key {owner_key} --address {}",
                launch.get_peer_address(operator)
            ));
            launch.copy_files(operator, 0, "registrations");
            allocation += &format!("{owner_key},1000\r\n");
        }
        let parameters = r#"{"round_interval_ms": 500, "network_delay_ms": 100, "group_count": 2}"#;
        launch.write_file("parameters.json", parameters);
        launch.write_file("allocation.csv", &allocation);
        launch.inputs_hash = get_text(&launch.workspace.run_command(PLAN), "inputs_hash");
        launch
    }

    fn get_peer_address(&self, operator: u16) -> String {
        format!("127.0.0.1:{}", self.base_port + 3 * operator)
    }

    fn write_file(&self, path: &str, text: &str) {
        fs::write(self.workspace.get_path(path), text).unwrap();
    }

    fn edit_json_file(&self, path: &str, edit: impl FnOnce(&mut Value)) {
        let mut file = serde_json::from_slice(&fs::read(self.workspace.get_path(path)).unwrap());
        edit(file.as_mut().unwrap());
        self.write_file(path, &file.unwrap().to_string());
    }

    /// Copies the files, and not the subdirectories, of one public `subdirectory`.
    fn copy_files(&self, sender: u16, recipient: u16, subdirectory: &str) {
        let get_directory = |operator| {
            let directory = self.workspace.get_path(&format!("{operator}/public/{subdirectory}"));
            fs::create_dir_all(&directory).unwrap();
            directory
        };
        for entry in fs::read_dir(get_directory(sender)).unwrap().map(Result::unwrap) {
            if sender != recipient && entry.path().is_file() {
                fs::copy(entry.path(), get_directory(recipient).join(entry.file_name())).unwrap();
            }
        }
    }

    /// Gives `operator` the coordinator's files, and returns its command line for `step`.
    fn prepare_step(&self, operator: u16, step: &str) -> String {
        for subdirectory in ["", "dealings", "reports"] {
            self.copy_files(0, operator, subdirectory);
        }
        format!(
            "genesis {step} --directory {operator}/public --key-directory {operator}/keys \
             --inputs-hash {} --public-seed {PUBLIC_SEED}",
            self.inputs_hash
        )
    }

    /// Runs `step`, and hands the new files in `subdirectory` to the coordinator.
    fn contribute_files(&self, operator: u16, step: &str, subdirectory: &str) -> Value {
        let result = self.workspace.run_command(&self.prepare_step(operator, step));
        self.copy_files(operator, 0, subdirectory);
        result
    }

    fn write_plan(&self) -> Value {
        self.workspace.run_command(&format!("{PLAN} --public-seed {PUBLIC_SEED}"))
    }

    fn finish_genesis(&self, genesis: &str) -> Value {
        self.workspace.run_command(&format_finish_command(genesis))
    }

    fn prepare_verification(&self, operator: u16, chain_id: &str) -> String {
        let flags = format!("{ASSEMBLY_FLAGS} --chain-id {chain_id} --genesis {operator}/genesis");
        self.prepare_step(operator, &format!("verify {flags}"))
    }

    /// Swaps the first two ciphertexts in the dealing at `path`. With `signer`, signs the result.
    fn corrupt_dealing(&self, path: &str, signer: Option<u16>) {
        self.edit_json_file(path, |file| {
            file["content"]["encrypted_shares"].as_array_mut().unwrap().swap(0, 1);
            let Some(signer) = signer else { return };
            let keys = KeyDirectory::open(&self.workspace.get_path(&format!("{signer}/keys")));
            let dealing: Dealing = serde_json::from_value(file["content"].clone()).unwrap();
            let scope: Hash = get_text(file, "scope").parse().unwrap();
            let (keys, payload) = (keys.unwrap(), encode(&(1u32, scope, dealing)));
            let signing_key = &keys.get_identity().signing_key;
            file["signature"] = json!(signing_key.sign(b"dervanta/genesis/dealing", &payload));
        });
    }
}

fn format_finish_command(genesis: &str) -> String {
    format!("genesis finish --directory 0/public {ASSEMBLY_FLAGS} --genesis {genesis}")
}

fn get_text(value: &Value, field: &str) -> String {
    value[field].as_str().unwrap().to_owned()
}

/// Returns the path of the coordinator's copy of the dealing that a `deal` result lists first.
fn get_first_dealing_path(result: &Value) -> String {
    format!("0/public/dealings/validator-{}-group-0.json", result["validator"])
}

#[track_caller]
fn assert_problem(result: &Value, expected_address: &str, expected_text: &str) {
    let is_match = |problem: &Value| {
        problem["address"] == expected_address && get_text(problem, "cause").contains(expected_text)
    };
    assert!(result["problems"].as_array().unwrap().iter().any(is_match), "{result}");
}

#[test]
fn launches_chain_despite_absent_operator_and_bad_dealings() {
    let launch = Launch::register_operators(8);
    let workspace = &launch.workspace;
    assert_eq!(launch.write_plan()["inputs_hash"], launch.inputs_hash);
    // Operator 7 contributes nothing after its registration.
    let results: Vec<_> = (0..7).map(|i| launch.contribute_files(i, "deal", "dealings")).collect();
    launch.corrupt_dealing(&get_first_dealing_path(&results[1]), None);
    launch.corrupt_dealing(&get_first_dealing_path(&results[2]), Some(2));
    for operator in 0..7 {
        launch.contribute_files(operator, "report", "reports");
    }
    let result = launch.finish_genesis("result");
    assert_problem(&result, &launch.get_peer_address(7), "the file is missing");
    assert_problem(&result, &launch.get_peer_address(1), "signature does not verify");
    assert_problem(&result, &launch.get_peer_address(2), "dealt a bad share");

    let chain_id = get_text(&result, "chain_id");
    let get_api_address = |operator| format!("127.0.0.1:{}", launch.base_port + 3 * operator + 1);
    let start_node = |operator| {
        let verification = workspace.run_command(&launch.prepare_verification(operator, &chain_id));
        assert_eq!(verification["verified_share_count"], 2);
        workspace.spawn_command(&format!(
            "node --genesis {operator}/genesis --key-directory {operator}/keys --threads 1 \
             --data-directory {operator}/data --listen {} --api-listen {}",
            launch.get_peer_address(operator),
            get_api_address(operator)
        ))
    };
    let _nodes: Vec<_> = (0..8).map(start_node).collect();
    let client_flags = format!("--chain-id {chain_id} --endpoint http://{}", get_api_address(7));
    workspace.wait_for_result(&format!("status {client_flags}"), |status| status["synced"] == true);
    let transfer = format!("transfer 0 5 --wallet wallet-3.json {client_flags}");
    assert!(workspace.run_command(&transfer)["height"].as_u64().unwrap() > 0);
}

#[test]
fn verification_and_node_check_refuse_a_damaged_genesis_directory() {
    let launch = Launch::register_operators(4);
    launch.write_plan();
    for (step, subdirectory) in [("deal", "dealings"), ("report", "reports")] {
        (0..4).for_each(|operator| _ = launch.contribute_files(operator, step, subdirectory));
    }
    let chain_id = get_text(&launch.finish_genesis("result"), "chain_id");
    let (workspace, verification) = (&launch.workspace, launch.prepare_verification(1, &chain_id));
    let check = "node --check --genesis 1/genesis --key-directory 1/keys --data-directory 1/data \
                 --listen 127.0.0.1:1";
    workspace.run_command(&verification);
    workspace.run_command(check);
    workspace.assert_failure(&format!("{check} --signal-version 99"), "signal_version is 99");
    for name in ["ledger.bin", "polynomial-1.bin"] {
        let path = workspace.get_path(&format!("1/genesis/{name}"));
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
        workspace.assert_failure(&verification, name);
        workspace.assert_failure(check, name);
        fs::write(&path, bytes).unwrap();
    }
}

#[test]
fn detects_bad_share_of_member_without_report() {
    let launch = Launch::register_operators(8);
    launch.write_plan();
    let results: Vec<_> = (0..8).map(|i| launch.contribute_files(i, "deal", "dealings")).collect();
    launch.corrupt_dealing(&get_first_dealing_path(&results[0]), Some(0));
    let (affected_operators, others): (Vec<u16>, _) =
        (0..8).partition(|&i| results[usize::from(i)]["validator"].as_u64().unwrap() < 2);
    for operator in others {
        assert_eq!(launch.contribute_files(operator, "report", "reports")["complaint_count"], 0);
    }
    let chain_id = get_text(&launch.finish_genesis("first"), "chain_id");
    let verification = launch.prepare_verification(affected_operators[0], &chain_id);
    launch.workspace.assert_failure(&verification, "in group 0 is invalid");

    assert_eq!(
        launch.contribute_files(affected_operators[0], "report", "reports")["complaint_count"],
        1
    );
    launch.workspace.assert_failure(&verification, "the files give chain ID");
    launch.workspace.assert_failure(&format_finish_command("first"), "choose another --genesis");
    let chain_id = get_text(&launch.finish_genesis("second"), "chain_id");
    launch.workspace.run_command(&launch.prepare_verification(affected_operators[1], &chain_id));
}

#[test]
fn refuses_changed_inputs_and_too_few_contributions() {
    let launch = Launch::register_operators(4);
    let workspace = &launch.workspace;
    launch.write_file("0/public/registrations/other.json", r#"{"version": 2}"#);
    let result = launch.write_plan();
    assert_eq!(result["validator_count"], 4);
    assert_eq!(result["problems"][0]["cause"], "version is 2; expected 1");

    let deal = launch.prepare_step(1, "deal");
    workspace.assert_failure(&deal.replace(PUBLIC_SEED, &"0".repeat(32)), "has public_seed");
    workspace.assert_failure(&deal.replace(&launch.inputs_hash, &"0".repeat(64)), "inputs_hash");
    launch.edit_json_file("1/public/plan.json", |file| file["content"]["timestamp_ms"] = json!(1));
    workspace.assert_failure(&deal, "signature does not verify");

    launch.contribute_files(0, "deal", "dealings");
    launch.contribute_files(1, "deal", "dealings");
    workspace.assert_failure(&launch.prepare_step(0, "report"), "2 valid dealings; 3 are required");
    launch.contribute_files(2, "deal", "dealings");
    for operator in 0..3 {
        launch.contribute_files(operator, "report", "reports");
    }
    launch.finish_genesis("first");
    // The reports do not cover a dealing that arrives after them.
    launch.contribute_files(3, "deal", "dealings");
    workspace.assert_failure(&format_finish_command("second"), "0 reports; 3 are required");
    launch.write_file("parameters.json", "{}");
    workspace.assert_failure(&format_finish_command("second"), "but the plan has");
}

#[test]
fn names_the_release_as_the_cause_of_refusing_a_plan_of_version_1() {
    let command =
        format!("genesis finish --directory {FIXTURE_DIRECTORY}/version-1 {ASSEMBLY_FLAGS}");
    Workspace::new().assert_failure(&command, "the format of protocol version 1");
}

#[test]
fn verifies_a_ceremony_that_the_release_of_version_2_finished() {
    let workspace = Workspace::new();
    let archive = format!("{FIXTURE_DIRECTORY}/version-2/ceremony.tar.gz");
    let status =
        Command::new("tar").args(["-xf", &archive]).current_dir(workspace.get_path("")).status();
    assert!(status.unwrap().success());
    let result: Value =
        serde_json::from_slice(&fs::read(workspace.get_path("result.json")).unwrap()).unwrap();
    let command = format!(
        "genesis verify --key-directory keys-1 --inputs-hash {} --public-seed {PUBLIC_SEED} \
         {ASSEMBLY_FLAGS} --chain-id",
        get_text(&result, "inputs_hash")
    );
    workspace.assert_failure(&format!("{command} {}", "00".repeat(32)), "the files give chain ID");
    let summary = workspace.run_command(&format!("{command} {}", get_text(&result, "chain_id")));
    assert_eq!(summary["chain_id"], result["chain_id"]);
    assert_eq!(summary["protocol_version"], 2);
}
