//! The HTTP routes of a mock node.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::{Path, Query, Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use dervanta_client::list_missing_signers;
use dervanta_crypto::Ed25519PublicKey;
use dervanta_ledger::Ledger;
use dervanta_types::api::*;
use dervanta_types::market_api::{MarketRecordProof, MarketRecordResponse};
use dervanta_types::marketplace::{ListPage, RecordEntry};
use dervanta_types::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, TcpSocket};

use super::{GROUP_COUNT, MockChain, SharedChain, derive_group_key};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Honest,
    /// Refuses connections.
    Dead,
    /// Serves the genesis of another chain.
    WrongGenesis,
    // The following faults leave `/v1/genesis` intact.
    Stall,
    /// Answers correctly after 1 s.
    SlowResponse,
    Overloaded,
    /// As `Overloaded`, with a `Retry-After` of 1 s.
    RetryLater,
    /// A proxy that answers 429 with an HTML body and a `Retry-After` of 1 s.
    ProxyDelay,
    /// As `ProxyDelay`, with 503 and a date.
    ProxyDate,
    NotSynced,
    /// Answers only the genesis, and `not_indexed` otherwise.
    NotIndexed,
    /// Answers `not_synced` to reads of accounts.
    UnreadableAccounts,
    /// Has pruned every beacon.
    PrunedBeacons,
    /// Has pruned every draw.
    PrunedDraws,
    OversizedResponse,
    /// Signs states with a key that is not a group's.
    ForgedCertificate,
    /// Changes a balance, an outcome and a ticket holder.
    ForgedContent,
    /// Answers with the valid proof of another leaf or transaction.
    ProofOfOther,
    /// Has a group sign the beacon that was not selected.
    WrongGroup,
    /// Answers `/v1/state` with the state at height 1.
    StaleReplay,
    FalseNotFound,
    /// Lists the accounts that do not have the requested key, and no grants.
    FalseIndex,
    /// Drops transactions and proves that height 1 did not retire them.
    FalseExpiry,
    FalseRefusal,
    /// Forwards transactions and refuses them, like a proxy that repeats a request at a second node.
    RefusalAfterAdmission,
    /// Drops transactions, calls them applied when they are submitted, and unknown afterwards.
    FalseOutcome,
    /// As `FalseOutcome`, and never answers a request for receipts.
    WithheldOutcome,
    /// Drops transactions and calls them pending.
    DropPending,
    /// Drops transactions and calls them unknown.
    DropUnknown,
    /// As `DropPending`, and states height 0 in answers to submissions.
    Lagging,
    /// As `DropPending`, and answers each request for receipts at once, at height 1.
    CutOff,
    /// Answers submissions at the height below the chain's, at which it knows no sender.
    OneBlockBehind,
    /// Forwards transactions, and never answers a request for receipts.
    WithheldReceipts,
    /// Lacks its newest state certificate, and so every proof, unless a request for receipts waits.
    LateCertificate,
    /// Replaces the keys at the end of each key path.
    ForgedKey,
    /// As `ForgedKey`, and makes the last step commit to the result.
    ForgedKeyAndState,
    /// Omits the first step of each key path.
    OmittedStep,
    /// Serves only the keys of the client's own checkpoint.
    TruncatedPath,
}

#[derive(Clone)]
struct Node {
    chain: SharedChain,
    fault: Fault,
}

type NodeResult<T> = Result<Json<T>, (StatusCode, Json<ApiError>)>;

