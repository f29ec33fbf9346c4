//! A window's sum, to be made when and where it suits.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use floodwall_model::{Count, Plan, regions, subnet_of, touching};

use ipnet::IpNet;

use crate::summary::plain;
use crate::{Findings, LinkCounts, MINUTE_BOUND, Question, Scope, Sketch, Summary, WINDOW_BOUND};

type Making = Box<dyn FnOnce() -> Sketch + Send>;

/// A window as it was at one moment. Taking one is quick. Its sum takes milliseconds to make on a busy
/// shard, so that is done once, by the first thread that asks any clone for it.
#[derive(Clone, Debug)]
pub struct Snapshot {
    sum: Arc<LazyLock<Sketch, Making>>,
    /// The plan that names its rows. An empty window needs none.
    plan: Option<Arc<Plan>>,
}

impl Default for Snapshot {
    fn default() -> Self {
        Self::ready(Sketch::default())
    }
}

impl Snapshot {
    pub fn new(make: impl FnOnce() -> Sketch + Send + 'static) -> Self {
        Self { sum: Arc::new(LazyLock::new(Box::new(make))), plan: None }
    }

    pub fn ready(sum: Sketch) -> Self {
        let snapshot = Self::new(|| sum);
        snapshot.sum();
        snapshot
    }

    /// The same counts, with the rows of this plan.
    pub fn under(self, plan: Arc<Plan>) -> Self {
        Self { plan: Some(plan), ..self }
    }

    /// The sum of this and more sketches. Hosts that were heavy only for their own sketches may be unlisted.
    pub fn plus(&self, more: &[&Sketch]) -> Sketch {
        let allowed =
            more.iter().map(|sketch| sketch.total).sum::<Count>().map(|amount| amount / WINDOW_BOUND);
        let sum = Sketch::sum(&[&[self.sum()], more].concat());
        match &self.plan {
            Some(plan) => sum.thinned(plan, allowed, 1),
            None => sum,
        }
    }

    /// Whether the two are clones of one.
    pub fn is(&self, other: &Self) -> bool {
        let version = |snapshot: &Self| snapshot.plan().map(|plan| plan.version);
        Arc::ptr_eq(&self.sum, &other.sum) && version(self) == version(other)
    }

    /// Whether the sum has been made.
    pub fn is_ready(&self) -> bool {
        LazyLock::get(&self.sum).is_some()
    }

    pub fn sum(&self) -> &Sketch {
        &self.sum
    }

    pub fn plan(&self) -> Option<&Arc<Plan>> {
        self.plan.as_ref()
    }

    /// This shard's part of the answer.
    pub fn find(&self, question: &Question) -> Findings {
        let Some(plan) = self.plan() else { return Summary::default().find(question, None) };
        if let Some(breakdown) = question.breakdown.as_ref().filter(|it| it.is_of_links()) {
            let links =
                self.sum().links().map(|it| it.declared_in(&[plan], &breakdown.scope)).unwrap_or_default();
            let (rows, covered) = links.find(breakdown);
            return Findings { total: self.sum().total, rows, covered, ..Findings::default() };
        }
        plain::find(self.sum(), question, plan)
            .unwrap_or_else(|| Summary::of(plan, self.sum(), Some(question)).find(question, Some(plan)))
    }

    /// One sum for each plan that some windows have. Every second can have its own plan, and those differ in few rows. So the
    /// first plan's sum takes the subnets that a later plan has just as it does, and the later ones' sums stay small.
    pub fn sums(windows: &[Self]) -> Vec<Self> {
        let mut by_plan = BTreeMap::new();
        for (plan, sum) in windows.iter().filter_map(|window| Some((window.plan()?, window.sum()))) {
            by_plan.entry(plan.version).or_insert((plan, Vec::new())).1.push(sum);
        }
        let Some((_, (first, own))) = by_plan.pop_first() else { return Vec::new() };
        let part = |(plan, sums): (&Arc<Plan>, Vec<&Sketch>)| {
            let whole_subnet = |row: IpNet| row.min(subnet_of(row.addr()));
            let changed = regions(plan.changed_since(first).into_iter().map(whole_subnet));
            let [own, alike] = Sketch::sum(&sums).parted(|target| !touching(&changed, target).is_empty());
            (Self::ready(own).under(plan.clone()), alike)
        };
        let (later, alike): (Vec<_>, Vec<_>) = by_plan.into_values().map(part).unzip();
        let common = Sketch::sum(&Vec::from_iter(own.into_iter().chain(&alike)));
        [vec![Self::ready(common).under(first.clone())], later].concat()
    }

    /// The summary of a minute's windows, or of sums of them, without the hosts that are too light to matter in it.
    pub fn minute(parts: &[Self]) -> Summary {
        let (mut minute, mut plans, sums) = (Summary::default(), Vec::new(), Self::sums(parts));
        // The largest comes last, since each addition goes through all that is there.
        for part in sums.iter().rev() {
            let (plan, sum) = (part.plan().expect("a sum has a plan"), part.sum().clone());
            plans.insert(0, &**plan);
            let allowed = sum.total.map(|amount| amount / MINUTE_BOUND);
            minute.add(Summary::of(plan, &sum.thinned(plan, allowed, 60), None).with_idle_rows(plan));
        }
        let links = LinkCounts::sum(sums.iter().filter_map(|part| part.sum().links()));
        minute
            .with_lasting_rows(&plans)
            .with_links(links.map(|it| it.declared_in(&plans, &Scope::All)).unwrap_or_default())
    }
}
