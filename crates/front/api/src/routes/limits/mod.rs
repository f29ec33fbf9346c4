//! Learning limits from saved traffic, and trying a proposed file against it.

mod learning;
pub mod preview;
mod sight;
pub mod suggest;
mod totals;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use floodwall_attacks::{Record, Search};
use floodwall_model::{BySubject, Customers, Epoch, Plan, RowId, Time, Volume, subnet_of};
use floodwall_rules::policy::outermost;
use floodwall_wire::query::{self, HeldPeaks};
use ipnet::IpNet;

use crate::offload::offload;
use crate::{Api, Error};

const DAY: i64 = 86_400;
const USUAL_PERIOD: i64 = 7 * DAY;
const LONGEST_PERIOD: i64 = 92 * DAY;
/// A period is cut into at most this many slices, so that the work does not grow with its length.
const MOST_SLICES: i64 = 170;
/// The lengths that a slice may have, in minutes. The replicas keep the peaks of whole hours ready.
const SLICE_MINUTES: [i64; 12] = [1, 2, 5, 10, 20, 30, 60, 120, 240, 360, 720, 1440];

/// The latest 100,000 attacks are read.
const ATTACKS_A_PAGE: usize = 500;
const MOST_PAGES: usize = 200;

/// A stretch of saved minutes, cut into slices.
#[derive(Clone, Debug)]
struct Period {
    epochs: Range<Epoch>,
    slice_seconds: i64,
}

/// A row's busiest second in one slice: for any one host, for any one subnet, and for the whole row.
type Peaks = [Volume; 3];

impl Period {
    fn new(api: &Api, from: Option<Epoch>, to: Option<Epoch>) -> Result<Self, Error> {
        let to = to.unwrap_or(Epoch::MAX).min(api.controller.now().epoch());
        let from = from.unwrap_or(to.saturating_sub(USUAL_PERIOD));
        if from < 0 || !(1..=LONGEST_PERIOD).contains(&to.saturating_sub(from)) {
            return Err(Error::Invalid(
                "`from` must be in the past, and before `to` by up to 92 days".into(),
            ));
        }
        let mut lengths = SLICE_MINUTES.into_iter().map(|minutes| minutes * 60);
        let slice_seconds = lengths.find(|length| (to - from) / length < MOST_SLICES).unwrap_or(DAY);
        Ok(Self { epochs: from - from % 60..to, slice_seconds })
    }

    fn slices(&self) -> impl Iterator<Item = Range<Epoch>> + use<> {
        let (Range { start, end }, length) = (self.epochs.clone(), self.slice_seconds);
        (start - start % length..end)
            .step_by(length as usize)
            .map(move |at| at.max(start)..end.min(at + length))
    }

