//! The flags of `up` that say how its gateways meet their clients.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use cutwater_gateway::{AuditFile, IdentityProvider, Tls};
use serde::{Deserialize, Serialize};

#[derive(clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Gateways")]
pub struct GatewayFlags {
    // Hides tokens and rows from the network; neither gain nor cost was measured. Off, as it needs a certificate that
    // clients trust. Turn it on if clients come over an untrusted network and no proxy ends TLS. See
    // journal/authentication-and-monitoring.md.
    /// Serve HTTPS with this certificate and its chain, in PEM. To renew it, replace the two files
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    // Lets users have tokens without anybody using the cluster's secret; the gain was not measured. Off, as it needs a
    // provider, and no claim is safe as a default. Turn it on if you have one. See
    // journal/authentication-and-monitoring.md.
    /// Also accept the tokens of the identity provider that has this `iss`
    #[arg(long, value_name = "URL", requires_all = ["oidc_audience", "oidc_subject_claim"])]
    oidc_issuer: Option<String>,
    /// What the `aud` of those tokens must name
    #[arg(long, value_name = "NAME", requires = "oidc_issuer")]
    oidc_audience: Option<String>,
    /// The claim that has the audience [default: aud]
    #[arg(long, value_name = "CLAIM", requires = "oidc_issuer")]
    oidc_audience_claim: Option<String>,
    /// The claim that holds the subject, such as tenant:NAME or operator, or a JSON Pointer to it. Users must not be able to choose its value
    #[arg(long, value_name = "CLAIM", requires = "oidc_issuer")]
    oidc_subject_claim: Option<String>,
    /// Put this before the claim's value. With `tenant:`, the claim holds a tenant's name
    #[arg(long, value_name = "PREFIX", requires = "oidc_issuer")]
    oidc_subject_prefix: Option<String>,
    /// The claim that confines a token to one subscription [default: subscription]
    #[arg(long, value_name = "CLAIM", requires = "oidc_issuer")]
    oidc_subscription_claim: Option<String>,
    /// The provider's public keys [default: found by OpenID Connect discovery at the issuer]
    #[arg(long, value_name = "URL|FILE", requires = "oidc_issuer")]
    oidc_jwks: Option<String>,
    /// Also accept the tokens of the providers in this file: TOML, with a [[provider]] of those settings for each
    #[arg(long, value_name = "FILE")]
    oidc_providers: Option<PathBuf>,
    // Records who did what; neither gain nor cost was measured. Off, as a file without a bound would share a disk with
    // the logs. Turn it on if you need that record, and rotate the file. See journal/authentication-and-monitoring.md.
    /// Append a line of JSON to this file for each query that is registered or deleted, and each request that is denied
    #[arg(long, value_name = "FILE")]
    audit_log: Option<PathBuf>,
}

impl GatewayFlags {
    /// Refuses what a gateway could not start with.
    pub fn check(&self) -> io::Result<()> {
        self.tls().as_ref().map_or(Ok(()), Tls::check)?;
        self.identity_providers()?.iter().try_for_each(IdentityProvider::check)?;
        self.audit_file().as_ref().map_or(Ok(()), AuditFile::check)
    }

    pub fn tls(&self) -> Option<Tls> {
        Some(Tls { certificate: self.tls_cert.clone()?, key: self.tls_key.clone()? })
    }

    pub fn audit_file(&self) -> Option<AuditFile> {
        self.audit_log.clone().map(AuditFile)
    }

    /// The one of the flags, and those of the file.
    pub fn identity_providers(&self) -> io::Result<Vec<IdentityProvider>> {
        let listed = self.oidc_providers.as_deref().map(read_providers).transpose()?;
        let all = Vec::from_iter(self.own_provider().into_iter().chain(listed.into_iter().flatten()));
        let mut issuers = BTreeSet::new();
        match all.iter().find(|provider| !issuers.insert(&provider.issuer)) {
            Some(Provider { issuer, .. }) => Err(io::Error::other(format!("the issuer {issuer} is given twice"))),
            None => Ok(all.into_iter().map(Provider::with_defaults).collect()),
        }
    }

    fn own_provider(&self) -> Option<Provider> {
        Some(Provider {
            issuer: self.oidc_issuer.clone()?,
            audience: self.oidc_audience.clone()?,
            audience_claim: self.oidc_audience_claim.clone(),
            subject_claim: self.oidc_subject_claim.clone()?,
            subject_prefix: self.oidc_subject_prefix.clone(),
            subscription_claim: self.oidc_subscription_claim.clone(),
            jwks: self.oidc_jwks.clone(),
        })
    }
}

/// The flags of one identity provider, without their `oidc`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Provider {
    issuer: String,
    audience: String,
    audience_claim: Option<String>,
    subject_claim: String,
    subject_prefix: Option<String>,
    subscription_claim: Option<String>,
    jwks: Option<String>,
}

impl Provider {
    fn with_defaults(self) -> IdentityProvider {
        IdentityProvider {
            issuer: self.issuer,
            audience: self.audience,
            audience_claim: self.audience_claim.unwrap_or_else(|| "aud".to_owned()),
            subject_claim: self.subject_claim,
            subject_prefix: self.subject_prefix.unwrap_or_default(),
            subscription_claim: self.subscription_claim.unwrap_or_else(|| "subscription".to_owned()),
            jwks: self.jwks,
        }
    }
}

fn read_providers(path: &Path) -> io::Result<Vec<Provider>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct File {
        provider: Vec<Provider>,
    }
    let file = fs::read_to_string(path).and_then(|text| toml::from_str::<File>(&text).map_err(io::Error::other));
    let unreadable = |error| io::Error::other(format!("cannot read the providers in {}: {error}", path.display()));
    Ok(file.map_err(unreadable)?.provider)
}
