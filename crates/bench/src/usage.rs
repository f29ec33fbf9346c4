//! CPU time and memory of the nodes, as the kernel accounts for them.

use std::collections::BTreeMap;
use std::fs;

use floodwall_model::{Epoch, Role, Time};
use nix::unistd::{SysconfVar, sysconf};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeUsage {
    pub(crate) role: Role,
    /// User and kernel time of all its threads.
    pub(crate) cpu_seconds: f64,
    pub(crate) peak_bytes: u64,
    /// The process last sampled, and its CPU time then.
    last: (u32, f64),
}

/// What each node used between the first sample and the last.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) nodes: BTreeMap<String, NodeUsage>,
    pub(crate) period: Option<(Time, Time)>,
    /// The resident bytes of all nodes together, in each second.
    pub(crate) resident: BTreeMap<Epoch, u64>,
}

impl Usage {
    pub(crate) fn sample<'a>(&mut self, now: Time, processes: impl Iterator<Item = (&'a str, Role, u32)>) {
        let mut resident = 0;
        for (name, role, pid) in processes {
            let (Some(cpu), Ok(status)) =
                (cpu_seconds(pid), fs::read_to_string(format!("/proc/{pid}/status")))
            else {
                continue;
            };
            let fresh = NodeUsage { role, cpu_seconds: 0.0, peak_bytes: 0, last: (pid, cpu) };
            let node = self.nodes.entry(name.to_owned()).or_insert(fresh);
            node.cpu_seconds += if node.last.0 == pid { cpu - node.last.1 } else { cpu };
            node.last = (pid, cpu);
            node.peak_bytes = node.peak_bytes.max(bytes(&status, "VmHWM:"));
            resident += bytes(&status, "VmRSS:");
        }
        if resident > 0 {
            self.period = Some((self.period.map_or(now, |(first, _)| first), now));
            self.resident.insert(now.epoch(), resident);
        }
    }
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
