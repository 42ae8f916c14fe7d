//! Reading a source's present rows: those of a relation, or of one account in it.

use std::sync::Arc;

use axum::{
    extract::{RawQuery, State},
    response::Response,
};
use cutwater_api::{ErrorCode, SourceRows, Subject, status::Column};
use cutwater_protocol::log::{RowsRequest, Scope};
use cutwater_rows::{Arity, ChangesBuilder, Row, Sign};
use cutwater_topology::{Catalog, Network, SourceId, suggest};

use super::{
    judging::judged,
    own_facts,
    sources::{reader, source_for},
    status::describe_source_columns,
};
use crate::{
    Refusal, Reply, Request,
    http::{
        AppState, decode,
        encode::{PagedResponse, Step, json::RowEncoder},
        extract::{Caller, PathParameter},
        history,
        problem::HttpError,
    },
};

/// Read a relation's rows
///
/// They are those at one position, which includes every write that was acknowledged before. They come in no order. A tenant gets its own.
#[utoipa::path(
    get, path = "/v1/sources/{source}/relations/{relation}", tag = "sources",
    params(
        ("source" = String, Path, description = "The token's source, or any for the operator"),
        ("relation" = String, Path, description = "Its name"),
        (
            "where" = Option<BTreeMap<String, String>>, Query, style = Form, explode,
            description = "A value for each of some leading columns, as in `account=acme`",
        ),
    ),
    responses((status = OK, description = "The rows", body = SourceRows)),
)]
pub(super) async fn read_rows(
    State(app): State<Arc<AppState>>,
    caller: Caller,
    PathParameter((name, relation)): PathParameter<(String, String)>,
    RawQuery(query): RawQuery,
) -> Result<Response, HttpError> {
    let (app, reader, query) = (&app, &reader(caller, &name), &query.unwrap_or_default());
    let attempt = |catalog: Arc<Catalog>| {
        let rows = Rows::new(catalog.network(), &reader.subject, (&name, &relation), query);
        let caller = (reader.account.clone(), reader.expiry.clone());
        async move { Ok(rows?.respond(app.clone(), caller, "application/json").await?) }
    };
    judged((app, &reader.account), attempt).await
}

struct Rows {
    source: SourceId,
    scope: Scope,
    arity: Arity,
    columns: Vec<Column>,
    /// What comes before the first row, until it has been written.
    front: Vec<u8>,
    encoder: RowEncoder,
    next: Option<u64>,
}

impl Rows {
    /// Those that a URL names, if the subject may read them.
    fn new(network: &Network, subject: &Subject, (name, relation): (&str, &str), query: &str) -> Result<Rows, Refusal> {
        let id = source_for(network, subject, name)?;
        let source = &network.sources[id.0];
        let Some(index) = source.relation_named(relation).filter(|_| !source.is_removed) else {
            let hint = suggest(relation, source.schema().map(|(_, relation)| &*relation.name));
            return Err(Refusal::new(
                ErrorCode::UnknownRelation,
                format!("`{name}` has no relation `{relation}`: {hint}"),
            ));
        };
        let mut scope =
            decode::scope_of_url(source, index, query).map_err(|why| Refusal::new(ErrorCode::BadRequest, why))?;
        if let Subject::Tenant(tenant) = subject {
            if scope.is_whole() {
                scope.prefix = Row::encode([tenant[..].into()]).into();
            }
            own_facts::check_scope(tenant, &scope)?;
        }
        let (columns, mut encoder) = (describe_source_columns(&source.relations[index]), RowEncoder::default());
        encoder.set_json_columns(&source.relations[index].json_columns);
        Ok(Rows { source: id, scope, arity: source.arity(index), columns, front: Vec::new(), encoder, next: None })
    }
}

impl PagedResponse for Rows {
    async fn fetch(&mut self, app: &AppState, bytes: usize) -> Result<(), Refusal> {
        let request = RowsRequest { scope: self.scope.clone(), token: self.next, bytes };
        let page = match app.role.call(Request::Rows(self.source, request)).await {
            Reply::Rows(page) => page,
            other => return Err(other.into_refusal()),
        };
        if std::mem::replace(&mut self.next, page.next).is_none() {
            let history =
                history::of(app, history::epoch(app, self.source).await, self.source, page.position, page.mark);
            let (columns, position) = (std::mem::take(&mut self.columns), page.position.0);
            self.front = serde_json::to_vec(&SourceRows { columns, position, history, rows: Vec::new() })
                .expect("a document is JSON");
            self.front.truncate(self.front.len() - "]}".len());
        }
        let mut rows = ChangesBuilder::default();
        page.rows.for_each(|_, row| rows.push_values(Sign::Insert, self.arity.values_of(row)));
        self.encoder.feed(rows.finish().bytes().clone());
        Ok(())
    }

    fn render(&mut self, out: &mut Vec<u8>, limit_bytes: usize) -> Step {
        out.append(&mut self.front);
        match (self.encoder.render(out, limit_bytes), self.next) {
            (true, _) => Step::FrameFull,
            (false, Some(_)) => Step::NeedsPage,
            (false, None) => {
                out.extend_from_slice(b"]}");
                Step::Done
            }
        }
    }
}
