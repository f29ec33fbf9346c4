//! The Linux packet filter, through the `nft` program.
//!
//! Everything lives in the table `inet floodwall`. Each filter has a chain and a counter named after its
//! target. The base chain finds them with one verdict map for each prefix length, the longest first, so a
//! packet costs a few lookups however many filters there are. It runs ahead of connection tracking and
//! reassembly, which a flood would otherwise exhaust.
//!
//! Every rule's comment is a digest of its chain's text. A listing therefore tells which chains are as they
//! should be, even to an enforcer that has just started, and only the others are rewritten, in one atomic
//! batch. Counters are kept through a rewrite. A table that holds anything of another form is replaced whole.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;

use floodwall_model::{Action, Class, ClassSet, Filter, Protocol, Volume};
use ipnet::IpNet;
use itertools::Itertools;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use xxhash_rust::xxh3::xxh3_64;

use super::{Edge, EdgeError, Terms};
use crate::wanted::Filters;

const TABLE: &str = "inet floodwall";
const BASE: &str = "prerouting";
const PRIORITY: i64 = -450;
const NAMED_PROTOCOLS: [u8; 6] = [1, 6, 17, 47, 50, 58];
/// IPv6 finds its neighbours by ICMP, so dropping this would cut a target off for every protocol. Only a packet
/// from the link itself can have that hop limit (RFC 4861).
const NEIGHBOUR_DISCOVERY: &str = "ip6 hoplimit 255 icmpv6 type 133-136 return";

#[derive(Clone, Debug, Default)]
pub(super) struct Nftables {
    /// Each chain's rules, by their comments.
    chains: BTreeMap<String, Vec<String>>,
    counters: BTreeMap<String, Volume>,
    limits: BTreeSet<String>,
    /// The kernel's number for the table, which changes when a ruleset is loaded.
    handle: Option<u64>,
    /// It holds something that no enforcer would have made.
    is_tampered_with: bool,
}

impl Edge for Nftables {
    async fn inspect(&mut self) -> Result<Vec<(IpNet, Volume)>, EdgeError> {
        // This makes the table if it is gone, and wakes it if it is dormant. The JSON of nft 1.0.6 cannot tell
        // which tables are dormant: it has stray memory in place of their flags.
        nft(&["add", "table", "inet", "floodwall"], "").await?;
        let json = nft(&["--json", "list", "table", "inet", "floodwall"], "").await?;
        Ok(self.read(serde_json::from_slice(&json)?))
    }

    fn is_empty(&self) -> bool {
        self.chains.iter().all(|(name, rules)| target_of(name).is_none() || rules.is_empty())
    }

    fn has(&self, filter: &Filter, _: Terms<'_>) -> bool {
        [BASE, &name_of(filter.target)].iter().all(|it| self.chains.get(*it).is_some_and(|it| !it.is_empty()))
    }

    fn agrees_with(&self, filters: &Filters, terms: Terms<'_>) -> bool {
        self.clone().script(filters, terms.trusted, false).is_empty()
    }

    async fn apply(&mut self, filters: &Filters, terms: Terms<'_>) -> Result<(), EdgeError> {
        let script = self.script(filters, terms.trusted, terms.prune);
        if !script.is_empty() {
            nft(&["--file", "-"], &script.join("\n")).await?;
        }
        Ok(())
    }
}

impl Nftables {
    /// Takes a listing as what is known, and returns how the counters have grown.
    fn read(&mut self, listing: Listing) -> Vec<(IpNet, Volume)> {
        let before = std::mem::take(self);
        let mut drops = Vec::new();
        for object in listing.nftables {
            self.is_tampered_with |= !object.is_of_our_form();
            if let Some(table) = object.table {
                self.handle = Some(table.handle);
            } else if let Some(chain) = object.chain {
                self.chains.entry(chain.name).or_default();
            } else if let Some(rule) = object.rule {
                self.chains.entry(rule.chain).or_default().push(rule.comment);
            } else if let Some(limit) = object.limit {
                self.limits.insert(limit.name);
            } else if let Some(Counter { name, packets, bytes }) = object.counter {
                let now = Volume { packets, bytes };
                // What a counter held when this process first saw it was dropped nobody knows when. The same goes for
                // one that has fallen, or came with a saved ruleset.
                let grown = before
                    .counters
                    .get(&name)
                    .filter(|_| before.handle == self.handle)
                    .map(|old| now.zip(*old, u64::saturating_sub));
                drops.extend(target_of(&name).zip(grown));
                self.counters.insert(name, now);
            }
        }
        drops
    }

