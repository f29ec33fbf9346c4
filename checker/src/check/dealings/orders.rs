//! An operator's matches are in force as given, from their acknowledgement to their end.

use super::{Listed, Soak, judged};
use crate::check::rules::RECONCILING;
use crate::check::{Kind, Report, troubled};
use crate::dealings::Ordered;
use crate::matches::hit;
use crate::record::{NO_ANSWER, overlap};

/// An order has so long to reach the edges, and to leave them.
const SPREADING: f64 = 3.0;
/// How far a controller's idea of true time may be from the checker's.
const CLOCK_DOUBT: f64 = 0.05;

pub(super) fn check(soak: &Soak, report: &mut Report) {
    for ordered in &soak.dealings.orders {
        let Ordered { order, during, code } = ordered;
        let mut say = |kind, promise, text: String| {
            let evidence =
                format!("{} got {code} in {during:.2?}, for {} s: {text}", order.target, order.lasts);
            report.add(kind, promise, evidence);
        };
        if !matches!(*code, NO_ANSWER | 200..300 | 503) {
            say(Kind::Wrong, "a sound order is not refused", format!("{:?}", order.matches));
        }
        for (name, node) in &soak.nodes {
            if let Some((kind, promise, poll)) = first_breach(soak, ordered, node) {
                let matches = node.matches(order.target, poll);
                say(kind, promise, format!("{name} at {:.2} has {matches:?}", node.of.polls[poll].start));
            }
        }
    }
    judged(report, soak.dealings.orders.iter().filter(|it| is_taken(it)).count(), "acknowledged orders");
}

fn is_taken(ordered: &Ordered) -> bool {
    (200..300).contains(&ordered.code)
}

fn first_breach(soak: &Soak, ordered: &Ordered, node: &Listed) -> Option<(Kind, &'static str, usize)> {
    let Ordered { order, during, .. } = ordered;
    let is_flooded = soak.plan.blocks.iter().any(|block| block.target == order.target);
    let (is_edge, lasts) = (node.of.node.starts_with("enforcer"), f64::from(order.lasts));
    let needed = during.end + if is_edge { SPREADING } else { 0.0 }..during.start + lasts - CLOCK_DOUBT;
    // Its end takes a commit, and it is listed as withdrawing until every edge has heard.
    let may_linger = |from: f64, until: f64| {
        let mut faults =
            soak.record.faults.iter().filter(|it| overlap(&it.during, &(from - RECONCILING..until)));
        faults.any(|it| {
            it.node.starts_with("controller")
                || it.node == node.of.node
                || !is_edge && it.node.starts_with("enforcer")
        })
    };
    let mut was_listed = false;
    node.of.polls.iter().enumerate().find_map(|(index, poll)| {
        let listed = node.matches(order.target, index);
        let differs = |wanted| {
            order.witnesses.iter().any(|it| hit(listed, it) != wanted && hit(&order.matches, it) == wanted)
        };
        let is_listed =
            if is_flooded { listed.iter().any(|it| order.matches.contains(it)) } else { !listed.is_empty() };
        was_listed |= is_listed;
        let is_needed = is_taken(ordered) && needed.start < poll.start && poll.end < needed.end;
        let is_over = is_taken(ordered) && poll.start > during.end + lasts + SPREADING;
        if is_needed && differs(true) && !(is_edge && troubled(soak.record, &node.of.node, poll)) {
            let kind = if is_edge && !was_listed { Kind::Late } else { Kind::Wrong };
            Some((kind, "an acknowledged order is in force until its end", index))
        } else if is_listed && !is_flooded && (poll.end < during.start || differs(false)) {
            Some((Kind::Wrong, "an order drops no more than was asked", index))
        } else if is_listed && is_over && !may_linger(poll.start, poll.end) {
            Some((Kind::Late, "an order ends at its time", index))
        } else {
            None
        }
    })
}
