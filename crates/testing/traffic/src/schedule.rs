//! Groups of floods that go on for as long as the run does: those that begin at a rate, and those that come again.

use crate::random::Dice;
use crate::scenario::{FloodSpec, Scenario, ScenarioError, require};

const FLOODS_MOST: u64 = 2_000_000;
/// A group comes again only if it then has this long to be stopped.
const LAST_SECONDS: f64 = 6.0;

/// Gives each such group its count, and each return a group of its own. Doing it twice changes nothing.
pub(crate) fn expand(scenario: &mut Scenario) -> Result<(), ScenarioError> {
    let (last, dice) = (f64::from(scenario.seconds) - LAST_SECONDS, Dice::new(scenario.seed).fork(4));
    let (mut groups, mut floods) = (Vec::<FloodSpec>::new(), 0);
    for (mut group, number) in std::mem::take(&mut scenario.floods).into_iter().zip(0..) {
        if let Some(rate) = group.per_second.take() {
            group.start_within = (last - group.start).max(0.0);
            group.count = (rate * group.start_within).round() as u32;
        }
        let gap = group.again_after.take();
        for turn in 0.. {
            floods += u64::from(group.count.max(1));
            require(floods <= FLOODS_MOST, "the scenario has over 2 million floods")?;
            groups.push(group.clone());
            let Some([least, most]) = gap else { break };
            group.start += least + (most - least) * dice.fork(number).unit(turn);
            if group.start > last {
                break;
            }
        }
    }
    scenario.floods = groups;
    Ok(())
}
