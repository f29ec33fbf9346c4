// The rules and alerts: those going on, a page at a time, and those that have ended.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, day, duration, rate, si, target, time, whole } from "../format.js";
import { live } from "../live.js";
import { changed, epochOf, link } from "../route.js";
import { askToPause, askToUnsuppress, askToWithdraw } from "../ui/actions.js";
import { choice, cutShort, empty, figure, filterBox, mainPanel, slot, table, timeBox } from "../ui/parts.js";
import {
  customerLink,
  dropping,
  edgeCount,
  lasted,
  load,
  matched,
  offered,
  outlook,
  ruleLink,
  ruleState,
  untilThen,
  total,
} from "../ui/rules.js";
import { incidentsPanel, unheardNotices } from "../ui/summary.js";
import { warningsOf, warningsTable } from "../ui/warnings.js";

/** @type {[string, string][]} */
const TABS = [
  ["", "Current"],
  ["alerts", "Not blocked"],
  ["warnings", "Warnings"],
  ["manual", "By hand"],
  ["suppressed", "Suppressed"],
  ["past", "Past"],
  ["incidents", "Incidents"],
];
const ORDERS = ["newest", "packets", "bits", "target"];
const PAST_LIFE_MS = 5000;

/** @param {Record<string, string | undefined>} query @returns {View} */
export function attacksView({ customer, within, q = "", ...query }) {
  const show = TABS.find(([value]) => value === query.show)?.[0] ?? "";
  const order = ORDERS.find((order) => order === query.order) ?? ORDERS[0];
  const pushed = {
    customer,
    within,
    q,
    order,
    only: ["alerts", "manual"].includes(show) ? show : "",
    page: /^\d{1,6}$/.test(`${query.page}`) ? Number(query.page) : 0,
  };
  const search = {
    customer,
    within,
    q,
    from: epochOf(query.from),
    to: epochOf(query.to),
    before: query.before,
  };
  /** @returns {Answer<Attacks>} */
  const searchPast = () => new Answer(() => call("GET", "attacks", search), PAST_LIFE_MS);
  let past = searchPast();
  const period = { customer, from: search.from, to: search.to };
  /** @type {Answer<Incidents>} */
  const incidents = new Answer(() => call("GET", "incidents", period), PAST_LIFE_MS);
  const warnings = warningsOf({ customer, within });
  const isOfRecords = ["past", "incidents"].includes(show);
  const [title, actions, figures, content] = [
    slot(".trail"),
    slot(".actions"),
    slot(".figures"),
    slot(".stack"),
  ];
  const topics = isOfRecords ? [] : ["rules"];
  const filter = filterBox("Filter by customer or target", q, (text) => {
    Object.assign(pushed, { q: text, page: 0 });
    Object.assign(search, { q: text, before: undefined });
    past = searchPast();
    live.watch(topics, pushed);
    draw();
  });

  function draw() {
    const [scope, tally, page] = [within ?? customer, live.pulse?.tally, live.latest.rules];
    const counted = TABS.filter(([value]) => !live.customer || value !== "suppressed").map(
      ([value, label]) =>
        /** @type {[string, string]} */ ([
          value,
          value === "suppressed" && tally?.suppressions ? `${label} (${whole(tally.suppressions)})` : label,
        ]),
    );
    const tabs = choice(
      "show",
      show,
      counted.filter(([value]) => !within || value !== "incidents"),
      { page: null, before: null },
    );
    title.draw(
      scope
        ? [h("a", { href: changed({ customer: null, within: null }) }, "Attacks"), h("h1", null, scope)]
        : h("h1", null, "Attacks"),
    );
    const isTyped = (/** @type {Rule} */ it) => it.customer.toLowerCase() === search.q.trim().toLowerCase();
    const typed = show === "past" ? past.value?.attacks.find(isTyped)?.customer : undefined;
    actions.draw(
      h(
        "a.button",
        { href: link("report", { ...period, customer: customer ?? (typed || undefined) }) },
        "Summary",
      ),
      live.operator &&
        tally?.paused === false &&
        h("button", { type: "button", onclick: () => askToPause(true) }, "Pause blocking…"),
    );
    figures.draw(headline(tally));
    if (show === "past") content.draw(pastPanel(tabs, past, !!search.before));
    else if (show === "incidents") content.draw(incidentsPanel(tabs, incidents));
    else if (show === "warnings") content.draw(warningsPanel(tabs, warnings));
    else if (show === "suppressed") content.draw(suppressionsPanel(tabs, page));
    else content.draw(currentPanel(tabs, page, order));
  }

  const heading = h(
    ".heading",
    null,
    title.element,
    isOfRecords && [timeBox("from", "From", search.from), timeBox("to", "To", search.to)],
    !["incidents", "warnings"].includes(show) && filter,
    actions.element,
  );
  return {
    title: "Attacks",
    element: h(".page", null, heading, figures.element, content.element),
    topics,
    query: pushed,
    draw,
  };
}

