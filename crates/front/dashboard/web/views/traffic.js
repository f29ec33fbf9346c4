// Traffic to the carrier, a customer, a prefix, a subnet or an address: live, or from saved minutes.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import {
  UNKNOWN,
  bounded,
  duration,
  limit,
  onLink,
  percent,
  period,
  rate,
  si,
  target,
  whole,
} from "../format.js";
import { live } from "../live.js";
import { changed, link } from "../route.js";
import { Scope } from "../scope.js";
import { PROTOCOLS, Palette, explain, isLacking, mayGrow, rest, trend } from "../series.js";
import { PUSHED_ROWS, RANGES, ROWS, Source } from "../source.js";
import { chartPair } from "../ui/chart.js";
import { linkPanel } from "../ui/link.js";
import {
  bar,
  chip,
  choice,
  cutShort,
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
import { dropping, load, matched, offered, ruleLink, ruleState } from "../ui/rules.js";
import { warningsOf, warningsTable } from "../ui/warnings.js";

/** @import { Layer } from "../series.js" */
/** @import { Moment } from "../source.js" */

/** @type {Record<string, string>} */
const NOUNS = {
  customer: "Customer",
  prefix: "Prefix",
  subnet: "Subnet",
  host: "Address",
  protocol: "Protocol",
  interface: "Link",
};
const TONES = /** @type {const} */ ({ complete: "good", open: "plain", partial: "warn" });
const TOTAL = "Customer's total";
const SHOWN_RULES = 30;
const MOST_NAMED = 3;

/** @param {Record<string, string | undefined>} query @returns {View} */
export function trafficView(query) {
  const scope = new Scope(query);
  const by = scope.breakdowns.find((by) => by === query.by) ?? scope.breakdowns[0];
  const protocol = PROTOCOLS.find((protocol) => protocol === query.protocol);
  const source = new Source(scope, by, protocol, query);
  const palette = new Palette(by === "protocol" || !source.isLive ? PROTOCOLS : undefined);
  /** @type {Answer<Explanation>} */
  const verdict = new Answer(() => call("GET", `explain/${encodeURIComponent(`${scope.within}`)}`), 2000);
  const warnings = warningsOf({
    customer: scope.customer,
    within: scope.within ?? scope.link?.split("#")[0],
  });
  const drawLink = scope.link ? linkPanel(scope) : undefined;
  const notice = slot(".notice.warn");
  const [heading, figures, rows, side] = [slot(".heading"), slot(".figures"), slot(".stack"), slot(".stack")];
  /** @param {number} from @param {number} to */
  const zoom = (from, to) => (location.hash = changed(source.zoomedTo(from, to)));
  /** @param {number} at @param {number} step */
  const pick = (at, step) => (step > 60 ? zoom(at, at + step) : (location.hash = changed({ at })));
  const charts = chartPair({ pick, zoom: source.isLive ? undefined : zoom });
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
      limitName: scope.link && "speed",
      marks: source.marks(),
      baselines: source.baselines(),
      percentile: source.history()?.summary?.percentile_95,
    };
    const legend = [
      layers.map((layer) => key(layer, source.isLive ? by : "protocol", moment)),
      hasOthers && restKey(others, showsRest),
      !!source.marks()?.length && h("span", null, swatch("var(--bad)"), "attack"),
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
      source.isHeld && h("a.button.warn", { href: changed({ end: null, at: null }) }, "In the past ✕"),
      h("a.button", { href: link("describe", scope.query) }, "Describe"),
      controls(source, protocol),
    );
    const note = source.history()?.note;
    figures.draw(headline(source, moment));
    notice.draw(note ?? (source.isLive ? live.uncounted : undefined) ?? nestedNote(scope));
    charts.draw(
      {
        ...(scope.link ? framed(picture) : picture),
        limit: source.isOfScope() && !protocol ? scope.limit : null,
      },
      legend,
      source.remark(),
    );
    rows.draw(
      rowsPanel(source, by, moment, palette),
      !["carrier", "link"].includes(scope.level) &&
        !(scope.customer && live.uncounted) &&
        ownerPanel(scope, scope.level === "host" && !live.customer ? verdict.value : undefined),
    );
    const alerts = warnings.value?.alerts.filter((it) => !scope.link || it.warning.link === scope.link) ?? [];
    side.draw(
      alerts.length > 0 && h("section.panel", null, h(".body", null, warningsTable(alerts))),
      !["protocol", "interface"].includes(by) && protocolsPanel(source, moment, protocol),
      drawLink?.(alerts[0]) ?? attacksPanel(scope),
    );
  }

  return {
    title: scope.name,
    element: h(
      ".page",
      null,
      heading.element,
      figures.element,
      notice.element,
      charts.element,
      h(".split", null, rows.element, side.element),
    ),
    topics: source.isLive ? ["traffic", "protocols", "rules"] : ["rules"],
    query: { ...scope.query, by, protocol, order: "packets" },
    draw,
    close: charts.close,
  };
}

