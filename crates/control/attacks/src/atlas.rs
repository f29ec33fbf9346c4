//! Finds an address's AS and country in the operator's MaxMind-format files.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use maxminddb::{LookupResult, PathElement, Reader};
use serde::Deserialize;

/// A file must name an AS or a country for one of its first so many networks.
const TRIED_NETWORKS: usize = 1000;
/// An AS's name is cut to so many characters, since the controllers' log keeps it.
const LONGEST_NAME: usize = 60;

#[derive(Debug, thiserror::Error)]
#[error("{}, under [geoip], cannot be used as a MaxMind database: {why}", path.display())]
pub struct BadDatabase {
    path: PathBuf,
    why: String,
}

/// What is known of an address.
#[derive(Debug, Default)]
pub(crate) struct Home {
    /// Its AS, such as `AS64500`, and that one's name.
    pub(crate) system: Option<(String, Option<String>)>,
    /// An ISO code.
    pub(crate) country: Option<String>,
}

struct Database {
    path: PathBuf,
    /// When the file that was last tried had been written. `None` before the first try.
    tried: Option<Option<SystemTime>>,
    reader: Option<Reader<Vec<u8>>>,
}

/// The first file that knows a field gives it.
#[derive(Default)]
pub struct Atlas(Vec<Database>);

impl Atlas {
    pub fn new(paths: impl IntoIterator<Item = PathBuf>) -> Self {
        Self(paths.into_iter().map(|path| Database { path, tried: None, reader: None }).collect())
    }

    pub fn check(&self) -> Result<(), BadDatabase> {
        self.0.iter().try_for_each(|database| open(&database.path).map(drop))
    }

    /// Reads the files that are new or have been replaced. A bad one leaves its last good version in use.
    pub(crate) fn refresh(&mut self) {
        for Database { path, tried, reader } in &mut self.0 {
            let written = path.metadata().and_then(|it| it.modified()).ok();
            if tried.replace(written) != Some(written) {
                match open(path) {
                    Ok(new) => *reader = Some(new),
                    Err(error) => tracing::error!("{error}"),
                }
            }
        }
    }

    pub(crate) fn home_of(&self, address: IpAddr) -> Home {
        let found = self.0.iter().filter_map(|it| it.reader.as_ref()?.lookup(address).ok());
        found.map(|entry| read(&entry)).fold(Home::default(), |first, next| Home {
            system: first.system.or(next.system),
            country: first.country.or(next.country),
        })
    }
}

fn open(path: &Path) -> Result<Reader<Vec<u8>>, BadDatabase> {
    let bad = |why: &dyn ToString| BadDatabase { path: path.into(), why: why.to_string() };
    let reader = Reader::open_readfile(path).map_err(|error| bad(&error))?;
    let mut is_of_use = false;
    for entry in reader.networks(Default::default()).map_err(|error| bad(&error))?.take(TRIED_NETWORKS) {
        let Home { system, country } = read(&entry.map_err(|error| bad(&error))?);
        is_of_use |= system.is_some() || country.is_some();
    }
    if is_of_use { Ok(reader) } else { Err(bad(&"it names neither ASes nor countries")) }
}

/// Each field is looked for under MaxMind's name, and then under IPinfo's.
fn read(entry: &LookupResult<'_, Vec<u8>>) -> Home {
    fn field<'a, T: Deserialize<'a>>(entry: &LookupResult<'a, Vec<u8>>, keys: &[&str]) -> Option<T> {
        entry.decode_path(&Vec::from_iter(keys.iter().map(|key| PathElement::Key(key)))).ok()?
    }
    let text = |keys: &[&str]| {
        let text = field::<&str>(entry, keys).filter(|text| !text.is_empty())?;
        Some(String::from_iter(text.chars().filter(|it| !it.is_control()).take(LONGEST_NAME)))
    };
    let key = &["autonomous_system_number"];
    let number = (field::<u32>(entry, key).or_else(|| field::<u16>(entry, key).map(u32::from)))
        .or_else(|| field::<u64>(entry, key)?.try_into().ok())
        .or_else(|| field::<i32>(entry, key)?.try_into().ok())
        .or_else(|| text(key)?.trim_start_matches("AS").parse().ok())
        .map(|number| format!("AS{number}"));
    let name = || text(&["autonomous_system_organization"]).or_else(|| text(&["as_name"]));
    Home {
        system: number.or_else(|| text(&["asn"])).map(|number| (number, name())),
        country: text(&["country", "iso_code"]).or_else(|| text(&["country_code"])),
    }
}
