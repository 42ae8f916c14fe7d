//! `cutwater changes`: a query's diffs between two past times, from an archive.

use anyhow::Result;
use cutwater_archive::Moment;

use crate::{
    archive::{asker, parse_moment, scratch},
    remote::print_json,
};

/// Print a query's diffs between two past times, one JSON line each. It reads an archive, and needs no cluster
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cutwater changes exposed --tenant acme --archive s3://backups/cutwater \\\n    \
    --from 2027-01-04T09:00:00Z --to 2027-01-04T10:00:00Z")]
pub struct Changes {
    /// The query
    query: String,
    /// Whose query it is [default: the operator's]
    #[arg(long, short, value_name = "NAME", env = "CUTWATER_TENANT")]
    tenant: Option<String>,
    /// Where `cutwater archive` has stored the cuts
    #[arg(long, value_name = "URL")]
    archive: String,
    /// Begin after the last cut at or before this time
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    from: Moment,
    /// End with the last cut at or before this time [default: with the archive's last]
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    to: Option<Moment>,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        let (archive, query) =
            (cutwater_archive::Archive::open(&self.archive)?, (asker(self.tenant.as_deref())?, &*self.query));
        archive.changes(query, (self.from, self.to), scratch()?.path(), |diff| print_json(&diff))
    }
}
