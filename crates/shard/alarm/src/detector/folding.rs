//! Folds each log in its turn, and lets go of the targets that have cooled.

use floodwall_model::ClassSet;
use ipnet::IpNet;

use super::log::Log;
use super::repeat::FRESH_MS;
use super::track::{Test, Track, WARM_MS};
use super::{Detector, WORK_PER_POLL};
use crate::{HORIZON, TARGETS, spread};

/// The time between two foldings of a log.
const FOLD_MS: i64 = 2000;
/// A ruled flood is looked out for again once it has been gone this long, when none of it is recent any more.
const QUIET_MS: i64 = 7000;

impl Detector {
    pub(super) fn fold_logs(&mut self) {
        let (mut logs, present) = (self.take_due_logs(), self.slice(self.now));
        if logs.is_empty() {
            return;
        }
        let picked = self.customers.picked();
        spread(&mut logs, TARGETS, |(prefix, log)| {
            self.tree.fold((*prefix, log), self.plan.customers.row_around(*prefix), &picked, present)
        });
        for (prefix, log) in logs {
            self.put_back(prefix, log);
        }
    }

    fn take_due_logs(&mut self) -> Vec<(IpNet, Log)> {
        let (now, mut logs, mut work) = (self.now, Vec::new(), 0);
        self.foldings.extend(self.tree.new.drain(..).map(|prefix| (now.plus_ms(FOLD_MS), prefix)));
        while work < WORK_PER_POLL
            && let Some((_, prefix)) = self.foldings.pop_front_if(|(due, _)| *due <= now)
        {
            let node = self.tree.nodes.get_mut(&prefix).expect("a node is removed only once it is folded");
            // What is folded starts no rule, so a log waits for a judgement that is overdue.
            let due =
                node.track.as_ref().filter(|it| it.covered(Test::Chosen).is_empty()).and_then(|it| it.due);
            if due.is_some_and(|due| (FOLD_MS / 4..FRESH_MS - 2 * FOLD_MS).contains(&now.ms_since(due))) {
                self.foldings.push_back((now.plus_ms(FOLD_MS), prefix));
                continue;
            }
            work += 100 + node.log.recent().len();
            logs.push((prefix, std::mem::take(&mut node.log)));
        }
        logs
    }

    fn put_back(&mut self, prefix: IpNet, log: Log) {
        let (now, oldest) = (self.now, self.slice(self.now) - HORIZON);
        let (is_left, heard_until) = (self.leaves(prefix), self.heard_until());
        let node = &mut self.tree.nodes[&prefix];
        node.log = log;
        // Only the replica that reads a flood can tell that it has gone.
        if let Some(track) = node.track.as_mut().filter(|_| is_left) {
            (track.is_quiet, track.loud_at) = (false, now);
        }
        let is_needed = |track: &Track| {
            now < track.warm_until
                || track.away.is_some()
                || track.due.is_some_and(|due| due <= now)
                || now.ms_since(track.asked.1) < WARM_MS && !self.collectors.have_answered(track.asked.0, now)
                || track.proved.iter().any(Option::is_some)
        };
        if node.track.take_if(|track| !is_needed(track) && !self.read.contains(&prefix)).is_some() {
            self.watchlist.remove(prefix);
            self.watchlist.total(prefix, ClassSet::NONE);
        }
        if node.track.is_none() && node.log.is_empty() && node.muted.end < oldest {
            return self.tree.remove(prefix);
        }
        self.foldings.push_back((now.plus_ms(FOLD_MS), prefix));
        let has_quietened =
            |track: &&mut Track| !track.matched.is_empty() && heard_until.ms_since(track.loud_at) >= QUIET_MS;
        if let Some(track) = node.track.as_mut().filter(|track| !track.is_quiet).filter(has_quietened) {
            track.is_quiet = true;
            self.agenda.add(prefix, track, now);
        }
        self.choose_totals(prefix);
    }
}
