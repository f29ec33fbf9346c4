// Traffic to the carrier, a customer, a prefix, a subnet or an address: live, or from saved minutes.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, limit, percent, period, rate, si, target, whole } from "../format.js";
import { live } from "../live.js";
import { changed, link } from "../route.js";
import { Scope } from "../scope.js";
import { PROTOCOLS, Palette, explain, isLacking, rest, trend } from "../series.js";
import { RANGES, Source } from "../source.js";
import { chartPair } from "../ui/chart.js";
import {
  bar,
  chip,
  choice,
  empty,
  facts,
  figure,
  mainPanel,
  panel,
  slot,
  sparkline,
  swatch,
  table,
} from "../ui/parts.js";
import { load, matched, offered, ruleLink, ruleState } from "../ui/rules.js";

/** @import { Layer } from "../series.js" */
/** @import { Moment } from "../source.js" */

/** @type {Record<string, string>} */
const NOUNS = {
  customer: "Customer",
  prefix: "Prefix",
  subnet: "Subnet",
  host: "Address",
  protocol: "Protocol",
};
const TONES = /** @type {const} */ ({ complete: "good", open: "plain", partial: "warn" });
const SHOWN_RULES = 30;

/** @param {Record<string, string | undefined>} query @returns {View} */
export function trafficView(query) {
  const scope = new Scope(query);
  const by = scope.breakdowns.find((by) => by === query.by) ?? scope.breakdowns[0];
  const protocol = PROTOCOLS.find((protocol) => protocol === query.protocol);
  const source = new Source(scope, by, protocol, query);
  const palette = new Palette(by === "protocol" || !source.isLive ? PROTOCOLS : undefined);
  /** @type {Answer<Explanation>} */
  const verdict = new Answer(() => call("GET", `explain/${encodeURIComponent(`${scope.within}`)}`), 2000);
  const [heading, figures, rows, side] = [slot(".heading"), slot(".figures"), slot(".stack"), slot(".stack")];
  const charts = chartPair((at) => (location.hash = changed({ at, end: source.end() })));
  const showsRest = query.others !== "hidden";

  function draw() {
    const [span, moment] = [source.span(), source.moment()];
    const layers = palette.layers(span);
    const others = rest(span, layers);
    const hasOthers = others.volumes.some((volume) => volume?.packets);
    const picture = {
      span,
      layers: hasOthers && showsRest ? [...layers, others] : layers,
      pinned: source.at,
    };
    const legend = [
      layers.map((layer) => key(layer, source.isLive ? by : "protocol")),
      hasOthers && restKey(others, showsRest),
      source.isLive && live.isFillingIn && h("span.muted", null, "loading earlier seconds…"),
    ];
    heading.draw(
      trail(scope),
      source.at !== undefined &&
        h(
          "a.button.warn",
          { href: changed({ at: null }) },
          `Pinned to ${period(source.at, source.isLive ? 1 : 60)} ✕`,
        ),
      controls(source, protocol),
    );
    figures.draw(headline(moment));
    charts.draw(
      { ...picture, limit: source.isOfScope() && !protocol ? scope.limit : null },
      legend,
      source.remark(),
    );
    rows.draw(
      rowsPanel(source, by, moment, palette),
      scope.level !== "carrier" && ownerPanel(scope, scope.level === "host" ? verdict.value : undefined),
    );
    side.draw(by !== "protocol" && protocolsPanel(moment, protocol), attacksPanel(scope));
  }

  return {
    title: scope.name,
    element: h(
      ".page",
      null,
      heading.element,
      figures.element,
      charts.element,
      h(".split", null, rows.element, side.element),
    ),
    topics: source.isLive ? ["traffic", "protocols", "rules"] : ["rules"],
    query: { ...scope.query, by, protocol, order: "packets" },
    draw,
    close: charts.close,
  };
}

/** A link to another scope, over the same time and protocol. @param {Query} scope */
function move(scope) {
  return changed({ customer: null, within: null, by: null, ...scope });
}

/** @param {string} key @param {string} by */
function drill(key, by) {
  if (by === "protocol") return changed({ protocol: key });
  return move(by === "customer" ? { customer: key } : { within: target(key) });
}

