//! The replicas here are scripted, so that each test can state exactly who says what and when.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use floodwall_config::{LimitTable, Source, parse_customers};
use floodwall_model::{Class, Count, Member, Missing, MissingKind, Plan, Plans, Policy, Role};
use floodwall_sketch::{By, Cell, Kind, Line, Scope, Summary, Tally};
use floodwall_wire::query::{self, Backing, Part, Reply, Request, Standing, Status, Subject};
use floodwall_wire::routing::{Routing, Versions};
use serde_json::{Value, json};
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
    /// These have all of the window, and show that once it is seconded: when they are told, or asked for its counts.
    whole: &'static [&'static str],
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
        };
        let text = "customer,prefix\nc0,10.0.0.0/24\nc1,10.0.1.0/24\nidle,10.0.0.128/28".into();
        let customers = Source { path: "customers.csv".into(), text };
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
        let is_costly = matches!(request, Request::Window(_) | Request::Minute(_));
        self.summarised.lock().unwrap().extend(is_costly.then(|| replica.into()));
        if let (Request::Second(_), Some(Reply::Standing(standing))) =
            (&request, self.replies.lock().unwrap().get_mut(replica))
        {
            standing.backing = standing.backing.max(Backing::Seconded);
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
                Request::Standing(_) | Request::Second(_),
                Some(Reply::Part(Part { status, missing, revised, shards, routing, summary, .. })),
            ) => {
                let total = Summary::decode(&summary).unwrap().total();
                let backing = if status == Status::Complete { Backing::Confirmed } else { Backing::Unknown };
                Reply::Standing(Standing { status, backing, missing, revised, shards, routing, total })
            }
            (
                Request::Series { from: epoch, .. },
                Some(Reply::Part(Part { saved, status, shards, routing, .. })),
            ) => {
                let point = query::Point { epoch, status, shards, routing, by_protocol: Default::default() };
                Reply::Series(saved.then_some(point).into_iter().collect())
            }
            (Request::Window(_), Some(Reply::Standing(standing))) => {
                let status = if self.whole.contains(&replica) { Status::Complete } else { standing.status };
                Reply::Part(Part { status, ..standing.into_part(part(0, Status::Open, 10).summary) })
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
    let tally = Tally { count: Count { records: 1, packets, bytes: 0 }, ..Tally::default() };
    cell.lines.push(Line { host: None, kind: Kind::new(Class::Udp, false), tally });
    let lack = Missing { kind: MissingKind::Collector, name: "collector-0".into(), reason: "down".into() };
    Part {
        status,
        missing: if status == Status::Partial { vec![lack] } else { Vec::new() },
        revised: false,
        saved: false,
        superseded: false,
        shards: 2,
        routing: Routing::default(),
        summary: Summary::new(1, Count::ZERO, vec![cell]).encode(),
    }
}

fn healthy() -> (Script, Arc<Traffic<Script>>) {
    let script = Script::default();
    script.set("0a 0b 0c", Reply::Part(part(0, Status::Complete, 10)));
    script.set("1a 1b 1c", Reply::Part(part(1, Status::Complete, 20)));
    (script.clone(), Traffic::new(script))
}

fn by_customer() -> Breakdown {
    Breakdown { by: By::Customer, protocol: None, scope: Scope::All, limit: 10 }
}

/// Asks once whatever was cached has run out.
async fn report(traffic: &Arc<Traffic<Script>>, period: Period) -> Result<Value, Error> {
    sleep(MINUTE_LIFE.usable).await;
    let view = traffic.view(period).await?;
    Ok(json!(view.report(view.rows(&by_customer()).await.json.clone(), traffic.now())))
}

#[tokio::test(start_paused = true)]
async fn fifty_readers_cost_one_summary_a_shard_and_get_the_sum() {
    let (script, traffic) = healthy();
    let reports = join_all((0..50).map(|_| report(&traffic, WINDOW))).await;
    report(&traffic, WINDOW).await.unwrap();
    assert_eq!(script.summarised.lock().unwrap().len(), 2);
    let expected = json!({
        "epoch": 6000, "status": "complete", "missing": [], "revised": false, "stale": true, "age_ms": 9000,
        "total": {"records": 2, "packets": 30, "bytes": 0},
        "rows": [
            {"key": "c1", "records": 1, "packets": 20, "bytes": 0},
            {"key": "c0", "records": 1, "packets": 10, "bytes": 0},
        ],
    });
    assert_eq!(reports, vec![Ok(expected); 50]);
}

