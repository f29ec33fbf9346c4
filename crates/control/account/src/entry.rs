//! What has been reported of one target's second, and how a run of those is stored.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_model::{Bounds, ByClass, ClassSet, Epoch, ShardId, Volume};
use floodwall_wire::drops::Counter;
use floodwall_wire::reading::Export;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Where a counter's packets were going, as seen from one target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Place {
    /// To any address that its filter hits.
    #[default]
    Anywhere,
    /// To addresses of its own row.
    OwnRow,
    /// To a row inside it.
    InnerRow,
    /// To this target, where a wider rule's filter dropped them.
    UnderWider,
    /// To this target or to other addresses, which share a route with it. They raise only its upper bounds.
    Shared,
}

/// The sum of all edges' counters that cover the same packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counted {
    pub(crate) classes: ClassSet,
    pub(crate) place: Place,
    /// A kernel has counted them, in [units](crate::units) of its own.
    pub(crate) is_kernels: bool,
    pub(crate) added: Volume,
    pub(crate) early: Volume,
    pub(crate) rate: Volume,
    pub(crate) backlog: Volume,
    pub(crate) risen: Volume,
    /// The part of `backlog` that is only the doubt of a conversion.
    #[serde(skip)]
    pub(crate) unit_doubt: Volume,
    /// The part of `rate` that is known to be in the export too.
    pub(crate) exported: Volume,
    /// How many of them dropped something.
    pub(crate) counters: u32,
}

/// How an edge's counter has come about.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// Its packets are in the export too.
    pub(crate) is_exported: bool,
    pub(crate) is_kernels: bool,
}

impl Counted {
    fn add(&mut self, (counter, count): &(Counter, u32), is_exported: bool) {
        self.added += counter.added;
        self.early += counter.early;
        self.rate += counter.rate;
        if self.place == Place::Shared {
            self.backlog += counter.rate;
        } else {
            self.backlog += counter.backlog;
            self.risen += counter.risen;
        }
        self.counters = self.counters.saturating_add(*count);
        if is_exported {
            self.exported += counter.rate;
        }
    }

    pub(crate) fn sure_rate(&self) -> Volume {
        self.rate.less(self.backlog)
    }

    /// The part of that which cannot be from an earlier second.
    pub(crate) fn surely_within(&self) -> Volume {
        self.added.less(self.early).zip(self.sure_rate(), u64::min)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// All replicas' readings together.
    pub(crate) export: Option<Box<Export>>,
    /// For how many seconds after its own its export went on rising.
    pub(crate) rose_for: Epoch,
    pub(crate) counted: SmallVec<[Counted; 1]>,
    /// Those of its own filter's counters that hold only what ending orders stop, once more by themselves, with
    /// those orders' marks.
    pub(crate) ending: Vec<(u32, Counted)>,
    /// What each shard has seen going to its rows inside the target.
    pub(crate) inner_rows: Vec<(ShardId, ByClass)>,
    /// The highest load that it puts on any target in those rows.
    pub(crate) inner_load: f32,
    /// An edge that lacked its filter.
    pub(crate) lacked_at: Option<u32>,
    /// Some source was trusted when its drops were reported.
    pub(crate) has_trusted: bool,
    /// Some edge had no room for its fingerprint, and counted whole protocols and signatures.
    pub(crate) was_coarse: bool,
    /// An edge that could not count.
    pub(crate) uncounted: Option<u32>,
    /// The least that its customer's total was, if its rule is for that.
    pub(crate) total: Volume,
    /// That total is overdue, or may have been over its limit.
    pub(crate) is_total_doubted: bool,
}

impl Entry {
    /// Takes the sum of so many counters.
    pub(crate) fn count(
        &mut self,
        counted @ (counter, _): &(Counter, u32),
        place: Place,
        Origin { is_exported, is_kernels }: Origin,
    ) {
        let new = Counted { classes: counter.scope.classes, place, is_kernels, ..Counted::default() };
        let is_alike =
            |it: &Counted| (it.classes, it.place, it.is_kernels) == (new.classes, place, is_kernels);
        let at = self.counted.iter().position(is_alike).unwrap_or_else(|| {
            self.counted.push(new);
            self.counted.len() - 1
        });
        self.counted[at].add(counted, is_exported);
        if let Some(mark) = counter.scope.ending.filter(|_| place == Place::OwnRow) {
            let at = self.ending.iter().position(|(known, it)| *known == mark && is_alike(it));
            let mut sum = at.map_or(new, |at| self.ending.remove(at).1);
            sum.add(counted, is_exported);
            self.ending.push((mark, sum));
        }
    }

