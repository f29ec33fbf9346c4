//! Each router's thinnest sampling rate, which says how many sampled packets a link's count rests on.

use std::collections::HashMap;
use std::net::IpAddr;

use floodwall_controller::Handle;
use floodwall_model::{ExporterHealth, Link, Plan, Role};
use serde::Deserialize;

#[derive(Deserialize)]
struct Report {
    exporters: Vec<ExporterHealth>,
}

/// A router has `None` if it is faulty, since it may then be sampling whole flows.
#[derive(Default)]
pub(crate) struct Rates(pub(crate) HashMap<IpAddr, Option<u32>>);

impl Rates {
    /// As the collectors have last reported them.
    pub(crate) fn read(controller: &Handle, plan: &Plan) -> Self {
        let health = plan.with_role(Role::Collector).filter_map(|it| controller.roster().get(&it.name));
        let reports = health.filter_map(|it| serde_json::from_str::<Report>(&it.detail).ok());
        let mut rates = HashMap::new();
        for it in reports.flat_map(|it| it.exporters) {
            let own = it.sampling_rates.iter().copied().max().filter(|_| it.faults.is_empty());
            let known = rates.entry(it.address).or_insert(own);
            *known = known.zip(own).map(|(known, own)| known.max(own));
        }
        Self(rates)
    }

    pub(crate) fn of(&self, link: &Link<'_>) -> Option<u32> {
        let heard: Option<Vec<_>> =
            link.router.addresses().filter_map(|it| self.0.get(&it).copied()).collect();
        heard?.into_iter().max()
    }
}
