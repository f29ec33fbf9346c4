use floodwall_flow::Format;
use floodwall_model::ExporterState;

use crate::rig::{FLOW_FORMATS, FORMATS, Rig, Router, instant, noise};

fn lose(times: std::ops::Range<i64>) -> impl FnMut(i64) -> Vec<i64> {
    move |sent| if times.contains(&sent) { vec![] } else { vec![1] }
}

#[test]
fn a_datagram_that_arrives_twice_counts_once_however_late() {
    for format in FORMATS {
        for delay in [1, 30, 4_000, 100_000] {
            let mut rig = Rig::with(format, |_| ());
            rig.network(move |sent| if sent < 12_000 { vec![1, delay] } else { vec![1] });
            rig.run_to(15_000 + delay).assert_sound();
            rig.assert_undisturbed(5..12 + delay / 1000);
            assert_eq!(rig.health().counters.duplicate_datagrams, 579);
        }
    }
}

#[test]
fn a_copy_too_old_to_be_remembered_is_known_by_its_number() {
    let mut rig = Rig::with(Format::NetflowV9, |_| ());
    rig.network(|sent| if sent == 10_013 { vec![1, 300_000] } else { vec![1] })
        .run_to(315_000)
        .assert_sound();
    assert_eq!(rig.health().counters.duplicate_datagrams, 1);
}

#[test]
fn reordering_is_not_loss() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |_| ());
        rig.network(|sent| vec![if noise(sent, 4) == 0 { 1 + noise(sent + 1, 900) } else { 1 }]);
        rig.run_to(30_000).assert_sound();
        rig.assert_undisturbed(5..27);
        let health = rig.health();
        assert_eq!((health.counters.lost, health.counters.restarts, health.loss_known), (0, 0, true));
    }
}

#[test]
fn a_loss_is_laid_to_the_windows_that_its_records_belong_to() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |router| router.lag = 700);
        rig.network(lose(10_300..10_320)).run_to(16_000).assert_sound();
        rig.assert_partial(9..10, "sequence gap");
        rig.assert_undisturbed(5..9);
        rig.assert_undisturbed(11..13);
        let gap = &rig.verdicts[&9][0].1[0];
        assert_eq!(gap.exporter, Some(rig.routers[0].source.ip()));
        assert!((0.015..0.03).contains(&gap.part), "{gap:?}");
        assert_eq!(rig.health().counters.lost, if format == Format::NetflowV9 { 1 } else { 4 });
    }
}

#[test]
fn a_datagram_lost_on_its_late_way_may_have_held_a_flow_as_long_as_the_timeout() {
    let mut rig = Rig::with(Format::NetflowV5, |router| router.lag = 700);
    rig.configure(|router| router.active_timeout_s = 10.try_into().ok());
    rig.network(lose(30_300..30_320)).run_to(45_000);
    rig.assert_complete(10..19);
    rig.assert_partial(19..30, "sequence gap");
}

#[test]
fn heavy_loss_is_still_loss_once_the_rule_has_held() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |_| ());
        rig.run_to(6_000).network(|sent| if noise(sent, 10) < 7 { vec![] } else { vec![1] });
        rig.run_to(100_000).assert_sound();
        rig.assert_partial(6..95, "sequence gap");
    }
}

#[test]
fn a_partial_window_becomes_complete_when_the_datagram_turns_up() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |_| ());
        rig.network(|sent| vec![if sent == 10_513 { 6_000 } else { 1 }]);
        rig.run_to(15_000).assert_partial(10..11, "sequence gap");
        rig.run_to(20_000).assert_sound();
        rig.assert_complete(5..17);
    }
}

#[test]
fn silence_makes_windows_partial_in_time_and_a_return_without_loss_completes_them() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |_| ());
        let router = rig.run_to(10_500).router();
        (router.sampling, router.sending) = (false, false);
        rig.run_to(30_000).assert_partial(10..26, "silent");
        assert!((10..26).all(|window| rig.verdicts[&window][0].0 - (window + 1) * 1000 < 3_800));
        assert_eq!(rig.health().state, ExporterState::Silent);
        // Samples have no times, so an agent's backlog could still be to come.
        let stop = if format == Format::Sflow { 10..31 } else { 10..10 };
        rig.resume_afresh().run_to(40_000).assert_complete(5..stop.start);
        rig.assert_partial(stop.clone(), "stalled");
        rig.assert_complete(stop.end..36);
        rig.assert_sound();
    }
}

