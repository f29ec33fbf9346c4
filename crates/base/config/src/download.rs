//! The cell in a customer file from the dashboard that names the plan which it was downloaded from.

const MARK: &str = "# Based on plan ";
/// What can stand around a cell.
const PUNCTUATION: [char; 6] = [',', ';', '\t', '|', '"', ' '];

/// That plan's number, and the text without it. It begins as the first line, and a spreadsheet may have moved it to any cell.
/// Its line stays, as a comment, only if somebody has written in it.
pub fn split_download(text: &str) -> Option<(u64, String)> {
    text.match_indices(MARK).find_map(|(at, _)| {
        let (above, rest) = text.split_at(text[..at].rfind(['\r', '\n']).map_or(0, |end| end + 1));
        let (line, below) = rest.split_at(rest.find(['\r', '\n']).unwrap_or(rest.len()));
        let (before, after) = (&text[above.len()..at], &line[at - above.len() + MARK.len()..]);
        let (number, after) =
            after.split_at(after.find(|c: char| !c.is_ascii_digit()).unwrap_or(after.len()));
        let begins_a_cell =
            before.trim_end_matches(' ').chars().last().is_none_or(|it| PUNCTUATION.contains(&it));
        let version = number.parse().ok().filter(|_| begins_a_cell)?;
        Some(match format!("{before}{after}").trim_matches(PUNCTUATION) {
            "" => {
                (version, [above, below.strip_prefix("\r\n").or(below.get(1..)).unwrap_or_default()].concat())
            }
            _ => (version, [above, before, "#", after, below].concat()),
        })
    })
}

/// Whether `new` undoes nothing that has changed since the download: it has each line that was added, and none that was removed.
pub fn keeps_changes(downloaded: &str, in_force: &str, new: &str) -> bool {
    let [downloaded, in_force, new] =
        [downloaded, in_force, new].map(|text| std::collections::BTreeSet::from_iter(text.lines()));
    downloaded.symmetric_difference(&in_force).all(|line| new.contains(line) == in_force.contains(line))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_plan_is_found_wherever_a_spreadsheet_has_put_its_cell() {
        for (saved, rest) in [
            ("# Based on plan 12\ncustomer,prefix\n", "customer,prefix\n"),
            ("\"# Based on plan 12\";;\r\ncustomer;prefix\r\n", "customer;prefix\r\n"),
            (",# Based on plan 12,\rnotes,customer,prefix\r", "notes,customer,prefix\r"),
            ("January,\n\n# Based on plan 12,\ncustomer,prefix\n", "January,\n\ncustomer,prefix\n"),
            ("ask Bo,# Based on plan 12\nnotes,customer,prefix\n", "ask Bo,#\nnotes,customer,prefix\n"),
            ("customer,prefix\n# Based on plan 12", "customer,prefix\n"),
        ] {
            assert_eq!(split_download(saved), Some((12, rest.into())), "{saved}");
        }
        for other in ["customer,prefix\n", "# Based on plan B\n", "acme,10.0.0.0/8,see # Based on plan 12\n"]
        {
            assert_eq!(split_download(other), None, "{other}");
        }
    }
}
