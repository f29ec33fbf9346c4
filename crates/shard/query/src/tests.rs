//! The replicas here are scripted, so that each test can state exactly who says what and when.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_config::{LimitTable, SourceFile, parse_customers};
use floodwall_model::{Class, Count, Epoch, Member, Missing, MissingKind, Plan, Plans, Policy, Role, Time};
use floodwall_sketch::{Breakdown, By, Cell, Line, Question, Scope, Summary};
use floodwall_wire::query::{Backing, Part, Reply, Request, Saving, Standing, Status};
use floodwall_wire::routing::{Routing, Versions};
use tokio::time::{Instant, sleep};

use super::*;

const NOW: Epoch = 6010;
const WINDOW: Period = Period::Window(6000);
const MINUTE: Period = Period::Minute(5940);
/// How long a replica takes to summarise a window.
const SUMMARY_MS: u64 = 80;

/// Two shards, whose replicas are named `0a` to `1c`. One with no reply set is paused.
#[derive(Clone, Default)]
struct Script {
    replies: Arc<Mutex<BTreeMap<String, Reply>>>,
    /// The replicas that were asked for a summary, in order.
    summarised: Arc<Mutex<Vec<String>>>,
    /// These say at once how a window stands, and take a second to summarise it.
    busy: &'static [&'static str],
    /// These have all of the window, and show that once it is replicated: when they are told, or asked for its counts.
    whole: &'static [&'static str],
    /// These have voted on the minute, and do not know the outcome.
    voted: &'static [&'static str],
    just_started: bool,
}

impl Script {
    fn set(&self, replicas: &str, reply: Reply) {
        self.replies.lock().unwrap().extend(replicas.split(' ').map(|name| (name.into(), reply.clone())));
    }
}

impl Aggregators for Script {
    fn now(&self) -> Time {
        Time::start_of(NOW)
    }

    fn has_true_time(&self) -> bool {
        !self.just_started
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
        let text = "customer,prefix\nc0,10.0.0.0/24\nc1,10.0.1.0/24\nidle,10.0.0.128/28".into();
        let customers = SourceFile { path: "customers.csv".into(), text };
        Some(Plans::new(Arc::new(Plan {
            version: 1,
            from: 0,
            customers: parse_customers(&customers, &LimitTable::default()).unwrap(),
            shards: 2,
            members: ["0a", "0b", "0c", "1a", "1b", "1c"].map(member).into(),
            policy: Policy::default(),
        })))
    }

    async fn ask(&self, replica: &str, request: Request, timeout: Duration) -> Reply {
        let is_costly = matches!(request, Request::Window(..) | Request::Minute(..));
        self.summarised.lock().unwrap().extend(is_costly.then(|| replica.into()));
        if let (Request::MarkReplicated(..), Some(Reply::Standing(standing))) =
            (&request, self.replies.lock().unwrap().get_mut(replica))
        {
            standing.backing = standing.backing.max(Backing::Replicated);
            if self.whole.contains(&replica) {
                (standing.status, standing.missing) = (Status::Complete, Vec::new());
            }
        }
        let reply = self.replies.lock().unwrap().get(replica).cloned();
        let summary_ms = if self.busy.contains(&replica) { 1000 } else { SUMMARY_MS };
        let work = Duration::from_millis(if is_costly { summary_ms } else { 1 });
        sleep(if reply.is_some() { work } else { timeout }).await;
        match (request, reply) {
            (_, None) => down(),
            (Request::Latest, Some(_)) => {
                Reply::Latest(if replica.starts_with('0') { NOW - 1 } else { 6000 })
            }
            (
                Request::Standing(_) | Request::MarkReplicated(..),
                Some(Reply::Part(Part { status, missing, revised, shards, routing, findings, .. })),
            ) => {
                let total = findings.total;
                let backing = if status == Status::Complete { Backing::Confirmed } else { Backing::Unknown };
                Reply::Standing(Standing {
                    precision_ms: None,
                    status,
                    backing,
                    edition: 0,
                    missing,
                    revised,
                    shards,
                    routing,
                    total,
                })
            }
            (Request::Saving(_), Some(Reply::Part(Part { saved: true, .. }))) => Reply::Saving(Saving::Saved),
            (Request::Saving(_), Some(Reply::Part(_) | Reply::NotFound)) => {
                Reply::Saving(if self.voted.contains(&replica) { Saving::Voted } else { Saving::NotBegun })
            }
            (Request::Window(..), Some(Reply::Standing(standing))) => {
                let status = if self.whole.contains(&replica) { Status::Complete } else { standing.status };
                Reply::Part(Part { status, ..standing.into_part(*part(0, Status::Open, 10).findings) })
            }
            (_, Some(reply)) => reply,
        }
    }
}

