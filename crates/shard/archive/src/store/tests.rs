//! Series from the index, and from minutes whose index is old or damaged.

use floodwall_model::{Action, Class, Instant, Limits, LinkId, Row, Time};
use floodwall_sketch::{Cell, Line, Snapshot, Summary};
use floodwall_wire::query::{Backing, Precision, Standing, Subject};
use ipnet::IpNet;

use super::*;
use crate::keeper::Keeper;
use crate::minute::Draft;
use crate::sums::WindowCounts;
use crate::tests::plan;

type Rows = Vec<(String, IpNet, u64)>;

/// A minute in which each row had so many UDP packets.
fn value(start: Epoch, rows: &Rows) -> Bytes {
    let cell = |(customer, prefix, packets): &(String, IpNet, u64)| {
        let subnet = floodwall_model::subnet_of(prefix.addr()).max(*prefix);
        let mut cell = Cell::new(customer.as_str().into(), *prefix, subnet);
        let count = Count { records: packets / 1000, packets: *packets, bytes: packets * 731 };
        cell.lines.push(Line { host: None, class: Class::Udp, count });
        cell.floor = count.map(|amount| amount / 100);
        cell
    };
    value_of(start, Summary::new(1, rows.iter().map(cell).collect()))
}

fn value_of(start: Epoch, summary: Summary) -> Bytes {
    let (total, counts) = (summary.total(), Snapshot::default());
    let standing = Standing {
        precision_ms: None,
        backing: Backing::Confirmed,
        edition: 0,
        status: Status::Complete,
        missing: Vec::new(),
        revised: false,
        shards: 1,
        routing: Default::default(),
        total,
    };
    let seconds = vec![(standing, WindowCounts { epoch: start, version: 0, total, at_rest: true, counts })];
    Minute::outline(
        &Draft {
            start,
            made_at: Time(0),
            shards: 1,
            plans: Vec::new(),
            open: false,
            seconds,
            was_undone: false,
            absent: None,
            merged: Default::default(),
        },
        &summary,
    )
    .with_summary(&summary)
    .into_candidate()
    .value
}

/// Leaves a minute with no index that this version reads, as earlier ones saved it.
fn make_old(store: &Store, start: Epoch) {
    let pages = (start, &[][..])..=(start, index::LAST_KEY);
    let written = store.write(|transaction| {
        let mut heads = transaction.open_table(HEADS)?;
        let (head, routing): (Head, Routing) = unseal_extended(heads.get(start)?.unwrap().value())?;
        heads.insert(start, &*seal_extended(&head, &routing))?;
        transaction.open_table(HOURLY_PEAKS)?.insert(hour_of(start), &*seal(&Peaks::default().rows))?;
        Ok(transaction.open_table(PAGES)?.retain_in(pages, |_, _| false)?)
    });
    written.unwrap();
}

/// The UDP packets in the minute, and whether it was found suspect.
fn packets(store: &Store, subject: &Subject, start: Epoch) -> (u64, bool) {
    let mut is_suspect = false;
    let points = store.series(subject, &[start], &mut |_| is_suspect = true).unwrap();
    (points[0].by_protocol[1].packets, is_suspect)
}

#[test]
fn a_links_minute_is_exact_or_marked_and_unknown_if_it_was_not_counted() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Database::create(folder.path().join("minutes")).unwrap().into()).unwrap();
    let link = |router: u8, index| LinkId { router: [10, 0, 0, router].into(), index };
    let udp = |packets| {
        [
            Count::ZERO,
            Count { records: 1, packets, bytes: 1 },
            Count::ZERO,
            Count::ZERO,
            Count::ZERO,
            Count::ZERO,
        ]
    };
    let first = (1..200).map(|index| (link(1, index), udp(index.into())));
    let links =
        first.chain([(link(1, 300), Default::default()), (link(2, 0), udp(5)), (link(2, 1), udp(70))]);
    let summary = Summary::default().with_links(links.collect());
    for start in [0, 60] {
        store.save(start, &value_of(start, summary.clone()), &plan(1)).unwrap();
    }
    make_old(&store, 0);
    for (link, expected) in [
        (link(1, 130), (130, Precision::Exact)),
        (link(1, 300), (0, Precision::Exact)),
        (link(1, 301), (0, Precision::Unknown)),
        (link(2, 1), (75, Precision::UpperBound)),
    ] {
        let points = store.series(&Subject::Link(link), &[0, 60], &mut |_| ()).unwrap();
        assert_eq!(
            Vec::from_iter(points.iter().map(|it| (it.by_protocol[1].packets, it.precision))),
            [expected; 2]
        );
    }
}