/** A link's chart is held against its speed. @param {import("../ui/chart.js").Picture} picture */
function framed({ span, layers, percentile, ...rest }) {
  const points = span.points.map((it) => it && { ...it, count: it.count && onLink(it.count) });
  return {
    ...rest,
    span: { ...span, points },
    layers: layers.map((it) => ({ ...it, volumes: it.volumes.map((volume) => volume && onLink(volume)) })),
    percentile: percentile && onLink(percentile),
  };
}

/** A row's line in its customer's table leaves these out. @param {Scope} scope */
function nestedNote({ nested }) {
  const more = nested.length > MOST_NAMED ? " and others" : "";
  const names = nested.slice(0, MOST_NAMED).join(", ");
  return (
    nested.length > 0 && `These figures include the rows that are nested in this network: ${names}${more}.`
  );
}

/** A link to another scope, over the same time and protocol. @param {Query} scope */
function move(scope) {
  return changed({ customer: null, within: null, link: null, by: null, ...scope });
}

/** @param {string} key @param {string} by */
function drill(key, by) {
  if (by === "protocol") return changed({ protocol: key });
  if (by === "interface") return move({ link: key });
  return move(by === "customer" ? { customer: key } : { within: target(key) });
}

/** @param {Layer} layer @param {string} by @param {Moment} moment */
function key({ label, color }, by, { point }) {
  const name = point?.rows?.find((row) => row.key === label)?.label ?? label;
  return h("a.subtle", { href: drill(label, by), title: label }, swatch(color), name);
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
  const steps = scope.ancestors
    .slice(live.customer ? 1 : 0)
    .map(([name, query]) => h("a", { href: move(query), title: name }, name));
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
      h(
        ".choice",
        null,
        step("‹", "Earlier", { end: earlier }),
        step("−", "Zoom out", source.zoomedOut()),
        step("›", "Later", { end: later }),
      ),
  ];
}

/** A router's silence shows in the cluster's health before it shows in a window. @param {Source} source @param {Moment} moment */
function mayBeLow(source, { point }) {
  return mayGrow(point) || (source.isLive && source.at === undefined && live.isBlind);
}

/** @param {Source} source @param {Moment} moment */
function headline(source, moment) {
  const [{ point, step, surge }, history] = [moment, source.history()];
  const exported = surge ?? point?.count;
  const count = exported && source.scope.link ? onLink(exported) : exported;
  const shown = (/** @type {Unit} */ unit) =>
    bounded(rate(count, unit, step), !!surge || mayBeLow(source, moment), point?.exact === false);
  const [epoch, status] = [
    (surge ?? point)?.epoch,
    surge || point?.status === "open" ? "still growing" : point?.status,
  ];
  const when =
    epoch !== undefined &&
    `${period(epoch, step)}, ${status}${source.isLive ? `, ${ago(epoch + step)}` : ""}`;
  return [
    figure("Packets", shown("packets"), when),
    figure(
      "Bits",
      shown("bytes"),
      count &&
        `${source.scope.link ? "with framing, " : ""}from ${si(count.records / step)} records a second`,
    ),
    source.isLive
      ? presentFigures()
      : usageFigures(source.isOfScope() ? history?.summary : null, !!source.scope.link),
  ];
}

