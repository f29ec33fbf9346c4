// What the traffic to any address, network or customer is made of.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { UNKNOWN, duration, rate, whole } from "../format.js";
import { link } from "../route.js";
import { Scope } from "../scope.js";
import { kindTables, packetTables, sourceTables } from "../ui/makeup.js";
import { choice, empty, figure, mainPanel, slot } from "../ui/parts.js";

/** @param {Record<string, string | undefined>} query @returns {View} */
export function describeView(query) {
  const [scope, over] = [new Scope(query), query.over === "10m" ? "10m" : "now"];
  /** @type {Answer<Makeup & { seconds: number, complete: boolean }>} */
  const answer = new Answer(
    () => call("GET", "describe", { target: scope.within, customer: scope.customer, link: scope.link, over }),
    over === "now" ? 3000 : 15_000,
  );
  const [heading, figures, notice] = [slot(".heading"), slot(".figures"), slot(".notice.warn")];
  const tables = slot(".thirds");

  function draw() {
    const portrait = answer.value;
    const described = portrait?.described;
    heading.draw(
      h(
        "nav.trail",
        { "aria-label": "Scope" },
        h("a", { href: link("", scope.query), title: scope.name }, scope.name),
        h("h1", null, "What it is made of"),
      ),
      choice("over", over, [
        ["now", "Now"],
        ["10m", "Last ten minutes"],
      ]),
    );
    const span = portrait && `a mean second of the last ${duration(1000 * portrait.seconds)}`;
    /** @param {Unit} unit */
    const about = (unit) => (described ? `≈ ${rate(described.traffic, unit)}` : UNKNOWN);
    figures.draw(
      figure("Packets", about("packets"), span),
      figure("Bits", about("bytes"), span),
      figure(
        "Margin of each share",
        described ? `±${Math.ceil(100 * described.margin)} points` : UNKNOWN,
        described && `from ${whole(described.samples)} samples`,
      ),
    );
    const lack = portrait?.seconds
      ? "Some routers' traffic may be missing."
      : "Its addresses have just changed hands, so nothing is known for a minute.";
    notice.draw(answer.error || (portrait?.complete === false && lack));
    /** @param {string} title @param {(makeup: Makeup) => HTMLElement[]} tablesOf */
    const column = (title, tablesOf) =>
      h(
        ".stack",
        null,
        mainPanel(
          title,
          null,
          !!portrait?.seconds &&
            (described ? tablesOf(portrait) : empty("No sample of it was kept, so it is light or idle.")),
        ),
      );
    tables.draw(
      column("What it is, and where it goes", kindTables),
      column("Where it comes from", sourceTables),
      column("Its packets", packetTables),
    );
  }

  return {
    title: scope.name,
    element: h(".page.describe", null, heading.element, figures.element, notice.element, tables.element),
    topics: [],
    query: {},
    draw,
  };
}
