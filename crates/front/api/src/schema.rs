//! How the shared vocabulary's types look in JSON, for the OpenAPI document.

use utoipa::openapi::schema::{ArrayBuilder, ObjectBuilder, OneOfBuilder, Schema, Type};
use utoipa::openapi::{Ref, RefOr};
use utoipa::{PartialSchema, ToSchema};

macro_rules! schema {
    ($name:ident, $description:literal, $kind:ident, $fields:expr) => {
        pub(crate) enum $name {}

        impl ToSchema for $name {}

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                object($description, Type::$kind, &$fields)
            }
        }
    };
}

schema!(
    Count,
    "Flow records, and their packets and bytes times the sampling rate.",
    Integer,
    ["records", "packets", "bytes"]
);
schema!(Limit, "Packets and bits a second on the wire.", Integer, ["pps", "bps"]);
schema!(Volume, "Packets and bytes on the wire.", Integer, ["packets", "bytes"]);
schema!(
    Missing,
    "What a partial period lacks: a collector, an exporter or a shard.",
    String,
    ["kind", "name", "reason"]
);

fn object(description: &str, kind: Type, fields: &[&str]) -> RefOr<Schema> {
    let add = |object: ObjectBuilder, field: &&str| {
        object.property(*field, ObjectBuilder::new().schema_type(kind.clone())).required(*field)
    };
    fields.iter().fold(ObjectBuilder::new().description(Some(description)), add).into()
}

/// A packet is hit if it meets every field that is given.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes `JsonMatch`")]
pub(crate) struct Match {
    /// `tcp`, `udp`, `icmp`, `gre`, `esp` or `other`.
    protocol: String,
    /// The senders' network.
    #[schema(nullable = false)]
    src: Option<String>,
    /// The first and the last port.
    #[schema(nullable = false, min_items = 2, max_items = 2)]
    src_port: Option<Vec<u16>>,
    /// The first and the last port.
    #[schema(nullable = false, min_items = 2, max_items = 2)]
    dst_port: Option<Vec<u16>>,
    /// The least and the greatest length, with the IP header.
    #[schema(nullable = false, min_items = 2, max_items = 2)]
    length: Option<Vec<u16>>,
    #[schema(nullable = false)]
    tcp_flags: Option<TcpFlags>,
    /// Only fragments after the first, which ports and flags never match.
    #[schema(nullable = false)]
    fragment: Option<bool>,
    /// Without it, the match drops.
    #[schema(nullable = false)]
    rate_limit_bps: Option<u64>,
}

/// Flags by name, such as `syn` and `ack`.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes `JsonFlags`")]
pub(crate) struct TcpFlags {
    #[schema(required = false)]
    set: Vec<String>,
    #[schema(required = false)]
    clear: Vec<String>,
}

/// A match as an operator may give it.
pub(crate) enum MatchOrText {}

impl ToSchema for MatchOrText {}

impl PartialSchema for MatchOrText {
    fn schema() -> RefOr<Schema> {
        OneOfBuilder::new().item(Ref::from_schema_name(Match::name())).item(String::schema()).into()
    }
}

/// A pair. A tuple's own schema has `"items": false`, which generators of clients refuse.
pub(crate) enum SecondAndVolume {}

impl ToSchema for SecondAndVolume {}

impl PartialSchema for SecondAndVolume {
    fn schema() -> RefOr<Schema> {
        let either = OneOfBuilder::new().item(i64::schema()).item(Ref::from_schema_name(Volume::name()));
        ArrayBuilder::new().items(either).min_items(Some(2)).max_items(Some(2)).into()
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, JsonMatch};
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_match_is_described_with_the_fields_that_it_has() {
        let selector = "tcp src 192.0.2.0/24 src-port 1 dst-port 2 length 60 flags syn".parse().unwrap();
        let action = Action::rate_limit(1_000_000).unwrap();
        let full = json!(JsonMatch { fragment: true, ..floodwall_model::Match { selector, action }.into() });
        let names = |object: &Value| {
            std::collections::BTreeSet::from_iter(object.as_object().unwrap().keys().cloned())
        };
        assert_eq!(names(&json!(Match::schema())["properties"]), names(&full));
        assert_eq!(names(&json!(TcpFlags::schema())["properties"]), names(&full["tcp_flags"]));
    }
}
