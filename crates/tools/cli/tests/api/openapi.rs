//! Calls every documented operation on a devnet, and provokes every documented status.

use dervanta_api::ApiLimits;
use dervanta_client::Wallet;
use dervanta_types::api::EncodedTransaction;
use dervanta_types::*;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::events::{parse_events, read_events_until};
use crate::scenario::*;

/// Their 410 takes 8 MiB of newer draws or an evidence period, so the chain's tests compare it
/// with the document.
const LATE_PRUNING_TEMPLATES: [&str; 3] =
    ["/v1/draws/{index}", "/v1/draws/{index}/winners", "/v1/key-path"];
/// Their 503 needs a damaged store or unverified blocks, as in the chain's tests.
const STORED_DATA_TEMPLATES: [&str; 7] = [
    "/v1/beacons/{height}",
    "/v1/blocks/{height}",
    "/v1/blocks/{height}/body",
    "/v1/events",
    "/v1/history/blocks/{height}",
    "/v1/receipts",
    "/v1/receipts/{id}",
];

#[tokio::test(flavor = "multi_thread")]
async fn every_operation_and_status_matches_the_document() {
    let mut scenario = Scenario::start().await;
    scenario.execute_operations().await;
    scenario.execute_market_operations().await;
    scenario.check_successes().await;
    scenario.check_receipts().await;
    scenario.check_events().await;
    scenario.check_strictness().await;
    scenario.check_group_replacement().await;
    scenario.check_invalid_requests().await;
    scenario.check_limits().await;
    scenario.check_unserved_requests().await;
    scenario.check_overload().await;
    scenario.check_unsynced_node().await;
    scenario.check_pruning().await;
    scenario.check_pause().await;

    let missing_statuses: Vec<_> = (scenario.client.list_unobserved_statuses().into_iter())
        .filter(|(operation, status)| {
            *status != 503 || !STORED_DATA_TEMPLATES.contains(&&*operation.template)
        })
        .map(|(operation, status)| (operation.get_name(), status))
        .collect();
    let late_statuses = LATE_PRUNING_TEMPLATES.map(|template| (format!("GET {template}"), 410));
    assert_eq!(missing_statuses, late_statuses);
}

impl Scenario {
    async fn check_successes(&self) {
        // A DKG exists only for some heights.
        for operation in
            self.client.operations.iter().filter(|entry| entry.template != "/v1/dkgs/{id}")
        {
            self.call_operation(self.get_endpoint(ARCHIVE_NODE), operation, "", 200).await;
        }
        let key = Wallet::from_seed([1; 32], None).get_public_key();
        for path in [
            "/v1/blocks/0",
            "/v1/blocks/3",
            "/v1/beacons/2",
            "/v1/accounts/0?proof=true&min_height=1",
            "/v1/items/9?proof=true&allow_stale=true",
            "/v1/draws/0?proof=true",
            "/v1/draws/1",
            "/v1/draws/2/tickets?cursor=1",
            "/v1/draws?status=open",
            "/v1/collections/0?proof=true",
            "/v1/items/8/trades",
            "/v1/assets/1?proof=true",
            "/v1/assets/2?proof=true",
            "/v1/accounts/1/holdings/1?proof=true",
            "/v1/accounts/0/grant-status?proof=true",
            "/v1/accounts/0/statement?asset=1",
            "/v1/groups?stage=active",
            &format!("/v1/accounts?public_key={key}"),
        ] {
            self.get_json(ARCHIVE_NODE, path, 200).await;
        }
    }

