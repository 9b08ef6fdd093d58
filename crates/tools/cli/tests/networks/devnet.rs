//! The `devnet` command: its site, its faucet, and a draw proof from its real nodes.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::Command;

use dervanta_devnet::log::find_events;
use dervanta_devnet::{DevnetManifest, find_free_base_port};
use dervanta_testnet::LoadRecord;
use dervanta_types::clock::get_unix_time_ms;
use serde_json::{Value, json};

use crate::support::{BackgroundCommand, Workspace, wait_until};

const DEVNET: &str = "--devnet devnet/devnet.json";
const INDEX_PAGE: &str = "<!doctype html><title>Explorer</title>";

/// The address of a running devnet's site.
struct Site {
    address: String,
    _devnet: BackgroundCommand,
}

impl Site {
    fn start_devnet(workspace: &Workspace, base_port: u16, flags: &str) -> Self {
        let devnet = workspace.spawn_command(&format!(
            "devnet --base-port {base_port} --accounts 8 --items 8 --round-interval 300ms {flags}"
        ));
        workspace.wait_for_result(&format!("status {DEVNET}"), |_| true);
        let manifest = DevnetManifest::read(&workspace.get_path("devnet/devnet.json")).unwrap();
        let address = manifest.explorer_url.unwrap().replace("http://", "");
        Self { address, _devnet: devnet }
    }

