use super::*;
use crate::{LimitTable, parse_customers};

const FILE: &str = "customer,prefix,host_pps,customer_pps,blackhole,Notes\n\
                    acme,*,300k,,,gold\n\
                    acme,10.0.0.0/16,,9M,,\"call,\nthen mail\"\n\
                    acme,10.0.0.53/32,2M,,,resolver\n\
                    # a comment\n\
                    bolt,10.1.0.0/23,50k,,yes,\n\
                    bolt,10.2.0.0/24\n";
const SAME: &str = "acme,10.0.0.0/16\nbolt,10.1.0.0/23\nbolt,10.2.0.0/24\n";

pub(super) fn source(text: &str) -> SourceFile {
    SourceFile { path: "file".into(), text: text.into() }
}

/// Every result can be read, and a second sync changes nothing.
pub(super) fn sync_with(file: &str, list: &str, keeps_others: bool) -> Synced {
    let once =
        |file: &str| sync_rows(&source(file), Owners::parse(&source(list)).unwrap(), keeps_others).unwrap();
    let synced = once(file);
    parse_customers(&source(&synced.text), &LimitTable::default()).unwrap();
    assert_eq!(once(&synced.text).text, synced.text, "{file}\n{list}");
    synced
}

fn sync(file: &str, rows: &str) -> Synced {
    sync_with(file, &format!("customer,prefix\n{rows}"), false)
}

#[test]
fn a_list_that_gives_no_address_another_owner_changes_no_byte() {
    assert_eq!(sync(FILE, &format!("{SAME}{SAME}acme,10.0.7.0/24\n")).text, FILE);
    assert_eq!(sync_with(FILE, "customer,prefix\nacme,10.0.0.0/16\n", true).text, FILE);
    assert_eq!(sync(FILE, &SAME.replace("0/23", "0/24\nbolt,10.1.1.0/25\nbolt,10.1.1.128/25")).text, FILE);
}

#[test]
fn a_row_that_is_split_around_another_customers_stays_unless_it_loses_an_address() {
    let file = "customer,prefix\nbolt,10.1.0.0/22\nacme,10.1.3.0/24\n";
    let list = "bolt,10.1.0.0/24\nbolt,10.1.1.0/24\nbolt,10.1.2.0/24\nacme,10.1.3.0/24\n";
    assert_eq!(sync(file, list).text, file);
    for changed in [list.replace("bolt,10.1.2", "acme,10.1.2"), list.replace("3.0/24", "3.0/25")] {
        assert!(!prefixes(&sync(file, &changed).text).concat().contains("/22"), "{changed}");
    }
}

#[test]
fn rows_that_leave_the_list_come_back_with_their_limits_and_notes() {
    let without = sync(FILE, "acme,10.9.0.0/24\nbolt,10.1.0.0/23\n").text;
    let rows = parse_customers(&source(&without), &LimitTable::default()).unwrap();
    let rows = Vec::from_iter(
        rows.rows().iter().map(|it| (it.prefix.to_string(), it.limits.total().map(|it| it.pps))),
    );
    assert_eq!(rows, [("10.1.0.0/23".into(), None), ("10.9.0.0/24".into(), Some(9_000_000))]);
    let back = FILE.replace(",9M,", ",,").replace("300k,", "300k,9M");
    assert_eq!(sync(&without, SAME).text, back + "# unlisted:(empty) acme,10.9.0.0/24,,,,\n");

    for file in [
        "Notes;Prefix;Customer\r\n;10.0.0.0/16;acme\r\nold;10.1.0.0/16;\"b;c\"\r\n",
        "prefix\tcustomer\thost_pps\n10.0.0.0/16\tacme\n10.1.0.0/16\tb;c\t5k\n",
    ] {
        let without = sync(file, "acme,10.0.0.0/16\n").text;
        assert_eq!(parse_customers(&source(&without), &LimitTable::default()).unwrap().rows().len(), 1);
        assert_eq!(sync(&without, "acme,10.0.0.0/16\nb;c,10.1.0.0/16\n").text, file);
    }
}

