//! Which cluster a command talks to, and as whom.
//!
//! A secret that was found on this machine is used only for the cluster that it was found with, unless the operator
//! names both, so no token is ever sent to an address that its cluster does not have.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use cutwater_api::Subject;
use cutwater_client::{Client, Credential, SecretFile};
use cutwater_runtime::Secrets;
use cutwater_topology::{Catalog, Layout};
use reqwest::{Certificate, Url};

use crate::data_dir::{ClusterRecord, DataDir, read_secret};

/// A gateway whose logs wait takes some seconds to go by its own catalog.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(10);

/// Where the cluster's secret is.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct SecretFlags {
    /// The cluster's data folder, for its gateways and its secret [default: that of the one `up` on this machine]
    #[arg(long, value_name = "DIR", env = "CUTWATER_DATA", global = true)]
    data: Option<PathBuf>,
    /// Sign with the secret in this file, which is read again for each request
    #[arg(long, value_name = "FILE", env = "CUTWATER_SECRET_FILE", global = true)]
    secret_file: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Access {
    /// The cluster's gateways
    #[arg(long, value_name = "URL,…", env = "CUTWATER_URL", value_delimiter = ',', global = true)]
    url: Vec<Url>,
    /// Send this token, and sign none
    #[arg(long, env = "CUTWATER_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// Send the token in this file, which is read again for each request
    #[arg(long, value_name = "FILE", env = "CUTWATER_TOKEN_FILE", global = true)]
    token_file: Option<PathBuf>,
    /// Trust only this certificate, in PEM
    #[arg(long, value_name = "FILE", env = "CUTWATER_CA_CERT", global = true)]
    ca_cert: Option<PathBuf>,
    #[command(flatten)]
    keys: SecretFlags,
}

/// Whose queries a command is about.
#[derive(clap::Args)]
pub struct Owner {
    /// Act as this tenant, and refuse a token of anybody else [default: as the token's subject, or else as the
    /// operator, whose queries see all rows]
    #[arg(long, short, value_name = "NAME", env = "CUTWATER_TENANT", global = true)]
    pub tenant: Option<String>,
    #[command(flatten)]
    access: Access,
}

impl SecretFlags {
    pub fn secret(&self) -> Result<Vec<u8>> {
        let recorded = || read_secret(&self.record(&[])?.secret_file);
        let Some(path) = &self.secret_file else { return recorded() };
        let secret = read_secret(path)?;
        if self.has_data_flag() && is_inherited(path, "CUTWATER_SECRET_FILE") && secret != recorded()? {
            bail!("--data names one cluster's secret and CUTWATER_SECRET_FILE another; leave one of them out");
        }
        Ok(secret)
    }

    /// The gateways of the cluster that has this secret, as far as they are known: those that are `named` with its file, or else its folder's.
    pub fn gateways(&self, secret: &[u8], named: &[Url]) -> Vec<Url> {
        if self.secret_file.is_some() && !named.is_empty() && !self.has_data_flag() {
            return named.to_vec();
        }
        let has_it = |record: &ClusterRecord| read_secret(&record.secret_file).is_ok_and(|own| own == secret);
        self.record(named).ok().filter(has_it).map(|record| record.gateways()).unwrap_or_default()
    }

    fn has_data_flag(&self) -> bool {
        self.data.as_ref().is_some_and(|data| !is_inherited(data, "CUTWATER_DATA"))
    }

    /// That of `--data`, or else of the one cluster on this machine that has these gateways.
    fn record(&self, gateways: &[Url]) -> Result<ClusterRecord> {
        if let Some(path) = &self.data {
            let data = DataDir(path.clone());
            return Ok(data.with_latest_layout(data.started()?));
        }
        let mut found =
            Vec::from_iter(running().filter(|(_, record)| gateways.iter().all(|url| record.gateways().contains(url))));
        match found.len() {
            1 => Ok(found.remove(0).1),
            0 if gateways.is_empty() => {
                bail!(
                    "no cluster is running on this machine: start one with `cutwater demo` or `up`, or give --url and --token"
                )
            }
            0 => bail!("that cluster does not run on this machine, so give --token or --secret-file too"),
            _ => {
                let folders: Vec<_> = found.iter().map(|(data, _)| data.0.display().to_string()).collect();
                bail!("several clusters are running on this machine: choose with --data {}", folders.join(" or "))
            }
        }
    }
}