#[test]
fn a_loss_just_before_a_silence_is_never_hidden() {
    for format in FORMATS {
        let mut rig = Rig::with(format, |_| ());
        let router = rig.network(lose(10_900..11_000)).run_to(11_000).router();
        (router.sampling, router.sending) = (false, false);
        let router = rig.run_to(20_000).router();
        (router.sampling, router.sending) = (true, true);
        rig.run_to(30_000).assert_sound();
        rig.assert_partial(10..11, "sequence gap");
    }
}

#[test]
fn an_outage_of_the_path_is_partial_throughout_and_the_next_one_is_noticed_as_soon() {
    let mut rig = Rig::with(Format::Ipfix, |_| ());
    rig.network(lose(10_000..40_000)).run_to(50_000).assert_partial(10..40, "sequence gap");
    rig.assert_undisturbed(42..47);
    rig.network(lose(50_500..90_000)).run_to(54_800).assert_partial(50..51, "silent");
    rig.assert_sound();
}

#[test]
fn windows_stop_waiting_after_ten_minutes_or_once_the_exporter_is_retired() {
    let mut rig = Rig::with(Format::NetflowV5, |_| ());
    rig.run_to(10_500).router().sending = false;
    rig.router().sampling = false;
    rig.run_to(1_000_000).assert_partial(10..610, "silent");
    rig.assert_undisturbed(615..995);
    assert_eq!(rig.health().state, ExporterState::Gone);

    let mut rig = Rig::with(Format::NetflowV5, |_| ());
    rig.run_to(10_500).router().sending = false;
    rig.run_to(20_000).configure(|router| router.retired = true);
    rig.run_to(30_000).assert_partial(10..16, "silent");
    rig.assert_undisturbed(18..27);
    assert!(rig.exporters.health().is_empty());
}

#[test]
fn a_restart_is_not_counted_as_loss_and_cannot_hide_one() {
    for format in FORMATS {
        for port in [4000, 4001] {
            let mut rig = Rig::with(format, |_| ());
            let router = rig.network(lose(10_400..10_500)).run_to(10_500).router();
            router.forget_cache();
            (router.head.sequence, router.uptime) = (0, -10_000);
            router.source.set_port(port);
            rig.run_to(25_000).assert_sound();
            rig.assert_undisturbed(5..10);
            rig.assert_undisturbed(16..22);
            let counters = rig.health().counters;
            assert_eq!((counters.lost, counters.restarts), (0, u64::from(port == 4000)));
            assert!(rig.counted.len() >= rig.truth.len() - 30);
        }
    }
}

#[test]
fn a_stream_that_nat_moves_to_another_port_carries_on() {
    let mut rig = Rig::with(Format::NetflowV5, |_| ());
    rig.run_to(8_000).router().source.set_port(5000);
    rig.run_to(16_000).assert_undisturbed(5..13);
}

#[test]
fn processes_behind_one_address_keep_their_own_sequences_and_clocks() {
    for format in FORMATS {
        let mut other = Router::new(format);
        other.source.set_port(4001);
        (other.head.sequence, other.uptime, other.wall) = (9, 77, other.wall + 4_321);
        let mut rig = Rig::new([Router::new(format), other]);
        rig.run_to(15_000).assert_sound();
        rig.assert_undisturbed(5..12);
    }
}

#[test]
fn a_way_of_counting_that_predicts_every_number_is_learned() {
    type Renumber = Box<dyn FnMut(u32, u32) -> u32>;
    let counting = |each: fn(u32) -> u32| -> Renumber {
        let mut total = 0;
        Box::new(move |_, records| {
            total += each(records);
            total
        })
    };
    for (format, renumber, loss_known) in [
        (Format::Ipfix, counting(|_| 0), false),
        (Format::NetflowV9, counting(|_| 0), false),
        (Format::Ipfix, counting(|_| 1), true),
        (Format::NetflowV9, counting(|records| records), true),
    ] {
        let mut rig = Rig::with(format, |router| (router.renumber, router.period) = (renumber, 18));
        rig.network(|_| vec![1, 300]).run_to(30_000).assert_sound();
        rig.assert_undisturbed(5..27);
        let health = rig.health();
        assert_eq!((health.loss_known, health.counters.lost, health.faults.len()), (loss_known, 0, 0));
    }
}