#[tokio::test(start_paused = true)]
async fn a_complete_part_beats_another_replicas_partial_one() {
    for complete in ["0a", "0b", "0c"] {
        let (script, traffic) = healthy();
        script.set("0a 0b 0c", Reply::Part(part(0, Status::Partial, 3)));
        script.set(complete, Reply::Part(part(0, Status::Complete, 10)));
        let report = report(&traffic, WINDOW).await.unwrap();
        assert_eq!((&report["status"], &report["total"]["packets"]), (&json!("complete"), &json!(30)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_replica_delays_one_question_and_not_the_next() {
    for paused in ["0a", "0b", "0c"] {
        let (script, traffic) = healthy();
        script.set("0a 0b 0c", Reply::Part(part(0, Status::Partial, 3)));
        script.replies.lock().unwrap().remove(paused);
        for (epoch, most_ms) in [(6000, 250), (6001, 5)] {
            let asked = Instant::now();
            assert_eq!(
                traffic.view(Period::Window(epoch)).await.unwrap().status(traffic.now()),
                Status::Partial
            );
            assert!(
                asked.elapsed() <= Duration::from_millis(most_ms + SUMMARY_MS),
                "{paused}: {:?}",
                asked.elapsed()
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn complete_stays_complete_and_a_revision_shows() {
    let (script, traffic) = healthy();
    let first = report(&traffic, WINDOW).await;
    for worse in [Reply::Part(part(0, Status::Partial, 3)), down()] {
        script.set("0a 0b 0c", worse);
        assert_eq!(report(&traffic, WINDOW).await, first);
    }
    script.set("0a 0b 0c", Reply::Part(Part { revised: true, ..part(0, Status::Complete, 11) }));
    let revised = report(&traffic, WINDOW).await.unwrap();
    assert_eq!((&revised["revised"], &revised["total"]["packets"]), (&json!(true), &json!(31)));
}

#[tokio::test(start_paused = true)]
async fn only_a_majority_can_say_that_a_period_does_not_exist() {
    let (script, traffic) = healthy();
    script.set("0a 0b 1a 1b", down());
    script.set("0c 1c", Reply::NotFound);
    assert!(matches!(report(&traffic, MINUTE).await, Err(Error::Unavailable(_))));
    script.set("0b 1b", Reply::NotFound);
    assert!(matches!(report(&traffic, MINUTE).await, Err(Error::NotFound(_))));
    assert!(matches!(report(&traffic, Period::Window(i64::MAX)).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_controller_without_true_time_does_not_say_that_a_minute_has_not_begun() {
    let traffic = Traffic::new(Script { just_started: true, ..Script::default() });
    assert!(matches!(traffic.view(Period::Minute(NOW + 600)).await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_controller_with_only_its_own_slow_clock_serves_a_saved_minute() {
    let script = Script { just_started: true, ..Script::default() };
    script.set("0a 1a", Reply::Part(Part { saved: true, ..part(0, Status::Complete, 10) }));
    assert_eq!(report(&Traffic::new(script), Period::Minute(13_200)).await.unwrap()["saved"], true);
}

#[tokio::test(start_paused = true)]
async fn only_the_replicas_can_say_that_a_minute_has_not_begun() {
    let (script, traffic) = healthy();
    let (all, ahead) = ("0a 0b 0c 1a 1b 1c", Period::Minute(13_200));
    for reply in [down(), Reply::Part(part(0, Status::Complete, 10))] {
        script.set(all, reply);
        assert!(matches!(report(&traffic, ahead).await, Err(Error::Unavailable(_))));
        assert!(matches!(report(&traffic, Period::Minute(i64::MAX - 7)).await, Err(Error::NotFound(_))));
    }
    script.set(all, Reply::NotFound);
    assert_eq!(report(&traffic, ahead).await, Err(Error::NotFound("minute 13200 has not begun".into())));
}

#[tokio::test(start_paused = true)]
async fn a_silent_shard_is_named_and_never_shown_as_zero() {
    let (script, traffic) = healthy();
    script.set("1a 1b 1c", down());
    assert!(
        matches!(report(&traffic, WINDOW).await, Err(Error::Unavailable(why)) if why.starts_with("shard 1"))
    );
    let series = json!(traffic.seconds(&by_customer(), 6001..6002).await);
    assert_eq!(
        series["points"],
        json!([{"epoch": 6001, "status": null, "missing": [], "count": null, "rows": null}])
    );
}

#[tokio::test(start_paused = true)]
async fn a_minute_is_saved_only_if_every_shard_that_it_had_saved_it() {
    let (script, traffic) = healthy();
    let saved = Part { saved: true, ..part(0, Status::Complete, 10) };
    script.set("0a 0b 1a", down());
    script.set("0c", Reply::Part(saved.clone()));
    script.set("1b 1c", Reply::NotFound);
    let lacking = report(&traffic, MINUTE).await.unwrap();
    assert_eq!((&lacking["saved"], &lacking["status"]), (&json!(false), &json!("partial")));
    assert_eq!(
        (&lacking["missing"][0]["kind"], &lacking["missing"][0]["name"]),
        (&json!("shard"), &json!("1"))
    );

    script.set("0c", Reply::Part(Part { shards: 1, ..saved }));
    script.set("1b 1c", down());
    assert_eq!(report(&traffic, Period::Minute(5880)).await.unwrap()["saved"], true);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_a_late_plan_adds_to_a_saved_minute_does_not_change_it() {
    let (script, traffic) = healthy();
    script.set("0a 0b 0c", Reply::Part(Part { saved: true, shards: 1, ..part(0, Status::Partial, 10) }));
    script.set("1a 1b 1c", Reply::NotFound);
    let first = report(&traffic, MINUTE).await.unwrap();
    assert_eq!(first["saved"], true);
    for saved in [false, true] {
        script.set("1a 1b 1c", Reply::Part(Part { saved, ..part(1, Status::Partial, 20) }));
        assert_eq!(report(&traffic, MINUTE).await.unwrap(), first);
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_has_not_heard_of_a_new_shard_neither_denies_a_period_nor_shows_part_of_it() {
    let (script, traffic) = healthy();
    script.set("0a 0b 0c", Reply::Part(Part { shards: 3, ..part(0, Status::Complete, 10) }));
    for period in [WINDOW, MINUTE] {
        let answer = report(&traffic, period).await;
        assert!(matches!(answer, Err(Error::Unavailable(why)) if why.ends_with("shard 2")));
    }
}

#[tokio::test(start_paused = true)]
async fn latest_is_that_of_the_shard_furthest_behind() {
    assert_eq!(healthy().1.latest().await.unwrap().period, WINDOW);
}

#[tokio::test(start_paused = true)]
async fn a_series_has_a_gap_for_a_minute_that_a_shard_lacks() {
    let (script, traffic) = healthy();
    let by_protocol = [Count { records: 1, packets: 1, bytes: 1 }; 6];
    let point = |epoch| query::Point {
        epoch,
        status: Status::Complete,
        shards: 2,
        routing: Routing::default(),
        by_protocol,
    };
    script.set("0a 0b 0c", Reply::Series(vec![point(60), point(120)]));
    script.set("1a 1b 1c", Reply::Series(vec![point(120)]));
    let series = traffic.minutes(Subject::Carrier, None, 1..181).await.unwrap();
    let packets: Vec<_> = series.points.iter().map(|point| point.count.map(|count| count.packets)).collect();
    assert_eq!(packets, [None, Some(12), None]);
}

#[tokio::test(start_paused = true)]
async fn only_one_replica_of_a_shard_is_ever_taken_from_detection_to_summarise_an_open_window() {
    let (script, traffic) = healthy();
    for packets in 1..=5 {
        script.set("0a 0b 0c", Reply::Part(part(0, Status::Open, packets)));
        assert_eq!(report(&traffic, WINDOW).await.unwrap()["total"]["packets"], 20 + packets);
    }
    script.set("0a 0b 0c", Reply::Part(part(0, Status::Complete, 5)));
    assert_eq!(report(&traffic, WINDOW).await.unwrap()["status"], "complete");
    let summarised = script.summarised.lock().unwrap();
    assert_eq!(summarised.iter().filter(|name| name.starts_with('0')).collect::<Vec<_>>(), ["0a"; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_watcher_of_the_latest_second_never_waits_and_the_fetching_stops_when_it_leaves() {
    let (script, traffic) = healthy();
    traffic.latest().await.unwrap();
    let fill = |packets| {
        script.set("0a 0b 0c", Reply::Part(Part { revised: true, ..part(0, Status::Complete, packets) }))
    };
    for packets in 11..15 {
        fill(packets);
        sleep(Duration::from_secs(2)).await;
        let asked = Instant::now();
        assert_eq!(traffic.latest().await.unwrap().total_of(0).unwrap().packets, packets);
        assert_eq!(asked.elapsed(), Duration::ZERO);
    }
    sleep(Duration::from_millis(3200)).await;
    script.summarised.lock().unwrap().clear();
    fill(99);
    sleep(Duration::from_secs(1)).await;
    assert!(script.summarised.lock().unwrap().is_empty());
    assert_eq!(traffic.latest().await.unwrap().total_of(0).unwrap().packets, 99);
}

#[tokio::test(start_paused = true)]
async fn the_latest_second_is_served_at_once_while_a_shard_stalls_and_refused_once_it_is_given_up() {
    let (script, traffic) = healthy();
    traffic.latest().await.unwrap();
    script.replies.lock().unwrap().retain(|name, _| name.starts_with('0'));
    sleep(Duration::from_millis(1500)).await;
    let asked = Instant::now();
    assert!(traffic.latest().await.is_ok() && asked.elapsed().is_zero());
    sleep(Duration::from_secs(1)).await;
    assert!(matches!(traffic.latest().await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn once_one_controller_has_said_complete_or_saved_another_says_no_less() {
    for (period, field, said) in [(WINDOW, "status", json!("complete")), (MINUTE, "saved", json!(true))] {
        let (script, first) = healthy();
        let second = Traffic::new(script.clone());
        script.set("0a 0b 0c", Reply::Part(part(0, Status::Open, 10)));
        script.set("1a 1b 1c", Reply::Part(Part { saved: true, ..part(1, Status::Complete, 20) }));
        let read = async |traffic: &Arc<Traffic<Script>>, latest| {
            let view = if latest { traffic.latest().await } else { traffic.view(period).await }.unwrap();
            json!(view.report(view.rows(&by_customer()).await.json.clone(), traffic.now()))[field].clone()
        };
        assert_ne!(read(&first, false).await, said);
        assert_ne!(read(&second, period == WINDOW).await, said);
        script.set("0c", Reply::Part(Part { saved: true, ..part(0, Status::Complete, 10) }));
        assert_eq!(read(&first, false).await, said);
        assert_eq!(read(&second, period == WINDOW).await, said);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_may_be_served_unchecked_is_not_yet_shown_as_complete() {
    let traffic = healthy().1;
    assert_eq!(report(&traffic, Period::Window(NOW - 2)).await.unwrap()["status"], "open");
    assert_eq!(report(&traffic, Period::Window(NOW - 3)).await.unwrap()["status"], "complete");
}

#[tokio::test(start_paused = true)]
async fn polling_an_unsaved_minute_has_one_replica_add_it_up_once() {
    let (script, traffic) = healthy();
    for _ in 0..10 {
        assert!(!traffic.view(MINUTE).await.unwrap().cannot_be_outdone(traffic.now()));
    }
    assert_eq!(*script.summarised.lock().unwrap(), ["0a", "1a"]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_missed_a_plan_is_left_out_of_the_sum_only_if_that_plan_moved_rows() {
    let routed = |oldest, newest| Routing::of_window(6000, Versions { oldest, newest });
    for (oldest, packets, missing) in [(1, 30, "collector-0"), (2, 20, "0")] {
        let (script, traffic) = healthy();
        script.set("0a 0b 0c", Reply::Part(Part { routing: routed(1, 1), ..part(0, Status::Partial, 10) }));
        script.set(
            "1a 1b 1c",
            Reply::Part(Part { routing: routed(oldest, 2), ..part(1, Status::Complete, 20) }),
        );
        for period in [WINDOW, MINUTE] {
            let report = report(&traffic, period).await.unwrap();
            assert_eq!(
                (&report["total"]["packets"], &report["missing"][0]["name"]),
                (&json!(packets), &json!(missing))
            );
        }
        let point = |routing, packets| {
            let by_protocol = [Count { packets, ..Count::ZERO }; 6];
            Reply::Series(vec![query::Point {
                epoch: 6000,
                status: Status::Partial,
                shards: 2,
                routing,
                by_protocol,
            }])
        };
        script.set("0a 0b 0c", point(routed(1, 1), 10));
        script.set("1a 1b 1c", point(routed(oldest, 2), 20));
        let series = traffic.minutes(Subject::Carrier, None, 6000..6060).await.unwrap();
        assert_eq!(series.points[0].count.unwrap().packets, 6 * packets);
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_cannot_say_less_than_the_other_two_may_have_said() {
    for period in [WINDOW, MINUTE] {
        let (script, traffic) = healthy();
        script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
        script.replies.lock().unwrap().retain(|name, _| name != "0a" && name != "0b");
        assert!(matches!(report(&traffic, period).await, Err(Error::Unavailable(_))), "{period}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_replica_can_answer_for_a_window_that_is_too_young_to_be_complete() {
    let (script, traffic) = healthy();
    script.set("0a 0b", down());
    script.set("0c", Reply::Part(part(0, Status::Open, 3)));
    assert_eq!(report(&traffic, Period::Window(NOW - 1)).await.unwrap()["total"]["packets"], 23);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_only_a_lagging_replica_still_holds_is_gone() {
    let (script, traffic) = healthy();
    script.set("0a 0b", Reply::NotFound);
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert!(matches!(report(&traffic, WINDOW).await, Err(Error::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn a_lagging_replica_does_not_stand_in_for_busy_ones_that_have_the_window_complete() {
    let script = Script { busy: &["0a", "0b"], ..healthy().0 };
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert_eq!(report(&Traffic::new(script), WINDOW).await.unwrap()["status"], "complete");
}

fn standing(status: Status, backing: Backing) -> Reply {
    let Part { missing, revised, shards, routing, .. } = part(0, status, 10);
    Reply::Standing(Standing { status, backing, missing, revised, shards, routing, total: Count::ZERO })
}

/// What a controller that has not been asked before says while one of shard 0's replicas is paused.
async fn status_without(script: &Script, paused: &str) -> Result<Status, Error> {
    let reply = script.replies.lock().unwrap().remove(paused).unwrap();
    let (traffic, asked) = (Traffic::new(script.clone()), Instant::now());
    let view = traffic.view(WINDOW).await;
    assert!(asked.elapsed() < Duration::from_millis(500), "it took {:?}", asked.elapsed());
    script.set(paused, reply);
    Ok(view?.status(traffic.now()))
}

#[tokio::test(start_paused = true)]
async fn any_two_replicas_answer_at_once_and_never_take_complete_back() {
    use Backing::{Confirmed, Seconded, Unknown};
    // `0a` and `0b` have all of it, and `0c` lags or has yet to copy it. A confirmed one has a sibling that knows.
    let backings = [Unknown, Seconded, Confirmed];
    let states = backings.into_iter().flat_map(|a| backings.map(|b| backings.map(|c| [a, b, c]))).flatten();
    let knowing = |state: &[Backing; 3]| state.iter().filter(|backing| **backing >= Seconded).count();
    let names = ["0a", "0b", "0c"];
    for state in states.filter(|state| !state.contains(&Confirmed) || knowing(state) >= 2) {
        for (first, second, uncopied) in (0..18).map(|n| (names[n % 3], names[n / 3 % 3], n >= 9)) {
            let script = Script { whole: &["0a", "0b"], ..healthy().0 };
            for (name, backing) in names.into_iter().zip(state) {
                let is_shown = name != "0c" && backing >= Seconded;
                script
                    .set(name, standing(if is_shown { Status::Complete } else { Status::Partial }, backing));
            }
            if uncopied && state[2] == Confirmed {
                script.set("0c", Reply::Elsewhere(Confirmed));
            }
            let said = [status_without(&script, first).await, status_without(&script, second).await];
            let said = said.map(|status| status.unwrap() == Status::Complete);
            assert_ne!(said, [true, false], "{state:?} without {first}, then without {second}");
            assert!(said[0] || knowing(&state) < 2, "{state:?} without {first}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_seconded_window_is_not_called_partial_by_replicas_that_lack_it() {
    let (script, traffic) = healthy();
    script.set("0a", down());
    script.set("0b", standing(Status::Partial, Backing::Unknown));
    script.set("0c", standing(Status::Partial, Backing::Confirmed));
    assert!(matches!(report(&traffic, WINDOW).await, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_yet_to_copy_a_partial_window_helps_the_other_to_answer() {
    let (script, traffic) = healthy();
    script.set("0a", down());
    script.set("0b", Reply::Elsewhere(Backing::Unknown));
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert_eq!(report(&traffic, WINDOW).await.unwrap()["total"]["packets"], 23);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_one_replica_has_expired_is_gone_unless_another_has_it_complete() {
    let (script, traffic) = healthy();
    script.set("0a", down());
    script.set("0b", Reply::Expired);
    script.set("0c", Reply::Part(part(0, Status::Partial, 3)));
    assert!(matches!(report(&traffic, WINDOW).await, Err(Error::NotFound(_))));
    script.set("0c", Reply::Part(part(0, Status::Complete, 10)));
    assert_eq!(report(&traffic, WINDOW).await.unwrap()["status"], "complete");
}

#[tokio::test(start_paused = true)]
async fn a_window_that_becomes_complete_while_it_is_fetched_waits_for_its_next_standing() {
    let script = Script { whole: &["0a"], ..healthy().0 };
    script.set("0a 0b 0c", standing(Status::Open, Backing::Unknown));
    assert_eq!(report(&Traffic::new(script), WINDOW).await.unwrap()["status"], "open");
}

#[tokio::test(start_paused = true)]
async fn a_row_with_no_traffic_counts_nothing_of_the_busy_subnet_around_it() {
    let (script, traffic) = healthy();
    let mut cells = Summary::decode(&part(0, Status::Complete, 10).summary).unwrap().into_cells();
    cells[0].floor = cells[0].lines[0].tally.count;
    let summary = Summary::new(1, Count::ZERO, cells).encode();
    script.set("0a 0b 0c", Reply::Part(Part { summary, ..part(0, Status::Complete, 10) }));
    let view = traffic.view(WINDOW).await.unwrap();
    let packets = |target: &str| view.count(target.parse().unwrap(), None).ok().map(|count| count.packets);
    let targets = ["10.0.0.128/28", "10.0.0.136/29", "10.0.0.0/28", "10.0.0.0/24"];
    assert_eq!(targets.map(packets), [Some(0), Some(0), None, Some(10)]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_follows_the_windows_waits_for_no_summary_and_one_that_hurries_costs_no_more() {
    for (pause_ms, waits) in [(1000, 2), (10, 20)] {
        let (script, traffic) = healthy();
        let mut waited = 0;
        for epoch in 5980..6000 {
            let asked = Instant::now();
            traffic.window(epoch).await.unwrap();
            waited += u32::from(asked.elapsed() >= Duration::from_millis(SUMMARY_MS));
            sleep(Duration::from_millis(pause_ms)).await;
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!((waited, script.summarised.lock().unwrap().len()), (waits, 2 * 21));
    }
}

#[tokio::test(start_paused = true)]
async fn requests_that_were_given_up_leave_no_backlog() {
    let script = Script::default();
    let traffic = Traffic::new(script.clone());
    for epoch in 5000..6000 {
        _ = tokio::time::timeout(Duration::from_millis(50), traffic.view(Period::Window(epoch))).await;
    }
    script.set("0a 0b 0c", Reply::Part(part(0, Status::Complete, 10)));
    script.set("1a 1b 1c", Reply::Part(part(1, Status::Complete, 20)));
    let began = Instant::now();
    assert!(traffic.view(WINDOW).await.is_ok());
    assert!(began.elapsed() < Duration::from_millis(2500), "it took {:?}", began.elapsed());
}

/// Answers queue behind one another, so a minute that is given up delays all that come after it.
#[tokio::test(start_paused = true)]
async fn a_replica_whose_answers_come_too_late_is_asked_for_nothing_large_until_one_is_in_time() {
    let script = Script::default();
    let traffic = Traffic::new(script.clone());
    assert!(traffic.view(MINUTE).await.is_err());
    assert_eq!(*script.summarised.lock().unwrap(), [""; 0]);
    script.set("0a 0b 0c", Reply::Part(Part { saved: true, ..part(0, Status::Complete, 10) }));
    script.set("1a 1b 1c", Reply::Part(Part { saved: true, ..part(1, Status::Complete, 20) }));
    sleep(Duration::from_millis(100)).await;
    assert!(traffic.view(MINUTE).await.is_ok());
}

/// When the way to the controller is what is slow, every further answer makes it slower.
#[tokio::test(start_paused = true)]
async fn counts_that_are_slow_from_every_replica_are_seldom_asked_for_twice() {
    let script = Script { busy: &["0a", "0b", "0c", "1a", "1b", "1c"], ..Script::default() };
    script.set("0a 0b 0c", Reply::Part(part(0, Status::Complete, 10)));
    script.set("1a 1b 1c", Reply::Part(part(1, Status::Complete, 20)));
    let traffic = Traffic::new(script.clone());
    for epoch in 5900..5930 {
        assert!(traffic.view(Period::Window(epoch)).await.is_ok());
    }
    let asked = script.summarised.lock().unwrap().len();
    assert!(asked <= 80, "{asked} requests for 60 parts");
}