/// Starts a node on the current runtime and returns its URL.
pub async fn start_node(chain: &SharedChain, fault: Fault) -> String {
    if fault == Fault::Dead {
        // The socket never listens, and stays bound so that no other server gets its port.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let url = format!("http://{}", socket.local_addr().unwrap());
        tokio::spawn(async move { (std::future::pending::<()>().await, socket) });
        return url;
    }
    let node = Node { chain: chain.clone(), fault };
    let router = Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/state", get(get_state))
        .route("/v1/key-path", get(get_key_path))
        .route("/v1/checkpoint", get(get_checkpoint))
        .route("/v1/history/blocks/{height}", get(get_history_entry))
        .route("/v1/history/draws/{index}", get(get_finished_draw))
        .route("/v1/accounts", get(list_accounts))
        .route("/v1/accounts/{index}", get(get_account))
        .route("/v1/accounts/{index}/key-history", get(get_key_history))
        .route("/v1/accounts/{index}/channels", get(get_channels))
        .route("/v1/items/{index}", get(get_item))
        .route("/v1/collections/{index}", get(get_collection))
        .route("/v1/assets/{index}", serve_market_record(Ledger::prove_asset))
        .route("/v1/prize-tables/{index}", serve_market_record(Ledger::prove_table))
        .route("/v1/offers/{index}", serve_market_record(Ledger::prove_offer))
        .route("/v1/grants/{index}", serve_market_record(Ledger::prove_grant))
        .route(
            "/v1/accounts/{index}/grant-status",
            serve_market_record(Ledger::prove_account_grants),
        )
        .route(
            "/v1/accounts/{index}/holdings/{asset}",
            serve_market_record(|ledger, (account, asset)| {
                ledger.prove_holding(HoldingKey { account, asset })
            }),
        )
        .route("/v1/draws/{index}", get(get_draw))
        .route("/v1/draws/{index}/tickets", get(get_tickets))
        .route("/v1/beacons/{height}", get(get_beacon))
        .route("/v1/transactions", post(submit_transactions))
        .route("/v1/receipts", post(get_receipts))
        .route("/v1/receipts/{id}", get(get_receipt))
        .route("/v1/accounts/{index}/grants", get(list_grants))
        .route(
            "/v1/collections/{index}/reservations",
            get(|node, Path(id)| list_reserving_tables(node, PrizeSource::Collection(id))),
        )
        .route(
            "/v1/assets/{index}/reservations",
            get(|node, Path(id)| list_reserving_tables(node, PrizeSource::Asset(id))),
        )
        .layer(from_fn_with_state(node.clone(), inject_transport_fault))
        .route("/v1/genesis", get(get_genesis))
        .with_state(node);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

/// The unproven fields deny the record, so a client must not use them.
fn serve_market_record<Id: DeserializeOwned + Send + 'static, R: Serialize + Send + 'static>(
    prove_record: fn(&Ledger, Id) -> Option<RecordProof<R>>,
) -> MethodRouter<Node> {
    get(move |State(node): State<Node>, Path(id): Path<Id>| async move {
        let chain = node.chain.lock();
        let record = prove_record(&chain.ledger, id).filter(|_| node.fault != Fault::FalseNotFound);
        let proof = Some(MarketRecordProof { state: node.get_state(&chain), record });
        Json(MarketRecordResponse { height: Height(u64::MAX), record: None, proof })
    })
}

fn create_error(status: u16, code: ErrorCode) -> (StatusCode, Json<ApiError>) {
    let error = ApiError::new(code, format!("{code:?}\u{1b}[2J"), Height(1));
    (StatusCode::from_u16(status).unwrap(), Json(error))
}

async fn inject_transport_fault(
    State(Node { chain, fault }): State<Node>,
    request: Request,
    next: Next,
) -> Response {
    if request.uri().path().starts_with("/v1/accounts") && chain.lock().has_overloaded_accounts {
        return ([("retry-after", "0")], create_error(429, ErrorCode::Overloaded)).into_response();
    }
    match fault {
        Fault::Stall => std::future::pending().await,
        Fault::SlowResponse => {
            tokio::time::sleep(Duration::from_secs(1)).await;
            next.run(request).await
        }
        Fault::Overloaded => {
            ([("retry-after", "0")], create_error(429, ErrorCode::Overloaded)).into_response()
        }
        Fault::RetryLater => {
            ([("retry-after", "1")], create_error(429, ErrorCode::Overloaded)).into_response()
        }
        Fault::ProxyDelay => {
            (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "1")], "<html>").into_response()
        }
        Fault::ProxyDate => {
            let headers = [("retry-after", "Fri, 31 Dec 2100 23:59:59 GMT")];
            (StatusCode::SERVICE_UNAVAILABLE, headers, "<html>").into_response()
        }
        Fault::WithheldReceipts | Fault::WithheldOutcome
            if request.uri().path() == "/v1/receipts" =>
        {
            std::future::pending().await
        }
        Fault::NotSynced => create_error(503, ErrorCode::NotSynced).into_response(),
        Fault::UnreadableAccounts if request.uri().path().starts_with("/v1/accounts") => {
            create_error(503, ErrorCode::NotSynced).into_response()
        }
        Fault::PrunedDraws if request.uri().path().starts_with("/v1/draws") => {
            create_error(410, ErrorCode::Pruned).into_response()
        }
        Fault::NotIndexed => create_error(501, ErrorCode::NotIndexed).into_response(),
        Fault::OversizedResponse => vec![b' '; 9 << 20].into_response(),
        _ => next.run(request).await,
    }
}