    /// The commands that bring the table into line. It is taken that they will succeed.
    fn script(&mut self, filters: &Filters, trusted: &[IpNet], prune: bool) -> Vec<String> {
        let mut script = Vec::new();
        if prune && self.is_tampered_with {
            *self = Self::default();
            script.extend(["delete", "add"].map(|verb| format!("{verb} table {TABLE}")));
        }
        for filter in filters.values() {
            self.write_filter(filter, &mut script);
        }
        let is_unwanted = |name: &String| {
            prune && name != BASE && target_of(name).is_none_or(|it| !filters.contains_key(&it))
        };
        let targets = self.chains.keys().filter(|name| !is_unwanted(name)).filter_map(|name| target_of(name));
        let base = commented(base_rules(targets, trusted), "");
        if !self.holds(BASE, &base) {
            script.push(format!(
                "add chain {TABLE} {BASE} {{ type filter hook prerouting priority {PRIORITY}; }}"
            ));
            script.push(format!("flush chain {TABLE} {BASE}"));
            self.add_rules(BASE, base, &mut script);
        }
        // A chain cannot be deleted while another jumps to it.
        let unwanted: Vec<_> = self.chains.extract_if(.., |name, _| is_unwanted(name)).collect();
        for verb in ["flush", "delete"] {
            script.extend(unwanted.iter().map(|(name, _)| format!("{verb} chain {TABLE} {name}")));
        }
        let counters = self.counters.extract_if(.., |name, _| is_unwanted(name));
        script.extend(counters.map(|(name, _)| format!("delete counter {TABLE} {name}")));
        script.extend(
            self.limits.extract_if(.., is_unwanted).map(|name| format!("delete limit {TABLE} {name}")),
        );
        script
    }

    fn write_filter(&mut self, filter: &Filter, script: &mut Vec<String>) {
        let name = name_of(filter.target);
        let rules = commented(filter_rules(filter, &name), &format!("{:?}", filter.action));
        if self.holds(&name, &rules) {
            return;
        }
        script
            .extend(["add chain", "flush chain", "add counter"].map(|verb| format!("{verb} {TABLE} {name}")));
        self.counters.entry(name.clone()).or_default();
        if self.limits.remove(&name) {
            script.push(format!("delete limit {TABLE} {name}"));
        }
        if let Action::RateLimit { bps } = filter.action {
            // The kernel multiplies the rate by a second's nanoseconds, which must fit in 64 bits.
            let bytes = (bps / 8).clamp(1, u64::MAX / 1_000_000_000);
            script.push(format!("add limit {TABLE} {name} {{ rate over {bytes} bytes/second; }}"));
            self.limits.insert(name.clone());
        }
        self.add_rules(&name, rules, script);
    }

    fn holds(&self, chain: &str, rules: &Commented) -> bool {
        self.chains.get(chain).is_some_and(|comments| {
            comments.len() == rules.rules.len() && comments.iter().all(|comment| *comment == rules.digest)
        })
    }

    fn add_rules(&mut self, chain: &str, Commented { rules, digest }: Commented, script: &mut Vec<String>) {
        script
            .extend(rules.iter().map(|rule| format!("add rule {TABLE} {chain} {rule} comment \"{digest}\"")));
        self.chains.insert(chain.to_owned(), vec![digest; rules.len()]);
    }
}

struct Commented {
    rules: Vec<String>,
    digest: String,
}

/// `unwritten` is whatever else the chain's behaviour depends on.
fn commented(rules: Vec<String>, unwritten: &str) -> Commented {
    Commented { digest: format!("{:016x}", xxh3_64((rules.concat() + unwritten).as_bytes())), rules }
}

fn base_rules(targets: impl Iterator<Item = IpNet>, trusted: &[IpNet]) -> Vec<String> {
    let mut by_length = BTreeMap::<_, Vec<_>>::new();
    for target in targets {
        let jump = format!("{} : jump {}", target.addr(), name_of(target));
        by_length.entry((family(target), Reverse(target.netmask()))).or_default().push(jump);
    }
    let spared = trusted.iter().chunk_by(|source| family(**source));
    let spared = spared
        .into_iter()
        .map(|(family, mut sources)| format!("{family} saddr {{ {} }} return", sources.join(", ")));
    let jumps = by_length.into_iter().map(|((family, Reverse(mask)), jumps)| {
        format!("{family} daddr & {mask} vmap {{ {} }}", jumps.join(", "))
    });
    [NEIGHBOUR_DISCOVERY.into()].into_iter().chain(spared).chain(jumps).collect()
}

