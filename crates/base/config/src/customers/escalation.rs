//! The columns that say from which size a customer's floods are diverted or blackholed.

use floodwall_model::{Escalation, Limit, Mitigation, Threshold};

use crate::limits::read_rate;
use crate::rate::{self, Unit};

/// What one row says in the three columns of a step.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StepCells {
    pub(super) accepted: Option<bool>,
    /// In each [`Unit`].
    size: [Option<u64>; 2],
}

impl StepCells {
    pub(super) fn read_size(&mut self, cell: &str, unit: Unit, decimal: char) -> Result<(), String> {
        self.size[unit as usize] = Some(read_rate(cell, unit, decimal)?);
        Ok(())
    }

    /// Fills the empty cells from the customer's defaults, unless those would contradict the others.
    pub(super) fn or(self, defaults: Self) -> Self {
        if self.accepted == Some(false) || defaults.accepted == Some(false) {
            return self;
        }
        let size = [0, 1].map(|unit| self.size[unit].or(defaults.size[unit]));
        Self { accepted: self.accepted.or(defaults.accepted), size }
    }

    fn threshold(self, step: Mitigation) -> Result<Threshold, String> {
        let [pps, bps] = self.size.map(|size| size.unwrap_or(rate::UNLIMITED));
        match (self.accepted, (self.size != [None; 2]).then_some(Limit { pps, bps })) {
            (Some(true), None) => Ok(Threshold::Always),
            (_, None | Some(Limit::NONE)) => Ok(Threshold::Never),
            (Some(false), _) => Err(format!("{step} is no, but {step}_pps or {step}_bps gives a size")),
            (_, Some(size)) => Ok(Threshold::Above(size)),
        }
    }
}

pub(super) fn read(divert: StepCells, blackhole: StepCells) -> Result<Escalation, String> {
    let (divert, blackhole) =
        (divert.threshold(Mitigation::Divert)?, blackhole.threshold(Mitigation::Blackhole)?);
    if divert != Threshold::Never && !divert.is_lower_than(blackhole) {
        return Err("every flood that is large enough to divert would be blackholed; \
                    give blackhole_pps or blackhole_bps a larger size"
            .into());
    }
    Ok(Escalation { divert, blackhole })
}

/// Each heading with a row's cell under it.
pub(super) fn cells(escalation: Escalation) -> impl Iterator<Item = (String, String)> {
    [Mitigation::Divert, Mitigation::Blackhole].into_iter().flat_map(move |step| {
        let threshold = escalation.threshold(step);
        let Limit { pps, bps } = threshold.size().unwrap_or(Limit::NONE);
        let cell = |size| if size == rate::UNLIMITED { String::new() } else { rate::format(size) };
        [
            (step.to_string(), if threshold == Threshold::Never { "no" } else { "yes" }.into()),
            (format!("{step}_pps"), cell(pps)),
            (format!("{step}_bps"), cell(bps)),
        ]
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LimitTable, SourceFile, parse_customers, write_customers};

    fn read_file(text: &str) -> Result<floodwall_model::Customers, String> {
        let source = SourceFile { path: "customers.csv".into(), text: text.into() };
        parse_customers(&source, &LimitTable::default()).map_err(|error| error.to_string())
    }

    fn read_row(cells: &str) -> Result<floodwall_model::Customers, String> {
        read_file(&format!(
            "customer,prefix,divert,divert_bps,blackhole,blackhole_pps\nacme,10.0.0.0/8,{cells}"
        ))
    }

    #[test]
    fn a_size_or_a_yes_opts_in_and_is_written_back() {
        use Threshold::{Above, Always, Never};
        let (bits, packets) =
            (Limit { bps: 5_000_000_000, ..Limit::NONE }, Limit { pps: 9_000, ..Limit::NONE });
        for (cells, divert, blackhole) in [
            (",,,", Never, Never),
            (",5G,yes,9k", Above(bits), Above(packets)),
            ("yes,,,9k", Always, Above(packets)),
            ("no,,yes,", Never, Always),
            (",,yes,unlimited", Never, Never),
        ] {
            let customers = read_row(cells).unwrap();
            assert_eq!(customers.rows()[0].escalation, Escalation { divert, blackhole }, "{cells}");
            assert_eq!(read_file(&write_customers(customers.rows())).unwrap(), customers);
        }
    }

    #[test]
    fn contradictory_cells_are_refused_with_the_cause() {
        for (cells, cause) in [
            (",,no,9k", "blackhole is no, but"),
            (",5G,yes,", "would be blackholed"),
            (",5,,", "is a k, M or G missing?"),
        ] {
            let error = read_row(cells).unwrap_err();
            assert!(error.contains(cause), "{cells}: {error}");
        }
    }
}
