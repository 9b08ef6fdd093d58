//! The accept loop.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::context::Context;
use crate::routes::build_router;
use crate::{ApiLimits, Backend, IndexBackend};

/// Maximum size of a connection's read buffer, and so of a request's headers.
const MAX_CONNECTION_BUFFER_BYTES: usize = 64 * 1024;
/// Delay after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Time after which the kernel closes a connection whose peer does not read its response.
#[cfg(target_os = "linux")]
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// Unsent bytes at which the kernel accepts no more, instead of buffering megabytes for a slow peer.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 * 1024;

/// Serves the API with the default limits. Dropping the future closes every connection.
pub async fn serve_api(
    listener: TcpListener,
    backend: Arc<dyn Backend>,
    index: Option<Arc<dyn IndexBackend>>,
) -> io::Result<()> {
    serve_api_with_limits(listener, backend, index, ApiLimits::default()).await
}

/// Serves the API within `limits`. Dropping the future closes every connection.
pub async fn serve_api_with_limits(
    listener: TcpListener,
    backend: Arc<dyn Backend>,
    index: Option<Arc<dyn IndexBackend>>,
    limits: ApiLimits,
) -> io::Result<()> {
    tracing::info!(address = %listener.local_addr()?, "serving the HTTP API");
    let ApiLimits { max_connection_count, header_timeout, .. } = limits;
    let context = Arc::new(Context::new(backend, index, limits));
    let router = build_router(context.clone());
    tokio::select! {
        () = context.events.relay_notifications(&*context.backend) => {
            Err(io::Error::other("the backend has stopped"))
        }
        result = serve_router(listener, router, max_connection_count, header_timeout) => result,
    }
}

/// Serves `router` on at most `max_connection_count` connections, and closes one whose request
/// headers do not arrive within `header_timeout`.
pub async fn serve_router(
    listener: TcpListener,
    router: Router,
    max_connection_count: usize,
    header_timeout: Duration,
) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(result) = connections.join_next() => {
                if let Ok(Err(error)) = result {
                    tracing::debug!(%error, "an API connection failed");
                }
            }
            result = listener.accept(), if connections.len() < max_connection_count.max(1) => {
                match result {
                    Ok((stream, _)) => {
                        connections.spawn(serve_connection(stream, router.clone(), header_timeout));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an API connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    router: Router,
    header_timeout: Duration,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    }
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(header_timeout)
        .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
        .map_err(io::Error::other)
}
