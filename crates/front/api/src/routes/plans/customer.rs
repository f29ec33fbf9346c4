//! Reading and changing one customer's rows of the customer file.

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use floodwall_config::{Cells, RowEdits, RowKey, edit_rows, is_setting, rows_of};
use floodwall_controller::{Actor, Base, Deed, Route};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

use super::diff::Differences;
use super::reload::{Reloaded, commit};
use super::texts::InForce;
use crate::offload::offload;
use crate::routes::{json, most};
use crate::{Api, Error};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Customer {
    /// The version of the plan that the rows are from. A change is refused with 409 if another is in force.
    pub based_on: u64,
    /// Each row's cells, by heading. `prefix` is required, and is `*` in the row that gives the customer's defaults.
    /// A setting that is left out is empty.
    #[schema(value_type = Vec<Object>)]
    pub rows: Vec<std::collections::BTreeMap<String, Value>>,
}

fn unknown(name: &str) -> Error {
    Error::NotFound(format!("no customer is named {name:?}"))
}

/// A customer's rows as the customer file has them. The answer can be edited and put back.
#[utoipa::path(get, path = "/customers/{name}", tag = "customers", operation_id = "customer",
    params(("name" = String, Path)),
    responses((status = OK, body = Customer)))]
pub(in crate::routes) async fn show(
    State(api): State<Api>,
    Path(name): Path<String>,
) -> Result<Json<Customer>, Error> {
    let lane = api.plan_lane.clone();
    let work = async move {
        let now = InForce::read(&api).await?;
        offload(move || {
            let rows = rows_of(&now.with(None, None)?.customers, &name)?;
            let rows =
                rows.into_iter().map(|row| row.into_iter().map(|(name, it)| (name, it.into())).collect());
            let customer = Customer { based_on: now.version, rows: rows.collect() };
            if customer.rows.is_empty() { Err(unknown(&name)) } else { Ok(customer) }
        })
        .await
    };
    lane.run(work).await.map(Json)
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
    let lane = api.plan_lane.clone();
    let work = async move {
        let customer: Customer = json(&body)?;
        if customer.rows.is_empty() {
            return Err(Error::Invalid("a customer has at least one row; DELETE removes it".into()));
        }
        replace(api, Deed::new(&actor, "set-customer", &name), name, customer).await
    };
    lane.run(work).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
pub(in crate::routes) struct RemovalQuery {
    /// The version of the plan in force. The answer is 409 if it is another.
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
    let (deed, customer) =
        (Deed::new(&actor, "remove-customer", &name), Customer { based_on, rows: Vec::new() });
    api.plan_lane.clone().run(replace(api, deed, name, customer)).await.map(Json)
}

async fn replace(api: Api, deed: Deed, name: String, customer: Customer) -> Result<Reloaded, Error> {
    let now = InForce::read(&api).await?;
    let (shared, seen) = (api.clone(), now.version);
    let prepare = move || {
        let mut texts = now.with(None, None)?;
        let old = rows_of(&texts.customers, &name)?;
        if old.is_empty() && customer.rows.is_empty() {
            return Err(unknown(&name));
        }
        let edits = edits(&now, &name, old, customer.rows)?;
        let kept = || edits.iter().filter(|(_, cells)| cells.is_some());
        let (lines, count) = (kept().count(), kept().filter_map(|(key, _)| key.prefix()).count());
        texts.customers.text = edit_rows(&texts.customers, edits)?;
        let has_defaults = lines == count || rows_of(&texts.customers, &name)?.len() == lines;
        let draft = texts.into_draft(&shared, Base::Version(customer.based_on), Route::Checked)?;
        if !has_defaults
            || draft.plan().customers.rows().iter().filter(|row| row.customer == name).count() != count
        {
            return Err(Error::Refused(format!(
                "the customer file would not read {name:?} back as it is given"
            )));
        }
        let differences = Differences::between(&now.plan, draft.plan(), most(None));
        Ok((draft, differences))
    };
    let (draft, differences) = offload(prepare).await?;
    commit(&api, deed, draft, differences, seen, None).await
}

/// Notes that a new row does not mention stay as they are.
fn edits(
    now: &InForce,
    name: &str,
    old: Vec<Cells>,
    new: Vec<std::collections::BTreeMap<String, Value>>,
) -> Result<RowEdits, Error> {
    let key = |cells: &Cells| {
        let prefix = cells.get("prefix").ok_or(Error::Invalid("a row has no `prefix`".into()))?;
        RowKey::parse(name, prefix).map_err(Error::Invalid)
    };
    let mut old: std::collections::BTreeMap<_, _> =
        old.into_iter().map(|cells| Ok((key(&cells)?, cells))).collect::<Result<_, Error>>()?;
    let mut edits = RowEdits::new();
    for row in new {
        let mut cells: Cells = row.into_iter().map(cell).collect::<Result<_, _>>()?;
        let key = key(&cells)?;
        let holder =
            key.prefix().and_then(|it| now.plan.customers.inside(it).next().filter(|row| row.prefix == it));
        if let Some(holder) = holder.filter(|row| row.customer != name) {
            return Err(Error::Refused(format!("{key} belongs to {:?}", holder.customer)));
        }
        for heading in old.remove(&key).unwrap_or_default().into_keys().filter(|heading| is_setting(heading))
        {
            cells.entry(heading).or_default();
        }
        if cells.insert("customer".into(), name.into()).is_some_and(|other| other != name) {
            return Err(Error::Invalid("a row names another customer than the path does".into()));
        }
        if edits.insert(key.clone(), Some(cells)).is_some() {
            return Err(Error::Invalid(format!("{key} is given twice")));
        }
    }
    edits.extend(old.into_keys().map(|key| (key, None)));
    Ok(edits)
}

fn cell((heading, value): (String, Value)) -> Result<(String, String), Error> {
    let text = match value {
        Value::Null => String::new(),
        Value::String(text) => text,
        Value::Bool(_) | Value::Number(_) => value.to_string(),
        _ => return Err(Error::Invalid(format!("{heading:?} is not text, a number, true or false"))),
    };
    Ok((heading, text))
}
