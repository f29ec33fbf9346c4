//! Three controllers on simulated machines, which refill each other's records.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use floodwall_fakes::{Conditions, DiskImage, World, member};
use floodwall_model::{Plan, Policy, Role};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::*;
use crate::Attacks;
use crate::peers::Question;

pub(super) const NAMES: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

pub(super) struct Cluster {
    world: World,
    running: BTreeMap<&'static str, (Arc<Attacks>, JoinSet<()>)>,
}

pub(super) fn plan() -> Plan {
    let members = NAMES.map(|name| member(name, Role::Controller, None)).into();
    Plan { version: 0, from: 0, customers: Vec::new().into(), shards: 1, members, policy: Policy::default() }
}

fn whole_record() -> Record {
    let steps = Steps { epochs: START - 2..START + 81, step: 1 };
    store::get(&throughout().database, "r1", &steps, None).unwrap().unwrap()
}

/// A copy of one record, on a host of its own.
fn numbered(record: &Record, number: u32) -> Record {
    let mut record = record.clone();
    (record.head.id, record.head.target) =
        (format!("r{number:05}").into(), IpAddr::from(Ipv4Addr::from_bits(number)).into());
    record
}

impl Cluster {
    /// Each controller has so many records.
    pub(super) async fn holding(count: u32) -> Self {
        let mut cluster = Self { world: World::new(0, plan().members.to_vec()), running: BTreeMap::new() };
        for name in NAMES {
            cluster.start(name).await;
        }
        cluster.wait_ready().await;
        let record = whole_record();
        for (attacks, _) in cluster.running.values() {
            attacks.save((0..count).map(|number| numbered(&record, number)).collect()).await.unwrap();
        }
        cluster
    }

    async fn start(&mut self, name: &'static str) {
        let env = floodwall_convert::attach(self.world.env(name));
        let (controller, run) = floodwall_controller::start(env, plan().into()).await.unwrap();
        let ((attacks, keep), mut tasks) =
            (crate::keep(controller, TELL, Default::default()), JoinSet::new());
        tasks.spawn(async { panic!("{}", run.await) });
        tasks.spawn(keep);
        self.running.insert(name, (attacks, tasks));
    }

    /// Restarts a controller, with its file of records changed or gone.
    pub(super) async fn restart(
        &mut self,
        name: &'static str,
        change: impl FnOnce(Vec<u8>) -> Option<Vec<u8>>,
    ) {
        self.kill(name);
        let (before, mut image) = (self.world.disk_image(name), DiskImage::default());
        let mut files: BTreeMap<_, _> = before.files().collect();
        let changed = files.remove(store::NAME).and_then(change);
        files.extend(changed.map(|bytes| (store::NAME, bytes)));
        files.iter().for_each(|(file, bytes)| image.insert(file, bytes));
        self.world.restore_disk(name, image);
        self.start(name).await;
    }

    pub(super) fn attacks(&self, name: &str) -> &Attacks {
        &self.running[name].0
    }

    pub(super) fn back_up(&self) -> DiskImage {
        self.world.disk_image(NAMES[0])
    }

    /// Restores the whole cluster, with this disk for the first controller.
    pub(super) async fn restore(&mut self, backup: DiskImage) {
        self.running.clear();
        for (name, image) in NAMES.into_iter().zip([backup, DiskImage::default(), DiskImage::default()]) {
            self.world.crash(name);
            self.world.restore_disk(name, image);
        }
        for name in NAMES {
            self.start(name).await;
        }
        self.wait_ready().await;
    }

    /// The same by `floodwall restore`, and the other controllers keep their disks.
    pub(super) async fn restore_first(&mut self, backup: DiskImage) {
        self.running.clear();
        NAMES.into_iter().for_each(|name| self.world.crash(name));
        self.world.restore_disk(NAMES[0], backup);
        self.world.declare_restore(Some(NAMES[0]));
        for name in NAMES {
            self.start(name).await;
        }
        self.wait_ready().await;
    }

    pub(super) fn kill(&mut self, name: &str) {
        self.world.crash(name);
        self.running.remove(name);
    }

