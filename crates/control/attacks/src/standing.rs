//! Gives each flood under an operator's standing rule a record of its own.
//!
//! Such a rule can stand for months, and a record belongs to one period. So a record ends once its flood has been over for as
//! long as ends an incident, and the rule goes on in another.

use std::time::Duration;

use floodwall_model::{Epoch, RuleId, Time};
use floodwall_rules::Command;
use ipnet::IpNet;
use redb::{Database, Error};
use tokio::time::sleep;

use crate::{Attacks, Steps, store};

const LULL_SECONDS: Epoch = 300;
const LOOK_EVERY: Duration = Duration::from_secs(60);

pub(crate) async fn run(attacks: &Attacks) {
    loop {
        sleep(LOOK_EVERY).await;
        let (ids, now) = (attacks.recorder().only_ordered(), attacks.controller.now());
        if ids.is_empty() || !attacks.controller.has_true_time() {
            continue;
        }
        let over = attacks.on_disk(move |database| with_past_floods(database, ids, now)).await;
        if let Some(over) = over.filter(|over| !over.is_empty()) {
            // If this fails, the next round tries again.
            _ = attacks.controller.command(Command::Renew(over)).await;
        }
    }
}

pub(crate) fn with_past_floods(
    database: &Database,
    ids: Vec<RuleId>,
    now: Time,
) -> Result<Vec<(IpNet, RuleId)>, Error> {
    let mut over = Vec::new();
    for id in ids {
        let Some(record) = store::get(database, &id, &Steps::default(), None)? else { continue };
        let is_past = record.head.totals.flood.is_some_and(|(_, last)| now.epoch() - last > LULL_SECONDS);
        over.extend(is_past.then_some((record.head.target, id)));
    }
    Ok(over)
}
