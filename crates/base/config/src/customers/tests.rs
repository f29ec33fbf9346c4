use floodwall_model::{Class, ClassLimit, Limit, Protocol};

use super::*;

const PLAIN: &str =
    "customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,300000,2.5G\nacme,2001:db8::/40,,\n";

fn read(bytes: impl AsRef<[u8]>) -> Result<Customers, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("customers.csv");
    std::fs::write(&path, bytes).unwrap();
    SourceFile::read(&path)
        .and_then(|source| parse_customers(&source, &LimitTable::default()))
        .map_err(|error| error.to_string().replace(path.to_str().unwrap(), "FILE"))
}

#[test]
fn empty_and_absent_limits_take_the_defaults() {
    let customers = read(PLAIN).unwrap();
    let defaults = LimitTable::default().limits();
    assert_eq!(customers.rows()[0].limits.host, Limit { pps: 300_000, bps: 2_500_000_000 });
    assert_eq!(customers.rows()[0].limits.subnet, defaults.subnet);
    assert_eq!(customers.rows()[1].limits, defaults);
}

#[test]
fn a_file_saved_by_a_spreadsheet_reads_the_same() {
    let saved = "\u{feff}Customers, January;;;;\r\n;;;;\r\nPrefix; Customer ;Host PPS;HOST-BPS;\r\n\
                 198.18.0.0/16;\"acme\";300.000;2,5 Gbps;\r\n;;;;\r\n\r\n2001:DB8::/40; acme\r\n";
    assert_eq!(read(saved), Ok(read(PLAIN).unwrap()));
    let utf16 = format!("\u{feff}{}", PLAIN.replace(',', "\t"));
    assert_eq!(read(utf16.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>()), read(PLAIN));
}

#[test]
fn optional_columns_set_class_limits_and_policy() {
    let text = "customer,prefix,udp_bps,syn_pps,action,alert_only,blackhole,Account manager\n\
                #1 Hosting,198.18.0.7,1G,50k,rate-limit 100M,TRUE,yes,call first\n# a comment, with a comma\n";
    let customers = read(text).unwrap();
    let [row] = &customers.rows().to_vec()[..] else { panic!("{customers:?}") };
    let udp =
        ClassLimit { classes: Protocol::Udp.classes(), limit: Limit { pps: UNLIMITED, bps: 1_000_000_000 } };
    let syn = ClassLimit { classes: Class::Syn.into(), limit: Limit { pps: 50_000, bps: UNLIMITED } };
    assert_eq!(row.limits.by_class, [udp, syn]);
    assert_eq!(
        (row.action, row.alert_only, row.escalation),
        (Action::RateLimit { bps: 100_000_000 }, true, floodwall_model::Escalation::BLACKHOLE)
    );
    assert_eq!((row.customer.as_str(), row.prefix.to_string().as_str()), ("#1 Hosting", "198.18.0.7/32"));
}

#[test]
fn every_bad_row_is_named_by_its_line_whatever_the_line_ends() {
    let text =
        "customer,prefix,host_pps\n\na,10.0.0.1/8\nb,10.1.0.0/16\n\nc,10.1.0.0/16\nd,10.2.0.0/16,1,000\n";
    for line_end in ["\n", "\r\n", "\r"] {
        let error = read(text.replace('\n', line_end)).unwrap_err();
        let lines: Vec<_> = error.lines().collect();
        assert_eq!(lines[0], "FILE: line 3: prefix: 10.0.0.1/8 has host bits set; did you mean 10.0.0.0/8?");
        assert_eq!(lines[1], "FILE: line 6: 10.1.0.0/16 is already on line 4");
        assert!(lines[2].starts_with("FILE: line 7: 4 cells are under 3 headings"), "{error}");
    }
}

