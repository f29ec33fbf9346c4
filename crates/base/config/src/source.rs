//! A file's text, kept with its name so that errors can point into it.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use toml_parser::lexer::{Token, TokenKind};

use crate::Error;

/// Parsing TOML takes up to a hundred times the text's size, and about a kilobyte more for each table.
const LONGEST_TOML: usize = 4 << 20;
const MOST_TABLES: usize = 100_000;

/// The text of a file.
#[derive(Clone, Debug)]
pub struct SourceFile {
    pub path: PathBuf,
    pub text: String,
}

impl SourceFile {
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
        let opens_table = |token: &Token| {
            matches!(
                token.kind(),
                TokenKind::Dot | TokenKind::LeftCurlyBracket | TokenKind::LeftSquareBracket
            )
        };
        let tables = || toml_parser::Source::new(&self.text).lex().filter(opens_table).count();
        if self.text.len() > LONGEST_TOML || tables() > MOST_TABLES {
            let cause = format!("the file has over 4 MiB of text, or over {MOST_TABLES} tables and lists");
            return Err(Error::in_file(&self.path, cause));
        }
        toml::from_str(&self.text).map_err(|error| match error.span() {
            Some(span) => self.error(span.start, error.message()),
            None => Error::in_file(&self.path, error.message()),
        })
    }
}
