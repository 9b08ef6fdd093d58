//! Measures the delivery of live events to many subscribers of one node.
//!
//! Usage: `measure_events API_URL SUBSCRIBER_COUNT HEIGHT_COUNT`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::{NodeClient, create_http_client_builder};
use futures::future::try_join_all;
use reqwest::RequestBuilder;

/// Heights that pass while the subscribers connect.
const WARM_UP_HEIGHT_COUNT: u64 = 3;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [_, url, subscriber_count, height_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: measure_events API_URL SUBSCRIBER_COUNT HEIGHT_COUNT");
    };
    let (subscriber_count, height_count): (usize, usize) =
        (subscriber_count.parse()?, height_count.parse()?);
    ensure!(subscriber_count > 0 && height_count > 0, "both counts must be at least 1");
    let after = NodeClient::new(url).get_status().await?.height.0 + WARM_UP_HEIGHT_COUNT;
    let client = create_http_client_builder().build()?;
    let tasks = (0..subscriber_count).map(|_| {
        let request = client.get(format!("{url}/v1/events?after={after}"));
        tokio::spawn(record_arrivals(request, after + 1, height_count))
    });
    let arrivals = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?;

    let mut spreads: Vec<Duration> = (0..height_count)
        .filter_map(|index| {
            let times = arrivals.iter().map(|times| times[index]);
            Some(times.clone().max()? - times.min()?)
        })
        .collect();
    spreads.sort();
    println!(
        "{subscriber_count} subscribers received {height_count} consecutive blocks each; from the \
         first to the last subscriber: median {:.1?}, maximum {:.1?}",
        spreads[height_count / 2],
        spreads[height_count - 1]
    );
    Ok(())
}

/// Returns the arrival time of each block event, and fails at a gap or a duplicate.
async fn record_arrivals(
    request: RequestBuilder,
    first_height: u64,
    height_count: usize,
) -> Result<Vec<Instant>> {
    let mut response = request.send().await?.error_for_status()?;
    let (mut text, mut arrivals) = (String::new(), Vec::new());
    while arrivals.len() < height_count {
        text += str::from_utf8(&response.chunk().await?.context("the stream ended")?)?;
        while let Some(length) = text.find("\n\n") {
            if let Some((id_line, _)) = text[..length].split_once("\nevent: block") {
                let expected_line = format!("id: {}-1", first_height + arrivals.len() as u64);
                ensure!(id_line == expected_line, "received {id_line}; expected {expected_line}");
                arrivals.push(Instant::now());
            }
            text.drain(..length + 2);
        }
    }
    Ok(arrivals)
}
