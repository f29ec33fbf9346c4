//! The logs of all watched prefixes, and how a target's own traffic is read from them.
//!
//! Each piece lies in one log, the narrowest there is: its host's, its subnet's, or else its *cell's*. A cell is a subnet,
//! or in a very wide row one of 8,192 equal parts, so that a spray cannot make a log for every address that it hits.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_model::{ClassSet, Level, Row, subnet_of};
use floodwall_wire::alarm::Tag;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use ipnet::IpNet;

use super::copies::Copies;
use super::log::Log;
use super::series::{Piece, Share, Slice};
use super::track::{Test, Track};

const CELL_BITS: u8 = 13;

pub(super) struct Node {
    pub(super) log: Log,
    /// The prefix of the row that owns its traffic.
    pub(super) row: IpNet,
    /// It is a target that is watched and judged.
    pub(super) track: Option<Track>,
    /// A wider target around it may be tracked.
    pub(super) has_wider: bool,
}

#[derive(Default)]
pub(super) struct Tree {
    pub(super) nodes: IndexMap<IpNet, Node, RandomState>,
    order: BTreeSet<IpNet>,
    /// The prefixes whose nodes have been made since this was last emptied.
    pub(super) new: Vec<IpNet>,
    /// What each rule in force matches. A lifted one matches nothing.
    pub(super) rules: BTreeMap<IpNet, ClassSet>,
    pub(super) copies: Copies,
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

impl Tree {
    pub(super) fn track(&mut self, target: IpNet) -> Option<&mut Track> {
        self.nodes.get_mut(&target)?.track.as_mut()
    }

    /// Whether a target's traffic is left out of wider targets'.
    #[inline]
    pub(super) fn explains(&self, target: IpNet) -> bool {
        self.nodes
            .get(&target)
            .and_then(|node| node.track.as_ref())
            .is_some_and(|it| it.explains(Test::Chosen))
    }

    /// The place of a prefix's node, which is made if need be.
    fn place(&mut self, prefix: IpNet, row: &Row) -> usize {
        self.nodes.get_index_of(&prefix).unwrap_or_else(|| {
            self.order.insert(prefix);
            self.new.push(prefix);
            let has_wider = wider(prefix, row.prefix).any(|target| self.track(target).is_some());
            self.nodes
                .insert_full(prefix, Node { log: Log::default(), row: row.prefix, track: None, has_wider })
                .0
        })
    }

    /// The place of a target's node. It starts to fetch what a new piece will touch there.
    #[inline]
    pub(super) fn find(&self, target: IpNet) -> Option<usize> {
        let (place, _, node) = self.nodes.get_full(&target)?;
        node.log.prefetch_end();
        Some(place)
    }

    /// The place of the node for the pieces of a host that has none.
    #[inline]
    pub(super) fn place_around(&mut self, host: IpAddr, row: &Row) -> usize {
        let subnet = self.nodes.get_index_of(&row.target(Level::Subnet, host));
        subnet.unwrap_or_else(|| self.place(cell_of(row, host), row))
    }

    /// Whether such traffic is part of a proved flood, for the narrowest target that is tracked at a place or around it.
    pub(super) fn is_covered(&self, place: usize, tag: Tag) -> bool {
        let Some((prefix, node)) = self.nodes.get_index(place) else { return false };
        let around = || wider(*prefix, node.row).find_map(|target| self.nodes.get(&target)?.track.as_ref());
        let track = node.track.as_ref().or_else(around).filter(|track| !track.is_quiet);
        track.is_some_and(|track| tag.needs().without(track.covered(Test::Chosen)).is_empty())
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
        let inside = self.order.range(target..).take_while(|prefix| target.contains(*prefix));
        inside.filter(|prefix| **prefix != target).for_each(|prefix| self.nodes[prefix].has_wider = true);
        let place = self.place(target, row);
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
        self.nodes.swap_remove(&prefix);
        self.order.remove(&prefix);
    }

    pub(super) fn prefixes(&self) -> Vec<IpNet> {
        self.order.iter().copied().collect()
    }

    pub(super) fn inside(&self, target: IpNet) -> impl Iterator<Item = &Node> {
        self.order
            .range(target..)
            .take_while(move |prefix| target.contains(*prefix))
            .map(|prefix| &self.nodes[prefix])
    }

    /// The nodes that hold a target's own traffic: all inside it, less the targets that explain theirs.
    fn own_nodes(&self, target: IpNet, row: &Row, test: Test) -> impl Iterator<Item = (IpNet, &Node)> {
        let (row, mut explained) = (row.prefix, None::<IpNet>);
        let inside = self.order.range(target..).take_while(move |prefix| target.contains(*prefix));
        inside.filter_map(move |prefix| {
            if explained.is_some_and(|outer| outer.contains(prefix)) {
                return None;
            }
            let node = &self.nodes[prefix];
            if *prefix != target && node.track.as_ref().is_some_and(|track| track.explains(test)) {
                explained = Some(*prefix);
                return None;
            }
            (node.row == row).then_some((*prefix, node))
        })
    }

    /// Visits a target's own traffic from `from` on: the pieces that are recent, and the shares of the past.
    pub(super) fn own<'a>(
        &'a self,
        (target, row, test): (IpNet, &Row, Test),
        from: Slice,
        mut recent: impl FnMut(&'a Piece),
        mut past: impl FnMut(&'a Share),
    ) {
        // A cover or an operator's rule may be for any prefix, and then has no node to say so.
        let rules = self.rules.range(target..).take_while(|(ruled, _)| target.contains(*ruled));
        let rules = rules.filter(|(ruled, classes)| **ruled != target && !classes.is_empty());
        let untracked =
            rules.filter(|(ruled, _)| self.nodes.get(*ruled).is_none_or(|node| node.track.is_none()));
        let ruled = IpNet::aggregate(&untracked.map(|(ruled, _)| *ruled).collect());
        let is_ruled = |prefix: IpNet| {
            ruled[..ruled.partition_point(|ruled| *ruled <= prefix)]
                .last()
                .is_some_and(|ruled| ruled.contains(&prefix))
        };
        let mut visit = |node: &'a Node, is_whole: bool| {
            let pieces = self.copies.once(node.log.recent()).filter(|piece| piece.share.last >= from);
            match is_whole && ruled.is_empty() {
                true => pieces.for_each(&mut recent),
                false => pieces
                    .filter(|it| target.contains(&it.host) && !is_ruled(it.host.into()))
                    .for_each(&mut recent),
            }
        };
        if !self.nodes.contains_key(&target) {
            Self::around(target, row)
                .filter_map(|around| self.nodes.get(&around))
                .for_each(|node| visit(node, false));
        }
        for (_, node) in self.own_nodes(target, row, test).filter(|(prefix, _)| !is_ruled(*prefix)) {
            visit(node, true);
            node.log.past_from(from).for_each(&mut past);
        }
    }

    /// Forgets the past of a flood that no longer explains itself, so that it supports no other crossing.
    pub(super) fn forget_past(&mut self, target: IpNet, row: &Row) {
        let prefixes: Vec<_> = self.own_nodes(target, row, Test::Chosen).map(|(prefix, _)| prefix).collect();
        for prefix in prefixes {
            self.nodes.entry(prefix).and_modify(|node| node.log.past = Vec::new());
        }
    }
}