    /// Covers a receipt proof, an expiry proof and an unknown transaction.
    async fn check_receipts(&self) {
        let unknown_id = TransactionId([0; 32]);
        let queries = json!([
            { "id": self.get_transaction_id(), "expiry": self.transaction.body.expiry },
            { "id": unknown_id, "expiry": 1 },
            { "id": unknown_id, "expiry": null },
        ]);
        let body = json!({ "queries": queries, "wait_ms": 30_000 });
        let response = self.post_json("/v1/receipts", body, 200).await;
        let statuses = [0, 1, 2].map(|index| &response["results"][index]["status"]);
        assert_eq!(statuses, ["applied", "expired", "unknown"]);

        let path = format!("/v1/receipts/{unknown_id}?root_height=999999");
        self.get_json(ARCHIVE_NODE, &path, 404).await;

        // The first TCP window holds 10 packets.
        let url = format!("{}/v1/receipts", self.get_endpoint(ARCHIVE_NODE));
        let body = json!({ "queries": vec![&queries[0]; 30] });
        let http_client = dervanta_client::create_http_client_builder().no_gzip().build().unwrap();
        for (encoding, fits_first_window) in [("identity", false), ("gzip", true)] {
            let request = http_client.post(&url).header("accept-encoding", encoding).json(&body);
            let bytes = request.send().await.unwrap().bytes().await.unwrap();
            assert_eq!(bytes.len() < 14_000, fits_first_window, "{encoding}");
        }
    }

    async fn check_events(&self) {
        self.check_stream("after=0").await;
        self.check_stream("after=0&account=0").await;
    }

    async fn check_stream(&self, query: &str) {
        let url = format!("{}/v1/events?{query}", self.get_endpoint(ARCHIVE_NODE));
        let (response, _) = self.client.send_request(&url, None).await;
        let (mut stream, mut events) = (parse_events(response), Vec::new());
        read_events_until(&mut stream, &mut events, |event| event.data.contains("cancelled")).await;
        let mut operations = self.client.operations.iter();
        let operation = operations.find(|operation| operation.template == "/v1/events").unwrap();
        for event in events {
            let schema = &operation.description["x-events"][&event.event];
            let data = serde_json::from_str(&event.data).unwrap();
            assert_eq!(self.client.list_violations(schema, &data), [""; 0], "{event:?}");
        }
    }

    /// The other checks prove nothing unless a wrong response fails them.
    async fn check_strictness(&self) {
        let schema = json!({ "$ref": "#/components/schemas/RecordResponse_Item" });
        let item = self.get_json(ARCHIVE_NODE, "/v1/items/0?proof=true", 200).await;
        for (pointer, field, value) in [
            ("", "extra", Some(json!(1))),
            ("/owner", "extra", Some(json!(1))),
            ("/proof/record/leaf/0", "extra", Some(json!(1))),
            ("/proof/state/certificate", "signature", Some(json!("00"))),
            ("", "price", Some(json!(5))),
            ("", "price", None),
            ("", "proof", Some(Value::Null)),
            ("", "issuer", Some(json!(1_u64 << 32))),
        ] {
            let mut item = item.clone();
            let object = item.pointer_mut(pointer).unwrap().as_object_mut().unwrap();
            object.remove(field);
            object.extend(value.map(|value| (field.into(), value)));
            assert_ne!(self.client.list_violations(&schema, &item), [""; 0], "{pointer}/{field}");
        }
    }

    async fn check_group_replacement(&self) {
        let polling = async {
            loop {
                let has_entry = |page: &Value| page["entries"][0].is_object();
                let page = self.wait_for_json(ARCHIVE_NODE, "/v1/dkgs", has_entry).await;
                let id = &page["entries"][0]["group_id"];
                let url = format!("{}/v1/dkgs/{id}", self.get_endpoint(ARCHIVE_NODE));
                if self.client.fetch_json(&url, None).await.0 == 200 {
                    return;
                }
            }
        };
        tokio::time::timeout(WAIT_TIMEOUT, polling).await.expect("no DKG was in progress");
        let has_retired_group = |page: &Value| page.to_string().contains("retired");
        self.wait_for_json(ARCHIVE_NODE, "/v1/groups", has_retired_group).await;
        let page = self.get_json(ARCHIVE_NODE, "/v1/groups?stage=active", 200).await;
        assert!(page["entries"][0]["stage"] == "active" && !has_retired_group(&page), "{page}");
        let has_step = |path: &Value| path["steps"][0].is_object();
        self.wait_for_json(ARCHIVE_NODE, "/v1/key-path?from=0&group=12", has_step).await;
        for (query, status) in [("from=0&group=999999", 404), ("from=999999&group=0", 503)] {
            self.get_json(ARCHIVE_NODE, &format!("/v1/key-path?{query}"), status).await;
        }
    }

