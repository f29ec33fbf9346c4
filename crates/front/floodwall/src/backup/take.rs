//! Gathering a backup from the nodes of a running cluster.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use floodwall_api::Failure;
use floodwall_api::routes::backup::Backup;
use floodwall_api::routes::cluster::{Node, Status};
use floodwall_config::Config;
use floodwall_model::{Role, Time};
use floodwall_node::ARCHIVE;
use ureq::http::Method;

use super::file::{Manifest, Reader, Writer};
use super::folder;
use super::progress::Progress;
use super::{Contents, Findings, LOG, RECORDS};
use crate::client::{self, Client, Route};

/// A node that sends nothing for this long is given up, and another is tried.
const SILENCE: Duration = Duration::from_secs(30);
/// Within this long, the controllers hear that a replica has saved a minute.
const REPORTED_WITHIN: Duration = Duration::from_secs(1);
const PRIVATE: u32 = 0o600;

pub(super) fn take(config: &Config, path: &Path) -> Result<Contents> {
    ensure!(fs::metadata(path).ok().is_none_or(|it| it.is_file()), "{} is not a plain file", path.display());
    let (client, draft) = (Client::new(config)?, path.with_added_extension("partial"));
    let file = create(&draft).with_context(|| format!("cannot write {}", draft.display()))?;
    let taken_at = check_access(config, &client).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    // On a share, the lock bars every other descriptor.
    let outcome = write(config, &client, file.try_clone()?, taken_at)
        .and_then(|it| it.of(&Reader::new(file.try_clone()?)?));
    let contents = outcome.inspect_err(|error| {
        drop(fs::remove_file(&draft));
        report_failure(config, &client, taken_at, error);
    })?;
    fs::rename(&draft, path)?;
    File::open(std::path::absolute(path)?.parent().context("a file has a folder")?)?.sync_all()?;
    let backup = Backup { taken_at, comment: None, failure: None };
    if let Err(error) = client.send::<Backup>(Method::POST, Route::new("backups"), &backup) {
        eprintln!("warning: the backup is sound, but the metric of its age may not show it: {error:#}");
    }
    Ok(contents)
}

/// Refuses a bundle, and a token that is no admin's, before the long work. Returns the cluster's time.
fn check_access(config: &Config, client: &Client) -> Result<Time> {
    let now = client.get::<Status>(Route::new("status"))?.now;
    folder::copy(config, client).map(|_| now)
}

/// Nobody may be reading what a nightly job prints, so every controller is told.
fn report_failure(config: &Config, client: &Client, taken_at: Time, error: &anyhow::Error) {
    let failure = Some(Vec::from_iter(format!("{error:#}").split_whitespace()).join(" "));
    let backup = Backup { taken_at, comment: None, failure };
    for controller in config.nodes().filter(|node| node.role == Role::Controller) {
        client.prefer(&controller.name);
        drop(client.send::<Backup>(Method::POST, Route::new("backups"), &backup));
    }
}

/// Makes a new file that only its owner can open. One that an interrupted backup has left is removed first.
fn create(draft: &Path) -> Result<File> {
    // Over NFS, only a file that is open for writing can be locked.
    if let Ok(left) = File::options().write(true).open(draft).or_else(|_| File::open(draft)) {
        left.try_lock().context("another backup is writing it")?;
    }
    drop(fs::remove_file(draft));
    let file = File::options().read(true).write(true).create_new(true).mode(PRIVATE).open(draft)?;
    file.lock()?;
    Ok(file)
}

/// The minutes come first, so that the controller knows every plan under which they were saved.
fn write(config: &Config, client: &Client, file: File, began: Time) -> Result<Findings> {
    let writer = Writer::new(file, &Manifest::new(began, config.secrets().declaration()?.cluster))?;
    let mut draft = Draft { config, writer, findings: Findings::default() };
    std::thread::sleep(REPORTED_WITHIN);
    let Status { nodes, .. } = client.get(Route::new("status"))?;
    let token = config.secrets().read_only_token()?;
    for shard in BTreeSet::from_iter(nodes.iter().filter_map(|node| node.shard)) {
        let replicas = Vec::from_iter(nodes.iter().filter(|node| node.shard == Some(shard)));
        draft
            .copy_from_one_of(&fullest(replicas), ARCHIVE, &token)
            .with_context(|| format!("cannot back up the minutes of shard {shard}"))?;
    }
    let copy = folder::copy(config, client)?;
    copy.left_out.iter().for_each(|it| eprintln!("warning: {it}, so the backup leaves it out"));
    for path in copy.files()? {
        let file = File::open(copy.path().join(&path))?;
        draft.writer.add(
            &path,
            file.metadata()?.permissions().mode() & 0o777,
            file.metadata()?.len(),
            file,
        )?;
    }
    let Status { nodes, leader, .. } = client.get(Route::new("status"))?;
    let mut controllers = Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Controller));
    controllers.sort_by_key(|node| (!node.ready, Some(&node.name) == leader.as_ref()));
    draft.copy_from_one_of(&controllers, LOG, client.token()).context("cannot back up a controller")?;
    // Each may have seconds of an attack that the others missed, and the API answers with all of them.
    let mut excuses = Vec::new();
    for node in &controllers {
        let copied =
            if node.up { draft.copy(node, RECORDS, client.token()) } else { Err(anyhow!("it is down")) };
        excuses.extend(copied.err().map(|error| format!("{}: {error:#}", node.name)));
    }
    ensure!(
        excuses.len() < controllers.len(),
        "cannot back up the attack records\n  {}",
        excuses.join("\n  ")
    );
    excuses.iter().for_each(|it| {
        eprintln!("warning: the attack records are the other controllers', without those of {it}")
    });
    draft.writer.finish().map(|()| draft.findings)
}

