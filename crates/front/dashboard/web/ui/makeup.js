// Where a flood comes from, and what its packets look like.

import { h } from "../dom.js";
import { bounded, rate, time } from "../format.js";
import { bar, empty, mainPanel, table } from "./parts.js";

/** @type {[Facet, string][]} */
const KINDS = [
  ["customers", "Customer"],
  ["kinds", "Kind of traffic"],
  ["destinations", "Destination"],
];
/** @type {[Facet, string][]} */
const SOURCES = [
  ["exporters", "Router"],
  ["interfaces", "Interface"],
  ["source_asns", "Source AS"],
  ["source_countries", "Source country"],
  ["source_networks", "Source network"],
];
/** @type {[Facet, string][]} */
const PACKETS = [
  ["source_ports", "Source port"],
  ["destination_ports", "Destination port"],
  ["lengths", "Packet length"],
  ["tcp_flags", "TCP flags"],
];

/** @param {Makeup} makeup @param {[Facet, string][]} facets */
function tables(makeup, facets) {
  return facets.flatMap(([facet, heading]) => {
    const [others, unknown] = [makeup.described?.others[facet], makeup.described?.unknown[facet]];
    /** @type {{ name: Child, share?: number, volume?: Volume }[]} */
    const lines = (makeup[facet] ?? []).map((part) => ({
      name: part.label ? [part.label, " ", h("span.muted", null, part.key)] : part.key,
      share: part.share,
      volume: part,
    }));
    if (others)
      lines.push({ name: h("span.muted", null, lines.length ? "others" : "various"), share: others });
    if (lines.length === 0) return [];
    if (unknown) lines.push({ name: h("span.muted", null, "unknown"), share: unknown });
    return table(lines, [
      [heading, (line) => line.name, "wrap"],
      [
        "Packets",
        ({ volume }) => volume && bounded(rate(volume, "packets"), !makeup.described?.rates_complete),
        "num",
      ],
      [
        "Share",
        ({ share }) => share !== undefined && (share < 0.01 ? "<1%" : `${Math.round(100 * share)}%`),
        "num",
      ],
      ["", ({ share }) => share !== undefined && bar(share), "meter"],
    ]);
  });
}

/** @param {Makeup} makeup */
export const kindTables = (makeup) => tables(makeup, KINDS);
/** @param {Makeup} makeup */
export const sourceTables = (makeup) => tables(makeup, SOURCES);
/** @param {Makeup} makeup */
export const packetTables = (makeup) => tables(makeup, PACKETS);

/** @param {Makeup} makeup */
export function sourcesPanel(makeup, title = "Where it comes from") {
  const [content, { described }] = [sourceTables(makeup), makeup];
  return mainPanel(
    title,
    described && `at ${time(described.at)}, ±${Math.ceil(100 * described.margin)} points`,
    described?.complete === false && h(".notice.warn", null, "Some routers' traffic may be missing."),
    content.length > 0 ? content : empty("Not known."),
  );
}
