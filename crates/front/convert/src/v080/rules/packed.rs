use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Packed<T>(Bytes, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Packed<T> {
    pub(crate) fn new(items: &[T]) -> Self {
        let bytes = postcard::to_stdvec(items).expect("replicated types have a postcard form");
        Self(zstd::encode_all(&*bytes, 0).expect("writing to memory cannot fail").into(), PhantomData)
    }

    pub(crate) fn unpack(&self) -> Vec<T> {
        let bytes = zstd::decode_all(&*self.0).expect("the log's checksums have passed");
        postcard::from_bytes(&bytes).expect("it was packed from such a list")
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.len()
    }
}