    /// Whether it has drops that may be from the second before, and exported traffic that their counter does not cover.
    pub(crate) fn has_drops_beside_export(&self) -> bool {
        let seen = self.export.iter().flat_map(|export| export.own.iter()).map(|(class, _)| class);
        let seen = ClassSet::from_iter(seen);
        self.counted
            .iter()
            .any(|it| it.surely_within() != it.sure_rate() && !seen.without(it.classes).is_empty())
    }

    pub(crate) fn read_inner_rows(&mut self, shard: ShardId, traffic: ByClass, load: f32) {
        self.inner_load = self.inner_load.max(load);
        match self.inner_rows.iter_mut().find(|(known, _)| *known == shard) {
            Some((_, old)) => old.raise(&traffic),
            None => self.inner_rows.push((shard, traffic)),
        }
    }

    /// Traffic that any replica has seen is a fact, and each one's bound on the rest holds by itself. So readings can come in
    /// any order, and any number of times.
    pub(crate) fn read(&mut self, new: Export) {
        let Some(old) = &mut self.export else { return self.export = Some(Box::new(new)) };
        let bounds = |export: &Export| {
            let least = export.own.sum(ClassSet::ALL);
            Bounds { least, most: export.more.map(|more| least + more) }
        };
        // A replica that has yet to learn of a narrower attack takes its traffic for this one's.
        if new.inner_attacks > old.inner_attacks {
            (old.own, old.more, old.inner_attacks) = (new.own, new.more, new.inner_attacks);
            (old.unsure, old.evidence) = (new.unsure, new.evidence);
        } else if new.inner_attacks == old.inner_attacks {
            let most = bounds(old).narrowed(bounds(&new)).most;
            let mut most_sure = sure(old);
            most_sure.raise(&sure(&new));
            old.own.raise(&new.own);
            old.unsure = old.own.less(&most_sure);
            let packets = |it: &Export| it.evidence.iter().map(|it| it.volume).sum::<Volume>().packets;
            if packets(&new) > packets(old) {
                old.evidence = new.evidence;
            }
            old.more = most.map(|most| most.less(old.own.sum(ClassSet::ALL)));
        }
        old.judged.raise(&new.judged);
        old.hit.raise(&new.hit);
        old.judged_hit.raise(&new.judged_hit);
        old.lacks_senders &= new.lacks_senders;
        old.lacking = old.lacking.into_iter().chain(new.lacking).reduce(f32::min);
        for member in new.busiest {
            let is_within = |(level, traffic): &(_, ByClass), (other, bound): &(_, ByClass)| {
                level == other && traffic.iter().all(|(class, volume)| volume.within(bound.sum(class.into())))
            };
            if !old.busiest.iter().any(|known| is_within(&member, known)) {
                old.busiest.retain(|known| !is_within(known, &member));
                old.busiest.push(member);
            }
        }
    }
}

/// What has surely passed in a second, of all that was exported.
pub(crate) fn sure(export: &Export) -> ByClass {
    export.own.less(&export.unsure)
}

/// One target's entries. A storm has 100,000 targets with 170 each, so those that are not being written are packed into
/// a few bytes.
#[derive(Debug, Default)]
pub(crate) struct Entries {
    open: Vec<(Epoch, Entry)>,
    first: Epoch,
    /// How many of `packed`'s bytes each second from `first` on takes. One with no entry takes none.
    lengths: VecDeque<u16>,
    packed: Vec<u8>,
}

impl Entries {
    pub(crate) fn epochs(&self) -> Range<Epoch> {
        let packed =
            (!self.lengths.is_empty()).then_some([self.first, self.first + self.lengths.len() as Epoch - 1]);
        let all = || packed.into_iter().flatten().chain(self.open.iter().map(|(epoch, _)| *epoch));
        all().min().zip(all().max()).map_or(0..0, |(first, last)| first..last + 1)
    }

