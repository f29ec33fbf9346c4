//! Takes out of an answer whatever a customer may not see. A list that is withheld is empty, and any other field is null.

use floodwall_model::{Customers, Epoch, Plans, Time};
use ipnet::IpNet;
use serde_json::{Map, Value};

use super::open::{BY_LIST, Fields, MEASURED, OF_FIRST_OWNER, TABLES};
use super::{Tenant, is_behind_live};

const WITHHELD: &str = "(withheld)";
/// The texts that can name a flood's sources, which may be other customers.
const WITH_SOURCES: [&str; 3] = ["matches_text", "what", "stopped"];
/// The other steps of a timeline name operators, unless they change the filter.
const PLAIN_STEPS: [&str; 3] = ["detected", "acknowledged", "installed at every edge"];

#[derive(Clone, Copy)]
pub(super) struct Sieve<'a> {
    pub(super) tenant: &'a Tenant,
    pub(super) plans: &'a Plans,
    /// The second in which work on the answer began.
    pub(super) now: Epoch,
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

/// The flags that vouch for a withheld figure become false.
fn withhold(object: &mut Map<String, Value>, is_meant: impl Fn(&str) -> bool) {
    object
        .iter_mut()
        .filter(|(name, _)| is_meant(name))
        .for_each(|(_, value)| *value = if value.is_boolean() { false.into() } else { withheld(value) });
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
        if object.get("customer").is_some_and(|name| *name != *self.tenant.name) {
            return None;
        }
        if object.get("what").is_some_and(|what| PLAIN_STEPS.iter().all(|plain| what != plain)) {
            object.get("mitigation").or(object.get("changes_filter"))?;
        }
        // A window's total is the carrier's.
        if object.contains_key("total") && object.contains_key("epoch") {
            object["total"] = object.get("covered").cloned().unwrap_or_default();
        }
        // A history's step, which has `seconds`, holds only the minutes that are the customer's.
        let is_period = has(self.fields, "covered") && !object.contains_key("seconds");
        // A minute's route has checked whose it is.
        let is_window = is_period && !object.contains_key("saved");
        if is_window
            && object.get("epoch").and_then(Value::as_i64).is_some_and(|it| !self.tenant.held.has_window(it))
        {
            if object.contains_key("total") {
                return None;
            }
            withhold(&mut object, |name| name != "epoch");
            // In a series, that makes it a gap.
            object.extend([("rows".into(), Value::Null), ("exact".into(), false.into())]);
        }
        if object.contains_key("warning") {
            // An earlier holder of its name may have had the traffic.
            object["warning"]["since"].as_i64().filter(|at| Time(*at).epoch() >= self.tenant.held.since)?;
        } else if object.contains_key("live") && has(self.fields, "live") {
            self.part_from_earlier_owners(&mut object)?;
        }
        let fields = object.into_iter().map(|(name, value)| {
            let value = self.pass_field(&name, value);
            (name, value)
        });
        Some(Value::Object(fields.collect()))
    }

    /// A rule or an alert can outlive its target's owner, and has the next one's name from when that plan is committed.
    /// Once it has ended, only its records say what was whose.
    fn part_from_earlier_owners(self, rule: &mut Map<String, Value>) -> Option<()> {
        let held = self.tenant.has_held(rule.get("target")?.as_str()?.parse().ok()?, self.plans, self.now)?;
        let handover = rule["live"].get("attack_id")?.as_str()?.split_once('.');
        let held = handover.map_or(Ok(held), |(_, second)| second.parse()).ok()?.max(held);
        let detected_in = Time(rule.get("detected_at")?.as_i64()?).epoch();
        let is_inherited = handover.is_some() || detected_in < held;
        let is_lately = !is_behind_live(if is_inherited { held.max(detected_in) } else { held }, self.now);
        withhold(rule["live"].as_object_mut()?, |name| {
            (is_inherited && name == "dropped") || (is_lately && has(MEASURED, name))
        });
        if is_inherited {
            withhold(rule, |name| has(OF_FIRST_OWNER, name));
            for name in ["detected_at", "acknowledged_at", "installed_at"] {
                let at = rule.get(name).and_then(Value::as_i64);
                rule.insert(name.into(), at.map(|at| at.max(Time::start_of(held).0)).into());
            }
        }
        Some(())
    }

    fn pass_field(self, name: &str, value: Value) -> Value {
        match value {
            value if !has(self.fields, name) => withheld(&value),
            value if TABLES.contains(&name) => value,
            Value::Object(mut shares) if BY_LIST.contains(&name) => {
                shares.retain(|list, _| has(self.fields, list));
                Value::Object(shares)
            }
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
        network.is_ok_and(|network| {
            !is_no_others(network, &self.tenant.name, &self.plans.at(self.now).customers)
        })
    }
}

