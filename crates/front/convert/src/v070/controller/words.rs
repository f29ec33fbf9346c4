//! The words in which the audit log and refusals name a match.

use std::fmt;

use crate::v070::model::{Action, Match, Mitigation, Selector};

/// It is only ever given one.
pub(crate) fn matches(&[Match { selector, action }]: &[Match; 1]) -> String {
    let whole = Selector::whole_classes([selector].into_iter());
    let protocols = whole.whole_protocols().map(|protocol| protocol.to_string());
    let names = protocols.chain(whole.signatures().map(|class| class.to_string()));
    let coarse = (!whole.is_empty()).then(|| Vec::from_iter(names).join(","));
    let fine = (!selector.classes().without(whole).is_empty()).then(|| selector.to_string());
    let each = coarse.into_iter().chain(fine).map(|what| match action {
        Action::Drop => what,
        Action::RateLimit { bps } => format!("{what} over {}", rate(bps)),
    });
    Vec::from_iter(each).join("; ")
}

fn rate(bps: u64) -> String {
    let (mut amount, mut prefix) = (bps as f64, "");
    for larger in ["k", "M", "G", "T", "P"] {
        if amount >= 999.5 {
            (amount, prefix) = (amount / 1000.0, larger);
        }
    }
    let decimals =
        if prefix.is_empty() { 0 } else { usize::from(amount < 99.95) + usize::from(amount < 9.995) };
    format!("{amount:.decimals$} {prefix}bps")
}

impl fmt::Display for Mitigation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["filter", "divert", "blackhole"][self.strength()])
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.protocol.fmt(f)?;
        self.src.iter().try_for_each(|src| write!(f, " src {src}"))?;
        for (word, range) in
            [("src-port", self.src_port), ("dst-port", self.dst_port), ("length", self.length)]
        {
            match range {
                Some((first, last)) if first == last => write!(f, " {word} {first}")?,
                Some((first, last)) => write!(f, " {word} {first}-{last}")?,
                None => {}
            }
        }
        if let Some(flags) = self.tcp_flags {
            let named =
                names(flags.set).map(String::from).chain(names(flags.clear).map(|name| format!("!{name}")));
            write!(f, " flags {}", Vec::from_iter(named).join(","))?;
        }
        f.write_str(if self.fragment { " fragment" } else { "" })
    }
}

fn names(mask: u8) -> impl Iterator<Item = &'static str> {
    let all = ["fin", "syn", "rst", "psh", "ack", "urg"].into_iter().enumerate();
    all.filter(move |(bit, _)| mask >> bit & 1 != 0).map(|(_, name)| name)
}
