//! The logs of all watched prefixes, and how a target's own traffic is read from them.
//!
//! Each piece lies in one log, the narrowest there is: its host's, its subnet's, or else its *cell's*. A cell is a subnet,
//! or in a very wide row one of 8,192 equal parts, so that a spray cannot make a log for every address that it hits.
//! When a piece is folded, it keeps as much of its address as may be needed to set it aside later.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use floodwall_model::{ClassSet, Level, Plan, Row, Time, subnet_of};
use floodwall_wire::alarm::Tag;
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use ipnet::IpNet;

use super::aside::{Aside, inside};
use super::copies::Copies;
use super::log::Log;
use super::overlap::Overlapping;
use super::series::{Piece, Share, Slice};
use super::track::{Test, Track};
use crate::is_host;
use crate::ruling::Ruling;
use crate::scale::Scale;

const CELL_BITS: u8 = 13;
/// A host or a subnet whose recent pieces hold this much of a second at its limit has a past of its own.
const HEAVY: f32 = 0.4;
/// So has one with this much of a second at its customer's total, and this part of its log, since the total may pick it.
const PICKABLE: (f32, f32) = (0.05, 1.0 / 16.0);

#[derive(Clone)]
pub(super) struct Node {
    pub(super) log: Log,
    /// The prefix of the row that owns its traffic.
    pub(super) row: IpNet,
    /// It is a target that is watched and judged.
    pub(super) track: Option<Track>,
    /// A wider target around it may be tracked.
    pub(super) has_wider: bool,
    /// The slices in which its flood has been muted.
    pub(super) muted: Range<Slice>,
    /// The first version of the rule set whose marks hold for its traffic.
    pub(super) marked_from: u64,
    /// The classes that have been asked for as totals, and a slice from which no more are.
    pub(super) totalled: (ClassSet, Slice),
    /// Those still come as sums, of which only the spare copies are left out.
    pub(super) is_carpet: bool,
}

/// Some traffic in a log.
#[derive(Clone, Copy)]
pub(super) enum Visited<'a> {
    Recent(&'a Piece),
    /// With what it went to.
    Past(IpNet, &'a Share),
}

impl<'a> Visited<'a> {
    #[inline]
    pub(super) fn share(self) -> &'a Share {
        match self {
            Self::Recent(piece) => &piece.share,
            Self::Past(_, share) => share,
        }
    }

    /// What it went to, given the prefix of its log.
    #[inline]
    pub(super) fn to(self, log: IpNet) -> IpNet {
        match self {
            Self::Recent(piece) => piece.to(log),
            Self::Past(to, _) => to,
        }
    }
}

#[derive(Default)]
pub(super) struct Tree {
    pub(super) nodes: IndexMap<IpNet, Node, RandomState>,
    /// Their places. This fits the processor's cache, where a search of `nodes` would fetch a part of the node.
    places: HashMap<IpNet, u32>,
    order: BTreeSet<IpNet>,
    /// Those that have been tracked, which in a wide row are few of all.
    promoted: BTreeSet<IpNet>,
    /// The prefixes whose nodes have been made since this was last emptied.
    pub(super) new: Vec<IpNet>,
    /// What each rule in force matches. A lifted one matches nothing.
    pub(super) rules: BTreeMap<IpNet, ClassSet>,
    /// Those that match only a part of some class, with when they last changed.
    pub(super) fine: BTreeMap<IpNet, (Ruling, Time)>,
    pub(super) rules_version: u64,
    /// The lengths that any of their targets has had, with a bit for each. Hosts are left out.
    ruled_lengths: u128,
    /// The never-block ranges, each with all classes.
    pub(super) spared: BTreeMap<IpNet, ClassSet>,
    /// The rows that recent plans have dissolved, and when. Their past is no part of a wider target's.
    pub(super) dissolved: Vec<(BTreeMap<IpNet, ClassSet>, Slice)>,
    pub(super) copies: Copies,
    pub(super) overlapping: Overlapping,
    /// No node has been muted from this slice on.
    pub(super) muted_until: Slice,
}

