//! One customer's baseline over the steps of a history.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_controller::Holding;
use floodwall_model::{Count, Epoch};
use floodwall_query::{CustomersMinute, SavedMinute};
use floodwall_warnings::baseline::{Baselines, History, REACH};
use floodwall_wire::query::{MAX_MINUTES, Status, Subject};
use futures_util::FutureExt;

use super::history::Interval;
use crate::offload::offload;
use crate::{Api, Error};

/// All that its baselines can rest on.
struct Past {
    name: String,
    minutes: BTreeMap<Epoch, SavedMinute>,
    /// The carrier's, which say whether any router exported.
    all: BTreeMap<Epoch, SavedMinute>,
    troubles: Vec<(String, Range<Epoch>)>,
}

impl History for Past {
    async fn minutes(&self, seconds: Range<Epoch>) -> Result<Vec<CustomersMinute>, floodwall_query::Error> {
        let volume = |it: &SavedMinute| it.by_protocol.iter().copied().sum::<Count>().volume();
        let minute = |(start, it): (&Epoch, &SavedMinute)| CustomersMinute {
            start: *start,
            is_complete: it.status == Status::Complete,
            has_traffic: self.all.get(start).is_some_and(|all| volume(all).packets > 0),
            customers: Vec::from_iter(Some((self.name.clone(), volume(it))).filter(|it| it.1.packets > 0)),
        };
        Ok(self.minutes.range(seconds).map(minute).collect())
    }

    async fn troubles(
        &self,
        seconds: Range<Epoch>,
    ) -> Result<Vec<(String, Range<Epoch>)>, floodwall_query::Error> {
        Ok(self
            .troubles
            .iter()
            .filter(|(_, it)| it.start < seconds.end && seconds.start < it.end)
            .cloned()
            .collect())
    }
}

/// Gives each step the baseline of its first minute, if the customer has `unusual` set.
pub(super) async fn add_to(
    api: &Api,
    name: String,
    held: &Holding,
    mut steps: Vec<Interval>,
) -> Result<Vec<Interval>, Error> {
    let plan = api.plan()?;
    let is_watched =
        plan.customers.rows().iter().any(|it| it.customer == name && it.limits.warn().unusual.is_some());
    let Some((first, last)) = steps.first().zip(steps.last()).filter(|_| is_watched) else {
        return Ok(steps);
    };
    let tenure = floodwall_warnings::tenures(&api.controller, &plan)(&name);
    let now = api.controller.now().epoch();
    let end = last.epoch.min(now);
    let (seconds, subject) =
        (first.epoch.saturating_sub(REACH).max(tenure.since).min(end)..end, Subject::Customer(name.clone()));
    let (minutes, all, troubles) = tokio::join!(
        api.traffic.minutes(&subject, seconds.clone(), MAX_MINUTES),
        api.traffic.minutes(&Subject::Carrier, seconds.clone(), MAX_MINUTES),
        floodwall_warnings::troubles(&api.controller, &api.attacks, Some(name.clone()), seconds)
    );
    let mut past = Past { name, minutes: minutes?, all: all?, troubles: troubles? };
    past.minutes.retain(|start, minute| held.has_minute(*start, &minute.owners));
    let work = move || {
        let mut baselines = Baselines::default();
        baselines.set_customers([(&*past.name, tenure, true)].into_iter());
        for step in steps.iter_mut().filter(|it| (tenure.since..=now).contains(&it.epoch)) {
            let is_read = baselines.prepare(step.epoch, &past).now_or_never().is_some_and(|it| it.is_ok());
            step.baseline_bps =
                baselines.of(&past.name).filter(|_| is_read).map(|bytes| bytes.saturating_mul(8));
        }
        steps
    };
    Ok(offload(work).await)
}
