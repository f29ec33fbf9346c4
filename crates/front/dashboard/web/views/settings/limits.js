// Learning limits from saved traffic, trying them against it, and applying them.

import { call } from "../../api.js";
import { h } from "../../dom.js";
import { duration, limit, rate, target, whole } from "../../format.js";
import { confirm } from "../../ui/actions.js";
import { chip, cutShort, empty, panel, table } from "../../ui/parts.js";
import { ends } from "../../ui/summary.js";
import {
  Job,
  button,
  callPatiently,
  counts,
  differences,
  download,
  entered,
  moment,
  outdated,
  removalFields,
  splitBase,
  textOf,
  when,
  withBase,
} from "./shared.js";

/** @import { Tab } from "./shared.js" */

const PERIODS = {
  604800: "The last week",
  2592000: "The last 30 days",
  86400: "The last day",
  3600: "The last hour",
};
const MOST_DIFFERENCES = 1000;
/** The API's way of saying that there is no limit. */
const UNLIMITED = 2 ** 63;

/** @type {Tab} */
export const limitsTab = () => {
  /** A customer file, the plan that it is based on, and for learned limits how they came about. @type {Job<any>} */
  const proposal = new Job();
  /** @type {Job<any>} */
  const preview = new Job();
  /** @type {Child} */
  let outcome;
  /** @param {string} why */
  const refuse = (why) => (outcome = why && h("span.warn", null, why));

  /** @param {(from: number) => Promise<any>} make */
  async function propose(make) {
    const seconds = Number(entered("period"));
    let from = 0;
    outcome = "";
    await proposal.run(async () =>
      make((from = Math.floor((await call("GET", "status")).now / 1000) - seconds)),
    );
    const { customers } = proposal.value ?? {};
    if (proposal.value) preview.run(() => callPatiently("POST", "preview", { from }, { customers }));
  }

  function learn() {
    const terms = {
      headroom: entered("headroom"),
      lower: entered("lower"),
      totals: entered("totals"),
      own: entered("own") || undefined,
    };
    propose((from) =>
      callPatiently("GET", "suggestions", { from, ...terms }).catch((error) => {
        error.message = error.message.replace("give a later --from", "choose a shorter period");
        throw error;
      }),
    );
  }

  function chooseFile() {
    const picker = /** @type {HTMLInputElement} */ (h("input", { type: "file", accept: ".csv,.txt" }));
    picker.onchange = () =>
      propose(async () => {
        const [file] = picker.files ?? [];
        return splitBase(await textOf(file));
      });
    picker.click();
  }

  /** @param {{ customers: string, based_on?: number, proposals?: any[] }} files */
  async function askToApply({ customers, based_on, proposals }) {
    const trial = new Job();
    await trial.run(() =>
      callPatiently("POST", "reload", { dry_run: "true", limit: MOST_DIFFERENCES }, { customers, based_on }),
    );
    refuse(trial.error);
    if (!trial.value) return;
    const { stale, removal, version: inForce, diff } = trial.value;
    if (stale && based_on !== undefined) {
      const undoes = `based on plan ${based_on}, and would undo what has changed up to plan ${inForce}`;
      refuse(
        proposals
          ? `These limits are ${undoes}. Learn them again.`
          : `This file is ${undoes}. Download that plan's file, and repeat your edits. To undo it all the same, delete the file's first line.`,
      );
      return;
    }
    const content = [
      stale && h("p.empty.warn", null, "This file names no plan, so it may undo what others have changed."),
      h("p", null, `It replaces the whole customer file: ${counts(diff)}.`),
      h(".scroll", null, differences(diff)),
      removalFields(removal),
    ];
    confirm("Apply this file?", stale ? "Replace anyway" : "Apply", content, async (form) => {
      const files = { customers, based_on: based_on ?? inForce };
      const terms = { allow_removal: `${form.has("removal")}` };
      const { version } = await callPatiently("POST", "reload", terms, files);
      outcome = `Applied as plan ${version}. Blocking is turned on and off under Plan.`;
    });
  }

  return (isAdmin) => {
    const [files, isBusy] = [proposal.value, proposal.isRunning || preview.isRunning];
    const periods = Object.entries(PERIODS).map(([value, label]) =>
      h("option", { value, selected: value === "604800" }, label),
    );
    const lower = [
      h("option", { value: "false" }, "Never lower a limit"),
      h("option", { value: "true" }, "Let limits fall"),
    ];
    const totals = [
      h("option", { value: "false" }, "Add no totals"),
      h("option", { value: "true" }, "Add customers' totals"),
    ];
    const controls = h(
      ".controls",
      null,
      h("select", { name: "period", "aria-label": "Period" }, periods),
      h(
        "label",
        null,
        "Headroom ",
        h("input", { name: "headroom", type: "number", value: 3, min: 1.25, step: 0.25 }),
      ),
      h("select", { name: "lower", "aria-label": "Lowering" }, lower),
      h("select", { name: "totals", "aria-label": "Totals" }, totals),
      h("input", {
        name: "own",
        placeholder: "Rows whose alerts are their own",
        "aria-label": "Rows whose recurring alerts are their own traffic",
      }),
      button("Learn and preview", learn, isBusy),
      button("Preview the plan in force", () => propose(async () => ({})), isBusy),
      button("Preview a file…", chooseFile, isBusy),
    );
    const actions = files?.customers && [
      button("Download", () =>
        download(
          "customers.csv",
          files.based_on ? withBase(files.customers, files.based_on) : files.customers,
        ),
      ),
      " ",
      isAdmin && button("Apply…", () => askToApply(files), isBusy || !preview.value),
    ];
    return [
      panel("Limits", actions, controls, outcome && h("p.empty", { role: "status" }, outcome)),
      (proposal.isRunning || proposal.error) &&
        panel(
          "Proposal",
          null,
          when(proposal, () => null),
        ),
      files &&
        panel("With blocking on", null, outdated(preview, "Preview it again."), when(preview, previewed)),
      files?.proposals && learned(files),
    ];
  };
};

