//! A filter's matches in one line, for tables, reports and messages.

use floodwall_model::{Action, ClassSet, Match, Selector};

use crate::rate::scaled;

/// Such as `tcp,ntp`, `all over 100 Mbps` or `udp length 1400; tcp flags rst over 1.00 Mbps`.
pub fn matches(matches: &[Match]) -> String {
    let mut actions = Vec::from_iter(matches.iter().map(|it| it.action));
    actions.sort_by_key(|action| action.allowed_bps());
    actions.dedup();
    let mut phrases = Vec::new();
    for action in actions {
        let selectors = || matches.iter().filter(|it| it.action == action).map(|it| it.selector);
        let whole = Selector::whole_classes(selectors());
        let (coarse, fine): (Vec<_>, Vec<_>) =
            selectors().partition(|it| it.classes().without(whole).is_empty());
        // A range of ports is not also shown as the signatures that it holds.
        let whole = Selector::whole_classes(coarse.into_iter());
        let fine = fine.iter().map(Selector::to_string);
        let each = (!whole.is_empty()).then(|| classes(whole)).into_iter().chain(fine);
        phrases.extend(each.map(|what| match action {
            Action::Drop => what,
            Action::RateLimit { bps } => format!("{what} over {}", scaled(bps as f64, "bps")),
        }));
    }
    if phrases.is_empty() { "nothing".into() } else { phrases.join("; ") }
}

fn classes(classes: ClassSet) -> String {
    let whole = classes.whole_protocols().map(|protocol| protocol.to_string());
    let names = Vec::from_iter(whole.chain(classes.signatures().map(|class| class.to_string())));
    if classes == ClassSet::ALL { "all".into() } else { names.join(",") }
}

/// An estimated share, from 0 to 1.
pub fn percent(share: f64) -> String {
    if share < 0.01 { "<1%".into() } else { format!("{:.0}%", 100.0 * share) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_of_ports_is_shown_as_it_was_given() {
        for (texts, shown) in [
            (&["udp src-port 0-65535"][..], "udp src-port 0-65535"),
            (&["udp src-port 123", "udp src-port 1-1023", "tcp"], "tcp,ntp; udp src-port 1-1023"),
        ] {
            let read = |text: &&str| Match { selector: text.parse().unwrap(), action: Action::Drop };
            assert_eq!(matches(&Vec::from_iter(texts.iter().map(read))), shown);
        }
    }
}
