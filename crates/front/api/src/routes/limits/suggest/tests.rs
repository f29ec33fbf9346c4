use floodwall_model::Policy;

use super::*;

const TERMS: Terms = Terms { headroom: 3.0, floor: USUAL_FLOOR, least_worth: USUAL_FLOOR, may_lower: false };

fn learner(rows: &str, policy: Policy) -> Learner {
    let text = format!("customer,prefix,host_pps\n{rows}");
    let file = floodwall_config::SourceFile { path: "customers.csv".into(), text };
    let customers = floodwall_config::parse_customers(&file, &Default::default()).unwrap();
    let plan =
        Arc::new(Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy });
    let (own, floods, flooded_inside, seen, loaded, held, hiding, unwatched, sight, histories, totals) =
        Default::default();
    Learner {
        plan,
        own,
        floods,
        flooded_inside,
        seen,
        loaded,
        held,
        hiding,
        unwatched,
        sight,
        histories,
        totals,
    }
}

#[test]
fn a_total_is_learned_from_all_its_rows_and_added_only_on_request() {
    let text = "customer,prefix,customer_pps\na,10.0.0.0/24,1M\na,10.0.1.0/24\nb,10.1.0.0/24\nb,10.1.1.0/24\nc,::1\n";
    let file = |text| floodwall_config::SourceFile { path: "customers.csv".into(), text };
    let read = |text| floodwall_config::parse_customers(&file(text), &Default::default()).unwrap();
    let period = Period { epochs: 0..240, slice_seconds: 60 };
    for (adds, added) in [(false, None), (true, Some(2_400_000))] {
        let mut learner = learner("a,::1", Policy::default());
        (Arc::make_mut(&mut learner.plan).customers, learner.totals.adds) = (read(text.into()), adds);
        learner.floods.insert(1, vec![(0..180, Flood::Rule)]);
        for slice in period.slices() {
            for row in 0..5 {
                let packets = if row == 0 && slice.start < 180 { 900_000 } else { 400_000 };
                learner.handle_peaks(row, &slice, [Volume { packets, bytes: 0 }; 3]);
            }
            learner.end_slice(&slice);
        }
        let (_, edits) = learner.conclude(&period, &[0, 60, 120, 180], TERMS, 9);
        let rows = read(edit_rows(&file(text.into()), edits).unwrap());
        let totals = Vec::from_iter(rows.rows().iter().map(|row| Some(row.limits.total()?.pps)));
        assert_eq!(totals, [Some(2_400_000), Some(2_400_000), added, added, None]);
    }
}

#[test]
fn traffic_that_may_count_towards_no_limit_raises_none_and_makes_none_block_it() {
    let period = Period { epochs: 0..60, slice_seconds: 60 };
    let is_written = |policy| {
        let mut learner = learner("a,10.0.0.0/24,200k\nb,10.0.1.0/24,\nc,2001:db8::/48,200k", policy);
        let plan = learner.plan.clone();
        for row in 0..3 {
            learner.handle_peaks(row, &period.epochs, [Volume { packets: 1_000_000, bytes: 0 }; 3]);
        }
        let (_, edits) = learner.conclude(&period, &[0], TERMS, 9);
        let cells = plan.customers.rows().iter().map(|row| edits[&row.prefix.into()].as_ref().unwrap());
        assert!(cells.clone().all(|cells| cells.contains_key("host_bps")));
        Vec::from_iter(cells.map(|cells| cells.contains_key("host_pps")))
    };
    let list = |network: &str| vec![network.parse().unwrap()];
    assert_eq!(is_written(Policy::default()), [true; 3]);
    assert_eq!(
        is_written(Policy { trusted: list("192.0.2.9/32").into(), ..Policy::default() }),
        [false, false, true]
    );
    assert_eq!(
        is_written(Policy { never_block: list("10.0.0.7/32").into(), ..Policy::default() }),
        [false, true, true]
    );
}

