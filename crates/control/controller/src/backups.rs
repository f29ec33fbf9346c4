//! A controller's part in backups: its files, and the age of the last.

use floodwall_model::Time;
use floodwall_node::Disk;

use crate::state::Request;
use crate::{Deed, Error, Handle};

impl Handle {
    /// Its disk, once that holds every change that was acknowledged before the call.
    pub async fn current_disk(&self) -> Result<Disk, Error> {
        self.catch_up().await?;
        self.0.consensus.flush().await?;
        Ok(self.0.disk.clone())
    }

    /// Commits that a backup which began at this moment has been found sound.
    pub async fn note_backup(&self, deed: Deed, taken_at: Time) -> Result<(), Error> {
        self.request(deed, Request::NoteBackup(taken_at)).await.map(drop)
    }

    pub fn backed_up_at(&self) -> Option<Time> {
        self.0.state.borrow().backed_up_at
    }
}
