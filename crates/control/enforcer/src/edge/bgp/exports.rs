//! Which of our routes each session has been sent.
//!
//! GoBGP keeps no record of that. Its outbound table shows what the present policy would let out, and a new policy sends
//! nothing by itself. So a route counts as sent only if it has been let out ever since it came, or the session has been sent
//! its routes again since.
//!
//! An outbound table takes as long to list as the whole table, and no route changes meanwhile. So one session stands for all
//! that the policy cannot tell from it, and the sessions take turns if that is still too much for one reading.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::attributes::Actions;
use super::delivery::has;
use super::gobgp::{Gobgp, Policy, Session};
use super::nlri::Key;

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

/// All that a policy can know of a session: its neighbour sets or else its address, its ends, and its families.
type Likeness<'a> = (Result<Vec<bool>, &'a str>, &'a ([u32; 2], String), &'a BTreeSet<(u8, u8)>);

impl Gate {
    pub(super) fn digest(&self) -> u64 {
        match self {
            Self::Open => 0,
            Self::Unknown => 1,
            Self::Policy(policy) => policy.digest,
        }
    }

    /// `None` for a session that is sent every route.
    fn likeness<'a>(&self, session: &'a Session) -> Option<Likeness<'a>> {
        let sets = match (self, session.neighbour.parse::<IpAddr>()) {
            _ if session.families.contains(&ROUTE_TARGET_CONSTRAINT) => Err(&*session.neighbour),
            (Self::Open, _) => return None,
            (Self::Policy(policy), Ok(address)) => Ok(policy
                .neighbour_sets
                .iter()
                .map(|set| set.iter().any(|it| it.contains(&address)))
                .collect()),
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
    /// The digest of the policy that GoBGP had then, unless that was before this process began.
    gate: Option<u64>,
    read_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Exports {
    by_neighbour: BTreeMap<String, Known>,
    /// That of the last reading. A session that has come up since was sent all that it lets out.
    gate: Option<u64>,
}

impl Exports {
    /// Returns our routes that some sessions are not known to have been sent, each with those sessions' places.
    /// Cancelling it loses nothing.
    pub(super) async fn read(
        &mut self,
        gobgp: &mut Gobgp,
        sessions: &[Session],
        gate: &Gate,
        ours: &BTreeMap<Key, Actions>,
    ) -> BTreeMap<Key, BTreeSet<usize>> {
        let open = || sessions.iter().enumerate().filter(|(_, it)| it.bar.is_none());
        let (mut before, last_gate) =
            (std::mem::take(&mut self.by_neighbour), self.gate.replace(gate.digest()));
        for (_, Session { neighbour, .. }) in open() {
            let known =
                before.remove(neighbour).unwrap_or_else(|| Known { gate: last_gate, ..Known::default() });
            self.by_neighbour.insert(neighbour.clone(), known);
        }

        let (began, mut listings) = (Instant::now(), BTreeMap::<_, Arc<Listing>>::new());
        let in_turn = open().map(|(_, it)| it).sorted_by_key(|it| self.by_neighbour[&it.neighbour].read_at);
        for (turn, session) in in_turn.enumerate() {
            let (likeness, has_time) = (gate.likeness(session), turn == 0 || began.elapsed() < LONGEST_TURN);
            let listing = match listings.get(&likeness) {
                Some(listing) => listing.clone(),
                None if likeness.is_none() => {
                    Listing { out: ours.iter().map(digest).collect(), ..Listing::default() }.into()
                }
                None if has_time => list(gobgp, session, ours).await.into(),
                None => continue,
            };
            listings.insert(likeness, listing.clone());
            let known = &self.by_neighbour[&session.neighbour];
            let may_have_been_kept = |it| known.gate != self.gate || known.listing.kept.contains(it);
            let is_owed = listing.out.difference(&known.listing.out).any(may_have_been_kept);
            if !is_owed || (has_time && gobgp.send_again(&session.neighbour).await.is_ok()) {
                let known = Known { listing, gate: self.gate, read_at: Some(began) };
                self.by_neighbour.insert(session.neighbour.clone(), known);
            }
        }

        let listing_of = |place: usize| &self.by_neighbour[&sessions[place].neighbour].listing;
        let (digests, mut unsent) =
            (ours.iter().map(digest).collect_vec(), BTreeMap::<_, BTreeSet<_>>::new());
        for places in
            open().map(|(place, _)| place).into_group_map_by(|it| Arc::as_ptr(listing_of(*it))).values()
        {
            let out = &listing_of(places[0]).out;
            for (key, _) in ours.keys().zip(&digests).filter(|(_, digest)| !out.contains(digest)) {
                unsent.entry(key.clone()).or_default().extend(places);
            }
        }
        unsent
    }
}

async fn list(gobgp: &mut Gobgp, session: &Session, ours: &BTreeMap<Key, Actions>) -> Listing {
    let mut listing = Listing::default();
    for family in session.families.intersection(&ours.keys().map(Key::family).collect()) {
        // What GoBGP will not list is not known to have been sent.
        let sent = gobgp.sent(&session.neighbour, *family).await.unwrap_or_default();
        for route @ (key, actions) in ours.iter().filter(|(key, _)| key.family() == *family) {
            if has(&sent, key, actions) { &mut listing.out } else { &mut listing.kept }.insert(digest(route));
        }
    }
    listing
}

fn digest((key, actions): (&Key, &Actions)) -> u64 {
    xxh3_64(&[&[key.afi, key.safi], &key.nlri[..], actions.as_flattened()].concat())
}
