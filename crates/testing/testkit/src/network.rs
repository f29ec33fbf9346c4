//! Network namespaces and outside programs, for tests that run as root.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

/// A network of its own, with only loopback in it. It has no name, so it ends with its last user.
pub struct Network(File);

impl Network {
    /// Moves the calling thread into a new network, and with it whatever the thread starts.
    pub fn enter() -> Self {
        unshare(CloneFlags::CLONE_NEWNET).expect("a network namespace needs root");
        shell("ip link set lo up");
        Self(File::open("/proc/thread-self/ns/net").unwrap())
    }

    /// Makes a network and joins it to the calling thread's. The link is `name` here, and `uplink` there.
    pub fn behind(name: &str) -> Self {
        let network = std::thread::spawn(Self::enter).join().unwrap();
        let path = format!("/proc/{}/fd/{}", std::process::id(), network.0.as_raw_fd());
        shell(&format!("ip link add {name} up type veth peer name uplink netns {path}"));
        network.run(|| shell("ip link set uplink up"));
        network
    }

    /// Does something inside it. Sockets made there stay there.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let inside = || {
            setns(&self.0, CloneFlags::CLONE_NEWNET).unwrap();
            work()
        };
        std::thread::scope(|scope| scope.spawn(inside).join().unwrap())
    }
}

/// Runs commands that must succeed, and returns what they printed.
#[track_caller]
pub fn shell(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// An outside program that runs, with any children of its own, until this is dropped.
pub struct Daemon(Child);

impl Daemon {
    /// Sends a signal, such as `STOP`, to all of its processes.
    pub fn signal(&self, name: &str) {
        killpg(Pid::from_raw(self.0.id() as i32), format!("SIG{name}").parse::<Signal>().unwrap()).unwrap();
    }

    #[track_caller]
    pub fn start(command: &str) -> Self {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec {command}")]).stdout(Stdio::null()).stderr(Stdio::null());
        shell.process_group(0);
        Self(shell.spawn().unwrap())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.signal("KILL");
        self.0.wait().unwrap();
    }
}
