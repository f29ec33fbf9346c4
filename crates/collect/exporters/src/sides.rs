//! On which side of a switch an sFlow sample was taken, where its data source is neither of its interfaces.
//!
//! The source is then a bundle's member, or the port under a subinterface, and may sample either way. Taken alone, such a
//! sample must count. But a packet that is sampled as it comes in can be sampled again only as it leaves. So the sample is of
//! one side if another source is known to sample its other side.
//!
//! A source is known to sample an interface if it is that interface. Failing that, a bundle is the one interface that all
//! samples of its member name. That is weaker, so it counts only if both sources show it.
//!
//! Where all traffic runs between two bundles, nothing shows whose member a source is. Its samples then count, in partial windows.

use std::collections::HashMap;
use std::net::IpAddr;

use floodwall_flow::{Datagram, Direction, Record};
use foldhash::fast::FixedState;

use crate::span::{Ms, SECOND};

/// The most sources, and the most sides of interfaces, that are followed for one exporter.
const MOST: usize = 4_096;
/// What has not been seen for this long may have been set up afresh.
const MEMORY: Ms = 60 * SECOND;
const LATELY: Ms = SECOND;

/// An agent's address, since its sub-agents share their interfaces' numbers.
type Agent = Option<IpAddr>;
type Interfaces = [Option<u32>; 2];

/// How a source is known to sample an interface.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Proof {
    Named,
    Inferred,
}

/// The interfaces that all of a source's samples have named, first the one that its first sample came in by.
struct Common {
    interfaces: Interfaces,
    has_both_ways: bool,
    seen_at: Ms,
}

#[derive(Default)]
pub(crate) struct Sides {
    /// When each interface was last sampled, as an input or not.
    sampled: HashMap<(Agent, u32, bool, Proof), Ms, FixedState>,
    common: HashMap<(Agent, u64), Common, FixedState>,
    /// For two interfaces, the first source to have had both ways between them and nothing else, and when it last did.
    two_ways: HashMap<(Agent, [u32; 2]), (u64, Ms), FixedState>,
    /// The agent and the moment of the last datagram, and the side that they named last.
    noted: ((Agent, Ms), Option<(u32, bool)>),
}

impl Sides {
    /// Gives its direction to each sample that shows it by way of the others. Returns whether any may be of a packet that counts twice.
    #[inline]
    pub(crate) fn correct(&mut self, datagram: &mut Datagram, now: Ms) -> bool {
        let (Datagram { header, sample_sources, records, .. }, mut any_unknown) = (datagram, false);
        if sample_sources.is_empty() {
            return false;
        }
        let agent = header.stream.agent;
        if self.noted.0 != (agent, now) {
            self.noted = ((agent, now), None);
        }
        let sources = || sample_sources.iter().filter(|source| source.has_record);
        let mut last = self.noted.1;
        for (source, record) in sources().zip(&*records) {
            let named = match record.direction {
                Direction::Ingress => (record.input, true),
                Direction::Egress => (record.output, false),
                Direction::Unknown => {
                    any_unknown = true;
                    continue;
                }
            };
            if last != Some(named) && source.id == named.0.into() {
                last = Some(named);
                self.note((agent, named.0, named.1, Proof::Named), now);
            }
        }
        self.noted.1 = last;
        let mut may_count_twice = false;
        if any_unknown {
            for (source, record) in
                sources().zip(records).filter(|(_, it)| it.direction == Direction::Unknown)
            {
                record.direction = self.direction((agent, source.id), record, now);
                may_count_twice |= self.shares_both_ways((agent, source.id), now);
            }
        }
        may_count_twice
    }

    /// Whether a source has had only both ways between two interfaces, and so has another.
    fn shares_both_ways(&mut self, source @ (agent, id): (Agent, u64), now: Ms) -> bool {
        let Some(&Common { interfaces: [Some(one), Some(other)], has_both_ways: true, .. }) =
            self.common.get(&source)
        else {
            return false;
        };
        let (first, at) = self.two_ways.entry((agent, [one.min(other), one.max(other)])).or_insert((id, now));
        *at = if *first == id { now } else { *at };
        *first != id
    }

    fn note(&mut self, side: (Agent, u32, bool, Proof), now: Ms) {
        if self.sampled.len() < MOST || self.sampled.contains_key(&side) {
            self.sampled.insert(side, now);
        }
    }

    fn direction(&mut self, source @ (agent, _): (Agent, u64), record: &Record, now: Ms) -> Direction {
        let (input, output, own) = (record.input, record.output, self.bundle_of(source, record, now));
        if let Some(own) = own {
            self.note((agent, own, own == input, Proof::Inferred), now);
        }
        let is_sampled = |interface, is_input, other| {
            // A member's samples look like a trunk's with one input, so its bundle must still be sampling too.
            let within = if own == Some(interface) { LATELY } else { MEMORY };
            let is_proved = |proof| {
                self.sampled.get(&(agent, interface, is_input, proof)).is_some_and(|at| now - at < within)
            };
            is_proved(Proof::Named) || (own == Some(other) && is_proved(Proof::Inferred))
        };
        if input != output && is_sampled(input, true, output) {
            Direction::Egress
        } else if is_sampled(output, false, input) {
            Direction::Ingress
        } else {
            Direction::Unknown
        }
    }

    /// The one interface that this sample and all of its source's earlier ones name.
    fn bundle_of(&mut self, source: (Agent, u64), record: &Record, now: Ms) -> Option<u32> {
        let named = [record.input, record.output];
        if named.contains(&0) || (self.common.len() >= MOST && !self.common.contains_key(&source)) {
            return None;
        }
        let new = Common { interfaces: named.map(Some), has_both_ways: false, seen_at: now };
        let Common { interfaces, has_both_ways, seen_at } = self.common.entry(source).or_insert(new);
        (*interfaces, *seen_at) = (interfaces.map(|it| it.filter(|it| named.contains(it))), now);
        *has_both_ways |= interfaces[0] != Some(record.input);
        interfaces[0].xor(interfaces[1])
    }

    pub(crate) fn tidy(&mut self, now: Ms) {
        self.sampled.retain(|_, at| now - *at < MEMORY);
        self.common.retain(|_, it| now - it.seen_at < MEMORY);
        self.two_ways.retain(|_, (_, at)| now - *at < MEMORY);
    }
}
