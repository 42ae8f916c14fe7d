//! `cutwater token`: signs a token, for a client that must not have the secret.

use std::{
    io,
    io::Write,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use cutwater_api::{Subject, mint_for_subscription};

use super::access::SecretFlags;

/// Print a token for a tenant, a source, the operator or a monitor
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
}

impl Token {
    pub fn run(self) -> Result<()> {
        let is_owner = matches!(self.subject, Subject::Tenant(_) | Subject::Operator);
        ensure!(is_owner || self.subscription.is_none(), "only tenants and the operator have subscriptions");
        let expires = SystemTime::now().checked_add(self.ttl).context("--ttl is too long")?;
        Ok(writeln!(
            io::stdout(),
            "{}",
            mint_for_subscription(&self.keys.secret()?, &self.subject, self.subscription, expires)?
        )?)
    }
}