/** @param {Tally | null | undefined} tally */
function headline(tally) {
  const count = (/** @type {number | undefined} */ value) => (value === undefined ? UNKNOWN : whole(value));
  const counters =
    tally &&
    (tally.dropping_complete ? "by all edges" : `${tally.dropping ? "not every" : "no"} edge has counted`);
  return [
    figure(
      "Rules in force",
      count(tally?.rules),
      !!tally?.budget && `of a budget of ${whole(tally.budget)}`,
      tally?.budget && tally.rules >= 0.9 * tally.budget ? "warn" : "plain",
    ),
    figure("Pending", count(tally?.pending), "not yet at every edge", tally?.pending ? "warn" : "plain"),
    figure(
      "Floods not blocked",
      count(tally?.alerts),
      "alerts going on now",
      tally?.alerts ? "bad" : "plain",
    ),
    figure("Packets dropped", dropping(tally, "packets"), counters),
    figure("Bits dropped", dropping(tally, "bytes"), counters),
  ];
}

/** Lets a range break between its ends, so that its row fits the window. @param {string} text */
function foldable(text) {
  return text.split(/(?<= to) /).map((end, place) => [place > 0 && " ", h("span", null, end)]);
}

/** @param {number} page @param {number} pages */
function pager(page, pages) {
  /** @param {number} to @param {string} label @param {string} title */
  const step = (to, label, title) =>
    h("a", { href: to >= 0 && to < pages && changed({ page: to || null }), "aria-label": title }, label);
  return (
    pages > 1 && [
      h("span", null, `page ${page + 1} of ${pages}`),
      h(".choice", null, step(page - 1, "‹", "Previous page"), step(page + 1, "›", "Next page")),
    ]
  );
}

/** @param {Child} tabs @param {RulePage | undefined} page @param {string} order */
function currentPanel(tabs, page, order) {
  if (!page?.rules.length)
    return mainPanel(tabs, null, empty(page ? "None." : (live.errors.get("rules") ?? "")));
  /** @param {string} label @param {string} by */
  const sorts = (label, by) =>
    h("a.subtle", { href: changed({ order: by, page: null }) }, label, by === order && " ↓");
  /** @param {Rule} rule */
  const withdraw = (rule) =>
    rule.live &&
    rule.state !== "alert" &&
    h("button.small", { type: "button", onclick: () => askToWithdraw(rule) }, "Withdraw…");
  const content = table(
    page.rules,
    [
      ["State", ruleState],
      [sorts("Target", "target"), ruleLink],
      ["Customer", (rule) => customerLink(rule.customer), "name"],
      ["Matches", matched, "text"],
      [sorts("Age", "newest"), (rule) => duration(live.now() - rule.detected_at), "num"],
      [sorts("Packets", "packets"), (rule) => foldable(offered(rule, "packets")), "num.range"],
      [sorts("Bits", "bits"), (rule) => foldable(offered(rule, "bytes")), "num.range"],
      ["Limit", load, "num"],
      ["Dropped", (rule) => (rule.state === "alert" ? UNKNOWN : dropping(rule.live, "packets")), "num"],
      !live.customer && ["Edges", edgeCount, "num"],
      ["Outlook", outlook, "prose"],
      live.operator && ["", withdraw],
    ],
    (rule) => rule.id,
  );
  return mainPanel(
    tabs,
    [`${whole(page.tally.rules + page.tally.alerts)} in all`, pager(page.page, page.pages)],
    content,
  );
}

