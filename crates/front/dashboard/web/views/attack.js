// One rule or alert: its traffic against the limit, what proved it, what was done and when, and each edge.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, bounded, day, delay, duration, instant, limit, rate, si, target, time } from "../format.js";
import { live } from "../live.js";
import { changed, epochOf, link } from "../route.js";
import { COLORS } from "../series.js";
import { askToWithdraw } from "../ui/actions.js";
import { askToBlock } from "../ui/block.js";
import { chartPair } from "../ui/chart.js";
import { packetTables, sourcesPanel } from "../ui/makeup.js";
import { bar, empty, facts, figure, mainPanel, panel, slot, state, swatch, table } from "../ui/parts.js";
import {
  collateral,
  customerLink,
  untilThen,
  dropping,
  lasted,
  load,
  matched,
  offered,
  outlook,
  ruleState,
  total,
} from "../ui/rules.js";
import { reportButton } from "../ui/summary.js";

/** @import { Tone } from "../ui/parts.js" */

/** @type {Record<string, Tone>} */
const EDGE_TONES = { unreachable: "bad", pending: "warn", installed: "good", removed: "plain" };
const ORIGINS = {
  automatic: "automatic",
  cover: "automatic, for several floods, as the budget was short",
  operator: "by hand",
  alert: "alert",
};
const MOST_VECTORS = 4;
/** A record's last seconds come in for this long after its end. */
const SETTLING_MS = 20_000;

/** @param {Record<string, string | undefined>} query @returns {View} */
export function attackView({ id = "?", ...query }) {
  const [heading, figures, story, evidence, edges] = [
    slot(".heading"),
    slot(".figures"),
    slot(".stack"),
    slot(".stack"),
    slot(".stack"),
  ];
  const [path, zoomed] = [
    `attacks/${encodeURIComponent(id)}`,
    { from: epochOf(query.from), to: epochOf(query.to) },
  ];
  const charts = chartPair({ zoom: (from, to) => (location.hash = changed({ from, to })) });
  const body = h(".thirds", null, story.element, evidence.element, edges.element);
  /** @type {Answer<AttackRecord>} */
  const recorded = new Answer(() => call("GET", path, zoomed), 1000);
  const report = reportButton(`${path}/report`, () => [{}, `attack-${id}.html`]);

  function draw() {
    const record = recorded.value;
    const rule = storyFor(id, live.latest.rule, record);
    const goesOn = !rule?.live && live.latest.rule?.live?.attack_id;
    figures.element.hidden = charts.element.hidden = body.hidden = !rule;
    if (!rule)
      return heading.draw(
        empty(
          rule === null
            ? `There is no rule ${id}, or it ended too long ago.`
            : (live.errors.get("rule") ?? ""),
        ),
      );
    const isSettled = rule.ended_at !== null && live.now() - rule.ended_at > SETTLING_MS;
    recorded.lifeMs = isSettled ? 30_000 : 1000 * Math.min(record?.step ?? 1, 30);
    const isAttack = rule.origin !== "operator" || rule.measured || record?.totals.flood_from;
    const attack = rule.direction === "outbound" ? "Flood from" : "Attack on";
    view.title = `${isAttack ? attack : "Block of"} ${target(rule.target)}`;
    heading.draw(
      title(rule),
      goesOn && h("a.button.warn", { href: link("attack", { id: goesOn }) }, "It goes on in another record"),
      zoomed.from && h("a.button.warn", { href: changed({ from: null, to: null }) }, "Zoomed ✕"),
      report(),
    );
    figures.draw(headline(rule, record?.totals));
    const picture = curve(rule, record);
    const remark = record?.step && record.step > 1 && `Each step is the busiest of ${record.step} seconds. `;
    charts.draw(
      picture,
      picture.layers.map(({ label, color }) => h("span", null, swatch(color), label)),
      recorded.error ? `No curve: ${recorded.error}.` : [remark, "Drag to zoom."],
    );
    story.draw(timelinePanel(rule), rulePanel(rule));
    evidence.draw(sourcesPanel(rule));
    edges.draw(evidencePanel(rule, record?.vectors), !live.customer && edgesPanel(rule, record));
  }

  /** @type {View} */
  const view = {
    title: "Attack",
    element: h(".page", null, heading.element, figures.element, charts.element, body),
    topics: ["rule"],
    query: { id: id.split(".")[0] },
    draw,
    close: charts.close,
  };
  return view;
}

/**
 * A rule has a record for each owner of its target, and its own story is only that of the one which it adds to. The
 * record needs no leader, so an attack that has ended can be shown without one.
 * @param {string} id @param {Story | null | undefined} rule @param {AttackRecord | undefined} record
 * @returns {Story | null | undefined}
 */
function storyFor(id, rule, record) {
  const isOwn = rule?.live
    ? rule.live.attack_id === id
    : rule?.id === id && rule.ended_at === (record?.ended_at ?? rule.ended_at);
  if (rule && isOwn) return record ? { ...rule, customer: record.customer, incident: record.incident } : rule;
  if (!record?.ended_at) return rule && undefined;
  return { ...record, span_end: null, edges: [], classes: [], would_still_drop: [] };
}

