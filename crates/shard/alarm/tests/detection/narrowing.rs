//! When a rule's matches give way to narrower ones.

use floodwall_model::*;

use crate::rig::*;
use crate::services::*;

const ONSET: i64 = 8000;
const END: i64 = 14_000;

fn serving(seed: u64) -> Shard {
    let mut shard = shard().seeded(seed);
    shard.carry(&victim(), &voice(), 40.0, -2500..END);
    shard
}

fn changing_under_a_coarse_rule(seed: u64, hides_drops: bool, changes_at: i64) -> (Shard, [Kind; 1]) {
    let mut shard = serving(seed);
    let [first, second] = [1200, 600].map(|length| [udp(1.0, HIGH, 9987, length..=length)]);
    shard.carry(&victim(), &first, 400.0, ONSET..END);
    shard.samples.retain(|(at, it)| it.bytes != 1200 || at.ms_since(START) < changes_at);
    shard.carry(&victim(), &second, 400.0, changes_at..END);
    play_under_a_coarse_rule(&mut shard, hides_drops);
    (shard, second)
}

/// A sibling that had no time for a search gives the flood its whole protocol.
fn play_under_a_coarse_rule(shard: &mut Shard, hides_drops: bool) {
    let host = victim()[0].into();
    (shard.hides_drops, shard.commits) = (hides_drops, false);
    shard.play_until(ONSET + 600);
    let mut filter = empty_filter(host);
    filter.widen(&Matching::new(ClassSet::NONE, Some(Fingerprint::coarse(1, Class::Udp.into()).into())));
    shard.set_filter(host, Some(filter));
    shard.commits = true;
    shard.play();
}

fn stays_stopped((shard, flood): &(Shard, [Kind; 1]), from: i64) -> bool {
    let times = shard.changes.iter().map(|(at, _)| at.ms_since(START).max(from));
    times.into_iter().all(|ms| shard.dropped(victim()[0].into(), flood, ms) >= 0.9)
}

#[test]
fn a_flood_that_changes_behind_hidden_drops_is_never_let_through() {
    for (seed, ms) in itertools::iproduct!(0..5, [620, 700, 1500]) {
        let played = changing_under_a_coarse_rule(seed, true, ONSET + ms);
        assert!(stays_stopped(&played, ONSET + ms), "{seed}, {ms}{}", played.0.story());
    }
}

#[test]
fn a_flood_that_has_just_changed_in_the_export_is_not_let_through_and_its_rule_is_still_narrowed() {
    for (seed, ms) in itertools::iproduct!(0..5, [620, 660, 700]) {
        let played @ (shard, _) = &changing_under_a_coarse_rule(seed, false, ONSET + ms);
        let harm = shard.dropped(victim()[0].into(), &voice(), END);
        assert!(stays_stopped(played, ONSET + ms) && harm <= 0.06, "{seed}, {ms}{}", shard.story());
    }
}

/// Until its next samples come, such a flood has the export of one that has not changed, whose service must be freed.
#[test]
fn a_flood_that_changes_just_as_its_rule_is_narrowed_has_a_new_floods_deadline() {
    for (seed, ms) in itertools::iproduct!(0..5, (720..900).step_by(15)) {
        let played = changing_under_a_coarse_rule(seed, false, ONSET + ms);
        assert!(stays_stopped(&played, ONSET + ms + 500), "{seed}, {ms}{}", played.0.story());
    }
}

/// Neither is in the export, so matches for the first flood would let the second through.
#[test]
fn behind_hidden_drops_a_coarse_rule_stays_whether_or_not_its_flood_has_changed() {
    let [same, changed] = [END, ONSET + 700].map(|at| changing_under_a_coarse_rule(0, true, at).0);
    let times = |shard: &Shard| Vec::from_iter(shard.changes.iter().map(|(at, _)| *at));
    assert_eq!(times(&same), times(&changed));
    for shard in [same, changed] {
        assert_eq!(shard.filters[&victim()[0].into()].whole(), Protocol::Udp.classes(), "{}", shard.story());
    }
}

#[test]
fn a_rule_that_stays_coarse_behind_hidden_drops_is_called_inseparable_only_for_a_mimic() {
    for (flood, is_separable) in [(udp(1.0, HIGH, 9987, 1200..=1200), true), (voice().remove(0), false)] {
        for seed in 0..5 {
            let mut shard = serving(seed);
            shard.carry(&victim(), std::slice::from_ref(&flood), 400.0, ONSET..END);
            play_under_a_coarse_rule(&mut shard, true);
            let fingerprint = shard.filters[&victim()[0].into()].fingerprint.as_ref().unwrap();
            assert_eq!(fingerprint.is_separable, is_separable, "{seed}{}", shard.story());
        }
    }
}
