//! A file's text, kept with its name so that errors can point into it.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::Error;

/// The text of a file.
#[derive(Clone, Debug)]
pub struct Source {
    pub path: PathBuf,
    pub text: String,
}

impl Source {
    /// Reads UTF-8, or UTF-16 that has a byte-order mark.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let bytes = std::fs::read(path).map_err(|error| Error::in_file(path, error))?;
        let (text, _, damaged) = encoding_rs::UTF_8.decode(&bytes);
        let source = Self { path: path.into(), text: text.into_owned() };
        match source.text.find([char::REPLACEMENT_CHARACTER, '\0']) {
            Some(at) if damaged || source.text[at..].starts_with('\0') => {
                Err(source.error(at, "this is not UTF-8 text; save the file as UTF-8 (\"CSV UTF-8\")"))
            }
            _ => Ok(source),
        }
    }

    /// The line that holds a byte, whichever line ends the file has.
    pub(crate) fn line(&self, offset: usize) -> usize {
        let text = self.text.as_bytes();
        let ends_line = |at: &usize| match text[*at] {
            b'\n' => true,
            b'\r' => text.get(at + 1) != Some(&b'\n'),
            _ => false,
        };
        1 + (0..offset.min(text.len())).filter(ends_line).count()
    }

    pub(crate) fn error(&self, offset: usize, cause: impl fmt::Display) -> Error {
        Error::on_lines(&self.path, [(self.line(offset), cause.to_string())])
    }

    pub(crate) fn toml<T: DeserializeOwned>(&self) -> Result<T, Error> {
        toml::from_str(&self.text).map_err(|error| match error.span() {
            Some(span) => self.error(span.start, error.message()),
            None => Error::in_file(&self.path, error.message()),
        })
    }
}
