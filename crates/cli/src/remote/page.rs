//! `cutwater read`: a query's rows for some arguments, in order, and a page at a time.

use anyhow::{Result, ensure};
use cutwater_client::{Client, Read};
use cutwater_datalog::query_parameters;
use cutwater_rows::Type;
use serde_json::Value;

use super::{
    notation::greatest,
    print_json,
    read::{ReadFlags, print_in_order},
};

/// Print a query's rows for some arguments, in order
#[derive(clap::Args)]
pub struct ReadPage {
    /// The query
    query: String,
    /// The value of one of its parameters
    #[arg(long = "arg", value_name = "NAME=VALUE", value_parser = parse_argument)]
    arguments: Vec<(String, String)>,
    /// Order by these columns, with `-` before one that descends [default: by all, from left to right]
    #[arg(long, value_name = "COLUMN,…", value_delimiter = ',', allow_hyphen_values = true)]
    order: Vec<String>,
    /// Print at most this many rows
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Go on where an earlier read has ended
    #[arg(long, value_name = "TOKEN")]
    page: Option<String>,
    #[command(flatten)]
    reading: ReadFlags,
}

impl ReadPage {
    pub fn run(self) -> Result<()> {
        let client = self.reading.client()?;
        let numbers = self.numbers(&client)?;
        let at_least = greatest(self.reading.at_least);
        let mut read = Read { order: self.order, limit: self.limit, page: self.page, at_least, ..Read::default() };
        for (name, text) in self.arguments {
            let number = text.parse::<i64>().ok().filter(|_| numbers.contains(&name));
            ensure!(!read.args.contains_key(&name), "`--arg {name}=…` is given twice");
            read.args.insert(name, number.map_or(Value::from(text), Value::from));
        }
        let page = client.read(&self.query, &read)?;
        if self.reading.json {
            return print_json(&page);
        }
        print_in_order(page.answer.rows.iter().collect(), &page.answer.cut_info)?;
        page.next.iter().for_each(|next| tell!("more follow: add `--page {next}`"));
        Ok(())
    }

    /// The parameters that are numbers, if any argument looks like one. A symbol may be all digits too.
    fn numbers(&self, client: &Client) -> Result<Vec<String>> {
        if self.arguments.iter().all(|(_, text)| text.parse::<i64>().is_err()) {
            return Ok(Vec::new());
        }
        let query = client.queries()?.into_iter().filter(|query| query.name == self.query);
        Ok(query
            .flat_map(|it| query_parameters(&it.text))
            .filter(|it| it.kind == Type::Number)
            .map(|it| it.name)
            .collect())
    }
}

fn parse_argument(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write an argument as in `user=ann`")?;
    Ok((name.to_owned(), value.to_owned()))
}
