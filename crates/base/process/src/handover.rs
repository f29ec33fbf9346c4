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
use rustix::process::{Pid, WaitOptions, waitpid};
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
    /// Those that were handed over on addresses which the configuration no longer has.
    former: Mutex<Vec<Socket>>,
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
        Ok(Self { letter, sockets: Mutex::default(), former: Mutex::default() })
    }

    /// Takes whatever was handed over. Sockets that are on none of `addresses` stay only until the new ones are bound.
    pub fn receive(addresses: &[SocketAddr]) -> io::Result<Self> {
        match std::env::var(VARIABLE).is_ok_and(|id| id == std::process::id().to_string()) {
            true => Self::read(io::stdin(), addresses).inspect(|_| bury_orphans()),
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
        let is_wanted = |socket: &Socket| address_of(socket).is_some_and(|it| addresses.contains(&it));
        let (sockets, former): (Vec<_>, _) = all.map(Socket::from).partition(is_wanted);
        let letter = serde_json::from_reader(BufReader::new(letter))?;
        Ok(Self { letter, sockets: sockets.into(), former: former.into() })
    }

    /// The addresses of its sockets.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.sockets.lock().unwrap().iter().filter_map(address_of).collect()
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
        self.claim(Type::STREAM, address, || listen(address), |socket| Ok(socket.into()))
    }

    /// The same for a UDP socket, of which the caller makes its own kind.
    pub fn datagrams<T: AsFd>(
        &self,
        address: SocketAddr,
        bind: impl FnOnce() -> io::Result<T>,
        inherit: impl FnOnce(UdpSocket) -> io::Result<T>,
    ) -> io::Result<T> {
        self.claim(Type::DGRAM, address, bind, |socket| inherit(socket.into()))
    }

    /// If a changed address cannot be bound, the node goes on with the socket that it had, since it cannot go back.
    fn claim<T: AsFd>(
        &self,
        kind: Type,
        address: SocketAddr,
        bind: impl FnOnce() -> io::Result<T>,
        inherit: impl FnOnce(Socket) -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut sockets, mut former) = (self.sockets.lock().unwrap(), self.former.lock().unwrap());
        let is_alike = |socket: &Socket| socket.r#type().ok() == Some(kind);
        if let Some(held) = sockets.iter().find(|it| is_alike(it) && address_of(it) == Some(address)) {
            return inherit(held.try_clone()?);
        }
        // One on the same port would be in the way.
        let is_usable = address.ip().is_unspecified() || UdpSocket::bind((address.ip(), 0)).is_ok();
        former.retain(|it| !is_usable || address_of(it).is_none_or(|it| it.port() != address.port()));
        let spare = former.iter().position(is_alike).map(|place| former.remove(place));
        let socket = match (bind(), spare) {
            (Err(error), Some(spare)) => {
                tracing::error!(%error, "cannot listen on {address}, so the node keeps its former address");
                inherit(spare)?
            }
            (bound, _) => bound?,
        };
        sockets.push(socket.as_fd().try_clone_to_owned()?.into());
        Ok(socket)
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

/// Listens as a node does, and keeps nothing for a later program.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Waits for the children of the program before this one, such as hooks' scripts. This one has started none yet.
fn bury_orphans() {
    let children = std::fs::read_to_string("/proc/thread-self/children").unwrap_or_default();
    for child in children.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)) {
        let wait = move || rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()));
        drop(std::thread::Builder::new().spawn(wait));
    }
}

fn address_of(socket: &Socket) -> Option<SocketAddr> {
    socket.local_addr().ok()?.as_socket()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

    fn receive(handover: &Handover, address: SocketAddr) -> UdpSocket {
        handover.datagrams(address, || UdpSocket::bind(address), Ok).unwrap()
    }

    #[test]
    fn a_datagram_that_comes_between_two_programs_waits_for_the_second() {
        let old = Handover::fresh().unwrap();
        let address = receive(&old, ANY_PORT).local_addr().unwrap();
        let notes = Notes::from([("read".into(), 7.into()), ("long".into(), "x".repeat(1 << 20).into())]);
        let (letter, origin_us) = (old.write(notes.clone()).unwrap(), old.origin_us());
        drop(old);
        UdpSocket::bind(ANY_PORT).unwrap().send_to(b"flow", address).unwrap();

        let new = Handover::read(letter, &[address]).unwrap();
        assert_eq!((new.notes(), new.origin_us()), (notes, origin_us));
        assert_eq!(receive(&new, address).recv(&mut [0; 9]).unwrap(), 4);
    }

    #[test]
    fn a_node_moves_to_a_changed_address_unless_that_is_taken() {
        let taken = UdpSocket::bind(ANY_PORT).unwrap();
        for (changed, stays) in [(taken.local_addr().unwrap(), true), (ANY_PORT, false)] {
            let old = Handover::fresh().unwrap();
            let former = receive(&old, ANY_PORT).local_addr().unwrap();
            let new = Handover::read(old.write(Notes::new()).unwrap(), &[changed]).unwrap();
            let address = receive(&new, changed).local_addr().unwrap();
            assert_eq!((address == former, new.addresses()), (stays, vec![address]));
        }
    }

    /// Later releases must go on passing this as it stands.
    #[test]
    fn the_letter_keeps_its_form() {
        let json = r#"{"origin_us":5,"notes":{"a":1},"path":"/usr/bin/floodwall"}"#;
        assert_eq!(serde_json::to_string(&serde_json::from_str::<Letter>(json).unwrap()).unwrap(), json);
    }
}
