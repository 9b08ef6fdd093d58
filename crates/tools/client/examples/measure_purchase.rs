//! Buys one ticket as a new player, and prints the Unix time in milliseconds at which each stage
//! ended. `scripts/measure-clients.mjs` runs it.
//!
//! Usage: `measure_purchase CHAIN_ID ENDPOINTS CHECKPOINT_URL WALLET_FILE DRAW`

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;

use dervanta_client::{Client, ClientConfig, Exchange, SendOptions, SendOutcome, Wallet};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Operation, Outcome};
use parking_lot::Mutex;

static END_TIMES_MS: Mutex<BTreeMap<&str, u64>> = Mutex::new(BTreeMap::new());

fn record_stage(stage: &'static str) {
    END_TIMES_MS.lock().entry(stage).or_insert_with(get_unix_time_ms);
}

fn record_exchange(exchange: &Exchange) {
    match exchange.path.as_str() {
        _ if exchange.status.is_err() => {}
        path if path.starts_with("/v1/genesis") => record_stage("genesis"),
        "/v1/transactions" => record_stage("submission"),
        "/v1/receipts" => _ = END_TIMES_MS.lock().insert("wait", get_unix_time_ms()),
        _ => {}
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    record_stage("start");
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [chain_id, endpoints, checkpoint_url, wallet_path, draw] = &arguments[..] else {
        return Err("expected CHAIN_ID ENDPOINTS CHECKPOINT_URL WALLET_FILE DRAW".into());
    };
    let config = ClientConfig {
        checkpoint_urls: vec![checkpoint_url.clone()],
        checkpoint_directory: None,
        observer: Some(Arc::new(record_exchange)),
        ..ClientConfig::new(endpoints.split(',').map(Into::into).collect(), chain_id.parse()?)
    };
    let options = SendOptions { timeout: config.send_timeout, first_endpoint_index: None };
    let client = Client::connect(config).await?;
    record_stage("checkpoint");
    client.get_quote().await?;
    record_stage("quote");
    let signer = Wallet::load(wallet_path.as_ref())?.create_signer()?;
    let operation = Operation::BuyTickets { draw: draw.parse()?, ticket_count: 1 };
    let transaction = client.sign_operation(&signer, operation).await?;
    record_stage("signing");
    match client.send_transaction(&transaction, options).await {
        SendOutcome::Final { outcome: Outcome::Applied(_), .. } => record_stage("receipt"),
        outcome => return Err(format!("expected an applied purchase, found {outcome:?}").into()),
    }
    println!("{}", serde_json::to_string(&*END_TIMES_MS.lock())?);
    Ok(())
}
