//! The settings of every HTTP client, including TLS.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use rustls_platform_verifier::Verifier;

static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| aws_lc_rs::default_provider().into());
static PLATFORM_VERIFIER: LazyLock<Result<Verifier, Error>> =
    LazyLock::new(|| Verifier::new(PROVIDER.clone()));

/// Returns the builder of a client that ignores redirects and proxy settings, and that verifies an
/// `https://` server against the operating system's certificate authorities.
pub fn create_http_client_builder() -> reqwest::ClientBuilder {
    let tls_config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(LazyVerifier))
        .with_no_client_auth();
    reqwest::Client::builder()
        // An untrusted node must not direct requests to another host.
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy()
        .user_agent(concat!("dervanta/", env!("CARGO_PKG_VERSION")))
        .tls_backend_preconfigured(tls_config)
}

/// Delegates to the platform's verifier, which it loads at the first handshake. Plain HTTP therefore
/// does not wait for the certificate store, and works on a system that has none.
#[derive(Debug)]
struct LazyVerifier;

fn load_verifier() -> Result<&'static Verifier, Error> {
    PLATFORM_VERIFIER.as_ref().map_err(Error::clone)
}

impl ServerCertVerifier for LazyVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        load_verifier()?.verify_server_cert(end_entity, intermediates, name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        load_verifier()?.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        load_verifier()?.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
