//! Adding a block to a live window, which is most of what an aggregator does.
//!
//! An entry leads to its owner, that to its cell, and that to a host's room and a row, and each of those can miss
//! the cache. So a chunk of entries goes through one step at a time, and each step asks for the memory that the
//! next one will need.

use std::net::IpAddr;

use floodwall_model::{NO_ROW, RowId, subnet_key};
use floodwall_sketch::Slices;
use prefetch_index::prefetch_index;

use super::{Live, NOWHERE, Unit, hash};
use crate::batch::Batch;
use crate::hosts::Berth;
use crate::log::Spare;
use crate::packed::{Notes, Packed};
use crate::room::Weight;
use crate::watch::{Alarm, Quarters};

/// Few enough for what they touch to stay in the nearest cache.
const CHUNK: usize = 128;

/// What the steps hand on. One serves all windows.
#[derive(Default)]
pub(crate) struct Workspace {
    /// Each entry's row, and the cell that it most likely has.
    places: Vec<(RowId, u32)>,
    takes: Vec<Take>,
    spare: Spare,
}

/// What an entry of a cell with several hosts takes beyond the cell's own room.
#[derive(Clone, Copy, Default)]
struct Take {
    cell: u32,
    wide: u32,
    hosts: Berth,
    bucket: u8,
    host_load: f32,
    weight: Weight,
    shares: Quarters,
}

impl Live {
    /// Leaves its memory to later windows.
    pub(crate) fn retire(self, work: &mut Workspace) {
        work.spare.salvage(self.log);
    }

    /// Adds a block's entries to the log, and takes them off the rooms.
    pub(crate) fn add(&mut self, batch: &Batch, work: &mut Workspace) {
        self.log.tables.begin(&batch.notes);
        self.add_family::<true>(&batch.v4, &batch.notes, work);
        self.add_family::<true>(&batch.v6, &batch.notes, work);
    }

    /// Takes a block of the second before off the rooms, since the spans that end in this one cover it too.
    pub(crate) fn add_earlier(&mut self, batch: &Batch, work: &mut Workspace) {
        self.add_family::<false>(&batch.v4, &batch.notes, work);
        self.add_family::<false>(&batch.v6, &batch.notes, work);
    }

    fn add_family<const OWN_SECOND: bool>(
        &mut self,
        entries: &[(impl Copy + Into<IpAddr>, Packed)],
        notes: &Notes,
        work: &mut Workspace,
    ) {
        for entries in entries.chunks(CHUNK) {
            self.plan.customers.owners().find(entries, |entry| entry.0.into(), &mut work.places);
            self.guess_cells(entries, &mut work.places);
            let takes = self.enter_cells::<OWN_SECOND>(entries, notes, work);
            self.take_beyond_cells(takes);
        }
    }

    /// The first cell with the right tag is nearly always the right one. It is checked once it is at hand.
    #[inline(never)]
    fn guess_cells(&self, entries: &[(impl Copy + Into<IpAddr>, Packed)], places: &mut [(RowId, u32)]) {
        let mut guesses = [&NOWHERE; CHUNK];
        for (((row, _), (address, _)), guess) in places.iter().zip(entries).zip(&mut guesses) {
            *guess =
                self.cell_places.find(hash(*row, subnet_key((*address).into())), |_| true).unwrap_or(guess);
            prefetch_index(std::slice::from_ref(*guess), 0);
        }
        for ((_, place), guess) in places.iter_mut().zip(guesses) {
            *place = *guess;
            prefetch_index(&self.cells, *place as usize);
        }
    }

    #[inline(never)]
    fn enter_cells<'a, const OWN_SECOND: bool>(
        &mut self,
        entries: &[(impl Copy + Into<IpAddr>, Packed)],
        notes: &Notes,
        Workspace { places, takes, spare }: &'a mut Workspace,
    ) -> &'a [Take] {
        let (mut slices, mut shares, mut taken) = (None::<Slices>, Quarters::default(), 0);
        takes.resize(CHUNK, Take::default());
        for (&(row, place), &(address, entry)) in places.iter().zip(entries) {
            let address: IpAddr = address.into();
            let place = match self.cells.get(place as usize) {
                Some(cell) if (cell.row, cell.subnet) == (row, subnet_key(address)) => place,
                _ if row == NO_ROW => continue,
                _ => self.place_of(row, address),
            };
            let cell = &mut self.cells[place as usize];
            let has_hosts = cell.hosts != Berth::NONE;
            if OWN_SECOND {
                let address = match address {
                    IpAddr::V6(address) if entry.head.listed() && has_hosts => Some(address),
                    _ => None,
                };
                cell.is_used = true;
                self.log.push(place, entry, notes, address, spare);
                if slices != Some(entry.head.slices()) {
                    (slices, shares) = (Some(entry.head.slices()), Quarters::shares(entry.head.slices()));
                }
            }
            if entry.head.kind().trusted() {
                continue;
            }
            let weight = entry.weight(notes);
            let (mut load, mut host_load) = (cell.watch.scale.load(weight), cell.host_scale.load(weight));
            if self.has_class_limits {
                let by_class = &self.plan.customers.row(row).limits.by_class;
                host_load = cell.host_scale.host_load(by_class, entry.head.kind().class(), weight);
                load = if has_hosts { load } else { host_load };
            }
            if !cell.watch.take(load, shares) && cell.watch.raise(Alarm::Own) {
                self.alarms.push(Unit::Cell(place));
            }
            let (hosts, bucket) =
                (if entry.head.listed() { cell.hosts } else { Berth::NONE }, entry.head.bucket());
            self.hosts.prefetch(hosts, bucket);
            prefetch_index(&self.rows, std::hint::select_unpredictable(has_hosts, cell.wide as usize, 0));
            // A branch here would be mispredicted for every other entry.
            takes[taken] = Take { cell: place, wide: cell.wide, hosts, bucket, host_load, weight, shares };
            taken += usize::from(has_hosts);
        }
        &takes[..taken]
    }

    #[inline(never)]
    fn take_beyond_cells(&mut self, takes: &[Take]) {
        for &Take { cell, wide, hosts, bucket, host_load, weight, shares } in takes {
            if !self.hosts.room(hosts, bucket).take(host_load)
                && self.cells[cell as usize].watch.raise(Alarm::Host)
            {
                self.alarms.push(Unit::Cell(cell));
            }
            if let Some(row) = self.rows.get_mut(wide as usize)
                && !row.watch.take(row.watch.scale.load(weight), shares)
                && row.watch.raise(Alarm::Own)
            {
                self.alarms.push(Unit::Row(wide));
            }
        }
    }
}
