//! The TLS 1.3 layer of QUIC, which encrypts but authenticates nobody.
//!
//! Registered keys are X25519 keys, which cannot sign a TLS handshake. The
//! [Noise handshake](crate::handshake) authenticates both ends and the TLS session instead.

use std::{error::Error, sync::Arc};

use aws_lc_rs::signature::Ed25519KeyPair;
use quinn::{
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
    rustls::{
        self, DigitallySignedStruct, SignatureScheme,
        client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        crypto::{
            CryptoProvider,
            aws_lc_rs::{cipher_suite, default_provider, kx_group, sign::any_eddsa_type},
        },
        pki_types::{CertificateDer, ServerName, UnixTime},
        server::AlwaysResolvesServerRawPublicKeys,
        sign::CertifiedKey,
        version::TLS13,
    },
};

type ConfigResult<T> = Result<Arc<T>, Box<dyn Error + Send + Sync>>;

fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![kx_group::X25519],
        ..default_provider()
    })
}

/// Returns a configuration with a new, random signing key.
pub(crate) fn create_server_crypto() -> ConfigResult<QuicServerConfig> {
    let key = any_eddsa_type(&Ed25519KeyPair::generate()?.to_pkcs8v1()?.as_ref().into())?;
    let public_key = key.public_key().ok_or("the Ed25519 key has no public key")?.to_vec();
    let certified_key = Arc::new(CertifiedKey::new(vec![public_key.into()], key));
    let mut config = rustls::ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified_key)));
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config.try_into()?))
}

pub(crate) fn create_client_crypto() -> ConfigResult<QuicClientConfig> {
    let mut config = rustls::ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnonymousServerVerifier))
        .with_no_client_auth();
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config.try_into()?))
}

#[derive(Debug)]
struct AnonymousServerVerifier;

impl ServerCertVerifier for AnonymousServerVerifier {
    fn verify_server_cert(
        &self,
        _end_entity: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
    }

    fn verify_tls13_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
