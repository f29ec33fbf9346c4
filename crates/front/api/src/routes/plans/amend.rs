//! Changes one customer's rows, at a cost that does not depend on the others'.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_config::{Cells, Config, RowEdits, RowKey, Scope, Sheet, is_setting, is_total, rows_of};
use floodwall_controller::{Amendment, Deed, PackedTexts, Rejection};
use floodwall_model::Plan;
use tokio::time::{Instant, sleep};

use super::diff::Differences;
use super::losses::orders;
use super::reload::{Reloaded, answer};
use super::texts::{InForce, MOST_ROWS, Texts};
use crate::offload::offload;
use crate::routes::most;
use crate::{Api, Error, advice};

/// For how long a change is worked out again while others come first.
const RETRY_FOR: Duration = Duration::from_secs(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// The files that were last loaded whole, read once.
pub(super) struct Loaded {
    texts: PackedTexts,
    config: Config,
    pub(super) sheet: Sheet,
}

#[derive(Clone, Default)]
pub(crate) struct LoadedFiles(Arc<Mutex<Option<Arc<Loaded>>>>);

impl LoadedFiles {
    /// It takes a while the first time after a reload, and others wait for that.
    pub(super) fn of(&self, texts: &PackedTexts) -> Result<Arc<Loaded>, Error> {
        let mut known = self.0.lock().expect("reading files does not panic");
        if let Some(loaded) = known.take().filter(|it| it.texts.were_loaded_as(texts)) {
            return Ok(known.insert(loaded).clone());
        }
        let texts = texts.as_loaded();
        let Texts { config, customers } = Texts::unpack(&texts)?;
        Ok(known.insert(Loaded { texts, config, sheet: Sheet::new(customers)? }.into()).clone())
    }
}

/// What a writer asks for.
pub(super) enum Wish {
    /// In place of all the customer's rows.
    Rows(Vec<Cells>),
    /// `None` removes it.
    Row(RowKey, Option<Cells>),
}

pub(super) fn unknown(name: &str) -> Error {
    Error::NotFound(format!("no customer is named {name:?}"))
}

pub(super) async fn amend(
    api: &Api,
    deed: Deed,
    name: String,
    wish: Wish,
    based_on: Option<u64>,
) -> Result<Reloaded, Error> {
    let (asked, began) = (Arc::new((name, wish)), Instant::now());
    loop {
        let (now, own, asked) = (InForce::read(api).await?, api.clone(), asked.clone());
        let (seen, shared) = (now.version, api.clone());
        let (amendment, differences, orders) =
            match offload(move || prepare(&own, &now, &asked.0, &asked.1)).await? {
                Ok(prepared) => prepared,
                Err(Faulty { error, texts }) => {
                    // Only the whole file has the lines' true numbers.
                    let read = offload(move || Texts::unpack(&texts)?.plan().and(Err::<Reloaded, _>(error)));
                    return shared.plan_lane.run(read).await;
                }
            };
        match api.controller.amend(deed.clone(), Amendment { based_on, ..amendment }).await {
            Err(floodwall_controller::Error::Rejected(Rejection::Overtaken))
                if began.elapsed() < RETRY_FOR =>
            {
                sleep(LONGEST_PAUSE.min(began.elapsed() / 4)).await;
            }
            outcome => {
                return Ok(Reloaded { orders, ..answer(api, outcome?, differences, seen, None).await? });
            }
        }
    }
}

/// A change, what it makes differ, and the orders that it upsets.
type Prepared = (Amendment, Differences, Vec<String>);

/// A change after which the customer file could not be read.
struct Faulty {
    error: Error,
    texts: PackedTexts,
}

fn prepare(api: &Api, now: &InForce, name: &str, wish: &Wish) -> Result<Result<Prepared, Faulty>, Error> {
    let texts = now.packed()?;
    let loaded = api.loaded.of(texts)?;
    let read = |scope| {
        let excerpt = loaded.sheet.excerpt(&texts.revisions, name, scope);
        let rows =
            rows_of(&excerpt.source, name)?.into_iter().map(|cells| Ok((key_of(name, &cells)?, cells)));
        Ok::<_, Error>((rows.collect::<Result<BTreeMap<_, _>, Error>>()?, excerpt))
    };
    let gives_total =
        |cells: &Cells| cells.iter().any(|(heading, cell)| is_total(heading) && !cell.is_empty());
    let narrow = match wish {
        Wish::Row(key @ RowKey::Prefix(prefix), cells) if !cells.as_ref().is_some_and(gives_total) => {
            Some(read(Scope::Row(*prefix))?).filter(|(old, _)| !old.get(key).is_some_and(gives_total))
        }
        _ => None,
    };
    let is_wide = narrow.is_none();
    let (old, excerpt) = narrow.map_or_else(|| read(Scope::All), Ok)?;
    let edits = edits(&now.plan, name, &old, wish)?;
    let keys = |is_kept: bool| {
        edits.iter().filter(move |(_, cells)| cells.is_some() == is_kept).map(|(key, _)| key.clone())
    };
    let (put, removed) = (Vec::from_iter(keys(true)), Vec::from_iter(keys(false)));
    let (edited, lines) = excerpt.edit(edits)?;
    let part = match loaded.config.part_with(&edited) {
        Ok(part) => part,
        Err(error) => {
            let mut texts = texts.clone();
            texts.revisions.apply(lines);
            return Ok(Err(Faulty { error: error.into(), texts }));
        }
    };
    let has_defaults =
        part.rowless.contains(name) || rows_of(&edited, name)?.iter().any(|it| it["prefix"] == "*");
    let is_read = |key: &RowKey| {
        key.prefix().map_or(has_defaults, |it| part.rows().get(it).is_some_and(|row| row.customer() == name))
    };
    if !put.iter().all(is_read) {
        return Err(Error::Refused(format!("the customer file would not read {name:?} back as it is given")));
    }
    let own = part
        .rows()
        .entries()
        .filter(|row| row.customer() == name && (is_wide || put.contains(&row.prefix.into())));
    let changed = own
        .filter(|row| now.plan.customers.rows().get(row.prefix).is_none_or(|old| old.cells() != row.cells()));
    let removed = removed.iter().filter_map(|key| Some((key.prefix()?, None)));
    let rows: floodwall_model::RowChanges =
        changed.map(|row| (row.prefix, Some(row.to_row()))).chain(removed).collect();

    let mut plan = Plan::clone(&now.plan);
    plan.change_rows(rows.clone());
    if plan.customers.rows().len() > MOST_ROWS.max(now.plan.customers.rows().len()) {
        return Err(Error::Refused(format!("a running cluster takes at most {MOST_ROWS} rows")));
    }
    advice::objection(&loaded.config, &plan).map_or(Ok(()), |why| Err(Error::Refused(why)))?;
    let amendment = Amendment {
        customer: name.into(),
        seen: now.version,
        based_on: None,
        lines,
        is_wide,
        rows,
        has_defaults,
    };
    Ok(Ok((amendment, Differences::between(&now.plan, &plan, most(None)), orders(api, &now.plan, &plan))))
}

fn key_of(name: &str, cells: &Cells) -> Result<RowKey, Error> {
    let prefix = cells.get("prefix").ok_or(Error::Invalid("a row has no `prefix`".into()))?;
    RowKey::parse(name, prefix).map_err(Error::Invalid)
}

/// Notes that a new row does not mention stay as they are.
fn edits(plan: &Plan, name: &str, old: &BTreeMap<RowKey, Cells>, wish: &Wish) -> Result<RowEdits, Error> {
    let (new, mut edits): (Vec<_>, RowEdits) = match wish {
        Wish::Rows(rows) if rows.is_empty() && old.is_empty() => return Err(unknown(name)),
        Wish::Rows(rows) => (rows.clone(), RowEdits::new()),
        Wish::Row(_, Some(cells)) => (vec![cells.clone()], RowEdits::new()),
        Wish::Row(key, None) if old.contains_key(key) => {
            (Vec::from_iter(keeping_total(name, old, key)), [(key.clone(), None)].into())
        }
        Wish::Row(key, None) => {
            return Err(Error::NotFound(format!("{name:?} has no row for {}", key.cell())));
        }
    };
    for mut cells in new {
        let key = key_of(name, &cells)?;
        let holder = key.prefix().and_then(|it| plan.customers.rows().get(it));
        if let Some(holder) = holder.filter(|row| row.customer() != name) {
            return Err(Error::Refused(format!("{key} belongs to {:?}", holder.customer())));
        }
        for heading in old.get(&key).into_iter().flat_map(Cells::keys).filter(|heading| is_setting(heading)) {
            cells.entry(heading.clone()).or_default();
        }
        if cells.insert("customer".into(), name.into()).is_some_and(|other| other != name) {
            return Err(Error::Invalid("a row names another customer than the path does".into()));
        }
        if edits.insert(key.clone(), Some(cells)).is_some() {
            return Err(Error::Invalid(format!("{key} is given twice")));
        }
    }
    if matches!(wish, Wish::Rows(_)) {
        old.keys().for_each(|key| _ = edits.entry(key.clone()).or_default());
    }
    Ok(edits)
}

/// A total is for the customer's other rows too. So if only a row that goes has given it, this is the `*` row with it.
fn keeping_total(name: &str, old: &BTreeMap<RowKey, Cells>, gone: &RowKey) -> Option<Cells> {
    gone.prefix().filter(|_| old.len() > 1)?;
    let is_alone =
        |heading: &String| old.iter().all(|(key, cells)| key == gone || !cells.contains_key(heading));
    let mut totals: Cells =
        old[gone].clone().into_iter().filter(|(heading, _)| is_total(heading) && is_alone(heading)).collect();
    totals.first_key_value()?;
    totals.extend(
        old.get(&RowKey::Defaults(name.into())).cloned().unwrap_or([("prefix".into(), "*".into())].into()),
    );
    Some(totals)
}
