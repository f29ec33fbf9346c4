use floodwall_model::Time;
use floodwall_wire::veto::{Cutoff, Veto};
use ipnet::IpNet;

use crate::v080::rules::Ledger;
const LISTED: usize = 8192;

impl Ledger {
    pub(crate) fn is_paused(&self) -> bool {
        self.vetoes.paused_in.is_some()
    }

    pub(crate) fn suppressed_until(&self, target: IpNet, now: Time) -> Option<Time> {
        self.vetoes.by_target.get(&target).map(|veto| veto.suppressed_until).filter(|until| *until > now)
    }

    pub(crate) fn has_suppression_in(&self, range: IpNet, now: Time) -> bool {
        let mut inside =
            self.vetoes.by_target.range(range..).take_while(|(target, _)| range.contains(*target));
        inside.any(|(_, veto)| veto.suppressed_until > now)
    }

    pub(super) fn pause(&mut self, paused: bool) {
        self.version += 1;
        self.tail.pause_holds_from.take_if(|_| !paused);
        self.vetoes.paused_in = paused.then_some(self.version);
    }

    pub(super) fn pause_holds(&mut self, version: u64, at: Time) {
        if self.vetoes.paused_in == Some(version) {
            self.tail.pause_holds_from.get_or_insert(at);
        }
    }

    pub(super) fn dismiss(&mut self, orphans: &[(IpNet, Time)], at: Time) {
        for &(target, arrived_at) in orphans {
            let earlier = self.vetoes.by_target.get(&target).map(|veto| veto.cutoff.at.min(at));
            self.restate_veto(target, arrived_at.max(earlier.unwrap_or_default()), true, at);
        }
    }

    pub(super) fn end_suppression(&mut self, target: IpNet, at: Time) -> bool {
        let suppressed = self.vetoes.by_target.get(&target).filter(|veto| veto.suppressed_until > at);
        suppressed
            .map(|veto| veto.cutoff.at)
            .map(|cutoff| self.restate_veto(target, cutoff, false, at))
            .is_some()
    }

    fn restate_veto(&mut self, target: IpNet, cutoff: Time, keeps_suppression: bool, at: Time) {
        self.version += 1;
        let until = self.suppressed_until(target, at).filter(|_| keeps_suppression);
        self.veto(target, cutoff, until.unwrap_or_default(), at);
        self.touch(target, at);
    }

    pub(super) fn veto(&mut self, target: IpNet, cutoff: Time, suppressed_until: Time, at: Time) {
        let (cutoff, next_id) = (Cutoff { version: self.version, at: cutoff }, self.next_id(target));
        let is_new =
            self.vetoes.by_target.insert(target, Veto { cutoff, suppressed_until, next_id }).is_none();
        if is_new && self.vetoes.by_target.len().is_multiple_of(LISTED) {
            self.forget_older_vetoes(at);
        }
    }

    fn forget_older_vetoes(&mut self, now: Time) {
        let lapsed = self.vetoes.by_target.values().filter(|veto| veto.last_moment() <= now);
        let mut lapsed: Vec<_> = lapsed.map(|veto| (veto.cutoff.version, veto.last_moment())).collect();
        lapsed.sort_unstable();
        lapsed.truncate(lapsed.len().saturating_sub(LISTED / 2));
        // After a step back in time, the last cutoff may lie beyond suppressions that are still in force.
        let last = Cutoff { at: self.vetoes.forgotten.at.min(now), ..self.vetoes.forgotten };
        self.vetoes.forget(lapsed.into_iter().fold(last, |all, (version, at)| Cutoff {
            version: all.version.max(version),
            at: all.at.max(at),
        }));
    }
}
