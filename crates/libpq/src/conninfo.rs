//! Where and how to connect: the operator's connection string as libpq reads it, and our defaults.
//!
//! libpq and Postgres quote what they cannot use, and in a mistyped string that may be part of a password. So an error of
//! the parser is cut off before its first quotation, and a string whose password may have run into another field is refused.

use std::env;

use anyhow::{Result, anyhow, ensure};

use crate::{Error, Handle, Parameters};

/// Each keyword has the variable that also overrules it, if there is one. A host that does not answer, or is a standby, is
/// passed over. The last three end a connection that is lost in silence: the timeout counts only while something is unacknowledged.
const DEFAULTS: [(&str, &str, Option<&str>); 6] = [
    ("fallback_application_name", "cutwater", None),
    ("connect_timeout", "10", Some("PGCONNECT_TIMEOUT")),
    ("target_session_attrs", "primary", Some("PGTARGETSESSIONATTRS")),
    ("tcp_user_timeout", "30000", None),
    ("keepalives_idle", "10", None),
    ("keepalives_interval", "5", None),
];
/// What libpq takes for `sslrootcert` if it is given none, within the home folder.
const DEFAULT_ROOTS: &str = ".postgresql/root.crt";

/// A connection string that has been checked.
#[derive(Clone)]
pub struct Conninfo(Parameters);

impl Conninfo {
    /// Reads the value of `--database`.
    pub fn parse(text: &str) -> Result<Conninfo> {
        let mut parameters = crate::parse(text).map_err(|reason| {
            let reason = reason.replacen("missing \"=\" after", "missing `=` after a word", 1).replacen(
                "separator \"=\"",
                "separator",
                1,
            );
            let unquoted = reason.split('"').next().unwrap_or_default().trim_end_matches([' ', ':', '\n']);
            anyhow!(
                "--database is no connection string: {unquoted} (the rest is not shown, as it may be of a password)"
            )
        })?;
        ensure!(
            !has_stray_password(text, &parameters),
            "--database seems to have a password, or part of one, in another field. In a URL write `@` as %40 and `/` as \
             %2F; else put a space between two keywords, and give each a value. Or put the password in PGPASSWORD"
        );
        parameters.retain(|_, value| !value.is_empty());
        for (keyword, value, variable) in DEFAULTS {
            if variable.and_then(env::var_os).is_none() {
                parameters.entry(keyword.into()).or_insert(value.into());
            }
        }
        let may_have_roots = parameters.contains_key("service")
            || ["PGSERVICE", "PGSSLROOTCERT"].into_iter().any(|variable| env::var_os(variable).is_some())
            || env::home_dir().is_some_and(|home| home.join(DEFAULT_ROOTS).exists());
        let stricter = match (parameters.get("sslmode").map(|it| &**it), parameters.contains_key("sslrootcert")) {
            // libpq does the same, but checks nothing if the file is missing.
            (Some("require"), true) => Some(("sslmode", "verify-ca")),
            (Some("verify-full"), false) if !may_have_roots => Some(("sslrootcert", "system")),
            _ => None,
        };
        let conninfo = Conninfo(parameters).with("client_encoding", "UTF8").with("replication", "false");
        Ok(stricter.into_iter().fold(conninfo, |conninfo, (keyword, value)| conninfo.with(keyword, value)))
    }

    /// Sets a keyword.
    pub fn with(mut self, keyword: &str, value: &str) -> Conninfo {
        self.0.insert(keyword.into(), value.into());
        self
    }

    /// For further connections to the server of this one, whichever of the hosts that is.
    pub fn pinned_to(&self, connection: &Handle) -> Conninfo {
        Conninfo(self.0.clone().into_iter().chain(connection.server()).collect())
    }

    /// Opens a connection.
    pub fn connect(&self) -> Result<Handle, Error> {
        Handle::connect(&self.0)
    }
}

fn has_stray_password(text: &str, parameters: &Parameters) -> bool {
    let mut others = parameters.iter().filter(|(keyword, _)| !keyword.ends_with("password"));
    if others.any(|(_, value)| value.to_lowercase().contains("password=") || value.contains("://")) {
        return true;
    }
    let Some(uri) = text.strip_prefix("postgres://").or(text.strip_prefix("postgresql://")) else { return false };
    // libpq ends the password at the first `@`, and sees none if a `/` comes before that.
    let (credentials, rest) = uri.split_once('@').filter(|(before, _)| !before.contains('/')).unwrap_or(("", uri));
    let before_query = rest.split('?').next().unwrap_or_default();
    let has_leftover =
        before_query.rsplit_once('@').is_some_and(|(before, _)| before.contains(':') || credentials.contains(':'));
    has_leftover || credentials.to_lowercase().contains("password=")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_error_has_any_part_of_a_password() {
        for text in [
            "postgres://u:SECRET@SECRET@db/app",
            "postgres://u:SECRET/SECRET@db/app",
            "postgres://u:12/SECRET@db/app",
            "postgres://u:SECRET@SECRET/SECRET@db/app",
            "postgres://u:SECRET@SECRET?SECRET@db/app",
            "postgres://u:SECRET%SECRET@db/app",
            "postgres://u:SECRET SECRET@db/app",
            "postgres://u:SECRET@[::1/app",
            "postgres://db/app?password=SECRET&SECRET",
            "postgres://db/app?password=SECRET&SECRET=SECRET",
            "postgres://db?password=SECRET@SECRET",
            "postgre://u:SECRET@db/app",
            "jdbc:postgresql://u:SECRET@db/app?ssl=true",
            "password=SECRET SECRET",
            "password=SECRET \"=\"SECRET",
            "password='SECRET'SECRET=SECRET'",
            "user= password=SECRET",
            "host=db;Password=SECRET",
            "dbname=postgres://u:SECRET@db/app",
        ] {
            let error = format!("{:#}", Conninfo::parse(text).err().expect(text));
            assert!(!error.contains("SECRET"), "{error}");
        }
    }

    #[test]
    fn a_string_is_completed_only_with_what_it_leaves_unsaid() {
        let Conninfo(given) =
            Conninfo::parse("postgres://me%40x:p%40@a:1,b:2/app?keepalives_idle=1&user=me@y").unwrap();
        let values =
            ["host", "port", "user", "password", "keepalives_idle", "keepalives_interval"].map(|it| &*given[it]);
        assert_eq!(values, ["a,b", "1,2", "me@y", "p@", "1", "5"]);
        assert_eq!(Conninfo::parse("sslmode=require sslrootcert=ca").unwrap().0["sslmode"], "verify-ca");
    }
}
