//! `cutwater revoke`.

use anyhow::Result;
use cutwater_api::Subject;
use serde_json::json;

use super::access::Access;

/// Void all tokens that a subject has been issued so far, by the secret or by an identity provider
///
/// Their streams end within 5 s. From then on, tokens that others sign for the subject must say when they were issued, as `iat`.
#[derive(clap::Args)]
pub struct Revoke {
    /// tenant:NAME, source:NAME, operator or monitor
    subject: Subject,
    #[command(flatten)]
    access: Access,
}

impl Revoke {
    pub fn run(self) -> Result<()> {
        self.access.client(Subject::Operator)?.revoke(&self.subject)?;
        crate::report_json(&json!({"revoked": self.subject.to_string()}))
    }
}
