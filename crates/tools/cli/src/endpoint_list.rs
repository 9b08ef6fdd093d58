//! The `endpoints` command.

use anyhow::{Result, ensure};
use dervanta_client::NodeClient;
use futures::StreamExt;
use serde_json::json;

use crate::options::GlobalOptions;

/// Number of nodes that are asked at once.
const CONCURRENCY: usize = 128;

/// Prints each endpoint, without its credentials, with the region that its node reports. A node
/// that does not answer keeps the region that the list has.
pub async fn print_endpoints(options: &GlobalOptions) -> Result<()> {
    let nodes = NodeClient::create_clients(&options.resolve_endpoints()?);
    let statuses = futures::stream::iter(&nodes).map(NodeClient::get_status).buffered(CONCURRENCY);
    let statuses: Vec<_> = statuses.collect().await;
    let mut urls = Vec::new();
    for (node, status) in nodes.iter().zip(&statuses) {
        let endpoint = node.get_endpoint();
        let region = match status {
            Ok(status) => status.access.region.map(|region| region.0),
            Err(error) => {
                eprintln!("warning: {endpoint} reports no region: {:?}", error.to_string());
                None
            }
        };
        urls.push(match region.or(node.get_region()) {
            Some(region) => format!("{endpoint}#region={region}"),
            None => endpoint.to_owned(),
        });
    }
    ensure!(statuses.iter().any(Result::is_ok), "no endpoint answered");
    if options.json {
        return options.print_result(&json!({ "endpoints": urls }));
    }
    println!("{}", urls.join(","));
    Ok(())
}
