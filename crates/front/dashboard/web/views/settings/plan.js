// The plan in force and those before it, and turning blocking on and off.

import { Answer, call } from "../../api.js";
import { h } from "../../dom.js";
import { UNKNOWN, whole } from "../../format.js";
import { changed } from "../../route.js";
import { confirm } from "../../ui/actions.js";
import { cutShort, facts, panel, state, table } from "../../ui/parts.js";
import {
  Job,
  button,
  callPatiently,
  counts,
  differences,
  download,
  moment,
  when,
  withBase,
} from "./shared.js";

/**
 * @import { Differences, Tab } from "./shared.js"
 * @typedef {{ version: number, at: number, by: string, route: string, rows: number, kept: boolean }} PlanRecord
 */

const MOST_PLANS = 100;

/** @type {Tab} */
export const planTab = ({ version }) => {
  const plans = new Answer(() => call("GET", "plans"), 2000);
  /** @type {Answer<Differences>} */
  const changes = new Answer(() => callPatiently("GET", `plans/${Number(version)}/changes`), Infinity);
  const saving = new Job();

  /** @param {number} number @param {"customers" | "config"} part @param {string} name */
  const save = (number, part, name) =>
    button(name, () =>
      saving.run(async () => {
        const text = (await callPatiently("GET", `plans/${number}`))[part];
        download(name, part === "customers" ? withBase(text, number) : text);
      }),
    );

  /** @param {PlanRecord[]} records @param {boolean} isAdmin */
  const history = (records, isAdmin) => [
    table(
      records.slice(0, MOST_PLANS),
      [
        ["Plan", (plan) => plan.version, "num"],
        ["Committed", (plan) => moment(plan.at)],
        ["By", (plan) => plan.by || "the controllers' files", "name"],
        ["How", (plan) => plan.route],
        ["Rows", (plan) => whole(plan.rows), "num"],
        [
          "Changes",
          (plan) =>
            records.find(({ version }) => version < plan.version)?.kept
              ? h("a", { href: changed({ version: plan.version }) }, "Show")
              : UNKNOWN,
        ],
        [
          "Download",
          ({ version, kept }) =>
            kept
              ? [
                  save(version, "customers", "customers.csv"),
                  " ",
                  isAdmin && save(version, "config", "floodwall.toml"),
                ]
              : "not kept",
        ],
      ],
      (plan) => `${plan.version}`,
    ),
    cutShort(Math.min(records.length, MOST_PLANS), records.length, "`floodwall plan DIR` lists all."),
  ];

  return (isAdmin) =>
    when(plans, (all) => [
      inForce(all, isAdmin),
      version &&
        panel(
          `What plan ${version} changed`,
          changes.value && counts(changes.value),
          when(changes, differences),
        ),
      panel("Plans", h("span.bad", null, saving.error), history(all.plans, isAdmin)),
    ]);
};

/** @param {any} plans @param {boolean} isAdmin */
function inForce({ version, from, rows, policy, ignored_files }, isAdmin) {
  /** @param {string[]} list */
  const few = (list) =>
    list.slice(0, 8).join(", ") + (list.length > 8 ? ` and ${whole(list.length - 8)} more` : "");
  return panel(
    `Plan ${version}`,
    isAdmin &&
      button(policy.alert_only ? "Go live…" : "Alert only…", () => askToSwitch(!policy.alert_only, version)),
    facts([
      ["Blocking", policy.alert_only ? state("warn", "Alert only") : state("good", "On")],
      ["In force from", moment(from * 1000)],
      ["Customer rows", whole(rows)],
      ["Budget", `${whole(policy.budget)} rules, up to /${policy.widest_v4} and /${policy.widest_v6}`],
      ["Never blocked", few(policy.never_block)],
      ["Trusted sources", few(policy.trusted)],
      ["Edited files not used", ignored_files.join(", ")],
    ]),
  );
}

/** @param {boolean} alert_only @param {number} based_on */
function askToSwitch(alert_only, based_on) {
  const effect = alert_only
    ? "Every automatic rule ends, and floods only raise alerts."
    : "Floods over the limits of the plan in force will be blocked. Preview them first, under Learn limits.";
  confirm(
    alert_only ? "Stop blocking?" : "Turn blocking on?",
    alert_only ? "Alert only" : "Go live",
    h("p", null, effect),
    () => callPatiently("POST", "reload", {}, { alert_only, based_on }),
  );
}
