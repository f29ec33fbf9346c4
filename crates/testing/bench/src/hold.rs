//! Holds processes to a part of the CPU that they have been using, by stopping and continuing them.
//!
//! A control group would do the same, but needs privileges.

use std::ops::Range;

use anyhow::Result;
use floodwall_model::Time;
use floodwall_traffic::wall_clock;
use nix::sys::signal::{Signal, kill};
use nix::time::ClockId;
use nix::unistd::Pid;

use crate::deadline::Deadline;

/// The use that is held to a part is that of this long before the hold.
const MEASURE_MS: i64 = 4000;
const STEP_MS: i64 = 2;
/// A process may save up its allowance for this long, as under a control group's default period.
const PERIOD_MS: f64 = 100.0;

fn cpu_ms(pid: Pid) -> Result<f64> {
    Ok(std::time::Duration::from(ClockId::pid_cpu_clock_id(pid)?.now()?).as_secs_f64() * 1000.0)
}

struct Held {
    pid: Pid,
    cores: f64,
    /// It is stopped while its CPU time is over this.
    allowed_ms: f64,
    is_stopped: bool,
}

impl Held {
    fn step(&mut self, elapsed_ms: i64) -> Result<()> {
        let used_ms = cpu_ms(self.pid)?;
        self.allowed_ms =
            (self.allowed_ms + self.cores * elapsed_ms as f64).min(used_ms + self.cores * PERIOD_MS);
        if self.is_stopped != (used_ms > self.allowed_ms) {
            self.is_stopped ^= true;
            kill(self.pid, if self.is_stopped { Signal::SIGSTOP } else { Signal::SIGCONT })?;
        }
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        _ = kill(self.pid, Signal::SIGCONT);
    }
}

pub(crate) fn hold(pids: &[Pid], part: f64, during: Range<Time>, deadline: &Deadline) -> Result<()> {
    deadline.sleep_until(during.start.plus_ms(-MEASURE_MS));
    let before = pids.iter().map(|pid| cpu_ms(*pid)).collect::<Result<Vec<_>>>()?;
    deadline.sleep_until(during.start);
    let mut held = Vec::new();
    for (pid, before) in pids.iter().copied().zip(before) {
        let allowed_ms = cpu_ms(pid)?;
        held.push(Held {
            pid,
            cores: part * (allowed_ms - before) / MEASURE_MS as f64,
            allowed_ms,
            is_stopped: false,
        });
    }
    let mut stepped_at = wall_clock();
    while stepped_at < during.end && deadline.sleep_until(stepped_at.plus_ms(STEP_MS)) {
        let before = std::mem::replace(&mut stepped_at, wall_clock());
        held.iter_mut().try_for_each(|process| process.step(stepped_at.ms_since(before)))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::atomic::AtomicBool;

    use super::*;

    #[test]
    fn a_busy_process_gets_no_more_than_its_part_and_then_runs_on() {
        let mut child = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let (pid, interrupted) = (Pid::from_raw(child.id() as i32), AtomicBool::new(false));
        let (deadline, from) = (Deadline::new(&interrupted), wall_clock().plus_ms(MEASURE_MS));
        let used = std::thread::scope(|scope| {
            let before = scope.spawn(|| deadline.sleep_until(from).then(|| cpu_ms(pid).unwrap()));
            hold(&[pid], 0.1, from..from.plus_ms(4000), &deadline).unwrap();
            cpu_ms(pid).unwrap() - before.join().unwrap().unwrap()
        });
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
        assert!(used < 1500.0 && !status.contains("(stopped)"), "{used} ms");
    }
}
