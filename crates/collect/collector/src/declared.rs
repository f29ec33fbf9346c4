//! The names of the exports that the operator has declared to be copies or parts.
//!
//! All of an export's line cards share its name, so a replica counts it or leaves it out whole. The name also says how it
//! stands to its router's other exports, so no replica needs the plan or a single record to know that.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_flow::StreamId;
use floodwall_model::routers::{ExportKind, Settings};
use floodwall_wire::dual::{COPIES, PARTS, Source};
use xxhash_rust::xxh3::xxh3_64;

/// Where a name has its format, and the place of its address among its router's. Below them it numbers kin as any other does.
const FORMAT_BIT: u32 = 40;
const ADDRESS_BIT: u32 = 48;

/// Each address's names, less their format.
#[derive(Default, PartialEq)]
pub(crate) struct Declared(BTreeMap<IpAddr, Source>);

impl Declared {
    pub(crate) fn new(settings: &Settings) -> Self {
        let mut names = BTreeMap::new();
        for router in &settings.routers {
            let kind = match router.exports {
                Some(ExportKind::Copies) => COPIES,
                Some(ExportKind::Parts) => PARTS,
                None => continue,
            };
            let kin = match router.address.to_canonical() {
                IpAddr::V4(address) => address.to_bits(),
                IpAddr::V6(address) => xxh3_64(&address.octets()) as u32,
            };
            let name = |place: Source| kind | place << ADDRESS_BIT | Source::from(kin);
            names.extend(router.addresses().zip((0..).map(name)));
        }
        Self(names)
    }

    pub(crate) fn export_of(&self, stream: &StreamId) -> Option<Source> {
        Some(self.0.get(&stream.source.ip())? | (stream.format as Source) << FORMAT_BIT)
    }
}
