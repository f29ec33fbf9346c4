//! An incident or a period in words and tables, which the command line prints and a report lays out.

use floodwall_model::{NodeName, Time, Volume};
use maud::{Markup, html};

use super::{amounts, bits, makeup, moment, page, plot, rates, utc};
use crate::routes::attacks::Record;
use crate::routes::incidents::WholeIncident;
use crate::routes::period::PeriodSummary;
use crate::routes::summary::{Brief, Digest, Fate, Figure, Sum};

pub struct Sheet {
    pub title: String,
    pub facts: Vec<(&'static str, String)>,
    /// Why it may lack attacks.
    pub warnings: Vec<String>,
    /// None is empty.
    pub tables: Vec<Table>,
}

pub struct Table {
    pub headings: Vec<&'static str>,
    pub rows: Vec<Vec<String>>,
}

fn table<const N: usize>(headings: [&'static str; N], rows: impl Iterator<Item = [String; N]>) -> Table {
    Table { headings: headings.into(), rows: rows.map(Vec::from).collect() }
}

impl Figure {
    pub fn in_words(self, show: fn(Volume) -> String) -> String {
        match (show(self.at_least), self.at_most.map(show)) {
            (_, None) if self.at_least == Volume::ZERO => "unknown".into(),
            (least, None) => format!("≥ {least}"),
            (least, Some(most)) if least == most => least,
            (least, Some(most)) => format!("{least} to {most}"),
        }
    }
}

fn fate(fate: Fate) -> &'static str {
    match fate {
        Fate::Blocked => "blocked",
        Fate::Simulated => "blocked only in simulation",
        Fate::Unconfirmed => "not confirmed at every edge",
        Fate::UnderWiderRule => "under a wider rule",
        Fate::NotBlocked => "not blocked",
        Fate::Outbound => "sent by this address",
    }
}

fn between(ms: i64, at_most: Option<i64>) -> String {
    at_most.map_or(format!("≥ {ms} ms"), |most| format!("{ms} to {most} ms"))
}

fn name(customer: &str) -> &str {
    if customer.is_empty() { "no customer" } else { customer }
}

fn attacks(first: &'static str, attacks: &[Brief]) -> Table {
    let rows = attacks.iter().map(|attack| {
        [
            attack.target.to_string(),
            utc(attack.began_at, "%Y-%m-%d %H:%M:%S"),
            Vec::from_iter(attack.vectors.iter().map(ToString::to_string)).join(", "),
            attack.peak.in_words(rates),
            attack.totals.lasted("≥ ").unwrap_or("unknown".into()),
            fate(attack.outcome).into(),
        ]
    });
    table([first, "Began (UTC)", "Vectors", "Peak", "Lasted", "Outcome"], rows)
}

fn sums<'a>(first: &'static str, sums: impl Iterator<Item = (String, &'a Sum)>) -> Table {
    let rows = sums.map(|(key, it)| {
        [
            key,
            it.attacks.to_string(),
            it.not_blocked.to_string(),
            it.peak.in_words(rates),
            it.volume.in_words(amounts),
        ]
    });
    table([first, "Attacks", "Not blocked", "Peak on one target", "Volume"], rows)
}

impl Sheet {
    pub fn of_incident(
        WholeIncident { incident, summary, attacks: listed, unheard, .. }: &WholeIncident,
    ) -> Self {
        let with_last = |at| format!("{}, with its last rule or alert", moment(at));
        let ended = match incident.ended_at {
            Some(at) if incident.open => {
                format!("{}, unless another attack follows within five minutes", with_last(at))
            }
            at => at.map_or("not yet".into(), with_last),
        };
        let is_cut = summary.sum.attacks > listed.len() as u64;
        let sheet = Self {
            title: format!("Incident {} of {}", incident.id, name(&incident.customer)),
            facts: vec![("Began", moment(incident.began_at)), ("Ended", ended)],
            warnings: Vec::from_iter(
                is_cut.then(|| format!("Only the first {} attacks are listed.", listed.len())),
            ),
            tables: vec![attacks("Target", listed)],
        };
        sheet.with(summary, unheard)
    }

