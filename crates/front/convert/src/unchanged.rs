//! Two ways to build a later release's type without naming all that is in it.
//!
//! The compiler cannot check either. So in a debug build each compares the names and values that went in with those
//! that came out, and this crate's tests fail if a type has changed under it.

use ciborium::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHANGED: &str = "has changed, so its step in the converter must change too";
/// The fields that no release reads any more. An incident's `worst` only stood for what its pages had said, which the hooks keep.
const DISUSED: [&str; 1] = ["worst"];

/// A value whose fields and variants have kept their names. Their order may have changed, and a new field gets its
/// `#[serde(default)]`, or `None`.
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

fn tree(value: &impl Serialize) -> Value {
    Value::serialized(value).expect("stored types have a CBOR form")
}

fn is_kept(old: &Value, new: &Value) -> bool {
    match (old, new) {
        (Value::Map(old), Value::Map(new)) => {
            let mut used =
                old.iter().filter(|(name, _)| name.as_text().is_none_or(|it| !DISUSED.contains(&it)));
            used.all(|(name, old)| new.iter().any(|(key, new)| key == name && is_kept(old, new)))
        }
        (Value::Array(old), Value::Array(new)) => {
            old.len() == new.len() && old.iter().zip(new).all(|(old, new)| is_kept(old, new))
        }
        _ => old == new,
    }
}