    /// Returns the status and the body, and asserts that the response forbids framing. An HTTP
    /// library would normalize the path in `target`.
    fn send_request(&self, target: &str, body: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        let request = format!("{target} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(head.contains("content-security-policy: frame-ancestors 'none'"), "{head}");
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
    }

    #[track_caller]
    fn request_json(&self, target: &str, body: &Value, expected_status: u16) -> Value {
        let (status, text) = self.send_request(target, &body.to_string());
        assert_eq!(status, expected_status, "{text}");
        serde_json::from_str(&text).unwrap()
    }
}

/// Every safety log of the copy is marked as restored, and no validator is left to end the fences.
#[test]
fn resumes_a_copy_of_its_directory_after_a_validator_has_left() {
    let (workspace, base_port) = (Workspace::new(), find_free_base_port(5).unwrap());
    let flags =
        "--nodes 5 --group-count 2 --epoch-length 4 --activation-delay 2 --dkg-phase-length 4";
    let site = Site::start_devnet(&workspace, base_port, flags);
    workspace.run_command(&format!("wallet new --devnet-account 12 {DEVNET}"));
    workspace.run_command(&format!("validator exit 4 {DEVNET}"));
    let manifest = DevnetManifest::read(&workspace.get_path("devnet/devnet.json")).unwrap();
    let status = format!("status {DEVNET} --endpoint {}", manifest.nodes[4].api_url);
    workspace.wait_for_result(&status, |status| status["diagnosis"]["participation"] == "observer");
    drop(site);

    fs::rename(workspace.get_path("devnet"), workspace.get_path("original")).unwrap();
    let mut copy = Command::new("cp");
    copy.args(["-a", "original", "devnet"]).current_dir(workspace.get_path(""));
    assert!(copy.status().unwrap().success());
    let _site = Site::start_devnet(&workspace, base_port, flags);
    let outcome = workspace.run_command(&format!("transfer 1 5 {DEVNET}"));
    assert_eq!(outcome["status"], "applied", "{outcome}");
}

#[test]
fn serves_explorer_files_and_nothing_outside_them() {
    let workspace = Workspace::new();
    fs::create_dir_all(workspace.get_path("site/assets")).unwrap();
    workspace.assert_failure("devnet --explorer-directory site", "has no index.html");
    fs::write(workspace.get_path("site/index.html"), INDEX_PAGE).unwrap();
    fs::write(workspace.get_path("site/assets/app.js"), "let a;").unwrap();
    fs::write(workspace.get_path("outside.txt"), "outside").unwrap();
    let base_port = find_free_base_port(1).unwrap();
    let site = Site::start_devnet(&workspace, base_port, "--nodes 1 --explorer-directory site");
    assert_eq!(site.address, format!("127.0.0.1:{}", base_port - 1));

    let expected_config = json!({
        "version": 1,
        "chain_id": workspace.run_command(&format!("status {DEVNET}"))["chain_id"],
        "endpoints": [format!("http://127.0.0.1:{}", base_port + 1)],
        "checkpoint_url": format!("http://{}/checkpoint.json", site.address),
        "faucet_url": format!("http://{}/faucet", site.address),
    });
    assert_eq!(site.request_json("GET /config.json", &Value::Null, 200), expected_config);
    assert_eq!(site.send_request("GET /assets/app.js", ""), (200, "let a;".to_owned()));
    for path in ["/", "/index.html", "/draw/7?query=a.b", "/assets", "/../devnet"] {
        assert_eq!(site.send_request(&format!("GET {path}"), ""), (200, INDEX_PAGE.to_owned()));
    }
    let absolute_path = format!("/{}", workspace.get_path("outside.txt").display());
    for path in [
        "/missing.js",
        "/../outside.txt",
        "/assets/%2e%2e%2f..%2foutside.txt",
        "/%00.js",
        &absolute_path,
    ] {
        assert_eq!(site.send_request(&format!("GET {path}"), ""), (404, String::new()), "{path}");
    }
}

#[test]
fn runs_faucet_without_explorer_on_another_port_if_the_default_is_taken() {
    let workspace = Workspace::new();
    let base_port = find_free_base_port(1).unwrap();
    let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, base_port - 1)).unwrap();
    let flags = format!("--nodes 1 --base-port {base_port} --explorer-port {}", base_port - 1);
    workspace.assert_failure(&format!("devnet --directory other {flags}"), "--explorer-port");
    let site = Site::start_devnet(&workspace, base_port, "--nodes 1");
    let (status, text) = site.send_request("GET /", "");
    assert!(status == 404 && text.contains("--explorer-directory"), "{text}");

    let public_key = &workspace.run_command("wallet new --no-password")["public_key"];
    let grant = site.request_json("POST /faucet", &json!({ "public_key": public_key }), 200);
    assert_eq!(site.request_json("POST /faucet", &json!({ "public_key": public_key }), 200), grant);
    let request = json!({ "public_key": public_key, "account": grant["account"] });
    assert_eq!(site.request_json("POST /faucet", &request, 200)["amount"], "100000");
    assert_eq!(workspace.run_command(&format!("account show {DEVNET}"))["balance"], "200000");

    let foreign_request = json!({ "public_key": public_key, "account": 0 });
    for (target, body, status, code) in [
        ("POST /faucet", &foreign_request, 400, "invalid_request"),
        ("POST /faucet", &json!({ "public_key": public_key, "account": 99 }), 404, "not_found"),
        ("POST /faucet", &json!({ "public_key": "00".repeat(32) }), 400, "invalid_request"),
        ("POST /faucet", &json!({ "public_key": "00" }), 400, "invalid_request"),
        ("POST /faucet", &json!({ "public_key": "0".repeat(1024) }), 413, "body_too_large"),
        ("GET /faucet", &Value::Null, 405, "method_not_allowed"),
    ] {
        assert_eq!(site.request_json(target, body, status)["code"], code, "{body}");
    }
    let body = foreign_request.to_string();
    assert!((0..240).any(|_| site.send_request("POST /faucet", &body).0 == 429));
}

#[cfg(target_os = "linux")]
#[test]
fn gives_nodes_partition_files_and_the_byzantine_executable() {
    let workspace = Workspace::new();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/marked-node.sh");
    std::os::unix::fs::symlink(script, workspace.get_path("marked-node.sh")).unwrap();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_dervanta"), workspace.get_path("dervanta"))
        .unwrap();
    workspace.assert_failure("devnet --byzantine-nodes 1 --byzantine-executable absent", "absent");
    let flags = "--nodes 2 --log-format json --partition-files --byzantine-nodes 1 \
                 --behaviours random --byzantine-executable marked-node.sh";
    let _site = Site::start_devnet(&workspace, find_free_base_port(2).unwrap(), flags);
    let get_path = |index, name| workspace.get_path(&format!("devnet/nodes/{index}/{name}"));
    let count_events = |index, name| find_events(&get_path(index, "node.log"), name).unwrap().len();
    assert_eq!([0, 1].map(|index| count_events(index, "marked_node")), [0, 1]);
    assert_eq!(fs::read_to_string(get_path(1, "keys/behaviours")).unwrap(), "random");
    fs::write(get_path(0, "partition.json"), "[1]").unwrap();
    wait_until("the disconnection", || count_events(0, "disconnected") > 0);
}

