//! A marketplace's reads from real nodes, through the Rust SDK and the command line.

mod commands;
mod faulty_nodes;

use std::time::Duration;

use dervanta_client::{Client, ClientConfig, SendOptions, SendOutcome};
use dervanta_crypto::Hash;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_devnet::derive_account_seed;
use dervanta_types::*;

use crate::support::TestNetwork;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Creates a collection with a royalty of 10%.
pub fn create_collection() -> Operation {
    let metadata = Document { uri: "https://example.org/dragons.json".into(), hash: Hash::ZERO };
    let terms =
        CollectionTerms { name: "Dragons".into(), supply_cap: 9, metadata, royalty_ppm: 100_000 };
    Operation::CreateCollection(terms.into())
}

struct Marketplace {
    network: TestNetwork,
    /// It has all four endpoints, of which the first two have an index.
    client: Client,
}

impl Marketplace {
    async fn start() -> Self {
        let network = TestNetwork::start(|_| {}).await;
        let nodes = &network.devnet.get_manifest().nodes;
        let client =
            connect_client(&network, nodes.iter().map(|node| node.api_url.clone()).collect()).await;
        Self { network, client }
    }

    fn derive_key(&self, account: AccountId) -> SigningKey {
        SigningKey::from_seed(&derive_account_seed(
            &self.network.devnet.get_manifest().account_seed,
            account,
        ))
    }

    async fn execute_operation(&self, sender: u32, operation: Operation) -> Height {
        self.execute_transaction(sender, operation, Vec::new()).await
    }

    /// Applies a transaction whose cosigners are accounts, and returns the height of its block.
    async fn execute_transaction(
        &self,
        sender: u32,
        operation: Operation,
        extensions: Vec<TransactionExtension>,
    ) -> Height {
        let (chain_id, quote) =
            (self.client.get_chain_id(), self.client.get_quote().await.unwrap());
        let mut body = quote.create_body(AccountId(sender), quote.get_default_expiry(), operation);
        body.extensions.extend(extensions);
        let keys = body.list_required_preconditions().into_iter();
        let mut body = body.with_preconditions(keys.map(|key| Precondition::new(key, 0)));
        body.max_fee = Some(quote.compute_max_fee(&body));
        let cosigners = body.get_group().map(|group| group.cosigners.clone()).unwrap_or_default();
        let mut transaction = body.sign(&chain_id, &self.derive_key(AccountId(sender)));
        for (cosigner, index) in cosigners.into_iter().zip(1..) {
            let Cosigner::Account(account) = cosigner else {
                panic!("{cosigner:?} is not an account")
            };
            transaction.sign_as(&chain_id, index, &self.derive_key(account));
        }
        let options = SendOptions { timeout: WAIT_TIMEOUT, first_endpoint_index: None };
        match self.client.send_transaction(&transaction, options).await {
            SendOutcome::Final { outcome: Outcome::Applied(_), height, .. } => height,
            outcome => panic!("the transaction was not applied: {outcome:?}"),
        }
    }
}

async fn connect_client(network: &TestNetwork, endpoints: Vec<String>) -> Client {
    let config = network.devnet.get_manifest().create_client_config();
    Client::connect(ClientConfig { endpoints, ..config }).await.unwrap()
}

fn create_transfer(recipient: u32, amount: u64) -> Operation {
    Operation::Transfer { recipient: AccountId(recipient), amount: Amount(amount) }
}