/** @param {Rule} rule @param {AttackRecord | undefined} record @returns {import("../ui/chart.js").Picture} */
function curve(rule, record) {
  const steps = record?.curve ?? [];
  const points = steps.map(({ epoch, seen, dropped, dropped_at_most, complete }) => {
    const [most] = [seen, dropped].filter((volume) => !!volume).sort((a, b) => b.packets - a.packets);
    const status = /** @type {Status} */ (complete && !dropped_at_most ? "complete" : "partial");
    return most && { epoch, status, missing: [], rows: null, seconds: 1, count: { ...most, records: 0 } };
  });
  const layers = [
    { label: "seen by the routers", color: COLORS[0], volumes: steps.map((step) => step.seen ?? undefined) },
    {
      label: "dropped at the edge",
      color: "var(--series-dropped)",
      volumes: steps.map((step) => step.dropped ?? undefined),
    },
  ];
  return {
    span: { from: steps[0]?.epoch ?? 0, step: record?.step ?? 1, points },
    // The first is painted over the other, which shows through it.
    layers: layers.slice(0, rule.origin === "alert" ? 1 : 2).reverse(),
    limit: rule.live?.load_limit ?? rule.crossed,
    overlaid: true,
  };
}

/** @param {Story} rule */
function title(rule) {
  const name = target(rule.target);
  const goesToCustomer = rule.level !== "outbound" && rule.level !== "unlisted";
  const [label, act] =
    rule.state === "alert" ? ["Block…", () => askToBlock(name)] : ["Withdraw…", () => askToWithdraw(rule)];
  return [
    h(
      "nav.trail",
      null,
      h("a", { href: link("attacks") }, "Attacks"),
      h("h1", null, name),
      ruleState(rule),
      customerLink(rule.customer),
    ),
    rule.incident && h("a.button", { href: link("incident", { id: rule.incident }) }, "Its incident"),
    goesToCustomer && h("a.button", { href: link("", { within: name }) }, "Its traffic"),
    live.operator &&
      rule.live &&
      rule.state !== "alert" &&
      h("button", { type: "button", onclick: () => askToBlock(name) }, "Add to it…"),
    live.operator && rule.live && goesToCustomer && h("button", { type: "button", onclick: act }, label),
  ];
}

/** @param {Story} rule @param {Totals | undefined} totals */
function headline(rule, totals) {
  const { live: now, detected_at, installed_at, origin } = rule;
  const bound = now?.load_limit;
  const peak = (/** @type {Unit} */ unit) => total(totals, "peak", (volume) => rate(volume, unit));
  const counted = (/** @type {string} */ text) => bounded(text, !totals?.dropped_complete);
  const since = !now && totals?.flood_from ? 1000 * totals.flood_from : detected_at;
  return [
    now && [
      figure("Traffic now", offered(rule, "packets"), offered(rule, "bytes")),
      figure("Against the limit", load(rule), bound && `of ${limit(bound)}`),
    ],
    figure("Peak", peak("bytes"), peak("packets")),
    !now &&
      figure(
        "Volume",
        total(totals, "volume", ({ bytes }) => si(bytes, "B")),
        `${total(totals, "volume", ({ packets }) => si(packets))} packets`,
      ),
    origin !== "alert" && [
      figure(
        "Dropped at the edge",
        now ? dropping(now, "packets") : counted(si(totals?.dropped?.bytes, "B")),
        totals?.dropped ? `${counted(si(totals.dropped.packets))} packets in all` : "no edge has counted",
      ),
      figure(
        origin === "operator" && !rule.measured ? "Made to installed" : "Detected to installed",
        installed_at ? delay(installed_at - detected_at) : UNKNOWN,
        installed_at ? "at the slowest edge" : "not at every edge",
      ),
    ],
    figure(
      now ? "Age" : "Flood lasted",
      now ? duration(live.now() - detected_at) : lasted(totals),
      `from ${day(since)} ${time(since)}`,
    ),
    (now || rule.ended_because) &&
      h(
        ".figure.wide",
        null,
        h(".label", null, now ? "Outlook" : "Why it ended"),
        h(".words", null, outlook(rule)),
      ),
  ];
}

/** @param {Story} rule */
function timelinePanel({ span_end, timeline, detected_at }) {
  const onset =
    span_end === null ? [] : [{ at: span_end - 1000, what: "start of the second that crossed the limit" }];
  const content = table(
    [...onset, ...timeline].toSorted((a, b) => a.at - b.at),
    [
      ["Time", (step) => instant(step.at)],
      [
        "",
        (step) =>
          h(
            "span.muted",
            null,
            step.at > detected_at && "+",
            step.at !== detected_at && delay(step.at - detected_at),
          ),
        "num",
      ],
      ["Step", (step) => step.what, "wrap"],
    ],
  );
  return mainPanel("Timeline", null, content);
}

