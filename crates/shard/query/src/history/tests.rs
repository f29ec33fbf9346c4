//! Two shards of scripted replicas, named `0a` to `1c`, and one minute.

use std::sync::Arc;

use floodwall_model::{Member, Plan, Plans, Policy, Role, Time, Volume};
use floodwall_sketch::Question;
use floodwall_wire::query::{Part, Peak, Peaks, Piece, Saving};
use tokio::time::Instant;

use super::*;

const START: Epoch = 6000;
const MINUTE: Range<Epoch> = START..START + 60;

/// What a replica has of the minute.
#[derive(Clone, Copy)]
enum Has {
    Saved,
    /// Saved and superseded, and too busy to say more.
    Marked,
    /// Saved, with a piece that had 50 packets in a second of its own, and 10 in the others.
    Uneven,
    /// The same, saved with no note of its seconds.
    Old,
    /// It has voted, and learns of the outcome after a second.
    Soon,
    /// It lacks the minute, and does not know that a sibling has it.
    Nothing,
    Never,
    /// It cannot say.
    NoIdea,
    Down,
}
use Has::*;

struct Script {
    replicas: [[Has; 3]; 2],
    /// The controllers' plan of that time has one shard, as after a restore.
    is_restored: bool,
    /// They know of no second shard at all, and a leader says that there are so many.
    lacks_shard: Option<usize>,
    began: Instant,
}

fn reader(replicas: [[Has; 3]; 2]) -> Reader<Script> {
    Reader::new(Script { replicas, is_restored: false, lacks_shard: None, began: Instant::now() })
}

fn packets(packets: u64) -> Volume {
    Volume { packets, bytes: 0 }
}

impl Aggregators for Script {
    fn now(&self) -> Time {
        Time::start_of(START + 1000)
    }

    fn has_true_time(&self) -> bool {
        true
    }

    fn plans(&self) -> Option<Plans> {
        let member = |name: &str| Member {
            name: name.into(),
            role: Role::Aggregator,
            peer: String::new(),
            http: String::new(),
            shard: name[..1].parse().ok(),
            key_generation: 0,
            edge: None,
        };
        let plan = |version, from, shards| {
            let members = ["0a", "0b", "0c", "1a", "1b", "1c"].map(member).into();
            let (customers, policy) = (Vec::new().into(), Policy::default());
            Arc::new(Plan { version, from, customers, shards, members, policy })
        };
        if self.lacks_shard.is_some() {
            return Some(Plans::new(plan(1, 0, 1)));
        }
        let mut plans = Plans::new(plan(1, 0, if self.is_restored { 1 } else { 2 }));
        plans.push(plan(2, START + 900, 2));
        Some(plans)
    }

    async fn committed_shards(&self) -> Option<usize> {
        self.lacks_shard
    }