/** @param {Volume} second */
const traffic = (second) => `${rate(second, "packets")} · ${rate(second, "bytes")}`;
/** @param {{ pps: number, bps: number }} rates */
const limitOf = ({ pps, bps }) =>
  limit({ pps: pps < UNLIMITED ? pps : null, bps: bps < UNLIMITED ? bps : null });
/** @param {string[]} all */
const warnings = (all) => all.map((warning) => h("p.empty.warn", null, `Note: ${warning}.`));

/** @param {any} all */
function learned(all) {
  /** @type {[any[], any[]]} */
  const [proposals, floods] = [all.proposals, all.left_out];
  return [
    panel(
      "Learned limits",
      `${whole(all.rows_changed)} rows get new or newly chosen limits, from ${whole(all.slices)} slices of ${duration(all.slice_seconds * 1000)}`,
      warnings(all.warnings),
      proposals.length === 0
        ? empty("No limit changes its value.")
        : table(proposals, [
            ["Customer", (row) => row.customer, "name"],
            ["Row", (row) => (row.level === "customer" ? "*" : row.prefix)],
            ["Level", (row) => row.level],
            ["Sustained", (row) => traffic(row.sustained), "num"],
            ["Limit", (row) => limitOf(row.limit), "num.text"],
            ["Proposed", (row) => limitOf(row.proposed), "num"],
          ]),
      cutShort(proposals.length, all.proposals_total, "The download has them all."),
    ),
    floods.length > 0 &&
      panel(
        "Floods that were not learned from",
        null,
        table(floods, [
          ["Customer", (row) => row.customer, "name"],
          ["Row", (row) => row.prefix],
          ["Around", (row) => moment(row.at * 1000)],
          ["Peak", (row) => traffic(row.peak), "num"],
          ["Sustained", (row) => (row.sustained ? traffic(row.sustained) : "not learned"), "num"],
        ]),
        cutShort(floods.length, all.left_out_total, "`floodwall suggest` lists them all."),
      ),
  ];
}

/** @param {any} finding */
function outcomeOf({ alert, doubt, note }) {
  if (doubt) return chip("warn", `cannot tell: ${doubt}`);
  return [alert ? chip("warn", `alert: ${alert}`) : chip("bad", "blocked"), note && h(".muted", null, note)];
}

/** @param {any} preview */
function previewed({ past, now, from, slices, warnings: notes }) {
  /** @param {string} lead @param {{ blocks: number, alerts: number, doubts: number, findings: any[], doubted: any[] }} all @param {boolean} isPast */
  const part = (lead, { blocks, alerts, doubts, findings, doubted }, isPast) => [
    empty(h("strong", null, `${lead}: ${whole(blocks)} blocked, and ${whole(alerts)} with only an alert.`)),
    doubts > 0 && h("p.empty.warn", null, `The counts leave ${whole(doubts)} more open.`),
    findings.length + doubted.length > 0 &&
      table(
        [...findings, ...doubted],
        [
          ["Customer", (row) => row.customer, "name"],
          [
            "Target",
            (row) =>
              row.level === "customer"
                ? "total of all rows"
                : isPast || (row.level === "host" && target(row.target) === row.target)
                  ? `${row.level} of ${row.target}`
                  : row.target,
            "name",
          ],
          ["Peak", (row) => ends({ at_least: row.peak, at_most: row.peak_at_most }, traffic), "num.text"],
          ["Limit", (row) => limitOf(row.limit), "num"],
          isPast && [
            "When",
            (row) =>
              `in ${row.slices} of ${Math.max(slices, row.slices)} slices, last ${moment(row.last * 1000)}`,
            "text",
          ],
          ["Outcome", outcomeOf, "prose"],
        ],
      ),
    cutShort(
      findings.length + doubted.length,
      blocks + alerts + doubts,
      "`floodwall preview` lists them all.",
    ),
  ];
  return [
    warnings(notes),
    part("Now", now, false),
    from !== null && part(`Since ${moment(from * 1000)}`, past, true),
  ];
}
