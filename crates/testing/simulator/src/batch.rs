//! Many seeds, on many threads.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::{fmt, panic, thread};

use crate::{Counters, Outcome, Violation, run};

/// A seed's first violations say what went wrong, and the rest usually follow from them.
const SHOWN: usize = 3;

#[derive(Debug, Default)]
pub struct SeedBatch {
    pub seeds: u64,
    pub failures: BTreeMap<u64, Vec<Violation>>,
    pub counters: Counters,
}

/// Runs every seed. A panic fails its seed. Failures go to standard error as they are found.
pub fn run_many(seeds: impl Iterator<Item = u64> + Send, threads: usize) -> SeedBatch {
    let (seeds, batch) = (Mutex::new(seeds), Mutex::new(SeedBatch::default()));
    let next = || seeds.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let outcome = panic::catch_unwind(|| run(seed)).unwrap_or_else(|_| {
                        let violation = Violation { check: "no node panics", detail: "see above".into() };
                        Outcome { violations: vec![violation], ..Outcome::default() }
                    });
                    if let Some(Violation { check, detail }) = outcome.violations.first() {
                        eprintln!("seed {seed} failed: {check}: {detail}");
                    }
                    batch.lock().unwrap().add(seed, outcome);
                }
            });
        }
    });
    batch.into_inner().unwrap()
}

impl SeedBatch {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        for (name, count) in outcome.counters {
            *self.counters.entry(name).or_default() += count;
        }
        if !outcome.violations.is_empty() {
            self.failures.insert(seed, outcome.violations);
        }
    }
}

impl fmt::Display for SeedBatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counters.iter().try_for_each(|(name, count)| writeln!(f, "{count:>10}  {name}"))?;
        for (seed, violations) in &self.failures {
            let mut checks = std::collections::BTreeSet::new();
            for Violation { check, detail } in
                violations.iter().filter(|it| checks.insert(it.check)).take(SHOWN)
            {
                writeln!(f, "seed {seed} breaks \"{check}\": {detail}")?;
            }
        }
        write!(f, "{} of {} seeds failed", self.failures.len(), self.seeds)?;
        if let Some(seed) = self.failures.keys().next() {
            write!(
                f,
                "\nreplay: cargo run --profile simulation -p floodwall-simulator -- {seed} --log info"
            )?;
        }
        Ok(())
    }
}
