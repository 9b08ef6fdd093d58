//! Compares a stored chain with the answers that an earlier release gave for it.

use std::fs;
use std::process::Command;

use dervanta_devnet::testing::poll_until_some;
use serde_json::Value;

use crate::stored_devnet::{FIXTURE_DIRECTORY, StoredDevnet};

/// The fields that depend on the node's current state root.
const PROOF_FIELDS: [&str; 2] = ["state", "path"];

/// Performs [`compare_recorded_answers`] with the answers of the release of version 3.
pub async fn compare_answers(chain: &StoredDevnet, archive_name: &str, file_name: &str) {
    let archive_path = format!("{FIXTURE_DIRECTORY}/version-3/{archive_name}");
    let mut command = Command::new("tar");
    command.args(["-xf", &archive_path, file_name]).current_dir(chain.workspace.get_path(""));
    assert!(command.status().unwrap().success());
    let mut answers = read_answers(chain, file_name);
    return_deposits(&mut answers);
    answers.iter_mut().for_each(assign_item_versions);
    compare_recorded_answers(chain, answers).await;
}

pub fn read_answers(chain: &StoredDevnet, file_name: &str) -> Vec<Value> {
    let text = fs::read_to_string(chain.workspace.get_path(file_name)).unwrap();
    text.lines().map(|line| line.parse().unwrap()).collect()
}

/// Checks every recorded balance, item, draw, block, beacon, receipt and index row at both archives.
pub async fn compare_recorded_answers(chain: &StoredDevnet, answers: Vec<Value>) {
    let (client, mut differences) = (reqwest::Client::new(), Vec::new());
    for mut answer in answers {
        let (mut expected, path) = (answer["body"].take(), answer["path"].as_str().unwrap());
        expected.as_object_mut().unwrap().remove("height");
        for node in &chain.devnet.get_manifest().nodes[..2] {
            let actual: Value = poll_until_some(path, async || {
                let response = client.get(format!("{}{path}", node.api_url)).send().await.unwrap();
                let is_temporary = matches!(response.status().as_u16(), 429 | 503);
                response.json().await.ok().filter(|_| !is_temporary)
            })
            .await;
            find_differences(path, &expected, &actual, &mut differences);
        }
    }
    assert!(differences.is_empty(), "{differences:#?}");
}

/// Applies the only migration that changes a balance: an open draw's deposit returns to its creator.
fn return_deposits(answers: &mut [Value]) {
    fn find_body<'a>(answers: &'a mut [Value], path: &str) -> &'a mut Value {
        &mut answers.iter_mut().find(|answer| answer["path"] == path).unwrap()["body"]
    }
    let parse_amount = |amount: &Value| amount.as_str().unwrap().parse::<u64>().unwrap();
    let draws = find_body(answers, "/v1/draws")["entries"].as_array().unwrap().clone();
    for (index, draw) in draws.iter().enumerate().filter(|(_, draw)| draw["status"] == "open") {
        find_body(answers, "/v1/draws")["entries"][index]["deposit"] = "0".into();
        find_body(answers, &format!("/v1/draws/{}", draw["id"]))["deposit"] = "0".into();
        let balance =
            &mut find_body(answers, &format!("/v1/accounts/{}", draw["creator"]))["balance"];
        *balance = (parse_amount(balance) + parse_amount(&draw["deposit"])).to_string().into();
    }
}

/// Applies the migration that gives version 1 to each item of an account without a sequence number.
fn assign_item_versions(value: &mut Value) {
    if value["owner"]["account"].is_u64() && value["listing_sequence"] == 0 {
        value["listing_sequence"] = 1.into();
    }
    match value {
        Value::Object(fields) => fields.values_mut().for_each(assign_item_versions),
        Value::Array(elements) => elements.iter_mut().for_each(assign_item_versions),
        _ => {}
    }
}

/// `actual` may have further fields.
fn find_differences(path: &str, expected: &Value, actual: &Value, differences: &mut Vec<String>) {
    match (expected, actual) {
        (Value::Object(fields), Value::Object(_)) => {
            for (name, field) in
                fields.iter().filter(|(name, _)| !PROOF_FIELDS.contains(&name.as_str()))
            {
                // An item's stored sequence number is its first version.
                let (name, field) = match name.as_str() {
                    "listing_sequence" if fields.contains_key("owner") => {
                        ("version", &field.to_string().into())
                    }
                    name => (name, field),
                };
                find_differences(&format!("{path}.{name}"), field, &actual[name], differences);
            }
        }
        (Value::Array(elements), Value::Array(others)) if elements.len() == others.len() => {
            for (index, (element, other)) in elements.iter().zip(others).enumerate() {
                find_differences(&format!("{path}.{index}"), element, other, differences);
            }
        }
        _ if expected == actual => {}
        _ => differences.push(format!("{path} is {actual}; expected {expected}")),
    }
}
