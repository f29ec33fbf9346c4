//! Describes any traffic as a flood is described, for a person who asks.
//!
//! The collectors are asked directly, so no replica's detector has any part in it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use floodwall_controller::{Handle, Shards};
use floodwall_fingerprint::thin;
use floodwall_model::{Plan, Role, Time, Volume, outermost};
use floodwall_query::{Error, Period, Reader};
use floodwall_rules::{Description, Facet, Part, Parts};
use floodwall_wire::draw::{Draw, RowDraw, Specimen};
use floodwall_wire::query::{Reply, Request, Status, Subject};
use futures_util::future::join_all;
use ipnet::IpNet;
use tokio::time::timeout;

use crate::Atlas;
use crate::describing::describe_all;

/// A collector or a shard that takes longer is missing from the answer.
const PATIENCE: Duration = Duration::from_millis(750);
/// So many specimens are described. Each collector may send its part of that, and at least the second number.
const SPECIMENS: [usize; 2] = [2000, 400];
/// A question names at most so many networks.
const MOST_NETWORKS: usize = 64;
const NAMED_CUSTOMERS: usize = 10;
/// A window this old says who is missing from it.
const SETTLED_SECONDS: i64 = 4;

/// What the collectors have drawn from some traffic.
pub struct Drawing {
    pub at: Time,
    /// How far back it goes, which is less than was asked if no collector has listened for so long.
    pub seconds: u32,
    /// No router or collector is known to be missing from it.
    pub is_whole: bool,
    /// A second of each row's traffic, if that was asked for.
    pub rows: Vec<RowDraw>,
    specimens: Vec<Specimen>,
}

pub struct Portraits {
    controller: Handle,
    reader: Reader<Shards>,
    atlas: Arc<Mutex<Atlas>>,
}

impl Portraits {
    pub(crate) fn new(controller: Handle, atlas: Arc<Mutex<Atlas>>) -> Self {
        Self { reader: Reader::new(Shards(controller.clone())), controller, atlas }
    }

    /// The plan says whose each address is. The question's own `plan` and `most` are filled in here.
    pub async fn draw(&self, plan: &Plan, draw: Draw) -> Result<Drawing, Error> {
        let (at, collectors) = (self.controller.now(), Vec::from_iter(plan.with_role(Role::Collector)));
        let most = (SPECIMENS[0] / collectors.len().max(1)).max(SPECIMENS[1]) as u16;
        let draw = Draw { plan: plan.version, networks: few_around(draw.networks), most, ..draw };
        let ask = |name| self.controller.ask(name, Request::Draw(draw.clone().into()), PATIENCE);
        let (replies, was_counted_whole) = tokio::join!(
            join_all(collectors.iter().map(|it| ask(&it.name))),
            timeout(PATIENCE, self.was_counted_whole(at, &draw))
        );
        let answers = Vec::from_iter(replies.into_iter().filter_map(|reply| match reply {
            Reply::Drawn(drawn) => Some(drawn),
            _ => None,
        }));
        let heard_ms = answers.iter().map(|it| it.heard_ms).max();
        let heard_ms = heard_ms.ok_or_else(|| Error::Unavailable("no collector has answered".into()))?;
        Ok(Drawing {
            at,
            seconds: heard_ms.div_ceil(1000).max(1),
            is_whole: answers.len() == collectors.len() && was_counted_whole == Ok(true),
            rows: RowDraw::sums(answers.iter().flat_map(|it| it.rows.iter().copied())),
            specimens: answers.into_iter().flat_map(|it| it.specimens).collect(),
        })
    }

    /// Only the counts know which routers are missing.
    async fn was_counted_whole(&self, now: Time, draw: &Draw) -> bool {
        let seconds = i64::from(draw.seconds);
        let (window, question) = (Period::Window(now.epoch() - SETTLED_SECONDS), Default::default());
        let (window, minutes) = tokio::join!(self.reader.ask(window, &question), async {
            let span = now.epoch() - seconds..now.epoch();
            if seconds < 60 { Ok(Vec::new()) } else { self.reader.series(&Subject::Carrier, span).await }
        });
        // A flow cache that holds records back for longer gives all of them or none. Only links' specimens allow for that.
        let is_held_back = async {
            let first = Period::Window(now.epoch() - seconds);
            self.reader.ask(first, &question).await.is_ok_and(|it| it.status == Status::Open)
        };
        if draw.link.is_none() && (SETTLED_SECONDS + 1..60).contains(&seconds) && is_held_back.await {
            return false;
        }
        window.is_ok_and(|it| it.status != Status::Partial && it.missing.is_empty())
            && minutes.is_ok_and(|all| all.iter().all(|(_, it)| it.status == Status::Complete))
    }

    /// Its volumes are those of all the drawing's seconds. `None` if it has no specimen. It takes milliseconds, and may read a file.
    pub fn describe(&self, drawing: Drawing, plan: &Plan) -> Option<Description> {
        let Drawing { at, seconds, is_whole, rows, mut specimens } = drawing;
        thin(&mut specimens, SPECIMENS[0], |it| &mut it.portion);
        specimens.iter_mut().for_each(|it| it.portion = it.portion.times(seconds as f32));
        let mut atlas = self.atlas.lock().unwrap_or_else(PoisonError::into_inner);
        atlas.refresh();
        let mut description =
            describe_all((&specimens, at), is_whole, &plan.policy.exporters, |source| atlas.home_of(source))?;
        description
            .facets
            .extend((!rows.is_empty()).then(|| (Facet::Customers, busiest(&rows, seconds, plan))));
        Some(description)
    }
}

/// The customers with the most bytes, whether or not they stand out.
fn busiest(rows: &[RowDraw], seconds: u32, plan: &Plan) -> Parts {
    let mut sums = BTreeMap::<&str, Volume>::new();
    for (row, own) in rows.iter().filter_map(|it| Some((plan.customers.row_around(it.row)?, it))) {
        *sums.entry(&row.customer).or_default() += own.volume().times(seconds.into());
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, volume)| Reverse(volume.bytes));
    let others = sums.split_off(sums.len().min(NAMED_CUSTOMERS)).iter().map(|(_, it)| it.packets).sum();
    let heaviest = sums.into_iter().map(|(name, volume)| Part { key: name.into(), label: None, volume });
    Parts { heaviest: heaviest.collect(), others, unknown: 0 }
}

/// A few networks that hold all of these, in order and apart.
fn few_around(networks: Vec<IpNet>) -> Vec<IpNet> {
    let mut networks = outermost(networks);
    while networks.len() > MOST_NETWORKS {
        let wider = |it: &IpNet| IpNet::new_assert(it.addr(), it.prefix_len().saturating_sub(4)).trunc();
        networks = outermost(networks.iter().map(wider));
    }
    networks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_customers_many_rows_are_asked_for_by_a_few_networks_that_hold_them_all() {
        let v4 = (0..50_000_u32).map(|row| IpNet::new_assert((row * 77_777).to_be_bytes().into(), 32));
        let rows = Vec::from_iter(v4.chain(["2001:db8::/48".parse().unwrap()]));
        let few = few_around(rows.clone());
        assert!(few.len() <= MOST_NETWORKS && few.is_sorted());
        assert!(rows.iter().all(|row| few.iter().any(|it| it.contains(row))));
        assert_eq!(few_around(rows[..3].to_vec()), rows[..3]);
    }
}
