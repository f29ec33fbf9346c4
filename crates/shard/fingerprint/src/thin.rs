//! Makes a summary smaller, and keeps it a fair one.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use floodwall_model::{Class, Portion};

/// A class with less than this part of the packets might keep no sample.
const SLIVER: f32 = 0.04;

/// Leaves at most `most` items. Heavy ones stay as they are, and the others are drawn at even steps of their weight, each
/// then standing for its neighbours too. Summaries merge by being joined and thinned again.
///
/// Items are put in the order of their shapes first. So the order of their coming makes no difference, and each kind of
/// traffic keeps its share more closely than in a random draw.
pub fn thin<T>(items: &mut Vec<T>, most: usize, portion: impl Fn(&mut T) -> &mut Portion) {
    if items.len() <= most {
        return;
    }
    let mut portions: Vec<(Portion, usize)> = items.iter_mut().map(|item| *portion(item)).zip(0..).collect();
    portions.sort_unstable_by_key(|(it, _)| (it.class, it.shape, it.amounts.map(f32::to_bits)));
    // Packets and bytes have an equal say, since a limit may be in either.
    let totals =
        [0, 1].map(|unit| portions.iter().map(|(it, _)| f64::from(it.amounts[unit])).sum::<f64>().max(1e-9));
    let weight = |it: &Portion| f64::from(it.amounts[0]) / totals[0] + f64::from(it.amounts[1]) / totals[1];
    let weights: Vec<f64> = portions.iter().map(|(it, _)| weight(it)).collect();
    // From a fixed start, a rare kind would keep the same few ports of every second, and the others would seem unused.
    let start =
        BuildHasherDefault::<DefaultHasher>::new().hash_one(portions[portions.len() / 2].0.shape) as u8;
    let mut carried = (f64::from(start) + 0.5) / 256.0;
    let (step, mut scales) = (step(weights.clone(), most), vec![0.0; items.len()]);
    for ((_, place), weight) in portions.into_iter().zip(weights) {
        let chance = (weight / step).min(1.0);
        carried += chance;
        if carried >= 1.0 {
            (carried, scales[place]) = (carried - 1.0, chance.recip() as f32);
        }
    }
    let mut scales = scales.into_iter();
    items.retain_mut(|item| {
        let (scale, portion) = (scales.next().unwrap_or(0.0), portion(item));
        *portion = portion.drawn(scale);
        scale > 0.0
    });
    // Rounding can let in some that weigh next to nothing.
    items.truncate(most);
}

/// The same with a quarter of the room kept for the classes that have only a sliver of the packets. A limit may be on one of those.
pub fn thin_by_class<T>(items: &mut Vec<T>, most: usize, portion: impl Fn(&mut T) -> &mut Portion) {
    if items.len() <= most {
        return;
    }
    let mut packets = [0.0; Class::ALL.len()];
    items.iter_mut().map(&portion).for_each(|it| packets[it.class as usize] += it.amounts[0]);
    let sliver = SLIVER * packets.iter().sum::<f32>();
    let mut slivers = Vec::from_iter(items.extract_if(.., |it| packets[portion(it).class as usize] < sliver));
    thin(&mut slivers, most / 4, &portion);
    thin(items, most - slivers.len(), &portion);
    items.append(&mut slivers);
}

/// The weight at which the chances of being drawn add up to `most`.
fn step(mut weights: Vec<f64>, most: usize) -> f64 {
    weights.sort_unstable_by(|one, other| other.total_cmp(one));
    let (mut rest, mut room) = (weights.iter().sum::<f64>(), most as f64);
    for weight in weights {
        if weight * room <= rest {
            break;
        }
        (rest, room) = (rest - weight, room - 1.0);
    }
    (rest / room).max(f64::MIN_POSITIVE)
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Class, Headers};

    use super::*;

    #[test]
    fn every_kind_keeps_its_share_in_whatever_order_it_came() {
        let portion = |n: u16| Portion {
            shape: Headers { dst_port: Some(n % 10), src_port: Some(n), ..Headers::default() }.into(),
            class: Class::Udp,
            samples: 1,
            amounts: if n == 7 { [500.0, 5000.0] } else { [1.0, 10.0] },
        };
        let (mut forward, mut backward): (Vec<_>, Vec<_>) =
            ((0..1000).map(portion).collect(), (0..1000).rev().map(portion).collect());
        [&mut forward, &mut backward].into_iter().for_each(|all| thin(all, 101, |it| it));
        backward.reverse();
        assert_eq!((forward.len(), &forward), (101, &backward));
        for port in 0..10 {
            let own = forward.iter().filter(|it| it.shape.headers().dst_port == Some(port));
            let expected = if port == 7 { 599.0 } else { 100.0 };
            assert!((own.map(|it| it.amounts[0]).sum::<f32>() - expected).abs() <= 10.0, "{port}");
        }
    }
}
