// Nodes, shards and exporters, with whatever needs attention first.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, bounded, delay, duration, si, whole } from "../format.js";
import { live } from "../live.js";
import { empty, figure, filterBox, mainPanel, panel, slot, state, table } from "../ui/parts.js";
import { drainsPanel } from "./health/drains.js";

/** @import { Tone } from "../ui/parts.js" */

const MOST_EXPORTERS = 500;
const NOTES_LIFE_MS = 10_000;
const EXPORTER_TONES = /** @type {const} */ ({
  silent: "bad",
  gone: "bad",
  warming_up: "warn",
  live: "good",
});
const byName = new Intl.Collator("en", { numeric: true }).compare;

/** @param {Record<string, string | undefined>} query @returns {View} */
export function healthView({ q = "" }) {
  const [figures, nodes, exporters] = [slot(".figures"), slot(".stack"), slot(".stack")];
  /** @type {Answer<{ notes: string[] }>} */
  const problems = new Answer(() => call("GET", "problems"), NOTES_LIFE_MS);
  const drains = drainsPanel();
  const filter = filterBox("Filter nodes and exporters", q, (text) => {
    q = text;
    draw();
  });

  function draw() {
    const [{ health }, text] = [live.latest, q.trim().toLowerCase()];
    if (!health) return;
    figures.draw(headline(health));
    const notes = problems.value?.notes.map((note) => empty(note)) ?? [];
    nodes.draw(
      notes.length > 0 && panel("Gaps in protection", null, notes),
      drains(health),
      shardsPanel(health),
      nodesPanel(health, text),
    );
    exporters.draw(exportersPanel(health, text));
  }

  const heading = h(".heading", null, h(".trail", null, h("h1", null, "Health")), filter);
  const element = h(
    ".page",
    null,
    heading,
    figures.element,
    h(".split.even", null, nodes.element, exporters.element),
  );
  return { title: "Health", element, topics: ["health"], query: {}, draw };
}

/** Without a sampling rate, what a router sends cannot be counted. @param {Exporter} exporter */
const isUncounted = ({ state, sampling_rates, faults }) =>
  state === "live" && sampling_rates.length === 0 && faults.length > 0;

/** @param {Health} health */
function headline({ nodes, exporters, leader, plan, unheard }) {
  /** @param {string} role @param {string} label @param {Child} note */
  const ready = (role, label, note) => {
    const all = nodes.filter((node) => node.role === role);
    const count = all.filter((node) => node.ready).length;
    const drained = all.filter((node) => !node.ready && node.drained_until).length;
    return figure(
      label,
      `${count} / ${all.length}`,
      note,
      count === all.length ? "plain" : count + drained > all.length / 2 ? "warn" : "bad",
    );
  };
  const active = exporters.filter((exporter) => exporter.state === "live" && !isUncounted(exporter));
  const records = active.reduce((sum, exporter) => sum + exporter.records_per_second, 0);
  const warned = exporters.filter((exporter) => exporter.warnings.length > 0).length;
  const enforcers = nodes.filter((node) => node.role === "enforcer");
  const [failing, down] = [
    enforcers.filter((node) => node.detail?.trouble),
    enforcers.filter((node) => !node.up),
  ];
  const simulated = enforcers.filter((node) => node.detail?.edge === "simulated").length;
  const troubles = [
    (failing.length > 0 || down.length === 0) && `${failing.length} cannot install`,
    down.length > 0 && `${down.length} down, with filters unknown`,
    simulated > 0 && `${simulated} simulated`,
  ];
  const addresses = new Set(exporters.map((exporter) => exporter.address)).size;
  const isSomeUnheard = unheard.length > 0;
  return [
    ready("controller", "Controllers", leader ? `${leader} leads` : "no leader"),
    ready("aggregator", "Aggregators", plan === null ? "catching up" : `configuration ${plan}`),
    ready("collector", "Collectors", `${bounded(si(records), isSomeUnheard)} records a second`),
    ready("enforcer", "Enforcers", troubles.filter(Boolean).join(", ")),
    figure(
      "Exporters live",
      `${active.length} / ${isSomeUnheard ? "?" : exporters.length}`,
      [
        `${warned} with warnings`,
        addresses < exporters.length && `, from ${addresses} address${addresses === 1 ? "" : "es"}`,
      ],
      active.length === exporters.length && !isSomeUnheard ? "plain" : "warn",
    ),
  ];
}

/** @param {Member} node @returns {[Tone, string]} */
function condition({ up, ready, since, detail, drained_until }) {
  if (drained_until && !ready) return ["warn", up ? "drained, not serving" : "drained, down"];
  if (!up) return ["bad", since === null ? "not heard" : "down"];
  if (detail?.trouble || detail?.archive?.failure) return ["bad", "failing"];
  return ready ? ["good", "ready"] : ["warn", "catching up"];
}

