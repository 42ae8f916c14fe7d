//! `cutwater subscription`: makes, changes, shows and deletes named subscriptions, and releases what they hold.

use std::{io, io::Write, time::Duration};

use anyhow::Result;
use cutwater_client::{Client, Consumer, Queries, Release, Start, SubscriptionDefinition, SubscriptionState, Wildcard};

use super::{
    access::Owner,
    notation::show_value,
    print_json, print_table,
    read::{Partial, news_filter},
};

/// Set, list or remove named sets of queries, for programs and sinks that act on their diffs
#[derive(clap::Args)]
pub struct Subscription {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    owner: Owner,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a subscription, or change it at one cut
    #[command(alias = "add")]
    Set {
        /// Its name
        name: String,
        /// Its queries, or '*' for all that there are at any time
        #[arg(required = true, value_delimiter = ',')]
        queries: Vec<String>,
        /// Hold a diff of more rows back until it is released
        #[arg(long, value_name = "ROWS")]
        hold_above: Option<u64>,
    },
    /// List the subscriptions, with their lags
    #[command(alias = "ls")]
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
        /// Those of every tenant, for the operator
        #[arg(long)]
        all: bool,
    },
    /// Print a subscription's queries, cursor and lag, as JSON
    Show {
        /// Its name
        name: String,
    },
    Read(Read),
    /// Let a diff go that is held for its size
    Release {
        /// The subscription
        name: String,
        /// The cursor that it has as `held`
        cursor: String,
        /// The one that it has as `held_after`, so that no longer diff with the same end goes
        #[arg(long, value_name = "CURSOR")]
        after: Option<String>,
    },
    /// Have its reader skip to a snapshot of the present answers, once. That passes any diff that is held by now
    Resnapshot {
        /// The subscription
        name: String,
    },
    /// Delete a subscription, and end its streams
    #[command(alias = "rm")]
    Remove {
        /// Its name
        name: String,
    },
}

impl Subscription {
    pub fn run(self) -> Result<()> {
        let client = self.owner.client()?;
        let done = match self.action {
            Action::Read(read) => return read.run(client.with_timeout(Duration::MAX)),
            Action::Show { name } => return print_json(&client.subscription(&name)?),
            Action::List { json: true, all } => return print_json(&client.subscriptions(all)?),
            Action::List { json: false, all } => {
                let lines = client.subscriptions(all)?.into_iter().map(line);
                return print_table(["TENANT\tNAME\tLAG\tLEASE\tHELD".to_owned()].into_iter().chain(lines));
            }
            Action::Set { name, queries, hold_above } => {
                let queries = if queries == ["*"] { Queries::All(Wildcard::Star) } else { Queries::Named(queries) };
                let cut = client.set_subscription(&name, &SubscriptionDefinition { queries, hold_above })?;
                format!("{name} has these queries from cut {cut}")
            }
            Action::Release { name, cursor, after } => {
                client.release_diff(&name, &Release { after, cursor }).map(|()| format!("released {name}"))?
            }
            Action::Resnapshot { name } => {
                client.order_snapshot(&name).map(|()| format!("ordered a snapshot of {name}"))?
            }
            Action::Remove { name } => client.remove_subscription(&name).map(|()| format!("removed {name}"))?,
        };
        Ok(writeln!(io::stdout(), "{done}")?)
    }
}

/// Print a subscription's events and notices, as JSON
#[derive(clap::Args)]
struct Read {
    /// Its name
    name: String,
    /// Begin after this cursor [default: the acknowledged one, or else with a snapshot]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Acknowledge each event when the next is awaited, which moves the cursor for any other reader too
    #[arg(long)]
    ack: bool,
    /// The same, and wait for a lease of this duration
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lease: Option<Duration>,
    /// Stop after printing this many events
    #[arg(long, value_name = "N")]
    count: Option<usize>,
    #[command(flatten)]
    partial: Partial,
}

impl Read {
    fn run(self, client: Client) -> Result<()> {
        let (client, mut is_news) = (client.allowing_partial(self.partial.is_ok), news_filter());
        let consumer = self.lease.map_or(if self.ack { Consumer::Active } else { Consumer::Passive }, Consumer::Leased);
        let watch = client.subscribe(&self.name, self.after.map_or(Start::Acked, Start::After), consumer);
        let mut watch = watch.on_waiting(|notice| drop(print_json(&notice)));
        let events = std::iter::repeat_with(|| watch.next_event());
        let events = events.filter(|event| !event.as_ref().is_ok_and(|event| !is_news(event)));
        events.take(self.count.unwrap_or(usize::MAX)).try_for_each(|event| print_json(&event?))
    }
}

fn line(SubscriptionState { tenant, name, lag_ms, lease, held, .. }: SubscriptionState) -> String {
    let tenant = tenant.map_or("(operator)".to_owned(), |tenant| show_value(&tenant.into()));
    let [lease, held] = [lease.map(|number| number.to_string()), held].map(|it| it.unwrap_or("-".to_owned()));
    format!("{tenant}\t{name}\t{:.1} s\t{lease}\t{held}", lag_ms as f64 / 1000.0)
}
