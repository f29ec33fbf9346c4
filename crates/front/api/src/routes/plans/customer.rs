//! Reading and changing one customer's rows of the customer file.

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use floodwall_config::{Cells, RowKey, Scope, rows_of};
use floodwall_controller::{Actor, Deed, ROW_ACTIONS};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::amend::{Wish, amend, unknown};
use super::reload::Reloaded;
use super::texts::InForce;
use crate::offload::offload;
use crate::routes::json;
use crate::{Api, Error};

/// A request with a longer body waits for its turn, since its rows take much memory.
const SMALL_BYTES: usize = 32 << 10;
/// The same for a customer with more rows.
const FEW_ROWS: usize = 1000;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Customer {
    /// The version of the plan that the rows are from. A change is refused with 409 if the customer has changed since.
    pub based_on: u64,
    /// Each row's cells, by heading. `prefix` is required, and is `*` in the row that gives the customer's defaults.
    /// A setting that is left out is empty.
    #[schema(value_type = Vec<Object>)]
    pub rows: Vec<BTreeMap<String, Value>>,
}

/// Work on all of a large customer's rows takes turns with other long work.
async fn in_turn<T: Send + 'static>(
    api: &Api,
    (name, bytes): (&str, usize),
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<Json<T>, Error> {
    let rows =
        api.controller.registry(|it| it.newest().map_or(0, |plan| plan.customers.rows().count_of(name)));
    if rows > FEW_ROWS || bytes > SMALL_BYTES { api.plan_lane.run(work).await } else { work.await }.map(Json)
}

/// A customer's rows as the customer file has them. The answer can be edited and put back.
#[utoipa::path(get, path = "/customers/{name}", tag = "customers", operation_id = "customer",
    params(("name" = String, Path)),
    responses((status = OK, body = Customer)))]
pub(in crate::routes) async fn show(
    State(api): State<Api>,
    Path(name): Path<String>,
) -> Result<Json<Customer>, Error> {
    let (shared, wanted) = (api.clone(), name.clone());
    let work = async move {
        let now = InForce::read(&shared).await?;
        offload(move || {
            let texts = now.packed()?;
            let excerpt = shared.loaded.of(texts)?.sheet.excerpt(&texts.revisions, &wanted, Scope::All);
            let rows = rows_of(&excerpt.source, &wanted)?.into_iter();
            let rows = rows.map(|row| row.into_iter().map(|(name, it)| (name, it.into())).collect());
            let customer = Customer { based_on: now.version, rows: rows.collect() };
            if customer.rows.is_empty() { Err(unknown(&wanted)) } else { Ok(customer) }
        })
        .await
    };
    in_turn(&api, (&name, 0), work).await
}

/// Adds a customer, or replaces all of its rows.
#[utoipa::path(put, path = "/customers/{name}", tag = "customers", params(("name" = String, Path)),
    request_body = Customer, responses((status = OK, body = Reloaded)))]
pub(in crate::routes) async fn put(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Reloaded>, Error> {
    let (shared, wanted, bytes) = (api.clone(), name.clone(), body.len());
    let work = async move {
        let Customer { based_on, rows } = json(&body)?;
        if rows.is_empty() {
            return Err(Error::Invalid("a customer has at least one row; DELETE removes it".into()));
        }
        let wish = Wish::Rows(rows.into_iter().map(cells).collect::<Result<_, _>>()?);
        amend(&shared, Deed::new(&actor, "set-customer", &wanted), wanted, wish, Some(based_on)).await
    };
    in_turn(&api, (&name, bytes), work).await
}

#[derive(Deserialize, IntoParams)]
pub(in crate::routes) struct RemovalQuery {
    /// The version of the plan that was read. The answer is 409 if the customer has changed since.
    based_on: u64,
}

/// Removes a customer, and ends its rules.
#[utoipa::path(delete, path = "/customers/{name}", tag = "customers",
    params(("name" = String, Path), RemovalQuery), responses((status = OK, body = Reloaded)))]
pub(in crate::routes) async fn remove(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Path(name): Path<String>,
    Query(RemovalQuery { based_on }): Query<RemovalQuery>,
) -> Result<Json<Reloaded>, Error> {
    let (shared, wanted, deed) = (api.clone(), name.clone(), Deed::new(&actor, "remove-customer", &name));
    let work = async move { amend(&shared, deed, wanted, Wish::Rows(Vec::new()), Some(based_on)).await };
    in_turn(&api, (&name, 0), work).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(in crate::routes) struct RowQuery {
    /// The version of the plan that was read. If it is given, the answer is 409 if the customer has changed since.
    based_on: Option<u64>,
}

type RowPath = Path<Vec<String>>;

/// Adds a row, and its customer if that is new, or replaces its settings. The body has its cells by heading. A setting that
/// is left out is empty, and a note that is left out stays.
#[utoipa::path(put, path = "/customers/{name}/rows/{prefix}", tag = "customers", request_body = Object,
    params(("name" = String, Path), ("prefix" = String, Path, description = "A network, an address, or `*` for the customer's defaults"), RowQuery),
    responses((status = OK, body = Reloaded)))]
pub(in crate::routes) async fn put_row(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    path: RowPath,
    Query(RowQuery { based_on }): Query<RowQuery>,
    body: Bytes,
) -> Result<Json<Reloaded>, Error> {
    let (name, key) = row_named(path.0)?;
    let mut cells = cells(json(&body)?)?;
    if RowKey::parse(&name, cells.entry("prefix".into()).or_insert(key.cell())).as_ref() != Ok(&key) {
        return Err(Error::Invalid("the row names another prefix than the path does".into()));
    }
    let deed = Deed::new(&actor, ROW_ACTIONS[0], format!("{name} {}", key.cell()));
    amend(&api, deed, name, Wish::Row(key, Some(cells)), based_on).await.map(Json)
}

/// Removes a row. A total that no other row gives moves to the customer's `*` row.
#[utoipa::path(delete, path = "/customers/{name}/rows/{prefix}", tag = "customers",
    params(("name" = String, Path), ("prefix" = String, Path), RowQuery), responses((status = OK, body = Reloaded)))]
pub(in crate::routes) async fn remove_row(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    path: RowPath,
    Query(RowQuery { based_on }): Query<RowQuery>,
) -> Result<Json<Reloaded>, Error> {
    let (name, key) = row_named(path.0)?;
    let deed = Deed::new(&actor, ROW_ACTIONS[1], format!("{name} {}", key.cell()));
    amend(&api, deed, name, Wish::Row(key, None), based_on).await.map(Json)
}

/// A prefix whose slash is not escaped is two parts of the path.
fn row_named(mut path: Vec<String>) -> Result<(String, RowKey), Error> {
    let name = path.remove(0);
    RowKey::parse(&name, &path.join("/")).map(|key| (name, key)).map_err(Error::Invalid)
}

fn cells(row: BTreeMap<String, Value>) -> Result<Cells, Error> {
    let cell = |(heading, value): (String, Value)| match value {
        Value::Null => Ok((heading, String::new())),
        Value::String(text) => Ok((heading, text)),
        Value::Bool(_) | Value::Number(_) => Ok((heading, value.to_string())),
        _ => Err(Error::Invalid(format!("{heading:?} is not text, a number, true or false"))),
    };
    row.into_iter().map(cell).collect()
}