#[test]
fn a_file_that_could_be_misread_is_refused() {
    for (bytes, cause) in [
        (&b"customer,prefix,host_ppps\na,10.0.0.0/8,5\n"[..], "line 1: unknown column \"host_ppps\""),
        (b"customer,prefix,blakhole\n", "line 1: unknown column \"blakhole\""),
        (b"customer,prefix,Max Mbps\n", "line 1: unknown column \"Max Mbps\""),
        (b"customer,prefix,host_pps,host_bps\na,10.0.0.0/8,1,500,\n", "line 2: 5 cells are under 4 headings"),
        (b"customer,prefix\na,10.0.0.0/8,5000\n", "line 2: \"5000\" is in column 3, which has no heading"),
        (b"customer,prefix,Prefix\n", "line 1: the column \"Prefix\" appears twice"),
        (b"a,10.0.0.0/8\n", "line 1: no header"),
        (b"customer,prefix\n", "no customers"),
        (b"customer,prefix\n\"a,10.0.0.0/8\nb,11.0.0.0/8\n", "line 2: customer: the name holds a line break"),
        (b"customer,prefix\na,10.0.0.0/8\nM\xfcller,11.0.0.0/8\n", "line 3: this is not UTF-8"),
    ] {
        let error = read(bytes).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_written_file_reads_back_the_same_and_holds_no_formula() {
    let text =
        "customer,prefix,syn_pps,action,blackhole\n\"=SUM(1,2)\",10.0.0.0/8,,rate-limit 1M,y\n'q',::1,1500\n";
    let customers = read(text).unwrap();
    let written = write_customers(customers.rows());
    assert!(written.contains("\n\"'=SUM(1,2)\","), "{written}");
    assert_eq!(read(written), Ok(customers));
}

#[test]
fn only_a_limit_that_the_row_or_the_configuration_states_may_block() {
    let source =
        SourceFile { path: "customers.csv".into(), text: "customer,prefix,host_pps\na,10.0.0.0/8,5k".into() };
    let chosen = |defaults: &str| {
        let customers = parse_customers(&source, &toml::from_str(defaults).unwrap()).unwrap();
        assert_eq!(read(write_customers(customers.rows())).as_ref(), Ok(&customers));
        ["10.0.0.1/32", "10.0.0.0/24"].map(|target| customers.rows()[0].chosen_limit(target.parse().unwrap()))
    };
    assert_eq!(chosen(""), [Limit { pps: 5000, ..Limit::NONE }, Limit::NONE]);
    assert_eq!(
        chosen("host_bps = '2G'\nsubnet_pps = '1M'"),
        [Limit { pps: 5000, bps: 2_000_000_000 }, Limit { pps: 1_000_000, ..Limit::NONE }]
    );
}

#[test]
fn a_row_too_wide_or_too_long_for_a_spreadsheet_is_refused_at_its_line() {
    assert!(read(format!("customer,prefix{}\na,10.0.0.0/8", ",".repeat(16_382))).is_ok());
    for (text, line) in [
        (format!("customer,prefix{}", ",".repeat(5_000_000)), 1),
        (format!("{PLAIN}a,10.0.0.0/8{}", ",".repeat(20_000)), 4),
        (format!("{PLAIN}a,10.0.0.0/8,{}", "\"\n\",".repeat(500_000)), 4),
        (format!("{PLAIN}\"a{}", "é,10.0.0.0/8\n".repeat(100_000)), 4),
    ] {
        let error = read(text).unwrap_err();
        assert!(error.starts_with(&format!("FILE: line {line}: the row has over")), "{error}");
    }
}

#[test]
fn a_row_that_is_commented_out_is_never_in_force() {
    for comment in ["# old", "## old", "#\told"] {
        assert_eq!(read(format!("{PLAIN}{comment},10.0.0.0/8,1,\n")), read(PLAIN));
    }
    for doubtful in ["#old", "#64500"] {
        let error = read(format!("{PLAIN}{doubtful},10.0.0.0/8,1,\n")).unwrap_err();
        assert!(error.starts_with("FILE: line 4:") && error.contains("a comment or a name"), "{error}");
    }
    let named = read("customer,prefix\n'#old,10.0.0.0/8\n'# older,11.0.0.0/8\n").unwrap();
    assert_eq!(named.rows().iter().map(|row| &row.customer).collect::<Vec<_>>(), ["#old", "# older"]);
    assert_eq!(read(write_customers(named.rows())), Ok(named));
    assert_eq!(read("ticket,customer,prefix\n#12,acme,10.0.0.0/8\n").unwrap().rows().len(), 1);
}

#[test]
fn a_line_that_could_be_a_customer_is_read_or_refused() {
    for (text, line) in [
        ("customer,prefix,Notes\na,10.0.0.0/8,\"rack 4\nb,11.0.0.0/8,\n", 3),
        ("customer,prefix,Notes\na,10.0.0.0/8,\"rack\nb,11.0.0.0/8,19\" rack\nc,12.0.0.0/8,\n", 3),
        ("customer,prefix,Notes,Site,Rack\na,10.0.0.0/8,\"rack\n\"b, inc\",11.0.0.0/8\n", 3),
        ("Notes,customer,prefix\n\"rack,a,10.0.0.0/8\n19\",b,11.0.0.0/8\n", 2),
        ("customer,prefix\na,10.0.0.0/8\n# old,\"gone\nb,11.0.0.0/8\n", 4),
        ("customer,prefix,\"Notes\na,10.0.0.0/8,19\"\nb,11.0.0.0/8\n", 2),
        ("January\na,10.0.0.0/8\ncustomer,prefix\nd,11.0.0.0/8\n", 2),
        ("10.0.0.1/8;a\r\nprefix;customer\r\n11.0.0.0/8;d\r\n", 1),
    ] {
        let error = read(text).expect_err(text);
        assert!(error.starts_with(&format!("FILE: line {line}: ")), "{text}: {error}");
    }
    for text in [
        "All of 10.0.0.0/8\n# old,12.0.0.0/8\ncustomer,prefix,Notes\na,10.0.0.0/8,\"call, then\n10.0.0.53\nis DNS\"\n",
        "Notes,customer,prefix\n\"call\nthen mail\",a,10.0.0.0/8\n",
    ] {
        assert_eq!(read(text).unwrap().rows().len(), 1);
    }
}

#[test]
fn a_row_that_starts_with_a_number_sign_is_not_dropped_for_a_comment() {
    for text in [
        "Ticket,customer,prefix\n# 4411,a,10.0.0.0/8\n4412,b,11.0.0.0/8\n",
        "Ticket,customer,prefix\n#,a,10.0.0.0/8\n4412,b,11.0.0.0/8\n",
        "customer,prefix\n#1 Hosting,10.0.0/8\nb,11.0.0.0/8\n",
    ] {
        assert!(read(text).expect_err(text).starts_with("FILE: line 2: "), "{text}");
    }
    let commented = "Ticket,customer,prefix\n# gone,a,#10.0.0.0/8\n# a remark\n'# 4412,b,11.0.0.0/8\n";
    assert_eq!(read(commented).unwrap().rows().len(), 1);
}

#[test]
fn a_limit_that_could_be_a_thousand_times_higher_is_refused() {
    for text in [
        "customer\tprefix\thost_bps\na\t10.0.0.0/8\t1.500 Mbps\n",
        "customer;prefix;host_bps\na;10.0.0.0/8;1,500 Mbps\n",
        "customer;prefix;action\na;10.0.0.0/8;rate-limit 1,500M\n",
        "customer,prefix,host_pps,Notes\na,10.0.0.0/8,200,000\n",
        "customer,prefix,host_pps,host_bps\na,10.0.0.0/8,1,5M\n",
    ] {
        let error = read(text).expect_err(text);
        assert!(error.contains("line 2") && error.contains("could be"), "{error}");
    }
    for text in ["500,5M,", "500 pps,,100", "500,1.125G,100"] {
        read(format!("customer,prefix,host_pps,host_bps,Notes\na,10.0.0.0/8,{text}\n")).unwrap();
    }
}

#[test]
fn a_number_whose_second_half_lands_in_the_notes_is_refused() {
    let try_row = |headings, cells| read(format!("customer,prefix,{headings}\na,10.0.0.0/8,{cells}\n"));
    for cells in ["1,5m", "1,5 mpps", "1500,000", "200, 000", "2,50,000"] {
        assert!(try_row("host_pps,Notes,More", cells).expect_err(cells).contains("could be"), "{cells}");
    }
    assert!(try_row("action,Notes", "rate-limit 1,5G").unwrap_err().contains("could be"));
    for cells in ["1500,100", "200000,100", "50,5 main street", "50,12,rack", "200k,000"] {
        try_row("host_pps,Notes,More", cells).unwrap();
    }
    try_row("host_pps,hold", "50,5m").unwrap();
    try_row("action,Notes", "rate-limit 100M,5G").unwrap();
}

/// Each could also be one number, but files that mean two cells look the same, and must keep working.
#[test]
fn a_hold_beside_a_short_number_is_a_cell_of_its_own() {
    for (headings, cells) in [("host_pps,hold", "250,500"), ("hold,Notes", "500,400")] {
        let customers = read(format!("customer,prefix,{headings}\na,10.0.0.0/8,{cells}\n")).unwrap();
        assert_eq!(customers.rows()[0].limits.hold_s(), Some(500));
    }
}

#[test]
fn a_faulty_row_is_not_lost_inside_a_quote_or_above_the_header() {
    let faulty = [
        "Bolt, Inc,198.19.0.0/16,",
        "b,11.0.0.0/8 12.0.0.0/8",
        "b,11.0.0.0/33",
        "b;11.0.0.0/8",
        "b,11.0.0.256",
    ];
    for row in faulty {
        for (text, line) in [
            (format!("customer,prefix,Notes\nacme,198.18.0.0/16,\"rack 4\n{row}\n"), 3),
            (format!("customer,prefix,Notes\nacme,198.18.0.0/16,\"rack 4\n{row}\nc,13.0.0.0/8,\"\n"), 3),
            (format!("{row}\ncustomer,prefix\nacme,198.18.0.0/16\n"), 1),
        ] {
            let error = read(&text).expect_err(&text);
            assert!(error.starts_with(&format!("FILE: line {line}: this could be a customer")), "{error}");
        }
    }
}

#[test]
fn a_quote_that_is_never_closed_hides_no_line() {
    let text = "customer,prefix,Notes\nacme,198.18.0.0/16,\"rack 4\nbolt,to be assigned\n";
    assert!(read(text).unwrap_err().starts_with("FILE: line 2: a quote is left open"));
}

#[test]
fn notes_of_several_lines_may_name_addresses() {
    let text = "Customers of 10.0.0.0/8, at 12:30:00\ncustomer,prefix,Was,Notes\n\
                acme,198.18.0.0/16,10.1.0.0/16,\"moved from 10.1.0.0/16, in May\n10.2.0.0/16\n\
                peers, in order, 10.0.0.1\nfiled, 1/2/2027\"\nbolt,198.19.0.0/16,,\"5\"\" rack\n\"";
    assert_eq!(read(text).unwrap().rows().len(), 2);
}

#[test]
fn a_row_whose_prefix_is_a_formulas_error_is_refused() {
    for error in ["#N/A", "#REF!", "#VALUE!", "#NAME?"] {
        let text = format!("prefix,customer,host_pps\n10.0.0.0/8,acme,1M\n{error},bolt,200k\n");
        assert!(read(&text).unwrap_err().to_string().contains("line 3"), "{error}");
        for (headings, note) in [("customer,prefix", ""), ("note,customer,prefix", "#REF!,")] {
            let text =
                format!("{headings}\n{}acme,10.0.0.0/8\n{note}{error},{error}\n", note.replace('#', ""));
            assert!(read(&text).unwrap_err().contains("line 3"), "{text}");
        }
    }
    read("customer,prefix\n#customer,#prefix\n#old,#11.0.0.0/8\n# gone,#REF!\nacme,10.0.0.0/8\n").unwrap();
    assert_eq!(
        read("prefix,customer\n#a remark\n#11.0.0.0/8,old\n10.0.0.0/8,acme\n").unwrap().rows().len(),
        1
    );
}

#[test]
fn a_hold_is_read_as_a_spreadsheet_writes_numbers() {
    let hold = |text: &str| read(text).ok().map(|it| it.rows()[0].limits.hold_s().unwrap());
    for (cell, seconds) in
        [("\"1,800\"", Some(1800)), ("90.0", Some(90)), ("90.5", None), ("1.800", None), ("2k", None)]
    {
        assert_eq!(hold(&format!("customer,prefix,hold\na,::1,{cell}\n")), seconds, "{cell}");
    }
    assert_eq!(hold("customer;prefix;hold\na;::1;1.800\n"), Some(1800));
}

#[test]
fn a_limit_that_a_comma_may_have_cut_in_two_is_refused() {
    for row in ["12,5k,", "2,5E+05,", "1M,2,00,000"] {
        let text = format!("customer,prefix,host_pps,host_bps,notes,more\nacme,10.0.0.0/8,{row}\n");
        assert!(read(&text).is_err(), "{row}");
    }
}

#[test]
fn a_star_row_fills_its_customers_empty_cells_ahead_of_the_configuration() {
    let head = "customer,prefix,host_pps,subnet_pps,outbound_bps,hold,action,blackhole,blackhole_bps\n";
    let with_limits = |rows: &str| {
        let source = SourceFile { path: "customers.csv".into(), text: format!("{head}{rows}") };
        parse_customers(&source, &toml::from_str("host_pps = '9k'\nhold = 90").unwrap()).unwrap()
    };
    let short = "a,10.0.0.0/8\na,*,5k,,1G,5m,rate-limit 1M,,9G\na,11.0.0.0/8,6k,7k,unlimited,60,drop,no\n\
                 b,12.0.0.0/8\nidle,*,1k\n";
    let long = "a,10.0.0.0/8,5k,,1G,300,rate-limit 1M,,9G\na,11.0.0.0/8,6k,7k,,1m\nb,12.0.0.0/8,9k,,,90s\n";
    assert_eq!(Ok(with_limits(short)), read(format!("{head}{long}")));
    assert_eq!(read(write_customers(with_limits(short).rows())), Ok(with_limits(short)));
    assert_eq!(with_limits(short).rows()[0].limits.hold_s(), Some(300));
}

#[test]
fn a_total_that_one_row_gives_is_that_of_all_the_customers_rows() {
    let text = "customer,prefix,customer_pps,customer_bps,Customer ID,Sold\n\
                a,10.0.0.0/8\na,11.0.0.0/8,2M\na,*,,9G\nb,12.0.0.0/8\n";
    let total = Some(Limit { pps: 2_000_000, bps: 9_000_000_000 });
    let totals = Vec::from_iter(read(text).unwrap().rows().iter().map(|row| row.limits.total()));
    assert_eq!(totals, [total, total, None]);
}

#[test]
fn faulty_defaults_totals_and_holds_are_refused_with_their_line() {
    for (text, cause) in [
        ("customer,prefix\na,*\na,10.0.0.0/8\na,*", "line 4: the * row of a is already on line 2"),
        ("customer,prefix,customer_pps\na,*,1M\na,10.0.0.0/8,2M", "line 3: customer_pps is for all of a's"),
        ("customer,prefix,host_pps\na,10.0.0.0/8\na,*,lots", "line 3: host_pps"),
        ("customer,prefix,host_pps\na,,1M\na,10.0.0.0/8", "line 2: the prefix is empty"),
        ("customer,prefix,hold\na,10.0.0.0/8,59", "line 2: hold: \"59\" is less than 60"),
        ("customer,prefix,hold\na,10.0.0.0/8,1.500", "line 2: hold: \"1.500\" is not a time"),
        ("customer,prefix,hold_s\n", "line 1: unknown column"),
        ("customer,prefix,unlisted_pps\n", "set it under [limits]"),
        ("a,*\ncustomer,prefix\na,10.0.0.0/8", "line 1: this could be a customer"),
        ("customer,prefix\n#a,*\na,10.0.0.0/8", "a comment or a name"),
        ("customer,prefix\na,*", "no customers"),
    ] {
        let error = read(text).expect_err(text);
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn each_customers_star_row_is_edited_apart() {
    let text = "customer,prefix,host_pps\na,*,1k\nb,*,2k\nc,*,3k\n".into();
    let set = || Some(Cells::from([("host_pps".into(), "9k".into())]));
    let edits =
        [("a", None), ("c", set()), ("d", set())].map(|(name, to)| (RowKey::Defaults(name.into()), to));
    let edited = edit_rows(&SourceFile { path: "customers.csv".into(), text }, edits.into());
    assert_eq!(edited.unwrap(), "customer,prefix,host_pps\nb,*,2k\nc,*,9k\nd,*,9k\n");
}

#[test]
fn a_comment_is_told_from_a_row_whatever_the_other_columns_hold() {
    let beside_an_address = "Ticket,customer,prefix,Peer\n# gone,a,#10.0.0.0/8,192.0.2.1\n1,b,11.0.0.0/8,\n";
    assert_eq!(read(beside_an_address).unwrap().rows().len(), 1);
    let shifted = read("Site,customer,prefix\n,# a,10.0.0.0/8\n,b,11.0.0.0/8\n").unwrap_err();
    assert!(shifted.contains("a comment or a name"), "{shifted}");
}

#[test]
fn a_row_that_would_miss_its_defaults_by_its_spelling_is_refused() {
    let file = "customer,prefix,host_pps\nAcme Ltd,*,5k\nAcme Ltd,10.0.0.0/8,\nAcme\u{a0}Ltd,11.0.0.0/8,\n";
    let error = read(file).unwrap_err();
    assert!(error.contains("line 4") && error.contains("spelling"), "{error}");
    assert_eq!(read(format!("{file}Acme\u{a0}Ltd,*,\n")).unwrap().rows().len(), 2);
}

#[test]
fn a_bare_address_beside_a_column_of_lengths_or_masks_is_refused() {
    for (heading, cell) in [("mask", "255.255.0.0"), ("Prefix Length", "16"), ("netmask", "/16")] {
        let error = read(format!("customer,prefix,{heading}\nbolt,198.19.0.0,{cell}\n")).unwrap_err();
        assert!(error.contains("line 2") && error.contains("has no length"), "{error}");
        assert!(
            read(format!("customer,prefix,{heading}\nbolt,198.19.0.0/16,{cell}\nbolt,*,{cell}\n")).is_ok()
        );
        assert!(read(format!("customer,prefix,#{heading}\nbolt,198.19.0.7,{cell}\n")).is_ok());
    }
}

#[test]
fn communities_are_inherited_written_back_and_refused_where_a_spreadsheet_took_them_for_a_time() {
    let read = |cell: &str| {
        let text = format!("customer,prefix,communities\na,*,1:2\na,10.0.0.0/24,\"{cell}\"\n");
        let parse =
            |text| parse_customers(&SourceFile { path: "c.csv".into(), text }, &LimitTable::default());
        let customers = parse(text).ok()?;
        assert_eq!(parse(write_customers(customers.rows())).unwrap().rows(), customers.rows());
        Some(customers.rows()[0].limits.communities().map(ToString::to_string).unwrap_or_default())
    };
    for (cell, all) in
        [("", "1:2"), ("None", ""), ("7:0:1, No-Export;64500:20 7:0:1", "64500:20 65535:65281 7:0:1")]
    {
        assert_eq!(read(cell).unwrap(), all);
    }
    for cell in ["64500:20:00", "2687.9625", "70000:1", "none 1:2", "1:1 1:2 1:3 1:4 1:5 1:6 1:7 1:8 1:9"] {
        assert_eq!(read(cell), None, "{cell}");
    }
}
