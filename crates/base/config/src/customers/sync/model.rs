//! Seeded runs of lists that move, split, drop and return prefixes, against what each address is owed.

use std::net::IpAddr;

use floodwall_model::{Customers, Threshold};
use ipnet::IpNet;
use rand::prelude::*;

use super::tests::{edit, source, sync_with};
use crate::{LimitTable, parse_customers};

const NAMES: [&str; 3] = ["Acme Ltd", "bolt", "cora"];
/// Widest first.
const PREFIXES: [&str; 8] = ["0/28", "0/29", "8/29", "0/30", "4/30", "0/31", "0/32", "5/32"];

fn some_owners(rng: &mut StdRng) -> Vec<(IpNet, &'static str)> {
    let mut owner = || NAMES.choose(rng).copied().filter(|_| rng.random_bool(0.4));
    PREFIXES.iter().filter_map(|end| Some((format!("10.0.0.{end}").parse().unwrap(), owner()?))).collect()
}

/// As an editor or a spreadsheet might save a table, whose first column may be one of notes.
fn saved(rng: &mut StdRng, rows: &[String]) -> String {
    let (delimiter, end) = ([",", ";", "\t"].choose(rng).unwrap(), ["\n", "\r\n"].choose(rng).unwrap());
    let (quote, skipped) = (["", "\""].choose(rng).unwrap(), rng.random_range(0..2));
    let cells =
        |row: &String| Vec::from_iter(row.split(',').skip(skipped).map(|it| [quote, it, quote].concat()));
    let mark = ["", "\u{feff}"].choose(rng).unwrap().to_string();
    rows.iter().fold(mark, |text, row| text + &cells(row).join(delimiter) + end)
}

fn first_file(rng: &mut StdRng) -> String {
    let mut rows =
        vec!["Circuit,customer,prefix,host_pps,blackhole,Peer".into(), ",dune,10.9.0.0/16,,,".into()];
    for (place, (prefix, name)) in some_owners(rng).into_iter().enumerate() {
        let (circuit, opt_in) = (["", "C-1"].choose(rng).unwrap(), ["", "yes"].choose(rng).unwrap());
        rows.push(match rng.random_bool(0.8) {
            true => format!("{circuit},{name},{prefix},{}k,{opt_in},192.0.2.1", place + 1),
            false => format!(",{name},{prefix},,,"),
        });
    }
    saved(rng, &rows)
}

fn read(file: &str) -> Customers {
    parse_customers(&source(file), &LimitTable::default()).unwrap()
}

#[test]
fn whoever_has_an_address_again_has_their_own_settings_there_and_nobody_elses_blackhole() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut file = first_file(rng);
        let first = read(&file);
        for _ in 0..8 {
            let (owners, keeps_others) = (some_owners(rng), rng.random_bool(0.3));
            let mut rows = vec!["Site,customer,prefix".into(), "x,dune,10.9.0.0/16".into()];
            rows.extend(owners.iter().map(|(prefix, name)| format!("x,{name},{prefix}")));
            let (list, before) = (saved(rng, &rows), read(&file));
            let story = format!("seed {seed}, keeping others: {keeps_others}\n{file}\n{list}");
            file = sync_with(&file, &list, keeps_others).text;
            let now = read(&file);
            // An unnamed customer keeps a row, unless it is only a part of a prefix of theirs that the list gives away.
            let kept =
                before.rows().iter().map(|row| (row.prefix, &*row.customer)).filter(|&(prefix, name)| {
                    let is_theirs = |net| before.row_around(net).is_some_and(|row| row.customer == name);
                    let mut theirs = std::iter::successors(Some(prefix), IpNet::supernet)
                        .take_while(|net| is_theirs(*net));
                    let is_taken = theirs.any(|net| owners.iter().any(|it| it.0 == net));
                    keeps_others && owners.iter().all(|it| it.1 != name) && !is_taken
                });
            let due = Vec::from_iter(kept.chain(owners.iter().copied()));
            for host in (0..16).map(|last| IpNet::from(IpAddr::from([10, 0, 0, last]))) {
                let owner = due.iter().filter(|it| it.0.contains(&host)).max_by_key(|it| it.0.prefix_len());
                let row = now.row_around(host);
                assert_eq!(row.map(|it| &*it.customer), owner.map(|it| it.1), "{host}, {story}");
                let Some(row) = row else { continue };
                let own =
                    first.rows().iter().rfind(|it| it.customer == row.customer && it.prefix.contains(&host));
                let opt_in = own.map_or(Threshold::Never, |it| it.escalation.blackhole);
                assert_eq!(row.escalation.blackhole, opt_in, "{host}, {story}\n{file}");
                if let Some(own) = own.filter(|it| it.limits.host.pps < 10_000) {
                    assert_eq!(row.limits.host, own.limits.host, "{host}, {story}\n{file}");
                }
            }
        }
    }
}

