//! The routes of validators, groups and DKGs.

use axum::Json;
use axum::extract::State;
use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::*;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::openapi::errors::{RecordErrors, StateErrors};
use super::{ApiRouter, ContextState, FreshnessOptions, JsonResult, check_count};
use crate::context::Context;
use crate::error::{HttpError, HttpResult};
use crate::extract::{PathValue, QueryValue};
use crate::{Backend, ReadResult};

/// Reads a page, given its cursor and its limit.
trait PageReader<V>:
    Fn(&Backend, u32, usize) -> ReadResult<ViewPage<V>> + Copy + Send + 'static
{
}

impl<V, F> PageReader<V> for F where
    F: Fn(&Backend, u32, usize) -> ReadResult<ViewPage<V>> + Copy + Send + 'static
{
}

fn read_validators(
    backend: &Backend,
    cursor: u32,
    limit: usize,
) -> ReadResult<ViewPage<ValidatorView>> {
    backend.membership.read_validators(cursor, limit)
}

fn read_dkgs(backend: &Backend, cursor: u32, limit: usize) -> ReadResult<ViewPage<DkgView>> {
    backend.membership.read_dkgs(cursor, limit)
}

fn create_group_reader(stage: Option<GroupStage>) -> impl PageReader<GroupView> {
    move |backend: &Backend, cursor, limit| backend.membership.read_groups(stage, cursor, limit)
}

pub(super) fn build_view_router() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(list_validators))
        .routes(routes!(get_validator))
        .routes(routes!(list_groups))
        .routes(routes!(get_group))
        .routes(routes!(list_dkgs))
        .routes(routes!(get_dkg))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ViewPageOptions {
    /// The `next_cursor` of the previous page, or the least ID to list.
    #[serde(default)]
    #[param(maximum = 9007199254740991_u64)]
    cursor: u64,
    /// Maximum number of entries.
    #[param(minimum = 1, maximum = 200, default = 200)]
    limit: Option<usize>,
}

/// Lists the registered validators, by ascending ID.
#[utoipa::path(
    get,
    path = "/v1/validators",
    tag = "membership",
    params(FreshnessOptions, ViewPageOptions),
    responses((status = 200, body = ViewPage<ValidatorView>), StateErrors)
)]
async fn list_validators(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(page): QueryValue<ViewPageOptions>,
) -> JsonResult<ViewPage<ValidatorView>> {
    read_page(&context, read_validators, options, page).await.map(Json)
}

/// Returns a validator.
#[utoipa::path(
    get,
    path = "/v1/validators/{id}",
    tag = "membership",
    params(("id" = ValidatorId, Path), FreshnessOptions),
    responses((status = 200, body = ViewResponse<ValidatorView>), RecordErrors)
)]
async fn get_validator(
    State(context): ContextState,
    PathValue(id): PathValue<u32>,
    QueryValue(options): QueryValue<FreshnessOptions>,
) -> JsonResult<ViewResponse<ValidatorView>> {
    read_entry(&context, read_validators, options, id).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct GroupFilter {
    /// Lists only the groups in this stage.
    stage: Option<GroupStage>,
}

/// Lists the groups that have qualified, by ascending ID.
#[utoipa::path(
    get,
    path = "/v1/groups",
    tag = "membership",
    params(GroupFilter, FreshnessOptions, ViewPageOptions),
    responses((status = 200, body = ViewPage<GroupView>), StateErrors)
)]
async fn list_groups(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(page): QueryValue<ViewPageOptions>,
    QueryValue(GroupFilter { stage }): QueryValue<GroupFilter>,
) -> JsonResult<ViewPage<GroupView>> {
    if stage == Some(GroupStage::Other) {
        let message = "stage is not qualified, active or retired".to_owned();
        return Err(context.create_error(ErrorCode::InvalidRequest, message));
    }
    read_page(&context, create_group_reader(stage), options, page).await.map(Json)
}

/// Returns a group.
#[utoipa::path(
    get,
    path = "/v1/groups/{id}",
    tag = "membership",
    params(("id" = GroupId, Path), FreshnessOptions),
    responses((status = 200, body = ViewResponse<GroupView>), RecordErrors)
)]
async fn get_group(
    State(context): ContextState,
    PathValue(id): PathValue<u32>,
    QueryValue(options): QueryValue<FreshnessOptions>,
) -> JsonResult<ViewResponse<GroupView>> {
    read_entry(&context, create_group_reader(None), options, id).await.map(Json)
}

/// Lists the DKGs in progress, by ascending group ID.
#[utoipa::path(
    get,
    path = "/v1/dkgs",
    tag = "membership",
    params(FreshnessOptions, ViewPageOptions),
    responses((status = 200, body = ViewPage<DkgView>), StateErrors)
)]
async fn list_dkgs(
    State(context): ContextState,
    QueryValue(options): QueryValue<FreshnessOptions>,
    QueryValue(page): QueryValue<ViewPageOptions>,
) -> JsonResult<ViewPage<DkgView>> {
    read_page(&context, read_dkgs, options, page).await.map(Json)
}

/// Returns the DKG of a group while it is in progress.
#[utoipa::path(
    get,
    path = "/v1/dkgs/{id}",
    tag = "membership",
    params(("id" = GroupId, Path), FreshnessOptions),
    responses((status = 200, body = ViewResponse<DkgView>), RecordErrors)
)]
async fn get_dkg(
    State(context): ContextState,
    PathValue(id): PathValue<u32>,
    QueryValue(options): QueryValue<FreshnessOptions>,
) -> JsonResult<ViewResponse<DkgView>> {
    read_entry(&context, read_dkgs, options, id).await.map(Json)
}

/// Returns the ID in `cursor`, and raises the `min_height` of `options` to the cursor's height.
pub(super) fn apply_view_cursor(
    context: &Context,
    cursor: u64,
    options: &mut FreshnessOptions,
) -> HttpResult<u32> {
    let (height, first_id) = decode_view_cursor(cursor).ok_or_else(|| {
        let message = format!("cursor {cursor} does not belong to this list");
        context.create_error(ErrorCode::InvalidRequest, message)
    })?;
    // A node below the previous page would omit the entries that it has not reached.
    options.min_height = options.min_height.max(Some(height));
    Ok(first_id)
}

async fn read_page<V: MembershipView>(
    context: &Context,
    reader: impl PageReader<V>,
    mut options: FreshnessOptions,
    ViewPageOptions { cursor, limit }: ViewPageOptions,
) -> HttpResult<ViewPage<V>> {
    let limit = limit.unwrap_or(MAX_VIEW_PAGE_SIZE);
    check_count(context, "limit", limit, MAX_VIEW_PAGE_SIZE)?;
    let first_id = apply_view_cursor(context, cursor, &mut options)?;
    let read = move |backend: &Backend, _| reader(backend, first_id, limit);
    context.read_current_state(options.into(), read).await
}

async fn read_entry<V: MembershipView>(
    context: &Context,
    reader: impl PageReader<V>,
    options: FreshnessOptions,
    id: u32,
) -> HttpResult<ViewResponse<V>> {
    let page = ViewPageOptions { cursor: id.into(), limit: Some(1) };
    let ViewPage { height, mut entries, .. } = read_page(context, reader, options, page).await?;
    let entry = entries.pop().filter(|entry| entry.get_id() == id);
    entry.map(|entry| ViewResponse { height, entry }).ok_or_else(|| {
        let message = format!("{} {id} does not exist", V::KIND);
        HttpError(ApiError::new(ErrorCode::NotFound, message, height))
    })
}
