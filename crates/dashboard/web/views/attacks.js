// The rules and alerts: those going on, a page at a time, and those that have ended.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, day, delay, duration, rate, target, time, whole } from "../format.js";
import { live } from "../live.js";
import { changed } from "../route.js";
import { askToPause, askToUnsuppress, askToWithdraw } from "../ui/actions.js";
import { choice, empty, figure, filterBox, mainPanel, panel, slot, table } from "../ui/parts.js";
import { customerLink, load, matched, offered, outlook, ruleLink, ruleState } from "../ui/rules.js";

/** @type {[string, string][]} */
const TABS = [
  ["", "Current"],
  ["alerts", "Not blocked"],
  ["manual", "By hand"],
  ["past", "Past"],
];
const ORDERS = ["newest", "packets", "bits", "target"];
const PAGE = 100;
const MOST_PAST = 2000;

/** @param {Record<string, string | undefined>} query @returns {View} */
export function attacksView({ customer, within, q = "", ...query }) {
  const show = TABS.find(([value]) => value === query.show)?.[0] ?? "";
  const order = ORDERS.find((order) => order === query.order) ?? ORDERS[0];
  const pushed = {
    customer,
    within,
    q,
    order,
    only: show === "past" ? "" : show,
    page: /^\d{1,6}$/.test(`${query.page}`) ? Number(query.page) : 0,
  };
  /** @type {Answer<{ rules: Rule[] }>} */
  const past = new Answer(() => call("GET", "rules/history", { customer, within, limit: MOST_PAST }), 10_000);
  const [title, actions, figures, content] = [
    slot(".trail"),
    slot(".actions"),
    slot(".figures"),
    slot(".stack"),
  ];
  const topics = show === "past" ? [] : ["rules"];
  const filter = filterBox("Filter by customer or target", q, (text) => {
    Object.assign(pushed, { q: text, page: 0 });
    live.watch(topics, pushed);
    draw();
  });

  function draw() {
    const [scope, tally, page] = [within ?? customer, live.pulse?.tally, live.latest.rules];
    const tabs = choice("show", show, TABS, { page: null });
    title.draw(
      scope
        ? [h("a", { href: changed({ customer: null, within: null }) }, "Attacks"), h("h1", null, scope)]
        : h("h1", null, "Attacks"),
    );
    actions.draw(
      live.operator &&
        tally?.paused === false &&
        h("button", { type: "button", onclick: () => askToPause(true) }, "Pause blocking…"),
    );
    figures.draw(headline(tally));
    if (show === "past") content.draw(pastPanel(tabs, past, pushed));
    else
      content.draw(currentPanel(tabs, page, order), !!page?.suppressions.length && suppressionsPanel(page));
  }

  const heading = h(".heading", null, title.element, filter, actions.element);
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
  return [
    figure(
      "Rules in force",
      count(tally?.rules),
      tally && `of a budget of ${whole(tally.budget)}`,
      tally && tally.rules >= 0.9 * tally.budget ? "warn" : "plain",
    ),
    figure("Pending", count(tally?.pending), "not yet at every edge", tally?.pending ? "warn" : "plain"),
    figure(
      "Floods not blocked",
      count(tally?.alerts),
      "alerts going on now",
      tally?.alerts ? "bad" : "plain",
    ),
    figure("Packets dropped", rate(tally?.dropping, "packets"), "by all edges"),
    figure("Bits dropped", rate(tally?.dropping, "bytes"), "by all edges"),
  ];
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
  const content = table(page.rules, [
    ["State", ruleState],
    [sorts("Target", "target"), ruleLink],
    ["Customer", (rule) => customerLink(rule.customer), "clip"],
    ["Matches", matched, "clip"],
    [sorts("Age", "newest"), (rule) => duration(live.now() - rule.detected_at), "num"],
    [sorts("Packets", "packets"), (rule) => rate(offered(rule), "packets"), "num"],
    [sorts("Bits", "bits"), (rule) => rate(offered(rule), "bytes"), "num"],
    ["Limit", (rule) => load(offered(rule), rule.live?.limit), "num"],
    ["Dropped", (rule) => rate(rule.live?.dropping, "packets"), "num"],
    [
      "Edges",
      ({ live, state }) =>
        live && state !== "alert" ? `${live.edges_installed} / ${live.edges_total}` : UNKNOWN,
      "num",
    ],
    ["Outlook", outlook, "fill"],
    live.operator && ["", withdraw],
  ]);
  return mainPanel(
    tabs,
    [`${whole(page.tally.rules + page.tally.alerts)} in all`, pager(page.page, page.pages)],
    content,
  );
}

/** @param {Child} tabs @param {Answer<{ rules: Rule[] }>} past @param {{ q: string, page: number }} selection */
function pastPanel(tabs, past, selection) {
  const [all, text] = [past.value?.rules, selection.q.trim().toLowerCase()];
  const rules = all?.filter(
    (rule) => rule.customer.toLowerCase().includes(text) || rule.target.includes(text),
  );
  if (!rules?.length) return mainPanel(tabs, null, empty(rules ? "None." : past.error));
  const pages = Math.ceil(rules.length / PAGE);
  const page = Math.min(selection.page, pages - 1);
  const content = table(rules.slice(page * PAGE, (page + 1) * PAGE), [
    ["Began", (rule) => `${day(rule.detected_at)} ${time(rule.detected_at)}`],
    ["Target", ruleLink],
    ["Customer", (rule) => customerLink(rule.customer), "clip"],
    [
      "Matched",
      (rule) => (rule.origin === "alert" ? h("span.bad", null, "not blocked") : matched(rule)),
      "clip",
    ],
    ["Lasted", (rule) => duration((rule.ended_at ?? rule.detected_at) - rule.detected_at), "num"],
    ["Packets at detection", (rule) => rate(rule.measured, "packets"), "num"],
    ["Bits", (rule) => rate(rule.measured, "bytes"), "num"],
    [
      "Detected to installed",
      (rule) => (rule.installed_at ? delay(rule.installed_at - rule.detected_at) : UNKNOWN),
      "num",
    ],
    ["Why it ended", outlook, "fill"],
  ]);
  const count = `${whole(rules.length)}${all?.length === MOST_PAST ? ` of the latest ${whole(MOST_PAST)}` : " in all"}`;
  return mainPanel(tabs, [count, pager(page, pages)], content);
}

/** @param {RulePage} page */
function suppressionsPanel({ suppressions }) {
  const content = table(suppressions, [
    ["Target", (one) => target(one.target)],
    ["Not blocked until", ({ until }) => `${time(until)}, in ${duration(until - live.now())}`, "fill"],
    live.operator && [
      "",
      (one) =>
        h("button.small", { type: "button", onclick: () => askToUnsuppress(one.target) }, "Allow blocking…"),
    ],
  ]);
  return panel("Suppressed by an operator", null, content);
}