/** @param {Story} rule */
function rulePanel(rule) {
  /** @param {Rule["orders"][0]} order */
  const order = ({ what, rate_limit_bps, by, comment, expires_at }) =>
    h(
      "div",
      null,
      h("code", null, what),
      rate_limit_bps && ` over ${si(rate_limit_bps, "bit/s")}`,
      ` by ${by}`,
      rule.live && expires_at && `, until ${untilThen(expires_at)}`,
      comment && `: ${comment}`,
    );
  const content = facts([
    ["Matches", matched(rule)],
    ["Collateral", collateral(rule)],
    ["By hand", rule.orders.length > 0 && rule.orders.map(order)],
    ["Spares", rule.except.map(target).join(", ")],
    ["Only its orders apply in", rule.only_ordered?.map(target).join(", ")],
    ["Origin", ORIGINS[rule.origin]],
    ["Reason", rule.reason],
    ["Crossed", rule.crossed && `the ${rule.crossed_limit} limit of ${limit(rule.crossed)}`],
    [
      "Top sources",
      rule.top_sources?.map((source) =>
        h("div", null, h("code", null, source.key), ` ${rate(source, "packets")} · ${rate(source, "bytes")}`),
      ),
    ],
    [
      rule.level === "customer" ? "Its part" : "Proved at",
      rule.measured && `${rate(rule.measured, "packets")} · ${rate(rule.measured, "bytes")}`,
    ],
  ]);
  return panel(rule.origin === "alert" ? "Alert" : "Rule", h("code", null, rule.id), content);
}

/** @param {Story} rule @param {Share[] | undefined} vectors */
function evidencePanel(rule, vectors) {
  const classes = vectors ?? rule.classes;
  const sum = classes.reduce((sum, share) => sum + share.packets, 0);
  const byVector = table(classes.slice(0, MOST_VECTORS), [
    [classes.length > MOST_VECTORS ? `Vector, top ${MOST_VECTORS}` : "Vector", (share) => share.key, "fill"],
    ["Packets", (share) => bounded(rate(share, "packets"), true), "num"],
    ["Bits", (share) => bounded(rate(share, "bytes"), true), "num"],
    ["", (share) => bar(share.packets / sum), "meter"],
  ]);
  const tables = [...(classes.length > 0 ? [byVector] : []), ...packetTables(rule)];
  return mainPanel(
    "Evidence",
    tables.length > 0 && "the heaviest in one second",
    tables.length > 0 ? tables : empty("No flood was measured for this rule."),
  );
}

/** @param {Story} rule @param {AttackRecord | undefined} record */
function edgesPanel({ edges, detected_at, origin, ended_at }, record) {
  if (ended_at !== null && record?.edges.length) {
    const content = table(record.edges, [
      ["Edge", (edge) => edge.name, "wrap"],
      ["Dropped", (edge) => bounded(si(edge.dropped.packets), !record.edges_complete), "num"],
      ["Peak", (edge) => bounded(rate(edge.peak, "packets"), !record.edges_complete), "num"],
    ]);
    return mainPanel("Edges", "those that dropped any of it", content);
  }
  /** @param {Edge} edge @param {string} figure */
  const counted = ({ state, dropped }, figure) =>
    state !== "unreachable" ? figure : dropped?.packets ? bounded(figure, true) : UNKNOWN;
  const rank = (/** @type {Edge} */ edge) => Object.keys(EDGE_TONES).indexOf(edge.state);
  const content = table(
    edges.toSorted((a, b) => rank(a) - rank(b) || a.name.localeCompare(b.name, "en", { numeric: true })),
    [
      [
        "Edge",
        (edge) => [
          edge.name,
          edge.simulated && " (simulated)",
          edge.coarse && h(".warn", null, "whole protocols and signatures, for lack of routes"),
          edge.trouble && h(".bad", null, edge.trouble),
        ],
        "wrap",
      ],
      ["State", (edge) => state(EDGE_TONES[edge.state], edge.state)],
      ["After", (edge) => (edge.installed_at ? delay(edge.installed_at - detected_at) : UNKNOWN), "num"],
      ["Dropped", (edge) => counted(edge, si(edge.dropped?.packets)), "num"],
      ["Peak", (edge) => counted(edge, rate(edge.peak, "packets")), "num"],
    ],
  );
  const installed = edges.filter((edge) => edge.state === "installed").length;
  const unknown = edges.filter((edge) => edge.state === "unreachable").length;
  const noLines = record?.totals.dropped?.packets
    ? "This record has only the sum of the edges' drops."
    : "No edge reported a drop.";
  const none = origin === "alert" ? "An alert installs nothing." : noLines;
  return mainPanel(
    "Edges",
    edges.length > 0 && `${installed} of ${edges.length} have it${unknown ? `, ${unknown} unknown` : ""}`,
    edges.length > 0 ? content : empty(none),
  );
}