/** @param {Layer} layer @param {string} by */
function key({ label, color }, by) {
  return h("a.subtle", { href: drill(label, by), title: label }, swatch(color), label);
}

/** @param {Layer} layer @param {boolean} isShown */
function restKey({ label, color }, isShown) {
  const href = changed({ others: isShown ? "hidden" : null });
  return h(
    isShown ? "a.subtle" : "a.subtle.off",
    { href, title: isShown ? "Hide them" : "Show them" },
    swatch(color),
    label,
  );
}

/** @param {Scope} scope */
function trail(scope) {
  const steps = scope.ancestors.map(([name, query]) => h("a", { href: move(query), title: name }, name));
  return h("nav.trail", { "aria-label": "Scope" }, steps, h("h1", { title: scope.name }, scope.name));
}

/** @param {Source} source @param {string | undefined} protocol */
function controls(source, protocol) {
  const [earlier, later] = source.neighbours();
  /** @param {string} label @param {string} title @param {Query} query */
  const step = (label, title, query) =>
    h("a", { href: changed({ ...query, at: null }), title, "aria-label": title }, label);
  return [
    choice("protocol", protocol ?? "", [
      ["", "All"],
      ...PROTOCOLS.map((name) => /** @type {[string, string]} */ ([name, name])),
    ]),
    choice(
      "range",
      source.range,
      [...RANGES].map(([value, { label }]) => [value, label]),
      { at: null, end: null },
    ),
    !source.isLive &&
      h(".choice", null, step("‹", "Earlier", { end: earlier }), step("›", "Later", { end: later })),
  ];
}

/** @param {Moment} moment */
function headline({ point, step }) {
  const [count, tally, { pulse }] = [point?.count, live.latest.rules?.tally, live];
  const isWell = pulse && pulse.nodes_ready === pulse.nodes && pulse.exporters_live === pulse.exporters;
  const [atLeast, when] = [
    isLacking(point) ? "≥ " : "",
    point && `${period(point.epoch, step)}, ${point.status}`,
  ];
  return [
    figure("Packets", atLeast + rate(count, "packets", step), when),
    figure(
      "Bits",
      atLeast + rate(count, "bytes", step),
      count && `from ${si(count.records / step)} records a second`,
    ),
    figure(
      "Rules in force now",
      tally ? whole(tally.rules) : UNKNOWN,
      tally && (tally.pending ? `${whole(tally.pending)} not yet at every edge` : "none pending"),
    ),
    figure(
      "Dropped at the edge now",
      rate(tally?.dropping, "packets"),
      tally && rate(tally.dropping, "bytes"),
    ),
    figure(
      "Floods not blocked",
      tally ? whole(tally.alerts) : UNKNOWN,
      "alerts going on now",
      tally?.alerts ? "bad" : "plain",
    ),
    figure(
      "Nodes ready",
      pulse ? `${pulse.nodes_ready} / ${pulse.nodes}` : UNKNOWN,
      pulse && `${pulse.exporters_live} / ${pulse.exporters} exporters live`,
      !pulse || isWell ? "plain" : "warn",
    ),
  ];
}

/** @param {Source} source @param {string} by @param {Moment} moment @param {Palette} palette */
function rowsPanel(source, by, { point, step, error }, palette) {
  const [span, isCharted] = [source.span(), source.isLive || by === "protocol"];
  const [rows, total] = [point?.rows ?? [], point?.count?.packets || 1];
  const [meaning, ...missing] = explain(point);
  const aside = point?.status && [
    h("span", null, `${step === 1 ? "second" : "minute"} ${period(point.epoch, step)}`),
    chip(TONES[point.status], point.status, meaning),
  ];
  /** @param {Row} row */
  const name = ({ key }) =>
    h("a", { href: drill(key, by), title: key }, isCharted && swatch(palette.color(key)), key);
  const content = table(rows, [
    [NOUNS[by], name, "fill"],
    source.isLive && ["Last two minutes", ({ key }) => sparkline(trend(span, key), palette.color(key))],
    ["Packets", (row) => rate(row, "packets", step), "num"],
    ["Bits", (row) => rate(row, "bytes", step), "num"],
    [
      "Mean size",
      (row) => (row.packets ? `${whole(Math.round(row.bytes / row.packets))} B` : UNKNOWN),
      "num",
    ],
    ["Share", (row) => percent(Math.min(row.packets / total, 1)), "num"],
    [
      "",
      (row) => bar(row.packets / (rows[0].packets || 1), isCharted ? palette.color(row.key) : undefined),
      "meter",
    ],
  ]);
  const nothing =
    by === "host" && point?.count?.packets
      ? "No address here is heavy enough to be listed. Search for one to see its count."
      : "No traffic was counted.";
  return mainPanel(
    choice(
      "by",
      by,
      source.scope.breakdowns.map((by) => [by, NOUNS[by]]),
    ),
    aside,
    isLacking(point) &&
      h(".notice.warn", null, meaning, " Missing: ", missing.join("; ") || "the rest of the minute"),
    rows.length > 0 ? content : empty(point ? nothing : error || "No data yet."),
  );
}

