//! The command-line client behind a TLS proxy with a private certificate authority.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Output;
use std::sync::Arc;

use rcgen::{CertifiedKey, KeyPair, generate_simple_self_signed};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;

use crate::support::*;

/// Returns a self-signed certificate for `name`, and writes it to `path`.
fn create_certificate(name: &str, path: &Path) -> CertifiedKey<KeyPair> {
    let identity = generate_simple_self_signed([name.to_owned()]).unwrap();
    std::fs::write(path, identity.cert.pem()).unwrap();
    identity
}

/// Terminates TLS on loopback, and returns the proxy's URL.
async fn start_proxy(identity: CertifiedKey<KeyPair>, upstream: SocketAddr) -> String {
    let config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let handshake = acceptor.accept(stream);
            tokio::spawn(async move {
                let (mut client, mut node) =
                    (handshake.await?, TcpStream::connect(upstream).await?);
                tokio::io::copy_bidirectional(&mut client, &mut node).await
            });
        }
    });
    url
}

async fn show_account(network: &TestNetwork, endpoint: &str, trusted_path: &Path) -> Output {
    let chain_id = network.devnet.get_manifest().chain_id.to_string();
    let mut command = Command::new(env!("CARGO_BIN_EXE_dervanta"));
    command.args(["account", "show", "0", "--endpoint", endpoint, "--chain-id", &chain_id]);
    command.env("SSL_CERT_FILE", trusted_path).env_remove("SSL_CERT_DIR").output().await.unwrap()
}

#[tokio::test]
async fn reads_through_a_trusted_certificate_and_refuses_any_other() {
    let network = TestNetwork::start(|_| {}).await;
    let upstream = network.devnet.get_manifest().nodes[0].api_url.trim_start_matches("http://");
    let upstream = upstream.parse().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [own_path, other_path, absent_path] =
        ["own.pem", "other.pem", "absent.pem"].map(|name| directory.path().join(name));
    let proxy = start_proxy(create_certificate("127.0.0.1", &own_path), upstream).await;
    let misnamed_proxy = start_proxy(create_certificate("other.test", &other_path), upstream).await;

    let plain_endpoint = format!("http://{upstream}");
    for (endpoint, trusted_path) in [(&proxy, &own_path), (&plain_endpoint, &absent_path)] {
        let output = show_account(&network, endpoint, trusted_path).await;
        assert!(output.status.success(), "{output:?}");
    }
    let refusals = [
        (&proxy, &other_path, "invalid peer certificate"),
        (&misnamed_proxy, &other_path, "not valid for name"),
        (&proxy, &absent_path, "No CA certificates"),
    ];
    let checks = refusals.map(async |(endpoint, trusted_path, expected_text)| {
        let output = show_account(&network, endpoint, trusted_path).await;
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_text), "{output:?}");
    });
    futures::future::join_all(checks).await;
}
