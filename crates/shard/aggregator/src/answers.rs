//! Answers questions about windows, away from the thread that detects floods.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use floodwall_sketch::{Findings, Question, Snapshot};

/// The most questions at work at once: as many as three controllers put.
const AT_ONCE: usize = 48;
/// Every controller's dashboards ask the same of the newest windows, so the last few breakdowns are kept.
const KEPT: usize = 16;

#[derive(Default)]
pub(crate) struct Answers {
    /// Each question holds a clone while it is being answered.
    turns: Arc<()>,
    recent: VecDeque<(Snapshot, Question, Arc<OnceLock<Findings>>)>,
}

impl Answers {
    /// The work of answering, for another thread. `None` if too many are at work.
    pub(crate) fn begin(
        &mut self,
        counts: Snapshot,
        question: Question,
    ) -> Option<impl FnOnce() -> Findings + Send + use<>> {
        let turn = (Arc::strong_count(&self.turns) <= AT_ONCE).then(|| self.turns.clone())?;
        let known = self.recent.iter().find(|(of, asked, _)| of.is(&counts) && *asked == question);
        let findings = known.map(|(.., findings)| findings.clone()).unwrap_or_default();
        if known.is_none() && question.targets.is_empty() && question.classes.is_empty() {
            self.recent.truncate(KEPT - 1);
            self.recent.push_front((counts.clone(), question.clone(), findings.clone()));
        }
        Some(move || {
            let found = findings.get_or_init(|| counts.find(&question)).clone();
            drop(turn);
            found
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_ask_the_same_of_the_same_counts_share_one_answer_and_too_many_are_refused() {
        let (mut answers, counts) = (Answers::default(), Snapshot::default());
        let mut ask = |counts: &Snapshot| answers.begin(counts.clone(), Question::default());
        let at_work: Vec<_> = (0..50).filter_map(|_| ask(&counts)).collect();
        assert_eq!(at_work.into_iter().map(|work| work()).collect::<Vec<_>>().len(), AT_ONCE);
        assert!(ask(&Snapshot::default()).is_some());
        assert_eq!(answers.recent.len(), 2);
    }
}
