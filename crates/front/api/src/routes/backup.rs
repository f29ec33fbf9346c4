//! The databases of which `floodwall backup` takes images, and its word that it has succeeded.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use floodwall_controller::{Actor, Deed};
use floodwall_model::Time;
use floodwall_node::{ARCHIVE, Disk};
use futures_util::stream;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use utoipa::ToSchema;

use super::{json, rules};
use crate::{Api, Error};

/// A controller's databases. The log comes first, since a restore takes attack records that are newer than it.
pub const OF_A_CONTROLLER: [&str; 2] = ["raft", "attacks"];

/// An image leaves in pieces of this size with a pause after each, which is at most 128 MiB/s. The thread that sends it also takes
/// a replica's alarms, and the disk has minutes to save.
const PIECE: (u64, Duration) = (256 << 10, Duration::from_millis(2));
const LONGEST_FAILURE: usize = 1000;
/// The images that a process gives at once. Each keeps what is overwritten while it is read.
static IMAGES: Semaphore = Semaphore::const_new(2);

/// One of this controller's two database files, as it is at one moment after the request. The log has every acknowledged change.
#[utoipa::path(get, path = "/backup/{database}", tag = "cluster", operation_id = "backup_image",
    params(("database" = String, Path, description = "`raft` or `attacks`")),
    responses((status = OK, content_type = "application/octet-stream", body = Vec<u8>)))]
pub(super) async fn database(State(api): State<Api>, Path(name): Path<String>) -> Result<Response, Error> {
    let name = OF_A_CONTROLLER.into_iter().find(|it| *it == name);
    let name = name.ok_or(Error::NotFound("a controller's databases are `raft` and `attacks`".into()))?;
    let is_ready = api.controller.roster().get(api.controller.name()).is_some_and(|it| it.ready);
    (is_ready && api.attacks.has_caught_up()).then_some(()).ok_or_else(Error::catching_up)?;
    if name == OF_A_CONTROLLER[1] {
        api.attacks.save_last().await;
    }
    image(api.controller.current_disk().await?, name).await
}

/// An aggregator's one route. The read-only token will do, since no aggregator may learn the operator's.
pub fn minutes(disk: Disk) -> Router {
    Router::new().route(&format!("/api/v1/backup/{ARCHIVE}"), get(move || image(disk.clone(), ARCHIVE)))
}

async fn image(disk: Disk, name: &'static str) -> Result<Response, Error> {
    let turn =
        IMAGES.try_acquire().map_err(|_| Error::Unavailable("other backups are being taken".into()))?;
    let source = disk.clone();
    let taken = disk.offload(move || source.image(name)).await;
    let (length, image) =
        taken.map_err(|error| Error::Unavailable(format!("the {name} database cannot be read: {error}")))?;
    let pieces = stream::try_unfold((image, disk, turn), async |(mut image, disk, turn)| {
        tokio::time::sleep(PIECE.1).await;
        let read = move || {
            let mut piece = Vec::with_capacity(PIECE.0 as usize);
            image.by_ref().take(PIECE.0).read_to_end(&mut piece).map(|_| (piece, image))
        };
        let (piece, image) = disk.offload(read).await?;
        io::Result::Ok((!piece.is_empty()).then_some((piece, (image, disk, turn))))
    });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    Ok((headers, Body::from_stream(pieces)).into_response())
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Backup {
    /// When it began.
    #[schema(value_type = i64)]
    pub taken_at: Time,
    pub comment: Option<String>,
    /// Why it has failed, if it has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<String>,
}

/// When this controller last heard that a backup had failed, and why. It is not committed, since the log may be what fails.
#[derive(Clone, Default)]
pub(crate) struct LastFailure(Arc<Mutex<Option<(Time, String)>>>);

impl LastFailure {
    /// In words, unless a backup that began later has succeeded.
    pub(crate) fn unless_mended(&self, backed_up_at: Option<Time>) -> Option<String> {
        let last = self.0.lock().unwrap().clone().filter(|(at, _)| Some(*at) > backed_up_at);
        last.map(|(_, why)| format!("the last backup failed: {why}"))
    }
}

/// Says that a sound backup has been taken, for the audit log and for the metric of its age. A failure is one of this
/// controller's problems until then.
#[utoipa::path(post, path = "/backups", tag = "cluster", operation_id = "note_backup", request_body = Backup,
    responses((status = OK, body = Backup)))]
pub(super) async fn note(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    body: Bytes,
) -> Result<Json<Backup>, Error> {
    let backup: Backup = json(&body)?;
    let (_, comment) = rules::remarks(&actor, None, backup.comment.clone())?;
    if let Some(why) = &backup.failure {
        let why = why.chars().filter(|it| !it.is_control()).take(LONGEST_FAILURE).collect();
        *api.failed_backup.0.lock().unwrap() = Some((backup.taken_at.min(api.controller.now()), why));
        return Ok(Json(backup));
    }
    let began = jiff::Timestamp::from_second(backup.taken_at.epoch());
    let began = began.map_err(|error| Error::Invalid(format!("taken_at: {error}")))?;
    let deed = Deed { comment, ..Deed::new(&actor, "backup", format!("as of {began}")) };
    api.controller.note_backup(deed, backup.taken_at).await?;
    Ok(Json(backup))
}
