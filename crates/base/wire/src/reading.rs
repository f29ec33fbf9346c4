//! What the routers exported of each attack's traffic, second by second.

use std::net::IpAddr;

use floodwall_model::{ByClass, Class, Epoch, Level, Missing, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Some of a shard's attacks in one second. Each is read about two seconds after the second ends, and again if more arrives.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    pub epoch: Epoch,
    /// Whatever could carry a flood was heard in this second. Alerts that are too many to be read end by this.
    pub is_all_heard: bool,
    /// What the readings lack. It is named once for all, or it would be most of the message.
    pub missing: Vec<Missing>,
    pub readings: Vec<Reading>,
    /// By wide rule, the traffic to this shard's rows inside it that its filter hits. A counter for the whole target has that too.
    /// With it comes the highest load that it puts on any target in those rows.
    pub inner_rows: Vec<(IpNet, ByClass, f32)>,
    /// The customers whose totals have rules. These are only lower bounds unless `is_all_heard`.
    pub customers: Vec<(String, CustomerExport)>,
}

/// What the export shows of all of a customer's rows in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CustomerExport {
    /// What no rule matches.
    pub left: Volume,
    /// That and what the total's own rules match, in the busiest span that ends in the second.
    pub judged: Volume,
}

/// One attack's target in one second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub target: IpNet,
    pub export: Export,
    /// What could hide some of the flood, as places in the message's `missing`.
    pub missing: Vec<u16>,
    pub carriers: CarrierNews,
}

/// What the export shows of one target's second. Trusted sources and never-block ranges are no part of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Export {
    /// The traffic that counts for this attack and no other.
    pub own: ByClass,
    /// How much more of that there can have been. `None` if any records are missing.
    pub more: Option<Volume>,
    /// The part of `own` that is doubted, or that a disturbance may have brought from other seconds. No lower end has it.
    pub unsure: ByClass,
    /// The part of `own` that may raise a rule a step. Only the alarms tell it, and only in a row whose steps have sizes.
    pub evidence: Vec<Undoubted>,
    /// How many narrower attacks the replica knew of, and left out of `own`.
    pub inner_attacks: u32,
    /// The traffic that the target's limits apply to, in the busiest span that ends in the second, so that a pulse across two
    /// seconds shows whole.
    pub judged: ByClass,
    /// The least of `own` that the selectors of the target's own rule hit, in classes that they do not hit whole.
    pub hit: ByClass,
    /// The same for `judged`.
    pub judged_hit: ByClass,
    /// The part of the flood that missing records could have carried. `None` if they stand for all of it.
    pub lacking: Option<f32>,
    /// Some router or collector is in none of the alarms, whether or not it carries the flood. `hit` lacks its traffic.
    pub lacks_senders: bool,
    /// The hosts and subnets inside it that are nearest to their limits, by which a cover is judged.
    pub busiest: Vec<(Level, ByClass)>,
}

/// Some samples of one second that are not doubted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Undoubted {
    pub class: Class,
    /// The selectors of the target's rule surely hit them. It is not told of the classes that those hit whole.
    pub is_hit: bool,
    pub volume: Volume,
    /// The sums of the squares of their weights, in packets and in bytes.
    pub squares: [f32; 2],
    /// How far their true times may be from their likely ones, on average.
    pub slack_seconds: f32,
}

/// What a flood's packets are like, where an edge's kernel counts them otherwise than the export does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Framing {
    /// What the export adds to each IP packet, on average.
    pub link_bytes: u8,
    /// The median length of its TCP packets other than SYNs, if it has any.
    pub segment_bytes: Option<u16>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum CarrierNews {
    #[default]
    Unchanged,
    /// The replica has not seen the flood, and asks the controllers.
    Wanted,
    Known(Box<Carriers>),
}

/// Stands for a collector or a router. Two may share one, which can only hold a rule longer.
pub type Mark = u16;