#[test]
fn a_prefix_that_is_split_or_merged_keeps_its_addresses_limits() {
    let split = sync(FILE, &SAME.replace("10.1.0.0/23", "10.1.0.0/24\nbolt,10.1.1.0/25")).text;
    assert!(split.ends_with("bolt,10.1.0.0/24,50k,,yes,\nbolt,10.1.1.0/25,50k,,yes,\n"), "{split}");
    assert_eq!(sync(FILE, &SAME.replace("/23", "/22")).text, format!("{FILE}bolt,10.1.0.0/22,,,,\n"));
}

#[test]
fn a_row_that_changes_hands_leaves_its_customers_total_and_opt_in_behind() {
    let swapped = sync(FILE, "bolt,10.0.0.0/16\nacme,10.1.0.0/23\nbolt,10.2.0.0/24\n");
    let expected = "customer,prefix,host_pps,customer_pps,blackhole,Notes\n\
                    acme,*,300k,9M,,gold\n\
                    # unlisted: acme,10.0.0.0/16,,customer_pps=9M,,\"Notes=call,\nthen mail\"\n\
                    bolt,10.0.0.0/16,,,,\"call,\nthen mail\"\n\
                    # unlisted: acme,10.0.0.53/32,host_pps=2M,,,Notes=resolver\n\
                    bolt,10.0.0.53/32,2M,,,resolver\n\
                    # a comment\n\
                    # unlisted: bolt,10.1.0.0/23,host_pps=50k,,blackhole=yes,\n\
                    acme,10.1.0.0/23,50k,,,\n\
                    bolt,10.2.0.0/24\n";
    assert_eq!((&*swapped.text, swapped.doubt), (expected, None));
}

#[test]
fn after_any_run_of_lists_each_address_has_the_last_ones_owner() {
    let prefixes = ["10.0.0.0/29", "10.0.0.0/30", "10.0.0.0/31", "10.0.0.0/32", "10.0.0.4/30"];
    let first = String::from_iter(prefixes.map(|it| format!("a,{it},5k\n")));
    for stride in (1..1024).step_by(14) {
        let mut file = format!("customer,prefix,host_pps\n{first}");
        for choice in (1..20).map(|step| step * stride % 1024) {
            let owner = |place: usize| [None, None, Some("a"), Some("b")][choice >> (2 * place) & 3];
            let listed = Vec::from_iter(
                (0..5).filter_map(|it| Some((prefixes[it].parse::<IpNet>().unwrap(), owner(it)?))),
            );
            let rows = String::from_iter(listed.iter().map(|(prefix, owner)| format!("{owner},{prefix}\n")));
            file = sync(&file, &format!("{rows}c,10.9.0.0/16\n")).text;
            let customers = parse_customers(&source(&file), &LimitTable::default()).unwrap();
            for address in (0..8).map(|last| std::net::IpAddr::from([10, 0, 0, last])) {
                let due =
                    listed.iter().rfind(|(prefix, _)| prefix.contains(&address)).map(|(_, owner)| *owner);
                assert_eq!(customers.owner(address).map(|it| &*customers.row(it).customer), due);
            }
        }
    }
}

#[test]
fn a_list_that_may_be_cut_short_or_empty_or_renamed_by_mistake_is_doubted() {
    assert_eq!(sync(FILE, &format!("{SAME}cora,10.3.0.0/24")).doubt, None);
    assert_eq!(sync(FILE, "acme,10.0.0.0/16\n").doubt, None);
    assert!(sync(FILE, "acme,10.0.0.0/16\nbolt,10.1.0.0").doubt.unwrap().contains("cut short"));
    assert!(sync(FILE, &SAME.replace("acme", "Acme Ltd")).doubt.unwrap().contains("a new name"));
    let empty = r#"{ "acme": [{ "prefix": "10.0.0.0\/16", "exact": true }] } { "bolt": [] }"#;
    assert!(sync_with(FILE, empty, true).doubt.unwrap().contains("is empty"));
}

