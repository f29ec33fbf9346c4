//! Reads an archive that a restore has left beside this replica's, for all that this one lacks.
//!
//! Its tables say which minutes those are. If any of that proves damaged, its pages are searched as well.

use floodwall_model::{Epoch, Time};
use floodwall_node::{Offer, guarded};

use crate::repair::starts;
use crate::salvage::{Find, Salvage};
use crate::store::Store;
use crate::versions::Versions;

/// The most minutes that one step gives.
const AT_ONCE: usize = 16;

enum Stage {
    Unopened,
    /// The minutes that are left to read, oldest first.
    Listed(Store, Vec<Epoch>),
    Searched(Salvage),
    Done,
}

pub(crate) struct Merge {
    offer: Offer,
    /// The file has no minute from after this.
    pub(crate) began_at: Time,
    stage: Stage,
    fault: Option<String>,
}

impl Merge {
    pub(crate) fn new(offer: Offer, now: Time) -> Self {
        Self { offer, began_at: now, stage: Stage::Unopened, fault: None }
    }

    /// The next things to take over. The replica has `held`, and keeps nothing from before `floor`. Blocks.
    pub(crate) fn step(&mut self, held: &Versions, floor: Epoch, lacks: impl Fn(Epoch) -> bool) -> Vec<Find> {
        let (finds, is_over) = match &mut self.stage {
            Stage::Unopened => match self.open(held) {
                Ok(finds) => (finds, false),
                Err(fault) => {
                    self.fault = Some(fault);
                    (Vec::new(), true)
                }
            },
            Stage::Listed(store, left) => {
                left.retain(|start| *start >= floor);
                let read = |start| match store.read(start) {
                    Ok((value, _)) => Some(Find::Minute(start, value.into())),
                    Err(error) => {
                        self.fault = Some(format!("minute {start}: {error}"));
                        None
                    }
                };
                let next = left.split_off(left.len().saturating_sub(AT_ONCE));
                (next.into_iter().filter_map(read).collect(), left.is_empty())
            }
            Stage::Searched(salvage) => {
                (salvage.step(|start| start >= floor && lacks(start)), salvage.is_done())
            }
            Stage::Done => (Vec::new(), false),
        };
        if is_over {
            let needs_search = self.fault.is_some() && !matches!(self.stage, Stage::Searched(_));
            // The database holds its file's lock.
            self.stage = Stage::Done;
            if let Some(file) = needs_search.then(|| self.offer.file()).flatten() {
                self.stage = Stage::Searched(Salvage::new(file, self.began_at));
            }
        }
        finds
    }

    fn open(&mut self, held: &Versions) -> Result<Vec<Find>, String> {
        let database = self.offer.open().map_err(|error| format!("{error:?}"))?;
        let (store, contents) = guarded(|| Store::open(database)).map_err(|error| error.to_string())?;
        let all = |minutes: rangemap::RangeSet<Epoch>| Vec::from_iter(minutes.into_iter().flat_map(starts));
        let mut left = all(contents.inventory.saved);
        left.retain(|start| !held.agrees_with(&contents.versions, *start));
        left.sort_unstable();
        self.fault = contents.has_bad_heads.then(|| "its list of minutes is damaged".into());
        self.stage = Stage::Listed(store, left);
        Ok(vec![
            Find::Retention(contents.inventory.retention),
            Find::Superseded(all(contents.inventory.superseded)),
        ])
    }

    /// Call it once all that the steps gave has been synced. If that was all, the file goes. Blocks.
    pub(crate) fn end_if_done(&mut self) -> bool {
        let is_done = matches!(self.stage, Stage::Done);
        if is_done {
            self.offer.end(self.fault.take());
        }
        is_done
    }
}