/** @param {number} epoch */
function ago(epoch) {
  return `${duration(live.now() - 1000 * epoch)} ago`;
}

/** Says when a row is from a later second than its table. @param {Row} row */
function surgeMark({ epoch }) {
  const title = "This is from a later second, which the slowest routers have yet to export.";
  return epoch !== undefined && [" ", chip("warn", `risen ${ago(epoch + 1)}`, title)];
}

/** @param {Usage | null | undefined} usage @param {boolean} isOfLink */
function usageFigures(usage, isOfLink) {
  const [isLow, isHigh] = [!!usage?.partial_minutes, !usage?.exact];
  /** @param {string} label @param {Volume | undefined} volume */
  const both = (label, volume) =>
    figure(
      label,
      bounded(rate(volume && isOfLink ? onLink(volume) : volume, "bytes"), isLow, isHigh),
      volume && bounded(rate(volume, "packets"), isLow, isHigh),
    );
  const saved = usage && `${whole(usage.saved_minutes)} of ${whole(usage.minutes)} minutes saved`;
  return [
    both("95th percentile", usage?.percentile_95),
    both("Mean", usage?.mean),
    both("Busiest minute", usage?.peak),
    figure(
      "Volume",
      bounded(si(usage?.total.bytes, "B"), isLow || usage?.saved_minutes !== usage?.minutes, isHigh),
      saved,
    ),
  ];
}

function presentFigures() {
  const [tally, { pulse }] = [live.latest.rules?.tally, live];
  const isWell = pulse?.problems.length === 0;
  return [
    figure(
      "Rules in force now",
      tally ? whole(tally.rules) : UNKNOWN,
      tally && (tally.pending ? `${whole(tally.pending)} not yet at every edge` : "none pending"),
    ),
    figure(
      "Dropped at the edge now",
      dropping(tally, "packets"),
      tally && (tally.dropping ? dropping(tally, "bytes") : "no edge has counted"),
    ),
    figure(
      "Floods not blocked",
      tally ? whole(tally.alerts) : UNKNOWN,
      "alerts going on now",
      tally?.alerts ? "bad" : "plain",
    ),
    !live.customer &&
      figure(
        "Nodes ready",
        pulse ? `${pulse.nodes_ready} / ${pulse.nodes}` : UNKNOWN,
        pulse && `${pulse.exporters_live} exporters live`,
        !pulse || isWell ? "plain" : "warn",
      ),
  ];
}

