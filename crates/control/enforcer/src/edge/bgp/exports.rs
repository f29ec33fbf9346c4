//! Which of our routes each session has been sent.
//!
//! GoBGP keeps no record of that. Its outbound table shows what the present policy would let out, and a new policy sends
//! nothing by itself. Some versions also pass a new session over after a graceful restart. So a route counts as sent only if
//! the session was open when it came and it has been let out ever since, or the session has been sent its routes again.
//!
//! An outbound table takes as long to list as the whole table, and no route changes meanwhile. So it is listed only when our
//! routes or the policies have changed, one session stands for all that the policies cannot tell from it, and the sessions
//! take turns if that is still too much for one reading.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;
use tonic::Status;
use xxhash_rust::xxh3::xxh3_64;

use super::attributes::Actions;
use super::crowd::Crowd;
use super::delivery::has;
use super::gobgp::{Gobgp, Policy, Session, Table};
use super::nlri::{Key, UNICAST};

/// The AFI and SAFI by which a neighbour asks for only some routes (RFC 4684).
const ROUTE_TARGET_CONSTRAINT: (u8, u8) = (1, 132);
/// After this long, a reading asks GoBGP about no further session.
const LONGEST_TURN: Duration = Duration::from_millis(200);

/// GoBGP's export policy.
#[derive(Default)]
pub(super) enum Gate {
    Open,
    Policy(Policy),
    /// GoBGP will not list it.
    #[default]
    Unknown,
}