    /// Every documented parameter is parsed, and every path parameter can name an absent record.
    async fn check_invalid_requests(&self) {
        let endpoint = self.get_endpoint(ARCHIVE_NODE);
        for operation in &self.client.operations {
            for parameter in operation.iter_parameters() {
                let name = parameter["name"].as_str().unwrap();
                let fill_template = |value: &str| {
                    let path = operation.template.replace(&format!("{{{name}}}"), value);
                    ["{height}", "{index}", "{asset}"]
                        .iter()
                        .fold(path, |path, other| path.replace(other, "1"))
                };
                if parameter["in"] == "path" {
                    self.get_json(ARCHIVE_NODE, &fill_template("x"), 400).await;
                    let is_hash = parameter["schema"].to_string().contains("TransactionId");
                    let absent_id = if is_hash { "00".repeat(32) } else { "999999".into() };
                    let url = format!("{endpoint}{}", fill_template(&absent_id));
                    self.client.fetch_json(&url, None).await;
                } else if parameter["in"] == "query" {
                    self.call_operation(endpoint, operation, &format!("{name}=x"), 400).await;
                }
            }
        }
        self.get_json(ARCHIVE_NODE, "/v1/accounts/0/history?cursor=0", 400).await;
        self.get_json(ARCHIVE_NODE, "/v1/draws/2/winners", 404).await;
        self.get_json(ARCHIVE_NODE, "/v1/draws/2/ticket-proof?account=0", 404).await;
        self.get_json(ARCHIVE_NODE, "/v1/listings?collection=1", 404).await;
        for (accounts, status) in [
            (vec![], 400),
            (vec![0; 1000], 200),
            (vec![0; 1001], 400),
            (vec![999_999], 404),
            (vec![0; 1 << 20], 413),
        ] {
            self.post_json("/v1/balances", json!({ "height": 1, "accounts": accounts }), status)
                .await;
        }
        self.post_json("/v1/transactions", json!({ "transaction": "00" }), 400).await;
    }

    /// The documented bounds are those that the node enforces.
    async fn check_limits(&self) {
        let endpoint = self.get_endpoint(ARCHIVE_NODE);
        for operation in &self.client.operations {
            for parameter in operation.iter_parameters().filter(|entry| entry["name"] == "limit") {
                let [minimum, maximum] =
                    ["minimum", "maximum"].map(|key| parameter["schema"][key].as_u64().unwrap());
                for (limit, status) in
                    [(minimum - 1, 400), (minimum, 200), (maximum, 200), (maximum + 1, 400)]
                {
                    self.call_operation(endpoint, operation, &format!("limit={limit}"), status)
                        .await;
                }
            }
        }
        let query = json!({ "id": self.get_transaction_id() });
        let encoding = json!(EncodedTransaction::from(&self.transaction));
        for (path, field, entry, schema_name) in [
            ("/v1/receipts", "queries", query, "ReceiptsRequest"),
            ("/v1/transactions", "transactions", encoding, "SubmitBody"),
        ] {
            let schema = json!({ "$ref": format!("#/components/schemas/{schema_name}") });
            for (count, status) in [(0, 400), (1000, 200), (1001, 400)] {
                let body = json!({ field: vec![&entry; count] });
                assert_eq!(self.client.list_violations(&schema, &body).is_empty(), status == 200);
                self.post_json(path, body, status).await;
            }
            // With its quotes, the string exceeds the limit by one byte.
            self.post_json(path, json!("0".repeat(ApiLimits::default().max_body_bytes - 1)), 413)
                .await;
        }
    }

