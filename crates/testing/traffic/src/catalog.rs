//! The services and the vectors that a scenario can name. Their shares are made up, and are from no capture.

use std::collections::HashMap;
use std::sync::Arc;

use floodwall_model::{Protocol, Selector};

use crate::mix::Mix;
use crate::pattern::Pattern;
use crate::random::Dice;
use crate::scenario::ScenarioError;

/// The name of the background's traffic.
pub(crate) const ORDINARY: &str = "ordinary";

/// The first kind of packet in each is the one that an aimed flood takes after.
const SERVICES: [(&str, &str); 7] = [
    (
        ORDINARY,
        "360 tcp length 1500; 180 tcp length 60; 180 tcp flags psh,ack; 20 tcp flags syn length 60-123; \
         110 udp length 1500; 55 udp length 60; 55 udp; 20 udp src-port 53 dst-port 32768-65535 length 60-123; \
         4 udp src-port 123 dst-port 32768-65535 length 60-123; 4 udp fragment; 12 icmp length 60-123; \
         8 gre; 12 esp; 4 other",
    ),
    (
        "web",
        "38 tcp length 52; 8 tcp length 40; 16 tcp flags psh,ack length 80-900; 6 tcp length 1380-1500; \
         3 tcp flags syn length 52-64; 3 tcp flags fin,ack length 52; 3 tcp dst-port 80 length 52; \
         16 udp length 53-95; 6 udp length 1200-1380; 1 icmp length 84",
    ),
    (
        "quic",
        "58 udp length 53-95; 12 udp length 96-700; 12 udp length 1228-1380; 12 tcp length 52; \
         4 tcp flags psh,ack length 80-900; 1 tcp flags syn length 60; 1 icmp length 84",
    ),
    (
        "game",
        "88 udp src-port 1024-65535 dst-port 7777 length 56-220; 5 udp src-port 1024-65535 dst-port 7777 length 221-1200; \
         3 udp dst-port 7778 length 53; 3 tcp dst-port 7777 length 52-400; 1 icmp length 84",
    ),
    (
        "dns",
        "86 udp src-port 1024-65535 dst-port 53 length 60-110; 9 udp src-port 1024-65535 dst-port 53 length 111-160; \
         3 tcp dst-port 53 length 52-140; 1 tcp dst-port 53 flags syn length 60; 1 icmp length 84",
    ),
    (
        "voip",
        "62 udp src-port 1024-65535 dst-port 16384-32767 length 200; \
         28 udp src-port 1024-65535 dst-port 16384-32767 length 60-180; 6 udp src-port 5060 dst-port 5060 length 350-1300; \
         3 tcp dst-port 5061 length 52-1200; 1 icmp length 84",
    ),
    (
        "broadband",
        "38 tcp src-port 443 dst-port 1024-65535 length 1400-1500; 8 tcp src-port 443 dst-port 1024-65535 length 52; \
         9 tcp src-port 443 dst-port 1024-65535 flags psh,ack length 80-1399; \
         1 tcp src-port 443 dst-port 1024-65535 flags syn,ack length 60; \
         28 udp src-port 443 dst-port 1024-65535 length 1228-1400; 12 udp src-port 1024-65535 dst-port 1024-65535 length 60-1400; \
         3 udp src-port 53 dst-port 1024-65535 length 80-400; 1 icmp length 84",
    ),
];

const VECTORS: [(&str, &str); 16] = [
    ("tcp", "tcp length 60"),
    ("udp", "udp length 512"),
    ("icmp", "icmp length 60"),
    ("gre", "gre length 512"),
    ("esp", "esp length 512"),
    ("other", "other length 512"),
    ("syn", "tcp flags syn length 60"),
    ("fragment", "udp fragment length 1400"),
    ("dns", "udp src-port 53 dst-port 32768-65535 length 1400"),
    ("ntp", "udp src-port 123 dst-port 32768-65535 length 468"),
    ("memcached", "udp src-port 11211 dst-port 32768-65535 length 1400"),
    ("ssdp", "udp src-port 1900 dst-port 32768-65535 length 320"),
    ("cldap", "udp src-port 389 dst-port 32768-65535 length 1400"),
    ("chargen", "udp src-port 19 dst-port 32768-65535 length 512"),
    ("snmp", "udp src-port 161 dst-port 32768-65535 length 512"),
    ("ws_discovery", "udp src-port 3702 dst-port 32768-65535 length 512"),
];

/// The vector that no match can tell from the service.
pub(crate) const MIMIC: &str = "mimic";

/// Reads each text once, so that floods share their tables in the processor's caches.
#[derive(Default)]
pub(crate) struct Catalog(HashMap<String, Arc<Mix>>);

impl Catalog {
    pub(crate) fn service(&mut self, name: &str) -> Result<Arc<Mix>, ScenarioError> {
        self.read(name, &SERVICES)
    }

    pub(crate) fn vector(
        &mut self,
        name: &str,
        service: &Mix,
        dice: Dice,
    ) -> Result<Arc<Mix>, ScenarioError> {
        let main = service.patterns()[0].1;
        let has_ports = matches!(main.protocol, Protocol::Tcp | Protocol::Udp);
        let aimed = |dst_port, length| {
            let ports = |range| Some(range).filter(|_| has_ports);
            let (src_port, dst_port, length) = (ports((1024, 65_535)), ports(dst_port), Some(length));
            let like = Selector { src_port, dst_port, length, ..Selector::whole(main.protocol) };
            vec![(1.0, Pattern::new(like).expect("it has no source, and fits a frame"))]
        };
        let is_alike = |it: &Pattern| (it.protocol, it.dst_port) == (main.protocol, main.dst_port);
        let alike = service.patterns().iter().copied().filter(|(share, it)| *share > 0.0 && is_alike(it));
        let length = 64 + dice.below(0, 1300) as u16;
        Ok(Arc::new(Mix::new(&match name {
            "one_length" => aimed(main.dst_port, (length, length)),
            "any_length" => aimed(main.dst_port, (300, 1200)),
            "any_port" => aimed((1, 65_535), (60, 1500)),
            "botnet" => alike.map(|(share, it)| (share, it.in_one_network(dice.bits(1)))).collect(),
            MIMIC => alike.collect(),
            _ => return self.read(name, &VECTORS),
        })))
    }

    fn read(&mut self, name: &str, known: &[(&str, &str)]) -> Result<Arc<Mix>, ScenarioError> {
        let text = known.iter().find(|(known, _)| *known == name).map_or(name, |(_, text)| text);
        if !self.0.contains_key(text) {
            self.0.insert(text.to_owned(), Mix::parse(text)?.into());
        }
        Ok(self.0[text].clone())
    }
}
