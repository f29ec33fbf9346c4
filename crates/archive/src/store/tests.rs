//! Series from the index, and from the buckets of version 0.3.0.

use floodwall_model::Class;
use floodwall_sketch::{Cell, Line, Snapshot, Summary};
use floodwall_wire::query::{Backing, Standing};

use super::*;
use crate::minute::Draft;
use crate::sums::WindowCounts;

type Rows = Vec<(String, IpNet, u64)>;

/// A minute in which each row had so many UDP packets.
fn value(start: Epoch, rows: &Rows) -> Bytes {
    let cell = |(customer, prefix, packets): &(String, IpNet, u64)| {
        let subnet = floodwall_model::subnet_of(prefix.addr()).max(*prefix);
        let mut cell = Cell::new(customer.as_str().into(), *prefix, subnet);
        let count = Count { records: packets / 1000, packets: *packets, bytes: packets * 731 };
        cell.lines.push(Line { host: None, class: Class::Udp, count });
        cell
    };
    let summary = Summary::new(1, rows.iter().map(cell).collect());
    let (total, counts) = (summary.total(), Snapshot::default());
    let standing = Standing {
        backing: Backing::Confirmed,
        status: Status::Complete,
        missing: Vec::new(),
        revised: false,
        shards: 1,
        routing: Default::default(),
        total,
    };
    let seconds = vec![(standing, WindowCounts { epoch: start, version: 0, total, at_rest: true, counts })];
    Minute::outline(&Draft { start, open: false, seconds, absent: None })
        .with_summary(&summary)
        .into_candidate()
        .value
}

/// Leaves a minute as version 0.3.0 would have saved it.
fn make_old(store: &Store, start: Epoch) {
    let mut buckets = BTreeMap::<u8, Bucket>::new();
    for (customer, prefix, counts) in store.read(start).unwrap().1.summary().unwrap().rows() {
        buckets.entry(bucket_of(customer)).or_default().push((customer.to_owned(), prefix, counts));
    }
    let written = store.write(|transaction| {
        transaction
            .open_table(PAGES)?
            .retain_in((start, &[][..])..=(start, index::LAST_KEY), |_, _| false)?;
        for (number, bucket) in &buckets {
            transaction.open_table(ROWS)?.insert((start, *number), &*seal(bucket))?;
        }
        Ok(())
    });
    written.unwrap();
}

#[test]
fn every_subject_adds_up_to_its_rows_across_pages_and_in_minutes_of_either_version() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Database::create(folder.path().join("minutes")).unwrap().into()).unwrap();
    let row = |customer: &str, prefix: &str, packets| (customer.to_owned(), prefix.parse().unwrap(), packets);
    let mut rows: Rows =
        (0..256).map(|n| row(&format!("c{}", n % 150), &format!("10.0.{n}.0/24"), 1 + n * n)).collect();
    rows.extend([
        row("wide", "9.0.0.0/8", 7),
        row("c1", "2001:db8::/32", 11),
        row("c1", "10.1.0.128/25", 13),
    ]);
    for start in [0, 60] {
        store.save(start, &value(start, &rows)).unwrap();
    }
    make_old(&store, 0);

    let check = |subject: Subject, is_part: &dyn Fn(&str, IpNet) -> bool| {
        let parts = rows.iter().filter(|(customer, prefix, _)| is_part(customer, *prefix));
        let expected: u64 = parts.map(|(.., packets)| packets).sum();
        let points = store.series(&subject, 0..120).unwrap();
        let found: Vec<_> = points.iter().map(|point| point.by_protocol[1].packets).collect();
        assert_eq!(found, [expected; 2], "{subject:?}");
    };
    let absent = [
        row("c", "10.0.0.0/23", 0),
        row("zz", "::/0", 0),
        row("", "10.0.0.0/8", 0),
        row("c2", "9.1.0.0/16", 0),
    ];
    for (name, network, _) in rows.iter().chain(&absent) {
        check(Subject::Customer(name.clone()), &|customer, _| customer == name);
        check(Subject::Network(*network), &|_, prefix| network.contains(&prefix));
        let subject = Subject::Row { customer: name.clone(), prefix: *network };
        check(subject, &|customer, prefix| customer == name && prefix == *network);
    }
}

#[test]
fn a_minute_that_has_lost_its_index_is_damaged_and_not_empty() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Database::create(folder.path().join("minutes")).unwrap().into()).unwrap();
    store.save(0, &value(0, &vec![("acme".into(), "10.0.0.0/24".parse().unwrap(), 5)])).unwrap();
    store.write(|transaction| Ok(transaction.open_table(PAGES)?.retain(|_, _| false)?)).unwrap();
    assert!(matches!(store.series(&Subject::Customer("acme".into()), 0..60), Err(Error::Damaged)));
    assert!(matches!(store.verify(0), Err(Error::Damaged)));
}
