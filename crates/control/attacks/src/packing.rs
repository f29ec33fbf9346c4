//! The stored form of a record's parts.
//!
//! The database checks its pages only as it is opened, and a figure that has grown by a flipped bit wins every merge. So
//! each value ends with a checksum of itself and its key.

use std::cell::RefCell;
use std::io::Read;

use redb::Error;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zstd::bulk::Compressor;
use zstd::stream::read::Decoder;
use zstd::zstd_safe::DCtx;

thread_local! {
    // Making a context costs more than packing a record with it.
    static PACKER: RefCell<Compressor<'static>> = Compressor::new(1).expect("the level is valid").into();
    static UNPACKER: RefCell<DCtx<'static>> = DCtx::create().into();
}

fn corrupted(error: impl ToString) -> Error {
    Error::Corrupted(error.to_string())
}

fn checksum((at, id): (i64, &str), value: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(value, xxh3_64_with_seed(id.as_bytes(), at.cast_unsigned())).to_le_bytes()
}

pub fn seal(key: (i64, &str), value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("a record has a postcard form");
    bytes.extend(checksum(key, &bytes));
    bytes
}

pub fn unseal<T: DeserializeOwned>(key: (i64, &str), bytes: &[u8]) -> Result<T, Error> {
    match bytes.split_last_chunk() {
        Some((value, sum)) if *sum == checksum(key, value) => postcard::from_bytes(value).map_err(corrupted),
        _ => Err(corrupted("a record fails its checksum")),
    }
}

pub fn pack(key: (i64, &str), value: &impl Serialize) -> Vec<u8> {
    PACKER
        .with_borrow_mut(|packer| packer.compress(&seal(key, value)))
        .expect("writing to memory cannot fail")
}

pub fn unpack<T: DeserializeOwned>(key: (i64, &str), bytes: &[u8]) -> Result<T, Error> {
    unseal(key, &decompress(bytes)?)
}

pub fn decompress(bytes: &[u8]) -> Result<Vec<u8>, Error> {
    let mut plain = Vec::new();
    let unpack = |context: &mut DCtx<'static>| {
        // A damaged value leaves the context in the middle of its frame.
        _ = context.reset(zstd::zstd_safe::ResetDirective::SessionOnly);
        Decoder::with_context(bytes, context).read_to_end(&mut plain)
    };
    UNPACKER.with_borrow_mut(unpack).map_err(corrupted)?;
    Ok(plain)
}
