//! Buys plays, and waits for their verified results.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dervanta_types::api::ErrorCode;
use dervanta_types::market_api::{PlayId, PlayOptions, PlayResultProof};
use dervanta_types::*;

use super::play_proof::VerifiedPlay;
use crate::VerificationError::MissingField;
use crate::read::is_transient;
use crate::{Client, ClientError, Execution, NodeClient, NodeError, SendOutcome, Signer};

/// Duration of one long poll, and thus the most that a node which withholds a result delays it.
const POLL_WAIT_MS: u64 = 1000;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// How far a purchase of plays must have come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PlayStage {
    /// The next beacon has decided the outcomes. It usually arrives together with the receipt.
    Decided,
    /// The next block has paid the prizes, so [`VerifiedPlay::prizes`] is present.
    Settled,
}

/// The result of [`Client::execute_play`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PlayExecution {
    /// The purchase.
    pub execution: Execution,
    /// Present if the purchase is applied. After an error the prizes are still paid, so do not buy
    /// again, but pass [`list_plays`] to [`Client::wait_for_play`].
    pub result: Option<Result<VerifiedPlay, ClientError>>,
}

/// Returns the purchases of plays that a transaction with `outcome` has made, in order.
pub fn list_plays(outcome: &SendOutcome) -> Vec<PlayId> {
    let SendOutcome::Final { height, outcome: Outcome::Applied(first), group, .. } = outcome else {
        return Vec::new();
    };
    let created = match group.as_deref() {
        Some(GroupOutcome::Applied(created)) => created,
        _ => std::slice::from_ref(first),
    };
    Vec::from_iter(created.iter().filter_map(|created| match *created {
        Created::Plays { play_index } => Some(PlayId { height: *height, index: play_index }),
        _ => None,
    }))
}

impl Client {
    /// Buys the plays of `request`, and waits until they are decided. An error means that nothing was
    /// sent. [`create_play_request`](crate::create_play_request) builds the request.
    pub async fn execute_play(
        &self,
        signer: &Signer,
        request: PlayRequest,
    ) -> Result<PlayExecution, ClientError> {
        let execution =
            self.execute_operation(signer, MarketOperation::Play(request).into()).await?;
        let result = match list_plays(&execution.outcome).first() {
            Some(&id) => {
                Some(self.wait_for_play(id, PlayStage::Decided, self.config.send_timeout).await)
            }
            None => None,
        };
        Ok(PlayExecution { execution, result })
    }

    /// Returns the result of the purchase `id` once it has reached `stage`. It waits through a pause
    /// of the chain and an outage of the endpoints. An old play needs a node with an index.
    pub async fn wait_for_play(
        &self,
        id: PlayId,
        stage: PlayStage,
        wait_timeout: Duration,
    ) -> Result<VerifiedPlay, ClientError> {
        let options = PlayOptions { wait_ms: POLL_WAIT_MS, settled: stage == PlayStage::Settled };
        let is_awaited = &AtomicBool::new(false);
        let fetch_play = |node| async move {
            self.fetch_play(node, id, options).await.inspect_err(|error| {
                is_awaited
                    .fetch_or(error.get_code() == Some(ErrorCode::NotFinal), Ordering::Relaxed);
            })
        };
        let poll_play = async {
            loop {
                let result = match stage {
                    PlayStage::Decided => self.endpoints.read_with_failover(fetch_play).await,
                    // Every node takes a round, so hedging would only multiply the requests.
                    PlayStage::Settled => {
                        self.endpoints.read_within(self.config.read_timeout, fetch_play).await
                    }
                };
                match result {
                    Err(ClientError::Exhausted { ref error, .. })
                        if error.is_missing_data()
                            && !is_awaited.swap(false, Ordering::Relaxed) =>
                    {
                        return result;
                    }
                    Err(error) if is_transient(&error) => tokio::time::sleep(RETRY_INTERVAL).await,
                    result => return result,
                }
            }
        };
        let result = tokio::time::timeout(wait_timeout, poll_play).await;
        result.map_err(|_| ClientError::PlayTimeout {
            height: id.height,
            index: id.index,
            wait_timeout,
        })?
    }

    async fn fetch_play(
        &self,
        node: &NodeClient,
        id: PlayId,
        options: PlayOptions,
    ) -> Result<VerifiedPlay, NodeError> {
        let response = node.get_play(id, options).await?;
        if options.settled && matches!(response.proof, PlayResultProof::Pending(_)) {
            return Err(MissingField("settled play").into());
        }
        let state = self.accept_state(node, &response.state).await?;
        Ok(self.verifier.verify_play(&state, id, &response.proof)?)
    }
}
