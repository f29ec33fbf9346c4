//! A change of one customer's rows, which enters the log as that and not as whole files.
//!
//! The controller that is asked works out the new lines and the rows that they mean, from the revision that it has. The log
//! takes them unless a later revision bears on them. Then that controller works them out again, so its writer notices nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_config::{LineChanges, NameKey};
use floodwall_model::{Plan, RowChanges, Time};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::dating::{Cause, Waiting};
use crate::files::{Base, Route};
use crate::plans::{Registry, Rejection, Reloaded};
use crate::revisions::{Amended, Revision, Touched};
use crate::tenure::newcomers_between;

/// For so long at most, amendments wait for whole files that are on their way.
const HELD_MS: i64 = 15_000;
/// One of more rows counts against the nodes' memory, as a reload does.
const FEW_ROWS: usize = 100;
/// So many may wait for their dates.
const MOST_WAITING: usize = 300;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    pub customer: String,
    /// The revision from which it was worked out.
    pub seen: u64,
    /// The revision that its writer read. It is stale if its customer has changed since.
    pub based_on: Option<u64>,
    pub lines: LineChanges,
    /// It bears on the customer's other rows, or they on it.
    pub is_wide: bool,
    pub rows: RowChanges,
    /// The customer has a `*` row afterwards.
    pub has_defaults: bool,
}

impl Registry {
    /// Whether a customer's cells are known to be as a revision had them.
    pub fn is_unchanged(&self, customer: &str, since: u64) -> bool {
        self.accepts(Base::Version(since))
            || since <= self.version() && self.revisions.is_untouched(NameKey::of(customer), since)
    }

    /// Has amendments wait, so that whole files which take seconds to prepare are not overtaken for ever.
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
