//! Answers, on the connections' thread, what needs nothing of the one that detects.
//!
//! A storm can hold that thread for tenths of a second, and a question about a window would wait for it twice. But a window that two
//! replicas know to be complete seldom changes again. So the replica leaves those here at each tick, and announces each new second to
//! the controllers that wait for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use floodwall_model::{Epoch, NodeName};
use floodwall_node::{Disk, Frame, Net};
use floodwall_sketch::{Question, Snapshot};
use floodwall_wire::Message;
use floodwall_wire::query::{Answer, Query, Reply, Request, Standing};
use prometheus_client::metrics::counter::Counter;

use crate::answers::Answers;
use crate::{Now, Replica};

/// Answers up to this long do not wait behind the longer ones.
const SHORT_ANSWER_BYTES: usize = 16 << 10;
/// Beyond so many that wait for a second, the first get no answer.
const MOST_WAITING: usize = 32;

pub(crate) fn responder(net: &Net, to: NodeName, id: u64) -> impl FnOnce(Reply) + Send + use<> {
    let net = net.clone();
    move |reply| {
        let frame = Frame::new(&Message::Answer(Answer { id, reply }));
        _ = if frame.0.len() <= SHORT_ANSWER_BYTES {
            net.send_frame(&to, &frame)
        } else {
            net.send_bulk(&to, &frame)
        };
    }
}

#[derive(Default)]
struct Papers {
    /// Each with the version that its window had.
    windows: BTreeMap<Epoch, (u64, Standing, Snapshot)>,
    /// Those that have been called complete here.
    shown: BTreeSet<Epoch>,
    /// Counting could take time from detection, so questions must take their turns.
    is_shedding: bool,
    answers: Answers,
    /// Who waits for which second, with the number of the query.
    waiting: VecDeque<(NodeName, u64, Epoch)>,
}

pub(crate) struct Desk {
    net: Net,
    disk: Disk,
    alarm_bytes: Counter,
    papers: Mutex<Papers>,
}

impl Desk {
    /// It works until it is dropped.
    pub(crate) fn open(net: &Net, disk: Disk, alarm_bytes: Counter) -> Arc<Self> {
        let desk = Arc::new(Self { net: net.clone(), disk, alarm_bytes, papers: Mutex::default() });
        net.set_doorman(Arc::<Self>::downgrade(&desk));
        desk
    }

    fn papers(&self) -> MutexGuard<'_, Papers> {
        self.papers.lock().expect("nothing panics while it holds them")
    }

    /// Takes the windows that are final now, in place of all earlier ones.
    pub(crate) fn restock(&self, replica: &mut Replica, is_shedding: bool) {
        let versions = replica.final_windows();
        let is_current = |epoch: &Epoch, version: u64| versions.get(epoch) == Some(&version);
        let mut papers = self.papers();
        // They are freed once the lock is.
        let _old = Vec::from_iter(papers.windows.extract_if(.., |epoch, it| !is_current(epoch, it.0)));
        let new = versions.iter().filter(|(epoch, _)| !is_shedding && !papers.windows.contains_key(epoch));
        let new = Vec::from_iter(new.map(|(epoch, version)| (*epoch, *version)));
        papers.is_shedding = is_shedding;
        replica.handle_shown(std::mem::take(&mut papers.shown));
        drop(papers);
        let new = Vec::from_iter(new.into_iter().map(|(epoch, version)| {
            let (standing, counts) = replica.final_window(epoch);
            (epoch, (version, standing, counts))
        }));
        self.papers().windows.extend(new);
    }

    /// Shows no window until it is restocked. Call it before the replica gets new plans, which may take one back if it was never shown.
    pub(crate) fn clear(&self, replica: &mut Replica) {
        let mut papers = self.papers();
        papers.windows.clear();
        replica.handle_shown(std::mem::take(&mut papers.shown));
    }

    /// Answers those who wait for a second that has come.
    pub(crate) fn announce(&self, replica: &Replica, now: Now) {
        if !self.papers().waiting.is_empty()
            && let Reply::Latest(latest) = replica.latest(now)
        {
            let mut papers = self.papers();
            let due: VecDeque<_>;
            (due, papers.waiting) = papers.waiting.drain(..).partition(|(.., epoch)| *epoch <= latest);
            drop(papers);
            due.into_iter().for_each(|(to, id, _)| responder(&self.net, to, id)(Reply::Latest(latest)));
        }
    }

    pub(crate) fn wait_for(&self, epoch: Epoch, to: NodeName, id: u64) {
        let waiting = &mut self.papers().waiting;
        waiting.drain(..usize::from(waiting.len() >= MOST_WAITING));
        waiting.push_back((to, id, epoch));
    }

    /// Has another thread answer a question about a window.
    pub(crate) fn answer(
        &self,
        (standing, counts): (Standing, Snapshot),
        question: Question,
        respond: impl FnOnce(Reply) + Send + 'static,
    ) {
        let work = self.papers().answers.begin(counts, question);
        match work {
            Some(find) => drop(self.disk.compute(move || respond(Reply::Part(standing.into_part(find()))))),
            None => respond(Reply::Unavailable("the replica is busy with other queries".into())),
        }
    }

    fn show(&self, epoch: Epoch, with_counts: bool) -> Option<(Standing, Snapshot)> {
        let papers = &mut *self.papers();
        let (_, standing, counts) =
            papers.windows.get(&epoch).filter(|_| !(with_counts && papers.is_shedding))?;
        papers.shown.insert(epoch);
        Some((standing.clone(), counts.clone()))
    }
}

impl floodwall_node::Doorman for Desk {
    fn pass(&self, from: &NodeName, message: Message, bytes: usize) -> Option<Message> {
        let Message::Query(Query { id, request }) = &message else {
            self.alarm_bytes.inc_by(if matches!(message, Message::Alarm(_)) { bytes as u64 } else { 0 });
            return Some(message);
        };
        let respond = responder(&self.net, from.clone(), *id);
        let taken = match request {
            Request::Standing(epoch) => self.show(*epoch, false).map(|(it, _)| respond(Reply::Standing(it))),
            Request::Window(epoch, question) => {
                self.show(*epoch, true).map(|it| self.answer(it, question.clone(), respond))
            }
            _ => None,
        };
        taken.is_none().then_some(message)
    }
}
