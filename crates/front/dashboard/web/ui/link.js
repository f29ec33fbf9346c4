// A link's own panel, and the order that relieves it.

import { Answer, Refusal, call } from "../api.js";
import { h } from "../dom.js";
import { onLink, percent, rate, si, target, time, whole } from "../format.js";
import { link } from "../route.js";
import { confirm, reasonField } from "./actions.js";
import { empty, facts, mainPanel, table } from "./parts.js";

const DURATIONS = { 3600: "1 hour", 21600: "6 hours", 86400: "1 day", "": "Until each rule is withdrawn" };

/** Returns what draws the panel. @param {import("../scope.js").Scope} scope */
export function linkPanel(scope) {
  /** @type {Answer<Makeup>} */
  const portrait = new Answer(() => call("GET", "describe", { link: scope.link }), 5000);
  /** @type {Answer<{ role: string }>} */
  const me = new Answer(() => call("GET", "whoami"), 60_000);
  /** @type {WarningAlert | undefined} */
  let alert;
  /** @type {Answer<Makeup | undefined>} */
  const story = new Answer(async () => alert && call("GET", `rules/${alert.id}`), 2000);
  return (/** @type {WarningAlert | undefined} */ warning) => {
    alert = warning;
    const [{ declared }, share] = [scope, scope.links.value?.link_alert];
    if (!declared)
      return mainPanel("Link", null, empty(scope.links.value ? "It is no link." : scope.links.error));
    const full = alert && story.value;
    return mainPanel(
      "Link",
      !!share &&
        me.value?.role === "admin" &&
        h("button", { type: "button", onclick: () => askForMatches(declared) }, "Relieve…"),
      facts([
        ["Speed", si(declared.speed_bps, "bit/s")],
        ["Alert", share ? `above ${percent(share)}` : "none, since link_alert is not set"],
      ]),
      full?.described && busiest(full, `Busiest customers at ${time(full.described.at)}, when it was full`),
      busiest(portrait.value, "Busiest customers now") || empty(portrait.error),
    );
  };
}

/** @param {Makeup | undefined} makeup @param {string} heading */
function busiest(makeup, heading) {
  const customers = makeup?.customers ?? [];
  return (
    customers.length > 0 &&
    table(customers, [
      [heading, ({ key }) => h("a", { href: link("", { customer: key }) }, key), "fill"],
      ["Packets", (part) => `≈ ${rate(part, "packets")}`, "num"],
      ["Bits", (part) => `≈ ${rate(onLink(part), "bytes")}`, "num"],
    ])
  );
}

/** @param {Link} declared */
function askForMatches({ key, label }) {
  const placeholder = "udp src-port 123";
  const content = [
    h("p", null, "This drops some traffic on the fewest rows that bring the link under its share."),
    h(
      "label",
      null,
      "Matches, one on each line",
      h("textarea", { name: "lines", rows: 3, spellcheck: "false", required: true, placeholder }),
    ),
    h(
      "label",
      null,
      "For",
      h(
        "select",
        { name: "seconds" },
        Object.entries(DURATIONS).map(([value, text]) => h("option", { value }, text)),
      ),
    ),
    reasonField(),
  ];
  /** @param {FormData} form @param {() => boolean} isOpen */
  const review = async (form, isOpen) => {
    const order = {
      link: key,
      matches: `${form.get("lines")}`.split("\n").filter((line) => line.trim()),
      expires_in_s: Number(form.get("seconds")) || undefined,
      comment: `${form.get("comment")}`,
    };
    const relief = await call("POST", "links/rules", {}, { ...order, dry_run: true });
    if (isOpen()) askToOrder(order, relief);
  };
  confirm(`Relieve ${label}`, "List the rows", content, review, true);
}

/** @param {object} order @param {Relief} relief */
function askToOrder(order, { link: { label }, load, load_after, rows }) {
  if (rows.length === 0) {
    const words = h("p", null, `It is at ${percent(load)}, so no row needs a rule.`);
    return confirm(`${label} has room`, "Close", words, async () => {}, true);
  }
  const content = [
    h("p", null, `It is at ${percent(load)}, and would be at about ${percent(load_after)}.`),
    h(
      ".scrolled",
      null,
      table(rows, [
        ["Row", (row) => target(row.target)],
        ["Customer", (row) => row.customer, "fill"],
        ["Matched", (row) => `≈ ${rate(onLink(row.traffic), "bytes")}`, "num"],
      ]),
    ),
    h("p.muted", null, "The rows are picked again when you confirm, so those of like size may differ."),
  ];
  confirm(
    `Drop this on ${rows.length === 1 ? "one row" : `${whole(rows.length)} rows`}?`,
    "Drop",
    content,
    async () => {
      /** @type {Relief} */
      const done = await call("POST", "links/rules", {}, order);
      const failed = done.rows.filter((row) => row.error);
      if (failed.length > 0)
        throw new Refusal(422, `${whole(failed.length)} of the rows may have no rule: ${failed[0].error}`);
      location.hash = link("attacks", { show: "manual" });
    },
  );
}
