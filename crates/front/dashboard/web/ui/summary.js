// What many attacks come to, as the pages of an incident and of a period show it.

import { describe, send } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, bounded, day, delay, rate, si, target, time, whole } from "../format.js";
import { link } from "../route.js";
import { bar, cutShort, empty, figure, mainPanel, state, table } from "./parts.js";
import { customerLink, lasted } from "./rules.js";

/** @import { Column } from "./parts.js" */

const FATES = /** @type {const} */ ({
  blocked: ["good", "blocked"],
  simulated: ["warn", "blocked (simulated)"],
  unconfirmed: ["warn", "not at every edge"],
  under_wider_rule: ["warn", "under a wider rule"],
  not_blocked: ["bad", "not blocked"],
  outbound: ["bad", "outbound"],
});

/** @param {number} at */
export const dated = (at) => `${day(at)} ${time(at)}`;
/** @param {Volume} second */
const bits = (second) => rate(second, "bytes");
/** @param {Volume} volume */
const bytes = (volume) => si(volume.bytes, "B");

/** @param {Figure} figure @param {(volume: Volume) => string} show */
export function ends({ at_least, at_most }, show) {
  if (!at_most) return at_least.packets ? bounded(show(at_least), true) : UNKNOWN;
  return [...new Set([show(at_least), show(at_most)])].join(" to ");
}

/** @param {number | null} least @param {number | null} most */
function toBlock(least, most) {
  if (least === null) return UNKNOWN;
  return most === null ? bounded(delay(least), true) : `${delay(least)} to ${delay(most)}`;
}

/**
 * Returns what draws a button that saves a report.
 * @param {string} path @param {() => [Query, string]} describeFile gives its query and its file's name
 */
export function reportButton(path, describeFile) {
  let failure = "";
  async function onclick() {
    const [query, download] = describeFile();
    try {
      const href = URL.createObjectURL(await (await send(path, query, {})).blob());
      h("a", { href, download }).click();
      URL.revokeObjectURL(href);
      failure = "";
    } catch (error) {
      failure = `No report: ${describe(error)}.`;
    }
  }
  return () => [failure && h("span.bad", null, failure), h("button", { type: "button", onclick }, "Report")];
}

/** @param {string[]} [unheard] */
export function unheardNotices(unheard) {
  return unheard?.map((name) =>
    h(".notice.warn", null, `${name} did not answer or is catching up, so there may be more.`),
  );
}

/** @param {Sum} sum */
export function sumFigures({ attacks, going_on, not_blocked, outbound, peak, volume, dropped }) {
  const packets = (/** @type {Volume} */ all) => `${si(all.packets)} packets`;
  return [
    figure("Attacks", whole(attacks), going_on > 0 && `${whole(going_on)} not ended yet`),
    figure("Not blocked", whole(not_blocked), "alerts only", not_blocked ? "bad" : "plain"),
    outbound > 0 && figure("Floods sent", whole(outbound), "in no other figure", "bad"),
    figure(
      "Peak on one target",
      ends(peak, bits),
      ends(peak, (second) => rate(second, "packets")),
    ),
    figure("Volume", ends(volume, bytes), ends(volume, packets)),
    figure("Dropped at the edge", ends(dropped, bytes), ends(dropped, packets)),
  ];
}

/** @type {Column<Sum>[]} */
export const SUM_COLUMNS = [
  ["Attacks", (sum) => whole(sum.attacks), "num"],
  ["Not blocked", (sum) => whole(sum.not_blocked), "num"],
  ["Peak on one target", (sum) => ends(sum.peak, bits), "num"],
  ["Volume", (sum) => ends(sum.volume, bytes), "num"],
];

/** @param {Brief[]} attacks */
export function attacksTable(attacks) {
  return table(
    attacks,
    [
      ["Began", (attack) => dated(attack.began_at)],
      [
        "Target",
        (attack) =>
          h("a", { href: link("attack", { id: attack.id }), title: attack.customer }, target(attack.target)),
      ],
      ["Vectors", (attack) => attack.vectors.join(", "), "wrap"],
      ["Peak", (attack) => ends(attack.peak, bits), "num"],
      ["Lasted", (attack) => lasted(attack.totals), "num"],
      ["Outcome", ({ outcome }) => state(FATES[outcome][0], FATES[outcome][1])],
    ],
    (attack) => attack.id,
  );
}

/** @param {Digest} digest */
export function digestPanel({ attacks, sizes, vectors, time_to_block }) {
  /** @param {string} heading @param {{ key: string, attacks: number, may_be_larger?: number }[]} counts */
  const counted = (heading, counts) =>
    table(
      counts.filter((count) => count.attacks > 0),
      [
        [
          heading,
          ({ key, may_be_larger }) => [
            key,
            !!may_be_larger && h("span.muted", null, ` (${whole(may_be_larger)} may be larger)`),
          ],
          "fill",
        ],
        ["Attacks", (count) => whole(count.attacks), "num"],
        ["", (count) => bar(count.attacks / attacks), "meter"],
      ],
    );
  const times = table(time_to_block, [
    ["Time to block", (rank) => rank.key, "fill"],
    ["From onset", (rank) => toBlock(rank.ms, rank.ms_at_most), "num"],
  ]);
  const content = [counted("Peak", sizes), counted("Vector", vectors), time_to_block.length > 0 && times];
  return mainPanel("Sizes, vectors and times", null, attacks > 0 ? content : empty("None."));
}

/** @param {Child} tabs @param {import("../api.js").Answer<Incidents>} answer */
export function incidentsPanel(tabs, answer) {
  const [found, unheard] = [answer.value, unheardNotices(answer.value?.unheard)];
  if (!found?.incidents.length) return mainPanel(tabs, null, unheard, empty(found ? "None." : answer.error));
  const content = table(
    found.incidents.map((incident) => ({ ...incident, ...incident.summary })),
    [
      ["Incident", ({ id }) => h("a", { href: link("incident", { id }) }, id)],
      ["State", incidentState],
      ["Began", (incident) => dated(incident.began_at)],
      ["Customer", (incident) => customerLink(incident.customer), "name"],
      ["First target", (incident) => target(incident.first_target), "fill"],
      ["Floods sent", (incident) => whole(incident.outbound), "num"],
      ...SUM_COLUMNS,
    ],
    (incident) => incident.id,
  );
  const more = cutShort(found.incidents.length, found.matching, "Choose a time to find any other.");
  return mainPanel(tabs, `${whole(found.matching)} in all`, unheard, content, more);
}

/** @param {Incident} incident */
export function incidentState({ open, ended_at }) {
  return open ? state("warn", ended_at === null ? "open" : "open, and quiet") : state("plain", "closed");
}
