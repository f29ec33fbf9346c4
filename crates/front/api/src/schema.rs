//! How the shared vocabulary's types look in JSON, for the OpenAPI document.

use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{ObjectBuilder, Schema, Type};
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
