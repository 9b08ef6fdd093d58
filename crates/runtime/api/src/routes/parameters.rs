//! Refuses query parameters that a route's description lacks, since a caller would take an ignored
//! filter for an applied one.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use dervanta_types::api::ErrorCode;
use serde_json::{Value, json};
use utoipa::openapi::OpenApi;

use crate::context::Context;
use crate::error::HttpResult;

/// The names of the query parameters, by route and method.
pub(super) struct KnownParameters(HashMap<String, HashMap<Method, Vec<String>>>);

impl KnownParameters {
    pub fn new(document: &OpenApi) -> Self {
        let routes = document.paths.paths.iter().map(|(path, item)| {
            let operations =
                [(Method::GET, &item.get), (Method::HEAD, &item.get), (Method::POST, &item.post)];
            let methods = operations.into_iter().filter_map(|(method, operation)| {
                Some((method, list_names(&json!(operation.as_ref()?.parameters))))
            });
            (path.clone(), methods.collect())
        });
        Self(routes.collect())
    }
}

fn list_names(parameters: &Value) -> Vec<String> {
    let mut names: Vec<String> = (parameters.as_array().into_iter().flatten())
        .filter(|parameter| parameter["in"] == "query")
        .filter_map(|parameter| Some(parameter["name"].as_str()?.into()))
        .collect();
    names.sort_unstable();
    names.dedup();
    names
}

pub(super) async fn reject_unknown_parameters(
    State((context, known)): State<(Arc<Context>, Arc<KnownParameters>)>,
    request: Request,
) -> HttpResult<Request> {
    let reject = |message| context.create_error(ErrorCode::InvalidRequest, message);
    if request.uri().query().is_some()
        && let Some(path) = request.extensions().get::<MatchedPath>()
        && let Some(names) =
            known.0.get(path.as_str()).and_then(|route| route.get(request.method()))
    {
        let Query::<Vec<(String, String)>>(pairs) =
            Query::try_from_uri(request.uri()).map_err(|error| reject(error.body_text()))?;
        if let Some((name, _)) = pairs.iter().find(|(name, _)| !names.contains(name)) {
            let path = path.as_str();
            return Err(reject(format!(
                "route {path} takes the parameters {names:?}, not {name:?}"
            )));
        }
    }
    Ok(request)
}
