use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_config::{LineChanges, NameKey};
use floodwall_model::{Plan, RowChanges, Time};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::v080::controller::dating::{Cause, Waiting};
use crate::v080::controller::files::{Base, Route};
use crate::v080::controller::plans::{Registry, Rejection, Reloaded};
use crate::v080::controller::revisions::{Amended, Revision, Touched};
use crate::v080::controller::tenure::newcomers_between;
const HELD_MS: i64 = 15_000;
const FEW_ROWS: usize = 100;
const MOST_WAITING: usize = 300;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Amendment {
    pub(crate) customer: String,
    pub(crate) seen: u64,
    pub(crate) based_on: Option<u64>,
    pub(crate) lines: LineChanges,
    pub(crate) is_wide: bool,
    pub(crate) rows: RowChanges,
    pub(crate) has_defaults: bool,
}

impl Registry {
    pub(crate) fn is_unchanged(&self, customer: &str, since: u64) -> bool {
        self.accepts(Base::Version(since))
            || since <= self.version() && self.revisions.is_untouched(NameKey::of(customer), since)
    }

    pub(crate) fn hold(&mut self, holds: bool, at: Time) {
        self.held_at = holds.then_some(at);
    }

    fn is_overtaken(&self, amendment: &Amendment, at: Time) -> bool {
        let Amendment { customer, seen, lines, is_wide, rows, .. } = amendment;
        let spelling = NameKey::of(customer).spelling;
        let bears = |later: &Revision| match (&later.amended, &later.touched) {
            (Some(it), Touched::One(name)) => {
                it.undo.has_header()
                    || name.spelling == spelling && (*is_wide || it.is_wide || it.undo.overlaps(lines))
            }
            _ => later.route != Route::Balanced,
        };
        let owner = |prefix| self.newest().and_then(|plan| plan.customers.rows().get(prefix));
        self.held_at.is_some_and(|since| at.ms_since(since).abs() < HELD_MS)
            || *seen > self.version()
            || self.revisions.since(*seen).is_none_or(|mut later| later.any(bears))
            || rows.owners().any(|(prefix, _)| owner(prefix).is_some_and(|row| row.customer() != customer))
    }

    pub(crate) fn amend(&mut self, amendment: Amendment, by: &str, at: Time) -> Result<Reloaded, Rejection> {
        let is_stale = amendment.based_on.is_some_and(|since| !self.is_unchanged(&amendment.customer, since));
        if is_stale && !amendment.lines.is_empty() {
            return Err(Rejection::Stale(self.version()));
        }
        let files = self.newest().cloned().zip(self.revision().and_then(|it| it.texts.clone()));
        let (before, mut texts) =
            files.filter(|_| !self.is_overtaken(&amendment, at)).ok_or(Rejection::Overtaken)?;
        let Amendment { customer, lines, is_wide, rows, has_defaults, .. } = amendment;
        if lines.is_empty() {
            return Ok(self.in_force());
        }
        let (version, is_large) = (self.version() + 1, rows.len() > FEW_ROWS);
        let mut plan = Plan { version, ..Plan::clone(&before) };
        plan.change_rows(rows);
        if plan.customers.rows().is_empty() {
            return Err(Rejection::NoRows);
        } else if self.waiting.len() >= MOST_WAITING {
            return Err(Rejection::TooFrequent);
        } else if is_large {
            self.check_room(&plan, at)?;
        }

        let rests = has_defaults && !plan.customers.has_customer(&customer);
        let rested = self.holders.rest_one(&customer, rests, &before);
        let (count, meaning) = (plan.customers.rows().len(), plan.meaning());
        if meaning != before.meaning() {
            let newcomers = if rested { BTreeSet::new() } else { newcomers_between(&before, &plan) };
            self.meaning = meaning;
            self.wait(Waiting { newcomers, ..Waiting::new(plan, &before, Cause::Amendment, at) }, at);
        }
        let bytes = postcard::to_stdvec(&lines).expect("replicated types have a postcard form");
        let digest = xxh3_64_with_seed(&bytes, self.digest());
        let amended = Some(Arc::new(Amended { undo: texts.revisions.apply(lines), is_wide }));
        let (by, route, touched) = (by.into(), Route::Checked, Touched::One(NameKey::of(&customer)));
        self.edits.clear();
        self.record(Revision {
            version,
            digest,
            at,
            by,
            route,
            rows: count,
            texts: Some(texts),
            amended,
            touched,
        });
        let newest = self.in_force();
        Ok(Reloaded { changed: true, from: newest.from.max(at.epoch()), ..newest })
    }
}
