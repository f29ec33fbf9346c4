//! When a stream began, and whether it took another's place.

use crate::span::Ms;

/// A stream's place in the succession. It starts afresh if the stream returns after it has ended.
pub(crate) struct Tenure {
    pub(crate) began: Ms,
    has_predecessor: bool,
}

impl Tenure {
    pub(crate) fn new(began: Ms) -> Self {
        Self { began, has_predecessor: false }
    }

    pub(crate) fn has_predecessor(&self) -> bool {
        self.has_predecessor
    }

    /// Notes that this stream has taken another's place, and returns when it began.
    pub(crate) fn succeed(&mut self) -> Ms {
        self.has_predecessor = true;
        self.began
    }
}