    async fn ask(&self, replica: &str, request: Request, _: Duration) -> Reply {
        let [shard, place] = [replica.as_bytes()[0] - b'0', replica.as_bytes()[1] - b'a'].map(usize::from);
        let has = match self.replicas[shard][place] {
            Soon if self.began.elapsed() >= Duration::from_secs(1) => Saved,
            has => has,
        };
        let (status, shards, routing) = (Status::Complete, 2, Default::default());
        let (mut word, minute) = (Holdings::default(), [MINUTE].into());
        match (request, has) {
            (_, Down) | (Request::Saving(_) | Request::Minute(..), NoIdea) => Reply::Unavailable("no".into()),
            (Request::Holdings { from, .. }, has) => {
                word.never.extend((from < START).then_some(from..START));
                word.never.insert(MINUTE.end..Epoch::MAX);
                match has {
                    Saved | Uneven | Old => word.saved = minute,
                    Marked => (word.saved, *word.superseded) = (minute, [MINUTE].into()),
                    Soon => word.voted = minute,
                    Nothing => word.not_begun = minute,
                    Never => word.never.insert(MINUTE),
                    NoIdea | Down => {}
                }
                Reply::Holdings(word)
            }
            (Request::Saving(_), Saved) => Reply::Saving(Saving::Saved),
            (Request::Saving(_), Marked) => Reply::Saving(Saving::Superseded),
            (Request::Saving(_), Soon) => Reply::Saving(Saving::Voted),
            (Request::Saving(_), _) => Reply::Saving(Saving::NotBegun),
            (Request::Minute(..), Saved) => {
                let (missing, findings) = Default::default();
                let (saved, revised, superseded) = (true, false, false);
                Reply::Part(Part {
                    precision_ms: None,
                    owner: None,
                    status,
                    missing,
                    revised,
                    saved,
                    superseded,
                    shards,
                    routing,
                    findings,
                })
            }
            (Request::Series { .. }, Saved | Uneven | Old) => {
                let by_protocol = [Count { packets: 10, ..Count::ZERO }; 6];
                Reply::Series(vec![Point {
                    epoch: START,
                    status,
                    shards,
                    routing,
                    rows: Vec::new(),
                    owner: None,
                    by_protocol,
                    precision: Default::default(),
                }])
            }
            // Shard 0 had the whole row under plan 1. Under plan 2 it had 60, and shard 1 had 45. Under plan 3 each had 50.
            (Request::Peaks { .. }, Saved) => {
                let (customer, row) = ("acme".to_owned(), "10.0.0.0/16".parse().unwrap());
                let peak = |most| Peak {
                    customer: customer.clone(),
                    row,
                    host: packets(1),
                    subnet: packets(1),
                    prefix: packets(most),
                };
                let (most, piece) = [(100, 60), (50, 45)][shard];
                let pieces = vec![Piece::of(&peak(piece), START, 2), Piece::of(&peak(50), START, 3)];
                Reply::Peaks(vec![START], Peaks { rows: vec![peak(most)], pieces, ..Peaks::default() }.into())
            }
            (Request::Peaks { from, to }, Uneven | Old) => {
                let (customer, row, most) = ("acme".into(), "10.0.0.0/16".parse().unwrap(), packets(50));
                let peak = Peak { customer, row, host: most, subnet: most, prefix: most };
                let mut piece = Piece::of(&peak, START, 1);
                if matches!(has, Uneven) && to - from <= Piece::DETAILED_WITHIN {
                    piece.seconds =
                        (0..60).map(|second| if second == shard { most } else { packets(10) }).collect();
                }
                Reply::Peaks(
                    vec![START],
                    Peaks { rows: vec![peak], pieces: vec![piece], ..Peaks::default() }.into(),
                )
            }
            (Request::Series { .. }, _) => Reply::Series(Vec::new()),
            (Request::Peaks { .. }, _) => Reply::Peaks(Vec::new(), Box::default()),
            _ => Reply::NotFound,
        }
    }
}

/// The minute's status and its packets of one protocol, if the series has it.
async fn point(reader: &Reader<Script>) -> Result<Option<(Status, u64)>, Error> {
    let points = reader.series(&Subject::Carrier, MINUTE).await?;
    Ok(points.first().map(|(_, minute)| (minute.status, minute.by_protocol[0].packets)))
}

async fn is_saved(reader: &Reader<Script>) -> Result<bool, Error> {
    Ok(reader.ask(Period::Minute(START), &Question::default()).await?.saved)
}