#[test]
fn load_reports_no_violation_for_an_earlier_network_on_its_ports() {
    let (workspace, base_port) = (Workspace::new(), find_free_base_port(1).unwrap());
    let _site = Site::start_devnet(&workspace, base_port, "--nodes 1");
    workspace
        .wait_for_result(&format!("status {DEVNET}"), |status| status["height"].as_u64() > Some(0));
    workspace.run_command(&format!(
        "testnet prepare --hosts 127.0.0.1 --nodes-per-host 1 --base-port {base_port} --accounts 8 \
         --items 8 --seed s --directory net"
    ));
    let plan = "version = 1\nrate = 1\nphases = [{ name = 'a', duration = '6s' }]";
    fs::write(workspace.get_path("plan.toml"), plan).unwrap();
    let start_time = get_unix_time_ms() / 1000;
    let flags =
        format!("--directory net --plan plan.toml --start-time {start_time} --output load.bin");
    workspace.assert_failure(&format!("testnet load {flags}"), "the chain was not live");
    let record = LoadRecord::decode_record(&fs::read(workspace.get_path("load.bin")).unwrap());
    assert_eq!(record.unwrap().violations, []);
}

/// The limit allows 64 players, and one round has 180.
#[test]
fn bench_keeps_its_rate_and_warns_when_new_players_lack_file_descriptors() {
    let workspace = Workspace::new();
    let _site = Site::start_devnet(&workspace, find_free_base_port(1).unwrap(), "--nodes 1");
    let flags = "--json --rate 600 --duration 1s --new-players --batch-length 1";
    let script = format!("ulimit -n 512 && exec \"$0\" bench {DEVNET} {flags}");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_dervanta")]);
    let output = command.current_dir(workspace.get_path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([&report["offered"], &report["unknown"]], [600, 0]);
    assert!(report["diverted_count"].as_u64() > Some(0), "{report}");
    assert!(report["generator_warnings"].to_string().contains("file descriptors"), "{report}");
}

#[test]
fn exports_draw_after_rotation_and_verifies_it_once_the_devnet_has_stopped() {
    let workspace = Workspace::new();
    let flags = "--group-count 2 --epoch-length 4 --group-lifetime 24 --activation-delay 2 \
                 --dkg-phase-length 4";
    let site = Site::start_devnet(&workspace, find_free_base_port(4).unwrap(), flags);
    let wait_for_retirement = |group_id: u64| {
        let arguments = format!("group show {group_id} {DEVNET}");
        workspace.wait_for_result(&arguments, |group| group["stage"] == "retired");
    };
    (0..2).for_each(wait_for_retirement);
    let report =
        workspace.run_command(&format!("bench-draw --tickets 2500 --purchases 1200 {DEVNET}"));
    let draw = &report["draw"];
    let mut expected_result = workspace.run_command(&format!("draw verify {draw} {DEVNET}"));
    assert_eq!(expected_result["ticket_count"], 2500);
    let beacon = format!("beacon show {} {DEVNET}", expected_result["beacon_height"]);
    wait_for_retirement(workspace.run_command(&beacon)["group_id"].as_u64().unwrap());
    let summary =
        workspace.run_command(&format!("draw export {draw} --output proof.json {DEVNET}"));
    drop(site);

    let chain_id = summary["chain_id"].as_str().unwrap();
    let result =
        workspace.run_command(&format!("draw verify --file proof.json --chain-id {chain_id}"));
    expected_result["root_of_trust"] = json!("chain_id");
    assert_eq!(result, expected_result);
}
