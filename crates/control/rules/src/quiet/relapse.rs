//! Floods that came back while their rules' ends waited for a commit.
//!
//! An entry of the log can commit at any time after it was proposed, and nothing in the log can say when. The edges go on
//! dropping meanwhile, and may hide the flood from the export. So what an ended rule's filter has dropped is a proof too, and the
//! [edges hear of a late end](crate::Decider::keep_filters_until) only once that has had its time.

use floodwall_account::{Account, Verdict};
use floodwall_model::{ClassSet, Crossing, Epoch, Fingerprint, Time};
use ipnet::IpNet;

use super::terms::{filtered_rows, plan_in, terms};
use crate::{Context, Ending, Origin, is_fresh};

/// The proof, if in one of some seconds the filter of a rule that had ended on quiet was dropping more than a limit.
pub(super) fn proof(
    account: &Account,
    target: IpNet,
    epochs: &[Epoch],
    context: Context<'_>,
) -> Option<Crossing> {
    let Context { ledger, now, .. } = context;
    let past = ledger.past(target).filter(|it| it.quiet_after.is_some())?;
    epochs.iter().rev().find_map(|&epoch| {
        let (span_end, plan) = (Time::start_of(epoch + 1).min(now), plan_in(epoch, context));
        let is_late = span_end.ms_since(past.ended_at) > Ending::PROMPT_MS && is_fresh(span_end, now);
        let second = is_late.then(|| account.second(target, epoch))?;
        let dropped = second.dropping().least;
        if !second.has_edge_before(past.generation) || dropped == Default::default() {
            return None;
        }
        let rule = ledger.history().find(|it| it.target() == target && !it.is_alert())?;
        // Other rules' counters hold traffic that is under other limits.
        let is_plain = rule.origin == Origin::Automatic
            && !rule.is_for_total()
            && filtered_rows(target, plan).next().is_none();
        let (terms, classes) = (terms(rule, &Default::default(), plan), rule.filter.classes);
        let limit = terms.ceilings.iter().find(|it| it.is_crossed && it.on.limit.load(dropped) > 1.0)?.on;
        let anew = |it: &Fingerprint| Fingerprint { generation: 0, ..it.clone() }.into();
        let proof = Crossing {
            limit,
            plan: plan.version,
            span_end,
            traffic: vec![((classes & limit.classes).iter().next()?, dropped)],
            matched: ClassSet::NONE,
            classes,
            fingerprint: rule.filter.fingerprint.as_deref().map(anew),
            stopped_by: None,
            arrived_at: span_end,
            detected_at: now,
            ..rule.evidence.clone()?
        };
        (is_plain && account.judge(target, epoch, &terms) == Verdict::Flood).then_some(proof)
    })
}
