//! One site, however it is spelled.

use std::collections::BTreeMap;

/// Gives the sites that differ only in letter case, spaces or punctuation the first of their spellings.
pub(crate) fn unify<'a>(sites: impl Iterator<Item = &'a mut String>) {
    let mut first = BTreeMap::new();
    for site in sites {
        let spelling: &String = first.entry(essence(site)).or_insert_with(|| site.clone());
        site.clone_from(spelling);
    }
}

/// A mark between two numbers stays, since racks `1-12` and `11-2` are two places.
pub(crate) fn essence(site: &str) -> String {
    let mut essence = String::new();
    for word in site.to_lowercase().split(|c: char| !c.is_alphanumeric()) {
        if essence.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            essence.push('-');
        }
        essence.push_str(word);
    }
    essence
}

#[cfg(test)]
mod tests {
    #[test]
    fn spellings_of_one_name_become_the_first() {
        let mut sites = ["Ams 1", "ams-1", "AMS1 ", "ams2", "r1-12", "r11-2", "R1_12"].map(String::from);
        super::unify(sites.iter_mut());
        assert_eq!(sites, ["Ams 1", "Ams 1", "Ams 1", "ams2", "r1-12", "r11-2", "r1-12"]);
    }
}