/** @param {Health} health */
function shardsPanel({ nodes }) {
  const numbers = [...new Set(nodes.map((node) => node.shard))]
    .filter((shard) => shard !== null)
    .sort((a, b) => a - b);
  const shards = numbers.map((number) => ({
    number,
    replicas: nodes.filter((node) => node.shard === number),
  }));
  /** @param {{ replicas: Member[] }} shard */
  const verdict = ({ replicas }) => {
    const ready = replicas.filter((node) => node.ready).length;
    if (ready === replicas.length) return state("good", "whole");
    return ready > replicas.length / 2 ? state("warn", "no spare") : state("bad", "no majority");
  };
  /** @param {Member[]} replicas @param {"saved_minutes" | "unsaved_minutes"} field */
  const most = (replicas, field) => {
    const counts = replicas.flatMap((node) => node.detail?.archive?.[field] ?? []);
    return counts.length > 0 ? whole(Math.max(...counts)) : UNKNOWN;
  };
  const content = table(shards, [
    ["Shard", (shard) => shard.number],
    ["State", verdict],
    [
      "Replicas",
      ({ replicas }) =>
        replicas.map((node) =>
          h(`i.lamp.${condition(node)[0]}`, { title: `${node.name}: ${condition(node)[1]}` }),
        ),
      "fill",
    ],
    ["Minutes saved", (shard) => most(shard.replicas, "saved_minutes"), "num"],
    ["Waiting", (shard) => most(shard.replicas, "unsaved_minutes"), "num"],
  ]);
  return panel("Shards", null, content);
}

/** @param {Member} node @param {Health} health */
function remarks({ name, role, up, plan, detail, drained_until }, health) {
  const exporters =
    role === "collector" && up
      ? health.exporters.filter((exporter) => exporter.collector === name).length
      : undefined;
  const all = [
    name === health.leader && "leader",
    drained_until && "drained",
    detail?.trouble ?? detail?.archive?.failure,
    detail?.edge && `${detail.edge} edge`,
    detail?.filters !== undefined && `filters: ${whole(detail.filters)}`,
    exporters !== undefined && `exporters: ${exporters}`,
    detail?.silent_collectors && `collectors not heard: ${detail.silent_collectors}`,
    plan !== null && plan !== health.plan && `on configuration ${plan}`,
  ];
  const words = all.filter(Boolean).join(" · ");
  return h("span.muted", { title: words }, words);
}

/** @param {Health} health @param {string} text */
function nodesPanel(health, text) {
  const rank = (/** @type {Member} */ node) => ["bad", "warn", "good"].indexOf(condition(node)[0]);
  const nodes = health.nodes
    .filter((node) => `${node.name} ${node.role}`.toLowerCase().includes(text))
    .sort((a, b) => rank(a) - rank(b));
  const content = table(
    nodes,
    [
      ["Node", (node) => node.name],
      ["State", (node) => state(...condition(node))],
      ["For", (node) => (node.since === null ? UNKNOWN : duration(live.now() - node.since)), "num"],
      ["Clock", (node) => offset(node.clock_error_ms), "num"],
      ["", (node) => remarks(node, health), "fill"],
    ],
    (node) => node.name,
  );
  return mainPanel("Nodes", `as ${health.controller} sees them`, nodes.length > 0 ? content : empty("None."));
}

/** @param {number | null} ms */
function offset(ms) {
  return ms === null ? UNKNOWN : `${ms > 0 ? "+" : ""}${delay(ms)}`;
}

/** @param {Exporter} exporter */
const title = ({ name, address }) => (name ? `${name} (${address})` : address);

/** @param {Health} health @param {string} text */
function exportersPanel({ exporters, unheard }, text) {
  const rank = (/** @type {Exporter} */ one) =>
    2 * Object.keys(EXPORTER_TONES).indexOf(one.state) + Number(one.warnings.length === 0);
  const matching = exporters
    .filter((one) => `${title(one)} ${one.collector} ${one.formats}`.toLowerCase().includes(text))
    .sort((a, b) => rank(a) - rank(b) || byName(title(a), title(b)));
  /** @param {Exporter} one */
  const word = (one) =>
    EXPORTER_TONES[one.state] === "bad"
      ? `${one.state} ${duration(one.last_heard_ms_ago)}`
      : one.state.replace("_", " ");
  const content = table(matching.slice(0, MOST_EXPORTERS), [
    ["Router", (one) => [title(one), one.warnings.map((warning) => h(".warn", null, warning))], "wrap"],
    [
      "State",
      (one) => (isUncounted(one) ? state("bad", "not counted") : state(EXPORTER_TONES[one.state], word(one))),
    ],
    ["Collector", (one) => h("span.muted", null, one.collector, one.only_collector && " only")],
    ["Format", (one) => one.formats.join(", ")],
    ["Sampling", (one) => one.sampling_rates.map((rate) => `1:${rate}`).join(", ") || "unknown", "num"],
    ["Records/s", (one) => whole(one.records_per_second), "num"],
    ["Lag", (one) => (one.state === "live" ? delay(one.export_lag_ms) : UNKNOWN), "num"],
    ["Slack", (one) => (one.state === "live" ? delay(one.slack_ms) : UNKNOWN), "num"],
    ["Clock", (one) => offset(one.clock_error_ms), "num"],
    [
      "Lost",
      (one) => (one.loss_known ? h(one.lost ? "span.warn" : "span", null, whole(one.lost)) : "unknown"),
      "num",
    ],
  ]);
  return mainPanel(
    "Exporters",
    matching.length > MOST_EXPORTERS ? `the first ${MOST_EXPORTERS} of ${whole(matching.length)}` : null,
    unheard.length > 0 &&
      h(
        ".notice.warn",
        null,
        `Not listed: the routers of ${unheard.join(", ")}, from which there is no word.`,
      ),
    matching.length > 0
      ? content
      : empty(
          text || unheard.length > 0
            ? "None."
            : [
                "No router has exported yet. ",
                h("code", null, "floodwall nodes DIR"),
                " lists the collectors' addresses.",
              ],
        ),
  );
}
