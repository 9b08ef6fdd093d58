//! The rules of reads that wait: staleness, `min_height`, state certificates and long polls.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::{GroupId, Height, KeyPath};
use tokio::time::{Instant, timeout_at};

use crate::context::Context;
use crate::error::HttpResult;
use crate::quota::Resource;
use crate::{Access, Backend, Progress, ReadResult};

/// A response that describes the state of one height.
pub(crate) trait StateAnswer {
    fn get_height(&self) -> Height;
}

impl StateAnswer for StateResponse {
    fn get_height(&self) -> Height {
        self.height
    }
}

impl<R> StateAnswer for RecordResponse<R> {
    fn get_height(&self) -> Height {
        self.height
    }
}

impl Context {
    /// Fails unless the node is synced.
    pub fn check_synced(&self) -> HttpResult<()> {
        let StatusResponse { synced, height, timestamp_ms, clock_ms, .. } =
            self.backend.status.get_status();
        if synced {
            return Ok(());
        }
        let message = format!(
            "the node is not synced: its newest block has height {height} and timestamp_ms \
             {timestamp_ms}, and its clock reads {clock_ms}; use another node, or pass \
             allow_stale=true to read its state"
        );
        Err(self.create_error(ErrorCode::NotSynced, message))
    }

    /// Fails while validators without a bond may have signed some of the node's blocks.
    pub fn check_verified(&self) -> HttpResult<()> {
        if !self.backend.status.has_unverified_blocks() {
            return Ok(());
        }
        let message = "the node is catching up from an expired tip, and serves no data until it has \
                       reached its checkpoint; use another node";
        Err(self.create_error(ErrorCode::NotSynced, message))
    }

    /// Runs `read`, a read of current state, under the rules of `options`.
    pub async fn read_current_state<T: Send + 'static>(
        &self,
        options: ReadOptions,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.read_when_ready(options, || self.run_read(read.clone())).await
    }

    /// Like [`Self::read_current_state`], for a `read` that is cheaper than a thread switch.
    ///
    /// The backend proves from its newest certified state. The tip's certificate may never arrive
    /// during a pause, but the client may have seen the tip. An earlier state therefore needs
    /// `allow_stale`, and the client's own `min_height`.
    pub async fn read_current_record<T: StateAnswer + Send + 'static>(
        &self,
        options: ReadOptions,
        has_min_height: bool,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        let min_height = match options.allow_stale && has_min_height {
            true => options.min_height,
            false => options.min_height.max(self.get_progress().height),
        };
        let run_read = || async {
            let answer = self.run_short_read(read.clone()).await?;
            if answer.get_height() >= min_height {
                return Ok(answer);
            }
            let message = format!(
                "the state certificate of height {min_height} has not arrived; allow_stale=true \
                 with a lower min_height reads the newest certified state"
            );
            Err(self.create_error(ErrorCode::Unavailable, message))
        };
        if options.proof
            && options.allow_stale
            && self.check_synced().is_err()
            && let Ok(answer) = run_read().await
        {
            return Ok(answer);
        }
        self.read_when_ready(options, run_read).await
    }

    /// Like [`Self::read_current_state`], for a `read` that rebuilds a Merkle tree.
    pub async fn read_long_proof<T: Send + 'static>(
        &self,
        options: ReadOptions,
        read: impl Fn(&Backend) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.read_when_ready(options, || self.run_long_proof(read.clone())).await
    }

    /// Reads the path from `start_height` to `group_id`. A new group can certify a state before its
    /// key is logged, so this waits for an older group's certificate of it.
    pub async fn read_key_path(
        &self,
        start_height: Height,
        group_id: GroupId,
    ) -> HttpResult<KeyPath> {
        let deadline = Instant::now() + self.limits.read_wait_timeout;
        self.wait_for_height(start_height, deadline).await?;
        loop {
            let read_progress = self.get_progress();
            let result = self
                .run_read(move |backend, _| backend.keys.read_key_path(start_height, group_id))
                .await;
            let has_advanced = |progress: &Progress| *progress != read_progress;
            if !(is_unavailable(&result) && self.wait_for_progress(deadline, has_advanced).await?) {
                return result;
            }
        }
    }

    async fn read_when_ready<T, F: Future<Output = HttpResult<T>>>(
        &self,
        options: ReadOptions,
        run_read: impl Fn() -> F,
    ) -> HttpResult<T> {
        let check_staleness = || if options.allow_stale { Ok(()) } else { self.check_synced() };
        let deadline = Instant::now() + self.limits.read_wait_timeout;
        check_staleness()?;
        self.wait_for_height(options.min_height, deadline).await?;
        loop {
            let is_ready = |progress: &Progress| progress.is_certified() || !options.proof;
            let is_ready = self.wait_for_progress(deadline, is_ready).await?;
            check_staleness()?;
            let awaited_progress = self.get_progress();
            let result = run_read().await;
            // A block that arrives between the wait and the read has no certificate yet.
            let is_superseded =
                !awaited_progress.is_certified() || self.get_progress() != awaited_progress;
            if !(options.proof && is_ready && is_unavailable(&result) && is_superseded) {
                return result;
            }
        }
    }

    /// Returns as soon as any query has a proof, or after `wait_ms`.
    pub async fn poll_receipts(&self, request: ReceiptsRequest) -> HttpResult<ReceiptsResponse> {
        let deadline = Instant::now() + Duration::from_millis(request.wait_ms.min(MAX_WAIT_MS));
        // The first query is free, so that large requests cannot exclude a player's own.
        let charged_count = request.queries.len().saturating_sub(1);
        let _permit = self.reserve_quota(Resource::ReceiptQueries, charged_count)?;
        let queries: Arc<[ReceiptQuery]> = request.queries.into();
        loop {
            let read_progress = self.get_progress();
            let queries = queries.clone();
            let response = self.run_read(move |backend, access| {
                backend.transactions.read_receipts(&queries, access)
            });
            let response = response.await?;
            if response.state.is_some() || Instant::now() >= deadline {
                return Ok(response);
            }
            // A response takes ten times the memory of its queries.
            drop(response);
            // Only a new certificate can make an outcome provable.
            let is_ready =
                |progress: &Progress| progress.certified_height > read_progress.certified_height;
            self.wait_for_progress(deadline, is_ready).await?;
        }
    }

    pub fn get_progress(&self) -> Progress {
        *self.backend.status.subscribe_progress().borrow()
    }

    async fn wait_for_height(&self, min_height: Height, deadline: Instant) -> HttpResult<()> {
        if self.wait_for_progress(deadline, |progress| progress.height >= min_height).await? {
            return Ok(());
        }
        let timeout = self.limits.read_wait_timeout;
        let message = format!("the node did not reach min_height {min_height} within {timeout:?}");
        Err(self.create_error(ErrorCode::HeightNotReached, message))
    }

    /// Returns whether `is_ready` held by `deadline`.
    async fn wait_for_progress(
        &self,
        deadline: Instant,
        is_ready: impl Fn(&Progress) -> bool,
    ) -> HttpResult<bool> {
        let mut receiver = self.backend.status.subscribe_progress();
        if is_ready(&receiver.borrow()) {
            return Ok(true);
        }
        let _permit = self.reserve_quota(Resource::LongPolls, 1)?;
        Ok(matches!(timeout_at(deadline, receiver.wait_for(is_ready)).await, Ok(Ok(_))))
    }
}

fn is_unavailable<T>(result: &HttpResult<T>) -> bool {
    result.as_ref().is_err_and(|error| error.0.code == ErrorCode::Unavailable)
}