impl Node {
    fn get_state(&self, chain: &MockChain) -> CertifiedState {
        let mut state = chain.get_state();
        if self.fault == Fault::ForgedCertificate {
            state.certificate.statement.height.0 += 1000;
            let message = state.certificate.statement.compute_message(&chain.chain_id);
            state.certificate.signature = derive_group_key(GroupId(99)).sign(&message.0);
        }
        state
    }

    fn read_record<R: Record + Clone>(
        &self,
        prove_record: impl FnOnce(&MockChain) -> Option<RecordProof<R>>,
    ) -> NodeResult<RecordResponse<R>> {
        let chain = self.chain.lock();
        let record = (prove_record(&chain).filter(|_| self.fault != Fault::FalseNotFound))
            .ok_or(create_error(404, ErrorCode::NotFound))?;
        // The unproven fields are those of the leaf's first record, so a client must not use them.
        Ok(Json(RecordResponse {
            height: Height(u64::MAX),
            record: record.leaf.first().cloned().or(R::REMOVED).unwrap(),
            proof: Some(ProvenRecord { state: self.get_state(&chain), record }),
        }))
    }

    fn read_history<T>(
        &self,
        root_height: Option<Height>,
        prove: impl FnOnce(&MockChain) -> Option<T>,
    ) -> NodeResult<HistoryResponse<T>> {
        let chain = self.chain.lock();
        let (height, proof) =
            (chain.get_height(), prove(&chain).ok_or(create_error(404, ErrorCode::NotFinal))?);
        let root = chain.states[root_height.unwrap_or(height).to_index() - 1].summary.history;
        let state = root_height.is_none().then(|| self.get_state(&chain));
        Ok(Json(HistoryResponse { height, state, root, proof }))
    }

    fn read_receipt(&self, chain: &MockChain, query: &ReceiptQuery) -> ReceiptResult {
        let ReceiptQuery { id, expiry } = *query;
        let mut receipt_proof = chain.prove_receipt(&id);
        let expiry = if self.fault == Fault::FalseExpiry { Some(Height(1)) } else { expiry };
        let expiry_proof = (expiry.filter(|_| receipt_proof.is_none()))
            .and_then(|expiry| chain.prove_expiry(&id, expiry));
        if let (Fault::ForgedContent, Some(proof)) = (self.fault, &mut receipt_proof) {
            proof.receipt.leaf.outcome = Outcome::Failed(Failure::SoldOut);
        }
        let status = match (&receipt_proof, &expiry_proof) {
            (Some(_), _) => TransactionStatus::Applied,
            (_, Some(_)) => TransactionStatus::Expired,
            _ if matches!(self.fault, Fault::DropUnknown | Fault::FalseOutcome) => {
                TransactionStatus::Unknown
            }
            _ => TransactionStatus::Pending,
        };
        ReceiptResult { id, status, receipt_proof, expiry_proof, absence_proof: None, cause: None }
    }

    fn read_receipts(&self, queries: &[ReceiptQuery]) -> ReceiptsResponse {
        let chain = self.chain.lock();
        let mut results: Vec<_> =
            queries.iter().map(|query| self.read_receipt(&chain, query)).collect();
        if self.fault == Fault::ProofOfOther {
            results.rotate_left(1);
            results.iter_mut().zip(queries).for_each(|(result, query)| result.id = query.id);
        }
        ReceiptsResponse {
            height: chain.get_height(),
            state: Some(self.get_state(&chain)),
            results,
        }
    }