/// What is proposed for a host that has a steady 100 kpps, and pulses in three minutes of five.
fn proposed_beside_pulses(limit: &str, pulse: u64, may_lower: bool, own: &[&str]) -> Option<u64> {
    let period = Period { epochs: 0..300, slice_seconds: 60 };
    let mut learner = learner(&format!("acme,10.0.0.0/16,{limit}"), Policy::default());
    learner.own = own.iter().map(|it| it.parse().unwrap()).collect();
    for (slice, peak) in period.slices().zip([100_000, pulse, pulse, pulse, 100_000]) {
        learner.handle_held([(0, [Volume { packets: 100_000, bytes: 0 }; 3])].into());
        learner.handle_peaks(0, &slice, [Volume { packets: peak, bytes: 0 }; 3]);
    }
    let all = learner.conclude(&period, &[0, 60, 120, 180, 240], Terms { may_lower, ..TERMS }, 9).0;
    all.proposals.iter().find(|it| it.level == Level::Host).map(|it| it.proposed.pps)
}

#[test]
fn pulses_under_a_limit_change_no_proposal_unless_the_operator_calls_them_traffic() {
    for pulse in [100_000, 120_000, 190_000] {
        assert_eq!(proposed_beside_pulses("200k", pulse, false, &[]), Some(300_000));
    }
    assert_eq!(proposed_beside_pulses("200k", 190_000, false, &["10.0.0.0/8"]), Some(570_000));
}

#[test]
fn no_limit_is_lowered_under_pulses_that_recur() {
    let lowered = |pulse| proposed_beside_pulses("2M", pulse, true, &[]);
    assert_eq!([lowered(200_000), lowered(900_000).filter(|it| *it < 2_000_000)], [Some(300_000), None]);
}

#[test]
fn a_flood_at_a_time_that_the_record_of_attacks_lacks_is_not_learned() {
    let period = Period { epochs: 0..360, slice_seconds: 60 };
    let suggest = |unwatched: &[Epoch]| {
        let mut learner = learner("acme,10.0.0.0/16,200k", Policy::default());
        learner.unwatched.extend(unwatched);
        for slice in period.slices() {
            let packets = if slice.start < 180 { 1_000_000 } else { 10 };
            learner.handle_peaks(0, &slice, [Volume { packets, bytes: 0 }; 3]);
        }
        let saved = Vec::from_iter(period.slices().map(|slice| slice.start));
        learner.conclude(&period, &saved, TERMS, 9).0
    };
    assert!(!suggest(&[]).proposals.is_empty());
    let Suggestions { proposals, left_out, warnings, .. } = suggest(&[0, 60, 120]);
    assert_eq!((proposals.len(), left_out.len()), (0, 1));
    assert!(warnings[0].starts_with("3 slice(s) are left out"), "{warnings:?}");
}

#[test]
fn a_flood_is_left_out_of_the_row_around_its_victims_until_that_has_traffic_of_its_own() {
    let period = Period { epochs: 0..420, slice_seconds: 60 };
    for (carved_at, is_raised) in [(420, false), (180, false), (0, true)] {
        let mut learner = learner("a,10.0.0.0/16,200k\na,10.0.0.7/32,200k", Policy::default());
        learner.floods.insert(1, vec![(60..240, Flood::Rule)]);
        learner.flooded_inside = flooded_inside(&learner.plan.customers, &learner.floods);
        for slice in period.slices() {
            let packets = if (60..240).contains(&slice.start) { 600_000 } else { 10 };
            for row in 0..=RowId::from(slice.start >= carved_at) {
                learner.handle_peaks(row, &slice, [Volume { packets, bytes: 0 }; 3]);
            }
        }
        let saved = Vec::from_iter(period.slices().map(|slice| slice.start));
        let proposals = learner.conclude(&period, &saved, TERMS, 9).0.proposals;
        assert_eq!(proposals.iter().any(|it| it.proposed.pps == 1_800_000), is_raised, "{carved_at}");
    }
}