#[test]
fn numbers_that_fit_no_way_make_windows_partial_until_the_operator_disowns_them() {
    type Renumber = fn(u32, &mut u32) -> u32;
    let steps_of_1_to_3: Renumber = |sequence, extra| {
        *extra += noise(sequence.into(), 3) as u32;
        sequence + *extra
    };
    let random: Renumber = |sequence, _| noise(sequence.into(), 1_000) as u32;
    for (format, renumber) in [(Format::NetflowV9, steps_of_1_to_3), (Format::Ipfix, random)] {
        let mut extra = 0;
        let mut rig = Rig::with(format, |router| {
            router.renumber = Box::new(move |sequence, _| renumber(sequence, &mut extra))
        });
        rig.run_to(30_000).assert_partial(5..26, "sequence");
        assert!(rig.health().faults[0].contains("no_sequence"));
        rig.configure(|router| router.no_sequence = true);
        rig.run_to(50_000).assert_sound();
        rig.assert_undisturbed(32..47);
        assert_eq!((rig.health().loss_known, rig.health().faults.len()), (false, 0));
    }
}

#[test]
fn heavy_loss_from_the_first_datagram_is_never_learned_as_a_habit() {
    for format in FORMATS {
        for kept in [|sent| noise(sent, 10) < 4, |sent| sent / 20 % 2 == 0, |sent| sent / 20 % 4 == 0] {
            let mut rig = Rig::with(format, |_| ());
            rig.network(move |sent| if kept(sent) { vec![1] } else { vec![] });
            rig.run_to(60_000).assert_partial(1..56, "sequence gap");
            assert!(rig.health().faults[0].contains("being lost"));
        }
    }
}

#[test]
fn samples_that_only_their_numbers_or_their_pool_show_to_be_lost_make_windows_partial() {
    for (numbers, pool) in [(4, 0), (0, 4_000), (0, 40_000)] {
        let mut rig = Rig::with(Format::Sflow, |router| router.head.samples = Some((0, 0)));
        for now in (8_000..20_000).step_by(20) {
            let samples = rig.run_to(now).router().head.samples.as_mut().unwrap();
            *samples = (samples.0 + numbers, samples.1 + pool);
        }
        assert!(rig.health().faults[0].contains("loses samples"));
        rig.run_to(40_000).assert_partial(8..20, "dropped samples");
        rig.assert_undisturbed(5..7);
        rig.assert_undisturbed(22..37);
    }
}

#[test]
fn a_pool_that_grows_at_random_or_in_rare_leaps_is_no_loss() {
    for every in [1, 100] {
        let mut rig =
            Rig::with(Format::Sflow, |router| (router.head.samples, router.period) = (Some((0, 0)), 5));
        let (mut pool, mut shown) = (0, 0);
        for sample in 0..20_000 {
            pool += (-1000.0 * ((1 + noise(sample, 1 << 20)) as f64 / f64::from(1 << 20)).ln()) as u32;
            shown = if sample % every == 0 { pool } else { shown };
            rig.run_to(435 + 5 * sample).router().head.samples.as_mut().unwrap().1 = shown;
        }
        rig.assert_undisturbed(5..96);
    }
}

#[test]
fn an_open_window_already_lacks_a_silent_router_but_not_one_that_is_merely_behind() {
    let mut rig = Rig::with(Format::Ipfix, |router| router.lag = 700);
    assert!(rig.run_to(10_100).exporters.outlook().iter().all(|verdict| verdict.gaps.is_empty()));
    rig.router().sending = false;
    let newest = rig.run_to(12_100).exporters.outlook().pop().unwrap();
    assert_eq!((newest.epoch % 100, newest.gaps[0].reason.text()), (11, "silent"));
}

#[test]
fn a_silent_router_stays_named_after_its_collector_restarts() {
    for (silence, state) in [(20_000, ExporterState::Silent), (700_000, ExporterState::Gone)] {
        let mut before = Rig::with(Format::NetflowV5, |_| ());
        let router = before.run_to(10_000).router();
        (router.sampling, router.sending) = (false, false);
        let now = before.run_to(10_000 + silence).now;
        let mut rig =
            Rig::with(Format::NetflowV5, |router| (router.sampling, router.sending) = (false, false));
        rig.run_to(now).exporters.inherit(&before.exporters.roster());
        let (health, window) = (rig.run_to(now + 10_000).health(), now / 1000 + 5);
        assert_eq!((health.state, health.last_heard_ms_ago / 2_000), (state, (silence + 10_500) / 2_000));
        assert_eq!(rig.reasons(window).len(), usize::from(state == ExporterState::Silent));
        rig.resume_afresh().run_to(now + 25_000).assert_undisturbed(window + 11..window + 16);
    }
}

