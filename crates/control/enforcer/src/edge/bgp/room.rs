//! Which FlowSpec routes an edge holds.
//!
//! A filter's target is cut into the prefixes that are left around what it spares. Each piece and each match is a *claim*,
//! and claims are granted in the order of their commits until the budget is spent. Later claims cannot overtake one that
//! waits, so neither a new filter nor the end of an old one takes a route away.
//!
//! Provisional filters are committed in another order than they came in, or as part of a cover. Where the order of the commits
//! would take a route from a flood for that, the [standing](super::standing) claims go first.
//!
//! A rate limit would hide a wider and stricter filter, so that is repeated inside it. A repetition is a claim of its own,
//! which dates from the last change of either filter. Their older claims therefore never come to cost more.
//!
//! Two kinds of claim only use what is left over, and give it back to any other. One is a redirect, whose filter still
//! stops the flood. The other is whatever a single commit asks for beyond a tenth of the budget, so that one prefix with
//! many holes cannot shut every later flood out. Its widest pieces come first.
//!
//! Claims are for a filter's coarse form, so no fingerprint ever makes a flood wait, and none loses its turn by changing.
//! Once they are settled, fingerprints take the place of their filters' claims, oldest first. One that needs more routes
//! than those gets them only from what is left over, and leaves enough for any to be replaced, new before old.
//! What is left after that lets drops avoid the trusted sources, on the same terms.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use floodwall_config::edge::Flowspec;
use floodwall_model::{Abilities, Action, Class, ClassSet, Filter, Grant, Match, Mitigation, Selector};
use floodwall_policy::{self as policy, remainder};
use ipnet::IpNet;
use itertools::Itertools;

use super::flows::{Flow, Part, Untrusted, flows};
use super::nlri;
use super::overlaps::Overlaps;
use super::routes::Routes;
use super::standing;
use crate::edge::{Terms, possible};
use crate::wanted::{Budget, Filters};

/// A commit may keep this many routes even of a small budget.
const LEAST_SHARE: usize = 32;
/// What a destination takes if its matches overlap too much. No budget has that many places.
const TOO_MANY: usize = 1 << 32;

#[derive(Default)]
pub(super) struct Fitted {
    pub(super) flows: Vec<(IpNet, Vec<Flow>)>,
    /// The destinations whose drops have room to be cut around the trusted sources.
    pub(super) cut: BTreeSet<IpNet>,
    /// The most routes that cuts may hold, with those that are still to be undone.
    pub(super) for_cuts: usize,
    /// The target, piece and part of each claim that has no room.
    pub(super) waiting: Vec<(IpNet, IpNet, Part)>,
    /// The same for each claim that has no room to be repeated inside some rate limit.
    pub(super) hidden: Vec<(IpNet, IpNet, Part)>,
    /// The classes that are matched in place of the fingerprints which have no room.
    pub(super) coarse: BTreeMap<IpNet, ClassSet>,
    /// The routes that the filters call for, and how many they may take, which is fewer just when a claim has no room.
    /// A filter that would not fit by itself is left out, since no cover can make room for it.
    pub(super) needed: usize,
    pub(super) allowed: usize,
}

#[derive(Clone, Copy)]
struct Claim {
    /// The lowest goes first: whether it is not favoured, its version, its filter's target, and its grant's place there.
    rank: (bool, u64, IpNet, usize),
    piece: IpNet,
    /// The first of its classes in that grant, which orders a piece's claims alike before and after a widening.
    first: Option<Class>,
    part: Part,
    is_large: bool,
    /// The wider piece whose claim it repeats.
    repeats: Option<IpNet>,
    /// Its piece is in the filter's reach, where no step and no fingerprint applies.
    is_only_ordered: bool,
    /// It goes ahead of its turn, because the routers have its route.
    is_standing: bool,
}

impl Claim {
    fn target(&self) -> IpNet {
        self.rank.2
    }

    /// The same for a filter's ordinary claim and its large one.
    fn name(&self) -> (IpNet, IpNet, Part) {
        (self.target(), self.piece, self.part)
    }

    fn is_rate_limit(&self) -> bool {
        self.part.is_lenient() && !self.part.redirects
    }
}

/// The pieces of a target that a filter redirects, if the edge does that for it.
pub(super) fn redirected(filter: &Filter, terms: Terms<'_>, flowspec: &Flowspec) -> Vec<IpNet> {
    let abilities = Abilities { divert: flowspec.redirect.is_some(), ..Abilities::NONE };
    policy::step(filter, terms.guard, abilities).map_or(Vec::new(), |term| term.prefixes)
}

