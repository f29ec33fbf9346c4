//! Whether two exports are copies or parts, as a fact that outlasts restarts.
//!
//! One flow, or a few senders, look the same in two halves as in two copies. So a pair keeps what it was last found to be,
//! until records that could tell the two apart say otherwise. A replica reports what it finds, the controllers commit that, and
//! every replica gets it back. Of two findings on one pair, the later holds.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::routers::ExportKind;
use floodwall_model::{Instant, Time};
use floodwall_wire::dual::{Export, Kinship, Kinships, Source};

/// Chance can make two routers look like copies for a moment, so a finding must hold for this long.
const CONFIRMED_AFTER: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(crate) struct Facts {
    pub(crate) known: Kinships,
    /// As a controller last gave them.
    committed: Option<Kinships>,
    /// What the records have been saying against `known`, and since when.
    trials: BTreeMap<[Export; 2], (Kinship, Instant)>,
}

impl Facts {
    /// Returns the pairs of which they say something new.
    pub(super) fn adopt(&mut self, facts: &Kinships) -> Vec<[Export; 2]> {
        let is_news = |(pair, new): &(&[Export; 2], &Kinship)| new.overturns(self.known.get(*pair));
        let news = Vec::from_iter(facts.iter().filter(is_news).map(|(pair, new)| (pair.clone(), *new)));
        self.known.extend(news.iter().cloned());
        news.into_iter().map(|(pair, _)| pair).collect()
    }

    pub(super) fn set_committed(&mut self, committed: Kinships) {
        self.committed = Some(committed);
    }

    pub(super) fn pairs_with(&self, source: Source) -> Vec<[Export; 2]> {
        self.known.keys().filter(|pair| pair.iter().any(|it| it.source == source)).cloned().collect()
    }

    /// Takes all that the records now say against what is known. Returns the pairs for which that has become the fact.
    pub(super) fn review(
        &mut self,
        findings: impl Iterator<Item = ([Export; 2], ExportKind)>,
        (time, now): (Time, Instant),
    ) -> Vec<[Export; 2]> {
        let before = std::mem::take(&mut self.trials);
        let trials = findings.map(|(pair, kind)| {
            let since = self.known.get(&pair).map_or(time, |old| time.max(old.since.plus_ms(1)));
            let trial = before.get(&pair).filter(|(it, _)| it.kind == kind).copied();
            (pair, trial.unwrap_or((Kinship { kind, since }, now)))
        });
        self.trials = trials.collect();
        let confirmed = self.trials.extract_if(.., |_, (_, began)| now - *began >= CONFIRMED_AFTER);
        let confirmed = confirmed.map(|(pair, (fact, _))| (pair, fact)).collect();
        self.adopt(&confirmed)
    }

    /// Forgets what the controllers do not have, unless both exports are still heard here.
    pub(super) fn tidy(&mut self, is_heard: impl Fn(&Export) -> bool) {
        if let Some(committed) = &self.committed {
            self.known.retain(|pair, _| committed.contains_key(pair) || pair.iter().all(&is_heard));
        }
    }

    pub(super) fn uncommitted(&self) -> Kinships {
        let committed = |pair| self.committed.as_ref()?.get(pair);
        let news = self.known.iter().filter(|(pair, fact)| fact.overturns(committed(*pair)));
        news.map(|(pair, fact)| (pair.clone(), *fact)).collect()
    }
}

#[cfg(test)]
mod tests {
    use ExportKind::{Copies, Parts};

    use super::*;

    fn pair() -> [Export; 2] {
        ["x", "y"].map(|name| Export { source: 1, collector: name.into(), exporter: [192, 0, 2, 1].into() })
    }

    fn fact(kind: ExportKind, second: i64) -> Kinships {
        [(pair(), Kinship { kind, since: Time(1000 * second) })].into()
    }

    /// One review a second, with or without a finding.
    fn review(facts: &mut Facts, seconds: std::ops::Range<i64>, kind: Option<ExportKind>) {
        for second in seconds {
            facts.review(
                kind.map(|it| (pair(), it)).into_iter(),
                (Time(1000 * second), Instant(1_000_000 * second)),
            );
        }
    }

    #[test]
    fn a_finding_becomes_a_fact_only_if_it_lasts_and_is_reported_until_it_is_committed() {
        let mut facts = Facts::default();
        review(&mut facts, 0..2, Some(Copies));
        review(&mut facts, 2..3, None);
        review(&mut facts, 3..5, Some(Copies));
        assert_eq!(facts.uncommitted(), Kinships::new());
        review(&mut facts, 5..6, Some(Copies));
        assert_eq!(facts.uncommitted(), fact(Copies, 3));
        facts.set_committed(fact(Copies, 4));
        assert_eq!(facts.uncommitted(), Kinships::new());
    }

    #[test]
    fn the_later_of_two_findings_holds_whatever_their_order_of_arrival() {
        for mut order in [[fact(Copies, 1), fact(Parts, 2)], [fact(Parts, 2), fact(Copies, 1)]].map(Vec::from)
        {
            let mut facts = Facts::default();
            order.drain(..).for_each(|it| drop(facts.adopt(&it)));
            assert_eq!(facts.known, fact(Parts, 2));
        }
    }

    #[test]
    fn a_fact_is_forgotten_only_when_the_controllers_lack_it_and_its_exports_have_stopped() {
        let mut facts = Facts::default();
        facts.adopt(&fact(Copies, 1));
        facts.tidy(|_| false);
        facts.set_committed(Kinships::new());
        facts.tidy(|_| true);
        assert_eq!(facts.known, fact(Copies, 1));
        facts.tidy(|_| false);
        assert_eq!(facts.known, Kinships::new());
    }
}