fn filter_rules(filter: &Filter, name: &str) -> Vec<String> {
    let (family, classes) = (family(filter.target), filter.classes);
    let mut matches = Vec::new();
    if classes == ClassSet::ALL {
        matches.push(String::new());
    } else {
        // A set for each rule would cost the kernel seconds in a large batch.
        for protocol in classes.whole_protocols() {
            let numbers = NAMED_PROTOCOLS.iter();
            if protocol == Protocol::Other {
                let none_in = |field| numbers.clone().map(|number| format!("{field} != {number}")).join(" ");
                matches.push(none_in("meta l4proto"));
                // The kernel finds no protocol in a later fragment of an extension header.
                matches.extend((family == "ip6").then(|| none_in("frag nexthdr") + " frag frag-off != 0"));
            } else {
                let own = numbers.filter(|number| Class::of(**number, 0, 0, false).protocol() == protocol);
                matches.extend(own.map(|number| format!("meta l4proto {number}")));
            }
        }
        matches.extend(
            classes.signatures().filter_map(Class::matched_port).map(|port| format!("udp sport {port}")),
        );
        matches.extend(classes.signatures().filter_map(|class| match class {
            Class::Syn => Some("tcp flags & (syn | ack) == syn".into()),
            Class::Fragment if family == "ip" => Some("ip protocol 17 ip frag-off & 0x1fff != 0".into()),
            Class::Fragment => Some("frag nexthdr 17 frag frag-off != 0".into()),
            _ => None,
        }));
    }
    let drop = format!("counter name \"{name}\" drop");
    let verdicts = match filter.action {
        Action::Drop => vec![drop],
        // What a rate limit lets through goes on to the wider filters.
        Action::RateLimit { .. } => vec![format!("limit name \"{name}\" {drop}"), "return".into()],
    };
    let spared = (!filter.except.is_empty())
        .then(|| format!("{family} daddr {{ {} }} return", filter.except.iter().join(", ")));
    let rules =
        matches.iter().cartesian_product(&verdicts).map(|(matched, verdict)| format!("{matched} {verdict}"));
    spared.into_iter().chain(rules).collect()
}

fn family(net: IpNet) -> &'static str {
    if net.addr().is_ipv4() { "ip" } else { "ip6" }
}

/// Names cannot hold colons.
fn name_of(target: IpNet) -> String {
    format!("to_{target}").replace(':', "-")
}

fn target_of(name: &str) -> Option<IpNet> {
    name.strip_prefix("to_")?.replace('-', ":").parse().ok()
}

async fn nft(arguments: &[&str], input: &str) -> Result<Vec<u8>, EdgeError> {
    let mut command = Command::new("nft");
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn()?;
    let mut stdin = child.stdin.take().expect("stdin is piped");
    // If nft stops reading, its exit status says why.
    let write = async move { drop(stdin.write_all(input.as_bytes()).await) };
    let output = tokio::join!(biased; write, child.wait_with_output()).1?;
    if !output.status.success() {
        let error = String::from_utf8_lossy(&output.stderr);
        return Err(EdgeError::Nft(error.lines().next().unwrap_or_default().into()));
    }
    Ok(output.stdout)
}

#[derive(Deserialize)]
struct Listing {
    nftables: Vec<Object>,
}

/// One of these is set, or none for a kind that no enforcer makes.
#[derive(Deserialize)]
struct Object {
    metainfo: Option<IgnoredAny>,
    table: Option<Table>,
    chain: Option<Chain>,
    rule: Option<Rule>,
    counter: Option<Counter>,
    limit: Option<Named>,
}

impl Object {
    fn is_of_our_form(&self) -> bool {
        if let Some(Chain { name, hook, prio, policy }) = &self.chain {
            return match (hook.as_deref(), prio, policy.as_deref()) {
                (Some("prerouting"), Some(PRIORITY), Some("accept")) => name == BASE,
                (None, ..) => target_of(name).is_some(),
                _ => false,
            };
        }
        let name = self.counter.as_ref().map(|it| &it.name).or(self.limit.as_ref().map(|it| &it.name));
        name.is_some_and(|name| target_of(name).is_some())
            || self.metainfo.is_some()
            || self.table.is_some()
            || self.rule.is_some()
    }
}

#[derive(Deserialize)]
struct Table {
    handle: u64,
}

#[derive(Deserialize)]
struct Chain {
    name: String,
    hook: Option<String>,
    prio: Option<i64>,
    policy: Option<String>,
}

#[derive(Deserialize)]
struct Named {
    name: String,
}

#[derive(Deserialize)]
struct Rule {
    chain: String,
    #[serde(default)]
    comment: String,
}

#[derive(Deserialize)]
struct Counter {
    name: String,
    packets: u64,
    bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_rules_need_no_sets() {
        let filter = Filter {
            rule_id: "r1".into(),
            target: "10.0.0.7/32".parse().unwrap(),
            classes: Protocol::Icmp.classes() | Protocol::Other.classes(),
            except: Vec::new(),
            action: Action::Drop,
            mitigation: Default::default(),
        };
        let rules = filter_rules(&filter, "name");
        assert!(rules.len() == 3 && rules.iter().all(|rule| !rule.contains('{')), "{rules:?}");
    }

    #[test]
    fn a_counter_that_is_set_back_to_a_saved_value_has_not_grown_by_that_value() {
        let (mut edge, name) = (Nftables::default(), name_of("10.0.0.7/32".parse().unwrap()));
        let grown = [60_000, 66_000, 61_000, 63_000].map(|packets| {
            let listing = serde_json::json!({ "nftables": [{ "counter": { "name": name, "packets": packets, "bytes": 0 } }] });
            edge.read(serde_json::from_value(listing).unwrap()).iter().map(|(_, grown)| grown.packets).sum::<u64>()
        });
        assert_eq!(grown, [0, 6000, 0, 2000]);
    }
}