fn many_rows() -> Rows {
    (0..200).map(|n| (format!("c{n}"), format!("10.0.{n}.0/24").parse().unwrap(), 1 + n)).collect()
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
        store.save(start, &value(start, &rows), &plan(1)).unwrap();
    }
    make_old(&store, 0);

    for (_, customers) in store.customers(&[0, 60], &mut |_| ()).unwrap() {
        let of = |name: &str| customers.iter().filter(|it| it.0 == name).map(|it| it.1.packets).sum::<u64>();
        assert_eq!((of("c1"), of("wide")), (2 + 1 + 151 * 151 + 11 + 13, 7));
        assert_eq!(
            customers.iter().map(|it| it.1.packets).sum::<u64>(),
            rows.iter().map(|it| it.2).sum::<u64>()
        );
    }

    let check = |subject: Subject, is_part: &dyn Fn(&str, IpNet) -> bool| {
        let parts = rows.iter().filter(|(customer, prefix, _)| is_part(customer, *prefix));
        let expected: u64 = parts.map(|(.., packets)| packets).sum();
        let found = [0, 60].map(|start| packets(&store, &subject, start).0);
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
fn a_part_of_a_subnet_says_how_much_of_its_count_may_be_its_neighbours() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Database::create(folder.path().join("minutes")).unwrap().into()).unwrap();
    let rows = [("10.0.0.0/24", 100), ("10.0.1.0/24", 1_000_000)];
    let rows = rows.map(|(prefix, packets)| ("acme".to_owned(), prefix.parse().unwrap(), packets));
    store.save(0, &value(0, &rows.into()), &plan(1)).unwrap();
    for (network, expected) in [
        ("10.0.0.0/24", Precision::Exact),
        ("10.0.0.0/26", Precision::UpperBound),
        ("10.0.1.0/26", Precision::Unknown),
    ] {
        let points = store.series(&Subject::Network(network.parse().unwrap()), &[0], &mut drop).unwrap();
        assert_eq!((points[0].status, points[0].precision), (Status::Complete, expected), "{network}");
    }
}

#[test]
fn no_flipped_bit_in_a_pages_key_changes_a_series() {
    let (folder, start, rows) = (tempfile::tempdir().unwrap(), 1_800_000_000, many_rows());
    let path = folder.path().join("minutes");
    let open = || Store::open(Database::create(&path).unwrap().into()).unwrap().0;
    open().save(start, &value(start, &rows), &plan(1)).unwrap();
    let (sound, mut suspects) = (std::fs::read(&path).unwrap(), 0);
    let places =
        (0..sound.len()).filter(|at| sound[*at..].starts_with(&[&start.to_le_bytes()[..], b"\0c"].concat()));
    for (at, bit) in
        places.flat_map(|at| [0, 7, 8, 9, 10].map(|offset| [1, 64].map(|bit| (at + offset, bit)))).flatten()
    {
        let mut file = sound.clone();
        file[at] ^= bit;
        std::fs::write(&path, file).unwrap();
        let store = open();
        for (customer, _, expected) in rows.iter().step_by(7) {
            let (found, is_suspect) = packets(&store, &Subject::Customer(customer.clone()), start);
            assert_eq!(found, *expected, "{customer} after a flip at {at}");
            suspects += usize::from(is_suspect);
        }
    }
    assert!(suspects > 0);
}

#[test]
fn a_minute_that_has_lost_its_index_is_read_whole_until_that_is_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Database::create(folder.path().join("minutes")).unwrap().into()).unwrap();
    store.save(0, &value(0, &many_rows()), &plan(1)).unwrap();
    make_old(&store, 0);
    assert_eq!(packets(&store, &Subject::Customer("c4".into()), 0), (5, true));
    assert!(matches!(store.verify_index(0), Err(Error::Damaged)));
    store.reindex(&[(0, store.read(0).unwrap().1)], &plan(1)).unwrap();
    assert_eq!(packets(&store, &Subject::Customer("c4".into()), 0), (5, false));
    store.verify_index(0).unwrap();
}

#[test]
fn the_index_answers_for_a_nested_row_and_not_for_a_part_of_a_wider_one() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(Database::create(folder.path().join("minutes")).unwrap().into()).unwrap();
    // The wide row's traffic is in its first subnet, and the nested rows fill several pages after it.
    let mut rows = many_rows().split_off(1);
    rows.push(("wide".into(), "10.0.0.0/16".parse().unwrap(), 7000));
    let row = |(customer, prefix, _): &(String, IpNet, u64)| Row {
        customer: customer.clone(),
        prefix: *prefix,
        limits: Limits::NONE,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Default::default(),
    };
    let plan = Plan { customers: rows.iter().map(row).collect::<Vec<_>>().into(), ..Plan::clone(&plan(1)) };
    store.save(0, &value(0, &rows), &plan).unwrap();
    let networks =
        [("10.0.190.0/24", 191), ("10.0.0.0/23", 7002), ("10.0.198.0/23", 399), ("10.0.250.0/24", 0)];
    let subject = |network: &str| Subject::Network(network.parse().unwrap());
    for (network, expected) in networks {
        assert_eq!(packets(&store, &subject(network), 0), (expected, false), "{network}");
    }
    store.write(|transaction| Ok(transaction.open_table(MINUTES)?.remove(0).map(drop)?)).unwrap();
    let is_indexed = networks.map(|(network, _)| store.series(&subject(network), &[0], &mut drop).is_ok());
    assert_eq!(is_indexed, [true, false, false, false]);
}

#[test]
fn an_earlier_releases_index_and_hours_are_made_again_unasked() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::open(Database::create(folder.path().join("minutes")).unwrap().into()).unwrap();
    let (store, starts) = (open().0, Vec::from_iter((0..40).map(|minute| minute * 60)));
    for &start in &starts {
        store.save(start, &value(start, &many_rows()), &plan(1)).unwrap();
        make_old(&store, start);
    }
    drop(store);
    let (store, contents) = open();
    assert!(starts.iter().all(|start| contents.unindexed.contains(start)));
    let mut keeper = Keeper::new("a".into(), 0, plan(1), Instant(0));
    keeper.date_start(Time::start_of(HOUR));
    keeper.handle_opened(store.clone(), contents, true);
    (0..3).for_each(|_| keeper.handle_tick(Instant(0), Time::start_of(HOUR)));
    starts.iter().for_each(|start| store.verify_index(*start).unwrap());
    assert!(store.hour(&starts).unwrap().is_some());
    assert_eq!(keeper.view(Time::start_of(HOUR)).damaged, 0);
}