/// A redirect to a destination that is `withheld` reaches no router, so it does not replace its filter.
pub(super) fn fit(
    filters: &Filters,
    terms: Terms<'_>,
    flowspec: &Flowspec,
    can_blackhole: bool,
    withheld: &BTreeSet<IpNet>,
    overlaps: &Overlaps,
    held: &Routes,
) -> Fitted {
    let granted = |claims: &[Claim]| {
        let (stacks, lenient, refined) = Default::default();
        let mut table =
            Table { filters, terms, flowspec, can_blackhole, withheld, overlaps, stacks, lenient, refined };
        let (used, refused) = table.grant(claims);
        (table, used, refused)
    };
    let mut claims = claims(filters, terms, flowspec);
    let (mut table, mut used, mut refused) = granted(&claims);
    if !refused.is_empty() {
        let own = claims.iter().filter(|it| it.repeats.is_none() && !it.part.redirects);
        let own = own.map(|it| (it.piece, it.part.classes(), it.name()));
        let standing = standing::claims(own, held, flowspec.single_protocols);
        let stands = |claim: &Claim| claim.repeats.is_none() && standing.contains(&claim.name());
        if refused.iter().any(|claim| stands(claim) && !table.has(claim)) {
            claims.iter_mut().for_each(|claim| claim.is_standing = stands(claim));
            // Large floods may have their routes in the last tenth, so the others have the first call on ordinary places.
            claims.sort_by_cached_key(|claim| match (claim.rank.0, claim.is_standing) {
                (false, _) => 0,
                (true, true) => 1 + usize::from(filters[&claim.target()].seniority.is_large()),
                (true, false) => 3,
            });
            (table, used, refused) = granted(&claims);
        }
    }

    let short = refused.iter().filter(|claim| !claim.part.redirects && !table.has(claim));
    let short: BTreeSet<_> = short.map(|claim| claim.target()).collect();
    let mut fine: Vec<_> = filters.values().filter(|filter| filter.fingerprint.is_some()).collect();
    fine.sort_by_key(|filter| filter.seniority.grants.first().map(|grant| grant.version));
    let (mut coarse, mut left) = (BTreeMap::new(), Leftover::of(used, terms.budget));
    for filter in fine {
        let target = filter.target;
        let touched = filter.fingerprint.as_ref().map_or(ClassSet::NONE, |it| it.classes());
        if short.contains(&target) {
            coarse.insert(target, filter.classes);
        } else if !table.refine(filter, filter.matches(), &mut left) {
            // A filter's classes only grow, so they may name a protocol that its flood has left.
            let fewer = filter.matches_with(Selector::for_classes(touched));
            coarse.insert(
                target,
                if table.refine(filter, fewer, &mut left) { touched } else { filter.classes },
            );
        }
    }

    let pieces = table.stacks.keys().filter(|piece| table.at(**piece).next().is_some());
    let flows = pieces.map(|piece| (*piece, table.flows(*piece, true).unwrap_or_default())).collect_vec();
    let (cut, for_cuts) = table.avoid_trusted(&flows, &mut left);
    let mut fitted = Fitted { flows, cut, for_cuts, coarse, ..Fitted::default() };
    table.refined.clear();
    let granted = table.costs();
    for claim in &refused {
        if !table.has(claim) {
            match claim.repeats {
                Some(wider) => fitted.hidden.push((claim.target(), wider, claim.part)),
                None => fitted.waiting.push((claim.target(), claim.piece, claim.part)),
            }
            _ = table.add(claim, usize::MAX);
        }
    }
    let (mut held, mut held_as_large) = (0, 0);
    for (target, [ordinary, large]) in table.costs() {
        if ordinary + large <= terms.budget.all {
            fitted.needed += ordinary + large;
            let [ordinary, large] = granted.get(&target).copied().unwrap_or_default();
            (held, held_as_large) = (held + ordinary + large, held_as_large + large);
        }
    }
    let is_short = held < fitted.needed;
    fitted.allowed =
        if is_short { held } else { terms.budget.all.min(terms.budget.ordinary + held_as_large) };
    fitted
}