impl Access {
    /// The folder that was named, or else those of the hosts that run on this machine and have one of the named gateways.
    pub fn data_dirs(&self) -> Vec<DataDir> {
        if let Some(path) = &self.keys.data {
            return vec![DataDir(path.clone())];
        }
        let is_meant = |record: &ClusterRecord| self.url.is_empty() || self.names_gateway_of(record);
        running().filter(|(_, record)| is_meant(record)).map(|(data, _)| data).collect()
    }

    fn names_gateway_of(&self, record: &ClusterRecord) -> bool {
        record.gateways().iter().any(|url| self.url.contains(url))
    }

    /// A client that acts as `subject`, unless a token says otherwise.
    pub fn client(&self, subject: Subject) -> Result<Client> {
        let record = || self.keys.record(&self.url);
        if self.environment_overrides_data() && !self.names_gateway_of(&record()?) {
            bail!("--data names one cluster and CUTWATER_URL another; leave one of them out");
        }
        let gateways = if self.url.is_empty() { record()?.gateways() } else { self.url.clone() };
        let credential = match (&self.token, &self.token_file, &self.keys.secret_file) {
            (Some(_), Some(_), _) => bail!("give either a token or a file with one, by flags and variables together"),
            (Some(token), None, _) => Credential::Token(token.trim().to_owned()),
            (None, Some(path), _) => Credential::TokenFile(path.clone()),
            (None, None, path) => {
                let path = path.clone().map_or_else(|| record().map(|it| it.secret_file), Ok)?;
                Credential::SecretFile(SecretFile::new(path.clone(), read_secret(&path)?), subject)
            }
        };
        Ok(Client::new(gateways, credential, self.ca_cert.as_deref().map(read_certificate).transpose()?)?)
    }

    /// Where the log servers are or have been, and the secret by which they answer. A gateway is asked only if no folder here says.
    pub fn layouts_and_secrets(&self) -> Result<(Vec<Arc<Layout>>, Secrets)> {
        let is_named = |record: &ClusterRecord| self.names_gateway_of(record);
        let records: Vec<_> = match self.keys.data.is_some() || self.url.is_empty() {
            true => vec![self.keys.record(&[])?],
            false => running().map(|(_, record)| record).filter(is_named).collect(),
        };
        ensure!(
            !self.environment_overrides_data() || records.iter().all(is_named),
            "--data names one cluster and CUTWATER_URL another; leave one of them out"
        );
        let file = self.keys.secret_file.as_ref().or(records.first().map(|record| &record.secret_file));
        let secrets =
            Secrets::only(read_secret(file.context("log servers answer only to the secret: give --secret-file")?)?);
        if !records.is_empty() {
            return Ok((records.into_iter().map(|record| Arc::new(record.layout)).collect(), secrets));
        }
        let client = self.client(Subject::Operator)?.with_timeout(GATEWAY_TIMEOUT);
        let membership = self.url.iter().find_map(|url| client.membership(url.host_str()?).ok());
        let catalog =
            membership.context("no gateway says where the log servers are: run this on a host, with --data")?.catalog;
        Ok((vec![Catalog::decode(&BASE64_STANDARD.decode(catalog)?, None)?.layout], secrets))
    }

    /// Whether `--data` is on the command line, and would count for nothing beside the environment's gateways.
    fn environment_overrides_data(&self) -> bool {
        let inherited: Option<Vec<Url>> =
            env::var("CUTWATER_URL").ok().and_then(|urls| urls.split(',').map(|url| url.parse().ok()).collect());
        let has_credential = self.token.is_some() || self.token_file.is_some() || self.keys.secret_file.is_some();
        self.keys.has_data_flag() && has_credential && inherited.as_ref() == Some(&self.url)
    }
}

/// The folder of each `up` on this machine, and its record with the latest layout.
fn running() -> impl Iterator<Item = (DataDir, ClusterRecord)> {
    DataDir::in_use().into_iter().filter_map(|data| Some((data.clone(), data.with_latest_layout(data.record().ok()??))))
}

fn is_inherited(path: &Path, variable: &str) -> bool {
    env::var_os(variable).is_some_and(|value| value == path)
}

pub fn read_certificate(path: &Path) -> Result<Certificate> {
    let read = || anyhow::Ok(Certificate::from_pem(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read a certificate from {}", path.display()))
}

impl Owner {
    /// With `--tenant`, the gateways refuse a token of anybody else. Only they know whom an identity provider's stands for.
    pub fn client(&self) -> Result<Client> {
        let Some(name) = &self.tenant else { return self.access.client(Subject::Operator) };
        let tenant: Subject = format!("tenant:{name}").parse().context("--tenant names no tenant")?;
        Ok(self.access.client(tenant.clone())?.acting_only_as(&tenant))
    }
}