    /// Shows `visit` the record of each attack that had not ended before the period, newest first.
    async fn attacks(
        &self,
        api: &Api,
        mut visit: impl FnMut(&Record) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let from = Some(Time::start_of(self.epochs.start));
        let mut search = Search { from, limit: ATTACKS_A_PAGE, ..Search::default() };
        for _ in 0..MOST_PAGES {
            let page = api.attacks.search(search.clone()).await?.value;
            page.iter().filter(|record| record.details.is_some()).try_for_each(&mut visit)?;
            search.before = page.get(ATTACKS_A_PAGE - 1).map(|last| last.head.key());
            if search.before.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Shows `reader` every slice that has saved traffic, oldest first.
    async fn read<R: Reader>(&self, api: &Api, mut reader: R) -> Result<(R, Saved), Error> {
        let (mut saved, tenure) = (Saved::default(), api.controller.registry(|it| it.tenure().clone()));
        for slice in self.slices() {
            let query::Peaks { rows: peaks, by_subject, held, .. } =
                api.traffic.all_peaks(slice.clone()).await?;
            if peaks.is_empty() {
                continue;
            }
            saved.slices.push(slice.start);
            let changed = tenure.changed_within(&slice);
            let visit = move || {
                reader.handle_total(peaks.iter().map(|peak| peak.prefix).sum());
                let mut hosts = BTreeMap::<RowId, BySubject>::new();
                for (row, peaks) in by_subject.rows.iter().filter(|_| !by_subject.is_lacking) {
                    reader
                        .customers()
                        .covering(*row)
                        .into_iter()
                        .for_each(|id| hosts.entry(id).or_default().raise(peaks));
                }
                let busy =
                    by_row(HeldPeaks::at_most(&peaks).0, reader.customers(), &changed, &mut saved.split_rows);
                reader.handle_busy_rows(&busy);
                reader.handle_held(by_row(held.0, reader.customers(), &changed, &mut saved.split_rows));
                for row in reader.rows_even_if_idle().into_iter().filter(|row| !busy.contains_key(row)) {
                    reader.handle_peaks(row, &slice, Peaks::default());
                }
                for (row, peaks) in busy {
                    saved.first_slices.entry(row).or_insert(slice.start);
                    reader.handle_peaks(row, &slice, peaks);
                    reader.handle_subjects(row, &slice, hosts.get(&row).ok_or(peaks[0]));
                }
                reader.end_slice(&slice);
                (reader, saved)
            };
            (reader, saved) = offload(visit).await;
        }
        Ok((reader, saved))
    }
}

/// What a period holds.
#[derive(Default)]
struct Saved {
    /// The starts of the slices that have traffic.
    slices: Vec<Epoch>,
    /// The rows of that time whose traffic may belong to any of several narrower ones now.
    split_rows: BTreeSet<IpNet>,
    /// The start of the first slice in which each of today's rows has traffic.
    first_slices: BTreeMap<RowId, Epoch>,
}

impl Saved {
    fn warnings(&self, customers: &Customers) -> impl Iterator<Item = String> + use<> {
        let first = |row: RowId| self.first_slices.get(&row).copied().unwrap_or(Epoch::MAX);
        let later = customers.rows().with_ids().filter_map(|(row, id)| {
            let around = customers.covering(row.prefix.supernet()?)?;
            (first(around) < first(id)).then_some(row.prefix)
        });
        let doubted = [
            (self.split_rows.clone(), "have been split, and the new rows lack their saved traffic"),
            (
                later.collect(),
                "have no traffic as early as the row around them; if they were carved out of it, their earlier traffic counts in that row",
            ),
        ];
        doubted.into_iter().filter_map(|(rows, what)| {
            Some(format!("{} row(s), such as {}, {what}", rows.len(), rows.first()?))
        })
    }
}

/// A slice's peaks by the rows that own those addresses now. A row that is gone counts in the wider one around it. Its
/// busiest second may have been that row's too, so the two are added. But if it has `changed` within the slice, that
/// row's own peak has had its traffic.
fn by_row(
    of_then: BTreeMap<IpNet, Peaks>,
    customers: &Customers,
    changed: &HashSet<IpNet>,
    split: &mut BTreeSet<IpNet>,
) -> BTreeMap<RowId, Peaks> {
    let mut of_now = BTreeMap::<RowId, Peaks>::new();
    for (row, [host, subnet, prefix]) in of_then {
        let mut inside = customers.inside(row).map(|inner| inner.prefix);
        if inside.next().is_some_and(|first| first != row) {
            split.insert(row);
        }
        let Some(id) = customers.covering(row) else { continue };
        let held = of_now.entry(id).or_default();
        let shares_subnet = row.prefix_len() > subnet_of(row.addr()).prefix_len();
        let adds = !changed.contains(&row);
        let join = |held: Volume, own, adds| if adds { held + own } else { held.larger(own) };
        *held =
            [held[0].larger(host), join(held[1], subnet, adds && shares_subnet), join(held[2], prefix, adds)];
    }
    of_now
}

/// The rows whose counts may hold traffic that detection leaves out: that of trusted sources, and that to never-block
/// addresses among the row's others. Peaks do not keep it apart.
fn rows_with_exempt_traffic(Plan { customers, policy, .. }: &Plan) -> BTreeSet<RowId> {
    let families = BTreeSet::from_iter(policy.trusted.iter().map(|source| source.addr().is_ipv4()));
    let rows = customers.rows().with_ids();
    let trusting = rows.filter(|(row, _)| families.contains(&row.prefix.addr().is_ipv4())).map(|(_, id)| id);
    let sparing = outermost(policy.never_block.iter().copied())
        .into_iter()
        .filter_map(|range| customers.covering(range).filter(|id| customers.row(*id).prefix != range));
    trusting.chain(sparing).collect()
}

/// Takes in the saved peaks of each row, once for a slice.
trait Reader: Send + 'static {
    fn customers(&self) -> &Customers;
    /// Begins a slice, in no second of which all rows together had more than this.
    fn handle_total(&mut self, _: Volume) {}
    /// Shows all of a slice's peaks, before it takes each row's.
    fn handle_busy_rows(&mut self, _: &BTreeMap<RowId, Peaks>) {}
    /// Follows those with the part of each that was held for over ten seconds of a minute.
    fn handle_held(&mut self, _: BTreeMap<RowId, Peaks>) {}
    fn handle_peaks(&mut self, row: RowId, slice: &Range<Epoch>, peaks: Peaks);
    /// The rows that it takes also where none of their traffic is saved.
    fn rows_even_if_idle(&self) -> Vec<RowId> {
        Vec::new()
    }
    /// Follows those with its busiest host in each set of classes, or in all together if no more was saved.
    fn handle_subjects(&mut self, _: RowId, _: &Range<Epoch>, _: Result<&BySubject, Volume>) {}
    fn end_slice(&mut self, slice: &Range<Epoch>);
}

#[cfg(test)]
mod tests {
    use floodwall_config::{LimitTable, SourceFile, parse_customers};

