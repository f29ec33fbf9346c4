//! Takes out of an answer whatever a customer may not see. A list that is withheld is empty, and any other field is null.

use floodwall_model::{Customers, Plan};
use ipnet::IpNet;
use serde_json::{Map, Value};

use super::open::{Fields, OF_FIRST_OWNER, TABLES};

const WITHHELD: &str = "(withheld)";
/// The texts that can name a flood's sources, which may be other customers.
const WITH_SOURCES: [&str; 3] = ["matches_text", "what", "stopped"];
/// The other steps of a timeline name operators, unless they change the filter.
const PLAIN_STEPS: [&str; 3] = ["detected", "acknowledged", "installed at every edge"];

#[derive(Clone, Copy)]
pub(super) struct Sieve<'a> {
    pub(super) customer: &'a str,
    pub(super) plan: &'a Plan,
    pub(super) fields: Fields,
}

fn has(fields: Fields, name: &str) -> bool {
    fields.iter().flat_map(|group| group.split(' ')).any(|field| field == name)
}

/// Whether a network has no address of any other customer.
pub(crate) fn is_no_others(network: IpNet, customer: &str, customers: &Customers) -> bool {
    customers
        .row_around(network)
        .into_iter()
        .chain(customers.inside(network))
        .all(|row| row.customer == customer)
}

fn withheld(value: &Value) -> Value {
    if value.is_array() { Value::Array(Vec::new()) } else { Value::Null }
}

impl Sieve<'_> {
    /// `None` if none of it is the customer's.
    pub(super) fn pass(self, value: Value) -> Option<Value> {
        match value {
            Value::Array(items) => Some(items.into_iter().filter_map(|item| self.pass(item)).collect()),
            Value::Object(object) => self.pass_object(object),
            plain => Some(plain),
        }
    }

    fn pass_object(self, mut object: Map<String, Value>) -> Option<Value> {
        if object.get("customer").is_some_and(|name| name != self.customer) {
            return None;
        }
        if object.get("what").is_some_and(|what| PLAIN_STEPS.iter().all(|plain| what != plain)) {
            object.get("mitigation").or(object.get("changes_filter"))?;
        }
        // A window's total is the carrier's.
        if object.contains_key("total") && object.contains_key("epoch") {
            object["total"] = object.get("covered").cloned().unwrap_or_default();
        }
        if object.contains_key("live") && has(self.fields, "live") {
            // A rule can outlive its target's owner. Once it has ended, only its records say what was whose.
            if object["live"].get("attack_id")? != object.get("id")? {
                object["live"]["dropped"] = Value::Null;
                let earlier =
                    object.iter_mut().filter(|(name, _)| has(OF_FIRST_OWNER, name) || *name == "tcp_flags");
                earlier.for_each(|(_, value)| *value = withheld(value));
            }
        }
        let fields = object.into_iter().map(|(name, value)| {
            let value = self.pass_field(&name, value);
            (name, value)
        });
        Some(Value::Object(fields.collect()))
    }

    fn pass_field(self, name: &str, value: Value) -> Value {
        match value {
            value if !has(self.fields, name) => withheld(&value),
            value if TABLES.contains(&name) => value,
            Value::String(network) if name == "src" && self.is_anothers(&network) => Value::Null,
            Value::String(text) if WITH_SOURCES.contains(&name) => {
                let words =
                    text.split_inclusive([' ', ';']).map(|part| match part.trim_end_matches([' ', ';']) {
                        word if self.is_anothers(word) => part.replace(word, WITHHELD),
                        _ => part.into(),
                    });
                Value::String(words.collect())
            }
            Value::Array(mut shares) if name == "source_networks" => {
                shares.retain(|share| share["key"].as_str().is_some_and(|key| !self.is_anothers(key)));
                self.pass(Value::Array(shares)).unwrap_or_default()
            }
            value => self.pass(value).unwrap_or_default(),
        }
    }

    fn is_anothers(self, word: &str) -> bool {
        let network = floodwall_config::parse_network(word);
        network.is_ok_and(|network| !is_no_others(network, self.customer, &self.plan.customers))
    }
}

#[cfg(test)]
mod tests {
    use floodwall_config::{SourceFile, parse_customers};
    use serde_json::json;

    use super::*;

    fn rule_for_acme(rule: Value) -> Option<Value> {
        let text = "customer,prefix\nacme,10.0.0.0/16\nbolt,10.0.9.0/24".into();
        let customers =
            parse_customers(&SourceFile { path: "c.csv".into(), text }, &Default::default()).unwrap();
        let plan = Plan {
            version: 1,
            from: 0,
            customers,
            shards: 1,
            members: Vec::new(),
            policy: Default::default(),
        };
        Sieve { customer: "acme", plan: &plan, fields: super::super::open::topic("rule").unwrap() }.pass(rule)
    }

    #[test]
    fn a_field_that_nobody_has_opened_is_withheld_and_so_is_another_customers_network() {
        let rule = |new, except, text| json!({"id": "r", "live": {"attack_id": "r", "new": new}, "except": except, "matches_text": text});
        assert_eq!(
            rule_for_acme(rule(
                json!(7),
                json!(["10.0.9.0/24"]),
                "udp src 10.0.9.0/25; tcp src 192.0.2.0/24"
            )),
            Some(rule(Value::Null, json!([]), "udp src (withheld); tcp src 192.0.2.0/24"))
        );
    }

    #[test]
    fn a_rule_shows_nothing_of_the_flood_that_an_earlier_owner_got() {
        let rule = |live| json!({"id": "r", "customer": "acme", "measured": {"packets": 9}, "live": live});
        assert_eq!(rule_for_acme(rule(json!({"attack_id": "r"}))).unwrap()["measured"]["packets"], 9);
        assert!(rule_for_acme(rule(json!({"attack_id": "r.5"}))).unwrap()["measured"].is_null());
        assert_eq!(rule_for_acme(rule(Value::Null)), None);
    }
}
