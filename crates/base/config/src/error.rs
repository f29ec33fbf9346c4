//! What is wrong with a file, and where.

use std::fmt;
use std::path::{Path, PathBuf};

/// One or more defects of a file. Each is shown as `file: line N: cause`.
#[derive(Debug, thiserror::Error)]
pub struct Error {
    file: PathBuf,
    problems: Vec<(Option<usize>, String)>,
}

impl Error {
    /// A defect of the file as a whole.
    pub(crate) fn in_file(file: &Path, cause: impl fmt::Display) -> Self {
        Self { file: file.into(), problems: vec![(None, cause.to_string())] }
    }

    pub(crate) fn on_lines(file: &Path, problems: impl IntoIterator<Item = (usize, String)>) -> Self {
        let problems = problems.into_iter().map(|(line, cause)| (Some(line), cause)).collect();
        Self { file: file.into(), problems }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (line, cause)) in self.problems.iter().enumerate() {
            write!(f, "{}{}: ", if index == 0 { "" } else { "\n" }, self.file.display())?;
            if let Some(line) = line {
                write!(f, "line {line}: ")?;
            }
            f.write_str(cause)?;
        }
        Ok(())
    }
}