fn cell_of(row: &Row, host: IpAddr) -> IpNet {
    let length = row.target(Level::Subnet, host).prefix_len().min(row.prefix.prefix_len() + CELL_BITS);
    IpNet::new_assert(host, length).trunc()
}

/// The targets of a row that are wider than a prefix inside it, the narrowest first.
pub(super) fn wider(prefix: IpNet, row: IpNet) -> impl Iterator<Item = IpNet> {
    let subnet = Some(subnet_of(prefix.addr())).filter(|subnet| subnet.prefix_len() > row.prefix_len());
    subnet.into_iter().chain([row]).filter(move |target| target.prefix_len() < prefix.prefix_len())
}

/// The members of a set that lie inside a target, and are not the target.
fn narrower(set: &BTreeSet<IpNet>, target: IpNet) -> impl Iterator<Item = IpNet> {
    let after = (!is_host(target)).then(|| set.range((Excluded(target), Unbounded)));
    after.into_iter().flatten().copied().take_while(move |prefix| target.contains(prefix))
}

/// The entries in and around some prefixes.
fn near<T: Clone>(all: &BTreeMap<IpNet, T>, prefixes: &[IpNet]) -> BTreeMap<IpNet, T> {
    let each = prefixes.iter().filter(|_| !all.is_empty()).flat_map(|prefix| {
        let around = std::iter::successors(prefix.supernet(), IpNet::supernet);
        let inside = all.range(prefix..).take_while(move |(it, _)| prefix.contains(*it));
        around.filter_map(|it| all.get_key_value(&it)).chain(inside)
    });
    each.map(|(prefix, value)| (*prefix, value.clone())).collect()
}

impl Tree {
    pub(super) fn new(plan: &Plan) -> Self {
        let mut tree = Self::default();
        tree.set_spared(plan);
        tree
    }

    /// All that the traffic of some prefixes is read from.
    pub(super) fn copy_of(&self, prefixes: &[IpNet]) -> Self {
        let listed = prefixes.iter().flat_map(|prefix| {
            std::iter::successors(Some(*prefix), IpNet::supernet).chain(narrower(&self.order, *prefix))
        });
        let order: BTreeSet<IpNet> = listed.filter(|prefix| self.find(*prefix).is_some()).collect();
        Self {
            nodes: order.iter().map(|prefix| (*prefix, self.nodes[prefix].clone())).collect(),
            places: order.iter().copied().zip(0..).collect(),
            promoted: order.intersection(&self.promoted).copied().collect(),
            order,
            new: Vec::new(),
            rules: near(&self.rules, prefixes),
            fine: near(&self.fine, prefixes),
            spared: near(&self.spared, prefixes),
            dissolved: self.dissolved.iter().map(|(rows, until)| (near(rows, prefixes), *until)).collect(),
            copies: self.copies.clone(),
            overlapping: self.overlapping.clone(),
            ..*self
        }
    }

    pub(super) fn set_spared(&mut self, plan: &Plan) {
        self.spared = plan.policy.never_block.iter().map(|range| (range.trunc(), ClassSet::ALL)).collect();
    }

    /// Call it for each target that gets a rule or a filter.
    pub(super) fn note_ruled(&mut self, target: IpNet) {
        self.ruled_lengths |= u128::from(!is_host(target)).unbounded_shl(target.prefix_len().into());
    }

    /// The wider prefixes around a target that may have a rule, the narrowest first.
    pub(super) fn maybe_ruled_around(&self, target: IpNet) -> impl Iterator<Item = IpNet> + use<> {
        let lengths = self.ruled_lengths;
        let lengths = (0..target.prefix_len()).rev().filter(move |length| lengths >> length & 1 == 1);
        lengths.map(move |length| IpNet::new_assert(target.addr(), length).trunc())
    }

