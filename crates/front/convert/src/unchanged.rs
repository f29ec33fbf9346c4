//! Two ways to build one of today's types without naming all that is in it.
//!
//! The compiler cannot check either. So in a debug build each compares the names and values that went in with those
//! that came out, and this crate's tests fail if a type has changed under it.

use serde::Serialize;
use serde::de::DeserializeOwned;

const CHANGED: &str = "has changed, so its step in the converter must change too";

/// A value whose fields and variants have kept their names. Their order may have changed.
#[track_caller]
pub(crate) fn same<T: Serialize + DeserializeOwned>(old: &impl Serialize) -> T {
    checked(old, serde_json::from_slice(&serde_json::to_vec(old).expect("released types have a JSON form")))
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
            debug_assert!(
                serde_json::to_value(old).ok() == serde_json::to_value(&new).ok(),
                "{name} {CHANGED}"
            );
            new
        }
        Err(error) => panic!("{name} {CHANGED}: {error}"),
    }
}
