//! Alarms with any values, from two collectors, through a detector whose crossings become rules.
#![no_main]

use std::collections::BTreeMap;

use floodwall_alarm::Detector;
use floodwall_fuzz::{START, plans, steps};
use floodwall_model::ClassSet;
use floodwall_wire::alarm::Alarm;

const PAUSES_MS: [i64; 8] = [0, 10, 100, 400, 1_000, 2_500, 12_000, -300];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (plans, mut now) = (plans(), START);
    let mut detector = Detector::new(plans.clone(), now);
    let mut rules = BTreeMap::new();
    for (control, frame) in steps(input).take(16) {
        let collector = u16::from(control & 1);
        if control & 2 != 0 {
            detector.handle_doubled(collector, now);
            detector.handle_lacking_totals(now.epoch() - 1..now.epoch());
            detector.count_spare_signs(collector);
        }
        if let Ok(alarm) = postcard::from_bytes::<Alarm>(frame) {
            detector.handle_alarm(collector, &alarm, alarm.answered.first().map(|(_, number)| *number));
        }
        now = now.plus_ms(PAUSES_MS[usize::from(control >> 5)]);
        detector.handle_time(now);
        for crossing in detector.poll_crossings() {
            assert!(plans.newest().customers.covering(crossing.target).is_some(), "{crossing:?}");
            // One that names no classes only holds a rule.
            let classes = crossing.classes | crossing.matched;
            assert_ne!(classes, ClassSet::NONE);
            rules.insert(crossing.target, classes);
        }
        if control & 4 != 0 {
            rules.pop_first();
        }
        if control & 8 != 0 {
            detector.set_read(rules.keys().copied().collect());
            detector.set_rules(&rules);
        }
        detector.poll_watch();
        detector.due();
        detector.has_heard(collector, now.epoch() - 1);
        rules.keys().for_each(|target| drop(detector.reading(*target, now.epoch() - 1)));
    }
});
