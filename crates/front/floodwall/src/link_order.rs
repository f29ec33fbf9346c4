//! `floodwall rules add --link`: an order for the fewest rows that relieve a link.

use anyhow::{Result, ensure};
use floodwall_api::routes::links::{LinkOrder, Relief};
use floodwall_api::routes::new_rule::NewRule;
use ureq::http::Method;

use crate::client::{Client, Route};
use crate::output::{self, or_dash, print, section};
use crate::units;

pub(crate) fn run(link: String, new: NewRule, dry_run: bool, client: &Client, json: bool) -> Result<()> {
    let NewRule { matches, protocols, signatures, expires_in_s, by, comment, .. } = new;
    let order = LinkOrder { link, matches, protocols, signatures, expires_in_s, by, comment, dry_run };
    let relief: Relief = client.send(Method::POST, Route::new("links/rules"), &order)?;
    let failed = relief.rows.iter().filter(|row| row.error.is_some()).count();
    print(json, relief, |Relief { link, link_alert, load, load_after, rows }| {
        let [share, now, after] = [link_alert, load, load_after].map(|it| format!("{:.0}%", 100.0 * it));
        output::line(match rows.len() {
            0 => format!("{} is at {now}, which is under {share}, so no row needs a rule.", link.label),
            count => format!(
                "{} is at {now}. Without what is matched on these {count} rows, it is at about {after}.",
                link.label
            ),
        })?;
        let lines = rows.into_iter().map(|row| {
            let outcome = or_dash(row.rule.map(|it| it.id.to_string()).or(row.error));
            vec![row.target.to_string(), row.customer, units::traffic(row.traffic), outcome]
        });
        section(&["TARGET", "CUSTOMER", "MATCHED", "RULE"], lines)
    })?;
    ensure!(failed == 0, "{failed} of the rows may have no rule; the same order again adds what is lacking");
    Ok(())
}
