//! Proves a storm's victim from an *excerpt*: its sums up to a moment after it became warm, and no more.
//!
//! A watch brings all that has arrived since, so a victim would cost more the longer it had waited, and the last would never be
//! reached. An excerpt costs the same at any time. The rest stays with the collectors until the watch is *resumed*. If a flood has
//! been proved by then, that comes as totals. Otherwise all of it comes as sums, so no evidence is lost.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_model::{ClassSet, Time};
use ipnet::IpNet;

use super::Detector;
use super::admission::MOST_WATCHED;
use super::track::{Test, Track};
use super::watchlist::Watchlist;
use crate::backfill_ms;

/// An excerpt has had its chance after this long if all collectors have answered, and after this long if half have.
const CHANCE_MS: [i64; 2] = [300, 1000];
/// A judgement that is due within this time is part of that chance.
const DUE_MS: i64 = 50;

#[derive(Clone, Copy)]
pub(super) enum Excerpt {
    /// Nothing else has been asked for. The watch is to reach back to this time.
    Alone(Time),
    Resumed,
}

/// The hosts whose excerpts may yet prove a flood, each with when it was lined up and the number of the watch by then.
pub(super) type Trials = VecDeque<(Time, u32, IpNet)>;

impl Detector {
    pub(super) fn ask_for_excerpt(&mut self, host: IpNet, arrivals: Range<Time>) {
        let since = arrivals.start.min(self.now.plus_ms(-backfill_ms(host)));
        self.open_excerpt(host, since, |watchlist| watchlist.ask_for_excerpt(host, since..arrivals.end));
    }

    /// Takes up the excerpts that a sibling has asked for. They need no turn, since their sums come anyway.
    pub(super) fn adopt_excerpts(&mut self, excerpted: &[(IpNet, Time)]) {
        for (host, since) in excerpted.iter().copied() {
            if self.tree.track(host).is_none() && self.watchlist.len() < MOST_WATCHED[0] {
                self.open_excerpt(host, since, |watchlist| watchlist.take_credit(host));
            }
        }
    }

    fn open_excerpt(&mut self, host: IpNet, since: Time, ask: impl FnOnce(&mut Watchlist)) {
        let Some(id) = self.plan.customers.covering(host) else { return };
        self.start_track(host, id, |watchlist| {
            watchlist.add_unasked(host);
            ask(watchlist);
        });
        let Some(node) = self.tree.nodes.get_mut(&host) else { return };
        let Some(track) = &mut node.track else { return };
        (track.since, track.excerpt) = (since, Some(Excerpt::Alone(since)));
        track.due.take_if(|_| node.log.is_empty());
        self.trials.push_back((self.now, track.asked.0, host));
        self.end_wait(host, since);
        self.ask_for_description(host);
    }

    /// Asks for the rest of a host's traffic if it has had only an excerpt, and says whether it did. Totals will do for some classes.
    pub(super) fn resume(&mut self, host: IpNet, totalled: ClassSet) -> bool {
        let Some(track) = self.tree.track(host) else { return false };
        let Some(Excerpt::Alone(since)) = track.excerpt else { return false };
        self.watchlist.ask(host, since);
        if !totalled.is_empty() && self.spares.have_held_since(since) {
            self.watchlist.total_past(host, totalled);
        }
        (track.since, track.asked) = (since, (self.watchlist.number(), self.now));
        track.excerpt = Some(Excerpt::Resumed);
        // Its matches have yet to be chosen, and no specimens have come since those of its excerpt.
        if totalled.is_empty() {
            self.ask_for_description(host);
        }
        true
    }

    /// Whether more than an excerpt of a target has yet to come from most collectors.
    pub(super) fn has_only_excerpt(&self, track: &Track) -> bool {
        track.excerpt.is_some_and(|excerpt| match excerpt {
            Excerpt::Alone(_) => true,
            Excerpt::Resumed => !self.collectors.have_most_answered(track.asked.0, self.now),
        })
    }

    /// The same for any collector.
    pub(super) fn lacks_rest(&self, track: &Track) -> bool {
        self.has_only_excerpt(track)
            || (track.excerpt.is_some() && !self.collectors.have_answered(track.asked.0, self.now))
    }

    /// Lines up for a whole watch the hosts whose excerpts have proved nothing.
    pub(super) fn end_trials(&mut self) {
        let now = self.now;
        while let Some((at, number, host)) = self.trials.front().copied()
            && now.ms_since(at) >= CHANCE_MS[usize::from(!self.collectors.have_answered(number, now))]
            && self.collectors.have_most_answered(number, now)
        {
            self.trials.pop_front();
            let Some(track) = self.tree.track(host) else { continue };
            let Some(Excerpt::Alone(since)) = track.excerpt else { continue };
            let is_unjudged = track.waits_since[Test::Chosen as usize].is_none()
                && track.due.is_some_and(|due| due.ms_since(now) <= DUE_MS);
            if is_unjudged {
                self.trials.push_back((now, number, host));
            } else {
                self.apply_again(host, since);
            }
        }
    }
}
