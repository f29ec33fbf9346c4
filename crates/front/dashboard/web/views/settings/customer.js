// Adding, changing and removing one customer.

import { Refusal, call } from "../../api.js";
import { h } from "../../dom.js";
import { rowAround } from "../../prefixes.js";
import { link } from "../../route.js";
import { confirm } from "../../ui/actions.js";
import { empty, panel, table } from "../../ui/parts.js";
import { Job, button, callPatiently, entered, when } from "./shared.js";

/**
 * @import { Tab } from "./shared.js"
 * @typedef {Record<string, string>} Cells
 * @typedef {{ based_on: number, rows: Cells[] }} Customer
 */

const USUAL = [
  "prefix",
  "alert_only",
  "host_pps",
  "host_bps",
  "subnet_pps",
  "subnet_bps",
  "prefix_pps",
  "prefix_bps",
];
const TOTALS = ["customer_pps", "customer_bps"];
/** The form offers these too, and the table shows them once they are set. */
const OPTIONAL = [
  ...TOTALS,
  "outbound_pps",
  "outbound_bps",
  "hold",
  "unusual",
  "unusual_floor_bps",
  "warn_at",
];

/** @type {Tab} */
export const customerTab = ({ name }) => {
  const path = `customers/${encodeURIComponent(name ?? "")}`;
  /** @type {Job<Customer>} */
  const customer = new Job();
  let outcome = "";

  async function load() {
    // Read first, so that a customer whom somebody adds meanwhile is not overwritten.
    const { version } = await call("GET", "plans");
    return callPatiently("GET", path).catch((error) => {
      if (error instanceof Refusal && error.status === 404) return { based_on: version, rows: [] };
      throw error;
    });
  }

  /** @param {Customer} edited */
  const write = (edited) =>
    edited.rows.length > 0
      ? callPatiently("PUT", path, {}, edited)
      : callPatiently("DELETE", path, { based_on: edited.based_on });

  /** A change to the rest of the plan is no reason to refuse an edit. @param {Customer} before @param {Cells[]} rows */
  async function save(before, rows) {
    outcome = "";
    const saving = write({ based_on: before.based_on, rows }).catch(async (error) => {
      if (!(error instanceof Refusal && error.status === 409)) throw error;
      const { based_on, rows: theirs } = await load();
      if (JSON.stringify(theirs) === JSON.stringify(before.rows)) return write({ based_on, rows });
      throw new Refusal(409, "Somebody has changed this customer meanwhile. Cancel, and edit its new rows.");
    });
    // After a refusal too, so that the next try starts from the plan in force.
    const { changed, version } = await saving.finally(() => customer.run(load));
    outcome = changed
      ? `Saved as plan ${version}, which takes effect in a few seconds.`
      : "No setting changed.";
  }

  /** @param {Customer} now @param {Cells} [row] */
  function askToEdit(now, row) {
    const fields = headings(now.rows, OPTIONAL).map((heading) =>
      h(
        "label",
        null,
        heading,
        h("input", { name: heading, value: row?.[heading], required: heading === "prefix" }),
      ),
    );
    const form = h(".fields", null, fields);
    if (!row) followRowAround(form, now.rows);
    const content = [
      h(
        "p",
        null,
        "An empty limit takes the default. Write rates like 500k or 2.5G, a hold like 5m, unusual like 5x and warn_at like 70%.",
      ),
      h("p", null, "A row whose prefix is * gives the defaults for all of this customer's rows."),
      form,
    ];
    confirm(row ? `Change ${row.prefix}` : `Add a row for ${name}`, "Save", content, (form) => {
      const cells = /** @type {Cells} */ (Object.fromEntries(form));
      return save(now, [...now.rows.filter((other) => other !== row), cells]);
    });
  }

  /** @param {Customer} now @param {Cells} row */
  function askToRemove(now, row) {
    const effect = h(
      "p",
      null,
      row.prefix === "*"
        ? "The customer's empty cells then take the cluster's defaults."
        : "Its addresses fall to the next wider row, or are no longer counted or protected.",
    );
    confirm(`Remove ${row.prefix}?`, "Remove", effect, () => save(now, without(now.rows, row)));
  }

  /** @param {Customer} now @param {boolean} isAdmin */
  const rows = (now, isAdmin) =>
    now.rows.length === 0
      ? empty("No customer has exactly this name. Adding a row makes one.")
      : table(
          now.rows,
          [
            ...headings(now.rows).map(
              (heading) => /** @type {[string, (row: Cells) => Child]} */ ([heading, (row) => row[heading]]),
            ),
            isAdmin && [
              "",
              (row) => [
                button("Change…", () => askToEdit(now, row)),
                " ",
                button("Remove…", () => askToRemove(now, row)),
              ],
            ],
          ],
          (row) => row.prefix,
        );

  if (name) customer.run(load);
  const open = () => location.assign(link("settings", { tab: "customer", name: entered("name").trim() }));
  return (isAdmin) => {
    if (name && customer.isOutdated) customer.run(load, customer.value);
    const now = customer.value;
    const finder = h("input", {
      name: "name",
      value: name,
      placeholder: "A customer's exact name",
      "aria-label": "Customer",
    });
    return [
      panel(
        "Customer",
        null,
        h(".controls", null, finder, button("Open", open), h("span", { role: "status" }, outcome)),
      ),
      name &&
        panel(
          name,
          isAdmin && now && button("Add a row…", () => askToEdit(now)),
          when(customer, (now) => rows(now, isAdmin)),
        ),
    ];
  };
};

/**
 * Fills the fields that nobody has typed in from the row around the new one, whose addresses would otherwise lose its limits.
 * @param {HTMLElement} form @param {Cells[]} rows
 */
function followRowAround(form, rows) {
  const [prefix, ...others] = form.querySelectorAll("input");
  const untouched = new Set(others.filter((input) => !TOTALS.includes(input.name)));
  for (const input of untouched) input.oninput = () => untouched.delete(input);
  prefix?.addEventListener("input", () => {
    const around = rowAround(rows, prefix.value);
    for (const input of untouched) input.value = around?.[input.name] ?? "";
  });
}

/**
 * A total is for the other rows too, so it moves to the `*` row unless one of them gives it.
 * @param {Cells[]} rows @param {Cells} row
 */
function without(rows, row) {
  const rest = rows.filter((other) => other !== row);
  const totals = TOTALS.filter((heading) => row[heading] && !rest.some((other) => other[heading]));
  if (row.prefix === "*" || rest.length === 0 || totals.length === 0) return rest;
  const defaults = rest.find((other) => other.prefix === "*") ?? { prefix: "*" };
  const moved = Object.fromEntries(totals.map((heading) => [heading, row[heading]]));
  return [...rest.filter((other) => other !== defaults), { ...defaults, ...moved }];
}

/** @param {Cells[]} rows @param {string[]} [more] */
function headings(rows, more = []) {
  return [...new Set([...USUAL, ...more, ...rows.flatMap(Object.keys)])];
}
