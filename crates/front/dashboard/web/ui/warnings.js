// The alerts for trouble that is under every limit.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { duration, percent, si, time } from "../format.js";
import { live } from "../live.js";
import { link } from "../route.js";
import { chip, empty, table } from "./parts.js";

const LIFE_MS = 3000;
const SHOWN = 200;
/** @type {Record<string, string>} */
const KINDS = { link: "link nearly full", unusual: "unusual traffic", near_limit: "near a limit" };

/** @param {Query} scope a `customer`, or a network `within` @returns {Answer<{ alerts: WarningAlert[] }>} */
export function warningsOf(scope) {
  const query = { ...scope, kind: Object.keys(KINDS).join(), limit: SHOWN };
  return new Answer(() => call("GET", "alerts", query), LIFE_MS);
}

/** @param {WarningAlert[]} alerts */
export function warningsTable(alerts) {
  /** @param {WarningAlert} alert */
  const subject = ({ kind, warning, customer, target }) => {
    if (kind === "near_limit")
      return h("a", { href: link("", { within: target }) }, `${target} (${customer})`);
    return h(
      "a",
      { href: link("", kind === "link" ? { link: warning.link } : { customer, range: "1h" }) },
      warning.name,
    );
  };
  /** @param {WarningAlert} alert */
  const size = ({ kind, warning: { measured, reference, unit, name } }) => {
    const [now, whole] = [measured, reference].map((rate) => si(rate, unit === "bps" ? "bit/s" : unit));
    if (kind === "unusual") return `${now}, usually ${whole}`;
    return `${now}, ${percent(measured / reference)} of ${kind === "link" ? whole : name}`;
  };
  const content = table(
    alerts,
    [
      ["Warning", (alert) => chip("warn", KINDS[alert.kind], alert.reason)],
      ["On", subject, "wrap"],
      ["Last measured", size, "num"],
      ["At", (alert) => time(alert.warning.at), "num"],
      ["For", (alert) => duration(live.now() - alert.detected_at), "num"],
    ],
    (alert) => alert.id,
  );
  return [content, alerts.length === SHOWN && empty("There may be more. floodwall rules alerts lists all.")];
}
