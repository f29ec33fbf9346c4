// The attacks that began in a period, summed up for one customer or for all.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { day, whole } from "../format.js";
import { live } from "../live.js";
import { changed, current, epochOf, link } from "../route.js";
import { empty, figure, mainPanel, slot, table, timeBox } from "../ui/parts.js";
import {
  SUM_COLUMNS,
  attacksTable,
  dated,
  digestPanel,
  reportButton,
  sumFigures,
  unheardNotices,
} from "../ui/summary.js";

const LIFE_MS = 30_000;

/** @param {number} epoch */
const date = (epoch) => new Date(1000 * epoch).toISOString().slice(0, 10);
/** @param {Record<string, string | undefined>} query */
const periodOf = ({ customer, from, to }) => ({ customer, from: epochOf(from), to: epochOf(to) });

/** @param {Record<string, string | undefined>} query @returns {View} */
export function reportView(query) {
  const [period, { customer }] = [periodOf(query), query];
  const [actions, figures, left, right] = [
    slot(".actions"),
    slot(".figures"),
    slot(".stack"),
    slot(".stack"),
  ];
  /** @type {Answer<PeriodSummary>} */
  const answer = new Answer(() => call("GET", "summary", period), LIFE_MS);
  const report = reportButton("summary/report", () => {
    const asked = periodOf(current().query);
    const parts = [
      "attacks",
      asked.customer,
      asked.from && date(asked.from),
      date((asked.to ?? live.now() / 1000) - 1),
    ];
    return [asked, `${parts.filter(Boolean).join("-")}.html`];
  });

  function draw() {
    const found = answer.value;
    actions.draw(report());
    figures.element.hidden = right.element.hidden = !found;
    if (!found) return left.draw(empty(answer.error));
    const { summary, recorded_from, has_gaps, largest, customers, days } = found;
    const warn = (/** @type {string} */ text) => h(".notice.warn", null, text);
    figures.draw(
      figure(
        "Incidents",
        whole(summary.incidents),
        `${day(1000 * found.from)} to ${day(1000 * (found.to - 1))}`,
      ),
      sumFigures(summary),
    );
    /** @param {{ customer: string }} sum */
    const own = ({ customer }) =>
      customer ? h("a", { href: changed({ customer }) }, customer) : "no customer";
    left.draw(
      mainPanel(
        "Largest attacks",
        null,
        unheardNotices(found.unheard),
        recorded_from !== null &&
          warn(`Records begin at ${dated(1000 * recorded_from)}, so earlier attacks may be missing.`),
        has_gaps && warn("Nothing was recorded for a part of the period, so attacks may be missing."),
        largest.length > 0 ? attacksTable(largest) : empty("None."),
      ),
      customers.length > 0 &&
        mainPanel("Most attacked", null, table(customers, [["Customer", own, "fill"], ...SUM_COLUMNS])),
    );
    right.draw(
      digestPanel(summary),
      days.length > 0 &&
        mainPanel("By day", "in UTC", table(days, [["Day", (sum) => date(sum.epoch)], ...SUM_COLUMNS])),
    );
  }

  const trail = h(
    "nav.trail",
    null,
    h("a", { href: link("attacks") }, "Attacks"),
    customer && h("a", { href: changed({ customer: null }) }, "Summary"),
    h("h1", null, customer ?? "Summary"),
  );
  const heading = h(
    ".heading",
    null,
    trail,
    timeBox("from", "From", period.from),
    timeBox("to", "To", period.to),
    actions.element,
  );
  const element = h(".page", null, heading, figures.element, h(".split", null, left.element, right.element));
  return { title: "Summary of attacks", element, topics: [], query: {}, draw };
}
