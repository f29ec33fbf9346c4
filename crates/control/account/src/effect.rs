//! What a filter does, as far as the account can reckon with it.

use std::hash::BuildHasher;

use floodwall_model::{Action, ClassSet, Filter, Mitigation, Selector};

/// The default is that of no filter, or of a lifted one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    /// The classes of which it takes some from the target.
    pub(crate) stopped: ClassSet,
    /// Those of which it hits every packet. In the others, only the export can say which it hits.
    pub(crate) whole: ClassSet,
    /// The bits a second that each edge lets through of what it hits.
    pub(crate) rate_limit: Option<u64>,
    /// It has a rate limit and other actions too, so the drops do not say how much has passed.
    pub(crate) is_mixed: bool,
    pub(crate) step: Mitigation,
    /// A digest of its matches, if they are finer than classes.
    pub(crate) matches: u32,
}

impl Effect {
    pub fn of(filter: &Filter) -> Self {
        let ([strictest, most_lenient], step) = (filter.actions(), filter.step());
        let coarse = Self::coarse(filter.stopped(), strictest, step);
        if filter.is_coarse() || step == Mitigation::Blackhole {
            return coarse;
        }
        let alike = filter.matches().filter(|it| it.action == strictest).map(|it| it.selector);
        Self {
            whole: Selector::whole_classes(alike),
            is_mixed: strictest != most_lenient && (filter.action, strictest) != (Action::Drop, Action::Drop),
            matches: foldhash::quality::FixedState::default().hash_one(filter.shown_matches()) as u32,
            ..coarse
        }
    }

    /// That of a filter for whole protocols and signatures.
    pub fn coarse(stopped: ClassSet, action: Action, step: Mitigation) -> Self {
        Self {
            stopped,
            whole: stopped,
            rate_limit: action.rate_limit_bps(),
            is_mixed: false,
            step,
            matches: 0,
        }
    }

    /// Whether it may hide traffic that `before` let through.
    pub(crate) fn hides_more_than(self, before: Self) -> bool {
        !self.stopped.without(before.whole).is_empty()
            && (self.stopped, self.matches) != (before.stopped, before.matches)
            || (self.step == Mitigation::Divert && before.step != self.step)
    }
}
