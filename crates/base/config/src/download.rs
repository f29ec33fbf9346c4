//! The first line of a customer file from the dashboard, which names the plan that it was downloaded from.

/// That plan's number, and the rest of the text. A spreadsheet may have quoted the line, and added empty cells.
pub fn split_download(text: &str) -> Option<(u64, &str)> {
    let rest = text.strip_prefix('"').unwrap_or(text).strip_prefix("# Based on plan ")?;
    let (line, rest) = rest.split_once(['\r', '\n'])?;
    let version = line.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()?;
    Some((version, rest.strip_prefix('\n').unwrap_or(rest)))
}

/// Whether `new` undoes nothing that has changed since the download: it has each line that was added, and none that was removed.
pub fn keeps_changes(downloaded: &str, in_force: &str, new: &str) -> bool {
    let [downloaded, in_force, new] =
        [downloaded, in_force, new].map(|text| std::collections::BTreeSet::from_iter(text.lines()));
    downloaded.symmetric_difference(&in_force).all(|line| new.contains(line) == in_force.contains(line))
}