#[test]
fn netbox_exports_are_read_as_they_are_saved() {
    let export = "Prefix,Status,Children,VRF,Utilization,Tenant,Tenant Group,Site,VLAN,Role,Description\r\n\
                  10.0.0.0/8,Container,3,Global,1,,,,,,\r\n\
                  \"•\n   \n10.0.0.0/16\",Active,0,Global,0,acme,Transit,,,,\"two\r\nlines, 19\"\" rack\"\r\n\
                  10.1.0.0/23,Active,0,Global,0,bolt,,,,,\r\n\
                  10.2.0.0/24,Reserved,0,Global,0,bolt,,,,,\r\n";
    for text in
        [export.into(), format!("\u{feff}{export}"), format!("Prefixes\n\n{}", export.replace(',', ";"))]
    {
        let synced = sync_with(FILE, &text, false);
        assert_eq!(
            (&*synced.text, synced.notes),
            (FILE, vec!["prefixes that have no tenant are left out (1)".into()])
        );
    }
}

#[test]
fn a_faulty_list_is_refused_with_its_cause() {
    for (text, cause) in [
        ("", "gives no prefix"),
        ("customer,prefix\n", "gives no prefix"),
        ("<html>Sign in</html>\n", "no header"),
        ("customer,prefix\n,10.0.0.0/8\n", "line 2: the customer is empty"),
        ("customer,prefix\na,10.0.0.0/8\nb,10.1.0\n", "line 3: \"10.1.0\" is not a prefix"),
        ("customer,prefix\na,10.0.0.0/8\nb,10.0.0.0/8\n", "line 3: 10.0.0.0/8 is given to both"),
        ("customer,prefix\na,10.0.0.0/8\nb,0.0.0.0/0\n", "line 3: 0.0.0.0/0 is a default route"),
        ("customer,prefix,note\na,10.0.0.0/8,\"x\nb,11.0.0.0/8,\n", "line 2: a quote is left open"),
        ("{ \"a\": [\n{ \"prefix\": \"10.0.0.0\\/8\" },\n", "not the whole output"),
        ("Customer #,Customer,Prefix\n7,a,10.0.0.0/8\n", "line 1: \"Customer #\" and \"Customer\""),
        ("prefix,customer\n10.0.0.0/8,Bolt, Inc.\n", "line 2: 3 cells are under 2 headings"),
        ("prefix,customer,\n10.0.0.0/8,Bolt, Inc.,\n", "line 2: 4 cells are under 3 headings"),
        ("Prefix,Notes,Tenant,Comments\n10.0.0.0/8,rack 4, row 2,a,\n", "line 2: 5 cells are under 4"),
        ("Prefix,Tenant,Customer\n10.0.0.0/8,a,1007\n", "line 1: \"Tenant\" and \"Customer\""),
        ("tenant,prefix,Prefix\na,10.0.0.0/8,::1\n", "line 1: \"prefix\" and \"Prefix\""),
        ("Tenant #,Tenant,prefix\n7,#N/A,10.0.0.0/8\n", "line 2: \"#N/A\" may be a formula's error"),
        ("customer,prefix\na,10.0.0.0/8\n#N/A,11.0.0.0/8\n", "line 3: \"#N/A\" may be a formula's error"),
        ("Prefix,Tenant\n10.0.0.0/8,a\n11.0.0.0/8;b\n", "line 3: \"11.0.0.0/8;b\""),
        ("{ \"NN\": [{ \"prefix\": \"10.0.0.0\\/8\" }] }", "with -l"),
    ] {
        let error = Owners::parse(&source(text)).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn an_empty_answer_for_one_family_or_one_of_two_sets_is_doubted() {
    let file =
        "customer,prefix\na,10.0.0.0/16\na,10.1.0.0/16\na,2001:db8::/32\nb,11.0.0.0/16\nb,11.1.0.0/16\n";
    let doubt = |name: &str, answers: &[&str]| {
        let entry =
            |it: &&str| if it.is_empty() { String::new() } else { format!(r#"{{"prefix": "{it}"}}"#) };
        sync_with(
            file,
            &String::from_iter(answers.iter().map(|it| format!(r#"{{"{name}": [{}]}}"#, entry(it)))),
            true,
        )
        .doubt
    };
    assert!(doubt("a", &["", "2001:db8::/32"]).unwrap().contains("10.0.0.0/16"));
    assert!(doubt("a", &["10.0.0.0/15", ""]).unwrap().contains("2001:db8::/32"));
    assert!(doubt("b", &["11.0.0.0/16", "", "", ""]).unwrap().contains("11.1.0.0/16"));
    assert_eq!(doubt("b", &["11.0.0.0/16", ""]), None);
    assert_eq!(doubt("a", &["10.0.0.0/16", "2001:db8::/32"]), None);
}

#[test]
fn another_spelling_of_a_name_is_refused() {
    let file = source("customer,prefix\nCafé d'Or 1-2,10.0.0.0/16\nbolt,10.1.0.0/16\nBolt,10.2.0.0/16\n");
    let try_rows = |rows: &str| {
        sync_rows(&file, Owners::parse(&source(&format!("customer,prefix\n{rows}"))).unwrap(), true)
    };
    for name in ["Café\u{a0}d'Or 1-2", "Cafe\u{301} d'Or 1-2", "CAFÉ  d’Or 1–2", "Ca\u{200b}fé d'Or 1-2"]
    {
        let error = try_rows(&format!("{name},10.3.0.0/16\n")).unwrap_err().to_string();
        assert!(error.contains("spelling") && error.contains(&format!("{name:?}")), "{error}");
    }
    assert!(try_rows("New One,10.3.0.0/16\nNew\u{a0}One,10.4.0.0/16\n").is_err());
    try_rows("Café d'Or 12,10.3.0.0/16\nbolt,10.1.0.0/16\nBolt,10.2.0.0/16\n").unwrap();
}

#[test]
fn another_spelling_of_a_customer_whose_settings_wait_in_a_comment_is_refused() {
    let away = source(&sync(FILE, "acme,10.0.0.0/16\n").text);
    let list = source("customer,prefix\nacme,10.0.0.0/16\nBOLT,10.1.0.0/23\n");
    let error = sync_rows(&away, Owners::parse(&list).unwrap(), false).unwrap_err().to_string();
    assert!(error.contains("\"BOLT\" may be another spelling of \"bolt\""), "{error}");
    assert!(sync(&away.text, SAME).text.contains("\nbolt,10.1.0.0/23,50k"));
}

#[test]
fn an_address_whose_length_has_a_column_of_its_own_is_not_taken_for_a_host() {
    for (heading, length) in [
        ("length", "16"),
        ("Prefix Length", "/16"),
        ("Netmask", "255.255.0.0"),
        ("PrefixLength", "16"),
        ("CIDR", "/16"),
        ("bits", "16"),
    ] {
        let read = |row: &str| Owners::parse(&source(&format!("customer,prefix,{heading}\n{row}\n")));
        let error = read(&format!("acme,10.0.0.0,{length}")).unwrap_err().to_string();
        assert!(error.contains("line 2") && error.contains(heading), "{error}");
        read(&format!("acme,10.0.0.0/16,{length}")).unwrap();
        read("acme,10.0.0.7,").unwrap();
        read("acme,10.0.0.7,12 months").unwrap();
    }
}

#[test]
fn no_line_of_a_list_is_passed_over_or_given_to_a_namesake() {
    for (text, cause) in [
        (
            "Ticket,customer,prefix\n1,a,10.0.0.0/8\n# 4711,b,11.0.0.0/8\n",
            "line 3: \"# 4711\" could be a comment",
        ),
        ("customer,prefix,note\na,10.0.0.0/8,\"\nb,11.0.0.0/8,\"\n", "line 2: a quote is left open"),
        ("note,customer,prefix\n\",a,10.0.0.0/8\n\",b,11.0.0.0/8\n", "line 2: a quote is left open"),
        (
            "Prefix,Tenant,Tenant Group\n10.0.0.0/8,a,East\n11.0.0.0/8,a,West\n",
            "line 3: two tenants are named",
        ),
        ("tenant,prefix,tenant_id\na,10.0.0.0/8,7\na,11.0.0.0/8,8\n", "line 3: two tenants are named"),
    ] {
        let error = Owners::parse(&source(text)).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
    let commented = "Ticket,customer,prefix\n1,a,10.0.0.0/8\n# a remark\n# gone,b,#11.0.0.0/8\n";
    assert_eq!(Owners::parse(&source(commented)).unwrap().by_prefix.len(), 1);
}

#[test]
fn an_unlisted_row_stays_a_comment_behind_a_new_first_column_and_still_returns() {
    let file = "customer,prefix,host_pps\na,10.0.0.0/16,5k\nb,10.0.1.0/24,9k\n";
    let shifted = |text: &str| String::from_iter(text.lines().map(|line| format!("Site,{line}\n")));
    let without = shifted(&sync(file, "a,10.0.0.0/16\n").text);
    assert_eq!(parse_customers(&source(&without), &LimitTable::default()).unwrap().rows().len(), 1);
    assert_eq!(sync(&without, "a,10.0.0.0/16\nb,10.0.1.0/24\n").text, shifted(file));
}

#[test]
fn only_a_setting_of_the_new_owners_overrides_the_limit_of_a_row_that_changes_hands() {
    for (cells, keeps_limit) in [(",,contract 17", true), (",9M,", true), ("50k,,", false)] {
        let file = format!(
            "customer,prefix,host_pps,customer_pps,Notes\nb,10.0.0.0/16,{cells}\na,10.0.0.53/32,2M,,dns\n"
        );
        let text = sync(&file, "b,10.0.0.0/16\nb,10.0.0.53/32\n").text;
        assert_eq!(text.contains("\nb,10.0.0.53/32,2M"), keeps_limit, "{text}");
        assert!(text.contains("# unlisted: a,10.0.0.53/32,host_pps=2M,,Notes=dns"), "{text}");
    }
}

#[test]
fn a_row_with_only_a_note_leaves_one_comment_for_each_former_owner_however_often_it_changes_hands() {
    let mut file = String::from("customer,prefix,Notes\na,10.0.0.0/16,circuit 4\n");
    for owner in ["b", "a", "b", "a"] {
        file = sync(&file, &format!("{owner},10.0.0.0/16\n")).text;
    }
    assert_eq!((file.matches("# unlisted").count(), file.matches("circuit 4").count()), (1, 2), "{file}");
}

/// As `customer set` does, or with no cells, `customer remove`.
pub(super) fn edit(file: &str, prefix: &str, cells: &[(&str, &str)]) -> String {
    let cells = Cells::from_iter(cells.iter().map(|(name, cell)| (name.to_string(), cell.to_string())));
    let edit = (RowKey::Prefix(prefix.parse().unwrap()), Some(cells).filter(|it| !it.is_empty()));
    edit_rows(&source(file), [edit].into()).unwrap()
}

fn prefixes(file: &str) -> Vec<String> {
    let customers = parse_customers(&source(file), &LimitTable::default()).unwrap();
    customers.rows().iter().map(|row| row.prefix.to_string()).collect()
}

#[test]
fn a_row_that_was_put_back_and_then_removed_does_not_return_but_one_that_was_not_put_back_does() {
    let file = "customer,prefix,host_pps\na,10.0.0.0/16,9k\na,10.0.0.53/32,1k\na,10.0.0.54/32,7M\nb,::1\n";
    let (short, whole) = ("b,::1\n", "b,::1\na,10.0.0.0/16\n");
    let back = sync(file, short).text + "a,10.0.0.0/16,9k\na,10.0.0.53/32,2M\n";
    let by_hand = sync(&back, whole).text.replace("a,10.0.0.53/32,2M\n", "");
    for removed in [edit(&back, "10.0.0.53/32", &[]), by_hand] {
        let text = sync(&removed, whole).text;
        assert_eq!(prefixes(&text), ["10.0.0.0/16", "10.0.0.54/32", "::1/128"], "{text}");
        assert!(text.contains("a,10.0.0.53/32,host_pps=1k"), "{text}");
    }
}

#[test]
fn rows_inside_a_part_or_a_wider_prefix_that_changes_hands_keep_their_limits() {
    let file = "customer,prefix,host_pps,blackhole\na,10.0.0.0/16,,\na,10.0.0.53/32,2M,yes\n";
    for list in ["b,10.0.0.0/17\na,10.0.128.0/17\n", "a,10.0.0.0/16\nb,10.0.0.0/24\n", "b,10.0.0.0/15\n"] {
        let text = sync(file, list).text;
        assert!(text.contains("\nb,10.0.0.53/32,2M,\n"), "{text}");
    }
}

#[test]
fn a_row_that_a_short_list_split_is_whole_again_but_for_the_operators_rows() {
    let list = |count| String::from_iter((0..count).map(|it| format!("a,10.0.{it}.0/24\n")));
    for limit in ["200k", ""] {
        let file = format!("customer,prefix,prefix_pps\na,10.0.0.0/22,{limit}\n");
        assert_eq!(sync(&sync(&file, &list(3)).text, &list(4)).text, file);
        let split = sync(&format!("{file}a,10.0.0.0/24,{limit}\n"), &list(3)).text;
        let text = sync(&edit(&split, "10.0.1.0/24", &[("prefix_pps", "5M")]), &list(4)).text;
        assert_eq!(prefixes(&text), ["10.0.0.0/22", "10.0.0.0/24", "10.0.1.0/24"], "{text}");
    }
}

#[test]
fn a_list_that_does_not_name_a_customer_brings_back_none_of_its_rows() {
    let lists = ["a,10.1.0.0/23\na,10.1.2.0/24\n", "b,10.2.0.0/24\nb,10.1.3.0/24\n", "b,10.2.0.0/24\n"];
    let file = "customer,prefix,host_pps\na,10.1.0.0/22,200k\nb,10.2.0.0/24,1M\n".to_string();
    let text = lists
        .iter()
        .fold(file, |file, rows| sync_with(&file, &format!("customer,prefix\n{rows}"), true).text);
    assert_eq!(prefixes(&text), ["10.1.0.0/23", "10.1.2.0/24", "10.2.0.0/24"], "{text}");
}

/// The four quarters of 10.0.0.0/22, each with its owner. A dash leaves one out.
fn quarters(owners: &str) -> String {
    let listed = owners.chars().enumerate().filter(|(_, owner)| *owner != '-');
    listed.fold("z,::1\n".into(), |list, (it, owner)| format!("{list}{owner},10.0.{it}.0/24\n"))
}

#[test]
fn an_empty_row_is_whole_again_whoever_had_its_pieces_meanwhile() {
    let file = "customer,prefix,prefix_pps\nz,::1\na,10.0.0.0/22,\n";
    let bad = ["----", "abbb", "bbbb", "bbcc", "aaa-", "b---"];
    for (one, another) in bad.iter().flat_map(|one| bad.map(|another| (one, another))) {
        let text =
            [*one, another, "aaaa"].iter().fold(file.to_string(), |file, it| sync(&file, &quarters(it)).text);
        assert_eq!(prefixes(&text), ["10.0.0.0/22", "::1/128"], "{one}, {another}\n{text}");
    }
}

#[test]
fn an_empty_row_returns_around_the_other_customers_row_that_it_had_but_around_no_newer_one() {
    let after = |file: &str, lists: [&str; 2]| {
        prefixes(&lists.iter().fold(file.to_string(), |file, it| sync(&file, &quarters(it)).text))
    };
    let file = "customer,prefix\nz,::1\na,10.0.0.0/22\n";
    assert_eq!(
        after(&format!("{file}b,10.0.3.0/24\n"), ["---b", "aaab"]),
        ["10.0.0.0/22", "10.0.3.0/24", "::1/128"]
    );
    assert!(!after(file, ["-bbb", "abbb"]).concat().contains("/22"));
}

#[test]
fn an_empty_row_that_had_another_inside_it_hides_no_later_setting() {
    let lost = sync("customer,prefix\nz,::1\na,10.0.0.0/22\nb,10.0.3.0/24\n", &quarters("----")).text;
    let wider = edit(&lost, "10.0.0.0/16", &[("customer", "a"), ("host_pps", "2M")]);
    for file in [lost, wider] {
        assert_eq!(prefixes(&sync(&file, "z,::1\na,10.0.0.0/16\n").text), ["10.0.0.0/16", "::1/128"]);
    }
}

#[test]
fn empty_rows_that_were_lost_split_no_wider_prefix_and_hide_no_later_setting() {
    let lost = sync(&format!("customer,prefix\n{}", quarters("aaaa")), &quarters("----")).text;
    let wider = sync(&lost, "z,::1\na,10.0.0.0/22\n").text;
    assert_eq!(prefixes(&wider), ["10.0.0.0/22", "::1/128"], "{wider}");
    let text = sync(&edit(&wider, "10.0.0.0/22", &[("host_pps", "2M")]), &quarters("aaaa")).text;
    assert_eq!(prefixes(&text), ["10.0.0.0/22", "::1/128"], "{text}");
}

#[test]
fn a_row_that_changes_hands_in_pieces_keeps_its_limits_and_a_part_that_is_cut_from_one_does_not() {
    let file = "customer,prefix,host_pps,blackhole\nz,::1\na,10.0.0.0/22,2M,yes\n";
    for keeps_others in [false, true] {
        let after =
            |owners| sync_with(file, &format!("customer,prefix\n{}", quarters(owners)), keeps_others).text;
        let (one, two, part) = (after("bbbb"), after("bbcc"), after("abbb"));
        assert!(one.ends_with("\nb,10.0.0.0/22,2M,\n"), "{one}");
        assert_eq!(two.matches(".0/24,2M,\n").count(), 4, "{two}");
        assert_eq!(
            part.lines().filter(|it| it.starts_with("b,") && it.ends_with("/24,,")).count(),
            3,
            "{part}"
        );
        for text in [one, two, part].map(|it| sync(&it, &quarters("aaaa")).text) {
            assert_eq!(prefixes(&text), ["10.0.0.0/22", "::1/128"], "{text}");
            assert!(text.contains("\na,10.0.0.0/22,2M,yes\n"), "{text}");
        }
    }
    let empty = sync(&file.replace("2M,yes", ","), &quarters("bbbb")).text;
    assert_eq!(prefixes(&empty).len(), 5, "{empty}");
}

/// 0.6.0 marked no piece, so this file is also that of an operator who wrote the four rows, whom a join would get blocked.
#[test]
fn unmarked_rows_that_fill_a_lost_one_stay_as_they_are() {
    let rows = quarters("aaaa").replace("/24", "/24,200k");
    let file = format!("customer,prefix,prefix_pps\n# unlisted: a,10.0.0.0/22,200k\n{rows}");
    assert!(sync(&file, &quarters("aaaa")).text.ends_with(&rows));
}

#[test]
fn a_comment_that_kept_the_cell_of_a_deleted_column_lends_no_limit_to_another() {
    let (header, others) = ("customer,prefix,host_bps\n", "acme,10.0.0.0/16,2G\n");
    for cells in ["100k,2G", "100k,"] {
        let file = format!("{header}{others}# unlisted: bolt,10.1.0.0/16,{cells}\n");
        for back in ["10.1.0.0/16", "10.1.7.0/24"] {
            let list = source(&format!("customer,prefix\nacme,10.0.0.0/16\nbolt,{back}\n"));
            let error = sync_rows(&source(&file), Owners::parse(&list).unwrap(), false).unwrap_err();
            assert!(
                error.to_string().contains("line 3: this comment has 4 cells under 3 headings"),
                "{error}"
            );
        }
        assert_eq!(sync(&file, "acme,10.0.0.0/16\nbolt,10.2.0.0/16\n").text, file + "bolt,10.2.0.0/16,\n");
    }
}

#[test]
fn a_row_with_more_cells_than_headings_leaves_and_returns() {
    let file = "customer,prefix,host_pps\nacme,10.0.0.0/16\nbolt,10.1.0.0/16,5k,,\n";
    let away = sync(file, "acme,10.0.0.0/16\n").text;
    assert_eq!(sync(&away, "acme,10.0.0.0/16\nbolt,10.1.0.0/16\n").text, file.replace(",,", ""));
}

#[test]
fn a_comment_that_lacks_the_cell_of_an_inserted_column_lends_no_limit_to_it() {
    let file = source(
        "customer,prefix,host_bps,host_pps\nacme,10.0.0.0/16,,5k\n# unlisted: bolt,10.1.0.0/16,100k\n",
    );
    let list = Owners::parse(&source("customer,prefix\nacme,10.0.0.0/16\nbolt,10.1.0.0/16\n")).unwrap();
    let synced = sync_rows(&file, list, false);
    assert!(synced.is_err() || synced.unwrap().text.contains("bolt,10.1.0.0/16,,100k"), "the limit moved");
}

#[test]
fn such_a_comment_does_not_return_inside_a_row_that_the_list_leaves_alone() {
    let file = "customer,prefix,host_bps\nbolt,10.1.0.0/16,2G\n# unlisted: bolt,10.1.7.0/24,100k,2G\n";
    let list = Owners::parse(&source("customer,prefix\nacme,10.0.0.0/16\n")).unwrap();
    let error = sync_rows(&source(file), list, true).unwrap_err().to_string();
    assert!(error.contains("this comment has 4 cells"), "{error}");
}

#[test]
fn a_short_line_with_an_unquoted_comma_is_refused() {
    let list = "Prefix,Notes,Tenant,Comments\n10.1.0.0/16,,bolt\n10.0.0.0/16,rack 4, row 2,acme\n";
    assert!(Owners::parse(&source(list)).is_err(), "the note is taken for the tenant");
}

#[test]
fn a_row_returns_under_its_own_headings_whatever_an_editor_did_to_the_columns() {
    let file = "customer,prefix,host_pps,host_bps,Circuit\nacme,10.0.0.0/16\nbolt,10.1.0.0/16,100k,2G,500\n";
    let (away, list) = (sync(file, "acme,10.0.0.0/16\n").text, "acme,10.0.0.0/16\nbolt,10.1.0.0/16\n");
    for (columns, row) in [
        ("Circuit,host_bps,host_pps", "500,2G,100k"),
        ("subnet_pps,host_pps,host_bps,Circuit", ",100k,2G,500"),
        ("Host PPS,host_bps,Circuit,hold", "100k,2G,500"),
    ] {
        let back = sync(&away.replacen("host_pps,host_bps,Circuit", columns, 1), list).text;
        assert!(back.ends_with(&format!("\nbolt,10.1.0.0/16,{row}\n")), "{back}");
    }
    let replaced = source(&away.replacen("host_pps,", "subnet_pps,", 1));
    let list = Owners::parse(&source(&format!("customer,prefix\n{list}"))).unwrap();
    let error = sync_rows(&replaced, list, false).unwrap_err().to_string();
    assert!(error.contains("line 3") && error.contains("\"host_pps=100k\""), "{error}");
}

#[test]
fn lines_may_end_early_where_no_stray_separator_could_hide() {
    for list in [
        "customer,prefix,Notes\nbolt,10.1.0.0/16\nacme,10.0.0.0/16,rack 4\n",
        "Prefix,Notes,Tenant\n10.1.0.0/16\n10.0.0.0/16,rack 4,acme\n",
        "Prefix,Tenant,Comments\n10.1.0.0/16,bolt\n10.0.0.0/16,acme\n",
    ] {
        assert!(Owners::parse(&source(list)).is_ok(), "{list}");
    }
}
