//! A measurement of the client's CPU cost; see `docs/benchmarks.md`.

use std::time::{Duration, Instant};

use dervanta_client::{Client, ClientConfig, SendOptions};
use dervanta_types::Height;
use rustix::time::{ClockId, clock_gettime};

use crate::mock::*;
use crate::send::{TRANSFER, is_applied};

const RATE: usize = 12_000;
const BATCH_LENGTH: usize = 30;
const LOAD_SECONDS: usize = 20;
const ENDPOINT_COUNT: usize = 600;

/// The client has one thread to itself. The mock nodes and the signing use others.
#[test]
#[ignore = "a 30-second measurement that needs about 10,000 file descriptors"]
fn measure_send_throughput() {
    let chain = start_chain(5000);
    let (chain_id, signer) = (chain.lock().chain_id, create_signer(1));
    let transactions: Vec<_> = (0..RATE * LOAD_SECONDS)
        .map(|_| signer.sign_operation(&chain_id, Height(50), TRANSFER))
        .collect();
    let node_runtime = tokio::runtime::Runtime::new().unwrap();
    let config = node_runtime.block_on(create_config(&chain, &[Fault::Honest; ENDPOINT_COUNT]));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = Client::connect(ClientConfig { checkpoint_directory: None, ..ClientConfig::new(config.endpoints, chain_id) }).await.unwrap();
        let options = SendOptions { timeout: Duration::from_secs(60), first_endpoint_index: None };
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / (RATE / BATCH_LENGTH) as u32);
        let mut tasks = tokio::task::JoinSet::new();
        let (start_time, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
        for batch in transactions.chunks(BATCH_LENGTH) {
            let scheduled_time = ticks.tick().await;
            let (client, batch) = (client.clone(), batch.to_vec());
            tasks.spawn(async move {
                let on_outcome = |_, outcome| assert!(is_applied(&outcome), "{outcome:?}");
                client.send_transactions(&batch, options, on_outcome).await;
                scheduled_time.elapsed()
            });
        }
        let mut latencies = tasks.join_all().await;
        latencies.sort();
        println!(
            "{} transactions in {:.1?}; client CPU {:.2?}; latency p50 {:.1?}, max {:.1?}; {} pairings",
            transactions.len(),
            start_time.elapsed(),
            read_thread_cpu_time() - start_cpu_time,
            latencies[latencies.len() / 2],
            latencies[latencies.len() - 1],
            client.get_verifier().get_signature_check_count(),
        );
    });
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
