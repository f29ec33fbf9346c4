//! Putting another program in this process's place, with its sockets.
//!
//! Every later release must take what this one hands over, so fields may be added and none may change. The new program gets the same
//! arguments, and finds its own process id in [`VARIABLE`]. Its standard input is then a Unix socket with one datagram, whose
//! rights are a file with [`Letter`] as JSON and then the listening sockets. So no descriptor is open in any other program that
//! either of them starts.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufReader, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use floodwall_node::Notes;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use crate::oscillator;

const VARIABLE: &str = "FLOODWALL_HANDOVER";
const MOST_RIGHTS: usize = 16;
const BACKLOG: i32 = 4096;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Letter {
    /// The reading of `CLOCK_MONOTONIC` from which the node counts, so that moments in the notes keep their meaning.
    origin_us: i64,
    notes: Notes,
    /// Where new programs are installed.
    path: PathBuf,
}

/// What a process has from the program before it, and keeps for the next.
pub struct Handover {
    letter: Letter,
    sockets: Mutex<Vec<Socket>>,
}

/// The path by which this program was started. Unlike `current_exe`, it goes on leading through any symbolic link.
pub fn started_from() -> io::Result<PathBuf> {
    std::path::absolute(OsStr::from_bytes(rustix::param::linux_execfn().to_bytes()))
}

impl Handover {
    /// That of a process in which no program ran before.
    pub fn fresh() -> io::Result<Self> {
        let letter =
            Letter { origin_us: oscillator::system_us(), notes: Notes::new(), path: started_from()? };
        Ok(Self { letter, sockets: Mutex::default() })
    }

    /// Takes whatever was handed over. Sockets on other `addresses` are closed, since the configuration has changed.
    pub fn receive(addresses: &[SocketAddr]) -> io::Result<Self> {
        match std::env::var(VARIABLE).is_ok_and(|id| id == std::process::id().to_string()) {
            true => Self::read(io::stdin(), addresses),
            false => Self::fresh(),
        }
    }

    fn read(from: impl AsFd, addresses: &[SocketAddr]) -> io::Result<Self> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_RIGHTS))];
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
        recvmsg(from, &mut [IoSliceMut::new(&mut [0])], &mut rights, flags)?;
        let Some(RecvAncillaryMessage::ScmRights(mut all)) = rights.drain().next() else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let letter = File::from(all.next().ok_or(io::ErrorKind::InvalidData)?);
        let mut sockets = Vec::from_iter(all.map(Socket::from));
        sockets.retain(|socket| address_of(socket).is_some_and(|it| addresses.contains(&it)));
        Ok(Self { letter: serde_json::from_reader(BufReader::new(letter))?, sockets: sockets.into() })
    }

    /// Where new programs are installed.
    pub fn path(&self) -> &Path {
        &self.letter.path
    }

    pub(crate) fn origin_us(&self) -> i64 {
        self.letter.origin_us
    }

    pub(crate) fn notes(&self) -> Notes {
        self.letter.notes.clone()
    }

    /// The listener that was handed over, or else a new one.
    pub fn listen(&self, address: SocketAddr) -> io::Result<TcpListener> {
        if let Some(inherited) = self.find(Type::STREAM, address)? {
            return Ok(inherited.into());
        }
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        self.keep(&socket)?;
        Ok(socket.into())
    }

    /// The UDP socket that was handed over, if one was.
    pub fn datagrams(&self, address: SocketAddr) -> io::Result<Option<UdpSocket>> {
        Ok(self.find(Type::DGRAM, address)?.map(Socket::into))
    }

    /// Keeps a new socket open for the next program.
    pub fn keep(&self, socket: impl AsFd) -> io::Result<()> {
        self.sockets.lock().unwrap().push(socket.as_fd().try_clone_to_owned()?.into());
        Ok(())
    }

    fn find(&self, kind: Type, address: SocketAddr) -> io::Result<Option<Socket>> {
        let is_it = |it: &&Socket| it.r#type().ok() == Some(kind) && address_of(it) == Some(address);
        self.sockets.lock().unwrap().iter().find(is_it).map(Socket::try_clone).transpose()
    }

    /// Returns only if `program` cannot be started.
    pub fn execute(&self, program: &Path, notes: Notes) -> io::Error {
        let mut command = Command::new(program);
        command.args(std::env::args_os().skip(1)).env(VARIABLE, std::process::id().to_string());
        match self.write(notes) {
            Ok(letter) => command.stdin(std::os::fd::OwnedFd::from(letter)).exec(),
            Err(error) => error,
        }
    }

    /// Returns the socket from which to read it.
    fn write(&self, notes: Notes) -> io::Result<UnixDatagram> {
        let json = serde_json::to_vec(&Letter { notes, path: self.letter.path.clone(), ..self.letter })?;
        let letter = File::from(memfd_create("letter", MemfdFlags::CLOEXEC)?);
        letter.write_all_at(&json, 0)?;
        let sockets = self.sockets.lock().unwrap();
        let all = Vec::from_iter([letter.as_fd()].into_iter().chain(sockets.iter().map(AsFd::as_fd)));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_RIGHTS))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        rights.push(SendAncillaryMessage::ScmRights(&all));
        let (near, far) = UnixDatagram::pair()?;
        sendmsg(near, &[IoSlice::new(&[0])], &mut rights, SendFlags::empty())?;
        Ok(far)
    }
}

fn address_of(socket: &Socket) -> Option<SocketAddr> {
    socket.local_addr().ok()?.as_socket()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_that_comes_between_two_programs_waits_for_the_second() {
        let old = Handover::fresh().unwrap();
        let [kept, moved] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [address, former] = [&kept, &moved].map(|it| it.local_addr().unwrap());
        [kept, moved].into_iter().for_each(|it| old.keep(it).unwrap());
        let notes = Notes::from([("read".into(), 7.into()), ("long".into(), "x".repeat(1 << 20).into())]);
        let (letter, origin_us) = (old.write(notes.clone()).unwrap(), old.origin_us());
        drop(old);
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"flow", address).unwrap();

        let new = Handover::read(letter, &[address]).unwrap();
        assert_eq!((new.notes(), new.origin_us()), (notes, origin_us));
        assert_eq!(new.datagrams(address).unwrap().unwrap().recv(&mut [0; 9]).unwrap(), 4);
        assert!(new.datagrams(former).unwrap().is_none());
    }

    /// Later releases must go on passing this as it stands.
    #[test]
    fn the_letter_keeps_its_form() {
        let json = r#"{"origin_us":5,"notes":{"a":1},"path":"/usr/bin/floodwall"}"#;
        assert_eq!(serde_json::to_string(&serde_json::from_str::<Letter>(json).unwrap()).unwrap(), json);
    }
}