    fn admit_transaction(&self, encoded: &EncodedTransaction) -> SubmitResult {
        let transaction: Transaction = Transaction::from_bytes(&encoded.0).unwrap();
        let mut chain = self.chain.lock();
        let id = transaction.body.compute_id(&chain.chain_id);
        let code = match chain.ledger.get_account(transaction.body.sender) {
            _ if self.fault == Fault::FalseRefusal => Some(ErrorCode::InvalidSignature),
            _ if self.fault == Fault::OneBlockBehind => Some(ErrorCode::UnknownSender),
            _ if self.fault == Fault::RefusalAfterAdmission => {
                chain.pending.insert(id, transaction.clone());
                Some(ErrorCode::DrawClosed)
            }
            _ if transaction.body.check_form().is_err() => Some(ErrorCode::MalformedTransaction),
            _ if !list_missing_signers(&transaction).is_empty() => {
                Some(ErrorCode::InvalidSignature)
            }
            None => Some(ErrorCode::UnknownSender),
            Some(_)
                if transaction.body.expiry.0
                    > chain.get_height().0
                        + transaction.body.get_max_expiry_distance(&chain.genesis.parameters) =>
            {
                Some(ErrorCode::ExpiryTooFar)
            }
            Some(_) => None,
        };
        if let Some(code) = code {
            let height =
                Height(chain.get_height().0 - u64::from(self.fault == Fault::OneBlockBehind));
            let error = Some(ApiError { height, ..create_error(400, code).1.0 });
            return SubmitResult { id: Some(id), status: TransactionStatus::Refused, error };
        }
        if matches!(self.fault, Fault::FalseOutcome | Fault::WithheldOutcome) {
            return SubmitResult { id: Some(id), status: TransactionStatus::Applied, error: None };
        }
        if chain.ledger.is_included(&id, transaction.body.expiry) {
            let query = ReceiptQuery { id, expiry: Some(transaction.body.expiry) };
            let status = self.read_receipt(&chain, &query).status;
            return SubmitResult { id: Some(id), status, error: None };
        }
        if !matches!(
            self.fault,
            Fault::FalseExpiry
                | Fault::DropPending
                | Fault::DropUnknown
                | Fault::Lagging
                | Fault::CutOff
        ) {
            chain.pending.insert(id, transaction);
        }
        SubmitResult { id: Some(id), status: TransactionStatus::Pending, error: None }
    }
}

async fn get_genesis(State(node): State<Node>) -> Json<GenesisHeader> {
    let mut genesis = node.chain.lock().genesis.clone();
    if node.fault == Fault::WrongGenesis {
        genesis.group_keys[0].public_key = derive_group_key(GroupId(99)).get_public_key();
    }
    Json(genesis)
}

async fn get_status(State(node): State<Node>) -> Json<StatusResponse> {
    let chain = node.chain.lock();
    let StateStatement { height, block_id, timestamp_ms, state_root } =
        chain.states.last().unwrap().certificate.statement;
    Json(StatusResponse {
        chain_id: chain.genesis.compute_chain_id(),
        height,
        block_id,
        timestamp_ms,
        state_root,
        executed_tip: StateStatement { height, block_id, timestamp_ms, state_root },
        clock_ms: timestamp_ms,
        synced: true,
        voting: true,
        validator_count: 1,
        active_group_count: 1,
        genesis_dealer_count: 1,
        oldest_height: Height(1),
        indexed: false,
        indexed_height: None,
        chain_participation: Default::default(),
        own_participation: None,
        shards: Default::default(),
        access: AccessStatus { region: Some(Region(5)), ..AccessStatus::default() },
        protocol: ProtocolStatus { version: chain.version, ..ProtocolStatus::default() },
    })
}

async fn get_state(State(node): State<Node>) -> Json<StateResponse> {
    let chain = node.chain.lock();
    let state =
        if node.fault == Fault::StaleReplay { chain.states[0] } else { node.get_state(&chain) };
    Json(StateResponse { height: chain.get_height(), state })
}

#[derive(serde::Deserialize)]
struct KeyPathQuery {
    from: Height,
    group: GroupId,
}

async fn get_key_path(
    State(node): State<Node>,
    Query(KeyPathQuery { from, group }): Query<KeyPathQuery>,
) -> NodeResult<KeyPath> {
    let chain = node.chain.lock();
    if from < chain.pruned_height {
        return Err(create_error(410, ErrorCode::Pruned));
    }
    let group =
        if node.fault == Fault::TruncatedPath { chain.get_keys(from)[0].group_id } else { group };
    let mut path =
        chain.find_key_path(from, group).ok_or(create_error(404, ErrorCode::NotFound))?;
    if matches!(node.fault, Fault::ForgedKey | Fault::ForgedKeyAndState) {
        let public_key = derive_group_key(GroupId(99)).get_public_key();
        path.group_keys.iter_mut().for_each(|key| key.public_key = public_key);
    }
    match (node.fault, path.steps.last_mut()) {
        (Fault::OmittedStep, Some(_)) => _ = path.steps.remove(0),
        (
            Fault::ForgedKeyAndState,
            Some(KeyStep { certificate, preimage: StatePreimage::Summary(summary), .. }),
        ) => {
            summary.group_keys = compute_list_root(&path.group_keys);
            certificate.statement.state_root = summary.compute_root();
        }
        _ => {}
    }
    Ok(Json(path))
}

