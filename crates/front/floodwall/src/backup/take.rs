//! Gathering a backup from the nodes of a running cluster.

use std::cmp::Reverse;
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use floodwall_api::Failure;
use floodwall_api::routes::backup::{Backup, OF_A_CONTROLLER};
use floodwall_api::routes::cluster::{Node, Status};
use floodwall_config::{BUNDLES, Config};
use floodwall_model::Role;
use floodwall_node::ARCHIVE;
use ureq::http::Method;

use super::Contents;
use super::file::{self, Manifest, Writer};
use super::progress::Progress;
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
    let outcome = write(config, &client, file.try_clone()?).and_then(|()| super::open(&draft));
    let (_, contents) = outcome.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(&draft, path)?;
    File::open(std::path::absolute(path)?.parent().context("a file has a folder")?)?.sync_all()?;
    let backup = Backup { taken_at: contents.taken_at, comment: None };
    if let Err(error) = client.send::<Backup>(Method::POST, Route::new("backups"), &backup) {
        eprintln!("warning: the backup is sound, but the metric of its age may not show it: {error:#}");
    }
    Ok(contents)
}

/// Makes a new file that only its owner can open. One that an interrupted backup has left is removed first.
fn create(draft: &Path) -> Result<File> {
    if let Ok(left) = File::open(draft) {
        left.try_lock().context("another backup is writing it")?;
        fs::remove_file(draft)?;
    }
    let file = File::options().write(true).create_new(true).mode(PRIVATE).open(draft)?;
    file.lock()?;
    Ok(file)
}

/// The minutes come first, so that the controller knows every plan under which they were saved.
fn write(config: &Config, client: &Client, file: File) -> Result<()> {
    let began = client.get::<Status>(Route::new("status"))?.now;
    // It refuses a bundle, and a token that is no admin's, before the long work.
    copy_folder(config, client)?;
    let mut writer = Writer::new(file, &Manifest::new(began, config.secrets().declaration()?.cluster))?;
    std::thread::sleep(REPORTED_WITHIN);
    let Status { nodes, leader, .. } = client.get(Route::new("status"))?;
    let mut shards = Vec::from_iter(nodes.iter().filter_map(|node| node.shard));
    shards.sort_unstable();
    shards.dedup();
    for shard in shards {
        let replicas = Vec::from_iter(nodes.iter().filter(|node| node.shard == Some(shard)));
        let token = config.secrets().read_only_token()?;
        from_one_of(&mut writer, config, &token, &fullest(replicas), &[ARCHIVE])
            .with_context(|| format!("cannot back up the minutes of shard {shard}"))?;
    }
    let folder = copy_folder(config, client)?;
    for path in files_in(folder.path(), Path::new(""))? {
        let file = File::open(folder.path().join(&path))?;
        writer.add(&path, file.metadata()?.permissions().mode() & 0o777, file.metadata()?.len(), file)?;
    }
    let mut controllers = Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Controller));
    controllers.sort_by_key(|node| (!node.ready, Some(&node.name) == leader.as_ref()));
    from_one_of(&mut writer, config, client.token(), &controllers, &OF_A_CONTROLLER)
        .context("cannot back up a controller")?;
    writer.finish()
}

/// The replicas that lack no minute which one of the shard's reports, with the fullest first.
fn fullest(mut replicas: Vec<&Node>) -> Vec<&Node> {
    let figure = |node: &Node, name| node.detail.as_ref().and_then(|it| it["archive"][name].as_i64());
    let until = replicas.iter().map(|node| figure(node, "saved_until")).max().flatten();
    replicas.retain(|node| node.ready && figure(node, "saved_until") == until);
    replicas.sort_by_key(|node| (figure(node, "unfetched_minutes"), Reverse(figure(node, "saved_minutes"))));
    replicas
}

fn from_one_of(
    writer: &mut Writer,
    config: &Config,
    token: &str,
    nodes: &[&Node],
    databases: &[&str],
) -> Result<()> {
    let mut excuses = String::new();
    for node in nodes {
        let fetch = |writer: &mut Writer, name| {
            let (length, bytes) = download(config, &format!("{}/api/v1/backup/{name}", node.http), token)?;
            let bytes = Progress::new(format!("Copying {name} from {}", node.name), length).watch(bytes);
            writer.add(format!("data/{}/{name}.redb", node.name).as_ref(), PRIVATE, length, bytes)
        };
        match writer.attempt(|writer| databases.iter().try_for_each(|name| fetch(writer, name))) {
            Ok(()) => return Ok(()),
            Err(error) => excuses += &format!("\n  {}: {error:#}", node.name),
        }
    }
    bail!("no node that has caught up could give its copy{excuses}")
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

/// A private copy of the cluster's folder, which has been brought up to the plan in force.
fn copy_folder(config: &Config, client: &Client) -> Result<tempfile::TempDir> {
    let copy = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
    let (config, _turn) = Config::load_to_change(config.dir())?;
    for path in files_in(config.dir(), Path::new(""))? {
        let (from, to) = (config.dir().join(&path), copy.path().join(&path));
        fs::create_dir_all(to.parent().context("a file has a folder")?)?;
        fs::copy(&from, to).with_context(|| format!("cannot copy {}", from.display()))?;
    }
    crate::plan::bring_up(&mut config.adopt_copy(copy.path())?, client)?;
    Ok(copy)
}

/// The files below `root/folder`, without the nodes' data and logs, the bundles, and other backups.
fn files_in(root: &Path, folder: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, whole) = (Vec::new(), root.join(folder));
    for entry in fs::read_dir(&whole).with_context(|| format!("cannot read {}", whole.display()))? {
        let path = folder.join(entry?.file_name());
        match root.join(&path) {
            _ if ["data", "logs", BUNDLES, "lost+found"].iter().any(|it| path == Path::new(it)) => {}
            it if it.is_dir() => files.extend(files_in(root, &path)?),
            it if it.is_file()
                && !file::is_backup(&it)
                && it.extension().is_none_or(|it| it != "partial") =>
            {
                files.push(path)
            }
            _ => {}
        }
    }
    files.sort();
    Ok(files)
}

#[test]
fn no_replica_is_copied_that_catches_up_or_lacks_the_newest_minute() {
    let replica = |name, ready, until, saved| -> Node {
        let detail = serde_json::json!({ "archive": { "saved_until": until, "saved_minutes": saved, "unfetched_minutes": 0 } });
        let node = serde_json::json!({ "name": name, "role": "aggregator", "http": "", "up": true, "ready": ready, "detail": detail });
        serde_json::from_value(node).unwrap()
    };
    let all = [
        replica("a", true, 600, 8),
        replica("b", true, 540, 9),
        replica("c", false, 600, 9),
        replica("d", true, 600, 9),
    ];
    assert_eq!(Vec::from_iter(fullest(all.iter().collect()).iter().map(|it| &*it.name)), ["d", "a"]);
}