/** @param {Source} source @param {string} by @param {Moment} moment @param {Palette} palette */
function rowsPanel(source, by, moment, palette) {
  const { point, step, error } = moment;
  const [span, isCharted] = [source.span(), source.isLive || by === "protocol"];
  const [rows, total] = [point?.rows ?? [], point?.count?.packets || 1];
  const [meaning, ...missing] = explain(point);
  const aside = point?.status && [
    h("span", null, `${step === 1 ? "second" : "minute"} ${period(point.epoch, step)}`),
    chip(TONES[point.status], point.status, meaning),
  ];
  /** @param {Row} row */
  const name = (row) => [
    h(
      "a",
      { href: drill(row.key, by), title: row.key },
      isCharted && swatch(palette.color(row.key)),
      row.label ?? row.key,
    ),
    surgeMark(row),
  ];
  const content = table(
    rows,
    [
      [NOUNS[by], name, "wrap"],
      source.isLive && ["Last two minutes", ({ key }) => sparkline(trend(span, key), palette.color(key))],
      ...rateColumns(source, moment, by === "interface" || !!source.scope.link),
      [
        "Mean size",
        (row) => (row.packets ? `${whole(Math.round(row.bytes / row.packets))} B` : UNKNOWN),
        "num",
      ],
      by === "interface"
        ? ["Of speed", (row) => fullness(row, mayBeLow(source, moment)), "num"]
        : ["Share", (row) => share(row, total, point?.exact !== false), "num"],
      [
        "",
        (row) =>
          bar(
            row.load ?? row.packets / (rows[0].packets || 1),
            isCharted ? palette.color(row.key) : undefined,
          ),
        "meter",
      ],
    ],
    (row) => row.key,
  );
  const more =
    rows.length >= (moment.isPushed ? PUSHED_ROWS : ROWS) &&
    empty(
      `These are the ${rows.length} heaviest. Search for any other, or list all with floodwall ${step === 1 ? "top -n 0" : "export"}.`,
    );
  const nothing =
    by === "host" && point?.count?.packets
      ? "No address here is heavy enough to be listed. Search for one to see its count."
      : point?.status === "open"
        ? "The routers have yet to export any traffic for this second."
        : by === "interface"
          ? "No link has had traffic. An interface is a link if its router's entry gives it a speed."
          : "No traffic was counted.";
  return mainPanel(
    choice(
      "by",
      by,
      source.scope.breakdowns.map((by) => [by, NOUNS[by]]),
    ),
    aside,
    isLacking(point) &&
      h(
        ".notice.warn",
        null,
        meaning,
        !live.customer && [" Missing: ", missing.join("; ") || "the rest of the minute"],
      ),
    rows.length > 0
      ? [content, more, empty("Dropped traffic is counted here only if the routers export it.")]
      : empty(point ? nothing : error || "No data yet."),
  );
}

/** @param {Row} row @param {boolean} mayBeLow */
function fullness({ load, exact }, mayBeLow) {
  return load === undefined ? UNKNOWN : bounded(percent(load), mayBeLow, exact === false);
}

/** A share of a total that is only an upper end, or of another second, is unknown. @param {Row} row @param {number} total @param {boolean} isTotalExact */
function share({ packets, exact, epoch }, total, isTotalExact) {
  return isTotalExact && epoch === undefined
    ? bounded(percent(Math.min(packets / total, 1)), false, exact === false)
    : UNKNOWN;
}

/** @param {Source} source @param {Moment} moment @returns {import("../ui/parts.js").Column<Row>[]} */
function rateColumns(source, moment, isOfLinks = false) {
  /** @param {Unit} unit @returns {(row: Row) => string} */
  const cell = (unit) => (row) =>
    bounded(
      rate(isOfLinks ? onLink(row) : row, unit, moment.step),
      row.epoch !== undefined || mayBeLow(source, moment),
      row.exact === false,
    );
  return [
    ["Packets", cell("packets"), "num"],
    [isOfLinks ? "Bits, with framing" : "Bits", cell("bytes"), "num"],
  ];
}

/** @param {Source} source @param {Moment} moment @param {string | undefined} chosen */
function protocolsPanel(source, moment, chosen) {
  const { protocols } = moment;
  const total = protocols.reduce((sum, row) => sum + row.packets, 0) || 1;
  const isOneSecond = protocols.every((row) => row.epoch === undefined);
  const isExact = protocols.every((row) => row.exact !== false);
  /** @param {Row} row */
  const name = (row) => [
    h("a", { href: changed({ protocol: row.key === chosen ? null : row.key }) }, row.key),
    surgeMark(row),
  ];
  const content = table(protocols, [
    ["Protocol", name, "fill"],
    ...rateColumns(source, moment),
    ["Share", (row) => share(row, total, isExact && isOneSecond), "num"],
    ["", (row) => bar(row.packets / total), "meter"],
  ]);
  return protocols.length > 0 && h("section.panel", null, content);
}

