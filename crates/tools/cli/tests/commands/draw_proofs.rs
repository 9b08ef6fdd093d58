//! `draw export`, and `draw verify --file` on intact, changed and re-saved proofs.

use std::fs::{self, File};
use std::process::Command;

use dervanta_client::DrawProof;
use dervanta_types::GroupId;
use serde_json::{Value, json};

use crate::Fixture;
use crate::mock::{GROUP_COUNT, derive_group_key};

/// Port 0 accepts no connection, so this command fails if it needs a node.
const VERIFY_COMMAND: &str = "draw verify --file proof.json --endpoint http://127.0.0.1:0";

/// Returns the proof of a settled draw, with `rotation_count` replacements of all groups both
/// before and after it.
fn export_proof(fixture: &Fixture, rotation_count: usize) -> Value {
    let rotate_groups = || {
        let mut chain = fixture.chain.lock();
        (0..rotation_count).for_each(|_| chain.rotate_groups(GROUP_COUNT.into()));
    };
    rotate_groups();
    let terms = "--ticket-price 2 --ticket-cap 5 --duration 1h --prize coins:5 --prize coins:1";
    fixture.run_command(&format!("draw create raffle\u{1b}\u{9b}é {terms}"), 0);
    fixture.run_command("draw export 0", 1);
    fixture.run_command("draw buy 0 --tickets 2", 0);
    fixture.run_command("draw buy 0 --tickets 3", 0);
    fixture.chain.lock().produce_block(&[]);
    rotate_groups();
    fixture.run_json("draw export 0", 0)
}

#[track_caller]
fn assert_rejection(fixture: &Fixture, arguments: &str, exit_code: i32, expected_text: &str) {
    let output = fixture.run_command(arguments, exit_code);
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains(expected_text) && output.stdout.is_empty(), "{message}");
}

#[test]
fn rejects_each_changed_field_with_its_reason() {
    for rotation_count in [0, 2] {
        let fixture = Fixture::new();
        let proof = export_proof(&fixture, rotation_count);
        fixture.write_file("proof.json", &proof.to_string());
        let mut expected_result = fixture.run_json("draw verify 0", 0);
        expected_result["root_of_trust"] = json!("chain_id");
        assert_eq!(fixture.run_json(VERIFY_COMMAND, 0), expected_result);

        let other_hash = json!("11".repeat(32));
        let other_signature =
            proof["anchor"]["certification"]["state"]["certificate"]["signature"].clone();
        let other_key = json!(derive_group_key(GroupId(99)).get_public_key());
        let mut changes = vec![
            ("/purchases/0/0", json!(2), "ticket list does not hash"),
            ("/purchases/1/1", json!(4), "ticket list does not hash"),
            ("/purchases", json!([[1, 3], [1, 2]]), "ticket list does not hash"),
            ("/purchases", json!([[1, u32::MAX], [1, u32::MAX]]), "ticket list does not hash"),
            ("/winners/1/account", json!(2), "winners[1] differs"),
            ("/winners/0/ticket", json!(5), "winners[0] differs"),
            ("/winners", json!([proof["winners"][0]]), "winners[1] differs"),
            (
                "/anchor/draw/record/leaf/draw/status/settled/winners/0/account",
                json!(2),
                "path of the record",
            ),
            (
                "/anchor/draw/record/leaf/draw/terms/prizes/0/coins",
                json!("6"),
                "path of the record",
            ),
            ("/anchor/draw/record/leaf/draw/terms/name", json!("other"), "path of the record"),
            ("/draw_id", json!(1), "does not hold record 1"),
            ("/beacon/signature", other_signature, "invalid randomness"),
            ("/beacon/randomness", other_hash.clone(), "invalid randomness"),
            ("/beacon/previous_signature", proof["beacon"]["signature"].clone(), "beacon"),
            ("/beacon/height", json!(1), "has height 1"),
            ("/beacon/group_id", json!(99), "names group 99"),
            ("/beacon/group_public_key", other_key.clone(), "invalid group_public_key"),
            (
                "/anchor/certification/state/summary/ledger/draws/hash",
                other_hash.clone(),
                "certified state_root",
            ),
            (
                "/anchor/certification/state/certificate/statement/timestamp_ms",
                json!(1),
                "invalid signature",
            ),
            ("/genesis/group_keys/0/public_key", other_key.clone(), "hashes to chain_id"),
            ("/chain_id", other_hash, "hashes to chain_id"),
        ];
        if rotation_count > 0 {
            changes.extend([
                (
                    "/anchor/certification/key_path/steps/1/signer/leaf/public_key",
                    other_key,
                    "not a trusted group",
                ),
                ("/anchor/certification/key_path/steps", json!([]), "group keys do not match"),
            ]);
        }
        for (pointer, value, expected_text) in changes {
            let mut changed_proof = proof.clone();
            *changed_proof.pointer_mut(pointer).expect(pointer) = value;
            fixture.write_file("proof.json", &changed_proof.to_string());
            assert_rejection(&fixture, VERIFY_COMMAND, 5, expected_text);
        }
    }
}