/// The replicas that lack no minute which one of the shard's reports, with the fullest first.
fn fullest(mut replicas: Vec<&Node>) -> Vec<&Node> {
    let figure = |node: &Node, name| node.detail.as_ref().and_then(|it| it["archive"][name].as_i64());
    let until = replicas.iter().map(|node| figure(node, "saved_until")).max().flatten();
    replicas.retain(|node| {
        node.ready && figure(node, "saved_until") == until && figure(node, "unfetched_minutes") == Some(0)
    });
    replicas.sort_by_key(|node| Reverse(figure(node, "saved_minutes")));
    replicas
}

/// A backup that is being written. It keeps only the databases that prove sound.
struct Draft<'a> {
    config: &'a Config,
    writer: Writer,
    findings: Findings,
}

impl Draft<'_> {
    fn copy(&mut self, node: &Node, name: &str, token: &str) -> Result<()> {
        self.writer.attempt(|writer| {
            let (length, bytes) =
                download(self.config, &format!("{}/api/v1/backup/{name}", node.http), token)?;
            let bytes = Progress::new(format!("Copying {name} from {}", node.name), length).watch(bytes);
            let entry =
                writer.add(format!("data/{}/{name}.redb", node.name).as_ref(), PRIVATE, length, bytes)?;
            self.findings.examine(&entry, writer.database(&entry)?)
        })
    }

    fn copy_from_one_of(&mut self, nodes: &[&Node], name: &str, token: &str) -> Result<()> {
        let mut excuses = Vec::new();
        for node in nodes {
            let Err(error) = self.copy(node, name, token) else {
                excuses.iter().for_each(|it| eprintln!("warning: passed over {it}"));
                return Ok(());
            };
            excuses.push(format!("{}: {error:#}", node.name));
        }
        let excuses = String::from_iter(excuses.iter().map(|it| format!("\n  {it}")));
        bail!("no node that has caught up could give its copy{excuses}")
    }
}

/// The length and the bytes of an answer. A thread reads them, since the client can only limit the time that all of them take.
fn download(config: &Config, url: &str, token: &str) -> Result<(u64, impl Read + use<>)> {
    let request = client::agent(config, SILENCE)?.get(url).header("Authorization", format!("Bearer {token}"));
    let request = request.config().timeout_global(None).build();
    let ((head, headed), (pieces, received)) = (mpsc::channel(), mpsc::sync_channel(16));
    std::thread::spawn(move || {
        let answer = request.call().map_err(Into::into).and_then(|mut answer| match answer.status() {
            status if status.is_success() => {
                Ok((answer.body().content_length().context("it gave no length")?, answer))
            }
            status => Err(serde_json::from_reader(answer.body_mut().as_reader())
                .map_or(anyhow!(status), |Failure { error }| anyhow!(error))),
        });
        let (length, mut body) = match answer {
            Ok((length, answer)) => (length, answer.into_body().into_reader()),
            Err(error) => return drop(head.send(Err(error))),
        };
        drop(head.send(Ok(length)));
        loop {
            let mut piece = Vec::new();
            let read = body.by_ref().take(1 << 16).read_to_end(&mut piece);
            if matches!(read, Ok(0)) || pieces.send(read.map(|_| piece)).is_err() {
                return;
            }
        }
    });
    let length = headed.recv_timeout(SILENCE).context("it did not answer")??;
    Ok((length, Pieces(received, io::Cursor::default())))
}

struct Pieces(Receiver<io::Result<Vec<u8>>>, io::Cursor<Vec<u8>>);

impl Read for Pieces {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.1.position() == self.1.get_ref().len() as u64 {
            self.1 = match self.0.recv_timeout(SILENCE) {
                Ok(piece) => io::Cursor::new(piece?),
                Err(RecvTimeoutError::Disconnected) => return Ok(0),
                Err(RecvTimeoutError::Timeout) => return Err(io::ErrorKind::TimedOut.into()),
            };
        }
        self.1.read(out)
    }
}

#[test]
fn no_replica_is_copied_that_catches_up_or_lacks_a_minute() {
    let replica = |name, ready, until, saved| -> Node {
        let detail = serde_json::json!({ "archive": { "saved_until": until, "saved_minutes": saved, "unfetched_minutes": i64::from(name == "e") } });
        let node = serde_json::json!({ "name": name, "role": "aggregator", "http": "", "up": true, "ready": ready, "detail": detail });
        serde_json::from_value(node).unwrap()
    };
    let all = [
        replica("a", true, 600, 8),
        replica("b", true, 540, 9),
        replica("c", false, 600, 9),
        replica("d", true, 600, 9),
        replica("e", true, 600, 9),
    ];
    assert_eq!(Vec::from_iter(fullest(all.iter().collect()).iter().map(|it| &*it.name)), ["d", "a"]);
}
