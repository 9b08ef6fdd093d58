//! `POST /faucet`: creates and funds an account, or tops one up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::Method;
use dervanta_api::HttpError;
use dervanta_client::{Client, ClientConfig, ClientError, NodeClient, SendOutcome, Signer};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::api::{ApiError, CheckpointResponse, ErrorCode, ReadOptions};
use dervanta_types::{AccountId, Amount, ChainId, Created, Height, Operation, Outcome};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, select_ok};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::DevnetManifest;
use super::manifest::create_client_config;

const GRANT_AMOUNT: Amount = Amount(100_000);
/// Maximum number of well-formed requests within any [`RATE_WINDOW`], from all clients together.
const MAX_REQUEST_COUNT: usize = 120;
const RATE_WINDOW: Duration = Duration::from_secs(60);
const MAX_BODY_BYTES: usize = 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// Time for which a request waits for the outcome of its payment.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
/// Time for which a payment is resent. It outlasts its requests, and a pause of the chain.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(30 * 24 * 3600);
/// Maximum number of payments that the faucet remembers.
const MAX_PAYMENT_COUNT: usize = 16_384;

/// A payment in progress, or its result.
type Payment = Shared<BoxFuture<'static, Result<Grant, ApiError>>>;

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct GrantRequest {
    public_key: Ed25519PublicKey,
    /// The account to top up, which must have `public_key`. `None` creates one.
    account: Option<AccountId>,
}

/// A final payment of the faucet.
#[derive(Clone, Serialize)]
pub(super) struct Grant {
    account: AccountId,
    amount: Amount,
    height: Height,
}

/// Pays from the owner account of validator 0, which neither the bench nor the demo uses.
pub(super) struct Faucet {
    chain_id: ChainId,
    endpoints: Vec<String>,
    signer: Signer,
    limiter: Mutex<RateLimiter>,
    /// The payments in progress and the account creations that succeeded, oldest first.
    payments: Mutex<VecDeque<(GrantRequest, Payment)>>,
}

pub(super) async fn handle_faucet_request(
    State(faucet): State<Arc<Faucet>>,
    method: Method,
    body: Body,
) -> Result<Json<Grant>, HttpError> {
    if method != Method::POST {
        let message = format!("/faucet takes POST, not {method}");
        return Err(create_error(ErrorCode::MethodNotAllowed, message));
    }
    let request = receive_request(body).await?;
    if !faucet.limiter.lock().admit_request(Instant::now()) {
        let message = format!("the faucet takes {MAX_REQUEST_COUNT} requests in {RATE_WINDOW:?}");
        return Err(create_error(ErrorCode::Overloaded, message));
    }
    let Ok(result) = timeout(RESPONSE_TIMEOUT, faucet.find_or_start_payment(request)).await else {
        let message = format!("the payment is still pending after {RESPONSE_TIMEOUT:?}");
        return Err(create_error(ErrorCode::Unavailable, message));
    };
    result.map(Json).map_err(HttpError)
}

impl Faucet {
    pub fn new(manifest: &DevnetManifest, endpoints: Vec<String>) -> Self {
        let signer = manifest.create_signer(AccountId(manifest.account_count));
        let (limiter, payments) = Default::default();
        Self { chain_id: manifest.chain_id, endpoints, signer, limiter, payments }
    }

    /// Returns the payment that an equal request started, or else starts one. A key therefore gets
    /// one account, however often its holder asks.
    fn find_or_start_payment(self: &Arc<Self>, request: GrantRequest) -> Payment {
        let mut payments = self.payments.lock();
        payments.retain(|(request, payment)| {
            payment.peek().is_none_or(|result| result.is_ok() && request.account.is_none())
        });
        if let Some((_, payment)) = payments.iter().find(|(other, _)| *other == request) {
            return payment.clone();
        }
        let faucet = Arc::clone(self);
        let payment = async move {
            let client = faucet.connect_client().await.map_err(|HttpError(error)| error)?;
            let result = faucet.pay_grant(&client, request).await;
            let height = client.get_highest_height();
            result.map_err(|HttpError(error)| ApiError { height, ..error })
        };
        let payment = payment.boxed().shared();
        // The payment continues when its requests time out or disconnect.
        tokio::spawn(payment.clone());
        if payments.len() == MAX_PAYMENT_COUNT {
            payments.pop_front();
        }
        payments.push_back((request, payment.clone()));
        payment
    }

