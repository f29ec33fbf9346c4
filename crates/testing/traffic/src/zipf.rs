//! Zipf-distributed ranks in constant time, by interpolating a table of quantiles.

const QUANTILE_BITS: u32 = 12;
const FRACTION_BITS: u32 = 20;

/// Rank `r`, counted from zero, has weight `(r + 1)^-exponent`. An exponent of zero is flat.
pub(crate) struct Zipf {
    /// Where each quantile starts, as a rank with `FRACTION_BITS` of fraction, and then the end.
    starts: Vec<u64>,
    exponent: f64,
    total_weight: f64,
}

impl Zipf {
    pub(crate) fn new(ranks: usize, exponent: f64) -> Self {
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-exponent);
        let total_weight: f64 = (0..ranks).map(weight).sum();
        let quantiles = 1usize << QUANTILE_BITS;
        let step = total_weight / quantiles as f64;
        let (mut starts, mut below) = (Vec::with_capacity(quantiles + 1), 0.0);
        for rank in 0..ranks {
            let weight = weight(rank);
            while starts.len() < quantiles && starts.len() as f64 * step < below + weight {
                let fraction = (starts.len() as f64 * step - below) / weight;
                starts.push(((rank as f64 + fraction) * f64::from(1 << FRACTION_BITS)) as u64);
            }
            below += weight;
        }
        starts.resize(quantiles + 1, (ranks as u64) << FRACTION_BITS);
        Self { starts, exponent, total_weight }
    }

    /// The rank that 32 random bits select.
    #[inline]
    pub(crate) fn rank(&self, bits: u32) -> usize {
        const WITHIN_BITS: u32 = 32 - QUANTILE_BITS;
        let quantile = (bits >> WITHIN_BITS) as usize;
        let (start, end) = (self.starts[quantile], self.starts[quantile + 1]);
        let within = u64::from(bits & ((1 << WITHIN_BITS) - 1));
        let offset = ((u128::from(end - start) * u128::from(within)) >> WITHIN_BITS) as u64;
        ((start + offset) >> FRACTION_BITS) as usize
    }

    /// The share of all draws that these ranks would have among `ranks` in all, which must be more.
    pub(crate) fn share_among(&self, ranks: u32) -> f64 {
        const STEP: f64 = 1.001;
        let own = (self.starts[1 << QUANTILE_BITS] >> FRACTION_BITS) as f64;
        let steps = std::iter::successors(Some(own), |rank| Some(rank * STEP));
        let rest = steps.take_while(|rank| *rank < f64::from(ranks));
        let rest: f64 = rest.map(|rank| rank.powf(-self.exponent) * rank * (STEP - 1.0)).sum();
        self.total_weight / (self.total_weight + rest)
    }

    /// A rank's share of all draws.
    pub(crate) fn share(&self, rank: usize) -> f64 {
        (rank as f64 + 1.0).powf(-self.exponent) / self.total_weight
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_are_drawn_in_proportion_to_their_shares() {
        for exponent in [0.0, 0.8, 1.0, 1.3] {
            let zipf = Zipf::new(1000, exponent);
            let mut drawn = [0u32; 1000];
            (0..=u32::MAX).step_by(1 << 10).for_each(|bits| drawn[zipf.rank(bits)] += 1);
            for (rank, drawn) in drawn.into_iter().enumerate() {
                let ratio = f64::from(drawn) / f64::from(1 << 22) / zipf.share(rank);
                assert!((0.97..1.03).contains(&ratio), "exponent {exponent}, rank {rank}: {ratio}");
            }
        }
    }
}
