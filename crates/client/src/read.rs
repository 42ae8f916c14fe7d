//! Reading a query: for some arguments, in an order, and a page at a time.

use cutwater_api::{Page, Read};
use reqwest::Method;

use crate::{Client, Error, parse};

impl Client {
    /// One page of a query's rows. Unless the read or the client says otherwise, they reflect every acknowledged write.
    pub fn read(&self, name: &str, read: &Read) -> Result<Page, Error> {
        let known = || self.given_history.clone().or_else(|| self.history_of(&read.at_least));
        let history = read.history.clone().or_else(known).filter(|_| !read.at_least.is_empty());
        let read = Read { history, stale: read.stale || self.stale_ok, ..read.clone() };
        let page = self.call(Method::POST, &["queries", name, "read"], |request| request.json(&read));
        let page = page.inspect_err(|error| self.sightings.note_failure(&read.at_least, error))?;
        parse(page).inspect(|page: &Page| self.sightings.note(&page.answer.cut_info.history, 1))
    }

    /// That page and all that follow it, each read when it is asked for. An error is the last item.
    pub fn pages<'c>(&'c self, name: &'c str, first: Read) -> impl Iterator<Item = Result<Page, Error>> + 'c {
        let mut next = Some(first);
        std::iter::from_fn(move || {
            let read = next.take()?;
            Some(self.read(name, &read).inspect(|page| {
                next = page.next.clone().map(|token| Read { page: Some(token), ..read });
            }))
        })
    }
}
