//! What becomes of a customer's total, given the two ends of what each of its rows adds to it.
//!
//! The saved period and the present differ only in how well they know those ends. Detection picks targets by their rise within
//! a second, which neither shows, so an outcome is sure only if it follows whichever targets are picked.

use floodwall_model::{Bounds, Epoch, Level, Limit, Row, Volume};

use super::{ALERT_ONLY, ANY_AMOUNT, Finding};

const MAY_BE_APART: &str = "its rows may have had their peaks in different seconds";
const MAY_BE_UNSAVED: &str = "it was over its total of that time, and the saved peaks do not show how far";
const MAY_ONLY_ALERT: &str = "it is over, and the targets that are picked may all be in alert-only rows";

/// One row's traffic, less what narrower targets take and what detection leaves out.
pub(super) struct Part<'a> {
    pub(super) row: &'a Row,
    pub(super) least: Volume,
    pub(super) most: Volume,
    /// Why the two differ.
    pub(super) doubt: Option<&'static str>,
    /// The total for which detection picked a target in the row.
    pub(super) picked_for: Option<Limit>,
}

pub(super) struct Total<'a> {
    pub(super) parts: Vec<Part<'a>>,
    /// The parts are of the same second, so their lower ends add up.
    pub(super) is_one_second: bool,
    /// All that detection counted towards the total would still count.
    pub(super) counts_no_less: bool,
    /// The peak to show.
    pub(super) peak: Bounds,
}

impl Total<'_> {
    pub(super) fn judge(&self, at: Epoch) -> Option<Finding> {
        let row = self.parts.first()?.row;
        let limit = row.limits.total()?;
        let is_over = |volume: Volume| limit.load(volume) > 1.0;
        let known: Volume = self.parts.iter().map(|it| it.most.zip(ANY_AMOUNT, u64::min)).sum();
        let (mut most, mut peak) = (known, self.peak);
        let mut doubt = self.parts.iter().find_map(|it| it.doubt).unwrap_or(MAY_BE_APART);
        let (mut is_sure, mut must_block) = (is_over(self.least(true)), is_over(self.least(false)));
        let mut has_same_picks = false;
        for (part, crossed) in self.parts.iter().filter_map(|it| Some((it, it.picked_for?))) {
            let mut ways = just_over(crossed);
            if ways.iter().any(|way| way.within(known)) {
                ways.retain(|way| way.within(known));
            } else {
                (most, peak.most, doubt) = (ANY_AMOUNT, None, MAY_BE_UNSAVED);
            }
            if let [only] = ways[..] {
                peak.least = peak.least.larger(only);
            }
            if self.counts_no_less && ways.into_iter().all(is_over) {
                is_sure = true;
                must_block |= !part.row.alert_only;
                has_same_picks |= crossed == limit;
            }
        }
        let has_traffic = |it: &&Part| it.most != Volume::ZERO || it.picked_for.is_some();
        let has_row = |alerts| self.parts.iter().filter(has_traffic).any(|it| it.row.alert_only == alerts);
        let blocks = must_block || !has_row(true);
        let only_alerts = !blocks && (has_same_picks || (most == known && !has_row(false)));
        let doubt = if is_sure { (!blocks && !only_alerts).then_some(MAY_ONLY_ALERT) } else { Some(doubt) };
        let alert = only_alerts.then_some(ALERT_ONLY);
        (is_sure || is_over(most)).then(|| Finding {
            peak_at_most: peak
                .most
                .filter(|it| it.packets < ANY_AMOUNT.packets)
                .map(|it| it.larger(peak.least)),
            doubt: doubt.map(String::from),
            ..Finding::once(row, Level::Customer, row.prefix, (peak.least, limit), alert, at)
        })
    }

    fn least(&self, with_alert_only: bool) -> Volume {
        let each = self.parts.iter().filter(|it| with_alert_only || !it.row.alert_only).map(|it| it.least);
        if self.is_one_second { each.sum() } else { each.fold(Volume::ZERO, Volume::larger) }
    }
}

/// The least traffic that crosses a limit, in each unit that it sets.
fn just_over(limit: Limit) -> Vec<Volume> {
    let packets = limit.pps.checked_add(1).map(|packets| Volume { packets, bytes: 0 });
    let bytes = limit.bps.checked_add(8).map(|bits| Volume { packets: 0, bytes: bits / 8 });
    packets.into_iter().chain(bytes).collect()
}