/// All that decides what a session is sent: its own policy and its neighbour sets or else its address, its ends, and its families.
type Likeness<'a> =
    (Result<(Option<&'a u64>, Vec<bool>), &'a str>, &'a ([u32; 2], String), &'a BTreeSet<(u8, u8)>);

impl Gate {
    pub(super) fn digest(&self) -> u64 {
        match self {
            Self::Open => 0,
            Self::Unknown => 1,
            Self::Policy(policy) => policy.digest,
        }
    }

    /// `None` for a session that is sent every route.
    fn likeness<'a>(&'a self, session: &'a Session) -> Option<Likeness<'a>> {
        let sets = match (self, session.neighbour.parse::<IpAddr>()) {
            _ if session.families.contains(&ROUTE_TARGET_CONSTRAINT) => Err(&*session.neighbour),
            (Self::Open, _) => return None,
            (Self::Policy(policy), Ok(address)) => {
                let sets = policy.neighbour_sets.iter().map(|set| set.iter().any(|it| it.contains(&address)));
                Ok((policy.own.get(&session.neighbour), sets.collect()))
            }
            _ => Err(&*session.neighbour),
        };
        Some((sets, &session.ends, &session.families))
    }
}

/// The digests of our routes that a policy lets out to a session, and of those that it keeps back.
#[derive(Default)]
struct Listing {
    out: BTreeSet<u64>,
    kept: BTreeSet<u64>,
}

#[derive(Default)]
struct Known {
    listing: Arc<Listing>,
    /// The digest of the policy that GoBGP had then, once the session has been listed.
    gate: Option<u64>,
    /// That of our routes then, if the listing follows from them and the policy alone.
    routes: Option<u64>,
    read_at: Option<Instant>,
}

/// What the sessions, by their places, are not known to have been sent.
#[derive(Default)]
pub(super) struct Unsent {
    pub(super) routes: BTreeMap<Key, BTreeSet<usize>>,
    /// Why GoBGP could not list a session's routes, or send them again.
    pub(super) failures: BTreeMap<usize, String>,
    /// GoBGP is too crowded for a soft reset, so the routes must be announced anew. It has the digest of the policy.
    pub(super) owed_under: Option<u64>,
}

#[derive(Default)]
pub(super) struct Exports {
    by_neighbour: BTreeMap<String, Known>,
    pub(super) crowd: Crowd,
}

impl Exports {
    /// Every session of the last reading has been sent all that a policy lets out.
    pub(super) fn handle_announced_anew(&mut self, policy: u64) {
        self.by_neighbour.values_mut().for_each(|it| *it = Known { gate: Some(policy), ..Known::default() });
    }

    /// Cancelling it loses nothing.
    pub(super) async fn read(
        &mut self,
        gobgp: &mut Gobgp,
        sessions: &[Session],
        gate: &Gate,
        Table { ours, others_best, communities }: &Table,
    ) -> Unsent {
        let open = || sessions.iter().enumerate().filter(|(_, it)| it.bar.is_none());
        let mut before = std::mem::take(&mut self.by_neighbour);
        for (_, Session { neighbour, .. }) in open() {
            self.by_neighbour.insert(neighbour.clone(), before.remove(neighbour).unwrap_or_default());
        }

        let (digests, policy) = (ours.iter().map(digest).collect_vec(), Some(gate.digest()));
        let best = ours.keys().zip(&digests).filter(|(key, _)| !others_best.contains(key));
        let all = best.fold(*communities, |all: u64, (_, digest)| all.wrapping_add(*digest));
        let (began, mut listings) = (Instant::now(), BTreeMap::<_, Arc<Listing>>::new());
        let (in_turn, mut unsent) =
            (open().sorted_by_key(|(_, it)| self.by_neighbour[&it.neighbour].read_at), Unsent::default());
        for (turn, (place, session)) in in_turn.enumerate() {
            let (likeness, has_time) = (gate.likeness(session), turn == 0 || began.elapsed() < LONGEST_TURN);
            let known = self.by_neighbour.get_mut(&session.neighbour).expect("it was just put there");
            let routes = matches!(likeness, Some((Ok(_), ..))).then_some(all);
            let listing = match listings.get(&likeness) {
                Some(listing) => listing.clone(),
                None if likeness.is_none() => {
                    Listing { out: digests.iter().copied().collect(), ..Listing::default() }.into()
                }
                None if routes.is_some() && (known.gate, known.routes) == (policy, routes) => {
                    known.listing.clone()
                }
                None if !has_time => continue,
                None => match list(gobgp, &mut self.crowd, session, ours).await {
                    Ok(listing) => listing.into(),
                    Err(status) => {
                        unsent.failures.insert(
                            place,
                            format!("what its policy lets out cannot be listed: {}", status.message()),
                        );
                        *known = Known { read_at: Some(began), ..Known::default() };
                        continue;
                    }
                },
            };
            listings.insert(likeness, listing.clone());
            let may_have_been_kept = |it| known.gate != policy || known.listing.kept.contains(it);
            if listing.out.difference(&known.listing.out).any(may_have_been_kept) {
                if !has_time {
                    continue;
                }
                if self.crowd.is_large(gobgp).await.unwrap_or(false) {
                    unsent.owed_under = policy;
                    continue;
                }
                if let Err(status) = gobgp.send_again(&session.neighbour).await {
                    unsent.failures.insert(place, format!("a soft reset failed: {}", status.message()));
                    known.read_at = Some(began);
                    continue;
                }
            }
            *known = Known { listing, gate: policy, routes, read_at: Some(began) };
        }

        let listing_of = |place: usize| &self.by_neighbour[&sessions[place].neighbour].listing;
        for places in
            open().map(|(place, _)| place).into_group_map_by(|it| Arc::as_ptr(listing_of(*it))).values()
        {
            let out = &listing_of(places[0]).out;
            for (key, _) in ours.keys().zip(&digests).filter(|(_, digest)| !out.contains(digest)) {
                unsent.routes.entry(key.clone()).or_default().extend(places);
            }
        }
        unsent
    }
}

async fn list(
    gobgp: &mut Gobgp,
    crowd: &mut Crowd,
    session: &Session,
    ours: &BTreeMap<Key, Actions>,
) -> Result<Listing, Status> {
    let mut listing = Listing::default();
    for family in session.families.intersection(&ours.keys().map(Key::family).collect()) {
        if crowd.is_large(gobgp).await? {
            return Err(Status::resource_exhausted("routers have filled its table, and blocks would wait"));
        }
        let routes = || ours.iter().filter(|(key, _)| key.family() == *family);
        let unicast =
            routes().filter(|(key, _)| key.safi == UNICAST).filter_map(|(key, _)| key.destination());
        let sent = gobgp.sent(&session.neighbour, *family, &unicast.collect_vec()).await?;
        for route @ (key, actions) in routes() {
            if has(&sent, key, actions) { &mut listing.out } else { &mut listing.kept }.insert(digest(route));
        }
    }
    Ok(listing)
}

fn digest((key, actions): (&Key, &Actions)) -> u64 {
    xxh3_64(&[&[key.afi, key.safi], &key.nlri[..], actions.as_flattened()].concat())
}
