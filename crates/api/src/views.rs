//! The routes of validators, groups and DKGs.

use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router};
use dervanta_types::api::{ErrorCode, ReadOptions};
use dervanta_types::{MAX_VIEW_PAGE_SIZE, MembershipView, ViewPage, ViewResponse};

use crate::context::Context;
use crate::error::HttpResult;
use crate::extract::{PathValue, QueryValue};
use crate::routes::{ContextState, PageOptions, check_count};
use crate::{Backend, ReadResult};

/// Reads a page, given its cursor and its limit.
type PageReader<V> = fn(&dyn Backend, u32, usize) -> ReadResult<ViewPage<V>>;

pub(crate) fn build_view_router() -> Router<Arc<Context>> {
    build_routes(|backend, cursor, limit| backend.read_validators(cursor, limit))
        .merge(build_routes(|backend, cursor, limit| backend.read_groups(cursor, limit)))
        .merge(build_routes(|backend, cursor, limit| backend.read_dkgs(cursor, limit)))
}

fn build_routes<V: MembershipView>(reader: PageReader<V>) -> Router<Arc<Context>> {
    let get_page = move |context: ContextState,
                         QueryValue(options),
                         QueryValue(PageOptions { cursor, limit })| async move {
        let limit = limit.unwrap_or(MAX_VIEW_PAGE_SIZE);
        check_count(&context, "limit", limit, MAX_VIEW_PAGE_SIZE)?;
        read_page(&context, reader, options, cursor, limit).await.map(Json)
    };
    let get_entry = move |context: ContextState, PathValue(id), QueryValue(options)| async move {
        let ViewPage { height, mut entries, .. } =
            read_page(&context, reader, options, id, 1).await?;
        let entry = entries.pop().filter(|entry| entry.get_id() == id);
        entry.map(|entry| Json(ViewResponse { height, entry })).ok_or_else(|| {
            context.create_error(ErrorCode::NotFound, format!("{} {id} does not exist", V::KIND))
        })
    };
    Router::new()
        .route(&format!("/v1/{}s", V::KIND), get(get_page))
        .route(&format!("/v1/{}s/{{id}}", V::KIND), get(get_entry))
}

async fn read_page<V: MembershipView>(
    context: &Context,
    reader: PageReader<V>,
    options: ReadOptions,
    cursor: u32,
    limit: usize,
) -> HttpResult<ViewPage<V>> {
    let options = ReadOptions { proof: false, ..options };
    context.read_current_state(options, move |backend, _| reader(backend, cursor, limit)).await
}