fn down() -> Reply {
    Reply::Unavailable("down".into())
}

/// A part in which shard `n` has one customer, `cN`, with this many packets.
fn part(shard: u8, status: Status, packets: u64) -> Part {
    let subnet = format!("10.0.{shard}.0/24").parse().unwrap();
    let mut cell = Cell::new(format!("c{shard}").into(), subnet, subnet);
    let count = Count { records: 1, packets, bytes: 0 };
    cell.lines.push(Line { host: None, class: Class::Udp, count });
    let lack = Missing { kind: MissingKind::Collector, name: "collector-0".into(), reason: "down".into() };
    Part {
        precision_ms: None,
        status,
        missing: if status == Status::Partial { vec![lack] } else { Vec::new() },
        revised: false,
        saved: false,
        superseded: false,
        shards: 2,
        routing: Routing::default(),
        owner: None,
        findings: Summary::new(1, vec![cell]).find(&by_customer(), None).into(),
    }
}

fn healthy() -> (Script, Reader<Script>) {
    let script = Script::default();
    script.set("0a 0b 0c", Reply::Part(part(0, Status::Complete, 10)));
    script.set("1a 1b 1c", Reply::Part(part(1, Status::Complete, 20)));
    (script.clone(), Reader::new(script))
}

fn by_customer() -> Question {
    Question::rows(Breakdown { by: By::Customer, protocol: None, scope: Scope::All, limit: 10 })
}

async fn report(reader: &Reader<Script>, period: Period) -> Result<View, Error> {
    reader.ask(period, &by_customer()).await
}

#[tokio::test(start_paused = true)]
async fn one_replica_of_each_shard_answers_and_a_revision_shows_at_once() {
    let (script, reader) = healthy();
    let rows = |view: View| {
        view.answer.rows.iter().map(|(key, count)| (key.to_string(), count.upper.packets)).collect::<Vec<_>>()
    };
    assert_eq!(rows(report(&reader, WINDOW).await.unwrap()), [("c1".into(), 20), ("c0".into(), 10)]);
    assert_eq!(*script.summarised.lock().unwrap(), ["0a", "1a"]);
    script.set("0a 0b 0c", Reply::Part(Part { revised: true, ..part(0, Status::Complete, 21) }));
    let revised = report(&reader, WINDOW).await.unwrap();
    assert!(revised.revised);
    assert_eq!(rows(revised), [("c0".into(), 21), ("c1".into(), 20)]);
}

#[tokio::test(start_paused = true)]
async fn one_replica_can_answer_for_a_young_window_and_its_shard_is_then_named() {
    let (script, reader) = healthy();
    script.set("0a 0b", down());
    script.set("0c", Reply::Part(part(0, Status::Open, 3)));
    let view = report(&reader, Period::Window(NOW - 1)).await.unwrap();
    assert_eq!((view.answer.total.packets, view.missing), (23, vec![Missing::majority_of(0)]));
}

#[tokio::test(start_paused = true)]
async fn a_minute_that_an_absent_replica_may_know_to_be_saved_is_not_called_unsaved() {
    let script = Script { voted: &["0b"], ..healthy().0 };
    let reader = Reader::new(script.clone());
    assert!(!report(&reader, MINUTE).await.unwrap().saved);
    script.set("0a", down());
    assert!(
        matches!(report(&reader, MINUTE).await, Err(Error::Unavailable(why)) if why.contains("being saved"))
    );
}