fn sync_to(file: &str, owners: &[(IpNet, String)]) -> String {
    let rows = String::from_iter(owners.iter().map(|(prefix, name)| format!("{name},{prefix}\n")));
    sync_with(file, &format!("customer,prefix\ndune,10.9.0.0/16\n{rows}"), false).text
}

/// A list that gives each address the owner that a file does, in pieces of any size.
fn in_pieces(rng: &mut StdRng, file: &Customers, prefix: IpNet) -> Vec<(IpNet, String)> {
    let owner = |net| file.row_around(net).map(|row| row.customer.clone());
    let first = owner(prefix.addr().into());
    let has_one_owner = prefix.subnets(32).unwrap().all(|host| owner(host) == first);
    match prefix.subnets(prefix.prefix_len() + 1) {
        Ok(halves) if !has_one_owner || rng.random_bool(0.5) => {
            halves.flat_map(|half| in_pieces(rng, file, half)).collect()
        }
        _ => Vec::from_iter(first.map(|name| (prefix, name))),
    }
}

/// A file, and a list in pieces that leaves it as it is.
fn settled(rng: &mut StdRng) -> (String, Vec<(IpNet, String)>) {
    let file = first_file(rng);
    let list = in_pieces(rng, &read(&file), "10.0.0.0/28".parse().unwrap());
    (sync_to(&file, &list), list)
}

#[test]
fn after_short_lists_a_whole_one_puts_each_address_back_in_its_row_with_limits() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (first, whole) = settled(rng);
        let mut file = first.clone();
        for _ in 0..3 {
            let mut short = in_pieces(rng, &read(&first), "10.0.0.0/28".parse().unwrap());
            short.retain(|_| rng.random_bool(0.7));
            file = sync_to(&file, &short);
        }
        file = sync_to(&file, &whole);
        let (before, now) = (read(&first), read(&file));
        for host in (0..16).map(|last| IpNet::from(IpAddr::from([10, 0, 0, last]))) {
            if let Some(row) = before.row_around(host).filter(|it| it.limits.host.pps < 10_000) {
                assert!(now.row_around(host) == Some(row), "seed {seed}, {host}\n{first}\n{file}");
            }
        }
    }
}

#[test]
fn a_row_keeps_its_limit_when_a_new_customer_gets_any_part_of_the_row_around_it() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let file = first_file(rng);
        let part: IpNet = format!("10.0.0.{}", PREFIXES.choose(rng).unwrap()).parse().unwrap();
        let before = read(&file);
        let Some(loser) = before.row_around(part) else { continue };
        let (moved, kept): (Vec<_>, Vec<_>) =
            before.rows().iter().partition(|it| it.customer == loser.customer && part.contains(&it.prefix));
        let listed = kept.iter().map(|it| (it.prefix, it.customer.clone()));
        let now = read(&sync_to(&file, &Vec::from_iter(listed.chain([(part, "heir".into())]))));
        let is_in_a_kept_row =
            |row| kept.iter().any(|it| part.contains(&it.prefix) && it.prefix.contains(row));
        for old in moved.iter().filter(|it| !is_in_a_kept_row(&it.prefix)) {
            let new = now.row_around(old.prefix).unwrap();
            assert_eq!((&*new.customer, new.limits.host), ("heir", old.limits.host), "seed {seed}\n{file}");
        }
    }
}

#[test]
fn no_sync_undoes_what_an_operator_did_to_a_row_that_the_list_does_not_name() {
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut file = first_file(rng);
        for _ in 0..4 {
            file = sync_to(&file, &Vec::from_iter(some_owners(rng).iter().map(|it| (it.0, it.1.into()))));
            let name = *NAMES.choose(rng).unwrap();
            let prefix = format!("10.0.0.{}", PREFIXES[1..].choose(rng).unwrap());
            let list = [("10.0.0.0/28".parse().unwrap(), name.into())];
            let limit = |file: &str| {
                read(file)
                    .rows()
                    .iter()
                    .find(|it| it.prefix.to_string() == prefix)
                    .map(|it| it.limits.host.pps)
            };
            file = edit(&file, &prefix, &[("customer", name), ("host_pps", "2M")]);
            if rng.random_bool(0.5) {
                file = sync_to(&file, &list);
                assert_eq!(limit(&file), Some(2_000_000), "seed {seed}\n{file}");
            }
            file = sync_to(&edit(&file, &prefix, &[]), &list);
            assert_eq!(limit(&file), None, "seed {seed}, {prefix}\n{file}");
        }
    }
}
