//! An HTTP client that checks every exchange against the served OpenAPI document.

use std::collections::BTreeSet;

use dervanta_client::create_http_client_builder;
use dervanta_devnet::testing::poll_until_some;
use parking_lot::Mutex;
use reqwest::{Method, Response, Url};
use serde_json::{Value, json};

/// One method of one path.
pub struct Operation {
    pub method: Method,
    pub template: String,
    pub description: Value,
}

impl Operation {
    pub fn get_name(&self) -> String {
        format!("{} {}", self.method, self.template)
    }

    pub fn iter_parameters(&self) -> impl Iterator<Item = &Value> {
        self.description["parameters"].as_array().into_iter().flatten()
    }

    /// Returns the error codes that the document lists for `status`.
    pub fn list_error_codes(&self, status: u16) -> Vec<&str> {
        let content = &self.description["responses"][status.to_string()]["content"];
        let codes =
            &content["application/json"]["schema"]["allOf"][1]["properties"]["code"]["enum"];
        codes.as_array().into_iter().flatten().filter_map(Value::as_str).collect()
    }

    fn matches_path(&self, path: &str) -> bool {
        let (patterns, segments) = (self.template.split('/'), path.split('/'));
        patterns.clone().count() == segments.clone().count()
            && patterns.zip(segments).all(|(left, right)| left.starts_with('{') || left == right)
    }
}

pub struct CheckedClient {
    pub operations: Vec<Operation>,
    client: reqwest::Client,
    components: Value,
    /// The name of each operation that was called, with each status that it returned.
    observed_statuses: Mutex<BTreeSet<(String, u16)>>,
}

impl CheckedClient {
    pub async fn connect(endpoint: &str) -> Self {
        let client = create_http_client_builder().build().unwrap();
        let response = client.get(format!("{endpoint}/v1/openapi.json")).send().await.unwrap();
        let mut document: Value = response.json().await.unwrap();
        assert_eq!(document["openapi"], "3.1.0");
        check_references(&document, &document);
        close_nested_schemas(&mut document);
        let mut operations = Vec::new();
        for (template, methods) in document["paths"].as_object().unwrap() {
            for (method, description) in methods.as_object().unwrap() {
                assert!(description["summary"].is_string(), "{method} {template} has no summary");
                let method = method.to_uppercase().parse().unwrap();
                let (template, description) = (template.clone(), description.clone());
                operations.push(Operation { method, template, description });
            }
        }
        let components = document["components"].take();
        Self { operations, client, components, observed_statuses: Mutex::default() }
    }

    /// Returns the violations of `schema` by `value`. An undocumented field is one.
    pub fn list_violations(&self, schema: &Value, value: &Value) -> Vec<String> {
        let mut root = json!({ "allOf": [schema], "components": self.components });
        if schema["type"] != "object" {
            root["unevaluatedProperties"] = json!(false);
        }
        let validator = jsonschema::draft202012::new(&root).unwrap();
        validator
            .iter_errors(value)
            .map(|error| format!("{}: {error}", error.instance_path()))
            .collect()
    }

    /// Sends a `POST` if there is a `body`, and checks the response's status and headers. Returns
    /// the response with the schema of its body.
    pub async fn send_request(&self, url: &str, body: Option<&Value>) -> (Response, Value) {
        let url = Url::parse(url).unwrap();
        let method = if body.is_some() { Method::POST } else { Method::GET };
        let operation = (self.operations.iter())
            .find(|operation| operation.method == method && operation.matches_path(url.path()))
            .unwrap_or_else(|| panic!("{method} {url} is not documented"));
        for (name, _) in url.query_pairs() {
            let is_documented = operation.iter_parameters().any(|entry| entry["name"] == *name);
            assert!(is_documented, "parameter {name} of {url} is not documented");
        }
        let mut request = self.client.request(method, url.clone());
        if let Some(body) = body {
            request = request.json(body);
        }
        let response = request.send().await.unwrap();
        let status = response.status().as_u16();
        if let Some(body) = body.filter(|_| status == 200) {
            let content = &operation.description["requestBody"]["content"]["application/json"];
            assert_eq!(self.list_violations(&content["schema"], body), [""; 0], "{url}");
        }
        let description = &operation.description["responses"][status.to_string()];
        assert!(
            description["description"].is_string(),
            "status {status} of {url} is not documented"
        );
        assert_eq!(
            response.headers().contains_key("retry-after"),
            description["headers"]["Retry-After"].is_object(),
            "{url}"
        );
        let content_type = response.headers()["content-type"].to_str().unwrap();
        let content = &description["content"][content_type];
        assert!(content.is_object(), "content type {content_type} of {url} is not documented");
        self.observed_statuses.lock().insert((operation.get_name(), status));
        (response, content["schema"].clone())
    }

    /// Also checks a JSON body. Returns the status, and that body or `null`.
    pub async fn fetch_json(&self, url: &str, body: Option<&Value>) -> (u16, Value) {
        let (response, schema) = self.send_request(url, body).await;
        let status = response.status().as_u16();
        if response.headers()["content-type"] != "application/json" {
            return (status, Value::Null);
        }
        let value = response.json().await.unwrap();
        assert_eq!(self.list_violations(&schema, &value), [""; 0], "{url} returned {value}");
        (status, value)
    }

    /// Also checks that the status is `expected_status`.
    pub async fn expect_status(
        &self,
        url: &str,
        body: Option<&Value>,
        expected_status: u16,
    ) -> Value {
        // An index follows the chain asynchronously, so its lag is no final answer.
        let (status, value) = poll_until_some(url, async || {
            let (status, value) = self.fetch_json(url, body).await;
            let is_lagging = expected_status != 503 && value["code"] == "height_not_reached";
            (!is_lagging).then_some((status, value))
        })
        .await;
        assert_eq!(status, expected_status, "{url} returned {value}");
        value
    }

    /// Returns each documented status that no response has had, with its operation.
    pub fn list_unobserved_statuses(&self) -> Vec<(&Operation, u16)> {
        let observed_statuses = self.observed_statuses.lock();
        (self.operations.iter())
            .flat_map(|operation| {
                let statuses = operation.description["responses"].as_object().unwrap().keys();
                statuses.map(move |status| (operation, status.parse().unwrap()))
            })
            .filter(|(operation, status)| {
                !observed_statuses.contains(&(operation.get_name(), *status))
            })
            .collect()
    }
}

fn check_references(document: &Value, value: &Value) {
    if let Some(reference) = value["$ref"].as_str() {
        assert!(document.pointer(&reference[1..]).is_some(), "{reference} has no target");
    }
    match value {
        Value::Object(object) => {
            object.values().for_each(|child| check_references(document, child))
        }
        Value::Array(items) => items.iter().for_each(|item| check_references(document, item)),
        _ => {}
    }
}

/// The document lets a later release add fields; the test does not. `unevaluatedProperties` sees
/// through `$ref` and `allOf`, so it belongs on each property and list item, not on each part.
fn close_nested_schemas(value: &mut Value) {
    match value {
        Value::Object(object) => {
            for (key, child) in object {
                close_nested_schemas(child);
                let schemas = match (key.as_str(), child) {
                    ("properties", Value::Object(properties)) => properties.values_mut().collect(),
                    ("prefixItems", Value::Array(items)) => items.iter_mut().collect(),
                    ("items", item @ Value::Object(_)) => vec![item],
                    _ => Vec::new(),
                };
                for schema in schemas {
                    schema["unevaluatedProperties"] = json!(false);
                }
            }
        }
        Value::Array(items) => items.iter_mut().for_each(close_nested_schemas),
        _ => {}
    }
}
