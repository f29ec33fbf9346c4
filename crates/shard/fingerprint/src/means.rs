//! A flow's mean length and its union of flags may be no packet's, and a match on them would then drop nothing.

use floodwall_model::{Blend, Headers, Portion};
use itertools::Itertools;

/// Samples of a few unlike lengths give fewer different whole means than this, unless one mean in so many is not whole.
const MANY_MEANS: usize = 12;
const UNEVEN_ONE_IN: usize = 4;

/// For traffic that must be stopped: no match may count on a mean, unless a single packet has that length too, or the flows around
/// it plainly have one length each.
pub(crate) fn doubt<T>(items: &mut [T], portion: impl Fn(&mut T) -> &mut Portion) {
    let all = items.iter_mut().map(|it| portion(it).shape.headers()).collect_vec();
    let key = |it: &Headers| (it.protocol, it.length.unwrap_or(0));
    let [singles, mut even, uneven] = [Blend::Single, Blend::Even, Blend::Uneven]
        .map(|blend| all.iter().filter(|it| it.blend == blend).map(key).sorted_unstable().collect_vec());
    even.dedup();
    for (item, own) in items.iter_mut().zip(all).filter(|(_, it)| it.blend == Blend::Even) {
        let (protocol, mean) = key(&own);
        let [even, uneven] = [&even, &uneven].map(|keys| {
            let [from, to] = [mean / 2, mean.saturating_add(mean / 2)]
                .map(|length| keys.partition_point(|key| *key < (protocol, length)));
            to - from
        });
        if even < MANY_MEANS.max(UNEVEN_ONE_IN * uneven) && singles.binary_search(&(protocol, mean)).is_err()
        {
            portion(item).shape = own.without_mean().into();
        }
    }
}

/// For the usual traffic, of which a guess will do: gives each flow of several packets the length and the flags of a single packet
/// like it, if there is one.
pub(crate) fn guess(portions: &mut [Portion]) {
    let all = portions.iter().map(|it| it.shape.headers()).collect_vec();
    let singles = all.iter().filter(|it| it.blend == Blend::Single && it.length.is_some()).collect_vec();
    for (nth, (portion, own)) in portions.iter_mut().zip(&all).enumerate() {
        if own.blend != Blend::Single
            && let Some(like) = like((own, portion.samples.into()), &singles, nth)
        {
            portion.shape = Headers { length: like.length, tcp_flags: like.tcp_flags, ..*own }.into();
        }
    }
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