    /// Whether a target is a host, and a wider rule is around it.
    pub(super) fn is_inside_rule(&self, target: IpNet) -> bool {
        is_host(target) && self.maybe_ruled_around(target).any(|it| self.rules.contains_key(&it))
    }

    pub(super) fn track(&mut self, target: IpNet) -> Option<&mut Track> {
        self.nodes.get_mut(&target)?.track.as_mut()
    }

    /// The place of a prefix's node, which is made if need be.
    fn place(&mut self, prefix: IpNet, row: &Row) -> usize {
        self.nodes.get_index_of(&prefix).unwrap_or_else(|| {
            self.places.insert(prefix, self.nodes.len() as u32);
            self.order.insert(prefix);
            self.new.push(prefix);
            let has_wider = wider(prefix, row.prefix).any(|target| self.track(target).is_some());
            self.nodes
                .insert_full(
                    prefix,
                    Node {
                        log: Log::default(),
                        row: row.prefix,
                        track: None,
                        has_wider,
                        marked_from: self.rules_version,
                        muted: Range { start: Slice::MAX, end: Slice::MIN },
                        totalled: (ClassSet::NONE, Slice::MIN),
                        is_carpet: false,
                    },
                )
                .0
        })
    }

    /// The place of a target's node.
    #[inline]
    pub(super) fn find(&self, target: IpNet) -> Option<usize> {
        self.places.get(&target).map(|place| *place as usize)
    }

    /// The place of the node for the pieces of a host that has none.
    #[inline]
    fn find_around(&self, host: IpAddr, row: &Row) -> Option<usize> {
        self.find(row.target(Level::Subnet, host)).or_else(|| self.find(cell_of(row, host)))
    }

    /// The same, and that node is made if need be.
    pub(super) fn place_around(&mut self, host: IpAddr, row: &Row) -> usize {
        self.find_around(host, row).unwrap_or_else(|| self.place(cell_of(row, host), row))
    }

    /// Some of a share is missing from the log at a place.
    pub(super) fn mute(&mut self, place: usize, share: &Share) {
        let muted = &mut self.nodes[place].muted;
        *muted = muted.start.min(share.first())..muted.end.max(share.last + 1);
        self.muted_until = self.muted_until.max(muted.end);
    }

    /// Whether such traffic is part of a proved flood, for the narrowest target that is tracked at a place or around it.
    pub(super) fn is_covered(&self, place: usize, tag: Tag) -> bool {
        let Some((prefix, node)) = self.nodes.get_index(place) else { return false };
        let around = || wider(*prefix, node.row).find_map(|target| self.nodes.get(&target)?.track.as_ref());
        let track = node.track.as_ref().or_else(around).filter(|track| !track.is_quiet);
        track.is_some_and(|track| tag.is_answered_by(track.covered(Test::Chosen)))
    }

    /// Whether a log that can hold a piece has folded any traffic of its time.
    pub(super) fn has_folded(&self, piece: &Piece, row: &Row) -> bool {
        let mut logs = Self::around(piece.host.into(), row)
            .chain([piece.host.into()])
            .filter_map(|it| self.nodes.get(&it));
        logs.any(|node| node.log.has_past_from(piece.share.first()))
    }

    /// The node of a target that is to be tracked. A new one takes its recent pieces from the logs around it.
    pub(super) fn promote(&mut self, target: IpNet, row: &Row) -> &mut Node {
        let mut pieces = Vec::new();
        if !self.nodes.contains_key(&target) {
            for around in Self::around(target, row) {
                let log = self.nodes.get_mut(&around).map(|node| &mut node.log);
                pieces.extend(
                    log.into_iter().flat_map(|log| log.take(|_, piece| target.contains(&piece.host))),
                );
            }
        }
        narrower(&self.order, target).for_each(|prefix| self.nodes[&prefix].has_wider = true);
        let place = self.place(target, row);
        self.promoted.insert(target);
        let node = &mut self.nodes[place];
        pieces.into_iter().for_each(|piece| node.log.push(piece));
        node
    }

