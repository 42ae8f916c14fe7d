//! What each `sslmode` checks of a server's certificate, on the connection that `pg_walstream` does not make.

use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::{
    CertificateError::{NotValidForName, NotValidForNameContext},
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
};

/// The `sslrootcert` that names no file, but the public authorities.
pub(super) const SYSTEM_ROOTS: &str = "system";

/// With the `sslrootcert`, if one is given.
#[derive(Debug, PartialEq)]
pub(super) enum Verification {
    None,
    Authority(Option<String>),
    /// The authority, and the host's name.
    Full(Option<String>),
}

impl Verification {
    pub(super) fn client_config(&self) -> Result<ClientConfig> {
        let provider = Arc::new(default_provider());
        let builder = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
        let lenient = match self {
            Verification::Full(file) => return Ok(builder.with_root_certificates(roots(file)?).with_no_client_auth()),
            Verification::Authority(file) => {
                Lenient(Some(WebPkiServerVerifier::builder_with_provider(roots(file)?, provider).build()?))
            }
            Verification::None => Lenient(None),
        };
        Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(lenient)).with_no_client_auth())
    }
}

fn roots(file: &Option<String>) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    match file.as_deref() {
        None | Some(SYSTEM_ROOTS) => roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()),
        Some(file) => {
            for certificate in CertificateDer::pem_file_iter(file).with_context(|| format!("cannot read {file}"))? {
                roots.add(certificate?)?;
            }
        }
    }
    Ok(Arc::new(roots))
}

/// Takes a certificate for any name. Without a verifier it takes any at all.
#[derive(Debug)]
struct Lenient(Option<Arc<WebPkiServerVerifier>>);

impl ServerCertVerifier for Lenient {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        // The name is checked last.
        match self.0.as_ref().map(|strict| strict.verify_server_cert(certificate, intermediates, name, ocsp, now)) {
            None | Some(Err(Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. }))) => {
                Ok(ServerCertVerified::assertion())
            }
            Some(verdict) => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let Some(strict) = &self.0 else { return Ok(HandshakeSignatureValid::assertion()) };
        strict.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let Some(strict) = &self.0 else { return Ok(HandshakeSignatureValid::assertion()) };
        strict.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        default_provider().signature_verification_algorithms.supported_schemes()
    }
}
