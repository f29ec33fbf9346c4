//! The judgements that are too large for the replica's own thread.

use floodwall_alarm::{Dossier, Outcome};
use floodwall_model::Lookout;

use super::lookouts::sightings;
use super::{Output, Replica};
use crate::Now;

/// A dossier or its outcome, with its lane and the version of the rule set that it was made under.
pub struct Errand<T> {
    lookout: Option<Lookout>,
    rules_version: u64,
    papers: T,
}

impl<T> std::fmt::Debug for Errand<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Errand").field("lookout", &self.lookout).finish_non_exhaustive()
    }
}

impl Errand<Dossier> {
    pub fn run(self) -> Errand<Outcome> {
        Errand { lookout: self.lookout, rules_version: self.rules_version, papers: self.papers.judge() }
    }
}

pub(super) fn errands(
    lookout: Option<Lookout>,
    rules_version: u64,
    dossiers: Vec<Dossier>,
) -> impl Iterator<Item = Output> {
    dossiers.into_iter().map(move |papers| Output::Judge(Errand { lookout, rules_version, papers }))
}

impl Replica {
    pub fn handle_errand(&mut self, Errand { lookout, rules_version, papers }: Errand<Outcome>, now: Now) {
        let Some(detector) = lookout.map_or(Some(&mut self.detector), |it| self.lookouts.get_mut(it)) else {
            return;
        };
        detector.handle_time(now.time);
        let crossings = detector.handle_outcome(papers);
        match lookout {
            Some(lookout) => self.outputs.extend(sightings(lookout, rules_version, crossings)),
            None => self.send_crossings(rules_version, crossings),
        }
    }
}
