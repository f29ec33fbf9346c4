//! Who has had which name and addresses, and so what each customer must never see.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};

/// A customer's place in [`Book::names`]. Unlike its name, that is never given out again.
pub(crate) type Customer = usize;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Step {
    Move,
    Nest,
    /// A customer gets another name, and a new one gets the old name in the same plan.
    Rename,
    Remove,
    /// A new customer gets the name and a row of the one that was removed.
    Reuse,
}

pub(crate) struct Flood {
    pub(crate) victim: Customer,
    pub(crate) host: Ipv4Addr,
    pub(crate) source: Ipv4Addr,
    /// All who have had its host since, and with that its rule or alert.
    heirs: Vec<Customer>,
}

#[derive(Default)]
pub(crate) struct Book {
    pub(crate) names: Vec<String>,
    pub(crate) floods: Vec<Flood>,
    rows: BTreeMap<Ipv4Net, Customer>,
    ever_held: Vec<(Ipv4Net, Customer)>,
    removed: Option<(Ipv4Net, Customer)>,
}

/// Each customer's is its own.
fn limit(customer: Customer) -> usize {
    20_001 + customer
}

impl Book {
    pub(crate) fn new() -> Self {
        let mut book = Self::default();
        for _ in 0..3 {
            let customer = book.join(None);
            (0..2).for_each(|_| book.give(book.fresh_row(), customer));
        }
        book
    }

    fn join(&mut self, name: Option<String>) -> Customer {
        self.names.push(name.unwrap_or(format!("firm{}x", self.names.len())));
        self.names.len() - 1
    }

    fn fresh_row(&self) -> Ipv4Net {
        Ipv4Net::new_assert([198, 18, self.ever_held.len() as u8, 0].into(), 24)
    }

    fn give(&mut self, row: Ipv4Net, customer: Customer) {
        self.rows.insert(row, customer);
        self.ever_held.push((row, customer));
    }

    pub(crate) fn take(&mut self, step: Step, rng: &mut StdRng) {
        let mut wide = Vec::from_iter(self.rows.clone().into_iter().filter(|it| it.0.prefix_len() == 24));
        wide.shuffle(rng);
        let (row, owner) = wide[0];
        match step {
            Step::Move => self.give(row, *self.rows.values().filter(|it| **it != owner).choose(rng).unwrap()),
            Step::Nest => {
                let nested = self.join(None);
                self.give(Ipv4Net::new_assert(row.addr(), 25), nested);
            }
            Step::Rename => {
                let [renamed, namesake] = [None, Some(self.names[owner].clone())].map(|name| self.join(name));
                for (row, _) in self.rows.clone().into_iter().filter(|it| it.1 == owner) {
                    self.give(row, renamed);
                }
                self.give(self.fresh_row(), namesake);
            }
            Step::Remove => {
                self.rows.retain(|_, it| *it != owner);
                self.removed = Some((row, owner));
            }
            Step::Reuse => {
                let (row, former) = self.removed.take().unwrap();
                let namesake = self.join(Some(self.names[former].clone()));
                self.give(row, namesake);
            }
        }
        for flood in &mut self.floods {
            flood.heirs.extend(self.rows.iter().rfind(|it| it.0.contains(&flood.host)).map(|it| it.1));
        }
    }

    /// Plans a flood on each row, with a host and a source of its own.
    pub(crate) fn plan_floods(&mut self) -> &[Flood] {
        let first = self.floods.len();
        for (row, &victim) in &self.rows {
            let number = self.floods.len() as u8 + 30;
            let has_nested = self.rows.keys().any(|it| it != row && row.contains(it));
            let place = u32::from(number) + if has_nested { 128 } else { 0 };
            let (host, source) = ((row.addr().to_bits() + place).into(), [100, number, 0, 1].into());
            self.floods.push(Flood { victim, host, source, heirs: vec![victim] });
        }
        &self.floods[first..]
    }

    pub(crate) fn file(&self) -> String {
        let rows = self
            .rows
            .iter()
            .map(|(row, &it)| format!("{},{row},{},{}\n", self.names[it], limit(it), ["no", "yes"][it % 2]));
        format!("customer,prefix,host_pps,alert_only\n{}", String::from_iter(rows))
    }

    /// Whether no later customer has got its name.
    pub(crate) fn is_latest(&self, customer: Customer) -> bool {
        !self.names[customer + 1..].contains(&self.names[customer])
    }

    /// What no answer may show a customer. An inherited rule shows its target, and its filter may name a source.
    pub(crate) fn secrets(&self, from: Customer, has_targets: bool, has_filters: bool) -> Vec<String> {
        let mut secrets = Vec::from_iter(self.names.iter().filter(|it| **it != self.names[from]).cloned());
        let others = (0..self.names.len()).filter(|it| *it != from);
        secrets.extend(others.map(|it| format!("pps\":{}", limit(it))));
        let rows = self.ever_held.iter().filter(|it| !self.ever_held.contains(&(it.0, from)));
        secrets.extend(rows.map(|it| format!("prefix\":\"{}", it.0)));
        for flood in self.floods.iter().filter(|it| it.victim != from) {
            let is_heir = flood.heirs.contains(&from);
            secrets.extend((!is_heir || !has_targets).then(|| flood.host.to_string()));
            secrets.extend((!is_heir || !has_filters).then(|| format!("100.{}.", flood.source.octets()[1])));
        }
        secrets
    }
}
