//! The endpoint list that a site would publish to its players, with each node's region.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_client::{Client, ClientError};
use dervanta_types::{MAX_VIEW_PAGE_SIZE, ValidatorView};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;

/// Nodes without a configured region declare one during the run.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// A client whose endpoints state the regions that their validators have declared on the chain.
/// Dropping it stops the updates.
pub(crate) struct EndpointList {
    client: Arc<Mutex<Client>>,
    _refresh_task: JoinSet<()>,
}

impl EndpointList {
    /// Starts with the endpoints of `client`. `urls` has those of the genesis validators, by ID.
    pub fn start_updates(client: &Client, urls: Vec<String>) -> Self {
        let (reader, client) = (client.clone(), Arc::new(Mutex::new(client.clone())));
        let (mut refresh_task, published_client) = (JoinSet::new(), client.clone());
        refresh_task.spawn(async move {
            loop {
                // After a failure, players keep the previous list.
                if let Ok(client) = label_endpoints(&reader, urls.clone()).await {
                    *published_client.lock() = client;
                }
                tokio::time::sleep(REFRESH_INTERVAL).await;
            }
        });
        Self { client, _refresh_task: refresh_task }
    }

    /// Returns a client with the current list, from which a new player derives its own.
    pub fn get_client(&self) -> Client {
        self.client.lock().clone()
    }
}

async fn label_endpoints(client: &Client, mut urls: Vec<String>) -> Result<Client, ClientError> {
    let cursors = (0..urls.len() as u64).step_by(MAX_VIEW_PAGE_SIZE);
    let reads = cursors
        .map(|cursor| client.get_unverified_page::<ValidatorView>(cursor, MAX_VIEW_PAGE_SIZE));
    let views = try_join_all(reads).await?.into_iter().flat_map(|page| page.entries);
    let regions: BTreeMap<_, _> = views.map(|view| (view.validator.0, view.region.0)).collect();
    for (url, id) in urls.iter_mut().zip(0..) {
        url.extend(regions.get(&id).map(|region| format!("#region={region}")));
    }
    client.clone().with_endpoints(urls)
}
