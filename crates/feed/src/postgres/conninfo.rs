//! The meaning of a connection string, for the one connection that `pg_walstream` does not make.
//!
//! That crate keeps its parser to itself, and `tokio-postgres` knows no `sslmode` that checks a certificate. So this reads a
//! string just as the former does, also where that is not as libpq does. It is given only strings which that has accepted.

use std::{collections::BTreeMap, env, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::{
    Config,
    config::{SslMode, SslNegotiation},
};

use super::tls::{SYSTEM_ROOTS, Verification};

pub(super) struct Conninfo {
    /// The ways to connect. Each is tried if the one before has failed short of an answer from Postgres.
    pub(super) attempts: Vec<Config>,
    pub(super) verification: Verification,
    /// For all of them, with their handshakes.
    pub(super) timeout: Duration,
}

/// The last value of each keyword.
#[derive(Default)]
struct Parameters(BTreeMap<String, String>);

/// What follows the scheme, if it is a URI.
pub(super) fn strip_scheme(text: &str) -> Option<&str> {
    text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://"))
}

/// A connection string with one more `KEYWORD=VALUE`.
pub(super) fn with(text: &str, parameter: &str) -> String {
    let separator = match strip_scheme(text).is_some() {
        true if text.contains('?') => '&',
        true => '?',
        false => ' ',
    };
    format!("{text}{separator}{parameter}")
}

/// These end a connection that is lost in silence. The timeout counts only while something is unacknowledged, so one that waits
/// for an answer needs the keepalives too.
const DEFAULTS: [(&str, &str); 3] =
    [("tcp_user_timeout", "30000"), ("keepalives_idle", "10"), ("keepalives_interval", "5")];

/// What every connection is made with: the operator's string, and what it leaves unsaid.
pub(super) fn complete(text: &str) -> String {
    let parameters = Parameters::of(text);
    let missing = DEFAULTS.into_iter().filter(|(keyword, _)| parameters.nonempty(keyword).is_none());
    // That is what libpq takes it for.
    let checks = parameters.get("sslmode") == Some("require") && parameters.nonempty("sslrootcert").is_some();
    let added = missing.chain(checks.then_some(("sslmode", "verify-ca")));
    added.fold(text.into(), |text, (keyword, value)| with(&text, &format!("{keyword}={value}")))
}

/// The variables of libpq that choose a server, a database or a table, or protect the way there. Each has the keyword that
/// overrules it, if any does, and the values that the feed goes by anyway.
const VARIABLES: [(&str, &str, &str); 16] = [
    ("PGOPTIONS", "", ""),
    ("PGSERVICE", "", ""),
    ("PGHOST", "host", "localhost"),
    ("PGHOSTADDR", "", ""),
    ("PGPORT", "port", "5432"),
    ("PGUSER", "user", "postgres"),
    ("PGDATABASE", "dbname", ""),
    ("PGSSLMODE", "sslmode", "prefer"),
    ("PGREQUIRESSL", "sslmode", "0"),
    ("PGCHANNELBINDING", "channel_binding", "prefer"),
    ("PGREQUIREAUTH", "", ""),
    ("PGGSSENCMODE", "", "disable prefer"),
    ("PGSSLCRL", "", ""),
    ("PGSSLCRLDIR", "", ""),
    ("PGSSLCERTMODE", "", "disable allow"),
    ("PGSSLMINPROTOCOLVERSION", "", "TLSv1 TLSv1.1 TLSv1.2"),
];

/// What libpq takes for `sslrootcert` if it is given none, within the home folder.
const DEFAULT_ROOTS: &str = ".postgresql/root.crt";

/// Refuses what psql would heed and no connection of the feed does, as the two could then read different tables.
pub(super) fn refuse_what_is_ignored(text: &str) -> Result<()> {
    let parameters = Parameters::of(text);
    let advice = "name the schema with --table RELATION=SCHEMA.TABLE, and make other settings with ALTER ROLE";
    ensure!(parameters.nonempty("options").is_none(), "the feed cannot take `options` in --database; {advice}");
    // A file of roots matters only to a mode that checks, and `system` makes that the mode.
    let checks = matches!(parameters.get("sslmode"), Some("require" | "verify-ca" | "verify-full"))
        || env::var_os("PGSSLROOTCERT").is_some_and(|it| it == SYSTEM_ROOTS);
    for (variable, keyword, usual) in
        VARIABLES.into_iter().chain(checks.then_some(("PGSSLROOTCERT", "sslrootcert", "")))
    {
        let is_ignored = env::var_os(variable)
            .is_some_and(|it| !it.is_empty() && usual.split(' ').all(|usual| it != usual))
            && parameters.nonempty(keyword).is_none();
        ensure!(
            !is_ignored,
            "the feed does not read {variable}; unset it, and say in --database where to connect and how"
        );
    }
    let default_roots = env::home_dir().map(|home| home.join(DEFAULT_ROOTS)).filter(|file| file.exists());
    if let Some(file) = default_roots.filter(|_| checks && parameters.nonempty("sslrootcert").is_none()) {
        bail!(
            "the feed does not read {} unasked, as psql does; name it with sslrootcert in --database, or move it away",
            file.display()
        );
    }
    Ok(())
}

impl Conninfo {
    pub(super) fn parse(text: &str) -> Result<Conninfo> {
        let parameters = Parameters::of(text);
        let roots = parameters.get("sslrootcert").map(String::from);
        let default = if roots.as_deref() == Some(SYSTEM_ROOTS) { "verify-full" } else { "prefer" };
        let (mode, verification) = match parameters.get("sslmode").unwrap_or(default) {
            "disable" => (SslMode::Disable, Verification::None),
            "allow" | "prefer" => (SslMode::Prefer, Verification::None),
            "require" => (SslMode::Require, Verification::None),
            "verify-ca" => (SslMode::Require, Verification::Authority(roots)),
            "verify-full" => (SslMode::Require, Verification::Full(roots)),
            other => bail!("there is no sslmode `{other}`"),
        };
        let mut attempts = vec![parameters.config()?.ssl_mode(mode).clone()];
        if mode == SslMode::Prefer {
            attempts.push(attempts[0].clone().ssl_mode(SslMode::Disable).clone());
        } else if parameters.get("sslnegotiation") == Some("direct") {
            attempts.insert(0, attempts[0].clone().ssl_negotiation(SslNegotiation::Direct).clone());
        }
        let timeout = parameters.limit("connect_timeout")?.map_or(Duration::MAX, Duration::from_secs);
        Ok(Conninfo { attempts, verification, timeout })
    }
}

impl Parameters {
    fn of(text: &str) -> Parameters {
        strip_scheme(text).map_or_else(|| Parameters::of_keywords(text), Parameters::of_uri)
    }

    /// `USER:PASSWORD@HOST:PORT/DATABASE?KEYWORD=VALUE&…`, of which each part may be missing.
    fn of_uri(text: &str) -> Parameters {
        let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let mut parameters = Parameters::default();
        let (credentials, rest) =
            text.split_once('@').filter(|(before, _)| !before.contains('/')).unwrap_or(("", text));
        let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (address, database) = rest.split_once('/').unwrap_or((rest, ""));
        let (host, port) = address.rsplit_once(':').filter(|_| !address.ends_with(']')).unwrap_or((address, ""));
        let (user, password) = credentials.split_once(':').unwrap_or((credentials, ""));
        let host = host.trim_matches(['[', ']']).into();
        let parts = [("user", decode(user)), ("password", decode(password)), ("host", host), ("port", port.into())];
        for (keyword, value) in parts.into_iter().filter(|(_, value)| !value.is_empty()) {
            parameters.set(keyword, &value);
        }
        parameters.set("dbname", &decode(database));
        for (keyword, value) in query.split('&').filter_map(|pair| pair.split_once('=')) {
            parameters.set(keyword, &decode(value));
        }
        parameters
    }

    /// `KEYWORD=VALUE KEYWORD = 'VALUE' …`. A quote within quotes is doubled, and a backslash is nothing special.
    fn of_keywords(mut text: &str) -> Parameters {
        let mut parameters = Parameters::default();
        while !text.trim().is_empty() {
            let (keyword, rest) = text.split_once('=').unwrap_or((text, ""));
            let mut pieces = Vec::new();
            text = rest.trim_start();
            while let Some(quoted) = text.strip_prefix('\'') {
                let piece;
                (piece, text) = quoted.split_once('\'').unwrap_or((quoted, ""));
                pieces.push(piece);
            }
            if pieces.is_empty() {
                let word;
                (word, text) = text.split_once(char::is_whitespace).unwrap_or((text, ""));
                pieces.push(word);
            }
            parameters.set(keyword.trim(), &pieces.join("'"));
        }
        parameters
    }

    fn set(&mut self, keyword: &str, value: &str) {
        let (keyword, value) = match keyword {
            "hostaddr" => ("host", value),
            "database" => ("dbname", value),
            "ssl" => ("sslmode", "require"),
            "requiressl" => ("sslmode", if value.starts_with('1') { "require" } else { "prefer" }),
            _ => (keyword, value),
        };
        self.0.insert(keyword.into(), value.into());
    }

    fn get(&self, keyword: &str) -> Option<&str> {
        self.0.get(keyword).map(|value| &**value)
    }

    fn nonempty(&self, keyword: &str) -> Option<&str> {
        self.get(keyword).filter(|value| !value.is_empty())
    }

    fn number<T: FromStr>(&self, keyword: &str, default: T) -> Result<T> {
        let number = self.nonempty(keyword).map_or(Some(default), |text| text.parse().ok());
        number.with_context(|| format!("`{keyword}` must be a number"))
    }

    /// There is none unless it is positive.
    fn limit(&self, keyword: &str) -> Result<Option<u64>> {
        Ok(u64::try_from(self.number(keyword, 0_i64)?).ok().filter(|&limit| limit > 0))
    }

    /// All but TLS.
    fn config(&self) -> Result<Config> {
        let (mut config, user) = (Config::new(), self.get("user").unwrap_or("postgres"));
        config
            .host(self.nonempty("host").unwrap_or("localhost").trim_matches(['[', ']']))
            .port(self.number("port", 5432)?)
            .user(user)
            .dbname(self.nonempty("dbname").unwrap_or(user))
            .keepalives(self.number("keepalives", 1)? != 0)
            .keepalives_idle(Duration::from_secs(self.number("keepalives_idle", 120)?))
            .keepalives_interval(Duration::from_secs(self.number("keepalives_interval", 10)?))
            .keepalives_retries(self.number("keepalives_count", 3)?);
        if let Some(password) = self.get("password").map(String::from).or_else(|| env::var("PGPASSWORD").ok()) {
            config.password(password);
        }
        if let Some(milliseconds) = self.limit("tcp_user_timeout")? {
            config.tcp_user_timeout(Duration::from_millis(milliseconds));
        }
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_uri_means_what_its_keywords_do() {
        for (uri, keywords) in [
            ("postgres://", ""),
            ("postgresql://us?er:p%27%C3%A9@db:5/a%20b", "user=us?er password='p''é' host = db port=5 database='a b'"),
            ("postgres://[::1]?user=a&requiressl=1", "hostaddr=::1 user=a dbname=a sslmode=require"),
            ("postgres://[::1]:5/?ssl=true&tcp_user_timeout=7", "host=::1 port=5 requiressl=1 tcp_user_timeout=7"),
            ("postgres://a:1/b?host=c&application_name=d@e&password=", "password=''host=c port=1 dbname=b"),
        ] {
            assert_eq!(Conninfo::parse(uri).unwrap().attempts, Conninfo::parse(keywords).unwrap().attempts, "{uri}");
        }
    }

    #[test]
    fn a_string_is_completed_only_with_what_it_leaves_unsaid() {
        let given = "postgres://db?keepalives_idle=1&sslmode=require";
        assert_eq!(complete(given), format!("{given}&tcp_user_timeout=30000&keepalives_interval=5"));
        let conninfo = Conninfo::parse(&complete("sslmode=require sslrootcert=ca")).unwrap();
        assert_eq!(conninfo.verification, Verification::Authority(Some("ca".into())));
    }

    #[test]
    fn only_a_mode_that_allows_it_goes_without_tls_or_a_check() {
        use SslMode::{Disable, Prefer, Require};
        let file = |name: &str| Some(name.to_owned());
        for (text, modes, verification) in [
            ("sslrootcert=ca", &[Prefer, Disable][..], Verification::None),
            ("password='a sslmode=disable' sslmode=require sslrootcert=ca", &[Require], Verification::None),
            ("sslmode=disable sslmode = 'verify-ca' sslrootcert=ca", &[Require], Verification::Authority(file("ca"))),
            ("postgres://db?sslmode=verify%2Dfull&sslrootcert=/a%20b", &[Require], Verification::Full(file("/a b"))),
            ("sslmode=verify-full sslnegotiation=direct", &[Require, Require], Verification::Full(None)),
            ("sslrootcert=system", &[Require], Verification::Full(file("system"))),
        ] {
            let conninfo = Conninfo::parse(text).unwrap();
            assert_eq!(Vec::from_iter(conninfo.attempts.iter().map(Config::get_ssl_mode)), modes, "{text}");
            assert_eq!(conninfo.verification, verification, "{text}");
        }
    }
}
