//! TCP connections that take an unanswered request back when they close.
//!
//! The kernel goes on sending from a socket that was merely closed. An attempt that timed out could thus arrive after
//! later events.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use socket2::SockRef;
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};

#[derive(Debug)]
pub(crate) struct Dialler;

#[derive(Debug)]
pub(crate) struct Connection {
    stream: TcpStream,
    buffers: LazyBuffers,
}

impl Connector for Dialler {
    type Out = Connection;

    /// The host's addresses are tried in turn. All but the last get half of the time that is left.
    fn connect(&self, details: &ConnectionDetails<'_>, _: Option<()>) -> Result<Option<Connection>, Error> {
        let (began, allowed) = (Instant::now(), time_left(details.timeout)?);
        let mut stream = Err(io::ErrorKind::AddrNotAvailable.into());
        for (tried, address) in details.addrs.iter().enumerate() {
            let parts = if tried + 1 < details.addrs.len() { 2 } else { 1 };
            let share = allowed.saturating_sub(began.elapsed()) / parts;
            stream = stream.or_else(|_: io::Error| TcpStream::connect_timeout(address, share));
        }
        let stream = stream?;
        stream.set_nodelay(true)?;
        let buffers =
            LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Connection { stream, buffers }))
    }
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))?;
        self.stream.set_write_timeout(Some(time_left(timeout)?))?;
        self.stream.write_all(&self.buffers.output()[..amount]).map_err(|error| explain(error, timeout))
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.stream.set_read_timeout(Some(time_left(timeout)?))?;
        let amount = loop {
            match self.stream.read(self.buffers.input_append_buf()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                read => break read.map_err(|error| explain(error, timeout))?,
            }
        };
        self.buffers.input_appended(amount);
        // Other input, such as a TLS session ticket, does not show that the request has arrived.
        if self.buffers.input().starts_with(b"HTTP/") {
            _ = SockRef::from(&self.stream).set_linger(None);
        }
        Ok(amount > 0)
    }

    /// This is asked between requests, when there is nothing to take back.
    fn is_open(&mut self) -> bool {
        let peeked = self.stream.set_nonblocking(true).and_then(|()| self.stream.peek(&mut [0]));
        peeked.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            && self.stream.set_nonblocking(false).is_ok()
            && SockRef::from(&self.stream).set_linger(None).is_ok()
    }
}

fn time_left(timeout: NextTimeout) -> Result<Duration, Error> {
    Some(*timeout.after).filter(|left| !left.is_zero()).ok_or(Error::Timeout(timeout.reason))
}

fn explain(error: io::Error, timeout: NextTimeout) -> Error {
    if error.kind() == io::ErrorKind::WouldBlock { Error::Timeout(timeout.reason) } else { error.into() }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn closing_resets_a_connection_only_while_a_request_is_unanswered() {
        for (input, is_reused, is_answered) in
            [("", false, false), ("", true, true), ("ticket", false, false), ("HTTP/1.1 200 OK", false, true)]
        {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut receiver = listener.accept().unwrap().0;
            let mut connection = Connection { stream, buffers: LazyBuffers::new(64, 64) };
            connection.transmit_output(1, NextTimeout::default()).unwrap();
            receiver.write_all(input.as_bytes()).unwrap();
            assert!(input.is_empty() || connection.await_input(NextTimeout::default()).unwrap());
            assert!(!is_reused || connection.is_open());
            drop(connection);
            let read = receiver.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
            assert_eq!(read, if is_answered { Ok(1) } else { Err(io::ErrorKind::ConnectionReset) });
        }
    }
}
