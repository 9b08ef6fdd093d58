//! A request to the marketplace index, and its wait for the index to reach the node's height.

use std::sync::Arc;

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use dervanta_types::api::{ErrorCode, ReadOptions};
use dervanta_types::marketplace::{HistoryRange, ListOptions, MAX_LIST_LIMIT};
use tokio::time::{Instant, timeout_at};

use super::{FreshnessOptions, check_count};
use crate::context::Context;
use crate::error::{HttpError, HttpResult};
use crate::extract::QueryValue;
use crate::quota::Resource;
use crate::{Access, IndexBackend, IndexResult, PageRequest, Progress};

/// The parameters that all marketplace routes share. Extraction fails on a node with no index.
#[derive(Clone)]
pub(super) struct IndexRequest {
    pub context: Arc<Context>,
    index: Arc<dyn IndexBackend>,
    pub options: ReadOptions,
    list: ListOptions,
    range: HistoryRange,
}

impl FromRequestParts<Arc<Context>> for IndexRequest {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, context: &Arc<Context>) -> HttpResult<Self> {
        let index = context.get_index()?;
        let QueryValue::<FreshnessOptions>(options) =
            QueryValue::from_request_parts(parts, context).await?;
        let QueryValue::<ListOptions>(list) =
            QueryValue::from_request_parts(parts, context).await?;
        let QueryValue(range) = QueryValue::from_request_parts(parts, context).await?;
        check_count(context, "limit", list.limit, MAX_LIST_LIMIT)?;
        Ok(Self { context: context.clone(), index, options: options.into(), list, range })
    }
}

impl IndexRequest {
    pub fn allow_staleness(&self) -> Self {
        Self { options: ReadOptions { allow_stale: true, ..self.options }, ..self.clone() }
    }

    pub async fn read_memory<T: Send + 'static>(
        &self,
        read: impl Fn(&dyn IndexBackend, PageRequest) -> IndexResult<T> + Copy + Send + 'static,
    ) -> HttpResult<Json<T>> {
        self.read_when_indexed(Access::MemoryOnly, read).await.map(Json)
    }

    pub async fn read_disk<T: Send + 'static>(
        &self,
        read: impl Fn(&dyn IndexBackend, PageRequest) -> IndexResult<T> + Copy + Send + 'static,
    ) -> HttpResult<Json<T>> {
        self.read_when_indexed(Access::Disk, read).await.map(Json)
    }

    /// Repeats `read` while the index is below `min_height`, or, without `allow_stale`, below the
    /// node's height at the start of the request.
    async fn read_when_indexed<T: Send + 'static>(
        &self,
        required_access: Access,
        read: impl Fn(&dyn IndexBackend, PageRequest) -> IndexResult<T> + Copy + Send + 'static,
    ) -> HttpResult<T> {
        let Self { context, options, list, range, .. } = self;
        let deadline = Instant::now() + context.limits.read_wait_timeout;
        let Progress { height: node_height, has_state, .. } = context.get_progress();
        if !has_state {
            context.check_synced()?;
        }
        let min_height = if options.allow_stale {
            options.min_height
        } else {
            options.min_height.max(node_height)
        };
        let page = PageRequest { list: *list, range: *range, has_returns: false, min_height };
        loop {
            let (index, mut advances) = (self.index.clone(), self.index.subscribe_advances());
            let result = context.read_current_state(*options, move |_, access| {
                if required_access == Access::Disk {
                    access.require_disk()?;
                }
                Ok(read(&*index, page))
            });
            match result.await? {
                Err(error) if error.code == ErrorCode::HeightNotReached => {
                    let _permit = context.reserve_quota(Resource::LongPolls, 1)?;
                    if !matches!(timeout_at(deadline, advances.changed()).await, Ok(Ok(()))) {
                        return Err(HttpError(error));
                    }
                }
                result => return result.map_err(HttpError),
            }
        }
    }
}
