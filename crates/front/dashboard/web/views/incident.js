// One incident: a customer's attacks that overlap or follow closely, and what they come to.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { duration } from "../format.js";
import { live } from "../live.js";
import { link } from "../route.js";
import { sourcesPanel } from "../ui/makeup.js";
import { cutShort, empty, figure, mainPanel, slot } from "../ui/parts.js";
import { customerLink } from "../ui/rules.js";
import {
  attacksTable,
  dated,
  digestPanel,
  incidentState,
  reportButton,
  sumFigures,
  unheardNotices,
} from "../ui/summary.js";

const [OPEN_LIFE_MS, CLOSED_LIFE_MS] = [2000, 60_000];

/** @param {Record<string, string | undefined>} query @returns {View} */
export function incidentView({ id = "?" }) {
  const [heading, figures, left, right] = [
    slot(".heading"),
    slot(".figures"),
    slot(".stack"),
    slot(".stack"),
  ];
  const [path, body] = [
    `incidents/${encodeURIComponent(id)}`,
    h(".split", null, left.element, right.element),
  ];
  /** @type {Answer<[WholeIncident, AttackRecord]>} */
  const answer = new Answer(async () => {
    const incident = await call("GET", path);
    return [incident, await call("GET", `attacks/${incident.largest}`, { points: 1 })];
  }, OPEN_LIFE_MS);
  const report = reportButton(`${path}/report`, () => [{}, `incident-${id}.html`]);

  function draw() {
    const [incident, largest] = answer.value ?? [];
    figures.element.hidden = body.hidden = !incident;
    if (!incident || !largest) return heading.draw(empty(answer.error));
    const { customer, began_at, ended_at, summary, attacks } = incident;
    answer.lifeMs = incident.open ? OPEN_LIFE_MS : CLOSED_LIFE_MS;
    const all = h("a", { href: link("attacks", { show: "incidents" }) }, "Incidents");
    heading.draw(
      h("nav.trail", null, all, h("h1", null, id), incidentState(incident), customerLink(customer)),
      report(),
    );
    figures.draw(
      sumFigures(summary),
      figure(
        ended_at === null ? "Age" : "Until its last end",
        duration((ended_at ?? live.now()) - began_at),
        `from ${dated(began_at)}`,
      ),
    );
    left.draw(
      mainPanel(
        "Attacks",
        null,
        unheardNotices(incident.unheard),
        attacksTable(attacks),
        cutShort(attacks.length, summary.attacks),
      ),
    );
    right.draw(sourcesPanel(largest, "Where the largest comes from"), digestPanel(summary));
  }

  const element = h(".page", null, heading.element, figures.element, body);
  return { title: `Incident ${id}`, element, topics: [], query: {}, draw };
}
