//! `testnet churn`: the joins and exits of a plan, as real transactions.
//!
//! The senders are the owner accounts of the genesis validators, which the load does not use.

mod observer;
mod record;

use std::path::{self, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_client::{Client, SendOptions, SendOutcome, Signer};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::files::write_compact_json;
use dervanta_devnet::layout::Layout;
use dervanta_devnet::manifest::create_client_config;
use dervanta_devnet::ports::Service;
use dervanta_devnet::{derive_account_seed, run_until_signal};
use dervanta_membership::Identity;
use dervanta_types::{AccountId, ChainId, Created, Height, Operation, Outcome, ValidatorId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use self::observer::Observer;
pub use self::record::{ChurnOutcome, ChurnRecord, ChurnRequest, MembershipSample};
use super::prepare::derive_identity_seed;
use super::timeline::{SAMPLE_INTERVAL, Timeline, convert_to_offset_ms};
use super::{ChurnKind, Plan, PlannedRequest};

const MAX_ENDPOINT_COUNT: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(2);
const SEND_OPTIONS: SendOptions =
    SendOptions { timeout: Duration::from_secs(60), first_endpoint_index: None };

/// Options of `dervanta testnet churn`.
#[derive(Debug, Clone, clap::Args)]
pub struct ChurnOptions {
    /// Directory that `testnet prepare` wrote, or a copy of it
    #[arg(long, value_name = "D")]
    pub directory: PathBuf,
    /// The phases of the run, in TOML
    #[arg(long, value_name = "FILE")]
    pub plan: PathBuf,
    /// Start of the first phase
    #[arg(long, value_name = "UNIX_SECONDS")]
    pub start_time: u64,
    /// File for the requests and the membership over time, rewritten every 10 s
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
}

/// Sends each request of the plan at its time, and follows the membership until one sample interval
/// after the plan's end, or until SIGINT or SIGTERM. A request that fails is a result, not an error.
pub async fn run_churn(options: ChurnOptions) -> Result<()> {
    let plan = Plan::read_timed(&options.plan)?;
    let layout = Layout(path::absolute(&options.directory)?);
    let configuration = Configuration::read(&layout.get_configuration_path())?;
    let genesis = Genesis::open(layout.get_genesis_directory())?;
    let requests = plan.list_feasible_requests(&configuration)?;
    let timeline = Timeline { start_time: options.start_time };
    let end_ms = convert_to_offset_ms(plan.get_duration() + SAMPLE_INTERVAL);
    timeline.check_remaining_time(end_ms)?;
    let churn = Churn {
        endpoints: select_endpoints(&plan, &configuration)?,
        record: Mutex::new(ChurnRecord {
            version: ChurnRecord::VERSION,
            chain_id: genesis.chain_id,
            plan_hash: plan.compute_hash(),
            start_time: options.start_time,
            is_complete: false,
            requests: requests.iter().map(describe_request).collect(),
            samples: Vec::new(),
        }),
        client: OnceCell::new(),
        chain_id: genesis.chain_id,
        configuration,
        timeline,
    };
    let write_record = || write_compact_json(&options.output, &*churn.record.lock());
    write_record()?;
    let mut observer = Observer::new(&churn, genesis.header.group_keys.len());
    let execute_request = |(index, request)| churn.execute_request(index, request);
    let sender = join_all(requests.into_iter().enumerate().map(execute_request));
    let result = run_until_signal(async {
        tokio::select! {
            () = timeline.sleep_until(end_ms) => {}
            _ = async { tokio::join!(sender, observer.follow_membership(&options.output)) } => {}
        }
        observer.record_sample().await;
        churn.record.lock().is_complete = true;
        Ok(())
    });
    result.await.and(write_record())
}

/// Returns the APIs of nodes that the plan neither stops nor makes lie, spread over the hosts.
fn select_endpoints(plan: &Plan, configuration: &Configuration) -> Result<Vec<String>> {
    let node_count = configuration.get_node_count();
    let faulty_nodes = plan.list_faulty_nodes(&plan.resolve_nodes(configuration)?);
    let nodes: Vec<_> = (0..node_count).filter(|node| !faulty_nodes.contains(node)).collect();
    ensure!(!nodes.is_empty(), "the plan makes every node faulty, so none can take the requests");
    let step = nodes.len().div_ceil(MAX_ENDPOINT_COUNT);
    Ok(nodes.into_iter().step_by(step).map(|node| configuration.get_api_url(node)).collect())
}

fn describe_request(&PlannedRequest { offset, kind, node }: &PlannedRequest) -> ChurnRequest {
    ChurnRequest {
        kind,
        node,
        validator: (kind == ChurnKind::Exit).then_some(ValidatorId(node as u32)),
        outcome: ChurnOutcome::Scheduled,
        attempt_count: 0,
        error: None,
        scheduled_offset_ms: convert_to_offset_ms(offset),
        final_offset_ms: None,
        final_height: None,
        effective_height: None,
        effective_offset_ms: None,
        voting_offset_ms: None,
        last_vote_height: None,
    }
}

struct Churn {
    configuration: Configuration,
    chain_id: ChainId,
    timeline: Timeline,
    endpoints: Vec<String>,
    /// Connects at the first request, since the nodes may be down before it.
    client: OnceCell<Client>,
    record: Mutex<ChurnRecord>,
}

impl Churn {
    /// Waits for the time of `request`, which has the index `index`, and retries until a receipt.
    async fn execute_request(&self, index: usize, request: PlannedRequest) {
        self.timeline.sleep_until(convert_to_offset_ms(request.offset)).await;
        self.record.lock().requests[index].outcome = ChurnOutcome::Pending;
        let (signer, operation) = self.create_operation(request);
        let (height, outcome) = loop {
            self.record.lock().requests[index].attempt_count += 1;
            match self.send_operation(&signer, &operation).await {
                Ok(receipt) => break receipt,
                Err(error) => self.record.lock().requests[index].error = Some(format!("{error:#}")),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        let entry = &mut self.record.lock().requests[index];
        entry.final_offset_ms = Some(self.timeline.get_offset_ms());
        entry.final_height = Some(height);
        (entry.outcome, entry.error) = match outcome {
            Outcome::Applied(_) => (ChurnOutcome::Succeeded, None),
            Outcome::Failed(failure) => (ChurnOutcome::Failed, Some(format!("{failure:?}"))),
        };
        if let Outcome::Applied(Created::Validator(validator)) = outcome {
            entry.validator = Some(validator);
        }
    }

    /// A genesis validator's owner signs its exit, and the bond of one spare in each `node_count`.
    fn create_operation(&self, request: PlannedRequest) -> (Signer, Operation) {
        let (configuration, node) = (&self.configuration, request.node);
        let owner = AccountId(configuration.account_count + node as u32 % configuration.node_count);
        let operation = match request.kind {
            ChurnKind::Join => {
                let identity = Identity::from_seed(&derive_identity_seed(configuration, node));
                let address = configuration.get_address(node, Service::Peers);
                Operation::Bond(identity.create_bond_request(&self.chain_id, owner, address).into())
            }
            ChurnKind::Exit => Operation::Exit { validator: ValidatorId(node as u32) },
        };
        let key = SigningKey::from_seed(&derive_account_seed(&configuration.account_seed, owner));
        (Signer::new(owner, key), operation)
    }

    /// Returns the verified receipt. After an error nothing can execute, so a retry is safe.
    async fn send_operation(
        &self,
        signer: &Signer,
        operation: &Operation,
    ) -> Result<(Height, Outcome)> {
        let connect_client =
            || Client::connect(create_client_config(self.endpoints.clone(), self.chain_id));
        let client = self.client.get_or_try_init(connect_client).await?;
        let transaction = client.sign_operation(signer, operation.clone()).await?;
        loop {
            match client.send_transaction(&transaction, SEND_OPTIONS).await {
                SendOutcome::Final { height, outcome, .. } => return Ok((height, outcome)),
                SendOutcome::Unknown => {}
                outcome => anyhow::bail!("the transaction has outcome {outcome:?}"),
            }
        }
    }
}