#[test]
fn loss_is_still_found_where_the_number_includes_its_own_records_or_templates() {
    let mut own = Rig::with(Format::Ipfix, |router| router.period = 18);
    own.router().renumber = Box::new(|sequence, records| sequence + records);
    let mut templates = Rig::with(Format::Ipfix, |_| ());
    let mut sent = 0;
    templates.router().renumber = Box::new(move |sequence, _| {
        sent += 1;
        sequence + sent - 1
    });
    for mut rig in [own, templates] {
        rig.network(lose(10_500..10_520)).run_to(18_000).assert_sound();
        rig.assert_partial(10..11, "sequence gap");
        rig.assert_undisturbed(5..10);
        rig.assert_undisturbed(11..15);
    }
}

#[test]
fn template_only_messages_share_their_number_and_are_not_duplicates() {
    let mut rig = Rig::with(Format::Ipfix, |router| router.period = 2);
    rig.run_to(12_000).assert_sound();
    rig.assert_undisturbed(5..9);
}

#[test]
fn samples_that_an_sflow_agent_dropped_make_their_window_partial() {
    let mut rig = Rig::with(Format::Sflow, |router| router.head.agent_drops = 500);
    rig.run_to(8_500).router().head.agent_drops += 10;
    rig.run_to(14_000).assert_partial(8..9, "dropped samples");
    rig.assert_undisturbed(5..8);
    rig.assert_undisturbed(9..11);
    assert_eq!(rig.health().counters.agent_drops, 10);
}

#[test]
fn a_socket_drop_is_the_collectors_own_gap_and_reaches_back_by_the_lag() {
    let mut rig = Rig::with(Format::NetflowV9, |router| router.lag = 700);
    rig.run_to(8_300).exporters.handle_socket_drops(3, instant(8_300));
    rig.run_to(14_000).assert_partial(7..9, "socket drop");
    assert_eq!(rig.verdicts[&7][0].1[0].exporter, None);
    rig.assert_undisturbed(9..11);
}

#[test]
fn bad_luck_in_a_young_stream_does_not_make_its_losses_pass_for_a_broken_sequence() {
    let mut rig = Rig::with(Format::NetflowV9, |_| ());
    let mut count = 0;
    rig.network(move |sent| {
        count += 1;
        let is_lost = if count < 40 { count % 3 == 0 } else { count % 10 == 0 && sent < 10_000 };
        if is_lost { vec![] } else { vec![1] }
    });
    rig.run_to(15_000).assert_partial(6..10, "sequence gap");
}

#[test]
fn two_losses_that_fit_another_numbering_do_not_overturn_the_one_that_has_held() {
    let mut rig = Rig::with(Format::Ipfix, |router| router.period = 18);
    rig.run_to(8_000);
    // Twice running, the number rises by the datagram's own records, which are more than the last one had.
    let (mut skipped, mut last, mut jumps) = (0, u32::MAX, 0);
    rig.router().renumber = Box::new(move |sequence, records| {
        if jumps < 2 && records > last {
            (skipped, jumps) = (skipped + records - last, jumps + 1);
        } else if jumps == 1 && records < last {
            skipped += 7;
        }
        last = records;
        sequence + skipped
    });
    rig.run_to(20_000).assert_partial(8..9, "sequence gap");
    rig.assert_complete(10..17);
}

#[test]
fn empty_datagrams_that_are_overtaken_are_no_loss() {
    for format in [Format::NetflowV5, Format::Ipfix] {
        let mut rig = Rig::with(format, |router| (router.period, router.sampling) = (2, false));
        rig.network(|sent| vec![1 + noise(sent, 15)]).run_to(8_000).router().sampling = true;
        rig.run_to(15_000).assert_complete(5..12);
        assert_eq!(rig.health().counters.lost, 0);
    }
}

#[test]
fn a_gap_in_a_stream_that_has_shown_no_record_since_is_none_that_another_copy_can_excuse() {
    for is_idle in [false, true] {
        let mut rig = Rig::with(Format::NetflowV9, |_| ());
        rig.run_to(8_000).router().sampling = !is_idle;
        rig.network(lose(15_300..15_320)).run_to(22_000);
        rig.assert_partial(15..16, "sequence gap");
        let reason = rig.verdicts[&15][0].1[0].reason;
        assert_eq!(reason == floodwall_wire::gap::Reason::SequenceGap, !is_idle);
    }
}

/// A probe that loses half of its packets before it counts them sends the same.
#[test]
fn a_flow_exporters_windows_stay_complete_and_right_when_its_traffic_halves() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |_| ());
        rig.run_to(10_500).router().per_second = Some(100);
        rig.run_to(20_000).assert_sound();
        rig.assert_undisturbed(5..17);
    }
}
