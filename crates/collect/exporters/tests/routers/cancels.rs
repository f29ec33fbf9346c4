//! Steps back beside another fault, which may cancel their signs. Only a block that a [`twin`] is owed is excused.

use floodwall_flow::Format;

use crate::detector::{crossed_at, evidence};
use crate::mix::{Dice, Fault, Mix};
use crate::mixes::{check_three_quarters, for_each_seed};
use crate::rig::Rig;
use crate::twin;

const WORTH: f64 = 200.0 / 0.75;

fn flood_others(mix: &mut Mix, dice: &mut Dice) {
    mix.others_flood = (dice.roll(0..16) == 0).then(|| (mix.faults[0].0 + dice.roll(-1_000..3_000), 10));
}

/// An IPFIX router with several faults, whose short steps back could lift three quarters of a limit over it.
fn draw(dice: &mut Dice) -> Mix {
    dice.format = Some(Format::Ipfix);
    loop {
        let mut mix = Mix::draw_disturbed(dice);
        let back =
            |(_, fault): &(i64, Fault)| if let Fault::Step { by: by @ -3_000..0 } = fault { -by } else { 0 };
        let back: i64 = mix.faults.iter().map(back).sum();
        // Long steps and frequent headers hide little, so they are drawn less often.
        if mix.faults.len() > 1
            && back > 330
            && (back < 1_800 || dice.roll(0..4) == 0)
            && (mix.pauses.end > 60 || dice.roll(0..4) == 0)
        {
            flood_others(&mut mix, dice);
            return mix;
        }
    }
}

/// Returns whether three quarters of a limit have crossed it, as their twin's flood must.
fn play(dice: &mut Dice) -> Result<bool, String> {
    let mix = draw(dice);
    let rig = mix.run(dice, |_| 200).rig;
    let Some(at) = crossed_at(evidence(&rig), WORTH) else { return Ok(false) };
    let is_owed = twin::is_owed(&rig.routers[0].sent, mix.pauses.end, at, WORTH);
    if is_owed { Ok(true) } else { Err(format!("blocked at {at}: {mix:?}")) }
}

pub(crate) fn check_step_beside_a_fault(dice: &mut Dice) -> Result<(), String> {
    play(dice).map(drop)
}

fn check_close_faults(dice: &mut Dice) -> Result<(), String> {
    dice.is_close = true;
    check_step_beside_a_fault(dice)
}

#[test]
fn a_step_back_beside_another_fault_blocks_nobody_whom_a_steady_router_would_not() {
    for_each_seed(0..100, check_step_beside_a_fault);
}

#[test]
fn a_step_back_blocks_nobody_near_a_fault_that_shows() {
    let seeds = [
        50_000_966, 50_001_682, 50_003_151, 50_008_437, 52_003_004, 52_003_116, 52_007_082, 52_009_996,
        52_017_576,
    ];
    for seed in seeds {
        assert_eq!(play(&mut Dice::new(seed)), Ok(false), "seed {seed}");
    }
}

#[test]
fn faults_that_cancel_in_every_header_send_a_steady_routers_flood_which_is_blocked() {
    let mut after_a_pause = Dice::new(106_002_951);
    after_a_pause.is_close = true;
    assert_eq!(play(&mut after_a_pause), Ok(true));
}

#[test]
fn a_flow_that_ends_after_its_header_shows_a_step_back() {
    assert_eq!(play(&mut Dice::new(52_016_102)), Ok(false));
}

#[test]
fn no_steady_router_sends_a_step_back_that_a_header_shows() {
    for (period, at) in [20, 100, 340].into_iter().flat_map(|period| [(period, 15_100), (period, 15_900)]) {
        let mut rig = Rig::with(Format::Ipfix, |router| router.period = period);
        rig.run_to(at).router().wall -= 800;
        let sent = &rig.run_to(25_000).routers[0].sent;
        for at in (15_000..20_000).step_by(500) {
            assert!(!twin::is_owed(sent, period, at, WORTH), "{period} ms, at {at}");
        }
    }
}

#[test]
fn three_quarters_is_not_blocked_just_before_a_fault_shows() {
    let seeds = [
        52_000_521,
        52_016_308,
        100_001_347,
        100_002_917,
        100_004_872,
        100_009_631,
        108_000_424,
        108_002_050,
    ];
    for_each_seed(seeds.into_iter(), check_step_beside_a_fault);
    for_each_seed([104_000_792, 104_003_306].into_iter(), check_close_faults);
}

#[test]
fn a_delay_does_not_make_flows_from_before_a_step_back_believable() {
    assert_eq!(play(&mut Dice::new(100_007_644)), Ok(false));
}

#[test]
fn steps_back_that_are_longer_than_the_disorder_they_leave_block_nobody() {
    for_each_seed(
        [101_000_085, 101_003_779, 101_005_991, 101_006_072, 101_006_550, 103_004_450].into_iter(),
        check_close_faults,
    );
}

#[test]
fn a_step_back_that_is_longer_than_a_fine_header_shows_blocks_nobody() {
    let mut dice = Dice::new(101_000_310);
    (dice.format, dice.is_close) = (Some(Format::NetflowV9), true);
    assert_eq!(check_three_quarters(&mut dice), Ok(()));
}

/// An sFlow agent stalls within three seconds of another fault.
pub(crate) fn play_agent(dice: &mut Dice) -> Result<(), String> {
    dice.format = Some(Format::Sflow);
    let mut mix = loop {
        let mix = Mix::draw_disturbed(dice);
        let has_neighbour =
            |at: i64| mix.faults.iter().any(|(other, _)| (1..3_000).contains(&at.abs_diff(*other)));
        if mix.others < 13
            && mix.faults.iter().any(|(at, it)| matches!(it, Fault::Stall { .. }) && has_neighbour(*at))
        {
            break mix;
        }
    };
    flood_others(&mut mix, dice);
    crossed_at(evidence(&mix.run(dice, |_| 200).rig), WORTH)
        .map_or(Ok(()), |at| Err(format!("blocked at {at}: {mix:?}")))
}

#[test]
fn an_agents_stall_beside_another_fault_blocks_nobody() {
    for_each_seed((0..30).chain([50_000_096, 52_004_207, 52_001_811, 60_002_733, 20_464]), play_agent);
}
