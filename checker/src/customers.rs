//! The customer file, and the checker's own longest match over it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Write;
use std::net::IpAddr;

use ipnet::IpNet;

/// The limits that `floodwall init` gives a row, in records a second: each record stands for 1,000 packets.
pub(crate) const HOST_LIMIT: f64 = 200.0;
pub(crate) const SUBNET_LIMIT: f64 = 1_000.0;
pub(crate) const PREFIX_LIMIT: f64 = 20_000.0;
/// Evenly paced traffic at this part of a limit is never blocked, in any disturbance of its routers.
pub(crate) const DISTURBED: f64 = 0.75;

/// When an evenly paced flood at `load` times a limit of `worth` samples a second has crossed it and passed the test of
/// chance: a log-likelihood ratio of 20 against 0.75 times the limit, or more from a worth of 100. A flood that
/// needs over 3.3 s also needs 7 against the limit itself, in spans that are a fifth apart.
pub(crate) fn seconds_to_prove(load: f64, worth: f64) -> f64 {
    let innocent =
        [(300.0, 0.95), (100.0, 0.9), (90.0, 0.85)].iter().find(|it| worth > it.0).map_or(0.75, |it| it.1);
    let each_second = |innocent: f64| worth * (load * (load / innocent).ln() - load + innocent);
    let brief = (20.0 / each_second(innocent)).max(1.0 / load);
    if brief > 3.3 { brief.max(1.2 * 7.0 / each_second(1.0)) } else { brief }
}

/// Parses a network or a plain address.
pub(crate) fn parse_net(text: &str) -> Option<IpNet> {
    text.parse().ok().or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from))
}

/// A network that a scenario spells out.
pub(crate) fn net(text: &str) -> IpNet {
    parse_net(text).unwrap_or_else(|| panic!("{text} is no network"))
}

/// The network of `length` bits around `address`, if its family has that many.
pub(crate) fn around(address: IpAddr, length: u8) -> Option<IpNet> {
    IpNet::new(address, length).ok().map(|net| net.trunc())
}

pub(crate) struct Row {
    pub customer: String,
    pub prefix: IpNet,
    /// Host, subnet and prefix limits in records a second, where they are not the defaults.
    pub limits: Option<[f64; 3]>,
    pub blackhole: bool,
    pub alert_only: bool,
    /// Empty for `drop`.
    pub action: &'static str,
    /// Cells of further columns, by their headings.
    pub more: BTreeMap<&'static str, &'static str>,
}

#[derive(Default)]
pub(crate) struct Customers {
    pub rows: Vec<Row>,
    /// Every row asks for whole protocols and signatures, so that any probe can stand for a flood's packets.
    pub by_protocol: bool,
    by_prefix: HashMap<IpNet, usize>,
    lengths: BTreeSet<u8>,
}

impl Customers {
    pub(crate) fn add(&mut self, customer: &str, prefix: IpNet, limits: Option<[f64; 3]>) -> &mut Row {
        self.by_prefix.insert(prefix, self.rows.len());
        self.lengths.insert(prefix.prefix_len());
        self.rows.push(Row {
            customer: customer.into(),
            prefix,
            limits,
            blackhole: false,
            alert_only: false,
            action: "",
            more: BTreeMap::new(),
        });
        self.rows.last_mut().expect("just added")
    }

    /// The index of the row that owns `address`.
    pub(crate) fn owner(&self, address: IpAddr) -> Option<usize> {
        self.lengths.iter().rev().find_map(|&length| self.by_prefix.get(&around(address, length)?).copied())
    }

    pub(crate) fn csv(&self) -> String {
        let (column, filter) = if self.by_protocol { (",filter", ",protocol") } else { ("", "") };
        let limits = "host_pps,host_bps,subnet_pps,subnet_bps,prefix_pps,prefix_bps";
        let more: BTreeSet<_> = self.rows.iter().flat_map(|row| row.more.keys()).collect();
        let headings: String = more.iter().flat_map(|heading| [",", heading]).collect();
        let mut text = format!("customer,prefix,{limits},blackhole,alert_only,action{column}{headings}\n");
        for row in &self.rows {
            // 10,000 bits a packet, as in the defaults.
            let cells = |limit: f64| format!("{0}k,{0}0M", limit.ceil());
            let limits = row.limits.map_or(",,,,,".into(), |limits| limits.map(cells).join(","));
            let [blackhole, alert_only] =
                [row.blackhole, row.alert_only].map(|set| if set { "yes" } else { "" });
            let more: String = more.iter().flat_map(|it| [",", row.more.get(*it).unwrap_or(&"")]).collect();
            writeln!(
                text,
                "{},{},{limits},{blackhole},{alert_only},{}{filter}{more}",
                row.customer, row.prefix, row.action
            )
            .expect("strings grow");
        }
        text
    }
}
