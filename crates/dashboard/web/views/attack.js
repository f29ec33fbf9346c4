// One rule or alert: its traffic against the limit, what proved it, what was done and when, and each edge.

import { Answer } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, day, delay, duration, instant, limit, rate, si, target, time } from "../format.js";
import { minuteOf, minutes } from "../history.js";
import { KEPT_SECONDS, live } from "../live.js";
import { link } from "../route.js";
import { Scope } from "../scope.js";
import { COLORS, PROTOCOLS, Palette, span } from "../series.js";
import { liveSpan } from "../source.js";
import { askToBlock, askToWithdraw } from "../ui/actions.js";
import { chartPair } from "../ui/chart.js";
import { bar, empty, facts, figure, mainPanel, panel, slot, state, swatch, table } from "../ui/parts.js";
import { customerLink, load, matched, offered, outlook, ruleState } from "../ui/rules.js";

/** @import { Layer, Span } from "../series.js" */
/** @import { Tone } from "../ui/parts.js" */

/** @type {Record<string, Tone>} */
const EDGE_TONES = { unreachable: "bad", pending: "warn", installed: "good", removed: "plain" };
const ORIGINS = {
  automatic: "automatic",
  cover: "automatic, for several floods, as the budget was short",
  operator: "by hand",
  alert: "alert",
};
/** How much is charted before and after an attack that is long over, and the most in all. */
const MARGIN_SECONDS = 900;
const LONGEST_SECONDS = 86_400;
const MOST_SHARES = 4;

/** @param {Record<string, string | undefined>} query @returns {View} */
export function attackView({ id = "?" }) {
  const [heading, figures, story, evidence, edges] = [
    slot(".heading"),
    slot(".figures"),
    slot(".stack"),
    slot(".stack"),
    slot(".stack"),
  ];
  const [charts, body] = [chartPair(), h(".thirds", null, story.element, evidence.element, edges.element)];
  /** @type {{ scope: Scope, history: Answer<Span> } | undefined} */
  let subject;

  /** Which traffic to ask for is known only once the rule has come. @param {Story} rule */
  function follow(rule) {
    const scope = new Scope({ within: rule.target });
    Object.assign(view, { title: `Attack on ${scope.name}` });
    if (!isLongOver(rule)) {
      Object.assign(view, { topics: ["rule", "protocols"], query: { id, within: rule.target } });
      live.watch(view.topics, view.query);
      live.latest.rule = rule;
    }
    return { scope, history: new Answer(() => around(live.latest.rule ?? rule, scope), 30_000) };
  }

  function draw() {
    const { rule } = live.latest;
    figures.element.hidden = charts.element.hidden = body.hidden = !rule;
    if (!rule)
      return heading.draw(
        empty(
          rule === null
            ? `There is no rule ${id}, or it ended too long ago.`
            : (live.errors.get("rule") ?? ""),
        ),
      );
    const { scope, history } = (subject ??= follow(rule));
    heading.draw(title(rule));
    figures.draw(headline(rule));
    if (isLongOver(rule) || !view.topics.includes("protocols")) {
      const saved =
        (scope.owner && history.value) ||
        span(new Map(), minuteOf(rule.detected_at / 1000), minuteOf(rule.detected_at / 1000) + 60, 60);
      const layers = new Palette(PROTOCOLS).layers(saved);
      const remark =
        history.error ||
        `Each saved minute's mean for all of ${scope.owner?.prefix ?? "the prefix"}. The line marks the detection.`;
      charts.draw({ span: saved, layers, pinned: minuteOf(rule.detected_at / 1000) }, legend(layers), remark);
    } else {
      const picture = { ...recent(rule), limit: rule.live?.limit ?? rule.crossed, overlaid: true };
      charts.draw(picture, legend(picture.layers));
    }
    story.draw(timelinePanel(rule), rulePanel(rule));
    evidence.draw(evidencePanel(rule));
    edges.draw(edgesPanel(rule));
  }

  /** @type {View} */
  const view = {
    title: "Attack",
    element: h(".page", null, heading.element, figures.element, charts.element, body),
    topics: ["rule"],
    query: { id },
    draw,
    close: charts.close,
  };
  return view;
}

/** Whether the seconds still kept would show little of it. @param {Rule} rule */
function isLongOver({ ended_at }) {
  return ended_at !== null && live.now() - ended_at > (KEPT_SECONDS / 2) * 1000;
}

/** @param {Rule} rule @param {Scope} scope */
function around({ detected_at, ended_at }, { owner }) {
  const from = minuteOf(detected_at / 1000 - MARGIN_SECONDS);
  const to = minuteOf(
    Math.min((ended_at ?? detected_at) / 1000 + MARGIN_SECONDS, live.now() / 1000, from + LONGEST_SECONDS),
  );
  return minutes({ customer: owner?.customer, prefix: owner?.prefix }, from, to);
}

