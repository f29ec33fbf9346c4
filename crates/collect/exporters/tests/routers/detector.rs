//! A model of the detector: a limit is crossed in some second, and the samples of some span beat chance.

use floodwall_model::chance::{Samples, spans_ms};
use floodwall_wire::alarm::SLICE_MS as SLICE;

use crate::rig::Rig;

const SLICES: usize = (1_000 / SLICE) as usize;
/// The slices reach this far before and after a run.
const ROOM: i64 = 5_000;

/// A sample's traffic passed from `start` to `end`, and the detector has it from `at`.
#[derive(Clone, Copy)]
pub(crate) struct Evidence {
    pub(crate) start: i64,
    pub(crate) end: i64,
    pub(crate) at: i64,
    pub(crate) packets: u64,
}

pub(crate) fn evidence(rig: &Rig) -> Vec<Evidence> {
    let counted = rig.counted.iter().filter(|flow| flow.is_for_victim && flow.is_evidence);
    counted
        .map(|flow| Evidence { start: flow.start, end: flow.end, at: flow.at, packets: flow.packets })
        .collect()
}

/// When a limit that is worth so many samples a second is first crossed.
pub(crate) fn crossed_at(evidence: Vec<Evidence>, worth: f64) -> Option<i64> {
    first_proof(evidence, worth, |_| true)
}

/// The same, with more samples than chance gives in a span that ends with the crossing.
pub(crate) fn blocked_at(evidence: Vec<Evidence>, worth: f64) -> Option<i64> {
    first_proof(evidence, worth, |slices| {
        let (mut older, mut sum, mut taken) = (slices.iter().rev(), 0.0, 0);
        spans_ms().any(|length| {
            sum += older.by_ref().take(((length - taken) / SLICE) as usize).sum::<f64>();
            taken = length;
            Samples::of_packets(sum, 1.0).beat_chance(worth, length as f64 / 1_000.0)
        })
    })
}

/// `is_proof` is given the slices up to the end of a second that is over the limit.
fn first_proof(mut evidence: Vec<Evidence>, worth: f64, is_proof: impl Fn(&[f64]) -> bool) -> Option<i64> {
    evidence.sort_by_key(|sample| sample.at);
    let mut slices = vec![0.0; ((evidence.last()?.at + 2 * ROOM) / SLICE) as usize];
    let mut ticks = evidence.chunk_by(|a, b| (a.at + 19) / 20 == (b.at + 19) / 20);
    let proof = ticks.find(|samples| {
        let (mut first, mut last) = (slices.len(), 0);
        for sample in *samples {
            let (start, end) = (sample.start + ROOM, sample.end + ROOM);
            for slice in start.max(0) / SLICE..=end.div_euclid(SLICE) {
                let inside = end.min(slice * SLICE + SLICE - 1) - start.max(slice * SLICE) + 1;
                slices[slice as usize] += sample.packets as f64 * inside as f64 / (end - start + 1) as f64;
                (first, last) = (first.min(slice as usize), last.max(slice as usize));
            }
        }
        (first.max(SLICES) + 1..=last + SLICES).any(|end| {
            slices[end - SLICES..end].iter().sum::<f64>() > worth + 1e-6 && is_proof(&slices[..end])
        })
    });
    proof.map(|samples| samples[samples.len() - 1].at)
}