/** @param {Moment} moment @param {string | undefined} chosen */
function protocolsPanel({ protocols, step }, chosen) {
  const total = protocols.reduce((sum, row) => sum + row.packets, 0) || 1;
  /** @param {Row} row */
  const name = ({ key }) => h("a", { href: changed({ protocol: key === chosen ? null : key }) }, key);
  const content = table(protocols, [
    ["Protocol", name, "fill"],
    ["Packets", (row) => rate(row, "packets", step), "num"],
    ["Bits", (row) => rate(row, "bytes", step), "num"],
    ["Share", (row) => percent(row.packets / total), "num"],
    ["", (row) => bar(row.packets / total), "meter"],
  ]);
  return protocols.length > 0 && h("section.panel", null, content);
}

/** @param {Scope} scope @param {Explanation | undefined} explanation */
function ownerPanel(scope, explanation) {
  const [{ owner }, found] = [scope, scope.rows.value];
  /** @param {Prefix} row @param {string} level */
  const limitOf = ({ limits }, level) => limit({ pps: limits[`${level}_pps`], bps: limits[`${level}_bps`] });
  if (!found?.rows.length)
    return panel(
      "Limits",
      null,
      empty(found ? "The customer file has no such name or address." : scope.rows.error),
    );
  if (!owner) {
    const content = table(found.rows, [
      ["Prefix", (row) => h("a", { href: move({ within: target(row.prefix) }) }, row.prefix), "fill"],
      ["Address limit", (row) => limitOf(row, "host"), "num"],
      ["Prefix limit", (row) => limitOf(row, "prefix"), "num"],
    ]);
    return panel("Limits", `${found.rows.length}${found.more ? "+" : ""} in the customer file`, content);
  }
  const action = owner.rate_limit_bps ? `limit to ${si(owner.rate_limit_bps, "bit/s")}` : "drop";
  const content = facts([
    ["Now", explanation && h(explanation.blocked ? "span.bad" : "span", null, explanation.verdict)],
    ["Each address", limitOf(owner, "host")],
    ["Each subnet", limitOf(owner, "subnet")],
    ["Whole prefix", limitOf(owner, "prefix")],
    ["Over a limit", owner.alert_only ? "alert only" : `${action}${owner.blackhole ? ", or blackhole" : ""}`],
  ]);
  return panel("Limits", `${owner.prefix} · shard ${owner.shard}`, content);
}

/** @param {Scope} scope */
function attacksPanel(scope) {
  const page = live.latest.rules;
  const content = table(page?.rules.slice(0, SHOWN_RULES) ?? [], [
    ["Target", ruleLink],
    ["Matches", (rule) => h("span.muted", null, matched(rule)), "fill"],
    ["Packets", (rule) => rate(offered(rule), "packets"), "num"],
    ["Limit", (rule) => load(offered(rule), rule.live?.limit), "num"],
    ["State", ruleState],
  ]);
  const all = [
    h("a", { href: link("attacks", scope.query) }, "All"),
    h("a", { href: link("attacks", { ...scope.query, show: "past" }) }, "Past"),
  ];
  return mainPanel(
    "Heaviest attacks now",
    all,
    page?.rules.length ? content : empty(page ? "None." : (live.errors.get("rules") ?? "")),
  );
}
