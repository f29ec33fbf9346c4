//! Decides whether a host, a subnet or a row has crossed its limit.
//!
//! A host is judged on its listed traffic. A wider target is judged on its own: all of it, less that of the
//! narrower targets that are over their limits or have a rule, and less their suspects (see `own`).

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{ClassLimit, ClassSet, Crossing, Level, Limit, SLICES, Time, Volume};
use floodwall_sketch::LIMIT_SHARE;
use ipnet::IpNet;

use crate::hosts::{BUCKETS, Judged};
use crate::own::{Own, Standing, Suspects};
use crate::packed::bucket_of;
use crate::profile::{Amount, JUDGED, Piece, Profile, SPANS, Series};
use crate::room::{Room, Scale, host_limit, is_host};
use crate::vectors::{classes_to_match, is_over, prove};
use crate::view::{SPAN_SECONDS, View};

/// Below this load over two whole seconds, a target is not worth slicing.
const WARM: f32 = 0.75;
/// A wide target this far over its limit is blocked after `PATIENCE_MS`, whatever may still arrive.
const BEYOND_DOUBT: f64 = 1.15;
const PATIENCE_MS: i64 = 1600;

/// What each rule in force matches.
pub(crate) type Rules = BTreeMap<IpNet, ClassSet>;

pub(crate) struct Judge<'a> {
    pub(crate) view: View<'a>,
    pub(crate) rules: &'a Rules,
    pub(crate) now: Time,
    /// Every exporter has reported its traffic up to here.
    pub(crate) seen_through: Time,
    pub(crate) doubted_since: Option<Time>,
    pub(crate) found: Findings,
}

#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) crossings: Vec<Crossing>,
    /// Some room is muted, so the unit must be judged again soon if its traffic goes on.
    pub(crate) muted: bool,
    /// A wide target waits for its suspects, so it must be judged again even if no traffic comes.
    pub(crate) doubted: bool,
    /// How many pieces were sifted, which is most of the cost.
    pub(crate) work: usize,
}

/// The sums of a wide target's own traffic.
#[derive(Default)]
struct Sums {
    profile: Profile,
    suspect: Series,
    hidden: Amount,
}

impl Sums {
    fn add(&mut self, own: &Own) {
        self.hidden += own.hidden;
        for (piece, standing) in &own.pieces {
            self.profile.add(piece);
            if *standing == Standing::Suspect {
                self.suspect.add(piece);
            }
        }
    }
}