#[test]
fn a_flood_is_left_out_of_the_row_around_its_victims_if_it_shows_only_there() {
    let period = Period { epochs: 0..420, slice_seconds: 60 };
    for (victim, around, proposed) in [
        (0, 600_000, None),
        (10, 600_000, None),
        (600_000, 500_000, Some(1_500_000)),
        (0, 90_000, Some(270_000)),
    ] {
        let mut learner = learner("a,10.0.0.0/16,200k\na,10.0.0.7/32,200k", Policy::default());
        learner.floods.insert(1, vec![(60..240, Flood::Rule)]);
        learner.flooded_inside = flooded_inside(&learner.plan.customers, &learner.floods);
        for slice in period.slices() {
            let packets = if (60..240).contains(&slice.start) { [around, victim] } else { [10; 2] };
            let peaks = packets.map(|packets| [Volume { packets, bytes: 0 }; 3]);
            let busy = BTreeMap::from_iter((0..).zip(peaks).filter(|(_, it)| *it != Peaks::default()));
            learner.handle_busy_rows(&busy);
            busy.into_iter().for_each(|(row, peaks)| learner.handle_peaks(row, &slice, peaks));
        }
        let saved = Vec::from_iter(period.slices().map(|slice| slice.start));
        let proposals = learner.conclude(&period, &saved, TERMS, 9).0.proposals;
        let raised = proposals.iter().find(|it| it.level == Level::Host && it.proposed.pps > 200_000);
        assert_eq!(raised.map(|it| it.proposed.pps), proposed, "{victim}, {around}");
    }
}

#[test]
fn a_row_is_not_taken_for_idle_in_partial_slices_or_before_it_was_added() {
    let period = Period { epochs: 0..180, slice_seconds: 60 };
    let lowered = |partial: &[Epoch], added: Epoch, busy_from: Epoch| {
        let mut learner = learner("acme,10.0.0.0/16,2M", Policy::default());
        learner.sight.partial.extend(partial);
        learner.sight.added.insert("10.0.0.0/16".parse().unwrap(), added);
        for slice in period.slices().filter(|it| it.start >= busy_from) {
            learner.handle_peaks(0, &slice, [Volume { packets: 600_000, bytes: 0 }; 3]);
        }
        let all = learner.conclude(&period, &[0, 60, 120], Terms { may_lower: true, ..TERMS }, 9).0;
        all.proposals.iter().find(|it| it.level == Level::Host).map(|it| it.proposed.pps)
    };
    assert_eq!([lowered(&[0, 60, 120], 0, 180), lowered(&[], 130, 180)], [None; 2]);
    assert_eq!([lowered(&[0, 60], 0, 120), lowered(&[], 130, 120)], [None; 2], "it may be one burst");
    assert_eq!(lowered(&[0, 60, 120], 0, 0), Some(1_800_000));
    assert_eq!([lowered(&[0], 0, 180), lowered(&[], 0, 120)], [Some(200_000); 2]);
}

#[test]
fn a_new_row_that_has_only_been_seen_over_its_limit_gets_no_floor() {
    let (period, mut learner) =
        (Period { epochs: 0..480, slice_seconds: 60 }, learner("acme,10.0.0.0/16,", Policy::default()));
    learner.sight.added.insert("10.0.0.0/16".parse().unwrap(), 300);
    learner.floods.insert(0, vec![(300..480, Flood::Lasting)]);
    for slice in period.slices().skip(5) {
        learner.handle_peaks(0, &slice, [Volume { packets: 600_000, bytes: 0 }; 3]);
    }
    let saved = Vec::from_iter(period.slices().map(|slice| slice.start));
    assert!(learner.conclude(&period, &saved, TERMS, 9).1.is_empty());
}

