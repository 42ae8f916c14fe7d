//! Whether a failure to connect would come again.
//!
//! libpq tries each address of each host, perhaps with TLS and without, and joins what they all have said. The attempt that would
//! have got in may be the one that broke, so the login is wrong only if all of them were refused.

/// libpq gives no SQLSTATE for a login. These refusals would come again.
const LASTING_REFUSALS: [&str; 7] = [
    "authentication failed",
    "no password supplied",
    "pg_hba.conf",
    "does not exist",
    "permission denied",
    "not permitted to log in",
    "must be superuser or replication role",
];
/// How the text about one attempt begins.
const BEGINNINGS: [&str; 2] = ["connection to server ", "could not translate host name "];

pub(crate) fn is_lasting(message: &str) -> bool {
    let attempts = message.split(BEGINNINGS[0]).flat_map(|part| part.split(BEGINNINGS[1])).filter(|it| !it.is_empty());
    let (refused, broken): (Vec<_>, Vec<_>) =
        attempts.partition(|attempt| LASTING_REFUSALS.iter().any(|refusal| attempt.contains(refusal)));
    !refused.is_empty() && broken.iter().all(|broken| refused.iter().any(|refused| is_same_server(broken, refused)))
}

/// Whether two attempts went to one name and port, by IPv4 and by IPv6. A server often listens on just one, as for `localhost`.
fn is_same_server(one: &str, other: &str) -> bool {
    server(one).zip(server(other)).is_some_and(|(one, other)| one.0 == other.0 && one.1 != other.1)
}

/// The name and port of an attempt, and whether it went by IPv6.
fn server(attempt: &str) -> Option<([&str; 2], bool)> {
    let (name, rest) = attempt.split_once(" failed: ")?.0.split_once(" (")?;
    let (address, port) = rest.split_once(')')?;
    Some(([name, port], address.contains(':')))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 412.
    #[test]
    fn a_login_is_wrong_only_if_no_attempt_could_do_better() {
        let at = |server, why| format!("connection to server at {server}, port 5432 failed: {why} ");
        let refused = |server| at(server, "FATAL: no pg_hba.conf entry");
        let broken = |server| at(server, "Connection refused");
        let (first, second, by_ipv6) = (r#""db" (127.0.0.1)"#, r#""db" (127.0.0.2)"#, r#""db" (::1)"#);
        assert!(is_lasting(&(refused(first) + &refused(first))));
        assert!(is_lasting(&(broken(by_ipv6) + &refused(first))));
        assert!(!is_lasting(&(broken(first) + &refused(first))));
        assert!(!is_lasting(&(broken(by_ipv6) + &broken(first) + &refused(first))));
        assert!(!is_lasting(&(broken(first) + &refused(second))));
        assert!(!is_lasting(&format!("could not translate host name \"a\" to address: Try again {}", refused(first))));
    }
}