fn claims(filters: &Filters, terms: Terms<'_>, flowspec: &Flowspec) -> Vec<Claim> {
    let mut claims = Vec::new();
    for filter in filters.values() {
        let parts = |matches: Vec<Match>| {
            Part::all_in(filter, possible(matches.into_iter(), filter.target, terms.trusted))
        };
        let filtering = policy::filtering(filter, filter.coarse_matches());
        let (filtering, seniority) =
            (filtering.map(|(pieces, it)| (pieces, parts(it))).collect_vec(), &filter.seniority);
        let strictest =
            filtering[0].1.iter().map(|part| part.action).min_by_key(|action| action.allowed_bps());
        let redirect = Part {
            selector: None,
            action: strictest.unwrap_or_default(),
            redirects: true,
            stays_ahead: false,
            is_tagged: false,
        };
        let filtering = filtering
            .iter()
            .flat_map(|(pieces, parts)| pieces.iter().copied().cartesian_product(parts.iter().copied()));
        let redirecting = redirected(filter, terms, flowspec).into_iter().map(|piece| (piece, redirect));
        for (piece, part) in filtering.chain(redirecting) {
            for is_large in [false, true] {
                let Some(grant) = seniority.oldest(piece, part.classes(), is_large) else { continue };
                let Grant { version, classes, .. } = seniority.grants[grant];
                let version = version.max(seniority.cut_in(piece)).max(ordered_in(filter, part));
                let is_favoured = is_large && version < seniority.favoured_before;
                claims.push(Claim {
                    rank: (!is_favoured, version, filter.target, grant),
                    piece,
                    first: (classes & part.classes()).iter().next(),
                    part,
                    is_large,
                    repeats: None,
                    is_standing: false,
                    is_only_ordered: policy::is_spared(&filter.except, piece),
                });
            }
        }
    }
    claims.extend(repetitions(&claims, filters));
    claims.sort_by_key(|claim| (claim.rank, claim.piece.prefix_len(), claim.piece, claim.first));
    claims
}

/// The version in which an operator asked for a part, or zero. The filter's older grants do not stand for it.
fn ordered_in(filter: &Filter, part: Part) -> u64 {
    let same = filter.ordered().iter().filter(|it| Some(it.selector) == part.selector);
    same.map(|it| it.since).min().unwrap_or(0)
}

/// The routes that the claims have left.
struct Leftover {
    ordinary: usize,
    all: usize,
    /// The most routes that one destination may need at once to change its fingerprint.
    spare: usize,
}

impl Leftover {
    fn of([ordinary, large]: [usize; 2], budget: Budget) -> Self {
        Self { ordinary: budget.ordinary - ordinary, all: budget.all - ordinary - large, spare: 0 }
    }

    /// Takes routes, if that leaves so many to `spare`.
    fn take(&mut self, routes: usize, spare: usize) -> bool {
        let spare = self.spare.max(spare);
        let fits = routes <= self.ordinary && routes + spare <= self.all;
        if fits {
            *self = Self { ordinary: self.ordinary - routes, all: self.all - routes, spare };
        }
        fits
    }
}

/// A claim for each filtering claim around each piece that has a rate limit. Those that hide nothing cost nothing.
fn repetitions(claims: &[Claim], filters: &Filters) -> Vec<Claim> {
    let turn = |claim: &Claim| claim.rank.1.max(filters[&claim.target()].seniority.changed);
    let limits = claims.iter().filter(|claim| claim.is_rate_limit());
    let limits = limits.map(|claim| (claim.piece, (turn(claim), claim.is_large)));
    let mut newest = BTreeMap::<IpNet, (u64, bool)>::new();
    for (piece, (turn, is_large)) in limits {
        let known = newest.entry(piece).or_default();
        *known = (known.0.max(turn), known.1 || is_large);
    }
    let inside = |wider: Claim| {
        let pieces = newest.range(wider.piece..).take_while(move |(piece, _)| wider.piece.contains(*piece));
        pieces.filter(move |(piece, _)| **piece != wider.piece).map(move |(&piece, &(version, is_large))| {
            let rank = (true, version.max(turn(&wider)), wider.target(), usize::MAX);
            Claim { rank, piece, is_large: is_large || wider.is_large, repeats: Some(wider.piece), ..wider }
        })
    };
    claims.iter().copied().filter(|claim| !claim.part.redirects).flat_map(inside).collect()
}

