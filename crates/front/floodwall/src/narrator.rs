//! Tells, line by line, which simulated floods start and what the edge does about them.

use std::time::Duration;

use anyhow::Result;
use floodwall_bench::Sighting;
use floodwall_model::Time;
use floodwall_traffic::{Flood, World, wall_clock};

pub(crate) struct Narrator<'a> {
    world: &'a World,
    start: Time,
    floods_told: usize,
}

impl<'a> Narrator<'a> {
    pub(crate) fn new(world: &'a World, start: Time) -> Self {
        Self { world, start, floods_told: 0 }
    }

    pub(crate) fn tell(&mut self, out: &mut impl std::io::Write, changes: &[Sighting]) -> Result<()> {
        let stamp = |ms: i64| format!("{:>7.1} s", Duration::from_millis(ms.max(0) as u64).as_secs_f64());
        let (floods, now_ms) = (self.world.floods(), wall_clock().ms_since(self.start));
        while let Some(flood) = floods.get(self.floods_told).filter(|flood| flood.start_ms <= now_ms) {
            let vectors = flood.vectors.join(if flood.is_mix { ", " } else { ", then " });
            let vectors = if vectors.is_empty() { "ordinary traffic" } else { &vectors };
            let service = if flood.own > 0.0 {
                format!(", beside {} traffic", flood.service_name)
            } else {
                String::new()
            };
            let (target, times) = (flood.target, (flood.times_limit * 100.0).round() / 100.0);
            writeln!(
                out,
                "{}  flood    {target} at {times} times its limit ({vectors}){service}",
                stamp(flood.start_ms)
            )?;
            self.floods_told += 1;
        }
        for Sighting { target, matched, removed_at, .. } in changes {
            let (changed_at, matches) = matched.last().expect("a filter that was seen matched something");
            let at_ms = removed_at.unwrap_or(*changed_at).ms_since(self.start);
            if removed_at.is_some() {
                writeln!(out, "{}  lifted   {target}", stamp(at_ms))?;
                continue;
            }
            let texts: Vec<String> = matches.iter().map(ToString::to_string).collect();
            let what = if matched.len() == 1 { "blocked" } else { "changed" };
            write!(out, "{}  {what}  {target} ({})", stamp(at_ms), texts.join("; "))?;
            let is_its = |flood: &&Flood| flood.target == *target && flood.start_ms <= at_ms;
            if let Some(flood) = floods[..self.floods_told].iter().rfind(is_its) {
                write!(out, ", {} ms after the flood began", at_ms - flood.start_ms)?;
                if flood.own > 0.0 {
                    let spared = 1.0 - flood.score(&[(0, matches)], 1).collateral;
                    write!(out, ", sparing {:.0}% of its own traffic", 100.0 * spared)?;
                }
            }
            writeln!(out)?;
        }
        Ok(())
    }
}