async fn get_checkpoint(State(node): State<Node>) -> Json<CheckpointResponse> {
    let chain = node.chain.lock();
    Json(CheckpointResponse::new(chain.chain_id, chain.get_checkpoint()))
}

#[derive(serde::Deserialize)]
struct RootQuery {
    root_height: Option<Height>,
}

async fn get_history_entry(
    State(node): State<Node>,
    Path(height): Path<Height>,
    Query(RootQuery { root_height }): Query<RootQuery>,
) -> NodeResult<HistoryResponse<LeafProof<HistoryEntry>>> {
    node.read_history(root_height, |chain| chain.prove_history(height, root_height))
}

async fn get_finished_draw(
    State(node): State<Node>,
    Path(id): Path<DrawId>,
    Query(RootQuery { root_height }): Query<RootQuery>,
) -> NodeResult<HistoryResponse<FinishedDrawProof>> {
    node.read_history(root_height, |chain| chain.prove_finished_draw(id, root_height))
}

async fn list_accounts(
    State(node): State<Node>,
    Query(parameters): Query<BTreeMap<String, String>>,
) -> Json<ListPage<RecordEntry<Account>>> {
    let key: Ed25519PublicKey = parameters["public_key"].parse().unwrap();
    let ledger = &node.chain.lock().ledger;
    let entries = (0..)
        .map_while(|id| Some(RecordEntry { id, record: ledger.get_account(AccountId(id as u32))? }))
        .filter(|entry| (entry.record.public_key == key) != (node.fault == Fault::FalseIndex))
        .collect();
    // With a limit of 1, the one page claims a successor.
    let next_cursor = (parameters["limit"] == "1").then(|| "1".parse().unwrap());
    Json(ListPage { height: ledger.get_height(), first_height: None, entries, next_cursor })
}

/// It has one page, and ignores `min_grant`.
async fn list_grants(
    State(node): State<Node>,
    Path(account): Path<AccountId>,
) -> NodeResult<ListPage<RecordEntry<Grant>>> {
    if node.fault == Fault::FalseIndex {
        return Err(create_error(501, ErrorCode::NotIndexed));
    }
    let chain = node.chain.lock();
    let StateStatement { height, timestamp_ms, .. } = chain.get_state().certificate.statement;
    let entries = (0..RootKind::GRANTS.find_root(&chain.ledger.list_roots()).leaf_count)
        .filter_map(|id| {
            Some(RecordEntry { id, record: chain.ledger.get_grant(GrantId(id as u32))? })
        })
        .filter(|RecordEntry { record, .. }| {
            record.account == account && !has_expired(record.terms.expiry_time_ms, timestamp_ms)
        });
    Ok(Json(ListPage { height, first_height: None, entries: entries.collect(), next_cursor: None }))
}

async fn list_reserving_tables(
    State(node): State<Node>,
    source: PrizeSource,
) -> Json<market_api::ReservingTables> {
    let ledger = &node.chain.lock().ledger;
    let (height, tables) = (ledger.get_height(), ledger.iter_reserving_tables(source).collect());
    Json(market_api::ReservingTables { height, tables })
}

async fn get_account(
    State(node): State<Node>,
    Path(index): Path<u32>,
) -> NodeResult<RecordResponse<Account>> {
    let index = if node.fault == Fault::ProofOfOther { index + 8 } else { index };
    node.read_record(|chain| {
        let mut proof = chain.ledger.prove_account(AccountId(index))?;
        if node.fault == Fault::ForgedContent {
            proof.leaf[index as usize % 8].balance.0 += 1;
        }
        Some(proof)
    })
}

async fn get_key_history(
    State(node): State<Node>,
    Path(id): Path<AccountId>,
) -> NodeResult<RecordResponse<KeyHistory>> {
    node.read_record(|chain| chain.ledger.prove_key_history(id))
}

async fn get_channels(
    State(node): State<Node>,
    Path(id): Path<AccountId>,
) -> NodeResult<RecordResponse<AccountChannels>> {
    node.read_record(|chain| chain.ledger.prove_channels(id))
}

async fn get_item(
    State(node): State<Node>,
    Path(id): Path<ItemId>,
) -> NodeResult<RecordResponse<Item>> {
    node.read_record(|chain| chain.ledger.prove_item(id))
}

