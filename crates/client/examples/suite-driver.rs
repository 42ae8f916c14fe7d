//! This client's driver for the suite of all clients. `tests/clients/README.md` has the protocol.

use std::{env, io, time::Duration};

use cutwater_client::{
    Client, Consumer, Credential, Error, Event, Positions, Producer, Read, Start, SubscriptionDefinition, Transaction,
    Watch,
    event::{Part, Sign},
};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Default, Deserialize)]
#[serde(default)]
struct Command {
    r#do: String,
    name: String,
    transactions: Vec<Transaction>,
    read: Read,
    queries: Vec<String>,
    after: Option<String>,
    cursor: String,
    lease_ms: Option<u64>,
    only_looks: bool,
    way: String,
    hold_above: Option<u64>,
}

struct Driver<'a> {
    client: &'a Client,
    name: Option<String>,
    producer: Option<Producer>,
    watch: Option<Watch<'a>>,
    way: String,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, urls, token, seconds] = Vec::from_iter(env::args()).try_into().map_err(|_| "give three arguments")?;
    let credential =
        if token.starts_with('/') { Credential::TokenFile(token.into()) } else { Credential::Token(token) };
    let client = Client::new(urls.split(',').map(str::parse).collect::<Result<_, _>>()?, credential, None)?;
    let client = client.with_timeout(Duration::from_secs_f64(seconds.parse()?));
    let mut driver = Driver { client: &client, name: None, producer: None, watch: None, way: String::new() };
    for line in io::stdin().lines() {
        let command: Command = serde_json::from_str(&line?)?;
        // A `Value` cannot hold every `meta`.
        let reply = if command.r#do == "next" { driver.next() } else { driver.run(command).map(|it| it.to_string()) };
        println!("{}", reply.map_or_else(|error| describe(error).to_string(), |json| format!(r#"{{"ok":{json}}}"#)));
    }
    Ok(())
}

fn describe(error: Error) -> Value {
    let kind = match &error {
        Error::Refused(why) => json!(why.code),
        Error::Unavailable { .. } => json!("Unavailable"),
        Error::InDoubt(_) => json!("InDoubt"),
        Error::Unresolved => json!("Unresolved"),
        Error::Interrupted => json!("Interrupted"),
        Error::Malformed(_) => json!("not_a_gateway"),
        _ => json!("Error"),
    };
    json!({"error": kind, "text": error.to_string()})
}

impl<'a> Driver<'a> {
    fn run(&mut self, mut command: Command) -> Result<Value, Error> {
        let (client, name) = (self.client, command.name.as_str());
        let start = match command.after.as_deref() {
            None => Start::Snapshot(Positions::new()),
            Some("acked") => Start::Acked,
            Some(cursor) => Start::After(cursor.to_owned()),
        };
        Ok(match command.r#do.as_str() {
            "name" => json!(self.name.replace(command.name).map(drop)),
            "checkpoint" => json!(client.producer_state("s", name)?.and_then(|latest| latest.checkpoint)),
            "write" => {
                let transaction = Transaction { producer: self.name.clone(), ..command.transactions.remove(0) };
                json!(client.write("s", transaction)?)
            }
            "send" => {
                let producer = self.producer.get_or_insert_with(|| client.sibling().into_producer("s"));
                let receipts = Vec::from_iter(command.transactions.into_iter().map(|each| producer.send(each)));
                json!(receipts.iter().try_fold(0, |_, receipt| receipt.wait())?)
            }
            "settle" => json!(client.flush("s")?),
            "read" => {
                let pages = client.pages(name, command.read).map(|page| Ok(page?.answer.rows));
                json!(pages.collect::<Result<Vec<_>, Error>>()?)
            }
            "watch" => self.follow(client.watch(&command.queries, start), command.way),
            "subscribe" => {
                let without_lease = if command.only_looks { Consumer::Passive } else { Consumer::Active };
                let consumer = command.lease_ms.map(Duration::from_millis).map_or(without_lease, Consumer::Leased);
                self.follow(client.subscribe(name, start, consumer), command.way)
            }
            "leave" => json!(self.watch.take().map(drop)),
            "acknowledge" => json!(client.acknowledge(&command.queries, &command.cursor)?),
            "set" => {
                let given = json!({"queries": command.queries, "hold_above": command.hold_above});
                json!(client.set_subscription(name, &SubscriptionDefinition::deserialize(given)?)?)
            }
            "held" => json!(client.subscription(name)?.state.held),
            "release" => json!(client.release(name, &command.cursor)?),
            "resnapshot" => json!(client.order_snapshot(name)?),
            "remove" => json!(client.remove_subscription(name)?),
            other => panic!("there is no command {other}"),
        })
    }

    fn follow(&mut self, watch: Watch<'a>, way: String) -> Value {
        (self.watch, self.way) = (Some(watch.on_waiting(|notice| println!("{}", json!({"waiting": notice})))), way);
        Value::Null
    }

    fn next(&mut self) -> Result<String, Error> {
        let watch = self.watch.as_mut().expect("a watch");
        if self.way == "whole" {
            return Ok(serde_json::to_string(&watch.next_event()?)?);
        }
        let (mut event, mut list, mut rows) = (Event::default(), (String::new(), Sign::Insert), 0);
        watch.next_in_parts(|part| {
            match part {
                Part::Head(head) => event = *head,
                Part::List(query, sign) => list = (query.to_owned(), sign),
                Part::Row(_) if self.way == "counted" => rows += 1,
                Part::Row(row) => println!("{}", json!({"part": {"query": list.0, list.1.name(): [row]}})),
            }
            Ok::<_, Error>(())
        })?;
        Ok(format!(r#"{{"rows":{rows},{}"#, &serde_json::to_string(&event)?[1..]))
    }
}
