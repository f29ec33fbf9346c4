//! `receive-experiment WAY PORT` receives on loopback for four seconds from the first datagram, and prints
//! the CPU time that each took. Every way reads each payload's cache lines, as a decoder must.
//!
//! | way | |
//! | --- | --- |
//! | `wake-N` | sleeps in `recvmmsg` until a datagram comes, and takes up to N |
//! | `nap-N` | empties the socket every 25 ms, N datagrams a call |
//! | `bare-N` | the same without the kernel's timestamps |
//! | `uring` | one multishot `recvmsg` into provided buffers, whose completions are taken every 25 ms |

use std::hint::black_box;
use std::mem::zeroed;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use io_uring::{IoUring, cqueue, opcode, types};

const RUN: Duration = Duration::from_secs(4);
const NAP: Duration = Duration::from_millis(25);
const SLOT: usize = 2048 + 64;
const CONTROL: usize = 64;
const URING_BUFFERS: u16 = 1024;

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (way, batch) =
        args[1].split_once('-').map_or((&args[1][..], 0), |(way, n)| (way, n.parse().unwrap()));
    let socket = UdpSocket::bind(format!("127.0.0.1:{}", args[2])).unwrap();
    set_option(&socket, libc::SO_RCVBUFFORCE, 32 << 20);
    set_option(&socket, libc::SO_TIMESTAMP, (way != "bare").into());
    socket.peek(&mut [0]).unwrap();

    let (until, before) = (Instant::now() + RUN, cpu_ns());
    let datagrams = match way {
        "wake" => recvmmsg(&socket, batch, libc::MSG_WAITFORONE, until),
        "nap" | "bare" => recvmmsg(&socket, batch, libc::MSG_DONTWAIT, until),
        "uring" => uring(&socket, until),
        other => panic!("there is no way called {other}"),
    };
    println!("{} {} ns", args[1], (cpu_ns() - before) / datagrams as i64);
}

fn recvmmsg(socket: &UdpSocket, batch: usize, flags: i32, until: Instant) -> usize {
    let (mut buffer, mut controls) = (vec![0u8; batch * SLOT], vec![[0u64; CONTROL / 8]; batch]);
    // SAFETY: all three are plain integers and pointers.
    let (source, vector, header): (libc::sockaddr_in6, libc::iovec, libc::mmsghdr) = unsafe { zeroed() };
    let (mut sources, mut vectors, mut headers) =
        (vec![source; batch], vec![vector; batch], vec![header; batch]);
    let mut datagrams = 0;
    while Instant::now() < until {
        for at in 0..batch {
            vectors[at] = libc::iovec { iov_base: buffer[at * SLOT..].as_mut_ptr().cast(), iov_len: SLOT };
            let header = &mut headers[at].msg_hdr;
            (header.msg_iov, header.msg_iovlen) = (&raw mut vectors[at], 1);
            (header.msg_name, header.msg_namelen) =
                ((&raw mut sources[at]).cast(), size_of_val(&source) as _);
            (header.msg_control, header.msg_controllen) = (controls[at].as_mut_ptr().cast(), CONTROL);
        }
        // SAFETY: each header points to buffers of the lengths that it states.
        let result = unsafe {
            libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), batch as _, flags, std::ptr::null_mut())
        };
        let count = result.max(0) as usize;
        (0..count).for_each(|at| touch(&buffer[at * SLOT..][..headers[at].msg_len as usize]));
        datagrams += count;
        if count < batch && flags == libc::MSG_DONTWAIT {
            std::thread::sleep(NAP);
        }
    }
    datagrams
}

/// The work is deferred to the next `io_uring_enter`, so arrivals wake nobody here either.
fn uring(socket: &UdpSocket, until: Instant) -> usize {
    let mut builder = IoUring::builder();
    builder.setup_single_issuer().setup_defer_taskrun().setup_cqsize(4 * u32::from(URING_BUFFERS));
    let mut buffer = vec![0u8; usize::from(URING_BUFFERS) * SLOT];
    let mut ring: IoUring = builder.build(8).unwrap();
    // SAFETY: plain integers and pointers.
    let mut header: libc::msghdr = unsafe { zeroed() };
    (header.msg_namelen, header.msg_controllen) = (size_of::<libc::sockaddr_in6>() as _, CONTROL);
    let receive = opcode::RecvMsgMulti::new(types::Fd(socket.as_raw_fd()), &header, 0).build().user_data(1);

    let (mut datagrams, mut used, mut armed) = (0, URING_BUFFERS, false);
    while Instant::now() < until {
        // Buffers are used in order, and given back together before they can run out.
        if used == URING_BUFFERS {
            let provide = opcode::ProvideBuffers::new(buffer.as_mut_ptr(), SLOT as _, URING_BUFFERS, 0, 0);
            // SAFETY: the buffer outlives the ring.
            unsafe { ring.submission().push(&provide.build()) }.unwrap();
            used = 0;
        }
        if !std::mem::replace(&mut armed, true) {
            // SAFETY: the kernel copies the header when this is submitted.
            unsafe { ring.submission().push(&receive) }.unwrap();
        }
        let (waiting, get_events) = (ring.submission().len() as u32, 1);
        // SAFETY: there is no argument.
        unsafe { ring.submitter().enter::<libc::sigset_t>(waiting, 0, get_events, None) }.unwrap();
        let mut idle = true;
        for completion in ring.completion().filter(|completion| completion.user_data() == 1) {
            (armed, idle) = (cqueue::more(completion.flags()), false);
            if let Some(slot) = cqueue::buffer_select(completion.flags()) {
                touch(&buffer[usize::from(slot) * SLOT..][..completion.result() as usize]);
                (datagrams, used) = (datagrams + 1, used + 1);
            }
        }
        if idle {
            std::thread::sleep(NAP);
        }
    }
    datagrams
}

fn touch(payload: &[u8]) {
    black_box(payload.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
}

fn set_option(socket: &UdpSocket, name: i32, value: i32) {
    // SAFETY: the kernel reads the four bytes of `value`.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, name, (&raw const value).cast(), 4) };
    assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
}

fn cpu_ns() -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is there to be written.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}