    /// The wider prefixes whose logs can hold some of a target's pieces.
    fn around(target: IpNet, row: &Row) -> impl Iterator<Item = IpNet> + use<> {
        let (subnet, cell) = (row.target(Level::Subnet, target.addr()), cell_of(row, target.addr()));
        let both = [Some(subnet), Some(cell).filter(|cell| *cell != subnet)];
        both.into_iter().flatten().filter(move |around| around.prefix_len() < target.prefix_len())
    }

    pub(super) fn remove(&mut self, prefix: IpNet) {
        let Some(place) = self.places.remove(&prefix) else { return };
        self.nodes.swap_remove_index(place as usize);
        self.places.extend(self.nodes.get_index(place as usize).map(|(moved, _)| (*moved, place)));
        self.order.remove(&prefix);
        self.promoted.remove(&prefix);
    }

    /// Those of its prefixes that lie inside one of some others or around it, in order.
    pub(super) fn touching(&self, others: &[IpNet]) -> Vec<IpNet> {
        let around = |other: &IpNet| std::iter::successors(Some(*other), IpNet::supernet);
        let around = others.iter().flat_map(around).filter(|prefix| self.nodes.contains_key(prefix));
        let mut all = Vec::from_iter(around.chain(others.iter().flat_map(|it| narrower(&self.order, *it))));
        all.sort();
        all.dedup();
        all
    }

    pub(super) fn inside(&self, target: IpNet) -> impl Iterator<Item = &Node> {
        [target].into_iter().chain(narrower(&self.order, target)).filter_map(|prefix| self.nodes.get(&prefix))
    }

    pub(super) fn count_inside(&self, target: IpNet, most: usize) -> usize {
        [target].into_iter().chain(narrower(&self.order, target)).take(most).count()
    }

    /// The prefixes whose logs can hold a target's traffic.
    pub(super) fn logs(&self, target: IpNet, row: &Row) -> impl Iterator<Item = (IpNet, &Node)> {
        let inside = [target].into_iter().chain(narrower(&self.order, target));
        let nodes = Self::around(target, row).chain(inside).filter_map(|it| Some((it, self.nodes.get(&it)?)));
        let row = row.prefix;
        nodes.filter(move |(_, node)| node.row == row)
    }

    /// Whether any log that can hold a target's traffic has a past from this slice on.
    pub(super) fn has_past(&self, target: IpNet, row: &Row, from: Slice) -> bool {
        self.logs(target, row).any(|(_, node)| node.log.has_past_from(from))
    }

    /// The first slice that any recent piece of a tracked target may lie in.
    pub(super) fn recent_from(&self, target: IpNet) -> Option<Slice> {
        self.inside(target).flat_map(|node| node.log.recent()).map(|it| it.share.interval().start).min()
    }

    /// What is set aside inside a target: whatever a narrower rule matches or will, and the never-block ranges.
    pub(super) fn aside(&self, target: IpNet, test: Test) -> Aside {
        if target.prefix_len() == target.max_prefix_len() {
            return Aside::default();
        }
        let tracks = self.tracks_inside(target);
        match test {
            Test::Spared => tracks.map(|(prefix, track)| (prefix, track.explained(test))).collect(),
            _ => self
                .ruled_or_spared(target)
                .and(tracks.map(|(prefix, track)| (prefix, track.unanswered(test)))),
        }
    }

    /// The narrower targets that are tracked.
    pub(super) fn tracks_inside(&self, target: IpNet) -> impl Iterator<Item = (IpNet, &Track)> {
        narrower(&self.promoted, target)
            .filter_map(|prefix| Some((prefix, self.nodes[&prefix].track.as_ref()?)))
    }

