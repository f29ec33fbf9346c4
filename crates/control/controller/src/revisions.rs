//! The record of the files' revisions.
//!
//! Whole files are kept as they came. Of a run of amendments only the last keeps its files, as those and the lines that have
//! changed since. Each keeps what undoes it, so the files of any other can be worked out.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use floodwall_config::{LineChanges, NameKey};
use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::files::{Draft, PackedTexts, Route};

/// Of those that are no amendments.
const MOST_REVISIONS: usize = 1000;
/// Amendments stay on record up to this many lines in all, which is over an hour at ten a second.
const MOST_AMENDED_LINES: usize = 50_000;
/// The files of earlier plans are kept, newest first, up to this many compressed bytes.
const MOST_TEXT_BYTES: usize = 16 << 20;
/// Whole files that change more customers than this are taken to change all.
pub const MOST_TOUCHED: usize = 1000;

/// Whose cells a revision changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Touched {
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
pub struct Amended {
    pub(crate) undo: LineChanges,
    pub(crate) is_wide: bool,
}

/// The record of one set of files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revision {
    pub version: u64,
    /// Names its files. It is their texts' digest, unless they were inherited or amended.
    pub digest: u64,
    pub at: Time,
    /// The token's name. Empty for the files that the controllers started with.
    pub by: String,
    pub route: Route,
    pub rows: usize,
    /// `None` once they have made room for newer plans' files, or can be [worked out](Revisions::texts_of) from those.
    pub texts: Option<PackedTexts>,
    pub amended: Option<Arc<Amended>>,
    pub touched: Touched,
}

impl Revision {
    /// Whether its texts have this digest. It takes a while for large ones.
    pub(crate) fn has_files(&self, digest: u64) -> bool {
        self.texts.as_ref().map_or(self.digest, PackedTexts::digest) == digest
    }

    /// Whether this program reads its texts as a plan with this meaning. It takes a while for large ones.
    pub(crate) fn says(&self, meaning: u64) -> bool {
        let plan = self.texts.as_ref().and_then(PackedTexts::plan);
        plan.is_some_and(|plan| Draft::new(plan.into(), self.route).meaning == meaning)
    }

    /// The same files under a number that the controllers give them.
    pub(crate) fn again(&self, version: u64, route: Route, at: Time) -> Self {
        let touched = if route == Route::Balanced { Touched::Some(Arc::default()) } else { Touched::All };
        Self { version, at, by: String::new(), route, amended: None, touched, ..self.clone() }
    }

    /// Whether the files of the one before can be worked out from its own.
    fn follows(&self) -> bool {
        self.amended.is_some() || self.route.keeps_files()
    }

    fn lines(&self) -> usize {
        self.amended.as_ref().map_or(0, |it| it.undo.len())
    }
}

/// Oldest first. An inherited plan may have none until its files are seen again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revisions {
    all: VecDeque<Revision>,
    /// Every one after this version is on record.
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
    /// Those after a version, newest first, if all are on record.
    pub(crate) fn since(&self, version: u64) -> Option<impl Iterator<Item = &Revision>> {
        (version >= self.whole_after)
            .then(|| self.all.iter().rev().take_while(move |it| it.version > version))
    }

    pub(crate) fn is_untouched(&self, customer: NameKey, since: u64) -> bool {
        self.since(since).is_some_and(|mut later| later.all(|it| !it.touched.has(customer)))
    }

    /// Newest first, each with whether its files can still be read.
    pub fn with_kept(&self) -> impl Iterator<Item = (&Revision, bool)> {
        self.all.iter().rev().scan(false, |leads_back, it| {
            let is_kept = it.texts.is_some() || *leads_back && it.version >= self.whole_after;
            *leads_back = is_kept && it.follows();
            Some((it, is_kept))
        })
    }

    pub fn get(&self, version: u64) -> Option<&Revision> {
        self.all.binary_search_by_key(&version, |it| it.version).ok().map(|at| &self.all[at])
    }

    /// A revision's files, if they are kept. It takes a step for each later amendment.
    pub fn texts_of(&self, version: u64) -> Option<PackedTexts> {
        let first = self.all.binary_search_by_key(&version, |it| it.version).ok()?;
        let last = first + self.all.range(first..).position(|it| it.texts.is_some())?;
        let mut texts = self.all[last].texts.clone()?;
        for later in self.all.range(first + 1..last + 1).rev() {
            (later.follows() && version >= self.whole_after).then_some(())?;
            later.amended.iter().for_each(|it| drop(texts.revisions.undo(it.undo.clone())));
        }
        Some(texts)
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