    pub fn of_period(period: &PeriodSummary) -> Self {
        let second = |epoch: i64| moment(Time(epoch.saturating_mul(1000)));
        let warnings = [
            period.recorded_from.map(|first| {
                format!("Records begin at {}, so earlier attacks may be missing.", second(first))
            }),
            period
                .has_gaps
                .then(|| "Nothing was recorded for a part of the period, so attacks may be missing.".into()),
        ];
        let sheet = Self {
            title: format!("Attacks on {}", period.customer.as_deref().map_or("all customers", name)),
            facts: vec![
                ("Period", format!("{} to {}", second(period.from), second(period.to))),
                ("Incidents", period.summary.incidents.to_string()),
            ],
            warnings: warnings.into_iter().flatten().collect(),
            tables: vec![
                attacks("Largest attacks", &period.largest),
                sums("Most attacked", period.customers.iter().map(|it| (name(&it.customer).into(), &it.sum))),
                sums(
                    "Day (UTC)",
                    period.days.iter().map(|it| (utc(Time::start_of(it.epoch), "%Y-%m-%d"), &it.sum)),
                ),
            ],
        };
        sheet.with(&period.summary, &period.unheard)
    }

    fn with(mut self, digest: &Digest, unheard: &[NodeName]) -> Self {
        let Digest { sum, outcomes, sizes, vectors, time_to_block, .. } = digest;
        self.warnings.extend(
            unheard
                .first()
                .map(|_| "A controller did not answer or is catching up, so there may be more.".into()),
        );
        let going_on =
            if sum.going_on > 0 { format!(", {} not ended yet", sum.going_on) } else { String::new() };
        self.facts.push(("Attacks", format!("{}{going_on}", sum.attacks)));
        self.facts.extend((sum.outbound > 0).then(|| ("Floods sent", sum.outbound.to_string())));
        if sum.attacks > 0 {
            self.facts.extend([
                ("Peak on one target", sum.peak.in_words(rates)),
                ("Volume", sum.volume.in_words(amounts)),
                ("Dropped", sum.dropped.in_words(amounts)),
            ]);
        }
        let sizes = sizes.iter().filter(|it| it.attacks > 0).map(|it| match it.may_be_larger {
            0 => [it.key.clone(), it.attacks.to_string()],
            doubted => [it.key.clone(), format!("{} ({doubted} may be larger)", it.attacks)],
        });
        let first = [
            table(
                ["Outcome", "Attacks"],
                outcomes.iter().map(|(it, count)| [fate(*it).into(), count.to_string()]),
            ),
            table(["Peak", "Attacks"], sizes),
            table(
                ["Vector", "Attacks"],
                vectors.iter().map(|it| [it.key.to_string(), it.attacks.to_string()]),
            ),
            table(
                ["Time to block", "From onset"],
                time_to_block.iter().map(|it| [it.key.clone(), between(it.ms, it.ms_at_most)]),
            ),
        ];
        self.tables = first.into_iter().chain(self.tables).filter(|table| !table.rows.is_empty()).collect();
        self
    }

    fn render(&self, more: Markup, now: Time) -> String {
        let body = html! {
            body.sheet {
                h1 { (self.title) }
                dl { @for (name, value) in &self.facts { dt { (name) } dd { (value) } } }
                @for warning in &self.warnings { p.incomplete { (warning) } }
                .tables {
                    @for Table { headings, rows } in &self.tables {
                        table.wide[headings.len() > 2] {
                            tr { @for heading in headings { th { (heading) } } }
                            @for row in rows { tr { @for cell in row { td { (cell) } } } }
                        }
                    }
                }
                (more)
                p.muted {
                    "Traffic is estimated from the routers' samples. A figure with ≥ is a lower bound. "
                    "A time to block is at least that from the flood's detection, and at most that from the last second "
                    "under its limit. Written " (moment(now)) "."
                }
            }
        };
        page(&self.title, body)
    }
}

pub(crate) fn of_incident(incident: &WholeIncident, largest: &Record, now: Time) -> String {
    let title = format!("The largest attack, on {}", largest.attack.rule.target);
    let more = html! {
        (plot(largest, &title, "bit/s", bits, None))
        p.keys { i.seen {} "seen by the routers" i.dropped {} "dropped at the edge" i.incomplete {} "incomplete or not measured" }
        (makeup(&largest.makeup))
    };
    Sheet::of_incident(incident).render(more, now)
}

pub(crate) fn of_period(period: &PeriodSummary, now: Time) -> String {
    Sheet::of_period(period).render(html! {}, now)
}
