//! Accounts that send as many large transactions as a plan allows, outside the measured load.

use std::sync::Arc;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_devnet::derive_account_seed;
use dervanta_load::{Session, Shard, create_flood_operation};
use dervanta_types::api::{SubmitRequest, TransactionStatus};
use dervanta_types::*;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::interval;

use super::FloodCounts;
use super::recorder::LoadRecorder;
use crate::timeline::{Timeline, convert_to_offset_ms};
use crate::{Flood, Plan};

const BATCH_LENGTH: u32 = 10;
/// With this many unanswered requests, the nodes take no more, and a batch is omitted.
const MAX_PENDING_REQUEST_COUNT: usize = 256;

/// Sends the share of `shard` of each phase's flood.
pub(super) async fn send_floods(
    recorder: Arc<LoadRecorder>,
    plan: Plan,
    shard: Shard,
    timeline: Timeline,
) {
    for (phase_index, range) in plan.list_phase_ranges().into_iter().enumerate() {
        let Some(flood) = plan.phases[phase_index].flood else { continue };
        let flood = Flood { rate: shard.compute_share(flood.rate), ..flood };
        timeline.sleep_until(convert_to_offset_ms(range.start)).await;
        tokio::select! {
            biased;
            () = timeline.sleep_until(convert_to_offset_ms(range.end)) => {}
            () = send_batches(&recorder, flood, phase_index), if flood.rate > 0 => {}
        }
    }
}

/// Submits each batch once to a random node, until it is dropped.
async fn send_batches(recorder: &Arc<LoadRecorder>, flood: Flood, phase_index: usize) {
    let nodes = NodeClient::create_clients(&recorder.session.manifest.list_api_urls());
    let mut timer = interval(Duration::from_secs(BATCH_LENGTH.into()) / flood.rate);
    let mut requests = JoinSet::new();
    loop {
        timer.tick().await;
        while requests.try_join_next().is_some() {}
        if requests.len() == MAX_PENDING_REQUEST_COUNT {
            continue;
        }
        let node = nodes.choose(&mut rand::rng()).expect("a session has nodes").clone();
        let recorder = recorder.clone();
        requests.spawn(async move {
            let request = sign_batch(&recorder.session, flood.account_count);
            let results = node
                .submit_transactions(&request)
                .await
                .into_iter()
                .flat_map(|response| response.results);
            let accepted =
                results.filter(|result| result.status != TransactionStatus::Refused).count();
            let counts = FloodCounts { submitted: BATCH_LENGTH.into(), accepted: accepted as u64 };
            recorder.add_flood_counts(phase_index, counts);
        });
    }
}

/// The sender is one of the last `account_count` genesis accounts, which the load uses least.
fn sign_batch(session: &Session, account_count: u32) -> SubmitRequest {
    let manifest = &session.manifest;
    let first_account = manifest.account_count.saturating_sub(account_count);
    let sender = AccountId(rand::random_range(first_account..manifest.account_count));
    let key = SigningKey::from_seed(&derive_account_seed(&manifest.account_seed, sender));
    let quote = session.get_quote();
    let transactions = (0..BATCH_LENGTH).map(|_| {
        let body = quote.create_body(sender, quote.get_default_expiry(), create_flood_operation());
        (&body.sign(&manifest.chain_id, &key)).into()
    });
    SubmitRequest { transactions: transactions.collect() }
}
