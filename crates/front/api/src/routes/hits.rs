//! How much of a target's traffic some matches would hit, estimated from samples of its export.

use floodwall_attacks::LEAST_RISE;
use floodwall_model::{Headers, Selector, Volume};
use floodwall_wire::query::{ShapeRate, Shapes};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema;

const UNITS: [fn(Volume) -> f64; 2] = [|it| it.packets as f64, |it| it.bytes as f64];

/// Each share is from 0 to 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hits {
    /// A second of what the routers export now, which may lack what the edges drop. Null if it is not known.
    #[schema(value_type = Option<schema::Volume>)]
    pub traffic: Option<Volume>,
    /// The share of its packets. Null if there are none.
    pub now: Option<f64>,
    /// The share of what it has beyond the usual traffic, in packets or in bytes, whichever has risen more. Null if the
    /// export shows no flood.
    pub flood: Option<f64>,
    /// The share of the usual traffic's packets. Null if that is not known.
    pub usual: Option<f64>,
    /// In 19 reviews of 20, each share is within this of the truth. Null if there is no share.
    pub margin: Option<f64>,
    /// Why a figure is missing, or is not for all of the target.
    pub doubt: Option<String>,
}

impl Hits {
    pub(super) fn of(selectors: &[Selector], Shapes { now, usual }: &Shapes) -> Self {
        let measure = |rates: &[ShapeRate]| -> [Volume; 2] {
            let is_hit =
                |it: &&ShapeRate| selectors.iter().any(|selector| it.shape.headers().seem_hit_by(selector));
            [rates.iter().filter(is_hit).map(|it| it.volume).sum(), rates.iter().map(|it| it.volume).sum()]
        };
        let lacks_fields = now
            .iter()
            .chain(usual.iter().flatten())
            .any(|it| selectors.iter().any(|selector| is_open(it.shape.headers(), selector)));
        let errors = [error(now), usual.as_deref().map_or([0.0; 2], error)];
        let (now, usual) = (measure(now), usual.as_deref().map(measure));
        let share = |[hit, all]: [Volume; 2]| hit.packets as f64 / all.packets.max(1) as f64;
        let flood = usual.and_then(|usual| share_of_rise(now, usual, errors));
        let margins = [Some(now), usual].into_iter().zip(errors).filter_map(|(it, [error, _])| {
            Some(error / it.map(|[_, all]| all.packets).filter(|all| *all > 0)? as f64)
        });
        Self {
            margin: margins
                .chain(flood.map(|[_, margin]| margin))
                .reduce(f64::max)
                .map(|it| if lacks_fields { 1.0 } else { it.min(1.0) }),
            traffic: Some(now[1]),
            now: (now[1].packets > 0).then(|| share(now)),
            flood: flood.map(|[share, _]| share),
            usual: usual.map(share),
            doubt: (lacks_fields.then_some(
                "some routers do not export all the fields of these matches, so they may hit more",
            ))
            .or(usual.is_none().then_some("its traffic from before is not known"))
            .map(String::from),
        }
    }
}

/// Whether a selector misses some packets only by fields that their record lacks. A fragment has none of them.
fn is_open(it: Headers, selector: &Selector) -> bool {
    let known = Selector {
        src: it.src.and(selector.src),
        src_port: it.src_port.and(selector.src_port),
        dst_port: it.dst_port.and(selector.dst_port),
        length: it.length.and(selector.length),
        tcp_flags: it.tcp_flags.and(selector.tcp_flags),
        ..*selector
    };
    !it.is_fragment() && !it.seem_hit_by(selector) && it.seem_hit_by(&known)
}

/// Twice the most by which sampling typically moves a part of some traffic, in each of the `UNITS`.
fn error(samples: &[ShapeRate]) -> [f64; 2] {
    UNITS.map(|unit| samples.iter().map(|it| unit(it.volume).powi(2)).sum::<f64>().sqrt())
}

/// The share and its margin. `now` and `usual` are each what is hit, and all.
fn share_of_rise(now: [Volume; 2], usual: [Volume; 2], errors: [[f64; 2]; 2]) -> Option<[f64; 2]> {
    let rise = |(_, unit): &(usize, fn(Volume) -> f64)| unit(now[1]) / unit(usual[1]).max(1.0);
    let risen = UNITS.into_iter().enumerate().max_by(|a, b| rise(a).total_cmp(&rise(b)));
    let (place, unit) = risen.filter(|it| rise(it) >= LEAST_RISE)?;
    let (hit, error) = (unit(now[0].less(usual[0])), errors[0][place].hypot(errors[1][place]));
    Some([hit, error].map(|it| (it / unit(now[1].less(usual[1]))).min(1.0)))
}

#[cfg(test)]
mod tests {
    use floodwall_model::Protocol;

    use super::*;

    fn udp(rates: &[(u16, u64)]) -> Vec<ShapeRate> {
        let rate = |&(length, packets): &(u16, u64)| ShapeRate {
            shape: Headers { protocol: Some(Protocol::Udp), length: Some(length), ..Headers::default() }
                .into(),
            exporter: None,
            volume: Volume { packets, bytes: packets * u64::from(length) },
        };
        rates.iter().map(rate).collect()
    }

    #[test]
    fn the_margin_is_that_of_the_samples_and_grows_with_the_usual_traffic_in_them() {
        let margin = |usual: Option<&[_]>| {
            let shapes = Shapes { now: udp(&[(100, 50); 100]), usual: usual.map(udp) };
            (100.0 * Hits::of(&["udp".parse().unwrap()], &shapes).margin.unwrap()).round()
        };
        assert_eq!([margin(None), margin(Some(&[(100, 25); 100]))], [10.0, 22.0]);
    }

    #[test]
    fn a_match_on_a_field_that_is_not_exported_is_in_doubt() {
        let shapes = Shapes { now: udp(&[(100, 50); 100]), usual: Some(udp(&[(100, 50); 100])) };
        let is_doubted = |text: &str| Hits::of(&[text.parse().unwrap()], &shapes).doubt.is_some();
        assert_eq!(
            ["udp src-port 53", "udp src-port 53 length 900", "udp"].map(is_doubted),
            [true, false, false]
        );
    }

    #[test]
    fn the_flood_is_what_has_risen_and_what_is_not_known_has_no_share() {
        let shares = |text: &str, now, usual: Option<_>| {
            let hits = Hits::of(&[text.parse().unwrap()], &Shapes { now: udp(now), usual: usual.map(udp) });
            [hits.now, hits.flood, hits.usual]
        };
        let (usual, flooded) = (&[(100, 900), (1000, 100)][..], &[(100, 900), (1000, 100), (1400, 250)][..]);
        assert_eq!(shares("udp length 1000-1500", flooded, Some(usual)), [Some(0.28), Some(1.0), Some(0.1)]);
        assert_eq!(shares("udp length 100", flooded, Some(usual)), [Some(0.72), Some(0.0), Some(0.9)]);
        assert_eq!(shares("udp", usual, Some(usual)), [Some(1.0), None, Some(1.0)]);
        assert_eq!(shares("udp", flooded, None), [Some(1.0), None, None]);
        assert_eq!(shares("udp", &[], Some(&[])), [None, None, Some(0.0)]);
    }
}
