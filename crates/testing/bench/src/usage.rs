//! What the nodes use: CPU time and memory as the kernel accounts for them, and their traffic with each other.

use std::collections::BTreeMap;
use std::fs;

use floodwall_model::{Epoch, Role, Time};
use nix::unistd::{SysconfVar, sysconf};
use serde::{Deserialize, Serialize};

use crate::api::metric;

/// Amounts that only grow while a process lives.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Spent {
    /// User and kernel time of all its threads.
    pub(crate) cpu_seconds: f64,
    pub(crate) sent_messages: f64,
    pub(crate) sent_bytes: f64,
}

/// One look at one process.
pub(crate) struct ProcessUsage {
    spent: Spent,
    resident_bytes: u64,
    peak_bytes: u64,
    connections: u32,
}

impl ProcessUsage {
    /// From the kernel, for a process on this machine. That costs the node nothing, but shows no traffic.
    pub(crate) fn of_process(pid: u32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Some(Self {
            spent: Spent { cpu_seconds: cpu_seconds(pid)?, ..Spent::default() },
            resident_bytes: bytes(&status, "VmRSS:"),
            peak_bytes: bytes(&status, "VmHWM:"),
            connections: 0,
        })
    }

    /// From the text of a node's `/metrics`, which has no peak: that of the samples stands for it.
    pub(crate) fn of_metrics(text: &str) -> Option<Self> {
        let resident_bytes = metric(text, "floodwall_process_resident_bytes")? as u64;
        Some(Self {
            spent: Spent {
                cpu_seconds: metric(text, "floodwall_process_cpu_seconds_total")?,
                sent_messages: metric(text, "floodwall_peer_sent_messages_total")?,
                sent_bytes: metric(text, "floodwall_peer_sent_bytes_total")?,
            },
            resident_bytes,
            peak_bytes: resident_bytes,
            connections: metric(text, "floodwall_peers_connected")? as u32,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeUsage {
    pub(crate) role: Role,
    pub(crate) spent: Spent,
    pub(crate) peak_bytes: u64,
    pub(crate) most_connections: u32,
    last: Spent,
}

/// What each node used between the first sample and the last.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) nodes: BTreeMap<String, NodeUsage>,
    pub(crate) period: Option<(Time, Time)>,
    /// The resident bytes of all nodes together, in each second that was sampled.
    pub(crate) resident: BTreeMap<Epoch, u64>,
    /// The same at the end of the load, with each shared page counted once. It is known only of our own cluster.
    pub(crate) proportional_bytes: Option<u64>,
    /// This process's own CPU time at the first sample and the last.
    pub(crate) own_cpu_seconds: Option<(f64, f64)>,
}

impl Usage {
    pub(crate) fn sample_own(&mut self) {
        let first = self.own_cpu_seconds.map(|(first, _)| first);
        self.own_cpu_seconds = cpu_seconds(std::process::id()).map(|now| (first.unwrap_or(now), now));
    }

    pub(crate) fn sample<'a>(
        &mut self,
        now: Time,
        readings: impl Iterator<Item = (&'a str, Role, ProcessUsage)>,
    ) {
        let mut resident = 0;
        for (name, role, reading) in readings {
            let last = reading.spent;
            let fresh = NodeUsage { role, spent: Spent::default(), peak_bytes: 0, most_connections: 0, last };
            let node = self.nodes.entry(name.to_owned()).or_insert(fresh);
            let has_restarted = last.cpu_seconds < node.last.cpu_seconds;
            let before = if has_restarted { Spent::default() } else { node.last };
            node.spent.cpu_seconds += last.cpu_seconds - before.cpu_seconds;
            node.spent.sent_messages += last.sent_messages - before.sent_messages;
            node.spent.sent_bytes += last.sent_bytes - before.sent_bytes;
            node.last = last;
            node.peak_bytes = node.peak_bytes.max(reading.peak_bytes);
            node.most_connections = node.most_connections.max(reading.connections);
            resident += reading.resident_bytes;
        }
        if resident > 0 {
            self.period = Some((self.period.map_or(now, |(first, _)| first), now));
            self.resident.insert(now.epoch(), resident);
        }
    }
}

/// A process's resident bytes, with its part of those that it shares. The kernel walks its pages to answer.
pub(crate) fn proportional_bytes(pid: u32) -> Option<u64> {
    Some(bytes(&fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?, "Pss:"))
}

fn cpu_seconds(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // utime and stime are the 14th and 15th fields; the second is a name in brackets, which may hold spaces.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: Option<f64> = times.map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks? / sysconf(SysconfVar::CLK_TCK).ok()?? as f64)
}

fn bytes(status: &str, key: &str) -> u64 {
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse::<u64>().ok());
    kib.unwrap_or(0) * 1024
}