#[cfg(test)]
mod tests {
    use floodwall_config::{SourceFile, parse_customers};
    use floodwall_controller::Holding;
    use floodwall_model::Plan;
    use serde_json::json;

    use super::*;

    fn for_acme(topic: &str, since: Epoch, now: Epoch, value: Value) -> Option<Value> {
        for_holder(topic, Holding { since, ..Holding::default() }, now, value)
    }

    /// In second 100, acme gets a /16 from bolt.
    fn for_holder(topic: &str, held: Holding, now: Epoch, value: Value) -> Option<Value> {
        let plan = |version, from, owner| {
            let text = format!("customer,prefix\n{owner},10.0.0.0/16\nbolt,10.0.9.0/24");
            let customers =
                parse_customers(&SourceFile { path: "c.csv".into(), text }, &Default::default()).unwrap();
            Plan {
                version,
                from,
                customers,
                shards: 1,
                members: Default::default(),
                policy: Default::default(),
            }
            .into()
        };
        let mut plans = Plans::new(plan(1, 0, "bolt"));
        plans.push(plan(2, 100, "acme"));
        let (tenant, fields) =
            (&Tenant { name: "acme".into(), held }, super::super::open::topic(topic).unwrap());
        Sieve { tenant, plans: &plans, now, fields }.pass(value)
    }

    #[test]
    fn a_field_that_nobody_has_opened_is_withheld_and_so_is_another_customers_network() {
        let rule = |new, except, text| json!({"id": "r", "target": "10.0.0.0/16", "detected_at": 150_000, "live": {"attack_id": "r", "new": new}, "except": except, "matches_text": text});
        assert_eq!(
            for_acme(
                "rule",
                0,
                200,
                rule(json!(7), json!(["10.0.9.0/24"]), "udp src 10.0.9.0/25; tcp src 192.0.2.0/24")
            ),
            Some(rule(Value::Null, json!([]), "udp src (withheld); tcp src 192.0.2.0/24"))
        );
    }

    #[test]
    fn a_closed_list_has_no_entry_among_the_shares_of_lists() {
        let rule = |shares: &Value| json!({"described": {"others": shares, "unknown": shares}});
        let shown = for_acme("rule", 0, 200, rule(&json!({"interfaces": 1.0, "lengths": 0.5})));
        assert_eq!(shown, Some(rule(&json!({"lengths": 0.5}))));
    }

    #[test]
    fn a_rule_shows_nothing_of_the_flood_that_an_earlier_owner_got() {
        let shown = |since, now, detected_in: Epoch, attack: Option<&str>| {
            let live = attack.map(|id| json!({"attack_id": id, "seen": {"packets": 8}}));
            let rule = json!({
                "id": "r", "target": "10.0.0.7/32", "customer": "acme", "detected_at": 1000 * detected_in,
                "measured": {"packets": 9}, "crossed": {"pps": 5}, "live": live,
            });
            let rule = for_acme("rule", since, now, rule)?;
            Some([&rule["measured"], &rule["crossed"], &rule["live"]["seen"]].map(|it| !it.is_null()))
        };
        assert_eq!(shown(0, 200, 150, Some("r")), Some([true; 3]));
        assert_eq!(shown(0, 200, 150, None), None);
        assert_eq!(shown(0, 99, 50, Some("r")), None, "its plan has yet to take effect");
        assert_eq!(shown(0, 100, 50, Some("r")), Some([false; 3]), "its attack has yet to change hands");
        assert_eq!(shown(0, 102, 50, Some("r.100")), Some([false; 3]));
        assert_eq!(shown(0, 200, 50, Some("r.100")), Some([false, false, true]));
        assert_eq!(shown(0, 151, 150, Some("r.100")), Some([false; 3]), "its flood was exported late");
        assert_eq!(shown(170, 200, 150, Some("r")), Some([false, false, true]), "the name was another's");
    }

    #[test]
    fn a_window_from_before_a_restore_is_withheld() {
        let is_shown = |epoch| {
            let held = Holding { restored_in: 190, ..Holding::default() };
            for_holder("traffic", held, 400, json!({"epoch": epoch, "total": 9, "covered": 1})).is_some()
        };
        assert_eq!([0, 120, 189, 190, 240].map(is_shown), [false, false, false, true, true]);
    }

    #[test]
    fn a_period_from_before_the_customer_had_its_name_is_unknown() {
        let point =
            json!({"epoch": 60, "count": {"packets": 9}, "exact": true, "rows": [{"key": "10.0.0.7"}]});
        let gap = json!({"epoch": 60, "count": null, "exact": false, "rows": null});
        assert_eq!(
            [60, 61].map(|since| for_acme("traffic", since, 200, point.clone())),
            [Some(point), Some(gap)]
        );
        assert_eq!(for_acme("traffic", 61, 200, json!({"epoch": 60, "total": 9, "covered": 1})), None);
    }
}
