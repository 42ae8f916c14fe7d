//! `cutwater token`: signs a token, for a client that must not have the secret.

use std::{
    io,
    io::Write,
    path::PathBuf,
    sync::mpsc,
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use cutwater_api::{Subject, mint_for_subscription};
use cutwater_client::{Client, Credential};
use reqwest::Url;

use super::access::{SecretFlags, read_certificate};

/// For how long gateways that refuse are asked again, and how long one may be silent.
const RETRY_TIME: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(6);

/// Print a token for a tenant, a source, the operator or a monitor
///
/// If the cluster is in reach, the token names the subject's latest revocation, and the next one voids it whatever any clock says.
#[derive(clap::Args)]
pub struct Token {
    /// tenant:NAME, source:NAME, operator, or monitor (which may read only metrics and status)
    subject: Subject,
    /// How long it is good for
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    ttl: Duration,
    /// Let it only read and acknowledge this subscription of its subject
    #[arg(long, value_name = "NAME")]
    subscription: Option<String>,
    #[command(flatten)]
    keys: SecretFlags,
    /// The cluster's gateways
    #[arg(long, value_name = "URL,…", env = "CUTWATER_URL", value_delimiter = ',')]
    url: Vec<Url>,
    /// Trust only this certificate, in PEM
    #[arg(long, value_name = "FILE", env = "CUTWATER_CA_CERT")]
    ca_cert: Option<PathBuf>,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let is_owner = matches!(self.subject, Subject::Tenant(_) | Subject::Operator);
        ensure!(is_owner || self.subscription.is_none(), "only tenants and the operator have subscriptions");
        let expires = SystemTime::now().checked_add(self.ttl).context("--ttl is too long")?;
        let secret = self.keys.secret()?;
        let generation = self.generation(&secret).unwrap_or_else(|why| {
            _ = writeln!(
                io::stderr(),
                "note: only its `iat` will tell whether this token is revoked, as its generation is unknown: {why:#}"
            );
            None
        });
        let token = mint_for_subscription(&secret, &self.subject, self.subscription, generation, expires)?;
        Ok(writeln!(io::stdout(), "{token}")?)
    }

    /// The subject's generation. `None` if no cluster is known to have this secret.
    fn generation(&self, secret: &[u8]) -> Result<Option<u64>> {
        let gateways = self.keys.gateways(secret, &self.url);
        if gateways.is_empty() {
            return Ok(None);
        }
        let root = self.ca_cert.as_deref().map(read_certificate).transpose()?;
        let client = Client::new(gateways, Credential::Secret(secret.to_vec(), self.subject.clone()), root)?;
        let (sender, answer) = mpsc::channel();
        thread::spawn(move || sender.send(client.with_timeout(RETRY_TIME).generation()));
        Ok(Some(answer.recv_timeout(TIMEOUT).ok().context("no gateway answers")??))
    }
}