    use super::*;

    #[test]
    fn a_row_whose_traffic_begins_after_that_of_the_row_around_it_is_named() {
        let text =
            "customer,prefix\nacme,10.0.0.0/16\nbolt,10.0.1.0/24\ncove,10.0.2.0/24\ndune,10.1.0.0/24".into();
        let file = SourceFile { path: "customers.csv".into(), text };
        let customers = parse_customers(&file, &LimitTable::default()).unwrap();
        let saved = Saved { first_slices: [(0, 60), (1, 60), (2, 600), (3, 600)].into(), ..Saved::default() };
        let [warning] = &Vec::from_iter(saved.warnings(&customers))[..] else { panic!("not one warning") };
        assert!(warning.starts_with("1 row(s), such as 10.0.2.0/24, have no traffic as early"), "{warning}");
    }

    #[test]
    fn a_row_that_is_gone_counts_in_the_one_around_it_and_a_split_one_is_named() {
        let text = "customer,prefix\nacme,10.0.0.0/16\nbolt,10.1.0.0/24\nbolt,10.1.1.0/24".into();
        let file = SourceFile { path: "customers.csv".into(), text };
        let customers = parse_customers(&file, &LimitTable::default()).unwrap();
        let peak = |(row, packets): (&str, u64)| {
            let each = Volume { packets, bytes: 0 };
            query::Peak {
                customer: "acme".into(),
                row: row.parse().unwrap(),
                host: each,
                subnet: each,
                prefix: each,
            }
        };
        let saved = [
            ("10.0.0.0/16", 10),
            ("10.0.0.0/16", 7),
            ("10.0.5.0/24", 400),
            ("10.1.0.0/23", 5),
            ("10.2.0.0/24", 9),
        ];
        let mut split = BTreeSet::new();
        for (changed, of_row) in [("10.9.0.0/24", 410), ("10.0.5.0/24", 400)] {
            let changed = [changed.parse().unwrap()].into();
            let peaks = by_row(HeldPeaks::at_most(&saved.map(peak)).0, &customers, &changed, &mut split);
            let packets = Vec::from_iter(peaks.values().map(|levels| levels.map(|it| it.packets)));
            assert_eq!(packets, [[400, 400, of_row]]);
        }
        assert_eq!(Vec::from_iter(split), ["10.1.0.0/23".parse().unwrap()]);
    }
}
