//! Chooses the rule for a proved flood: whether its target is the right width, and which classes it matches.
//!
//! [`choose`] is a pure function of a [`Flood`]. It keeps no timer, and reads no log. While the samples leave either
//! choice in doubt it says to wait, and the waits end by the flood's own age. A finer filter is one more step
//! after the classes, which takes the same traffic and never waits.
//!
//! `journal/choosing-a-rule.md` has the measurements.

mod classes;
mod history;
mod rise;
mod sight;
mod width;

use floodwall_model::{ClassLimit, ClassSet};
use ipnet::IpNet;

use self::classes::{Taken, take};
pub(super) use self::history::History;
pub(super) use self::rise::LEAST_RISE;
use self::rise::flood_span;
pub(super) use self::sight::{Heard, SILENT_MS, Sight, Unheard};
pub(super) use self::width::{Level, Rest};
use super::proof::Proof;
use super::series::{Piece, Share, Slice};

/// No doubt is given up sooner than this many seconds after a proof, and doubt about classes lasts no longer.
const GRACE: f64 = 0.75;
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
    onset: Slice,
    pub(super) taken: Taken,
}

pub(super) enum Decision<'a> {
    /// Narrower targets may explain the flood, or its classes are in doubt.
    Wait,
    /// The rule is to match these classes. For a wide target, it comes with the traffic that narrower ones leave.
    Match(Choice, Option<Rest<'a>>),
}

pub(super) fn choose<'a>(flood: &Flood<'a>, ground: Ground<'_>) -> Decision<'a> {
    let classes = flood.matched.as_matched();
    let proof = match ground {
        Ground::Proved(proof) => proof,
        Ground::Open(choice) => {
            let known = flood.history.known(&flood.without_suspects(&choice.proof));
            let end = known.iter().map(|it| it.share.last + 1).fold(choice.proof.flood.end, Slice::max);
            let taken = take(
                &known,
                &(choice.onset..end),
                &choice.proof.limit,
                Taken { classes, ..choice.taken },
                false,
            );
            return Decision::Match(Choice { taken, ..choice.clone() }, None);
        }
    };
    let rest = match flood.inner.is_empty() {
        true => None,
        false => match flood.flooded_rest(proof) {
            None => return Decision::Wait,
            rest => rest,
        },
    };
    let (traffic, proof) = rest.as_ref().map_or((&flood.traffic, proof), |rest| (&rest.traffic, &rest.proof));
    let known = flood.history.known(traffic);
    let span = flood_span(&known, flood.matched, proof);
    let taken = take(&known, &span, &proof.limit, Taken { classes, ..Taken::default() }, true);
    if (taken.has_guess || taken.may_leave_flood)
        && flood.waited < GRACE
        && flood.sight.age_of(&traffic.pieces, &proof.flood) < DEADLINE
    {
        return Decision::Wait;
    }
    Decision::Match(Choice { proof: proof.clone(), onset: span.start, taken }, rest)
}