    async fn check_unserved_requests(&self) {
        for operation in self.iter_operations(501) {
            let query = if operation.template == "/v1/events" { "account=0" } else { "" };
            self.call_operation(self.get_endpoint(UNINDEXED_NODE), operation, query, 501).await;
        }
        let waiting_operations = (self.iter_operations(503))
            .filter(|operation| operation.list_error_codes(503).contains(&"height_not_reached"))
            .filter(|operation| operation.template != "/v1/key-path");
        let endpoint = self.get_endpoint(ARCHIVE_NODE);
        join_all(
            waiting_operations.map(|operation| {
                self.call_operation(endpoint, operation, "min_height=999999", 503)
            }),
        )
        .await;
    }

    async fn check_overload(&self) {
        let limits = ApiLimits { max_request_count: 0, ..ApiLimits::default() };
        let (endpoint, _directory) = self.serve_genesis(limits).await;
        for operation in self.iter_operations(429) {
            self.call_operation(&endpoint, operation, "", 429).await;
        }
    }

    /// At genesis, a node cannot tell whether an unknown sender exists by now.
    async fn check_unsynced_node(&self) {
        let (endpoint, _directory) = self.serve_genesis(ApiLimits::default()).await;
        let mut transaction = self.transaction.clone();
        transaction.body.sender = AccountId(999_999);
        let body = json!({ "transaction": EncodedTransaction::from(&transaction) });
        for (path, body) in [
            ("/v1/transactions", Some(&body)),
            ("/ready", None),
            ("/v1/state", None),
            ("/v1/plays/1/0", None),
            ("/v1/history/draws/0", None),
            ("/v1/draws/0/ticket-proof?account=0", None),
        ] {
            self.client.expect_status(&format!("{endpoint}{path}"), body, 503).await;
        }
    }

    /// An index that starts after pruning lacks the early history too.
    async fn check_pruning(&mut self) {
        let winners = self.get_json(ARCHIVE_NODE, "/v1/draws/0/winners", 200).await;
        // A node prunes its results after its blocks, which `oldest_height` reports. Only a second
        // increase shows that the kill cannot interrupt the removal of the ticket list.
        let mut pruned_height = winners["beacon_height"].as_u64();
        for _ in 0..2 {
            let has_pruned = |status: &Value| status["oldest_height"].as_u64() > pruned_height;
            let status = self.wait_for_json(PRUNING_NODE, "/v1/status", has_pruned).await;
            pruned_height = status["oldest_height"].as_u64();
        }
        let devnet = &mut self.network.devnet;
        devnet.kill_node(PRUNING_NODE);
        devnet.edit_node_command(PRUNING_NODE, |command| command.push("--index".into()));
        devnet.restart_node(PRUNING_NODE).unwrap();
        devnet.wait_until_ready([PRUNING_NODE], WAIT_TIMEOUT).await.unwrap();
        self.wait_for_json(PRUNING_NODE, "/v1/accounts/0/history?from_height=99999", |_| true)
            .await;
        for operation in self.iter_operations(410) {
            let query = match operation.template.as_str() {
                path if LATE_PRUNING_TEMPLATES.contains(&path) => continue,
                "/v1/events" => "after=0".into(),
                "/v1/transactions/{id}" => format!("expiry={}", self.transaction.body.expiry),
                _ => String::new(),
            };
            self.call_operation(self.get_endpoint(PRUNING_NODE), operation, &query, 410).await;
        }
    }

    async fn check_pause(&mut self) {
        self.network.devnet.kill_node(PRUNING_NODE);
        self.network.devnet.kill_node(UNINDEXED_NODE);
        let has_tally = |diagnosis: &Value| diagnosis["shortfalls"][0]["tally"].is_object();
        self.wait_for_json(ARCHIVE_NODE, "/v1/diagnosis", has_tally).await;
        let has_proposer = |roles: &Value| roles["proposers"][0].is_u64();
        self.wait_for_json(ARCHIVE_NODE, "/v1/roles", has_proposer).await;
    }
}