    fn is_ready(&self) -> bool {
        self.running.values().all(|(attacks, _)| attacks.has_caught_up())
    }

    pub(super) async fn wait_ready(&self) {
        for _ in 0..300 {
            if self.is_ready() {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("not ready in 30 s");
    }

    /// What one controller has on its own disk, with the curves.
    pub(super) async fn records(&self, name: &str) -> Vec<Record> {
        let attacks = &self.running[name].0;
        let all = Question::Heads(Search { limit: usize::MAX, ..Search::default() });
        let heads = attacks.ask(&name.into(), all).await.unwrap().into_iter().map(|record| record.head);
        let steps = |head: crate::Head| Steps { epochs: head.span(), step: 1 };
        let get = move |database: &_| {
            heads.map(|head| store::get(database, &head.id.clone(), &steps(head), None)).collect()
        };
        let records: Option<Vec<_>> = attacks.on_disk(get).await.unwrap();
        let undated = |mut record: Record| {
            record.head.updated_at = Time(0);
            record
        };
        records.unwrap().into_iter().map(undated).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_disk_is_filled_with_thousands_of_records_in_few_round_trips() {
    let mut cluster = Cluster::holding(3000).await;
    cluster.world.set_conditions(Conditions { delay: Duration::from_millis(10), ..Conditions::default() });
    cluster.restart(NAMES[0], |_| None).await;
    cluster.wait_ready().await;
    assert!(cluster.records(NAMES[0]).await == cluster.records(NAMES[1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_breaks_off_goes_on_from_where_it_was() {
    let mut cluster = Cluster::holding(3000).await;
    cluster.world.set_conditions(Conditions { delay: Duration::from_millis(100), ..Conditions::default() });
    cluster.restart(NAMES[0], |_| None).await;
    // Each peer's disk hangs before a whole list of its records can be read.
    for _ in 0..40 {
        for (latency_ms, lasts_ms) in [(0, 2500), (2100, 2200)] {
            let latency = Duration::from_millis(latency_ms);
            NAMES[1..].iter().for_each(|name| cluster.world.set_disk_latency(name, latency));
            sleep(Duration::from_millis(lasts_ms)).await;
        }
    }
    assert!(cluster.is_ready(), "it starts over each time");
    NAMES.iter().for_each(|name| cluster.world.set_disk_latency(name, Duration::ZERO));
    sleep(Duration::from_secs(3)).await;
    assert!(cluster.records(NAMES[0]).await == cluster.records(NAMES[1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_long_curve_is_copied_whole_though_the_copy_breaks_off_inside_it() {
    let (mut cluster, mut record) = (Cluster::holding(0).await, whole_record());
    // It takes more batches than are asked for at once.
    let quiet = record.curve.0[&(START + 70)];
    record.curve.0.extend((START + 80..START + 186_400).map(|epoch| (epoch, quiet)));
    record.head.ended_at = Some(Time::start_of(START + 186_399));
    for name in NAMES {
        cluster.running[name].0.save(vec![record.clone()]).await.unwrap();
    }
    cluster.world.set_conditions(Conditions { delay: Duration::from_millis(100), ..Conditions::default() });
    cluster.restart(NAMES[0], |_| None).await;
    while cluster.records(NAMES[0]).await.is_empty() {
        sleep(Duration::from_millis(50)).await;
    }
    cluster.world.isolate(NAMES[0]);
    sleep(Duration::from_secs(5)).await;
    cluster.world.heal();
    cluster.wait_ready().await;
    assert_eq!(cluster.records(NAMES[0]).await[0].curve.0.len(), 186_402);
}

impl Cluster {
    /// Its controllers are far apart, and have a history that is longer than a page and that each has copied from the others.
    async fn with_a_history() -> Self {
        let cluster = Self::holding(3 * crate::copying::PAGE as u32).await;
        let ended_at = whole_record().head.last_known();
        sleep(Duration::from_millis(ended_at.ms_since(cluster.world.now()).max(0) as u64 + 400_000)).await;
        cluster
            .world
            .set_conditions(Conditions { delay: Duration::from_millis(75), ..Conditions::default() });
        cluster
    }

    /// Waits until a controller is ready, and returns whether it has every record then.
    async fn is_whole_once_ready(&self, name: &str) -> bool {
        while !self.attacks(name).is_ready() {
            sleep(Duration::from_millis(10)).await;
        }
        self.attacks(name).has_caught_up()
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_serves_before_it_has_copied_a_long_history_and_says_so() {
    let mut cluster = Cluster::with_a_history().await;
    for keeps_disk in [true, false] {
        cluster.restart(NAMES[0], |file| keeps_disk.then_some(file)).await;
        assert!(!cluster.is_whole_once_ready(NAMES[0]).await);
        let search = async || {
            cluster.attacks(NAMES[0]).search(Search { limit: 5, ..Search::default() }).await.unwrap()
        };
        let (found, mut count) = (search().await, 0);
        assert_eq!((found.value.len(), found.unheard), (5, vec![NAMES[0].into()]));
        cluster.attacks(NAMES[0]).survey(Search::default(), |_| count += 1).await.unwrap();
        assert_eq!(count, 3 * crate::copying::PAGE);
        cluster.wait_ready().await;
        assert_eq!(search().await.unheard, []);
    }
}

#[tokio::test(start_paused = true)]
async fn controllers_that_restart_together_go_by_what_each_has_copied_before() {
    let mut cluster = Cluster::with_a_history().await;
    for name in NAMES {
        cluster.restart(name, Some).await;
    }
    let each = futures_util::future::join_all(NAMES.map(|name| cluster.is_whole_once_ready(name)));
    assert_eq!(each.await, [false; 3]);
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_replaced_in_turn_as_soon_as_each_is_ready_lose_no_record() {
    let mut cluster = Cluster::with_a_history().await;
    let (before, mut were_whole) = (cluster.records(NAMES[0]).await, Vec::new());
    for name in NAMES.repeat(2) {
        cluster.restart(name, |_| None).await;
        were_whole.push(cluster.is_whole_once_ready(name).await);
    }
    assert_eq!(were_whole[..2], [false, true]);
    sleep(Duration::from_secs(70)).await;
    for name in NAMES {
        assert!(cluster.records(name).await == before, "{name}");
    }
}

/// Zeroes the file's header, and every page that names a record.
fn without_pages_of(id: &'static str) -> impl FnOnce(Vec<u8>) -> Option<Vec<u8>> {
    move |mut bytes| {
        let pages = bytes.chunks_mut(4096).enumerate();
        let named =
            pages.filter(|(at, page)| *at == 0 || page.windows(id.len()).any(|it| it == id.as_bytes()));
        named.for_each(|(_, page)| page.fill(0));
        Some(bytes)
    }
}

#[tokio::test(start_paused = true)]
async fn records_outlive_bad_pages_on_two_controllers_while_the_third_is_refilled() {
    let mut cluster = Cluster::holding(1000).await;
    let before = cluster.records(NAMES[0]).await;
    cluster.restart(NAMES[0], |_| None).await;
    cluster.restart(NAMES[1], without_pages_of("r00100")).await;
    cluster.restart(NAMES[2], without_pages_of("r00900")).await;
    cluster.wait_ready().await;
    for name in NAMES {
        let after = cluster.records(name).await;
        assert_eq!(after.len(), before.len(), "records were lost");
        after.iter().zip(&before).for_each(|(after, before)| assert_eq!(after, before, "{name}"));
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_an_earlier_release_wrote_outlive_bad_pages_on_two_controllers_while_the_third_is_refilled()
 {
    for file in [
        &include_bytes!("../../../../front/convert/src/tests/attacks-0.4.0.zst")[..],
        include_bytes!("../../../../front/convert/src/tests/attacks-0.5.0.zst"),
    ] {
        let mut cluster = Cluster::holding(0).await;
        for name in NAMES {
            cluster.restart(name, |_| zstd::decode_all(file).ok()).await;
        }
        cluster.wait_ready().await;
        let before = cluster.records(NAMES[0]).await;
        assert_eq!(before.len(), 3);
        cluster.restart(NAMES[0], |_| None).await;
        for name in &NAMES[1..] {
            cluster.restart(name, without_pages_of("only the header")).await;
        }
        cluster.wait_ready().await;
        for name in NAMES {
            let mut after = cluster.records(name).await;
            // Only the head vouched for the second before the flood, and salvage goes by the curve.
            for (after, before) in after.iter_mut().zip(&before) {
                let onset = before.head.totals.flood.unwrap().0;
                after.head.totals.sums.complete.insert(onset - 1..onset);
            }
            assert_eq!(after, before, "{name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_lost_a_part_of_its_curve_everywhere_is_no_longer_complete() {
    let mut cluster = Cluster::holding(1).await;
    let key = [&(START - START % 60).to_le_bytes()[..], b"r00000"].concat();
    for name in NAMES {
        let change = |mut bytes: Vec<u8>| {
            let places: Vec<_> = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(&key)).collect();
            places.into_iter().chain([0]).for_each(|at| bytes[at] ^= 1);
            Some(bytes)
        };
        cluster.restart(name, change).await;
    }
    cluster.wait_ready().await;
    let [record] = &cluster.records(NAMES[0]).await[..] else { panic!("records were lost") };
    assert_eq!((record.head.is_complete(), record.head.totals.dropped), (false, packets(100_000)));
    assert_eq!(record.curve.0.len(), 71);
}

impl Cluster {
    /// Each controller has a record with no complete second, which ends now. The first one's curve has a hole.
    async fn with_a_hole() -> Self {
        let (cluster, mut record) = (Self::holding(0).await, whole_record());
        let shift = cluster.attacks(NAMES[0]).controller.now().epoch() - (START + 80);
        let moved = |time: Time| time.plus_ms(1000 * shift);
        let head = &mut record.head;
        (head.began_at, head.updated_at) = (moved(head.began_at), moved(head.updated_at));
        (head.ended_at, head.totals) = (head.ended_at.map(moved), Default::default());
        record.curve.0.values_mut().for_each(|second| second.seen = Bounds::UNKNOWN);
        record.curve.0 = record.curve.0.into_iter().map(|(epoch, second)| (epoch + shift, second)).collect();
        for name in NAMES {
            let mut copy = record.clone();
            copy.curve.0.retain(|epoch, _| name != NAMES[0] || !(5..15).contains(&(epoch - shift - START)));
            cluster.attacks(name).save(vec![copy]).await.unwrap();
        }
        cluster
    }
}

#[tokio::test(start_paused = true)]
async fn incomplete_seconds_outlive_the_disks_of_the_two_controllers_that_had_them() {
    let mut cluster = Cluster::with_a_hole().await;
    for name in &NAMES[1..] {
        cluster.restart(name, |_| None).await;
        cluster.wait_ready().await;
        assert_eq!(cluster.records(name).await[0].curve.0.len(), 83);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hole_that_no_head_shows_is_mended_after_the_attack() {
    let cluster = Cluster::with_a_hole().await;
    sleep(Duration::from_secs(200)).await;
    assert_eq!(cluster.records(NAMES[0]).await[0].curve.0.len(), 83);
}

#[tokio::test(start_paused = true)]
async fn a_survey_visits_each_record_once_whoever_has_it_and_names_a_controller_that_is_silent() {
    let mut cluster = Cluster::holding(0).await;
    let (mut record, page) =
        (Record { curve: Default::default(), ..whole_record() }, crate::survey::PAGE as u32);
    record.head.ended_at = None;
    for (name, numbers) in NAMES.into_iter().zip([0..page + 5, page..2 * page + 1]) {
        cluster.attacks(name).save(numbers.map(|number| numbered(&record, number)).collect()).await.unwrap();
    }
    cluster.world.crash(NAMES[2]);
    cluster.running.remove(NAMES[2]);
    let mut ids = Vec::new();
    let unheard =
        cluster.attacks(NAMES[0]).survey(Search::default(), |head| ids.push(head.id)).await.unwrap();
    ids.sort();
    assert!(ids.into_iter().eq((0..=2 * page).map(|number| numbered(&record, number).head.id)));
    assert_eq!(unheard, [NAMES[2].into()]);
}
