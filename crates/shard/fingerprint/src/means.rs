//! A flow's mean length and its union of flags may be no packet's, and a match on them would then drop nothing.

use floodwall_model::{Blend, Headers, Portion, Protocol};
use itertools::Itertools;

use crate::is_heavy;

/// Flows are taken to have packets of one length if so many have the same whole mean, or if those have so many packets.
const AGREEING: (usize, u32) = (3, 32);
/// So are flows whose means differ, on this log-likelihood ratio. A whole mean of n packets adds ln n, and any other costs this.
const EVEN: f32 = 8.0;
const UNEVEN: f32 = 2.0;

/// A protocol, a length and flags.
type Key = (Option<Protocol>, Option<u16>, Option<u8>);

/// What becomes of a mean that nothing bears out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Doubtful {
    /// For traffic that must be stopped: no match may count on it.
    Unknown,
    /// For the usual traffic: it is still the best guess.
    Kept,
}

/// Gives each flow of several packets the length and the flags of a single packet like it, unless its own are borne out.
pub(crate) fn resolve<T>(items: &mut [T], portion: impl Fn(&mut T) -> &mut Portion, doubtful: Doubtful) {
    let all =
        items.iter_mut().map(&portion).map(|it| (it.shape.headers(), u32::from(it.samples))).collect_vec();
    if all.iter().all(|(it, _)| it.blend == Blend::Single) {
        return;
    }
    let singles = all.iter().map(|(it, _)| it).filter(|it| it.blend == Blend::Single && it.length.is_some());
    let (singles, key) = (singles.collect_vec(), |it: &Headers| (it.protocol, it.length, it.tcp_flags));
    let mut whole = all.iter().filter(|(it, _)| it.blend != Blend::Uneven).collect_vec();
    whole.sort_unstable_by_key(|(it, _)| key(it));
    let flows = all.iter().filter(|(it, _)| it.blend != Blend::Single).map(|(it, samples)| {
        (key(it), if it.blend == Blend::Even { (*samples.max(&2) as f32).ln() } else { -UNEVEN })
    });
    let flows = flows.sorted_unstable_by_key(|(key, _)| *key).collect_vec();
    let packets = items.iter_mut().map(|it| portion(it).amounts[0]).sum::<f32>();
    for (nth, (item, (own, samples))) in items.iter_mut().zip(&all).enumerate() {
        if own.blend == Blend::Single {
            continue;
        }
        let same = &whole[whole.partition_point(|(it, _)| key(it) < key(own))..];
        let same = &same[..same.partition_point(|(it, _)| key(it) == key(own))];
        let is_borne_out = same.len() >= AGREEING.0 || same.iter().map(|it| it.1).sum::<u32>() >= AGREEING.1;
        let may_borrow = doubtful == Doubtful::Kept || !is_heavy(portion(item), packets);
        let (length, [may_count_link, may_count_more], tcp_flags, blend) =
            match own.blend == Blend::Even && (is_borne_out || are_even_near(own, &flows)) {
                true => continue,
                false => match (like((own, *samples), &singles, nth).filter(|_| may_borrow), doubtful) {
                    (Some(like), _) => {
                        (like.length, [like.may_count_link, like.may_count_more], like.tcp_flags, Blend::Even)
                    }
                    (None, Doubtful::Kept) => continue,
                    (None, Doubtful::Unknown) => {
                        (None, [false; 2], own.tcp_flags.filter(|flags| flags.is_power_of_two()), own.blend)
                    }
                },
            };
        portion(item).shape =
            Headers { length, may_count_link, may_count_more, tcp_flags, blend, ..*own }.into();
    }
}

/// Whether flows of about a flow's mean have whole means too often for chance, so that each has packets of one length. `flows`
/// has the evidence of each for that, in order.
fn are_even_near(flow: &Headers, flows: &[(Key, f32)]) -> bool {
    let length = flow.length.unwrap_or(0);
    let [from, to] = [length - length / 4, length.saturating_add(length / 4)]
        .map(|length| flows.partition_point(|(key, _)| *key < (flow.protocol, Some(length), None)));
    flows[from..to].iter().map(|(_, evidence)| evidence).sum::<f32>() >= EVEN
}

/// One of the single packets that are most like a flow, if packets like those could have its mean.
fn like<'a>((flow, packets): (&Headers, u32), singles: &[&'a Headers], nth: usize) -> Option<&'a Headers> {
    let likeness = |it: &&&Headers| {
        let has_flags = flow.tcp_flags.zip(it.tcp_flags).is_none_or(|(union, own)| own & !union == 0);
        (it.protocol == flow.protocol && it.is_fragment() == flow.is_fragment() && has_flags)
            .then_some(it.dst_port == flow.dst_port || it.src_port == flow.src_port)
    };
    let best = singles.iter().map(|it| likeness(&it)).max()??;
    let alike = singles.iter().filter(|it| likeness(it) == Some(best)).collect_vec();
    let lengths = alike.iter().filter_map(|it| it.length).map(f32::from);
    let mean = lengths.clone().sum::<f32>() / alike.len() as f32;
    let variance = lengths.map(|length| (length - mean).powi(2)).sum::<f32>() / alike.len() as f32;
    // The mean of its packets is within three of its standard errors nearly always.
    ((f32::from(flow.length?) - mean).powi(2) <= 9.0 * variance / packets.clamp(2, 16) as f32)
        .then(|| *alike[nth % alike.len()])
}
