//! The steps of a run on several machines, with six addresses of one machine for its hosts.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use anyhow::Result;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use crate::check::Report;
use crate::cluster::ip;
use crate::fleet::{Stages, judge, prepare};
use crate::record::Clock;
use crate::run::Setting;

const SITES: [&str; 3] = ["north", "south", "west"];
/// When the first host is dead. The seeded faults begin once it has caught up.
const OUTAGE: (f64, f64) = (15.0, 20.0);
const FAULTS_FROM: u32 = 35;

pub(super) fn fleet(setting: &Setting) -> Result<Report> {
    on_six_hosts(setting, FAULTS_FROM, Stages::default())
}

/// Every stage in turn, in place of the seeded faults.
pub(super) fn staged_fleet(setting: &Setting) -> Result<Report> {
    let (restart_collectors, reload, storm) = (Some(40), Some(60), Some(100));
    let spared_site = Some(SITES[0].into());
    let stages =
        Stages { wide_row: true, spared_site, restart_collectors, reload, storm, storm_victims: 500 };
    on_six_hosts(setting, u32::MAX, stages)
}

fn on_six_hosts(setting: &Setting, faults_from: u32, stages: Stages) -> Result<Report> {
    let (folder, dir) = (&setting.folder, setting.folder.join("fleet"));
    let hosts: Vec<String> = (1..=6).map(|host| format!("198.51.100.{host}")).collect();
    ip("link set lo up")?;
    let mut inventory = "exporters = ['127.0.0.0/8']\n".to_owned();
    for (index, host) in hosts.iter().enumerate() {
        ip(&format!("address add {host} dev lo"))?;
        inventory += &format!(
            "[[host]]\naddress = '{host}'\nsite = '{}'\ncontroller = {}\naggregators = {}\ncollectors = 1\nenforcers = 1\n",
            SITES[index % SITES.len()],
            index < SITES.len(),
            setting.soak.load.shards.div_ceil(2),
        );
    }
    fs::write(folder.join("hosts.toml"), inventory)?;
    prepare(
        &setting.binary,
        &dir,
        &folder.join("hosts.toml"),
        setting.seed,
        faults_from,
        setting.soak.load,
        stages,
    )?;

    let clock = Clock { origin: Clock::starting_soon().origin + 10 };
    let step = |name: &str, out: &str| -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(name).arg(format!("--start={}", clock.origin)).arg("--out").arg(folder.join(out));
        Ok(command)
    };
    let play = |host: &String| -> Result<Child> {
        let mut command = step("play", host)?;
        command.arg(&setting.binary).arg(&dir).args(["--host", host]);
        Ok(command.arg("--work").arg(folder.join(host).join("work")).process_group(0).spawn()?)
    };
    let mut children = hosts.iter().map(play).collect::<Result<Vec<_>>>()?;
    children.push(step("observe", "observer")?.arg(&dir).spawn()?);
    clock.sleep_until(OUTAGE.0);
    killpg(Pid::from_raw(children[0].id() as i32), Signal::SIGKILL)?;
    clock.sleep_until(OUTAGE.1 - 3.0);
    children.push(play(&hosts[0])?);
    for child in &mut children {
        child.wait()?;
    }

    let [from, until] = [OUTAGE.0, OUTAGE.1].map(|time| clock.origin as f64 + time);
    let (timeline, host) = (folder.join("timeline.toml"), &hosts[0]);
    let failure =
        format!("name = 'a host dies'\non = ['{host}']\nharm = 'Down'\nfrom = {from}\nuntil = {until}");
    fs::write(&timeline, format!("[[failure]]\n{failure}\n"))?;
    let outs = hosts.iter().map(String::as_str).chain(["observer"]);
    judge(
        &dir,
        &outs.map(|out| folder.join(out).join("record.jsonl")).collect::<Vec<_>>(),
        Some(&timeline),
        None,
    )
}
