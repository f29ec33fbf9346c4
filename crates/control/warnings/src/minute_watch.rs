//! Reads each minute as it is saved. A new leader first goes through the last ten again, and then reports.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use floodwall_attacks::{Attacks, Search};
use floodwall_controller::Handle;
use floodwall_model::{Epoch, Plan, Time};
use floodwall_query::{CustomersMinute, Error};
use floodwall_rules::{Concern, Finding, WarningNews};
use floodwall_wire::draw::{Draw, HANDOVER_SECONDS};
use floodwall_wire::query::{Peaks, Subject};

use crate::baseline::{History, Tenure};
use crate::minutes::Judge;
use crate::near_limit::MINUTES;
use crate::{DESCRIBED_AT_ONCE, Watcher};

const BETWEEN_ROUNDS: Duration = Duration::from_secs(2);
/// A minute that is not saved this long after a later one, or after its end, is passed over.
const UNSAVED_SECONDS: [Epoch; 2] = [120, 7200];
/// An unusual minute is described from so many seconds before its alert, and a row that is near a limit from the second number.
const DESCRIBED_SECONDS: [u16; 2] = [75, 300];
/// After a minute, up to so many alerts are described.
const MOST_DESCRIBED: usize = 100;

/// Whose attacks and alerts for unusual traffic overlap some seconds, and when.
pub async fn troubles(
    controller: &Handle,
    attacks: &Attacks,
    customer: Option<String>,
    seconds: Range<Epoch>,
) -> Result<Vec<(String, Range<Epoch>)>, Error> {
    let warnings = controller.peek(|ledger| ledger.warnings().clone());
    let mut all = Vec::from_iter(warnings.unusual_in(seconds.clone()).map(|(name, it)| (name.into(), it)));
    let search = Search {
        from: Some(Time::start_of(seconds.start)),
        to: Some(seconds.end),
        customer,
        ..Search::default()
    };
    let survey = attacks.survey(search, |head| {
        let seconds = head.first_second()..head.ended_at.map_or(Epoch::MAX, |at| at.epoch() + 1);
        all.extend((head.is_attack() && !head.gist.is_outbound).then_some((head.customer, seconds)));
    });
    survey.await.map_err(|_| Error::Unavailable("the record of attacks cannot be read".into()))?;
    Ok(all)
}

/// Returns what gives each of a plan's customers its tenure.
pub fn tenures<'a>(controller: &'a Handle, plan: &Plan) -> impl Fn(&str) -> Tenure + use<'a> {
    let tenure = controller.registry(|it| it.tenure().clone());
    let joined: HashMap<_, _> = tenure.joined(plan);
    move |name| {
        let since = joined.get(name).copied().unwrap_or(tenure.began()).max(controller.reused_from(name));
        Tenure { since, known_from: tenure.known_from() }
    }
}

impl History for Watcher {
    async fn minutes(&self, seconds: Range<Epoch>) -> Result<Vec<CustomersMinute>, Error> {
        self.reader.customers(seconds).await
    }

    async fn troubles(&self, seconds: Range<Epoch>) -> Result<Vec<(String, Range<Epoch>)>, Error> {
        troubles(&self.controller, &self.attacks, None, seconds).await
    }
}

#[derive(Default)]
struct Cursor {
    judge: Judge,
    /// The version of the plan that the judge has.
    plan: Option<u64>,
    next: Option<Epoch>,
}

pub(crate) async fn run(watcher: &Watcher) {
    let mut cursor = Cursor::default();
    loop {
        tokio::time::sleep(BETWEEN_ROUNDS).await;
        let Some(plan) = watcher.plan() else {
            cursor = Cursor::default();
            continue;
        };
        if let Err(error) = cursor.advance(watcher, &plan).await {
            tracing::debug!(%error, "cannot judge the saved minutes yet");
        } else {
            report(watcher, cursor.judge.news(&plan, &watcher.warnings())).await;
        }
    }
}

impl Cursor {
    fn follow(&mut self, watcher: &Watcher, plan: &Plan) {
        if self.plan.replace(plan.version) != Some(plan.version) {
            let tenures = std::cell::LazyCell::new(|| tenures(&watcher.controller, plan));
            self.judge.set_plan(plan, |name| tenures(name));
        }
    }

    async fn advance(&mut self, watcher: &Watcher, plan: &Plan) -> Result<(), Error> {
        let now = watcher.controller.now().epoch();
        let present = now - now.rem_euclid(60);
        // True time can step back.
        let next = self.next.filter(|it| *it <= present).unwrap_or(present - 60 * MINUTES[1] as Epoch);
        let mut next = next.max(present - UNSAVED_SECONDS[1]);
        // Plans can change ten times a second, so one is read only when a minute has ended.
        if next < present {
            self.follow(watcher, plan);
        }
        if self.judge.is_idle() || next == present {
            self.next = Some(present);
            return Ok(());
        }
        let saved = watcher.reader.series(&Subject::Carrier, next..present).await?;
        for (start, _) in saved {
            if start > next && self.next.is_some() && now < start + 60 + UNSAVED_SECONDS[0] {
                break;
            }
            self.judge.prepare(start, watcher).await?;
            let peaks = if self.judge.needs_peaks {
                watcher.reader.all_peaks(start..start + 60).await?
            } else {
                Peaks::default()
            };
            for minute in watcher.reader.customers(start..start + 60).await? {
                self.judge.judge(&minute, &peaks, plan, &watcher.warnings());
            }
            next = start + 60;
            self.next = Some(next);
        }
        Ok(())
    }
}

/// A customer reads its own warnings, so they describe only the time since it last gained any of those addresses.
fn of_own_time(draw: Draw, controller: &Handle, plan: &Plan) -> Option<Draw> {
    let (name, now) = (draw.customer.as_ref()?, controller.now().epoch());
    let within = if let [only] = draw.networks[..] { Some(only) } else { None };
    let seconds = now - Epoch::from(draw.seconds) - HANDOVER_SECONDS..now;
    let gained_in = controller.registry(|it| it.tenure().last_gain(name, within, plan, seconds));
    let held = controller.holding_of(name);
    draw.not_before(gained_in.unwrap_or(0).max(held.since).max(held.restored_in), now)
}

/// All are raised at once, and the first that lack a description then get one.
async fn report(watcher: &Watcher, news: Vec<WarningNews>) {
    let lacks_description =
        |it: &Finding| watcher.warnings().of(&it.warning.concern).is_none_or(|it| it.description.is_none());
    let draw = |finding: &Finding, plan: &Plan| {
        let own = plan.customers.rows().iter().filter(|row| row.customer == finding.customer);
        let (networks, seconds) = match finding.warning.concern {
            _ if !lacks_description(finding) => return None,
            Concern::NearLimit(row) => (vec![row], DESCRIBED_SECONDS[1]),
            _ => (own.map(|row| row.prefix).collect(), DESCRIBED_SECONDS[0]),
        };
        let draw = Draw { networks, customer: Some(finding.customer.clone()), seconds, ..Draw::default() };
        of_own_time(draw, &watcher.controller, plan)
    };
    let undescribed =
        news.iter().filter(|it| matches!(it, WarningNews::Found(finding) if lacks_description(finding)));
    let later = Vec::from_iter(undescribed.take(MOST_DESCRIBED).skip(DESCRIBED_AT_ONCE).cloned());
    let mut is_committed = watcher.report(news, draw).await;
    for some in later.chunks(DESCRIBED_AT_ONCE) {
        is_committed = is_committed && watcher.report(some.into(), draw).await;
    }
}