pub fn collector_mark(name: &str) -> Mark {
    xxh3_64(name.as_bytes()) as Mark
}

pub fn exporter_mark(address: IpAddr) -> Mark {
    match address {
        IpAddr::V4(address) => xxh3_64(&address.octets()) as Mark,
        IpAddr::V6(address) => xxh3_64(&address.octets()) as Mark,
    }
}

/// A collector, and one of its routers or else any.
pub type Sender = (Mark, Option<Mark>);

/// A collector or a router, and the most of a flood that it has brought in a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carrier {
    pub mark: Mark,
    /// Logarithms of its packets and its bytes, rounded up. A storm has millions of these.
    peaks: [u8; 2],
}

impl Carrier {
    const STEPS_TO_DOUBLE: f32 = 8.0;
    const UNIT_BYTES: f32 = 64.0;

    pub fn new(mark: Mark, Volume { packets, bytes }: Volume) -> Self {
        let peaks = [packets as f32, bytes as f32 / Self::UNIT_BYTES];
        Self { mark, peaks: peaks.map(|it| (it.log2() * Self::STEPS_TO_DOUBLE).ceil() as u8) }
    }

    /// Returns whether one of its peaks has more than doubled.
    pub fn raise(&mut self, other: Self) -> bool {
        let before = self.peaks;
        self.peaks = [0, 1].map(|unit| before[unit].max(other.peaks[unit]));
        (0..2).any(|unit| f32::from(self.peaks[unit] - before[unit]) > Self::STEPS_TO_DOUBLE)
    }

    /// Its peak as a part of the whole flood's, in whichever unit that is larger.
    pub fn share_of(self, whole: Volume) -> f32 {
        let [packets, bytes] = self.peaks.map(|it| match it {
            u8::MAX => f32::INFINITY,
            steps => (f32::from(steps) / Self::STEPS_TO_DOUBLE).exp2(),
        });
        (packets / whole.packets as f32).max(bytes * Self::UNIT_BYTES / whole.bytes as f32).min(1.0)
    }
}

/// The collectors and routers whose silence could hide a flood. Replicas learn them, and controllers keep them for
/// replicas that restart or take a target over. Every list is sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carriers {
    pub collectors: Vec<Carrier>,
    pub exporters: Vec<Carrier>,
    /// Those that have been heard in none of the flood's seconds.
    pub unshown: Vec<Sender>,
    /// The most of the flood that one router has brought in a second, and the most that all have.
    pub peaks: [Volume; 2],
    /// The last second in which the flood was exported.
    pub flooded_through: Epoch,
    /// As it was last proved.
    pub framing: Option<Framing>,
}

impl Carriers {
    /// Adds what another replica knows. Whoever has seen the flood last knows best who has yet to show.
    pub fn join(&mut self, other: Self) {
        for (own, theirs) in
            [(&mut self.collectors, other.collectors), (&mut self.exporters, other.exporters)]
        {
            let mut new = Vec::new();
            let mut known = own.iter_mut().peekable();
            for theirs in theirs {
                while known.next_if(|it| it.mark < theirs.mark).is_some() {}
                match known.peek_mut().filter(|it| it.mark == theirs.mark) {
                    Some(own) => _ = own.raise(theirs),
                    None => new.push(theirs),
                }
            }
            // A storm's victims have the same thousands of routers, which need not be sorted in each time.
            if !new.is_empty() {
                own.reserve_exact(new.len());
                own.extend(new);
                own.sort_by_key(|it| it.mark);
            }
        }
        self.peaks = [0, 1].map(|place| self.peaks[place].larger(other.peaks[place]));
        self.framing = match other.flooded_through >= self.flooded_through {
            true => other.framing.or(self.framing),
            false => self.framing.or(other.framing),
        };
        if (other.flooded_through, self.unshown.len()) > (self.flooded_through, other.unshown.len()) {
            (self.unshown, self.flooded_through) = (other.unshown, other.flooded_through);
        }
    }
}
