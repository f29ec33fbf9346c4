//! The exact counts that a plan's traffic has in a period.
//!
//! A record near a boundary may land on either side, so each count is a range: from the records that must be
//! in the period to those that may be. Everyday traffic keeps clear of the boundaries, so only floods widen it.

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::HashMap;
use ipnet::IpNet;

use crate::customers::{around, parse_net};
use crate::plan::{Plan, Sample, Stream, TICKS, protocol_name, tick};
use crate::record::{By, Query};

/// Records, packets and bytes.
#[derive(Clone, Copy, Default, PartialEq, Debug)]
pub(crate) struct Bounds {
    pub least: [u64; 3],
    pub most: [u64; 3],
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub(crate) enum Key<'a> {
    Name(&'a str),
    Net(IpNet),
}

impl<'a> Key<'a> {
    pub(crate) fn parse(text: &'a str) -> Self {
        parse_net(text).map_or(Self::Name(text), Self::Net)
    }
}

#[derive(Default)]
pub(crate) struct Truth<'a> {
    pub total: Bounds,
    pub rows: HashMap<Key<'a>, Bounds>,
}

impl Bounds {
    fn add(&mut self, other: &Self) {
        for unit in 0..3 {
            self.least[unit] += other.least[unit];
            self.most[unit] += other.most[unit];
        }
    }
}

pub(crate) fn truth<'a>(plan: &'a Plan, seconds: Range<i64>, query: Query, targets: &[IpNet]) -> Truth<'a> {
    let mut truth = Truth::default();
    if query.by == By::Targets {
        truth.rows.extend(targets.iter().map(|&target| (Key::Net(target), Bounds::default())));
    }
    let lengths: BTreeSet<u8> = targets.iter().map(IpNet::prefix_len).collect();
    each_sample(plan, seconds, |sample, bounds| {
        let Some(row) = sample.row.map(|row| &plan.customers.rows[row as usize]) else { return };
        truth.total.add(&bounds);
        if query.protocol.is_some_and(|wanted| protocol_name(wanted) != protocol_name(sample.protocol)) {
            return;
        }
        let key = match query.by {
            By::Protocol => Key::Name(protocol_name(sample.protocol)),
            By::Customer => Key::Name(&row.customer),
            By::Prefix => Key::Net(row.prefix),
            By::Subnet => {
                Key::Net(around(sample.to, if sample.to.is_ipv4() { 24 } else { 48 }).expect("fits"))
            }
            By::Host => Key::Net(sample.to.into()),
            By::Targets => {
                for net in lengths.iter().filter_map(|&length| around(sample.to, length)) {
                    truth.rows.entry(Key::Net(net)).and_modify(|row| row.add(&bounds));
                }
                return;
            }
        };
        truth.rows.entry(key).or_default().add(&bounds);
    });
    truth
}

pub(crate) fn total(plan: &Plan, seconds: Range<i64>) -> Bounds {
    let mut total = Bounds::default();
    each_sample(plan, seconds, |sample, bounds| {
        if sample.row.is_some() {
            total.add(&bounds);
        }
    });
    total
}

fn each_sample(plan: &Plan, seconds: Range<i64>, mut add: impl FnMut(&Sample, Bounds)) {
    let (start, end) = (seconds.start * TICKS, seconds.end * TICKS);
    let must = start + plan.margin + 1..(end - plan.margin).max(start + plan.margin + 1);
    let may = start - plan.margin..end + plan.margin + 1;
    let is_near = |stream: &&Stream| {
        tick(stream.during.start) - stream.span <= may.end && may.start <= tick(stream.during.end)
    };
    for stream in plan.streams.iter().filter(is_near) {
        if stream.span == 0 {
            short_flows(stream, &must, &may, &mut add);
        } else {
            long_flows(stream, &must, &may, &mut add);
        }
    }
}

fn short_flows(stream: &Stream, must: &Range<i64>, may: &Range<i64>, add: &mut impl FnMut(&Sample, Bounds)) {
    let length = stream.table.len() as u64;
    let indexes = |ticks: &Range<i64>| stream.before(ticks.start)..stream.before(ticks.end);
    let (must, may) = (indexes(must), indexes(may));
    for entry in may.clone().take(stream.table.len()).map(|index| index % length) {
        let sample = &stream.table[entry as usize];
        let count = |indexes: &Range<u64>| {
            let before = |index: u64| (index + length - 1 - entry) / length;
            let records = before(indexes.end) - before(indexes.start);
            let packets = records * stream.packets();
            [records, packets, packets * u64::from(sample.size)]
        };
        add(sample, Bounds { least: count(&must), most: count(&may) });
    }
}

fn long_flows(stream: &Stream, must: &Range<i64>, may: &Range<i64>, add: &mut impl FnMut(&Sample, Bounds)) {
    // The flows that lie wholly inside count as short ones do, which spares a minute nearly all of its work.
    let inside = (must.start + stream.span).min(must.end)..must.end;
    short_flows(stream, &inside, &inside, add);
    for end in (may.start..may.end + stream.span).filter(|end| !inside.contains(end)) {
        for index in stream.before(end)..stream.before(end + 1) {
            let sample = &stream.table[index as usize % stream.table.len()];
            let share = |ticks: &Range<i64>, round: fn(f64) -> f64| {
                let inside = (end.min(ticks.end) - (end - stream.span).max(ticks.start)).max(0);
                let packets = round(stream.packets() as f64 * inside as f64 / stream.span as f64) as u64;
                [u64::from(ticks.contains(&end)), packets, packets * u64::from(sample.size)]
            };
            add(sample, Bounds { least: share(must, f64::floor), most: share(may, f64::ceil) });
        }
    }
}
