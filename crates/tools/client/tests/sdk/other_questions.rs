//! Genuine answers to another request, or of another chain, which no verified read accepts.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};

use dervanta_client::*;
use dervanta_ledger_fixture::fixture::build_draw;
use dervanta_ledger_fixture::market::*;
use dervanta_types::*;

use crate::mock::*;

/// Enough records of each kind that the first and the last are in different leaves.
const RECORD_COUNT: u64 = 17;

/// Returns a chain with [`RECORD_COUNT`] records of each kind. Its ID depends on `round_interval_ms`.
fn create_market(round_interval_ms: u64) -> SharedChain {
    const EXPIRY_HEIGHT: u64 = 1 << 35;

    let (shared_chain, signer) = (create_chain(round_interval_ms), create_signer(1));
    let mut chain = shared_chain.lock();
    for index in 0..RECORD_COUNT {
        for operation in [
            Operation::MintItem { name: String::new() },
            build_royalty_collection(9, 0),
            build_asset(None),
            build_asset_mint(1, 5, index as u32),
            build_draw(1, 9, EXPIRY_HEIGHT, &[Prize::Coins(Amount(1))]),
            build_table(TableKind::Series, (0, 1), &[(9, build_amount_prize(0, 1))]),
            build_offer((OfferTarget::Item(ItemId(0)), 1), (0, 1), EXPIRY_HEIGHT, None),
            build_grant(build_grant_terms(&[], &[], EXPIRY_HEIGHT), RecordVersion(0)),
        ] {
            let expiry = chain.get_height().get_next();
            let transaction = signer.sign_operation(&chain.chain_id, expiry, operation);
            chain.produce_block(&[transaction]);
        }
    }
    drop(chain);
    shared_chain
}

/// Starts a proxy of `node_url` that replaces `old_path` by `new_path` in each GET request.
fn start_proxy(node_url: &str, old_path: String, new_path: String) -> String {
    let (listener, node_url) = (TcpListener::bind("127.0.0.1:0").unwrap(), node_url.to_owned());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\r\n");
            let Ok(mut node) = TcpStream::connect(node_url.trim_start_matches("http://")) else {
                return;
            };
            _ = write!(node, "{}\r\nconnection: close\r\n\r\n", head.replace(&old_path, &new_path));
            _ = std::io::copy(&mut node, &mut stream);
        }
    });
    url
}

/// Performs the verified read of `route`, in which `N` stands for 1.
async fn read_route(client: &Client, route: &str) -> Result<(), ClientError> {
    let (account, asset) = (AccountId(1), AssetId(1));
    match route {
        "accounts/N" => client.get_account(account).await.map(drop),
        "accounts/N/channels" => client.get_channels(account).await.map(drop),
        "accounts/N/key-history" => client.get_key_history(account).await.map(drop),
        "accounts/N/grant-status" => client.get_grant_status(account).await.map(drop),
        "accounts/N/holdings/1" => client.get_balance(account, asset).await.map(drop),
        "items/N" => client.get_item(ItemId(1)).await.map(drop),
        "collections/N" => client.get_collection(CollectionId(1)).await.map(drop),
        "draws/N" => client.get_draw(DrawId(1)).await.map(drop),
        "assets/N" => client.get_asset(asset).await.map(drop),
        "prize-tables/N" => client.get_prize_table(TableId(1)).await.map(drop),
        "offers/N" => client.get_offer(OfferId(1)).await.map(drop),
        "grants/N" => client.get_grant(GrantId(1)).await.map(drop),
        "beacons/N" => client.get_beacon(Height(1)).await.map(drop),
        "history/blocks/N" => client.get_history_entry(Height(1)).await.map(drop),
        _ => panic!("{route} has no read"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepts_no_proof_of_another_index_kind_or_chain() {
    let [chain, other_chain] = [600_000, 600_001].map(create_market);
    let config = create_config(&chain, &[Fault::Honest]).await;
    let other_url = start_node(&other_chain, Fault::Honest).await;
    let check_route = async |route: &str| {
        let (client, node_url) =
            (Client::connect(config.clone()).await.unwrap(), &config.endpoints[0]);
        let path = route.replace('N', "1");
        let mut other_paths = vec![route.replace('N', &(RECORD_COUNT - 1).to_string())];
        other_paths.push(if path == "offers/1" { "grants/1" } else { "offers/1" }.into());
        let proxies =
            other_paths.into_iter().map(|other| start_proxy(node_url, path.clone(), other));
        for url in proxies.chain([other_url.clone()]) {
            let result =
                read_route(&client.clone().with_endpoints(vec![url]).unwrap(), route).await;
            assert!(matches!(result, Err(ClientError::Exhausted { .. })), "{route}: {result:?}");
        }
        let url = start_proxy(node_url, path.clone(), path);
        read_route(&client.with_endpoints(vec![url]).unwrap(), route).await.expect(route);
    };
    let routes = "accounts/N accounts/N/channels accounts/N/key-history accounts/N/grant-status \
                  accounts/N/holdings/1 items/N collections/N draws/N assets/N prize-tables/N \
                  offers/N grants/N beacons/N history/blocks/N";
    futures::future::join_all(routes.split_whitespace().map(check_route)).await;
}
