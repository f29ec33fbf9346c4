//! Finds the names that a reader would take for one another, and that would be two customers.

use std::collections::HashMap;

use unicode_normalization::UnicodeNormalization;

/// Names, by what is left of each without its case, spacing and punctuation.
pub(super) struct Spellings<'a>(HashMap<String, &'a str>);

impl<'a> Spellings<'a> {
    pub(super) fn of(names: impl IntoIterator<Item = &'a str>) -> Self {
        Self(names.into_iter().map(|name| (bare(name), name)).collect())
    }

    /// Fails if a name is another spelling of one of these.
    pub(super) fn check(&self, name: &str) -> Result<(), String> {
        match self.0.get(&bare(name)) {
            Some(known) if *known != name => Err(format!(
                "{name:?} may be another spelling of {known:?}; spell them alike, or give each a `*` row in the customer file"
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn add(&mut self, name: &'a str) -> Result<(), String> {
        self.check(name).map(|()| _ = self.0.insert(bare(name), name))
    }
}

pub(super) fn bare(name: &str) -> String {
    let (name, mut bare) = (String::from_iter(name.nfkc()).to_lowercase(), String::new());
    for word in name.split(|c: char| !c.is_alphanumeric()) {
        // "Site 1-2" is not "Site 12".
        if bare.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            bare.push(' ');
        }
        bare.push_str(word);
    }
    bare
}