impl Judge<'_> {
    /// Judges a subnet and its hosts. Returns the subnet's room and the hosts', or just its only host's.
    pub(crate) fn cell(&mut self, subnet: IpNet) -> (Room, Option<Judged>) {
        let ((before, earlier), (mut loads, total)) =
            (self.loads(subnet, JUDGED - 1..JUDGED), self.loads(subnet, JUDGED..JUDGED + 1));
        let ceilings = loads.map(Room::above);
        loads.iter_mut().zip(before).for_each(|(load, before)| *load += before);
        let muted = self.warm_hosts(subnet, &mut loads);
        let mut rooms = loads.map(Room::above);
        muted.iter().for_each(|bucket| rooms[usize::from(*bucket)] = Room::MUTED);
        self.found.muted |= !muted.is_empty();
        if is_host(subnet) {
            return (rooms[usize::from(bucket_of(subnet.addr()))], None);
        }
        let load = Scale::of(self.view.row.limit(subnet)).load(total + earlier);
        (self.wide(subnet, Level::Subnet, load), Some(Judged { rooms, ceilings }))
    }

    /// Judges a row of several subnets, and returns its room.
    pub(crate) fn row(&mut self) -> Room {
        self.wide(self.view.row.prefix, Level::Prefix, self.view.row_load())
    }

    /// Bounds on the load of each bucket of hosts, and the subnet's total, over some whole seconds.
    pub(crate) fn loads(&self, subnet: IpNet, seconds: Range<usize>) -> ([f32; BUCKETS], Volume) {
        let (mut loads, mut total) = ([0.0; BUCKETS], Volume::ZERO);
        let (scale, by_class) = (Scale::of(host_limit(self.view.row)), &self.view.row.limits.by_class[..]);
        for second in seconds {
            if let Some(trail) = self.view.trail(second, subnet) {
                trail.for_each(|entry| {
                    total += entry.volume();
                    if entry.listed() {
                        loads[usize::from(entry.bucket())] +=
                            scale.host_load(by_class, entry.kind().class(), entry.volume().into());
                    }
                });
            }
            for line in self.view.frozen_cells(second, subnet).flat_map(|cell| cell.lines) {
                let volume = line.tally.count.volume();
                total += volume;
                if let Some(host) = line.host {
                    loads[usize::from(bucket_of(host))] +=
                        scale.host_load(by_class, line.kind.class(), volume.into());
                }
            }
        }
        (loads, total)
    }

    /// Judges the hosts of the warm buckets, and replaces those buckets' loads with their busiest span's.
    /// Returns the buckets that hold a host over its limit.
    fn warm_hosts(&mut self, subnet: IpNet, loads: &mut [f32; BUCKETS]) -> Vec<u8> {
        let warm = loads.map(|load| load > WARM);
        if !warm.contains(&true) {
            return Vec::new();
        }
        let mut pieces = Vec::new();
        let wanted = |bucket: Option<u8>| bucket.is_some_and(|bucket| warm[usize::from(bucket)]);
        self.view.pieces(subnet, SPAN_SECONDS, wanted, |piece| pieces.push(piece));
        self.found.work += pieces.len();
        pieces.sort_by_key(|piece| piece.host);
        loads.iter_mut().filter(|load| **load > WARM).for_each(|load| *load = 0.0);
        let (limits, mut muted) = (self.host_limits(), Vec::new());
        for pieces in pieces.chunk_by(|a, b| a.host == b.host) {
            let Some(host) = pieces[0].host else { continue };
            let (load, bucket) = (highest_load(pieces, &limits, SPANS), bucket_of(host));
            loads[usize::from(bucket)] = loads[usize::from(bucket)].max(load as f32);
            if is_over(load) && self.host_over_limit(host, pieces, &limits) {
                muted.push(bucket);
            }
        }
        muted
    }

    /// Reports a host's crossing. False if it is not yet believed, so the host's next record must be looked at.
    fn host_over_limit(&mut self, host: IpAddr, pieces: &[Piece], limits: &[ClassLimit]) -> bool {
        // A flood that is still exported is judged several times a second, and nearly always ends here.
        let matched = self.rules.get(&host.into()).copied().unwrap_or_default().as_matched();
        let left = pieces.iter().filter(|piece| !matched.contains(piece.class));
        if !matched.is_empty() && !is_over(highest_load(left, limits, SPANS)) {
            return true;
        }
        let past = self.view.host_pieces(host, 0..SPAN_SECONDS.start);
        let profile = past.iter().chain(pieces).collect();
        self.report(host.into(), Level::Host, &profile, limits, |_| true) || self.is_filtered(host.into())
    }

    /// Judges a subnet or a row whose load over two whole seconds is at most `load`, and returns its room.
    fn wide(&mut self, target: IpNet, level: Level, load: f32) -> Room {
        if load <= WARM {
            return Room::above(load);
        }
        let limit = self.view.row.limit(target);
        let matched = self.rules.get(&target).copied().unwrap_or_default().as_matched();
        let (mut unmatched, mut work) = (Series::default(), 0);
        let mut add = |piece: Piece| {
            if !matched.contains(piece.class) {
                unmatched.add(&piece);
            }
        };
        if level == Level::Subnet {
            self.view.pieces(target, SPAN_SECONDS, |_| true, &mut add);
        } else {
            for second in SPAN_SECONDS {
                for part in self.view.row_parts(second) {
                    work += 2 + part.len() / 4;
                    self.view.read(&part, second, |_| true, &mut add);
                }
            }
        }
        self.found.work += work;
        let load = unmatched.spans().highest_load(SPANS, limit);
        if !is_over(load) && matched.is_empty() {
            return Room::above(load as f32);
        }
        self.found.muted = true;
        if is_over(load) {
            self.wide_over_limit(target, level);
        }
        Room::MUTED
    }

    /// Reports the crossing of a subnet or a row, unless narrower targets explain it or still may.
    fn wide_over_limit(&mut self, target: IpNet, level: Level) {
        let limit = self.view.row.limit(target);
        let mut sums = Sums::default();
        self.own(target, Suspects::Ignore, |own| sums.add(own));
        if !is_over(sums.profile.spans(ClassSet::ALL).highest_load(SPANS, limit)) {
            return;
        }
        sums = Sums::default();
        self.own(target, Suspects::Mark, |own| sums.add(own));
        let (own, suspect) = (sums.profile.spans(ClassSet::ALL), sums.suspect.spans());
        let own_load = |end| (own.span(end) - sums.hidden).load(limit);
        let waited = self.doubted_since.is_some_and(|since| self.now.ms_since(since) >= PATIENCE_MS);
        let certain: Vec<usize> = SPANS
            .filter(|end| {
                let ended = self.now.ms_since(self.view.time_of(*end)) >= 1000;
                is_over((own.span(*end) - sums.hidden - suspect.span(*end)).load(limit))
                    || (waited && ended && own_load(*end) > BEYOND_DOUBT)
            })
            .collect();
        let limits = [ClassLimit { classes: ClassSet::ALL, limit }];
        self.report(target, level, &sums.profile, &limits, |end| certain.contains(&end));
        let highest = SPANS.map(own_load).fold(0.0, f64::max);
        self.found.doubted |= certain.is_empty() && is_over(highest) && !self.is_filtered(target);
    }

    /// Adds the crossing in a profile, if what the target's rule leaves has one.
    fn report(
        &mut self,
        target: IpNet,
        level: Level,
        profile: &Profile,
        limits: &[ClassLimit],
        counts: impl Fn(usize) -> bool,
    ) -> bool {
        let matched = self.rules.get(&target).copied().unwrap_or_default();
        let Some(proof) = prove(profile, limits, matched.as_matched(), &counts) else { return false };
        self.found.crossings.push(Crossing {
            target,
            level,
            limit: proof.limit,
            plan: self.view.plan,
            built_in: false,
            span_end: self.view.time_of(proof.end).min(self.now.max(self.view.time_of(proof.end - SLICES))),
            traffic: profile.by_class(proof.end),
            matched,
            classes: classes_to_match(profile, limits, matched, &counts),
            arrived_at: profile.arrived_at(proof.end).min(self.now),
            detected_at: self.now,
        });
        true
    }

    /// A lifted rule matches nothing, and its target is judged as if it had none.
    pub(crate) fn is_filtered(&self, target: IpNet) -> bool {
        self.rules.get(&target).is_some_and(|matched| !matched.is_empty())
    }

    pub(crate) fn host_limits(&self) -> Vec<ClassLimit> {
        let all = ClassLimit { classes: ClassSet::ALL, limit: host_limit(self.view.row) };
        [all].into_iter().chain(self.view.row.limits.by_class.iter().copied()).collect()
    }

    /// The most that any one host has in a subnet's unlisted traffic in a span.
    pub(crate) fn host_floor(&self, subnet: IpNet) -> Volume {
        let Limit { pps, bps } = self.view.row.limits.host;
        self.view.host_floor(subnet, Volume { packets: pps / LIMIT_SHARE, bytes: bps / 8 / LIMIT_SHARE })
    }
}

/// The load of the busiest of some spans, under whichever limit is nearest.
pub(crate) fn highest_load<'a>(
    pieces: impl IntoIterator<Item = &'a Piece> + Clone,
    limits: &[ClassLimit],
    ends: Range<usize>,
) -> f64 {
    let load = |limit: &ClassLimit| {
        let mut series = Series::default();
        pieces
            .clone()
            .into_iter()
            .filter(|piece| limit.classes.contains(piece.class))
            .for_each(|piece| series.add(piece));
        series.spans().highest_load(ends.clone(), limit.limit)
    };
    limits.iter().map(load).fold(0.0, f64::max)
}
