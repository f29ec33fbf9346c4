//! What must hold after any sequence of commands.

use std::collections::BTreeMap;

use floodwall_model::{Class, Filter};
use floodwall_rules::*;
use proptest::prelude::*;

use crate::rig::*;

fn target() -> impl Strategy<Value = String> {
    (0..3u8, 120..136u8, prop::sample::select(vec![32, 32, 32, 32, 24, 16])).prop_map(
        |(third, fourth, length)| net(&format!("10.0.{third}.{fourth}/{length}")).trunc().to_string(),
    )
}

proptest! {
    #[test]
    fn any_log_keeps_the_invariants_and_a_snapshot_continues_it_alike(
        budget in 0..6u32,
        steps in prop::collection::vec((0..12u8, target(), prop::sample::select(Class::ALL.to_vec())), 0..60),
    ) {
        let mut rig = Rig::new();
        rig.replan(|plan| plan.policy.budget = budget);
        let mut targets_by_id = BTreeMap::new();
        let mut copies: Vec<(u64, BTreeMap<_, _>)> = Vec::new();
        for (kind, target, class) in steps {
            rig.now = rig.now.plus_ms(700);
            let command = match (kind, rig.ledger.rule(net(&target))) {
                (0, _) => block(&target),
                (1 | 2, Some(rule)) => withdraw(rule, u32::from(kind - 1) * 5),
                (3, _) => Command::Pause(class == Class::Tcp),
                _ => rig.decided_elsewhere(vec![rig.crossing(&target, class)]).unwrap_or(Command::Describe(vec![])),
            };
            let mut restored: Ledger = postcard::from_bytes(&postcard::to_stdvec(&rig.ledger).unwrap()).unwrap();
            let before: (u64, Vec<Filter>) = (restored.version(), restored.filters().collect());
            prop_assert_eq!(restored.apply(&command, rig.now, &rig.plan), rig.apply(command.clone()));
            prop_assert_eq!(&restored, &rig.ledger);

            prop_assert!(restored.version() > before.0 || restored.filters().eq(before.1));
            prop_assert!(restored.rules().len() <= budget as usize);
            for filter in restored.filters() {
                prop_assert_eq!(*targets_by_id.entry(filter.rule_id.clone()).or_insert(filter.target), filter.target);
                prop_assert!(restored.history().all(|ended| *ended.id() != filter.rule_id));
                prop_assert_eq!(&*policy::permit(&rig.plan, filter.target).unwrap().except, &filter.except);
            }

            // A change applies to any copy from its first version on.
            copies.push((restored.version(), restored.filters().map(|it| (it.rule_id.clone(), it)).collect()));
            let first = copies.len().saturating_sub(usize::from(kind));
            let update = restored.update(copies.get(first).map(|(version, _)| *version));
            for (_, copy) in &copies[first..] {
                let mut copy = if update.since.is_some() { copy.clone() } else { BTreeMap::new() };
                update.remove.iter().for_each(|removal| drop(copy.remove(&removal.id)));
                copy.extend(update.put.iter().map(|filter| (filter.rule_id.clone(), filter.clone())));
                prop_assert_eq!(&copy, &copies[copies.len() - 1].1);
            }

            if matches!(command, Command::Decide(_) | Command::Describe(_)) {
                let flooded = net(&target);
                let is_blocked = restored.filters().any(|filter| {
                    filter.target.contains(&flooded)
                        && filter.whole().contains(class)
                        && !filter.except.iter().any(|spared| spared.contains(&flooded))
                });
                prop_assert!(is_blocked || restored.alert(flooded).is_some(), "{} was dropped silently", flooded);
            }
        }
    }
}
