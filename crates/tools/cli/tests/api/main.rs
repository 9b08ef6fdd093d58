//! The HTTP API of real nodes: its OpenAPI document, its event stream, and HTTPS through a proxy.

mod conformance;
mod events;
// Other platforms do not read SSL_CERT_FILE.
#[cfg(target_os = "linux")]
mod https;
mod marketplace;
mod openapi;
mod scenario;
#[path = "../joining/support.rs"]
#[allow(dead_code, reason = "these tests add no node to the devnet")]
mod support;
