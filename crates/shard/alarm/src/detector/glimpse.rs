//! Picks the specimens from which a controller says where a flood comes from.

use floodwall_model::{Portion, Time};
use floodwall_wire::dual::Source;
use ipnet::IpNet;

use super::proof::seconds;
use super::series::Slice;
use super::shapes::PRESENT;
use super::summary::View;
use super::{CollectorId, Detector};
use crate::SECOND;

/// A flood's onset is followed for so long after its proof. Collectors go on sending specimens for longer than that.
const FOLLOWED: Slice = 3 * SECOND / 2;
/// The newest traffic is left out for so long, or the routers that export late would have too small a share.
const SETTLING: Slice = 3 * SECOND / 5;

impl Detector {
    /// A second of a target's traffic, less what narrower rules match, with where each portion was exported.
    ///
    /// With the end of the span that proved its flood, this uses the specimens that are here already, and so works behind an
    /// edge that has since hidden the flood. Without, it asks the collectors as [`Self::shapes`] does.
    pub fn glimpse(
        &mut self,
        target: IpNet,
        proved: Option<Time>,
    ) -> Option<Vec<(Portion, CollectorId, Source)>> {
        if proved.is_none() {
            self.shapes(target)?;
        }
        let described = self.described.get(&target).filter(|it| it.summary.is_known())?;
        let present = self.slice(if proved.is_some() { self.now } else { described.described_at });
        let aside = self.tree.ruled_or_spared(target);
        let is_aside = aside.within(target);
        let view =
            described.summary.view(present, |it| !is_aside(it.host.into(), it.tag) && !self.is_copy(it));
        Some(match proved {
            Some(at) => onset(&view, self.slice(at).min(present), present),
            None => view.arriving(PRESENT).map(|(it, rate)| (rate, it.collector, it.source)).collect(),
        })
    }

    /// Whether a collector has sent its specimens of a target.
    pub fn is_described_by(&self, target: IpNet, collector: CollectorId) -> bool {
        self.described.get(&target).is_some_and(|it| it.summary.is_known_from(collector))
    }
}

/// The shares are those of the whole onset, which has the most samples. The flood may fill only a part of that, so the size
/// is that of its busiest second.
fn onset(view: &View<'_>, proved: Slice, present: Slice) -> Vec<(Portion, CollectorId, Source)> {
    let (timed, end) = (view.timed(), (present - SETTLING).clamp(proved, proved + FOLLOWED));
    let rates = |span: [Slice; 2]| {
        let ago = span.map(|slice| seconds(present + 1 - slice) as f32);
        timed.iter().map(move |it| it.rate_in(ago))
    };
    let packets = |span| rates(span).flatten().map(|it| it.amounts[0]).sum::<f32>();
    let ends = (proved..=end).rev().step_by(SECOND as usize / 4);
    let (busiest, whole) =
        (ends.map(|end| packets([end - SECOND, end])).fold(0.0, f32::max), [proved - SECOND, end]);
    let scale = busiest / packets(whole).max(f32::MIN_POSITIVE);
    let each = rates(whole).zip(view.origins());
    each.filter_map(|(rate, (collector, source))| Some((rate?.times(scale), collector, source))).collect()
}
