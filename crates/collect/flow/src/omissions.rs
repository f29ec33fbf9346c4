//! Which rates and timeouts have been dropped from the very options that used to state them.
//!
//! A router's only rate has no sibling whose turns would show that it has ceased. Nor do other options, since a router has
//! several tables, each with its own pace. But the record that had it may go on without it.

use std::collections::BTreeMap;

use crate::heard::{REPEATS, Subject};

/// More statements than this are not followed.
const MOST: usize = 8_192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Item {
    Rate,
    ActiveTimeout,
    IdleTimeout,
}

const ITEMS: [Item; 3] = [Item::Rate, Item::ActiveTimeout, Item::IdleTimeout];

/// One options record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Statement {
    pub(crate) template: u16,
    pub(crate) second: i64,
    /// Whether it has each item.
    pub(crate) states: [bool; ITEMS.len()],
}

impl Statement {
    /// Whether it is a later edition of another, by its template, or by what both state if the other's pace is known.
    fn succeeds(&self, other: &Stated) -> bool {
        let overlaps = self.states.iter().zip(other.last.states).any(|(own, other)| *own && other);
        self.template == other.last.template || (overlaps && other.period > 0)
    }
}

#[derive(Clone, Copy, Debug)]
struct Stated {
    last: Statement,
    period: i64,
    /// In how many seconds it has been left out since, and the last of them.
    omitted: (usize, i64),
    /// It is kept all the same, so that its period is learned if it comes back.
    has_lapsed: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Omissions(BTreeMap<(Subject, Item), Stated>);

impl Omissions {
    /// Returns the items that this record has made lapse.
    pub(crate) fn note(&mut self, subject: Subject, statement: Statement) -> Vec<Item> {
        let (second, mut lapsed) = (statement.second, Vec::new());
        for (item, is_stated) in ITEMS.into_iter().zip(statement.states) {
            let has_room = self.0.len() < MOST;
            match self.0.get_mut(&(subject, item)) {
                Some(stated) if is_stated => {
                    let period =
                        Some(second - stated.last.second).filter(|it| *it > 0).unwrap_or(stated.period);
                    *stated = Stated { last: statement, period, omitted: (0, second), has_lapsed: false };
                }
                None if is_stated && has_room => {
                    self.0.insert(
                        (subject, item),
                        Stated { last: statement, period: 0, omitted: (0, second), has_lapsed: false },
                    );
                }
                Some(stated)
                    if !stated.has_lapsed && statement.succeeds(stated) && second != stated.omitted.1 =>
                {
                    stated.omitted = (stated.omitted.0 + 1, second);
                    if stated.omitted.0 >= REPEATS
                        && second - stated.last.second >= REPEATS as i64 * stated.period
                    {
                        stated.has_lapsed = true;
                        lapsed.push(item);
                    }
                }
                _ => {}
            }
        }
        lapsed
    }
}