    /// What the narrower rules in force match, and the never-block ranges.
    pub(super) fn ruled_or_spared(&self, target: IpNet) -> Aside {
        let coarse = inside(&self.rules, target).filter(|(ruled, _)| !self.fine.contains_key(ruled));
        let whole = self.fine_inside(target).map(|(ruled, ruling)| (ruled, ruling.whole));
        let all: Aside = coarse.chain(whole).chain(inside(&self.spared, target)).collect();
        all.and_unless_passing(self.fine_inside(target).map(|(ruled, ruling)| (ruled, ruling.touched)))
    }

    fn fine_inside(&self, target: IpNet) -> impl Iterator<Item = (IpNet, &Ruling)> {
        let inside = self.fine.range(target..).take_while(move |(ruled, _)| target.contains(*ruled));
        inside.filter(move |(ruled, _)| **ruled != target).map(|(ruled, (ruling, _))| (*ruled, ruling))
    }

    /// A target's rule has other matches, which may hit what has been marked as passing.
    pub(super) fn unmark(&mut self, target: IpNet, row: &Row) {
        let inside = [target].into_iter().chain(narrower(&self.order, target));
        // A tracked host has taken its recent pieces from the logs around it, and gets all that come.
        let is_alone = target.prefix_len() == target.max_prefix_len() && self.nodes.contains_key(&target);
        for prefix in Self::around(target, row).filter(|_| !is_alone).chain(inside) {
            if let Some(node) = self.nodes.get_mut(&prefix) {
                node.log.unmark();
                node.marked_from = self.rules_version;
            }
        }
    }