/// Whether a row's limits are rewritten, if it has alerts for 1 Mpps in these seconds and little else.
fn is_learned(period: &Period, floods: &[Range<Epoch>], own: &[&str]) -> bool {
    let alerts = Vec::from_iter(floods.iter().map(|seconds| Alert {
        seconds: seconds.clone(),
        length: seconds.end - seconds.start,
        has_only_signatures: false,
        goes_on: seconds.end == period.epochs.end,
    }));
    let mut learner = learner("acme,10.0.0.0/16,200k", Policy::default());
    learner.own = own.iter().map(|it| it.parse().unwrap()).collect();
    learner.floods.insert(0, sort_alerts(&alerts, &period.epochs).collect());
    for slice in period.slices() {
        let is_flooded = floods.iter().any(|it| it.start < slice.end && slice.start < it.end);
        learner.handle_peaks(
            0,
            &slice,
            [Volume { packets: if is_flooded { 1_000_000 } else { 10 }, bytes: 0 }; 3],
        );
    }
    let saved = Vec::from_iter(period.slices().map(|slice| slice.start));
    learner.conclude(period, &saved, TERMS, 9).0.proposals.iter().any(|it| it.proposed.pps == 3_000_000)
}

#[test]
fn a_plain_udp_flood_that_comes_on_three_days_is_learned_only_if_the_operator_calls_it_traffic() {
    let week = Period { epochs: 0..7 * DAY, slice_seconds: 3600 };
    let floods = [0, 2, 5].map(|day| day * DAY..day * DAY + 600);
    assert!(!is_learned(&week, &floods, &[]) && !is_learned(&week, &floods, &["10.1.0.0/16"]));
    assert!(is_learned(&week, &floods, &["10.0.0.0/8"]));
}

#[test]
fn a_young_cluster_learns_no_flood_unless_it_has_never_seen_the_row_without_it() {
    for (end, flood, expected) in [
        (120, 45..75, false),
        (60, 9..39, false),
        (600, 100..500, false),
        (600, 100..600, false),
        (600, 5..600, true),
    ] {
        let period = Period { epochs: 0..end, slice_seconds: 60 };
        assert_eq!(is_learned(&period, std::slice::from_ref(&flood), &[]), expected, "{flood:?}");
    }
}

#[test]
fn a_lasting_flood_on_a_row_that_was_idle_before_it_is_not_learned() {
    let period = Period { epochs: 0..600, slice_seconds: 60 };
    let mut learner = learner("acme,10.0.0.0/16,200k", Policy::default());
    learner.floods.insert(0, vec![(180..600, Flood::Lasting)]);
    for slice in period.slices().skip(3) {
        learner.handle_peaks(0, &slice, [Volume { packets: 1_000_000, bytes: 0 }; 3]);
    }
    let saved = Vec::from_iter(period.slices().map(|slice| slice.start));
    assert!(learner.conclude(&period, &saved, TERMS, 9).0.proposals.is_empty());
}

#[test]
fn an_attack_whose_record_has_gaps_is_left_out_for_as_long_as_its_alert_stood() {
    let (began_at, ended_at) = (Time::start_of(110), Time::start_of(305));
    assert_eq!(flooded(Some(99..102), began_at, Some(ended_at), false, 900), 99..245);
    assert_eq!(flooded(Some(99..102), began_at, None, false, 900), 99..900);
    assert_eq!(flooded(Some(99..237), began_at, Some(ended_at), true, 900), 99..237);
}

#[test]
fn a_slice_whose_traffic_a_rule_hid_is_not_taken_for_an_idle_one() {
    let (period, packets) =
        (Period { epochs: 0..180, slice_seconds: 60 }, |packets| Volume { packets, bytes: packets });
    for most in [None, Some(packets(900_000))] {
        let mut learner = learner("acme,10.0.0.0/16,200k", Policy::default());
        learner.hiding.insert(0, vec![Hiding { life: 60..125, most, peak: packets(900_000) }]);
        assert_eq!(learner.rows_even_if_idle(), [0]);
        for (slice, seen) in period.slices().zip([100_000, 0, 0]) {
            learner.handle_peaks(0, &slice, [packets(seen); 3]);
        }
        let all = learner.conclude(&period, &[0, 60, 120], TERMS, 9).0;
        let LeftOut { at, peak, peak_complete, sustained, .. } = all.left_out[0];
        assert_eq!(
            (at, peak, peak_complete, sustained),
            (60, packets(900_000), false, Some(packets(100_000)))
        );
        assert_eq!(all.proposals[0].proposed.pps, 300_000);
    }
}
