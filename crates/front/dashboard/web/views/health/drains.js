// Planned work: the drains in force, and beginning and ending one.

import { Answer, call } from "../../api.js";
import { h } from "../../dom.js";
import { confirm, reasonField } from "../../ui/actions.js";
import { empty, panel, table } from "../../ui/parts.js";
import { button, callPatiently, moment } from "../settings/shared.js";

const LENGTHS = { 1800: "30 minutes", 7200: "2 hours", 28800: "8 hours", 86400: "1 day", 604800: "7 days" };

/** Returns what draws the panel. */
export function drainsPanel() {
  const me = new Answer(() => call("GET", "whoami"), Infinity);
  /** The last drain that was begun on this page. @type {(Drain & { warnings: string[] }) | undefined} */
  let begun;

  function askToBegin() {
    const lengths = Object.entries(LENGTHS).map(([value, label]) =>
      h("option", { value, selected: value === "7200" }, label),
    );
    const content = [
      h("p", null, "The leader moves away from its nodes, and they raise no alarm when you stop them."),
      h("label", null, "Site, machine or node", h("input", { name: "target", required: true })),
      h("label", null, "For", h("select", { name: "length" }, lengths)),
      reasonField(),
    ];
    confirm("Drain for planned work?", "Drain", content, async (form) => {
      const [target, expires_in_s] = [`${form.get("target")}`.trim(), Number(form.get("length"))];
      begun = await callPatiently(
        "POST",
        "drains",
        {},
        { target, expires_in_s, comment: form.get("comment") },
      );
    });
  }

  return (/** @type {Health} */ { drains }) => {
    const isAdmin = me.value?.role === "admin";
    const warnings = drains.some(({ target }) => target === begun?.target) ? begun?.warnings : [];
    return panel(
      "Planned work",
      isAdmin && button("Drain…", askToBegin),
      drains.length === 0
        ? empty("Nothing is drained.")
        : table(
            drains,
            [
              ["Drained", ({ target, nodes }) => h("span", { title: nodes.join(", ") }, target), "name"],
              ["Until", ({ until }) => moment(until)],
              ["By", ({ by, comment }) => (comment ? `${by}: ${comment}` : by), "prose"],
              isAdmin && ["", ({ target }) => button("End…", () => askToEnd(target))],
            ],
            ({ target }) => target,
          ),
      warnings?.map((warning) => h("p.empty.warn", null, `Note: ${warning}.`)),
    );
  };
}

/** @param {string} target */
function askToEnd(target) {
  confirm(
    `End the drain of ${target}?`,
    "End",
    h("p", null, "Any of its nodes that is still down will raise alarms."),
    () => callPatiently("DELETE", `drains/${encodeURIComponent(target)}`),
  );
}
