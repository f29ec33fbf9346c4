//! Tells, line by line, which simulated floods start and what the edge does about them.

use std::time::Duration;

use anyhow::Result;
use floodwall_bench::Sighting;
use floodwall_model::Time;
use floodwall_traffic::{World, wall_clock};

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
            let vectors: Vec<String> = flood.vectors.iter().map(ToString::to_string).collect();
            let vectors = vectors.join(if flood.is_mix { ", " } else { ", then " });
            let vectors = if vectors.is_empty() { "ordinary traffic" } else { &vectors };
            let (target, times) = (flood.target, (flood.times_limit * 100.0).round() / 100.0);
            writeln!(
                out,
                "{}  flood    {target} at {times} times its limit ({vectors})",
                stamp(flood.start_ms)
            )?;
            self.floods_told += 1;
        }
        for Sighting { target, matched, installed_at, removed_at, .. } in changes {
            let at_ms = removed_at.unwrap_or(*installed_at).ms_since(self.start);
            if removed_at.is_some() {
                writeln!(out, "{}  lifted   {target}", stamp(at_ms))?;
                continue;
            }
            let flood = floods[..self.floods_told].iter().rfind(|flood| flood.target == *target);
            let delay = flood.filter(|flood| flood.start_ms <= at_ms).map(|flood| at_ms - flood.start_ms);
            let delay = delay.map_or(String::new(), |ms| format!(", {ms} ms after the flood began"));
            let protocols: Vec<&str> = matched[0].1.protocols().map(|protocol| protocol.name()).collect();
            writeln!(out, "{}  blocked  {target} ({}){delay}", stamp(at_ms), protocols.join(", "))?;
        }
        Ok(())
    }
}
