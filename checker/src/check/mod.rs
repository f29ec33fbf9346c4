//! Holds a run's record against the promises.

mod counts;
mod dealings;
mod matches;
mod periods;
mod rules;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::counts::Auditor;
pub(crate) use self::periods::troubled;
pub(crate) use self::rules::{Blocked, percentiles};
use crate::plan::Plan;
use crate::record::Record;

/// Routers that stay behind for this many seconds void the run: no collector could measure their clocks.
const STARVED: f64 = 5.0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// A wrong answer, which no shortage of CPU excuses.
    Wrong,
    /// The run saw too little to show anything.
    Vacuous,
    /// A missed deadline, or a window that was partial for no reason that the run gave it.
    Late,
}

#[derive(Default)]
pub(crate) struct Report {
    findings: BTreeMap<(Kind, String), Vec<String>>,
    figures: Vec<String>,
    lines: Vec<String>,
}

impl Report {
    pub(crate) fn add(&mut self, kind: Kind, promise: &str, evidence: String) {
        self.findings.entry((kind, promise.into())).or_default().push(evidence);
    }

    pub(crate) fn figure(&mut self, text: String) {
        self.figures.push(text);
    }

    pub(crate) fn passes(&self, deadlines: bool) -> bool {
        self.findings.keys().all(|(kind, _)| *kind == Kind::Late && !deadlines)
    }

    /// A figure that takes a line of its own.
    pub(crate) fn line(&mut self, text: String) {
        self.lines.push(text);
    }

    /// The figures, and up to `shown` pieces of evidence for each broken promise.
    pub(crate) fn text(&self, shown: usize) -> String {
        let mut text = self.figures.join("; ");
        for line in &self.lines {
            text += &format!("\n  {line}");
        }
        for ((kind, promise), evidence) in &self.findings {
            text += &format!("\n  {kind:?}: {promise} ({} times)", evidence.len());
            for line in evidence.iter().take(shown) {
                text += &format!("\n    {line:.400}");
            }
        }
        text
    }
}

/// Returns how long each prompt flood took to block.
pub(crate) fn all(plan: &Plan, record: &Record, report: &mut Report) -> Vec<Blocked> {
    counts::check(plan, record, report);
    periods::check(plan, record, report);
    let blocked = rules::check(plan, record, report);
    dealings::check(plan, record, report);
    let worst = record.sent.lateness.iter().copied().fold(0.0, f64::max);
    let behind = record.sent.longest_behind;
    if behind > STARVED {
        let evidence = format!("they were behind for {behind:.1} s on end, so the plan is not what was sent");
        report.add(Kind::Vacuous, "the checker's routers keep up", evidence);
    }
    let rate = record.sent.records as f64 / plan.seconds;
    report.figure(format!("{rate:.0} records/s, routers at most {:.0} ms late", worst * 1000.0));
    blocked
}

/// How late the checker's own routers ran around a time: if they were starved, so was the cluster.
fn lateness(record: &Record, from: f64, until: f64) -> f64 {
    let seconds = record.sent.lateness.iter().take(until as usize + 1).skip(from as usize);
    seconds.copied().fold(0.0, f64::max)
}
