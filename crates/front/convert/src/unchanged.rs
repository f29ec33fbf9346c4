//! Two ways to build a later release's type without naming all that is in it.
//!
//! The compiler cannot check either. So in a debug build each compares the names and values that went in with those
//! that came out, and this crate's tests fail if a type has changed under it.

use ciborium::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHANGED: &str = "has changed, so its step in the converter must change too";
/// The fields that are dropped, each with a neighbour that tells its struct.
const DISUSED: &[[&str; 2]] = &[
    // An incident's only stood for what its pages had said, which the hooks keep.
    ["worst", "is_paged"],
    // It has moved to the registry.
    ["reused_from", "given_at"],
    // The blocks of 0.3.0 become 0.7.0's sketches by way of today's, and have no links.
    ["links", "families"],
];

/// A value whose fields and variants have kept their names. Their order may have changed, and a new field gets its
/// `#[serde(default)]`, which must be empty, zero, false or `None`.
#[track_caller]
pub(crate) fn same<T: Serialize + DeserializeOwned>(old: &impl Serialize) -> T {
    let mut bytes = Vec::new();
    ciborium::into_writer(old, &mut bytes).expect("writing to memory cannot fail");
    checked(old, ciborium::from_reader(&*bytes))
}

/// A struct with private fields, from the value of each, in order.
macro_rules! assemble {
    ($($fields:tt)*) => { crate::unchanged::by_position(&fields! { $($fields)* }) };
}

/// Stands for a private struct inside one that is assembled.
macro_rules! fields {
    ($($field:ident: $value:expr),* $(,)?) => {{
        #[derive(serde::Serialize)]
        struct Fields<$($field),*> { $($field: $field),* }
        Fields { $($field: $value),* }
    }};
}

#[track_caller]
pub(crate) fn by_position<T: Serialize + DeserializeOwned>(fields: &impl Serialize) -> T {
    checked(fields, postcard::from_bytes(&crate::tables::encode(fields)))
}

#[track_caller]
fn checked<T: Serialize>(old: &impl Serialize, new: Result<T, impl std::fmt::Display>) -> T {
    let name = std::any::type_name::<T>();
    match new {
        Ok(new) => {
            debug_assert!(is_kept(&tree(old), &tree(&new)), "{name} {CHANGED}");
            new
        }
        Err(error) => panic!("{name} {CHANGED}: {error}"),
    }
}

/// Gives a struct, which a path of fields leads to in a [`tree`], a new field or a new value for one.
#[track_caller]
pub(crate) fn set(within: &mut Value, path: &[&str], value: &impl Serialize) {
    let (name, rest) = path.split_first().expect("a path names a field");
    let fields = within.as_map_mut().expect("a path leads through structs");
    let at = fields.iter().position(|(key, _)| key.as_text() == Some(name)).unwrap_or_else(|| {
        fields.push(((*name).into(), Value::Null));
        fields.len() - 1
    });
    if rest.is_empty() { fields[at].1 = tree(value) } else { set(&mut fields[at].1, rest, value) }
}

/// A value in a form that can be amended before it goes to [`same`].
pub(crate) fn tree(value: &impl Serialize) -> Value {
    Value::serialized(value).expect("stored types have a CBOR form")
}

fn is_kept(old: &Value, new: &Value) -> bool {
    match (old, new) {
        (Value::Map(old), Value::Map(new)) => {
            let had = |name: &Value| old.iter().any(|(key, _)| key == name);
            let is_disused = |name: &Value| {
                DISUSED
                    .iter()
                    .any(|&[field, neighbour]| name.as_text() == Some(field) && had(&neighbour.into()))
            };
            let mut used = old.iter().filter(|(name, _)| !is_disused(name));
            used.all(|(name, old)| new.iter().any(|(key, new)| key == name && is_kept(old, new)))
                && new.iter().all(|(name, value)| had(name) || (name.is_text() && is_blank(value)))
        }
        (Value::Array(old), Value::Array(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| is_kept(old, new))
        }
        _ => old == new,
    }
}

fn is_blank(value: &Value) -> bool {
    match value {
        Value::Map(fields) => fields.iter().all(|(name, value)| name.is_text() && is_blank(value)),
        Value::Array(items) => items.iter().all(is_blank),
        _ => [Value::Null, false.into(), 0.into(), 0.0.into(), "".into()].contains(value),
    }
}

#[test]
fn a_value_may_gain_only_blank_fields_and_lose_only_disused_ones() {
    let old = tree(&fields! { worst: 1, size: 2 });
    assert!(is_kept(&old, &tree(&fields! { size: 2, worst: 1, added: false })));
    assert!(!is_kept(&old, &tree(&fields! { size: 2, worst: 1, added: true })));
    assert!(!is_kept(&old, &tree(&fields! { size: 2 })));
}
