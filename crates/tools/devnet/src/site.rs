//! The devnet's web site: the explorer's files, its `/config.json`, a checkpoint, and the faucet.

use std::env;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get};
use axum::{Json, Router};
use dervanta_api::serve_router;
use serde_json::json;
use tokio::net::TcpListener;
use tower_http::cors::CorsLayer;
use tower_http::services::{ServeDir, ServeFile};

use super::DevnetManifest;
use super::faucet::{Faucet, handle_faucet_request};

/// What a user without the explorer's files reads instead of its URL.
pub(super) const MISSING_EXPLORER_HINT: &str =
    "not installed; use `./dev run` or a release archive, or pass --explorer-directory";

const CONFIG_VERSION: u32 = 1;
/// The name of the explorer's directory in a release archive, beside the executable.
const EXPLORER_DIRECTORY_NAME: &str = "explorer";
const INDEX_FILE_NAME: &str = "index.html";
/// `/config.json` lists the first nodes, up to this number.
const MAX_ENDPOINT_COUNT: usize = 16;
const MAX_CONNECTION_COUNT: usize = 256;
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the directory of the built explorer: `requested_directory`, which must hold it, or
/// else the one beside the executable if that exists.
pub(super) fn find_explorer(requested_directory: Option<&Path>) -> Result<Option<PathBuf>> {
    let has_index = |directory: &Path| directory.join(INDEX_FILE_NAME).is_file();
    if let Some(directory) = requested_directory {
        ensure!(
            has_index(directory),
            "--explorer-directory {directory:?} has no {INDEX_FILE_NAME}; expected a built explorer"
        );
        return Ok(Some(directory.to_owned()));
    }
    // The user may start the executable through a symbolic link on the PATH.
    let executable = env::current_exe()?.canonicalize()?;
    let directory = executable.with_file_name(EXPLORER_DIRECTORY_NAME);
    Ok(has_index(&directory).then_some(directory))
}

/// Listens on loopback. Only a `requested_port` that is taken is an error; without one, the port
/// is the one below `base_port`, or else any free one.
pub(super) async fn bind_site(requested_port: Option<u16>, base_port: u16) -> Result<TcpListener> {
    let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    if let Some(port) = requested_port {
        let result = bind_port(port).await;
        return result.with_context(|| format!("cannot listen on --explorer-port {port}"));
    }
    match bind_port(base_port.saturating_sub(1)).await {
        Ok(listener) => Ok(listener),
        Err(_) => bind_port(0).await.context("cannot listen on any port for the explorer"),
    }
}

/// Serves the site of the devnet that `manifest` describes. Returns only on failure.
pub(super) async fn serve_site(
    listener: TcpListener,
    manifest: DevnetManifest,
    explorer_directory: Option<PathBuf>,
) -> Result<()> {
    let mut endpoints = manifest.list_api_urls();
    endpoints.truncate(MAX_ENDPOINT_COUNT);
    let config = json!({
        "version": CONFIG_VERSION,
        "chain_id": manifest.chain_id,
        "endpoints": endpoints,
        "checkpoint_url": format!("http://{}/checkpoint.json", listener.local_addr()?),
        "faucet_url": format!("http://{}/faucet", listener.local_addr()?),
    });
    let faucet = Arc::new(Faucet::new(&manifest, endpoints));
    let get_checkpoint =
        async |State(faucet): State<Arc<Faucet>>| faucet.fetch_checkpoint().await.map(Json);
    let router = Router::new()
        .route("/config.json", get(|| async { Json(config) }))
        .route("/checkpoint.json", get(get_checkpoint).with_state(faucet.clone()))
        .route("/faucet", any(handle_faucet_request).with_state(faucet))
        // The layer covers only the routes above, so another origin cannot read the files.
        .layer(CorsLayer::permissive())
        .fallback(|request| serve_file(explorer_directory, request))
        .layer(map_response(add_common_headers));
    Ok(serve_router(listener, router, MAX_CONNECTION_COUNT, HEADER_TIMEOUT).await?)
}

/// A path without a file extension is a page, which the explorer routes in the browser.
/// [`ServeDir`] refuses every other path that would leave the directory.
async fn serve_file(explorer_directory: Option<PathBuf>, request: Request) -> Response {
    let Some(directory) = explorer_directory else {
        let message = format!("The explorer is {MISSING_EXPLORER_HINT}.\n");
        return (StatusCode::NOT_FOUND, message).into_response();
    };
    let result = match Path::new(request.uri().path()).extension() {
        None => ServeFile::new(directory.join(INDEX_FILE_NAME)).try_call(request).await,
        Some(_) => {
            let mut service = ServeDir::new(directory).append_index_html_on_directories(false);
            service.try_call(request).await
        }
    };
    result.map_err(|_| StatusCode::NOT_FOUND).into_response()
}

async fn add_common_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    // The next devnet on this port has another chain ID, and may have another build.
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    // The explorer holds a wallet, and a page's own policy cannot forbid that another frames it.
    let policy = HeaderValue::from_static("frame-ancestors 'none'");
    headers.insert(header::CONTENT_SECURITY_POLICY, policy);
    response
}
