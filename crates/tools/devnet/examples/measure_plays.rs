//! Measures the time from the scheduled send of a play to its verified result, under open-loop load.
//!
//! Usage: `measure_plays DEVNET_JSON PLAYS_PER_SECOND SECONDS`

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use dervanta_client::{
    Client, PlayStage, SendOptions, SendOutcome, create_play_request, list_plays,
};
use dervanta_devnet::DevnetManifest;
use dervanta_types::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Each has its own connections, of which it keeps a limited number open.
const CLIENT_COUNT: usize = 16;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, path, rate, seconds] = &Vec::from_iter(std::env::args())[..] else {
        bail!("expected the arguments DEVNET_JSON PLAYS_PER_SECOND SECONDS");
    };
    let (manifest, rate, seconds) =
        (DevnetManifest::read(path.as_ref())?, rate.parse::<u32>()?, seconds.parse::<u32>()?);
    let client = Client::connect(manifest.create_client_config()).await?;
    let prize = TablePrize::Amount { asset: AssetId::COIN, amount: Amount(1) };
    let outcomes = [(200_000, prize), (1_800_000, TablePrize::Nothing)]
        .map(|(weight, prize)| TableOutcome { weight, prize })
        .into();
    let terms = TableTerms {
        name: "cards".into(),
        kind: TableKind::Series,
        asset: AssetId::COIN,
        price: Amount(1),
        outcomes,
    };
    let creator = manifest.create_signer(AccountId(0));
    let outcome = client
        .execute_operation(&creator, MarketOperation::CreateTable(terms).into())
        .await?
        .outcome;
    let SendOutcome::Final { outcome: Outcome::Applied(Created::Table(id)), .. } = outcome else {
        bail!("the creation of the table has outcome {outcome:?}");
    };
    let table = client.get_prize_table(id).await?.value;
    let clients =
        (0..CLIENT_COUNT).map(|_| client.clone().with_endpoints(manifest.list_api_urls()));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let accounts = (0..manifest.account_count.min(rate * seconds)).map(AccountId);
    let signers = Vec::from_iter(accounts.map(|account| Arc::new(manifest.create_signer(account))));
    let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
    for (number, (client, signer)) in
        (0..rate * seconds).zip(clients.into_iter().cycle().zip(signers.into_iter().cycle()))
    {
        let send_time = start_time + Duration::from_secs(1) * number / rate;
        sleep_until(send_time).await;
        let request = PlayRequest {
            min_stock: None,
            ..create_play_request(id, &table, 1, signer.get_account())
        };
        tasks.spawn(async move {
            let transaction =
                client.sign_operation(&signer, MarketOperation::Play(request).into()).await.ok()?;
            let options = SendOptions { timeout: TIMEOUT, first_endpoint_index: None };
            let play =
                *list_plays(&client.send_transaction(&transaction, options).await).first()?;
            let receipt_time = send_time.elapsed();
            client.wait_for_play(play, PlayStage::Decided, TIMEOUT).await.ok()?;
            Some([receipt_time, send_time.elapsed()])
        });
    }
    let results = tasks.join_all().await;
    println!(
        "{} of {} plays have a verified result",
        results.iter().flatten().count(),
        results.len()
    );
    for (index, name) in ["receipt", "result"].into_iter().enumerate() {
        let mut times = Vec::from_iter(
            results.iter().map(|times| times.map_or(Duration::MAX, |times| times[index])),
        );
        times.sort_unstable();
        let [median, tail, maximum] =
            [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{name}: p50 {median:.3?}, p99 {tail:.3?}, max {maximum:.3?}");
    }
    Ok(())
}
