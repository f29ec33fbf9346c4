//! Chooses the rule for a proved flood: whether its target is the right width, and which classes it matches.
//!
//! [`choose`] is a pure function of a [`Flood`]. It keeps no timer, and reads no log. While the samples leave either
//! choice in doubt it says to wait, and the waits end by the flood's own age. A finer filter is one more step
//! after the classes, which takes the same traffic and never waits.
//!
//! `journal/choosing-a-rule.md` has the measurements.

mod classes;
mod history;
mod pulses;
mod rise;
mod sight;
mod width;

use std::ops::Range;

use floodwall_model::{ClassLimit, ClassSet, Customers};
use ipnet::IpNet;

use self::classes::{Taken, take};
pub(super) use self::history::History;
pub(super) use self::rise::LEAST_RISE;
use self::rise::flood_span;
pub(super) use self::sight::{Heard, SILENT_MS, Sight, Unheard};
pub(super) use self::width::{Level, Rest};
use super::CollectorId;
use super::proof::{Proof, is_left};
use super::series::{Piece, Share, Slice};

/// No doubt is given up sooner than this many seconds after a proof, and doubt about classes that have a past lasts no longer.
const GRACE: f64 = 0.75;
/// A rule is owed a second after its proof. This leaves time for one more judgement.
const OWED: f64 = 0.88;
/// What has not arrived so many seconds after a flood's first record is waited for no more.
const PATIENCE: f64 = 2.3;
/// By then a flood at twice its limit gets its rule whatever the doubt. The rest of three seconds is for the edges.
const DEADLINE: f64 = 2.6;

/// A target's recent pieces, and the shares of its past with the prefix that each went to.
#[derive(Clone, Default)]
pub(super) struct Traffic<'a> {
    pub(super) pieces: Vec<&'a Piece>,
    pub(super) past: Vec<(IpNet, &'a Share)>,
}

impl Traffic<'_> {
    /// A collector's part of the packets that arrived in some slices.
    pub(super) fn part_of(&self, collector: CollectorId, arrivals: Range<Slice>) -> f64 {
        let (mut own, mut all) = (0.0, 0.0);
        for piece in self.pieces.iter().filter(|piece| arrivals.contains(&piece.arrived())) {
            let packets = piece.share.amount().0[0].sum;
            (own, all) = (own + packets * f64::from(piece.collector == collector), all + packets);
        }
        own / all.max(1.0)
    }
}

/// All that a choice depends on.
pub(super) struct Flood<'a> {
    /// The target's own.
    pub(super) traffic: Traffic<'a>,
    pub(super) limits: Vec<ClassLimit>,
    /// What the target's rule matches already.
    pub(super) matched: ClassSet,
    /// Traffic before this is no evidence.
    pub(super) floor: Slice,
    /// The levels of the targets inside it, the narrowest first.
    pub(super) inner: Vec<Level>,
    /// For a customer's total, in place of that: the rows, each of which has its own levels.
    pub(super) rows: Option<&'a Customers>,
    /// The recent pieces of each of those that has been proved flooded, with the seconds since.
    pub(super) proved_inside: Vec<(f64, Vec<&'a Piece>)>,
    pub(super) sight: Sight,
    pub(super) history: History,
    /// The seconds since it was first proved.
    pub(super) waited: f64,
}

/// Why a choice is asked for.
#[derive(Clone, Copy)]
pub(super) enum Ground<'a> {
    /// What the rule leaves is proved a flood.
    Proved(&'a Proof),
    /// It is not, but the rule came from a flood's first samples, which may have shown too little of it.
    Open(&'a Choice),
}

/// The classes for one flood.
#[derive(Clone)]
pub(super) struct Choice {
    pub(super) proof: Proof,
    pub(super) onset: Slice,
    pub(super) taken: Taken,
}

pub(super) enum Decision<'a> {
    /// Narrower targets may explain the flood, or its classes are in doubt.
    Wait,
    /// The rule is to match these classes. For a wide target, it comes with the traffic that narrower ones leave.
    Match(Choice, Option<Rest<'a>>),
}

pub(super) fn choose<'a>(flood: &Flood<'a>, ground: Ground<'_>) -> Decision<'a> {
    let proof = match ground {
        Ground::Proved(proof) => proof,
        Ground::Open(choice) => return Decision::Match(flood.widened(choice), None),
    };
    let rest = match flood.is_narrowest() {
        true => None,
        false => match flood.flooded_rest(proof) {
            None => return Decision::Wait,
            rest => rest,
        },
    };
    let (traffic, proof) = rest.as_ref().map_or((&flood.traffic, proof), |rest| (&rest.traffic, &rest.proof));
    let known = flood.history.known(traffic, proof.flood.end);
    let mut span = flood_span(&known, flood.matched, proof);
    if flood.history.is_lost(&known, proof.flood.start) {
        // A later onset would pass the flood's own start off as its past.
        span.start = span.start.min(proof.flood.start);
    }
    let taken = Taken { classes: flood.matched.as_matched(), ..Taken::default() };
    let taken = take((&known, &flood.history), &span, &proof.limit, taken, true);
    let age = |span| flood.sight.age_of(&traffic.pieces, span);
    let is_early =
        (taken.has_guess || taken.may_leave_flood) && flood.waited < GRACE && age(&proof.flood) < DEADLINE;
    // With no past, only a class's own load can tell, and that needs all the samples for which there is time.
    let is_blind = taken.has_doubt
        && flood.history.is_lost(&known, span.start)
        && flood.waited.max(age(&span)) < PATIENCE;
    if is_early || is_blind {
        return Decision::Wait;
    }
    Decision::Match(Choice { proof: proof.clone(), onset: span.start, taken }, rest)
}

impl Flood<'_> {
    fn is_narrowest(&self) -> bool {
        self.inner.is_empty() && self.rows.is_none()
    }

    /// Whether a flood that was proved in a span can wait for more samples.
    pub(super) fn has_time(&self, span: &Range<Slice>) -> bool {
        self.waited < OWED && self.sight.age_of(&self.traffic.pieces, span) < DEADLINE - GRACE
    }

    /// An earlier choice, with the classes that later samples add to it.
    fn widened(&self, choice: &Choice) -> Choice {
        let (traffic, limit) = (self.without_suspects(&choice.proof), &choice.proof.limit);
        let known = self.history.known(&traffic, choice.proof.flood.end);
        let end = known.iter().map(|it| it.share.last + 1).fold(choice.proof.flood.end, Slice::max);
        let (span, taken) = (choice.onset..end, Taken { classes: self.matched.as_matched(), ..choice.taken });
        let mut taken = take((&known, &self.history), &span, limit, taken, false);
        // That span understates a flood: late routers have yet to fill its end, and a class that is compared over whole
        // seconds is averaged with the time before its start. Its whole seconds that have been reported do neither.
        let left = traffic.pieces.iter().copied().filter(|it| is_left(&it.share, limit, taken.classes));
        let reported = self.sight.reported(left, &span);
        if !reported.is_empty() {
            let more = take((&known, &self.history), &reported, limit, taken, false);
            taken.classes = more.classes;
            taken.may_leave_flood |= more.may_leave_flood;
        }
        Choice { taken, ..choice.clone() }
    }
}
