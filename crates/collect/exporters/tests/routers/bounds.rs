//! Nothing may be blocked falsely in one fault at a time. In several at once, or in a step that whole seconds hide for long,
//! that is only rare, and so is a short flood that caution costs its block. `survey.rs` holds both to their rates.

use crate::caches::{check_cache_that_steps, check_uneven_step_with_no_twin};
use crate::mix::{Dice, Mix};
use crate::mixes::{check_disturbed_windows, check_lasting, check_three_quarters, for_each_seed};
use crate::worlds::{check_in_any_trouble, check_quiet_agents_delay};

type Check = fn(&mut Dice) -> Result<(), String>;

/// Plays the seeds with each of their first `faults` alone.
fn assert_alone(check: Check, faults: usize, seeds: impl IntoIterator<Item = i64>) {
    for_each_seed(seeds.into_iter(), |dice| {
        (0..faults).try_for_each(|place| check(&mut dice.with_only(place)))
    });
}

#[test]
fn one_fault_at_a_time_blocks_nobody_and_leaves_complete_windows_right() {
    assert_alone(check_three_quarters, 1, 1_000..1_100);
    assert_alone(check_disturbed_windows, 1, 1_000..1_100);
    assert_alone(check_in_any_trouble, 1, (1_000..1_030).chain([330_001_346]));
}

#[test]
fn a_step_back_of_up_to_six_tenths_of_a_second_blocks_nobody_behind_any_cache() {
    let longer = [130_000_046, 140_001_246, 140_003_397, 140_005_932];
    assert_alone(check_uneven_step_with_no_twin, 1, (1_000..1_100).chain(longer).chain([830_001_621]));
    assert_alone(check_cache_that_steps, 1, (1_000..1_050).chain(longer).chain([330_001_378]));
}

/// Together, the faults of each seed get a host blocked or leave a complete window wrong.
#[test]
fn faults_that_do_harm_together_do_none_alone() {
    assert_alone(check_three_quarters, 3, [130_013_367]);
    assert_alone(check_disturbed_windows, 2, [90_019_620]);
    let worlds = [
        6_820,
        90_004_049,
        90_007_256,
        90_014_718,
        90_015_845,
        130_001_091,
        130_005_629,
        130_011_290,
        130_015_906,
    ];
    assert_alone(check_in_any_trouble, 3, worlds.into_iter().chain([130_013_425, 130_017_492]));
    for_each_seed([7_469, 108_001_397, 108_002_226].into_iter(), |dice| {
        dice.format = Some(floodwall_flow::Format::Ipfix);
        (0..4).try_for_each(|place| check_disturbed_windows(&mut dice.with_only(place)))
    });
}

/// Each of these mixes hides a short flood from the moment that is given.
#[test]
fn a_flood_that_caution_would_hide_is_blocked_in_time_if_it_lasts() {
    for (seed, from) in [(17_212, 13_099), (90_007_317, 16_007), (130_006_357, 13_381)] {
        let dice = &mut Dice::new(seed);
        assert_ne!(dice.roll(0..4), 0, "it is a delayed mix");
        check_lasting(&Mix::draw_delayed(dice), dice, |_| from).unwrap();
    }
    for (seed, from) in [(20_333, 15_319), (90_015_346, 452), (130_005_393, 16_323)] {
        let dice = &mut Dice::new(seed);
        dice.format = Some(floodwall_flow::Format::Sflow);
        check_lasting(&Mix::draw_steady(dice), dice, |_| from).unwrap();
    }
}

/// The agent has 20 samples a second and an uptime in whole seconds, and its path is half a second slower for a while.
#[test]
fn a_quiet_agents_hidden_delay_leaves_complete_windows_right() {
    assert_alone(check_in_any_trouble, 2, [19_831]);
    for_each_seed((0..50).chain([600_000_584, 600_000_838]), check_quiet_agents_delay);
}