    /// It is counted from the end, since the newest are asked for most.
    fn bytes_of(&self, place: usize) -> Range<usize> {
        let start =
            self.packed.len() - self.lengths.range(place..).map(|length| usize::from(*length)).sum::<usize>();
        start..start + self.lengths.get(place).map_or(0, |length| usize::from(*length))
    }

    pub(crate) fn get(&self, epoch: Epoch) -> Entry {
        if let Some((_, entry)) = self.open.iter().find(|(open, _)| *open == epoch) {
            return entry.clone();
        }
        let place = usize::try_from(epoch - self.first).ok().filter(|it| self.lengths.get(*it) > Some(&0));
        let unpack =
            |place| postcard::from_bytes(&self.packed[self.bytes_of(place)]).expect("it was packed here");
        place.map_or_else(Entry::default, unpack)
    }

    pub(crate) fn open(&mut self, epoch: Epoch) -> &mut Entry {
        let place = self.open.iter().rposition(|(open, _)| *open == epoch).unwrap_or_else(|| {
            self.open.reserve_exact(1);
            self.open.push((epoch, self.get(epoch)));
            self.open.len() - 1
        });
        &mut self.open[place].1
    }

    pub(crate) fn pack_before(&mut self, epoch: Epoch) {
        while let Some(place) = self.open.iter().position(|(open, _)| *open < epoch) {
            let (epoch, entry) = self.open.swap_remove(place);
            self.pack(epoch, &entry);
        }
        self.open.shrink_to_fit();
    }

    fn pack(&mut self, epoch: Epoch, entry: &Entry) {
        if self.lengths.is_empty() {
            self.first = epoch;
        }
        while epoch < self.first {
            self.lengths.push_front(0);
            self.first -= 1;
        }
        let place = (epoch - self.first) as usize;
        self.lengths.resize(self.lengths.len().max(place + 1), 0);
        let mut bytes = postcard::to_stdvec(entry).expect("an entry is plain data");
        // No honest report comes near that size, and a second with no entry is unknown.
        let length = u16::try_from(bytes.len()).unwrap_or(0);
        bytes.truncate(length.into());
        if self.packed.capacity() - self.packed.len() < bytes.len() {
            self.packed.reserve_exact(bytes.len() + self.packed.len() / 8);
        }
        self.packed.splice(self.bytes_of(place), bytes);
        self.lengths[place] = length;
    }

    /// Forgets in batches, since it moves all the bytes that stay.
    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        let count = (epoch - self.first).clamp(0, self.lengths.len() as Epoch) as usize;
        if count >= 8 || count == self.lengths.len() {
            self.packed.drain(..self.bytes_of(count).start);
            self.lengths.drain(..count);
            self.first += count as Epoch;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_come_back_as_they_were_written_whenever_they_are_packed(
            steps in prop::collection::vec((0..40_i64, any::<u32>(), 0..40_i64), 1..60),
            horizon in 0..40_i64,
        ) {
            let (mut entries, mut plain) = (Entries::default(), BTreeMap::new());
            for (epoch, value, packed_before) in steps {
                entries.open(epoch).uncounted = Some(value);
                plain.insert(epoch, value);
                entries.pack_before(packed_before);
            }
            entries.forget_before(horizon);
            for epoch in horizon..40 {
                prop_assert_eq!(entries.get(epoch).uncounted, plain.get(&epoch).copied());
            }
        }
    }
}