    /// Visits a target's own traffic in some slices: the pieces that are recent, and the shares of the past with what
    /// each went to. Those shares may lie later too.
    pub(super) fn own<'a>(
        &'a self,
        (target, row, test): (IpNet, &Row, Test),
        slices: Range<Slice>,
        recent: impl FnMut(&'a Piece),
        past: impl FnMut(IpNet, &'a Share),
    ) {
        self.all_but(&self.aside(target, test), (target, row, test), slices, recent, past);
    }

    /// The same, with the caller's choice of what is set aside.
    pub(super) fn all_but<'a>(
        &'a self,
        aside: &Aside,
        (target, row, test): (IpNet, &Row, Test),
        slices: Range<Slice>,
        mut recent: impl FnMut(&'a Piece),
        mut past: impl FnMut(IpNet, &'a Share),
    ) {
        self.visit(aside, (target, row, test), slices, |_, visited| match visited {
            Visited::Recent(piece) => recent(piece),
            Visited::Past(to, share) => past(to, share),
        });
    }

    /// The same, with the prefix of the log that each lies in.
    #[inline]
    pub(super) fn visit<'a>(
        &'a self,
        aside: &Aside,
        (target, row, test): (IpNet, &Row, Test),
        slices: Range<Slice>,
        mut each: impl FnMut(IpNet, Visited<'a>),
    ) {
        let only = (test == Test::Spared).then(|| inside(&self.spared, target).collect::<Aside>());
        let dissolved: Vec<(Aside, _)> =
            (self.dissolved.iter().filter(|(rows, _)| inside(rows, target).next().is_some()))
                .map(|(rows, until)| (inside(rows, target).collect(), *until))
                .collect();
        // The node of a row that has gone gets no more pieces.
        let has_node = self.nodes.contains_key(&target) && super::level_of(row, target).is_some();
        for (prefix, node) in self.logs(target, row) {
            let (is_inside, is_aside) = (target.contains(&prefix), aside.within(prefix));
            let is_own = |to: IpNet, share: &Share| {
                (is_inside || target.contains(&to))
                    && !is_aside(to, share.tag)
                    && dissolved
                        .iter()
                        .all(|(rows, until)| share.first() >= *until || rows.around(to).next().is_none())
                    && only.as_ref().is_none_or(|only| only.around(to).next().is_some())
            };
            // Most logs have nothing set aside, and need no look at their hosts.
            let is_plain = is_inside && only.is_none() && dissolved.is_empty() && !aside.touches(prefix);
            // A new node has taken its recent pieces from the logs around it.
            if is_inside || !has_node {
                for piece in self.copies.once(&node.log, slices.clone()) {
                    if is_plain || is_own(piece.to(prefix), &piece.share) {
                        each(prefix, Visited::Recent(piece));
                    }
                }
            }
            let shares =
                node.log.past_from(slices.start).filter(|(to, share)| is_plain || is_own(*to, share));
            shares.for_each(|(to, share)| each(prefix, Visited::Past(to, share)));
        }
    }

    /// The recent pieces of each narrower target whose flood has lately been proved here, and when that was.
    pub(super) fn proved_inside(
        &self,
        target: IpNet,
        now: Time,
    ) -> impl Iterator<Item = (Time, impl Iterator<Item = &Piece>)> {
        narrower(&self.promoted, target).filter_map(move |prefix| {
            let Node { track, log, .. } = &self.nodes[&prefix];
            let (_, at) = track.as_ref()?.choosing(Test::Chosen, now)?;
            Some((*at, self.copies.once(log, Slice::MIN..Slice::MAX)))
        })
    }

    /// Folds a log. Ruled, `picked`, never-block and dissolved ranges keep a past of their own, and so do the hosts and subnets that
    /// are heavy enough to be flooded or picked, which may be another shard's to judge.
    pub(super) fn fold(
        &self,
        (prefix, log): (IpNet, &mut Log),
        row: Option<&Row>,
        picked: &BTreeMap<IpNet, ClassSet>,
        now: Slice,
    ) {
        let ranges = [&self.rules, picked, &self.spared]
            .into_iter()
            .chain(self.dissolved.iter().map(|(rows, _)| rows));
        let ranges: Aside = ranges.flat_map(|ranges| inside(ranges, prefix)).collect();
        let ranges = ranges.and(self.fine_inside(prefix).map(|(ruled, ruling)| (ruled, ruling.touched)));
        let targets = row.into_iter().flat_map(|row| [Level::Host, Level::Subnet].map(|level| (row, level)));
        let mut heavy = Vec::new();
        for (row, level) in targets {
            let like = row.target(level, prefix.addr());
            if like.prefix_len() > prefix.prefix_len() {
                let (limits, length) = (Test::BuiltIn.limits(row, like), like.prefix_len());
                heavy.extend(log.heavy(length, &Scale::new(limits[0].limit, &limits[1..]), |_| HEAVY));
                if let Some(total) = row.limits.total() {
                    heavy.extend(
                        log.heavy(length, &Scale::new(total, &[]), |all| PICKABLE.0.max(PICKABLE.1 * all)),
                    );
                }
            }
        }
        let parts = ranges.and(heavy.into_iter().map(|part| (part, ClassSet::ALL)));
        log.fold(&self.copies, now, (prefix, |to| parts.around(to).next().map(|(part, _)| part)));
    }

    /// Forgets the past of a flood that no longer explains itself, so that it supports no other crossing.
    pub(super) fn forget_past(&mut self, target: IpNet, row: &Row) {
        let stays = |prefix: IpNet, node: &Node| {
            prefix.prefix_len() > target.prefix_len()
                && node.track.as_ref().is_some_and(|track| !track.explained(Test::Chosen).is_empty())
        };
        let logs = self.logs(target, row).filter(|(prefix, node)| !stays(*prefix, node));
        for prefix in logs.map(|(prefix, _)| prefix).collect::<Vec<_>>() {
            self.nodes[&prefix].log.forget(target);
            let before = self.nodes[&prefix].log.forgot_before;
            self.nodes
                .entry(target)
                .and_modify(|node| node.log.forgot_before = node.log.forgot_before.max(before));
        }
    }
}