#[tokio::test(start_paused = true)]
async fn a_minute_comes_from_whichever_replica_has_it_and_pieces_add_up_only_under_one_plan() {
    for first in [[Nothing, Saved, Saved], [NoIdea, NoIdea, Saved], [Down, Down, Saved]] {
        let reader = reader([first, [Saved; 3]]);
        assert_eq!(point(&reader).await, Ok(Some((Status::Complete, 20))));
        let peaks = reader.peaks(MINUTE).await.unwrap();
        assert_eq!(Vec::from_iter(peaks.iter().map(|peak| peak.prefix.packets)), [105]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_an_absent_replica_may_have_is_never_left_out() {
    for first in [[Down, NoIdea, NoIdea], [Nothing, Down, Down], [Nothing, NoIdea, Down]] {
        let reader = reader([first, [Saved; 3]]);
        assert!(point(&reader).await.is_err() && reader.peaks(MINUTE).await.is_err());
    }
    assert_eq!(point(&reader([[Nothing, Nothing, Down], [Never, Down, Down]])).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_one_shard_has_lost_for_good_is_saved_as_partial() {
    let lost = reader([[Saved; 3], [Never; 3]]);
    assert_eq!((is_saved(&lost).await, point(&lost).await), (Ok(true), Ok(Some((Status::Partial, 10)))));
    let awaited = reader([[Saved; 3], [Nothing; 3]]);
    assert_eq!((is_saved(&awaited).await, point(&awaited).await), (Ok(false), Ok(None)));
}

#[tokio::test(start_paused = true)]
async fn peaks_are_of_the_same_minutes_as_a_series() {
    for epochs in [MINUTE, 0..7000] {
        assert_eq!(reader([[Saved; 3], [Nothing; 3]]).peaks(epochs.clone()).await.unwrap().len(), 0);
        assert_eq!(reader([[Saved; 3], [Never; 3]]).peaks(epochs).await.unwrap().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn peaks_leave_out_a_minute_of_a_shard_that_a_restore_has_undone() {
    let script =
        Script { replicas: [[Saved; 3]; 2], is_restored: true, lacks_shard: Some(1), began: Instant::now() };
    assert_eq!(Reader::new(script).peaks(MINUTE).await.unwrap().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_question_waits_for_a_minute_that_is_being_saved() {
    let replicas = [[Soon, Soon, Down], [Saved; 3]];
    assert_eq!(is_saved(&reader(replicas)).await, Ok(true));
    assert_eq!(point(&reader(replicas)).await, Ok(Some((Status::Complete, 20))));
}

#[tokio::test(start_paused = true)]
async fn a_saved_minute_says_how_many_shards_it_had_whatever_a_restored_plan_does() {
    let script =
        Script { replicas: [[Saved; 3]; 2], is_restored: true, lacks_shard: None, began: Instant::now() };
    assert_eq!(is_saved(&Reader::new(script)).await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn a_minute_of_a_shard_that_a_restore_has_undone_is_a_gap_and_one_of_a_shard_yet_to_be_learned_is_not()
{
    let under = |shards| {
        Reader::new(Script {
            replicas: [[Saved; 3]; 2],
            is_restored: true,
            lacks_shard: Some(shards),
            began: Instant::now(),
        })
    };
    assert!(point(&under(2)).await.is_err());
    assert_eq!(point(&under(1)).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn pieces_add_up_second_by_second_however_long_the_range() {
    for epochs in [MINUTE, 0..7000] {
        let peaks = reader([[Uneven; 3]; 2]).peaks(epochs).await.unwrap();
        assert_eq!(Vec::from_iter(peaks.iter().map(|peak| peak.prefix.packets)), [60]);
    }
}

/// Two pieces that peaked in the same second leave the same bytes as two that did not.
#[tokio::test(start_paused = true)]
async fn pieces_with_no_seconds_are_taken_to_have_peaked_together() {
    assert_eq!(reader([[Old; 3]; 2]).peaks(MINUTE).await.unwrap()[0].prefix.packets, 100);
}

#[tokio::test(start_paused = true)]
async fn a_minute_is_superseded_on_the_word_of_any_replica() {
    for first in [[Marked, Saved, Saved], [Saved, Saved, Marked], [Saved, Marked, Down]] {
        let reader = reader([first, [Saved; 3]]);
        assert!(reader.ask(Period::Minute(START), &Question::default()).await.unwrap().superseded);
        assert_eq!(point(&reader).await, Ok(Some((Status::Partial, 20))));
    }
}
