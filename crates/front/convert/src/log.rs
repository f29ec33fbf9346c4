//! A controller's log, as an earlier release left it.
//!
//! A controller cannot tell by itself how much of its log is committed, so the entries keep their places and their
//! bytes. Raft settles which of them count, and [`replay`] says what those come to. See `journal/converter.md`.

use bytes::Bytes;
use floodwall_consensus::Machine;
use redb::WriteTransaction;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::tables::{Result, decode, encode, rewrite};
use crate::to_v060::log as earlier;
use crate::{to_v070, v060, v070, v080};

/// A command or a snapshot of 0.6.0 or later, which may have inherited it in turn.
#[derive(Deserialize)]
enum Stored<Own, Inherited> {
    Own(Own),
    Inherited(Inherited),
}

/// An earlier release's snapshot, and its commands since.
type Inheritance = (Option<Bytes>, Vec<Bytes>);

/// Marks every command as inherited. Its bytes then include the flag that its release gave it.
pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    rewrite::<u64>(transaction, "log", |entry| {
        let entry = unsealed(entry).ok_or_else(|| corrupted("an entry fails its checksum"))?;
        rewrite_command(entry, |command| encode(&(true, command)))
    })?;
    floodwall_consensus::inherit_snapshot(transaction)
}

/// An entry is a term, a leader, an index and a kind, and then perhaps a command. It is returned sealed.
pub(crate) fn rewrite_command(entry: &[u8], convert: impl Fn(&[u8]) -> Vec<u8>) -> Result<Vec<u8>> {
    const COMMAND: u64 = 1;
    let head @ [.., kind] = decode::<[u64; 4]>(entry)?;
    let (head, rest) = entry.split_at(encode(&head).len());
    Ok(if kind == COMMAND { sealed(&[head, &convert(rest)].concat()) } else { sealed(entry) })
}

pub(crate) fn unsealed(value: &[u8]) -> Option<&[u8]> {
    let (body, sum) = value.split_last_chunk()?;
    (xxh3_64(body).to_le_bytes() == *sum).then_some(body)
}

pub(crate) fn sealed(body: &[u8]) -> Vec<u8> {
    [body, &xxh3_64(body).to_le_bytes()].concat()
}

pub(crate) fn replay(snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<Vec<u8>> {
    Ok(encode(&state_080(snapshot, commands)?))
}

fn state_080(snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<v080::controller::State> {
    let inherit = |snapshot: Option<&[u8]>, all: &[Bytes]| state_070(snapshot, all).map(crate::state::state);
    released_state(snapshot, commands, inherit, |state, mut command| {
        state.prepare(&mut command);
        state.apply(command);
    })
}

pub(crate) fn state_070(snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<v070::controller::State> {
    let inherit =
        |snapshot: Option<&[u8]>, all: &[Bytes]| state_060(snapshot, all).map(to_v070::state::state);
    released_state(snapshot, commands, inherit, |state, command| drop(state.apply(command)))
}

pub(crate) fn state_060(snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<v060::controller::State> {
    let inherit =
        |snapshot: Option<&[u8]>, all: &[Bytes]| Ok(earlier::state(&earlier::released_state(snapshot, all)?));
    released_state(snapshot, commands, inherit, |state, command| _ = state.apply(command))
}

/// What a release made of its log, which may begin with what it inherited.
fn released_state<State: DeserializeOwned, Command: DeserializeOwned>(
    snapshot: Option<&[u8]>,
    commands: &[Bytes],
    inherit: impl Fn(Option<&[u8]>, &[Bytes]) -> Result<State>,
    apply: impl Fn(&mut State, Command),
) -> Result<State> {
    let mut image: Stored<State, Inheritance> =
        snapshot.map(decode).transpose()?.unwrap_or(Stored::Inherited(Inheritance::default()));
    let mut own = Vec::new();
    for command in commands {
        match (decode::<Stored<Bytes, Bytes>>(command)?, &mut image) {
            (Stored::Own(command), _) => own.push(command),
            (Stored::Inherited(command), Stored::Inherited((_, all))) if own.is_empty() => all.push(command),
            _ => return Err(corrupted("an inherited command follows a later one")),
        }
    }
    let mut state = match image {
        Stored::Own(state) => state,
        Stored::Inherited((snapshot, all)) => inherit(snapshot.as_deref(), &all)?,
    };
    for command in own {
        apply(&mut state, decode(&command)?);
    }
    Ok(state)
}

fn corrupted(how: &str) -> redb::Error {
    redb::Error::Corrupted(how.into())
}