async fn get_collection(
    State(node): State<Node>,
    Path(id): Path<CollectionId>,
) -> NodeResult<RecordResponse<Collection>> {
    node.read_record(|chain| chain.ledger.prove_collection(id))
}

async fn get_draw(
    State(node): State<Node>,
    Path(id): Path<DrawId>,
) -> NodeResult<RecordResponse<Draw>> {
    let removed_draw = {
        let chain = node.chain.lock();
        chain.prove_finished_draw(id, None).filter(|_| chain.ledger.get_draw(id).is_none())
    };
    match removed_draw {
        Some(proof) => Ok(Json(RecordResponse {
            height: Height(u64::MAX),
            record: proof.record.leaf.draw,
            proof: None,
        })),
        None => node.read_record(|chain| chain.ledger.prove_draw(id)),
    }
}

#[derive(serde::Deserialize)]
struct PageQuery {
    cursor: usize,
    limit: usize,
}

async fn get_tickets(
    State(node): State<Node>,
    Path(id): Path<DrawId>,
    Query(PageQuery { cursor, limit }): Query<PageQuery>,
) -> Json<TicketPage> {
    let chain = node.chain.lock();
    let mut purchases: Vec<_> =
        chain.get_purchases(id).into_iter().skip(cursor).take(limit).collect();
    if node.fault == Fault::ForgedContent {
        purchases[0].buyer.0 += 1;
    }
    Json(TicketPage { height: chain.get_height(), purchases, next_cursor: None })
}

async fn get_beacon(
    State(node): State<Node>,
    Path(height): Path<Height>,
) -> NodeResult<BeaconResponse> {
    let chain = node.chain.lock();
    let beacon =
        chain.beacons.get(height.to_index() - 1).ok_or(create_error(404, ErrorCode::NotFinal))?;
    let other_group = GroupId((beacon.group_id.0 + 1) % u32::from(GROUP_COUNT));
    Ok(Json(match node.fault {
        Fault::PrunedBeacons => return Err(create_error(410, ErrorCode::Pruned)),
        Fault::WrongGroup => chain.sign_beacon(height, Some(other_group)),
        Fault::ProofOfOther => chain.beacons[0].clone(),
        _ => beacon.clone(),
    }))
}

async fn submit_transactions(
    State(node): State<Node>,
    Json(request): Json<SubmitRequest>,
) -> NodeResult<SubmitResponse> {
    let results: Vec<_> =
        request.transactions.iter().map(|value| node.admit_transaction(value)).collect();
    let get_code = |result: &SubmitResult| result.error.as_ref().map(|error| error.code);
    if results
        .iter()
        .all(|result| result.error.is_some() && get_code(result) == get_code(&results[0]))
    {
        return Err((StatusCode::BAD_REQUEST, Json(results[0].error.clone().unwrap())));
    }
    let height =
        if node.fault == Fault::Lagging { Height(0) } else { node.chain.lock().get_height() };
    Ok(Json(SubmitResponse { height, results }))
}

#[derive(serde::Deserialize)]
struct ExpiryQuery {
    expiry: Option<Height>,
}

async fn get_receipt(
    State(node): State<Node>,
    Path(id): Path<TransactionId>,
    Query(ExpiryQuery { expiry }): Query<ExpiryQuery>,
) -> Json<ReceiptsResponse> {
    Json(node.read_receipts(&[ReceiptQuery { id, expiry }]))
}

async fn get_receipts(
    State(node): State<Node>,
    Json(request): Json<ReceiptsRequest>,
) -> Json<ReceiptsResponse> {
    let deadline = tokio::time::Instant::now() + Duration::from_millis(request.wait_ms);
    let mut block_events = node.chain.lock().block_events.subscribe();
    loop {
        let mut response = node.read_receipts(&request.queries);
        if node.fault == Fault::CutOff {
            return Json(ReceiptsResponse { height: Height(1), state: None, ..response });
        }
        if node.fault == Fault::LateCertificate && request.wait_ms == 0 {
            response.state = None;
            for result in &mut response.results {
                (result.status, result.receipt_proof) = (TransactionStatus::Pending, None);
            }
        }
        if response.results.iter().any(|result| result.status != TransactionStatus::Pending)
            || tokio::time::timeout_at(deadline, block_events.changed()).await.is_err()
        {
            return Json(response);
        }
    }
}
