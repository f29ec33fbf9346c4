//! Puts a question about a window or a minute to one replica of every shard, and adds their findings up.
//!
//! A period is answered only with word from every shard. If a whole shard is silent the answer is
//! "unavailable" and not "partial": the window may already have been shown as complete, and that shard's
//! customers would read as zero.
//!
//! "Complete" and "saved" are final on every controller once one has said so. `standing` has the argument.
//! Nothing is kept from one question to the next.

mod history;
mod parts;
mod period;
mod reader;
mod replicas;
mod standing;
#[cfg(test)]
mod tests;
mod view;

pub use history::{CustomersMinute, SavedMinute};
pub use period::Period;
pub use reader::Reader;
pub use replicas::{Aggregators, AnswerOrigin, Approach, Merit, Replicas};
pub use view::View;

/// Why there is no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It no longer exists, or never did.
    #[error("{0}")]
    NotFound(String),
    /// It cannot be answered rightly just now.
    #[error("{0}")]
    Unavailable(String),
}

impl Error {
    fn unknown_shard(shard: usize) -> Self {
        Self::Unavailable(format!(
            "unless a restore has undone it, this controller has yet to learn of shard {shard}"
        ))
    }

    fn catching_up() -> Self {
        Self::Unavailable("this controller is catching up".into())
    }
}
