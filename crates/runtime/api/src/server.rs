//! The accept loop.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::{Arc, Once};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, Request};
use dervanta_network::check_inbound_descriptor;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::context::Context;
use crate::proxies::{TrustedProxy, find_client_address};
use crate::quota::{Connection, Quotas, Resource};
use crate::routes::build_router;
use crate::{ApiLimits, Backend, IndexBackend};

/// Maximum size of a connection's read buffer, and so of a request's headers.
const MAX_CONNECTION_BUFFER_BYTES: usize = 16 * 1024;
/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 4096;
/// Evicted connections whose tasks have yet to close their sockets.
const MAX_CLOSING_CONNECTION_COUNT: usize = 16;
/// Delay after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Time for which a connection discards its input after its last response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// Input that a connection discards at most. It covers a body of the maximum size.
const MAX_LINGER_BYTES: u64 = 4 << 20;
/// Time after which the kernel closes a connection whose peer does not read its response.
#[cfg(target_os = "linux")]
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// Unsent bytes at which the kernel accepts no more, instead of buffering megabytes for a slow peer.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 * 1024;

/// Serves the API within `limits`. Dropping the future closes every connection.
pub async fn serve_api(
    listener: TcpListener,
    backend: Backend,
    index: Option<Arc<dyn IndexBackend>>,
    limits: ApiLimits,
) -> io::Result<()> {
    tracing::info!(address = %listener.local_addr()?, "serving the HTTP API");
    let (quotas, header_timeout) = (limits.create_quotas(), limits.header_timeout);
    let proxies = limits.trusted_proxies.as_slice().into();
    let context = Arc::new(Context::new(backend, index, limits)?);
    let router = build_router(context.clone());
    tokio::select! {
        () = context.events.relay_notifications(&context.backend) => {
            Err(io::Error::other("the backend has stopped"))
        }
        result = accept_connections(listener, router, quotas, proxies, header_timeout) => result,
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
    let quotas = Quotas::new([(Resource::Connections, max_connection_count)]);
    accept_connections(listener, router, quotas, Arc::default(), header_timeout).await
}

async fn accept_connections(
    listener: TcpListener,
    router: Router,
    quotas: Quotas,
    proxies: Arc<[TrustedProxy]>,
    header_timeout: Duration,
) -> io::Result<()> {
    report_option_failure(SockRef::from(&listener).listen(LISTEN_BACKLOG));
    let max_socket_count =
        quotas.get_capacity(Resource::Connections) + MAX_CLOSING_CONNECTION_COUNT;
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(result) = connections.join_next() => {
                if let Ok(Some(Err(error))) = result {
                    tracing::debug!(%error, "an API connection failed");
                }
            }
            result = listener.accept(), if connections.len() < max_socket_count => match result {
                Ok((stream, address)) => {
                    if let Err(error) = check_inbound_descriptor(&stream) {
                        tracing::warn!(%error, "refusing an API connection");
                        continue;
                    }
                    let Ok(connection) = quotas.admit_connection(address.ip()) else { continue };
                    let identify = create_client_hook(proxies.clone(), address.ip());
                    let serve = serve_connection(stream, router.clone(), identify, header_timeout);
                    connections.spawn(connection.run_until_evicted(serve));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}

/// Returns a function that charges the connection of `peer` to the client of each request.
fn create_client_hook(proxies: Arc<[TrustedProxy]>, peer: IpAddr) -> impl Fn(&HeaderMap) {
    move |headers| {
        if !proxies.is_empty() {
            Connection::get_current().assign_client(find_client_address(&proxies, peer, headers));
        }
    }
}

/// The options only tune a socket, so a kernel that lacks one still serves.
fn report_option_failure(result: io::Result<()>) {
    static REPORT: Once = Once::new();
    if let Err(error) = result {
        REPORT.call_once(|| tracing::warn!(%error, "cannot set an option of an HTTP socket"));
    }
}

async fn serve_connection(
    mut stream: impl AsyncRead + AsyncWrite + AsFd + Unpin,
    router: Router,
    inspect_headers: impl Fn(&HeaderMap),
    header_timeout: Duration,
) -> io::Result<()> {
    let socket = SockRef::from(&stream);
    report_option_failure(socket.set_tcp_nodelay(true));
    #[cfg(target_os = "linux")]
    {
        report_option_failure(socket.set_tcp_user_timeout(Some(SEND_TIMEOUT)));
        report_option_failure(socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES));
    }
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |request: Request<Incoming>| {
        inspect_headers(request.headers());
        router.call(request)
    });
    let result = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(header_timeout)
        .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
        .serve_connection(TokioIo::new(&mut stream), service)
        .await;
    if result.as_ref().err().is_none_or(hyper::Error::is_parse) {
        _ = tokio::time::timeout(LINGER_TIMEOUT, discard_input(stream)).await;
    }
    result.map_err(io::Error::other)
}

/// Closing `stream` with unread input resets it, so a peer that still writes loses the response.
async fn discard_input(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<u64> {
    stream.shutdown().await?;
    tokio::io::copy(&mut stream.take(MAX_LINGER_BYTES), &mut tokio::io::sink()).await
}

#[cfg(test)]
mod tests {
    use tokio::net::UnixStream;

    use super::*;

    #[tokio::test]
    async fn serves_a_socket_that_supports_no_tcp_option() {
        let (mut client, stream) = UnixStream::pair().unwrap();
        client.write_all(b"GET / HTTP/1.1\r\nconnection: close\r\n\r\n").await.unwrap();
        serve_connection(stream, Router::new(), |_| {}, Duration::from_secs(60)).await.unwrap();
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 404"), "{response}");
    }
}
