//! How one controller of three can vouch for another whose machine reboots while the third is away.
//!
//! A witness reboots with that machine, so too few can testify. The two controllers therefore pledge beforehand that each of their
//! marks counts only once the other has noted it too. The holder of a pledge then knows the latest mark of the life that gave it.
//!
//! No later life can have been admitted while the holder still has the pledge. If that life heard the holder, it redeemed the
//! pledge. If the third controller was its leader, the holder has heard that one, which voids the pledge. And the witnesses know
//! of the pledge first, so their word does not admit a life that has not heard the holder. A holder has pledges only in memory.
//!
//! Until the holder has given a pledge up, its giver cannot commit with the third controller alone. So one is given only
//! while the third is drained, or as the giver stops in good order.

use std::convert::Infallible;
use std::time::Duration;

use floodwall_model::NodeName;
use tokio::time::{sleep, timeout};

use crate::link::{Request, Response};
use crate::{Charter, Consensus, Machine, witness};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Offered,
    Given,
    /// By the life with this number.
    Redeemed(u64),
}

/// The holder's side. A pledge names an offer, so that one which comes late cannot follow its own end.
pub(crate) struct Holding {
    offer: u64,
    held: Option<(NodeName, Stage)>,
}

impl Holding {
    /// `first_offer` must be random.
    pub(crate) fn new(first_offer: u64) -> Self {
        Self { offer: first_offer, held: None }
    }

    /// Call it before any packet from a controller is acted on.
    pub(crate) fn handle_heard(&mut self, from: &NodeName) {
        self.held.take_if(|(giver, _)| giver != from);
    }

    /// Returns the offer that stands now.
    pub(crate) fn handle_pledge(&mut self, from: NodeName, offer: Option<u64>) -> u64 {
        let is_open = matches!(&self.held, Some((giver, Stage::Offered | Stage::Given)) if *giver == from);
        if is_open && offer == Some(self.offer) {
            self.held = Some((from, Stage::Given));
        } else {
            *self = Self { offer: self.offer.wrapping_add(1), held: Some((from, Stage::Offered)) };
        }
        self.offer
    }

    /// Returns whether this is the first life to ask since a pledge was given.
    pub(crate) fn handle_redeem(&mut self, from: NodeName, life: u64) -> bool {
        let stage = self.held.take_if(|(giver, _)| *giver == from).map(|(_, stage)| stage);
        let is_first = [Stage::Given, Stage::Redeemed(life)].map(Some).contains(&stage);
        self.held = is_first.then_some((from, Stage::Redeemed(life)));
        is_first
    }
}

impl<M: Machine> Consensus<M> {
    /// Keeps a pledge with one of the other two controllers for as long as the other is drained and out of reach.
    pub async fn keep_pledge(&self, is_drained: impl Fn(&NodeName) -> bool) -> Infallible {
        let link = &self.0.link;
        loop {
            sleep(LOOK_EVERY).await;
            let (Some(charter), mut given) = (self.charter(), self.0.given.lock().await) else { continue };
            let due =
                self.only_partner(&charter).filter(|[_, third]| is_drained(third)).map(|[holder, _]| holder);
            if let Some(holder) = link.pledge_holder(&charter).filter(|holder| due != Some(holder)) {
                *given = None;
                if link.call(holder, Request::Redeem(self.0.life), TIMEOUT).await.is_some() {
                    link.pledged_to.send_replace(None);
                }
            } else if let Some(holder) = due {
                *given = self.pledge(&charter, holder, *given).await.or(*given);
            }
        }
    }

    /// For a member that is stopping. It gives a pledge if a controller and a witness are away, and never takes that back.
    pub async fn leave_pledge(&self) {
        let (link, given) = (&self.0.link, self.0.given.lock().await);
        if let Some(charter) = self.charter()
            && let Some([holder, _]) = self.only_partner(&charter)
            && link.pledge_holder(&charter).is_none_or(|it| it == holder)
            && charter.witnesses().any(|witness| link.net.backlog(witness).is_none())
        {
            self.pledge(&charter, holder, *given).await;
        }
        std::mem::forget(given);
    }

    /// The controller in reach and the one that is not, if the other two are that.
    fn only_partner<'a>(&'a self, charter: &'a Charter) -> Option<[&'a NodeName; 2]> {
        let (present, away): (Vec<_>, Vec<_>) =
            charter.others(&self.0.me).partition(|other| self.0.link.net.backlog(other).is_some());
        (present.len() == 1 && away.len() == 1).then(|| [present[0], away[0]])
    }

    /// Renews the pledge if the holder no longer has the one that was `given`. Returns the offer that it has taken up.
    async fn pledge(&self, charter: &Charter, holder: &NodeName, given: Option<u64>) -> Option<u64> {
        let link = &self.0.link;
        let Response::Offer(offer) = link.call(holder, Request::Pledge(given), TIMEOUT).await? else {
            return None;
        };
        if given != Some(offer) {
            link.pledged_to.send_replace(charter.id_of(holder));
            let mark = (*self.0.owed.borrow())?;
            timeout(TIMEOUT, witness::tell_a_panel(link, charter, mark)).await.ok()?;
            witness::tell_controller(link, holder, mark).await.then_some(())?;
            link.call(holder, Request::Pledge(Some(offer)), TIMEOUT).await;
        }
        Some(offer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pledge_serves_one_life_and_does_not_come_back_after_its_end() {
        let mut holding = Holding::new(0);
        let offer = holding.handle_pledge("b".into(), None);
        holding.handle_pledge("b".into(), Some(offer));
        assert_eq!(
            [1, 1, 2, 1].map(|life| holding.handle_redeem("b".into(), life)),
            [true, true, false, false]
        );
        holding.handle_pledge("b".into(), Some(offer));
        assert!(!holding.handle_redeem("b".into(), 3));
    }
}
