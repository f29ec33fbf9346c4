use std::sync::Arc;

use floodwall_model::{Lookout, Plan, Time, Volume};
use ipnet::IpNet;

use crate::v080::rules::sightings::{MOST, top};
use crate::v080::rules::{Change, EndedBy, EventKind, Ledger, Rule, Sighting, Unblocked};

impl Ledger {
    pub(crate) fn sightings(&self) -> impl ExactSizeIterator<Item = &Arc<Rule>> {
        self.sightings.values()
    }

    pub(crate) fn sighting(&self, target: IpNet) -> Option<&Arc<Rule>> {
        self.sightings.get(&target)
    }

    pub(super) fn sight(&mut self, new: &Sighting, at: Time, plan: &Plan) -> Option<()> {
        let (target, lookout) = (new.proof.target, Lookout::of(new.proof.level)?);
        let (_, customer) = lookout.terms(target, plan)?;
        if let Some(alert) = self.sightings.get_mut(&target).map(Arc::make_mut) {
            let known = alert.sighting.as_mut()?;
            known.top_sources = top(known.top_sources.iter().chain(&new.top_sources).copied());
            if new.proof.span_end > known.proof.span_end {
                let overlaps = new.proof.span_end.ms_since(known.proof.span_end) < 1000;
                known.repeated = if overlaps { known.proof.volume() } else { Volume::ZERO };
                known.proof = new.proof.clone();
            }
            alert.peak = alert.peak.larger(new.proof.volume());
            alert.filter.widen(&new.proof.matching());
        } else if self.sightings.len() < MOST {
            let why = match lookout {
                Lookout::Outbound => Unblocked::Outbound,
                Lookout::Unlisted => Unblocked::Unlisted,
            };
            let mut alert = self.new_alert(customer, &new.proof, why, at);
            alert.sighting = Some(new.clone().into());
            alert.note(at, Change::Unblocked(why));
            let alert = Arc::new(alert);
            self.journal.record(EventKind::Start, at, &alert);
            self.follow(&alert, at);
            self.sightings.insert(target, alert);
        }
        Some(())
    }

    pub(super) fn end_sighting(&mut self, target: IpNet, at: Time, by: EndedBy) {
        if let Some(alert) = self.sightings.remove(&target) {
            self.close(alert, at, by);
        }
    }

    pub(super) fn review_sightings(&mut self, plan: &Plan, at: Time) {
        let stands = |alert: &Rule| {
            let terms = Lookout::of(alert.evidence.as_ref()?.level)?.terms(alert.target(), plan);
            terms.filter(|(_, customer)| *customer == alert.customer)
        };
        for target in Vec::from_iter(self.sightings().filter(|it| stands(it).is_none()).map(|it| it.target()))
        {
            self.end_sighting(target, at, EndedBy::Unwatched);
        }
    }
}
