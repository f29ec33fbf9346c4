//! A flood that has spread over targets which have rules or alerts already.
//!
//! Each may then be under its own limit while together they are over their subnet's or their row's. Detection leaves that
//! traffic out of the wider target, so it is on record only as theirs.

use floodwall_model::{ClassSet, Epoch, Level, Plan, Volume};
use foldhash::HashMap;
use ipnet::IpNet;

use crate::recorder::{BATCH, Sources};

#[derive(Default)]
pub(crate) struct Neighbours {
    /// The targets with attacks in each wider one. Only so many are added up, so that the account is not held for long.
    inside: HashMap<IpNet, Vec<IpNet>>,
    judged: HashMap<(IpNet, Epoch), bool>,
}

fn wider_than(target: IpNet, plan: &Plan) -> impl Iterator<Item = IpNet> {
    let rows = plan.customers.row_around(target).into_iter();
    let around = rows.flat_map(move |row| Level::ALL.map(|level| row.target(level, target.addr())));
    around.filter(move |wider| wider.prefix_len() < target.prefix_len())
}

impl Neighbours {
    /// Those of some targets. `attacked_from` gives the targets with attacks in order, from a network on.
    pub(crate) fn of<I: Iterator<Item = IpNet>>(
        targets: impl Iterator<Item = IpNet>,
        plan: &Plan,
        attacked_from: impl Fn(IpNet) -> I,
    ) -> Self {
        let mut found = Self::default();
        for wider in targets.flat_map(|target| wider_than(target, plan)) {
            found.inside.entry(wider).or_insert_with(|| {
                let inside = attacked_from(wider).take_while(|it| wider.contains(it)).take(BATCH);
                inside.filter(|it| plan.customers.covering(*it) == plan.customers.covering(wider)).collect()
            });
        }
        found
    }

    /// Whether those that are under their own limits are surely over a wider limit around a target.
    pub(crate) fn are_flooded(&mut self, target: IpNet, epoch: Epoch, sources: Sources<'_>) -> bool {
        let plan = sources.plans.at(epoch);
        let Some(row) = plan.customers.row_around(target) else { return false };
        wider_than(target, plan).any(|wider| {
            let Some(inside) = self.inside.get(&wider).filter(|it| it.len() > 1) else { return false };
            *self.judged.entry((wider, epoch)).or_insert_with(|| {
                let light = inside.iter().filter_map(|it| {
                    let sent = sources.account.second(*it, epoch).offered(ClassSet::ALL).least;
                    (row.limit(*it).load(sent) < 1.0).then_some(sent)
                });
                row.chosen_limit(wider).load(light.sum::<Volume>()) >= 1.0
            })
        })
    }
}