#[tokio::test(start_paused = true)]
async fn once_one_controller_has_said_complete_or_saved_another_says_no_less() {
    for period in [WINDOW, MINUTE] {
        let (script, first) = healthy();
        let second = Reader::new(script.clone());
        script.set("0a 0b 0c", Reply::Part(part(0, Status::Open, 10)));
        script.set("1a 1b 1c", Reply::Part(Part { saved: true, ..part(1, Status::Complete, 20) }));
        for is_final in [false, true] {
            for reader in [&first, &second] {
                let view = report(reader, period).await.unwrap();
                assert_eq!(
                    (view.status == Status::Complete, view.saved),
                    (is_final, is_final && period == MINUTE)
                );
            }
            script.set("0c", Reply::Part(Part { saved: period == MINUTE, ..part(0, Status::Complete, 10) }));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_complete_part_beats_another_replicas_partial_one() {
    for complete in ["0a", "0b", "0c"] {
        let (script, reader) = healthy();
        script.set("0a 0b 0c", Reply::Part(part(0, Status::Partial, 3)));
        script.set(complete, Reply::Part(part(0, Status::Complete, 10)));
        let report = report(&reader, WINDOW).await.unwrap();
        assert_eq!((&report.status, &report.answer.total.packets), (&Status::Complete, &30));
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_replica_delays_one_question_and_not_the_next() {
    for paused in ["0a", "0b", "0c"] {
        let (script, reader) = healthy();
        script.set("0a 0b 0c", Reply::Part(part(0, Status::Partial, 3)));
        script.replies.lock().unwrap().remove(paused);
        for (epoch, most_ms) in [(6000, 250), (6001, 5)] {
            let asked = Instant::now();
            assert_eq!(report(&reader, Period::Window(epoch)).await.unwrap().status, Status::Partial);
            assert!(
                asked.elapsed() <= Duration::from_millis(most_ms + SUMMARY_MS),
                "{paused}: {:?}",
                asked.elapsed()
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_majority_can_say_that_a_period_does_not_exist() {
    let (script, reader) = healthy();
    script.set("0a 0b 1a 1b", down());
    script.set("0c 1c", Reply::NotFound);
    assert!(matches!(report(&reader, MINUTE).await, Err(Error::Unavailable(_))));
    script.set("0b 1b", Reply::NotFound);
    assert!(matches!(report(&reader, MINUTE).await, Err(Error::NotFound(_))));
    assert!(matches!(report(&reader, Period::Window(i64::MAX)).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_controller_without_true_time_does_not_say_that_a_minute_has_not_begun() {
    let reader = Reader::new(Script { just_started: true, ..Script::default() });
    assert!(matches!(report(&reader, Period::Minute(NOW + 600)).await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_controller_with_only_its_own_slow_clock_serves_a_saved_minute() {
    let script = Script { just_started: true, ..Script::default() };
    script.set("0a 1a", Reply::Part(Part { saved: true, ..part(0, Status::Complete, 10) }));
    assert!(report(&Reader::new(script), Period::Minute(13_200)).await.unwrap().saved);
}

#[tokio::test(start_paused = true)]
async fn only_the_replicas_can_say_that_a_minute_has_not_begun() {
    let (script, reader) = healthy();
    let (all, ahead) = ("0a 0b 0c 1a 1b 1c", Period::Minute(13_200));
    for reply in [down(), Reply::Part(part(0, Status::Complete, 10))] {
        script.set(all, reply);
        assert!(matches!(report(&reader, ahead).await, Err(Error::Unavailable(_))));
        assert!(matches!(report(&reader, Period::Minute(i64::MAX - 7)).await, Err(Error::NotFound(_))));
    }
    script.set(all, Reply::NotFound);
    assert_eq!(report(&reader, ahead).await, Err(Error::NotFound("minute 13200 has not begun".into())));
}

#[tokio::test(start_paused = true)]
async fn a_silent_shard_is_named_and_never_shown_as_zero() {
    let (script, reader) = healthy();
    script.set("1a 1b 1c", down());
    assert!(
        matches!(report(&reader, WINDOW).await, Err(Error::Unavailable(why)) if why.starts_with("shard 1"))
    );
}

#[tokio::test(start_paused = true)]
async fn a_minute_is_saved_only_if_every_shard_that_it_had_saved_it() {
    let (script, reader) = healthy();
    let saved = Part { saved: true, ..part(0, Status::Complete, 10) };
    script.set("0a 0b 1a", down());
    script.set("0c", Reply::Part(saved.clone()));
    script.set("1b 1c", Reply::NotFound);
    let lacking = report(&reader, MINUTE).await.unwrap();
    assert_eq!((&lacking.saved, &lacking.status), (&false, &Status::Partial));
    assert_eq!((&lacking.missing[0].kind, &lacking.missing[0].name.as_str()), (&MissingKind::Shard, &"1"));

    script.set("0c", Reply::Part(Part { shards: 1, ..saved }));
    script.set("1b 1c", down());
    assert!(report(&reader, Period::Minute(5880)).await.unwrap().saved);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_a_late_plan_adds_to_a_saved_minute_does_not_change_it() {
    let (script, reader) = healthy();
    script.set("0a 0b 0c", Reply::Part(Part { saved: true, shards: 1, ..part(0, Status::Partial, 10) }));
    script.set("1a 1b 1c", Reply::NotFound);
    let first = report(&reader, MINUTE).await.unwrap();
    assert!(first.saved);
    for saved in [false, true] {
        script.set("1a 1b 1c", Reply::Part(Part { saved, ..part(1, Status::Partial, 20) }));
        assert_eq!(report(&reader, MINUTE).await.unwrap(), first);
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_has_not_heard_of_a_new_shard_neither_denies_a_period_nor_shows_part_of_it() {
    let (script, reader) = healthy();
    script.set("0a 0b 0c", Reply::Part(Part { shards: 3, ..part(0, Status::Complete, 10) }));
    for period in [WINDOW, MINUTE] {
        let answer = report(&reader, period).await;
        assert!(matches!(answer, Err(Error::Unavailable(why)) if why.ends_with("shard 2")));
    }
}

#[tokio::test(start_paused = true)]
async fn latest_is_that_of_the_shard_furthest_behind() {
    assert_eq!(healthy().1.latest(&by_customer()).await.unwrap().period, WINDOW);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_may_be_served_unchecked_is_not_yet_shown_as_complete() {
    let reader = healthy().1;
    assert_eq!(report(&reader, Period::Window(NOW - 2)).await.unwrap().status, Status::Open);
    assert_eq!(report(&reader, Period::Window(NOW - 3)).await.unwrap().status, Status::Complete);
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_counts_follow_several_plans_is_left_out_only_for_another_shards_sake() {
    let routed = |oldest, newest| Routing::of_window(6000, Versions { oldest, newest });
    for (other, packets) in [(Routing::default(), 30), (routed(2, 2), 20)] {
        let (script, reader) = healthy();
        script.set("0a 0b 0c", Reply::Part(Part { routing: routed(2, 1), ..part(0, Status::Partial, 10) }));
        script.set("1a 1b 1c", Reply::Part(Part { routing: other, ..part(1, Status::Complete, 20) }));
        let view = report(&reader, MINUTE).await.unwrap();
        assert_eq!((view.status, view.answer.total.packets), (Status::Partial, packets));
    }
}

#[tokio::test(start_paused = true)]
async fn of_shards_whose_counts_all_follow_several_plans_one_is_shown() {
    let routing = || Routing::of_window(6000, Versions { oldest: 2, newest: 1 });
    let (script, reader) = healthy();
    script.set("0a 0b 0c", Reply::Part(Part { routing: routing(), ..part(0, Status::Partial, 10) }));
    script.set("1a 1b 1c", Reply::Part(Part { routing: routing(), ..part(1, Status::Partial, 20) }));
    let view = report(&reader, MINUTE).await.unwrap();
    assert_eq!((view.status, view.answer.total.packets), (Status::Partial, 10));
    assert!(view.missing.iter().any(|it| it.name == "1"), "{:?}", view.missing);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_missed_a_plan_is_left_out_of_the_sum_only_if_that_plan_moved_rows() {
    let routed = |oldest, newest| Routing::of_window(6000, Versions { oldest, newest });
    for (oldest, packets, missing) in [(1, 30, "collector-0"), (2, 20, "0")] {
        let (script, reader) = healthy();
        script.set("0a 0b 0c", Reply::Part(Part { routing: routed(1, 1), ..part(0, Status::Partial, 10) }));
        script.set(
            "1a 1b 1c",
            Reply::Part(Part { routing: routed(oldest, 2), ..part(1, Status::Complete, 20) }),
        );
        for period in [WINDOW, MINUTE] {
            let report = report(&reader, period).await.unwrap();
            assert_eq!(
                (&report.answer.total.packets, &report.missing[0].name.as_str()),
                (&packets, &missing)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_cannot_say_less_than_the_other_two_may_have_said() {
    for period in [WINDOW, MINUTE] {
        let (script, reader) = healthy();
        script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
        script.replies.lock().unwrap().retain(|name, _| name != "0a" && name != "0b");
        assert!(matches!(report(&reader, period).await, Err(Error::Unavailable(_))), "{period}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_only_a_lagging_replica_still_holds_is_gone() {
    let (script, reader) = healthy();
    script.set("0a 0b", Reply::NotFound);
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert!(matches!(report(&reader, WINDOW).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_lagging_replica_does_not_stand_in_for_busy_ones_that_have_the_window_complete() {
    let script = Script { busy: &["0a", "0b"], ..healthy().0 };
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert_eq!(report(&Reader::new(script), WINDOW).await.unwrap().status, Status::Complete);
}

fn standing(status: Status, backing: Backing) -> Reply {
    let Part { missing, revised, shards, routing, .. } = part(0, status, 10);
    Reply::Standing(Standing {
        precision_ms: None,
        status,
        backing,
        edition: 0,
        missing,
        revised,
        shards,
        routing,
        total: Count::ZERO,
    })
}

/// What a controller that has not been asked before says while one of shard 0's replicas is paused.
async fn status_without(script: &Script, paused: &str) -> Result<Status, Error> {
    let reply = script.replies.lock().unwrap().remove(paused).unwrap();
    let (reader, asked) = (Reader::new(script.clone()), Instant::now());
    let view = report(&reader, WINDOW).await;
    assert!(asked.elapsed() < Duration::from_millis(500), "it took {:?}", asked.elapsed());
    script.set(paused, reply);
    Ok(view?.status)
}

#[tokio::test(start_paused = true)]
async fn any_two_replicas_answer_at_once_and_never_take_complete_back() {
    use Backing::{Confirmed, Replicated, Unknown};
    // `0a` and `0b` have all of it, and `0c` lags or has yet to copy it. A confirmed one has a sibling that knows.
    let backings = [Unknown, Replicated, Confirmed];
    let states = backings.into_iter().flat_map(|a| backings.map(|b| backings.map(|c| [a, b, c]))).flatten();
    let knowing = |state: &[Backing; 3]| state.iter().filter(|backing| **backing >= Replicated).count();
    let names = ["0a", "0b", "0c"];
    for state in states.filter(|state| !state.contains(&Confirmed) || knowing(state) >= 2) {
        for (first, second, uncopied) in (0..18).map(|n| (names[n % 3], names[n / 3 % 3], n >= 9)) {
            let script = Script { whole: &["0a", "0b"], ..healthy().0 };
            for (name, backing) in names.into_iter().zip(state) {
                let is_shown = name != "0c" && backing >= Replicated;
                script
                    .set(name, standing(if is_shown { Status::Complete } else { Status::Partial }, backing));
            }
            if uncopied && state[2] == Confirmed {
                script.set("0c", Reply::Elsewhere(Confirmed, 0));
            }
            let said = [status_without(&script, first).await, status_without(&script, second).await];
            let said = said.map(|status| status.unwrap() == Status::Complete);
            assert_ne!(said, [true, false], "{state:?} without {first}, then without {second}");
            assert!(said[0] || knowing(&state) < 2, "{state:?} without {first}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replicated_window_is_not_called_partial_by_replicas_that_lack_it() {
    let (script, reader) = healthy();
    script.set("0a", down());
    script.set("0b", standing(Status::Partial, Backing::Unknown));
    script.set("0c", standing(Status::Partial, Backing::Confirmed));
    assert!(matches!(report(&reader, WINDOW).await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_yet_to_copy_a_partial_window_helps_the_other_to_answer() {
    let (script, reader) = healthy();
    script.set("0a", down());
    script.set("0b", Reply::Elsewhere(Backing::Unknown, 0));
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert_eq!(report(&reader, WINDOW).await.unwrap().answer.total.packets, 23);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_one_replica_has_expired_is_gone_unless_another_has_it_complete() {
    let (script, reader) = healthy();
    script.set("0a", down());
    script.set("0b", Reply::Expired);
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert!(matches!(report(&reader, WINDOW).await, Err(Error::NotFound(_))));
    script.set("0c", Reply::Part(part(0, Status::Complete, 10)));
    assert_eq!(report(&reader, WINDOW).await.unwrap().status, Status::Complete);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_becomes_complete_while_it_is_fetched_waits_for_its_next_standing() {
    let script = Script { whole: &["0a"], ..healthy().0 };
    script.set("0a 0b 0c", standing(Status::Open, Backing::Unknown));
    assert_eq!(report(&Reader::new(script), WINDOW).await.unwrap().status, Status::Open);
}

#[tokio::test(start_paused = true)]
async fn requests_that_were_given_up_leave_no_backlog() {
    let script = Script::default();
    let reader = Reader::new(script.clone());
    for epoch in 5000..6000 {
        _ = tokio::time::timeout(Duration::from_millis(50), report(&reader, Period::Window(epoch))).await;
    }
    script.set("0a 0b 0c", Reply::Part(part(0, Status::Complete, 10)));
    script.set("1a 1b 1c", Reply::Part(part(1, Status::Complete, 20)));
    let began = Instant::now();
    assert!(report(&reader, WINDOW).await.is_ok());
    assert!(began.elapsed() < Duration::from_millis(2500), "it took {:?}", began.elapsed());
}
