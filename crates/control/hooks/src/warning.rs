//! What a message says of an alert for trouble that is under every limit.

use floodwall_rules::{Concern, Rule, Warning};

/// Ten of these must fit in a section of Slack's, however long a customer's name.
const LONGEST: usize = 280;

/// Such as `Link nearly full: ams-1 exchange takes in 122 Gbps, which is 122% of its 100 Gbps`.
pub(crate) fn headline(alert: &Rule, warning: &Warning) -> String {
    let what = match warning.concern {
        Concern::Link(_) => "Link nearly full",
        Concern::Unusual(_) => "Unusual traffic",
        Concern::NearLimit(_) => "Near a limit",
    };
    let on = match warning.concern {
        Concern::NearLimit(row) => format!("{row} ({})", alert.customer),
        _ => warning.name.clone(),
    };
    let words = match (&alert.ending, &warning.concern) {
        (None, Concern::NearLimit(_)) => format!("{what}: {} ({})", warning.words(), alert.customer),
        (None, _) => format!("{what}: {}", warning.words()),
        (Some(ending), _) => format!("Ended: {} on {on}; {}", what.to_lowercase(), ending.by),
    };
    words.chars().take(LONGEST).collect()
}

/// What it is about, in no words of a user's.
pub(crate) fn subject(alert: &Rule) -> String {
    match alert.warning.as_ref().map(|it| &it.concern) {
        Some(Concern::Link(id)) => id.to_string(),
        _ => alert.target().to_string(),
    }
}

/// The dashboard's page of its traffic.
pub(crate) fn page(warning: &Warning) -> String {
    let (name, value) = match &warning.concern {
        Concern::Link(id) => ("link", id.to_string()),
        Concern::Unusual(name) => ("customer", name.clone()),
        Concern::NearLimit(row) => ("within", row.to_string()),
    };
    format!("?{}", form_urlencoded::Serializer::new(String::new()).append_pair(name, &value).finish())
}
