use std::collections::{BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use floodwall_config::{LineChanges, NameKey};
use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::v080::controller::files::{PackedTexts, Route};
const MOST_REVISIONS: usize = 1000;
const MOST_AMENDED_LINES: usize = 50_000;
const MOST_TEXT_BYTES: usize = 16 << 20;
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Touched {
    #[default]
    All,
    One(NameKey),
    Some(Arc<BTreeSet<NameKey>>),
}

impl Touched {
    fn has(&self, customer: NameKey) -> bool {
        match self {
            Self::All => true,
            Self::One(name) => *name == customer,
            Self::Some(names) => names.contains(&customer),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Amended {
    pub(crate) undo: LineChanges,
    pub(crate) is_wide: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub(crate) version: u64,
    pub(crate) digest: u64,
    pub(crate) at: Time,
    pub(crate) by: String,
    pub(crate) route: Route,
    pub(crate) rows: usize,
    pub(crate) texts: Option<PackedTexts>,
    pub(crate) amended: Option<Arc<Amended>>,
    pub(crate) touched: Touched,
}

impl Revision {
    pub(crate) fn again(&self, version: u64, route: Route, at: Time) -> Self {
        let touched = if route == Route::Balanced { Touched::Some(Arc::default()) } else { Touched::All };
        Self { version, at, by: String::new(), route, amended: None, touched, ..self.clone() }
    }

    fn follows(&self) -> bool {
        self.amended.is_some() || self.route.keeps_files()
    }

    fn lines(&self) -> usize {
        self.amended.as_ref().map_or(0, |it| it.undo.len())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Revisions {
    all: VecDeque<Revision>,
    whole_after: u64,
    amended_lines: usize,
}

impl Deref for Revisions {
    type Target = VecDeque<Revision>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Revisions {
    pub(crate) fn since(&self, version: u64) -> Option<impl Iterator<Item = &Revision>> {
        (version >= self.whole_after)
            .then(|| self.all.iter().rev().take_while(move |it| it.version > version))
    }

    pub(crate) fn is_untouched(&self, customer: NameKey, since: u64) -> bool {
        self.since(since).is_some_and(|mut later| later.all(|it| !it.touched.has(customer)))
    }

    pub(crate) fn forget_first(&mut self) {
        self.all.retain(|revision| revision.version > 1);
    }

    pub(crate) fn record(&mut self, revision: Revision) {
        // Only the last of a run of moves stays on record, so that they do not push operators' plans off it.
        self.all.pop_back_if(|last| last.route == Route::Balanced && revision.route == Route::Balanced);
        if let Some(last) = self.all.back_mut().filter(|last| last.follows() && revision.amended.is_some()) {
            last.texts = None;
        }
        self.amended_lines += revision.lines();
        let is_amendment = revision.amended.is_some();
        self.all.push_back(revision);
        while self.amended_lines > MOST_AMENDED_LINES
            && let Some(oldest) = self.all.range(..self.all.len() - 1).position(|it| it.amended.is_some())
        {
            self.forget(oldest);
        }
        if is_amendment {
            return;
        }
        while self.all.iter().filter(|it| it.amended.is_none()).count() > MOST_REVISIONS {
            let oldest = self.all.iter().position(|it| it.amended.is_none()).unwrap_or(0);
            (0..=oldest).for_each(|_| self.forget(0));
        }
        let mut bytes = 0;
        for revision in self.all.iter_mut().rev().skip(1) {
            bytes += revision.texts.as_ref().map_or(0, PackedTexts::size);
            revision.texts.take_if(|_| bytes > MOST_TEXT_BYTES);
        }
    }

    fn forget(&mut self, at: usize) {
        if let Some(gone) = self.all.remove(at) {
            self.amended_lines -= gone.lines();
            self.whole_after = self.whole_after.max(gone.version);
        }
    }
}