#[test]
fn names_the_root_of_trust() {
    let fixture = Fixture::new();
    let mut proof = export_proof(&fixture, 1);
    fixture.run_command("draw export 0 --output proof.json", 0);
    let arguments = format!("{VERIFY_COMMAND} --chain-id {}", "11".repeat(32));
    assert_rejection(&fixture, &arguments, 5, "hashes to chain_id");

    let output = Command::new(env!("CARGO_BIN_EXE_dervanta"))
        .args(["draw", "verify", "--json", "--file", "proof.json"])
        .current_dir(&fixture.directory)
        .env_clear()
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(10));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--chain-id"));

    // Without its certification, the proof needs a node or a link to the verifier's checkpoint.
    proof["anchor"]["certification"] = Value::Null;
    fixture.write_file("proof.json", &proof.to_string());
    let arguments = format!("{VERIFY_COMMAND} --checkpoint-directory empty");
    assert_rejection(&fixture, &arguments, 10, "neither verified nor forged");
    assert_eq!(fixture.run_json("draw verify --file proof.json", 0)["verified"], true);
    let result = fixture.run_json("draw anchor proof.json --output proof.json", 0);
    let arguments =
        format!("{VERIFY_COMMAND} --checkpoint {}", result["checkpoint"].as_str().unwrap());
    assert_eq!(fixture.run_json(&arguments, 0)["root_of_trust"], "checkpoint");
}

#[test]
fn verifies_and_anchors_a_player_proof_without_certification() {
    let fixture = Fixture::new();
    let account = export_proof(&fixture, 1)["winners"][0]["account"].clone();
    assert_rejection(&fixture, "draw export 0 --account 9", 1, "has no ticket in draw 0");
    let mut proof = fixture.run_json(&format!("draw export 0 --account {account}"), 0);
    proof["anchor"]["certification"] = Value::Null;
    fixture.write_file("proof.json", &proof.to_string());
    assert_eq!(fixture.run_json("draw tickets --file proof.json", 0)["result"], "won");
    let result = fixture.run_json("draw anchor proof.json --output proof.json", 0);
    let arguments = format!(
        "{} --checkpoint {}",
        VERIFY_COMMAND.replace("verify", "tickets"),
        result["checkpoint"].as_str().unwrap()
    );
    assert_eq!(fixture.run_json(&arguments, 0)["result"], "won");
}

#[test]
fn reads_resaved_files_and_refuses_others() {
    let fixture = Fixture::new();
    let mut proof = export_proof(&fixture, 0);
    let path = fixture.directory.path().join("proof.json");
    fixture.write_file("proof.json", &proof.to_string());
    let expected_result = fixture.run_json(VERIFY_COMMAND, 0);

    proof.sort_all_objects();
    let text = format!("\u{feff}{proof:#}\n\n").replace('\n', "\r\n").replace("  ", "\t");
    let utf16_bytes = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [text.into_bytes(), utf16_bytes] {
        fs::write(&path, bytes).unwrap();
        assert_eq!(fixture.run_json(VERIFY_COMMAND, 0), expected_result);
    }

    for (text, expected_text) in [
        (r#"{"version": 3, "other": 0}"#, "version 3 is not supported"),
        (r#"{"version": 1, "other": 0}"#, "unknown field `other`"),
        (r#"{"version": 1, "purchases": [[1, "#, "EOF while parsing"),
    ] {
        fixture.write_file("proof.json", text);
        assert_rejection(&fixture, VERIFY_COMMAND, 1, expected_text);
    }
    File::create(&path).unwrap().set_len(DrawProof::MAX_FILE_BYTES + 1).unwrap();
    assert_rejection(&fixture, VERIFY_COMMAND, 1, "exceeds 536870912 bytes");
}

#[test]
fn names_the_status_of_a_draw_without_a_result() {
    let fixture = Fixture::new();
    let creation =
        "draw create raffle --ticket-price 2 --ticket-cap 2 --duration 1h --prize coins:1";
    fixture.run_command(creation, 0);
    let assert_status = |expected_text| {
        for command in ["tickets", "verify", "export"] {
            assert_rejection(&fixture, &format!("draw {command} 0"), 1, expected_text);
        }
    };
    assert_status("draw 0 is still open,");
    fixture.run_command("draw cancel 0", 0);
    assert_status("draw 0 is cancelled,");
    assert_rejection(&fixture, "draw buy 0", 6, "draw 0 is cancelled at height");
    assert_eq!(fixture.run_json("draw buy 0", 6)["failure"], "draw_not_open");
    assert_rejection(&fixture, "draw tickets 1", 8, "draw 1 does not exist");

    fixture.run_command(&format!("{creation} --fixed-date"), 0);
    fixture.run_command("draw buy 1 --tickets 2", 0);
    assert_rejection(&fixture, "draw buy 1", 6, "draw 1 is sold out at height");
    assert_eq!(fixture.run_json("draw buy 1", 6)["failure"], "sold_out");
}