/** @param {Story} rule */
function recent(rule) {
  const [span, drops] = [liveSpan("protocols"), new Map(rule.drops)];
  const layers = [
    {
      label: "seen by the routers",
      color: COLORS[0],
      volumes: span.points.map((point) => point?.count ?? undefined),
    },
    {
      label: "dropped at the edge",
      color: "var(--series-dropped)",
      volumes: span.points.map((_, index) => drops.get(span.from + index)),
    },
  ];
  return { span, layers };
}

/** @param {Layer[]} layers */
function legend(layers) {
  return layers.map(({ label, color }) => h("span", null, swatch(color), label));
}

/** @param {Story} rule */
function title(rule) {
  const name = target(rule.target);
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
    h("a.button", { href: link("", { within: name }) }, "Its traffic"),
    live.operator && rule.live && h("button", { type: "button", onclick: act }, label),
  ];
}

/** @param {Story} rule */
function headline(rule) {
  const { live: now, detected_at, installed_at } = rule;
  const bound = now?.limit ?? rule.crossed;
  return [
    now
      ? figure("Traffic now", [rate(offered(rule), "packets")], rate(offered(rule), "bytes"))
      : figure("Traffic at detection", rate(rule.measured, "packets"), rate(rule.measured, "bytes")),
    figure(
      "Against the limit",
      load(now ? offered(rule) : rule.measured, bound),
      bound && `of ${limit(bound)}`,
    ),
    now &&
      figure(
        "Dropped at the edge",
        rate(now.dropping, "packets"),
        `${si(now.dropped.packets)} packets so far`,
      ),
    figure(
      "Detected to installed",
      installed_at ? delay(installed_at - detected_at) : UNKNOWN,
      installed_at ? "at the slowest edge" : "not at every edge",
    ),
    figure(
      now ? "Age" : "Lasted",
      duration((rule.ended_at ?? live.now()) - detected_at),
      `since ${day(detected_at)} ${time(detected_at)}`,
    ),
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
    [...onset, ...timeline],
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
  const content = facts([
    ["Matches", matched(rule)],
    ["Spares", rule.except.map(target).join(", ")],
    ["Origin", ORIGINS[rule.origin]],
    ["Reason", rule.reason],
    ["Crossed", rule.crossed && `the ${rule.level} limit of ${limit(rule.crossed)}`],
    ["With", rule.measured && `${rate(rule.measured, "packets")} · ${rate(rule.measured, "bytes")}`],
  ]);
  return panel(rule.origin === "alert" ? "Alert" : "Rule", h("code", null, rule.id), content);
}

/** @param {Story} rule */
function evidencePanel(rule) {
  /** @type {[string, Share[]][]} */
  const kinds = [
    ["Kind of traffic", rule.classes],
    ["Source port", rule.source_ports],
    ["Destination port", rule.destination_ports],
    ["Source network", rule.source_networks],
    ["Router", rule.exporters],
  ];
  const sum = (/** @type {Share[]} */ shares) => shares.reduce((sum, share) => sum + share.packets, 0);
  // The lists after the first are of another second, and hold only its heaviest.
  const sighted = Math.max(1, ...kinds.slice(1).map(([, shares]) => sum(shares)));
  const tables = kinds
    .filter(([, shares]) => shares.length > 0)
    .map(([heading, shares]) =>
      table(shares.slice(0, MOST_SHARES), [
        [heading, (share) => share.key, "fill"],
        ["Packets", (share) => rate(share, "packets"), "num"],
        ["Bits", (share) => rate(share, "bytes"), "num"],
        ["", (share) => bar(share.packets / (shares === rule.classes ? sum(shares) : sighted)), "meter"],
      ]),
    );
  return mainPanel(
    "Evidence",
    tables.length > 0 && "the heaviest in one second",
    tables.length > 0 ? tables : empty("No flood was measured for this rule."),
  );
}

/** @param {Story} rule */
function edgesPanel({ edges, detected_at, origin }) {
  const rank = (/** @type {Edge} */ edge) => Object.keys(EDGE_TONES).indexOf(edge.state);
  const content = table(
    edges.toSorted((a, b) => rank(a) - rank(b) || a.name.localeCompare(b.name, "en", { numeric: true })),
    [
      ["Edge", (edge) => [edge.name, edge.trouble && h(".bad", null, edge.trouble)], "wrap"],
      ["State", (edge) => state(EDGE_TONES[edge.state], edge.state)],
      ["After", (edge) => (edge.installed_at ? delay(edge.installed_at - detected_at) : UNKNOWN), "num"],
      ["Dropped", (edge) => si(edge.dropped?.packets), "num"],
      ["Peak", (edge) => rate(edge.peak, "packets"), "num"],
    ],
  );
  const installed = edges.filter((edge) => edge.state === "installed").length;
  const none = origin === "alert" ? "An alert installs nothing." : "The rule has ended.";
  return mainPanel(
    "Edges",
    edges.length > 0 && `${installed} of ${edges.length} have it`,
    edges.length > 0 ? content : empty(none),
  );
}