/** What a flood over one of a row's limits gets. A limit that nobody chose never blocks. @param {Prefix} row */
function response({ limits, built_in, alert_only, rate_limit_bps }) {
  if (alert_only) return "alert only";
  const action = rate_limit_bps ? `limit to ${si(rate_limit_bps, "bit/s")}` : "drop";
  const names = Object.keys(limits).filter((name) => limits[name] !== null);
  const unchosen = built_in.filter((name) => names.includes(name));
  if (unchosen.length === 0) return action;
  return unchosen.length === names.length
    ? "alert only, since nobody chose these limits"
    : `${action}, but alert only for ${unchosen.join(", ")}, which nobody chose`;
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
  /** Those that have no default. @param {Prefix} row @returns {[string, string][]} */
  const furtherLimits = (row) =>
    [...new Set(Object.keys(row.limits).map((name) => name.slice(0, -"_pps".length)))]
      .filter((name) => !["host", "subnet", "prefix"].includes(name) && limitOf(row, name) !== "none")
      .map((name) => [name === "customer" ? TOTAL : `Each address, ${name}`, limitOf(row, name)]);
  if (!owner) {
    const total = furtherLimits(found.rows[0]).filter(
      ([name]) => name === TOTAL && found.rows.every((row) => row.customer === found.rows[0].customer),
    );
    const content = table(found.rows, [
      ["Prefix", (row) => h("a", { href: move({ within: target(row.prefix) }) }, row.prefix), "fill"],
      ["Address limit", (row) => limitOf(row, "host"), "num"],
      ["Prefix limit", (row) => limitOf(row, "prefix"), "num"],
    ]);
    return panel(
      "Limits",
      `${whole(found.matching)} in the customer file`,
      total.length > 0 && facts(total),
      content,
      cutShort(found.rows.length, found.matching, "Search for any other."),
    );
  }
  const from = (/** @type {Rate | null} */ size) => (size ? `above ${limit(size)}` : "every rule");
  const content = facts([
    ["Now", explanation && h(explanation.blocked ? "span.bad" : "span", null, explanation.verdict)],
    ["Note", explanation?.notes.join(" ")],
    ["Each address", limitOf(owner, "host")],
    ["Each subnet", limitOf(owner, "subnet")],
    ["Whole prefix", limitOf(owner, "prefix")],
    ...furtherLimits(owner),
    ["Over a limit", response(owner)],
    [
      "Warnings",
      Object.entries(owner.warnings ?? {})
        .map((it) => it.join(" "))
        .join(", "),
    ],
    ["Divert", owner.divert && from(owner.divert_above)],
    ["Blackhole", owner.blackhole && from(owner.blackhole_above)],
  ]);
  return panel("Limits", live.customer ? owner.prefix : `${owner.prefix} · shard ${owner.shard}`, content);
}

/** @param {Scope} scope */
function attacksPanel(scope) {
  const page = live.latest.rules;
  const content = table(
    page?.rules.slice(0, SHOWN_RULES) ?? [],
    [
      ["Target", ruleLink],
      ["Matches", (rule) => h("span.muted", null, matched(rule)), "wrap"],
      ["Packets", (rule) => offered(rule, "packets"), "num"],
      ["Limit", load, "num"],
      ["State", ruleState],
    ],
    (rule) => rule.id,
  );
  const all = [
    h("a", { href: link("attacks", scope.query) }, "All"),
    h("a", { href: link("attacks", { ...scope.query, show: "past" }) }, "Past"),
  ];
  return mainPanel(
    "Heaviest attacks now",
    all,
    page?.rules.length
      ? [content, cutShort(SHOWN_RULES, page.tally.rules + page.tally.alerts)]
      : empty(page ? "None." : (live.errors.get("rules") ?? "")),
  );
}