/** A flood can begin well before or after its rule. @param {Attack} attack */
function began({ detected_at, totals }) {
  const at = totals.flood_from ? 1000 * totals.flood_from : detected_at;
  return `${day(at)} ${time(at)}`;
}

/** @param {Attack} attack */
function stopped(attack) {
  const wider = attack.origin === "alert" && attack.answers.at(-1);
  if (wider) return `${wider.stopped}, by the rule on ${target(wider.target)}`;
  if (attack.direction === "outbound") return h("span.bad", null, "outbound, so not blocked");
  if (attack.origin === "alert") return h("span.bad", null, "not blocked");
  if (attack.installed_at !== null) return matched(attack);
  return attack.totals.dropped?.packets
    ? h("span.warn", null, `${matched(attack)}, at only some edges`)
    : h("span.bad", null, "never confirmed at every edge");
}

/** @param {Child} tabs @param {Answer<Attacks>} past @param {boolean} isLaterPage */
function pastPanel(tabs, past, isLaterPage) {
  const found = past.value;
  const unheard = unheardNotices(found?.unheard);
  if (!found?.attacks.length) return mainPanel(tabs, null, unheard, empty(found ? "None." : past.error));
  const content = table(
    found.attacks,
    [
      ["Began", began],
      ["Target", ruleLink],
      ["Customer", (attack) => customerLink(attack.customer), "name"],
      ["Stopped", stopped, "text"],
      ["Flood lasted", ({ totals }) => foldable(lasted(totals)), "num.range"],
      ["Peak", ({ totals }) => foldable(total(totals, "peak", (peak) => rate(peak, "packets"))), "num.range"],
      ["", ({ totals }) => foldable(total(totals, "peak", (peak) => rate(peak, "bytes"))), "num.range"],
      [
        "Volume",
        ({ totals }) => foldable(total(totals, "volume", ({ bytes }) => si(bytes, "B"))),
        "num.range",
      ],
      ["Why it ended", (attack) => (attack.ended_at === null ? "not ended yet" : outlook(attack)), "prose"],
    ],
    (attack) => attack.id,
  );
  const pages =
    (isLaterPage || found.next) &&
    h(
      ".choice",
      null,
      h("a", { href: isLaterPage && changed({ before: null }) }, "Latest"),
      h("a", { href: found.next && changed({ before: found.next }) }, "Earlier"),
    );
  const count = `${whole(found.attacks.length)} ${found.next || isLaterPage ? "on this page" : "in all"}`;
  return mainPanel(tabs, [count, pages], unheard, content);
}

/** @param {Child} tabs @param {RulePage | undefined} page */
function suppressionsPanel(tabs, page) {
  if (!page?.suppressions.length)
    return mainPanel(tabs, null, empty(page ? "None." : (live.errors.get("rules") ?? "")));
  const content = table(
    page.suppressions,
    [
      ["Target", (one) => target(one.target)],
      ["Not blocked until", ({ until }) => untilThen(until), "fill"],
      live.operator && [
        "",
        (one) =>
          h(
            "button.small",
            { type: "button", onclick: () => askToUnsuppress(one.target) },
            "Allow blocking…",
          ),
      ],
    ],
    (one) => one.target,
  );
  const more = cutShort(page.suppressions.length, page.matching_suppressions, "Filter to find any other.");
  return mainPanel(tabs, "An operator withdrew their rules, so floods on these only alert.", content, more);
}

/** @param {Child} tabs @param {ReturnType<typeof warningsOf>} answer */
function warningsPanel(tabs, answer) {
  const alerts = answer.value?.alerts;
  return mainPanel(
    tabs,
    null,
    alerts?.length ? warningsTable(alerts) : empty(alerts ? "None." : answer.error),
  );
}
