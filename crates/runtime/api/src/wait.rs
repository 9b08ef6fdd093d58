//! The rules of reads that wait: staleness, `min_height`, state certificates and long polls.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::{GroupId, Height, KeyPath};
use tokio::time::{Instant, timeout_at};

use crate::context::Context;
use crate::error::HttpResult;
use crate::quota::{Pool, Resource};
use crate::{Access, Backend, Progress, ReadResult};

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

    /// Runs `read`, a read of current state, under the rules of `options`.
    pub async fn read_current_state<T: Send + 'static>(
        &self,
        options: ReadOptions,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.read_when_ready(options, || self.run_read(read.clone())).await
    }

    /// Like [`Self::read_current_state`], for a `read` that is cheaper than a thread switch.
    pub async fn read_current_record<T: Send + 'static>(
        &self,
        options: ReadOptions,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.read_when_ready(options, || self.run_short_read(read.clone())).await
    }

    /// Like [`Self::read_current_state`], for a `read` that rebuilds the account tree.
    pub async fn read_balance_proof<T: Send + 'static>(
        &self,
        options: ReadOptions,
        read: impl Fn(&Backend) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.read_when_ready(options, || self.run_long_proof(Pool::BalanceProof, read.clone()))
            .await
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
        let is_ready = |progress: &Progress| {
            progress.has_state && (progress.has_certificate || !options.proof)
        };
        self.wait_for_progress(deadline, is_ready).await?;
        check_staleness()?;
        run_read().await
    }

    /// Waits for the state certificate of `height` if its block is executed, since a client can learn
    /// of that height from a checkpoint or from the next beacon.
    pub async fn wait_for_certificate(&self, height: Height) -> HttpResult<()> {
        let deadline = Instant::now() + self.limits.read_wait_timeout;
        let is_ready =
            |progress: &Progress| height <= progress.height || height > progress.executed_height;
        self.wait_for_progress(deadline, is_ready).await.map(drop)
    }

    /// Returns as soon as any query has a proof, or after `wait_ms`. If the caller `can_fail_over`, it
    /// fails at once where another node may know more.
    pub async fn poll_receipts(
        &self,
        request: ReceiptsRequest,
        can_fail_over: bool,
    ) -> HttpResult<ReceiptsResponse> {
        let deadline = Instant::now() + Duration::from_millis(request.wait_ms.min(MAX_WAIT_MS));
        // The first query is free, so that large requests cannot exclude a player's own.
        let charged_count = request.queries.len().saturating_sub(1);
        let _permit = self.reserve_quota(Resource::ReceiptQueries, charged_count)?;
        let queries: Arc<[ReceiptQuery]> = request.queries.into();
        let sync_result = if can_fail_over { self.check_synced() } else { Ok(()) };
        loop {
            let read_progress = self.get_progress();
            let queries = queries.clone();
            let response = self.run_read(move |backend, access| {
                backend.transactions.read_receipts(&queries, access)
            });
            let response = response.await?;
            let lacks_block = (response.results.iter()).any(|result| {
                matches!(result.cause, Some(UnknownCause::Pruned | UnknownCause::Unavailable))
            });
            if can_fail_over && lacks_block {
                let message = "this node lacks a block that the search needs; use another node";
                return Err(self.create_error(ErrorCode::Unavailable, message));
            }
            if sync_result.is_err() && response.state.is_none() {
                return sync_result.map(|()| response);
            }
            if response.state.is_some() || Instant::now() >= deadline {
                return Ok(response);
            }
            let is_unfinished = (response.results.iter())
                .any(|result| result.cause == Some(UnknownCause::ReadLimit));
            // A response takes ten times the memory of its queries.
            drop(response);
            if is_unfinished {
                continue;
            }
            // Only a new certificate can make an outcome provable.
            let is_ready = |progress: &Progress| progress.height > read_progress.height;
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