/// The claims that have been granted.
struct Table<'a> {
    filters: &'a Filters,
    terms: Terms<'a>,
    flowspec: &'a Flowspec,
    can_blackhole: bool,
    withheld: &'a BTreeSet<IpNet>,
    overlaps: &'a Overlaps,
    stacks: BTreeMap<IpNet, Stack>,
    /// The destinations whose routes depend on those of wider ones.
    lenient: BTreeSet<IpNet>,
    /// By target, the parts that stand in for all of a filter's filtering claims.
    refined: BTreeMap<IpNet, Vec<Part>>,
}

/// One destination's claims, each with the places that it took there and elsewhere.
#[derive(Default)]
struct Stack {
    claims: Vec<(Claim, usize)>,
    places: usize,
}

impl Table<'_> {
    /// Grants claims in this order. Returns the places used by ordinary ones and by large ones, and those that it refused.
    fn grant(&mut self, claims: &[Claim]) -> ([usize; 2], Vec<Claim>) {
        let budget = self.terms.budget;
        let room = |[ordinary, large]: [usize; 2], claim: &Claim| {
            let free = budget.all - ordinary - large;
            if claim.is_large { free } else { free.min(budget.ordinary - ordinary) }
        };
        let (mut spare, firm): (Vec<&Claim>, Vec<_>) = claims.iter().partition(|claim| claim.part.redirects);
        let (mut used, mut refused, mut shares) = ([0, 0], Vec::new(), HashMap::new());
        for claim in firm {
            let left = shares.entry(claim.rank).or_insert(LEAST_SHARE.max(budget.all - budget.ordinary));
            let room = room(used, claim);
            let (Ok(cost) | Err(cost)) = self.add(claim, room.min(*left));
            if cost > *left {
                spare.push(claim);
                continue;
            }
            *left -= cost;
            // One that waits for its turn keeps the free places, or it would have to take them back from later claims.
            if cost <= room || !claim.is_standing {
                used[usize::from(claim.is_large)] += cost.min(room);
            }
            refused.extend((cost > room).then_some(*claim));
        }
        for claim in spare {
            match self.add(claim, room(used, claim)) {
                Ok(cost) => used[usize::from(claim.is_large)] += cost,
                Err(_) => refused.push(*claim),
            }
        }
        (used, refused)
    }

    fn has(&self, claim: &Claim) -> bool {
        let name = |claim: &Claim| (claim.target(), claim.part, claim.repeats);
        self.all_at(claim.piece).any(|other| name(other) == name(claim))
    }

    fn is_withheld(&self, claim: &Claim) -> bool {
        claim.part.redirects && self.withheld.contains(&claim.piece)
    }

    /// By target, the places that its ordinary claims take, and those that its large ones do.
    fn costs(&self) -> BTreeMap<IpNet, [usize; 2]> {
        let mut costs = BTreeMap::<_, [usize; 2]>::new();
        let claims = self.stacks.values().flat_map(|stack| &stack.claims);
        for (claim, cost) in claims.filter(|(claim, _)| !self.is_withheld(claim)) {
            costs.entry(claim.target()).or_default()[usize::from(claim.is_large)] += cost;
        }
        costs
    }

    /// A destination's own claims.
    fn at(&self, piece: IpNet) -> impl Iterator<Item = &Claim> + Clone {
        self.all_at(piece).filter(|claim| claim.repeats.is_none())
    }

    fn all_at(&self, piece: IpNet) -> impl Iterator<Item = &Claim> + Clone {
        self.stacks.get(&piece).into_iter().flat_map(|stack| &stack.claims).map(|(claim, _)| claim)
    }

    /// Grants a claim if it takes no more places than `room`. Either way, says how many it takes.
    fn add(&mut self, claim: &Claim, room: usize) -> Result<usize, usize> {
        if self.has(claim) {
            return Ok(0);
        }
        let piece = claim.piece;
        self.stacks.entry(piece).or_default().claims.push((*claim, 0));
        let inside = self.lenient.range(piece..).take_while(|inner| piece.contains(*inner));
        let touched = inside.copied().filter(|inner| *inner != piece).chain([piece]);
        let added: Vec<_> =
            touched.map(|it| (it, self.places(it).saturating_sub(self.stacks[&it].places))).collect();
        let cost = added.iter().map(|(_, added)| added).sum();

        let claims = &mut self.stacks.entry(piece).or_default().claims;
        claims.pop();
        if cost > room {
            if claims.is_empty() {
                self.stacks.remove(&piece);
            }
            return Err(cost);
        }
        claims.push((*claim, cost));
        added.into_iter().for_each(|(it, added)| self.stacks.entry(it).or_default().places += added);
        self.lenient.extend((claim.part.is_lenient() && claim.repeats.is_none()).then_some(piece));
        Ok(cost)
    }

    /// Has some matches stand in for a filter's claims, if what is `left` allows it.
    fn refine(&mut self, filter: &Filter, matches: impl Iterator<Item = Match>, left: &mut Leftover) -> bool {
        let target = filter.target;
        self.refined.insert(target, Part::all_in(filter, possible(matches, target, self.terms.trusted)));
        let inside = self.lenient.range(target..).take_while(|inner| target.contains(*inner));
        let touched = remainder(target, &filter.except).into_iter().chain(inside.copied()).sorted().dedup();
        let places: Vec<_> =
            touched.filter_map(|it| Some((it, self.stacks.get(&it)?.places, self.places(it)))).collect();
        let added = places.iter().map(|(_, had, needs)| needs.saturating_sub(*had)).sum();
        let spare = places.iter().map(|(_, had, needs)| *had.max(needs)).max().unwrap_or(0);
        // With one route for each protocol, a single free place is enough to exchange them in turn.
        let mut protocols =
            flows(&self.refined[&target], &[]).into_iter().map(|it| Some(it.selectors.first()?.protocol));
        let fits = (added == 0 && protocols.all_unique()) || left.take(added, spare);
        if fits {
            left.spare = left.spare.max(spare);
            places
                .into_iter()
                .for_each(|(it, had, needs)| self.stacks.entry(it).or_default().places = had.max(needs));
        } else {
            self.refined.remove(&target);
        }
        fits
    }

    /// The destinations whose drops can avoid the trusted sources with what is `left`, oldest first, and the most routes
    /// that cuts may hold. A drop keeps its own places too, so that it can always be made whole again.
    fn avoid_trusted(&self, all: &[(IpNet, Vec<Flow>)], left: &mut Leftover) -> (BTreeSet<IpNet>, usize) {
        let (mut chosen, free, mut largest) = (BTreeSet::new(), left.all, left.spare);
        let untrusted = Untrusted::new(self.terms.trusted);
        let exposed = all.iter().filter(|(piece, _)| self.terms.trusted_by(*piece).next().is_some());
        for (piece, flows) in
            exposed.sorted_by_cached_key(|(piece, _)| self.at(*piece).map(|it| it.rank).min())
        {
            let added = |flow: &Flow| {
                let [whole, cut] =
                    [flow, &flow.clone().avoiding_trusted()].map(|it| it.sources(untrusted.to(*piece)));
                cut.iter().filter(|it| !whole.contains(it)).count()
                    * nlri::count(*piece, &flow.selectors, self.flowspec.single_protocols)
            };
            let needs = flows.iter().map(added).sum();
            largest = largest.max(needs);
            chosen.extend(left.take(needs, needs).then_some(*piece));
        }
        (chosen, free - left.all.min(largest))
    }

    /// The parts for which some claims stand, each with its filter's target.
    fn parts<'c>(&self, claims: impl Iterator<Item = &'c Claim>) -> Vec<(IpNet, Part)> {
        let mut parts = Vec::new();
        for claim in claims {
            match self
                .refined
                .get(&claim.target())
                .filter(|_| !claim.part.redirects && !claim.is_only_ordered)
            {
                Some(_)
                    if parts
                        .iter()
                        .any(|(it, part): &(_, Part)| *it == claim.target() && !part.redirects) => {}
                Some(refined) => parts.extend(refined.iter().map(|part| (claim.target(), *part))),
                None => parts.push((claim.target(), claim.part)),
            }
        }
        parts
    }

    /// Whether an operator chose a part's action, which then holds beside a redirect.
    fn is_firm(&self, target: IpNet, part: Part) -> bool {
        let chosen = self.filters[&target].ordered().iter().filter(|it| it.action == Some(part.action));
        let mut chosen = chosen.map(|it| it.selector);
        match part.selector {
            Some(own) => chosen.any(|it| it == own),
            None => Selector::whole_classes(chosen) == ClassSet::ALL,
        }
    }

    /// What stays of a part beside its filter's redirect. One for all traffic may have taken chosen matches in.
    fn firm_parts(&self, target: IpNet, part: Part) -> Vec<Part> {
        if self.is_firm(target, part) {
            return vec![part];
        }
        let ordered = self.filters[&target].ordered().iter();
        let taken_in = ordered.filter(|it| part.selector.is_none() && it.action == Some(part.action));
        let matches = taken_in.map(|it| Match { selector: it.selector, action: part.action });
        possible(matches, target, self.terms.trusted).map(Part::of).collect()
    }

    /// A redirected filter keeps its places, so that there is room for it to step back down. Filters that share a route
    /// each keep one too, since they may part.
    fn places(&self, piece: IpNet) -> usize {
        let count = |flows: Option<Vec<Flow>>| -> usize {
            let Some(flows) = flows else { return TOO_MANY };
            let each =
                flows.iter().map(|it| nlri::count(piece, &it.selectors, self.flowspec.single_protocols));
            each.sum::<usize>() + self.terms.trusted_by(piece).count()
        };
        let alone = |target: IpNet| {
            let own = self.at(piece).filter(|claim| claim.target() == target && !claim.part.redirects);
            count(
                self.overlaps.flows(self.parts(own).into_iter().map(|(_, part)| part).collect(), Vec::new()),
            )
        };
        let apart = self.at(piece).map(Claim::target).sorted().dedup().map(alone).sum();
        let has_lenient = self.at(piece).any(|claim| claim.part.is_lenient());
        let together =
            [false, true].into_iter().filter(|_| has_lenient).map(|it| count(self.flows(piece, it)));
        together.fold(apart, usize::max)
    }

    /// Whether a redirect could take a destination's packets from a blackhole, which routers look up after FlowSpec.
    fn escapes_a_blackhole(&self, piece: IpNet) -> bool {
        let blackholes = |claim: &Claim| {
            self.can_blackhole
                && !claim.is_only_ordered
                && self.filters[&claim.target()].step() == Mitigation::Blackhole
        };
        let around = || std::iter::successors(Some(piece), IpNet::supernet).flat_map(|it| self.at(it));
        self.at(piece).any(|claim| claim.part.is_lenient() || blackholes(claim))
            && around().any(blackholes)
            && around().any(|claim| claim.part.redirects && !self.is_withheld(claim))
    }

    fn flows(&self, piece: IpNet, redirecting: bool) -> Option<Vec<Flow>> {
        // One route stands for all of its claims, so it always has a place.
        if redirecting && self.escapes_a_blackhole(piece) {
            let all = Part {
                selector: None,
                action: Action::Drop,
                redirects: false,
                stays_ahead: false,
                is_tagged: false,
            };
            return Some(flows(&[all], &[]));
        }
        let around = piece.supernet().filter(|_| self.at(piece).any(|claim| claim.part.is_lenient()));
        let own: Vec<_> = self.at(piece).collect();
        // A redirect only takes free places, and so pays for its repetitions itself.
        let is_repeated = |wider: &&Claim| {
            wider.part.redirects
                || !own.iter().any(|claim| claim.is_rate_limit())
                || self.has(&Claim { piece, repeats: Some(wider.piece), ..**wider })
        };
        let wider = std::iter::successors(around, IpNet::supernet).flat_map(|it| self.at(it));
        let wider: Vec<_> = wider.filter(is_repeated).collect();
        let is_redirected = |target: IpNet| {
            redirecting
                && own
                    .iter()
                    .chain(&wider)
                    .any(|it| it.target() == target && it.part.redirects && !self.is_withheld(it))
        };
        let parts = [&own, &wider].map(|all| self.parts(all.iter().copied()));
        // The floods' matches that a redirect takes the place of. A more lenient rate limit would pass their packets
        // unscrubbed, so those are redirected ahead of it.
        let replaced = parts.iter().flatten().filter(|&&(target, part)| {
            !part.redirects && is_redirected(target) && !self.is_firm(target, part)
        });
        let replaced = replaced.map(|&(_, part)| Part { redirects: true, stays_ahead: true, ..part });
        let live = |&(target, part): &(IpNet, Part)| {
            let left = match part.redirects {
                true => Vec::from_iter(redirecting.then_some(part)),
                false if is_redirected(target) => self.firm_parts(target, part),
                false => vec![part],
            };
            let is_chosen_limit =
                move |it: Part| !it.redirects && it.is_lenient() && self.is_firm(target, it);
            left.into_iter().map(move |it| Part { stays_ahead: is_chosen_limit(it), ..it })
        };
        let [own, wider] = parts.each_ref().map(|all| all.iter().flat_map(live));
        self.overlaps.flows(own.collect(), wider.chain(replaced).collect())
    }
}
