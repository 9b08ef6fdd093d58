//! A node that is run as a service: from a configuration file, with JSON logs.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use dervanta_devnet::testing::wait_until;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tokio::process::Command;

use crate::support::*;

#[tokio::test]
async fn configured_node_logs_json_and_ends_on_sigterm() {
    let mut network = TestNetwork::start(|_| {}).await;
    let node = network.create_node();
    let (path, manifest) = (node.get_path("node.toml"), network.devnet.get_manifest());
    let text = format!(
        "genesis = {:?}\nkey_directory = 'keys'\ndata_directory = 'data'\nlisten = {:?}\n\
         api_listen = {:?}\nthreads = 1\nlog_format = 'json'\n",
        manifest.genesis_directory, node.address, node.api_address
    );
    fs::write(&path, text).unwrap();
    let create_command = || {
        let mut command = Command::new(EXECUTABLE);
        command.args(["node", "--json", "--config"]).arg(&path).env_remove("RUST_LOG");
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    };

    let output = create_command().arg("--check").output().await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["chain_id"], json!(manifest.chain_id));
    assert!(output.status.success() && !node.get_path("data").exists());

    for (url, is_valid) in [
        ("HTTPS://user:secret@node.example/checkpoint?key=1#reports-pause", true),
        ("user:secret@node.example/v1/checkpoint", false),
        ("node.example/v1/checkpoint", false),
        ("", false),
    ] {
        let output =
            create_command().args(["--check", "--checkpoint-url", url]).output().await.unwrap();
        let text = format!("{output:?}");
        assert_eq!(output.status.success(), is_valid, "{url}: {text}");
        assert!(is_valid || text.contains("URL 1 of checkpoint_urls"), "{text}");
        assert!(!text.contains("secret"), "{text}");
    }

    for (url, is_valid) in [
        ("https://user:secret@history.example/", true),
        ("file:///mnt/history", true),
        ("history.example/", false),
        ("ftp://user:secret@history.example/", false),
        ("file://mnt/history", false),
    ] {
        let output =
            create_command().args(["--check", "--history-url", url]).output().await.unwrap();
        let text = format!("{output:?}");
        assert_eq!(output.status.success(), is_valid, "{url}: {text}");
        assert!(is_valid || text.contains("URL 1 of history_urls"), "{text}");
        assert!(!text.contains("secret"), "{text}");
    }

    let log_file = File::create(node.get_path("log")).unwrap();
    let mut process = create_command().stderr(log_file).spawn().unwrap();
    wait_until("the sync", async || node.has_logged("chain_followed")).await;
    assert!(create_command().arg("--check").output().await.unwrap().status.success());
    let duplicate = create_command().output().await.unwrap();
    let event: Value = serde_json::from_slice(&duplicate.stderr).unwrap();
    assert_eq!((duplicate.status.code(), &event["level"]), (Some(1), &json!("ERROR")));

    kill(Pid::from_raw(process.id().unwrap() as i32), Signal::SIGTERM).unwrap();
    assert_eq!(process.wait().await.unwrap().signal(), Some(Signal::SIGTERM as i32));
    let identity: Value =
        serde_json::from_slice(&fs::read(node.get_path("keys/identity.key")).unwrap()).unwrap();
    let log = node.read_log();
    assert!(!log.contains(identity["seed"].as_str().unwrap()));
    for line in log.lines() {
        let event: Value = serde_json::from_str(line).unwrap();
        let is_text = |field| event.get(field).is_some_and(Value::is_string);
        assert!(["timestamp", "level", "target", "message"].into_iter().all(is_text), "{line}");
        assert!(event.get("height").is_none_or(Value::is_u64), "{line}");
    }
}

/// `--check` accepts such a file, which is what a redirection in Windows PowerShell writes.
#[tokio::test]
async fn node_starts_with_a_checkpoint_file_in_utf16() {
    let mut network = TestNetwork::start(|_| {}).await;
    let checkpoint = network.run_command(&network.get_genesis_node(0), 0, "checkpoint").unwrap();
    let mut node = network.create_node();
    let (path, text) = (node.get_path("checkpoint.json"), format!("\u{feff}{checkpoint}\r\n"));
    fs::write(&path, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    node.start_process(&["--checkpoint-file", path.to_str().unwrap()]);
    wait_for_status(&node.api, |status| status.synced).await;
}

#[tokio::test]
async fn unit_waits_until_the_clock_is_synchronized() {
    let unit = include_str!("../../../../../deploy/dervanta.service");
    let script = unit.lines().find_map(|line| line.strip_prefix("ExecStartPre=-+")).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let stub_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/timedatectl.sh");
    symlink(stub_path, directory.path().join("timedatectl")).unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", &format!("PATH=$PWD:$PATH; {script}")]).current_dir(&directory);
    assert!(command.status().await.unwrap().success());
    let calls = fs::read_to_string(directory.path().join("calls")).unwrap();
    assert_eq!(calls, "show --property=NTPSynchronized\n".repeat(2));
}

#[test]
fn documented_cargo_install_has_the_flags_of_a_checkout() {
    let mut settings = include_str!("../../../../../.cargo/config.toml").lines();
    let flags = settings.find_map(|line| line.strip_prefix("rustflags = ")).unwrap();
    let flags = serde_json::from_str::<Vec<String>>(flags).unwrap().join(" ");
    let expected = format!("_RUSTFLAGS='{flags}' \\\n  cargo install --git");
    assert!(include_str!("../../../../../docs/installing.md").contains(&expected), "{expected}");
}