    /// Returns the checkpoint of the first synced node that answers.
    pub async fn fetch_checkpoint(&self) -> Result<CheckpointResponse, HttpError> {
        let requests = self.endpoints.iter().map(|endpoint| {
            Box::pin(async move {
                NodeClient::new(endpoint).get_checkpoint(ReadOptions::default()).await
            })
        });
        let (response, _) = select_ok(requests).await.map_err(|error| {
            create_error(ErrorCode::Unavailable, format!("no node is synced: {error}"))
        })?;
        Ok(response)
    }

    /// The faucet trusts the devnet's own nodes for the current keys, so it works on a chain of
    /// any age and after any idle time.
    async fn connect_client(&self) -> Result<Client, HttpError> {
        let response = self.fetch_checkpoint().await?;
        let config = create_client_config(self.endpoints.clone(), self.chain_id);
        let config = ClientConfig {
            checkpoint: Some(response.checkpoint),
            send_timeout: PAYMENT_TIMEOUT,
            ..config
        };
        Client::connect(config).await.map_err(convert_client_error)
    }

    async fn pay_grant(&self, client: &Client, request: GrantRequest) -> Result<Grant, HttpError> {
        let (public_key, amount) = (request.public_key, GRANT_AMOUNT);
        let operation = match request.account {
            None => Operation::CreateAccount { public_key, amount },
            Some(recipient) => {
                let account = client.get_account(recipient).await.map_err(convert_client_error)?;
                if account.value.public_key != public_key {
                    let message =
                        format!("account {recipient} does not have public_key {public_key}");
                    return Err(create_error(ErrorCode::InvalidRequest, message));
                }
                Operation::Transfer { recipient, amount }
            }
        };
        let result = client.execute_operation(&self.signer, operation).await;
        let execution = result.map_err(convert_client_error)?;
        match (execution.outcome, request.account) {
            (
                SendOutcome::Final {
                    height,
                    outcome: Outcome::Applied(Created::Account(account)),
                    ..
                },
                _,
            )
            | (SendOutcome::Final { height, outcome: Outcome::Applied(_), .. }, Some(account)) => {
                Ok(Grant { account, amount, height })
            }
            (SendOutcome::Final { outcome: Outcome::Failed(failure), .. }, _) => {
                let message = format!("transaction {} failed: {failure}", execution.id);
                Err(create_error(ErrorCode::InvalidRequest, message))
            }
            (outcome, _) => {
                let message = format!("transaction {} has outcome {outcome:?}", execution.id);
                Err(create_error(ErrorCode::Unavailable, message))
            }
        }
    }
}

async fn receive_request(body: Body) -> Result<GrantRequest, HttpError> {
    let Ok(result) = timeout(BODY_TIMEOUT, to_bytes(body, MAX_BODY_BYTES)).await else {
        let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
        return Err(create_error(ErrorCode::InvalidRequest, message));
    };
    let bytes = result.map_err(|error| {
        let message = format!("cannot read a body of at most {MAX_BODY_BYTES} bytes: {error}");
        create_error(ErrorCode::BodyTooLarge, message)
    })?;
    serde_json::from_slice(&bytes).map_err(|error| {
        create_error(ErrorCode::InvalidRequest, format!("invalid JSON body: {error}"))
    })
}

/// Returns an error of height 0, which stands for a request that reached no node.
fn create_error(code: ErrorCode, message: String) -> HttpError {
    HttpError(ApiError::new(code, message, Height(0)))
}

fn convert_client_error(error: ClientError) -> HttpError {
    let code = match error {
        ClientError::NotFound { .. } => ErrorCode::NotFound,
        ClientError::InvalidOperation(_) | ClientError::WouldFail(_) => ErrorCode::InvalidRequest,
        _ => ErrorCode::Unavailable,
    };
    create_error(code, error.to_string())
}

/// A sliding window: the times of the requests that were admitted within [`RATE_WINDOW`].
#[derive(Default)]
struct RateLimiter(VecDeque<Instant>);

impl RateLimiter {
    fn admit_request(&mut self, now: Instant) -> bool {
        while self.0.pop_front_if(|time| now.duration_since(*time) >= RATE_WINDOW).is_some() {}
        let is_admitted = self.0.len() < MAX_REQUEST_COUNT;
        self.0.extend(is_admitted.then_some(now));
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_requests_again_after_window() {
        let (mut limiter, start_time) = (RateLimiter::default(), Instant::now());
        for now in [start_time, start_time + RATE_WINDOW] {
            assert!((0..MAX_REQUEST_COUNT).all(|_| limiter.admit_request(now)));
            assert!(!limiter.admit_request(now + RATE_WINDOW / 2));
        }
    }
}
