//! What can go wrong.

use std::time::Duration;

use floodwall_fakes::Conditions;
use floodwall_model::NodeName;

#[derive(Clone, Debug)]
pub(crate) enum Fault {
    /// The nodes die and lose their unsynced writes. After a power cut their peers hear nothing of it.
    Crash {
        nodes: Vec<NodeName>,
        power_cut: bool,
        first_disk: Disk,
    },
    Pause(NodeName),
    /// Nothing passes between these nodes and the rest.
    Partition(Vec<NodeName>),
    /// Nothing passes in this one direction.
    Cut {
        from: NodeName,
        to: NodeName,
    },
    /// Delay and loss between all nodes.
    Weather(Conditions),
    Datagrams(DatagramFaults),
    FullDisk(NodeName),
    SlowDisk(NodeName, Duration),
    /// The wall clock jumps by this many milliseconds, and back when the fault ends.
    ClockJump(NodeName, i64),
    /// Both clocks gain this many parts in a million.
    ClockDrift(NodeName, i64),
    /// An operator reloads the plan, with a new customer and perhaps one more shard.
    Reload {
        add_shard: bool,
    },
}

/// What a crashed node finds when it comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    Intact,
    Wiped,
    OldCopy,
    /// The power went in the middle of a sync.
    Torn,
}

/// What happens between routers and collectors.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DatagramFaults {
    pub(crate) loss: f64,
    pub(crate) duplication: f64,
    /// The share that is held back, and so overtaken.
    pub(crate) reordering: f64,
}

impl Fault {
    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Crash { first_disk: Disk::Wiped, .. } => "faults: wiped disks",
            Self::Crash { first_disk: Disk::OldCopy, .. } => "faults: disks from an old copy",
            Self::Crash { first_disk: Disk::Torn, .. } => "faults: torn writes",
            Self::Crash { nodes, .. } if nodes.len() > 1 => "faults: crashes of several nodes",
            Self::Crash { .. } => "faults: crashes of one node",
            Self::Pause(_) => "faults: pauses",
            Self::Partition(_) => "faults: partitions",
            Self::Cut { .. } => "faults: one-way cuts",
            Self::Weather(_) => "faults: spells of delay and loss",
            Self::Datagrams(_) => "faults: spells of lost, repeated or reordered datagrams",
            Self::FullDisk(_) => "faults: full disks",
            Self::SlowDisk(..) => "faults: slow disks",
            Self::ClockJump(..) => "faults: clock jumps",
            Self::ClockDrift(..) => "faults: clock drifts",
            Self::Reload { add_shard: false } => "faults: reloads",
            Self::Reload { add_shard: true } => "faults: added shards",
        }
    }

    /// Whether it keeps a node from running, or from some of its peers.
    pub(crate) fn disables(&self, node: &NodeName) -> bool {
        match self {
            Self::Crash { nodes, .. } | Self::Partition(nodes) => nodes.contains(node),
            Self::Pause(paused) => paused == node,
            Self::Cut { from, to } => from == node || to == node,
            _ => false,
        }
    }

    pub(crate) fn loses_disk_of(&self, node: &NodeName) -> bool {
        matches!(self, Self::Crash { nodes, first_disk: Disk::Wiped | Disk::OldCopy, .. } if nodes[0] == *node)
    }

    pub(crate) fn hinders_disk_of(&self, node: &NodeName) -> bool {
        matches!(self, Self::FullDisk(name) | Self::SlowDisk(name, _) if name == node)
    }
}
