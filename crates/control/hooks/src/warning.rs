//! What a message says of an alert for trouble that is under every limit.

use floodwall_rules::{Concern, Rule, Warning};

/// Such as `Link nearly full: ams-1 exchange takes in 122 Gbps, which is 122% of its 100 Gbps`.
pub(crate) fn headline(alert: &Rule, warning: &Warning) -> String {
    let what = match warning.concern {
        Concern::Link(_) => "Link nearly full",
    };
    match &alert.ending {
        None => format!("{what}: {}", warning.words()),
        Some(ending) => format!("Ended: {}: {}; {}", what.to_lowercase(), warning.name, ending.by),
    }
}

/// What it is about, in no words of a user's.
pub(crate) fn subject(warning: &Warning) -> String {
    match warning.concern {
        Concern::Link(id) => id.to_string(),
    }
}

/// The dashboard's page of its traffic.
pub(crate) fn page(warning: &Warning) -> String {
    let (name, value) = match warning.concern {
        Concern::Link(id) => ("link", id.to_string()),
    };
    format!("?{}", form_urlencoded::Serializer::new(String::new()).append_pair(name, &value).finish())
}
