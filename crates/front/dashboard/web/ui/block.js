// An operator's own block: a form, and then a review of what it will do.

import { Refusal, call } from "../api.js";
import { h } from "../dom.js";
import { day, duration, minute, si, target } from "../format.js";
import { link } from "../route.js";
import { PROTOCOLS } from "../series.js";
import { confirm, reasonField } from "./actions.js";
import { bar, facts } from "./parts.js";
import { matched } from "./rules.js";

/** @typedef {ReturnType<typeof request>} NewRule */

const MOST_SPARED = 5;
const ACTIONS = {
  usual: "The customer's own, or drop for matches",
  drop: "Drop",
  limit: "Rate-limit",
  divert: "Divert the whole target",
  blackhole: "Blackhole the whole target",
};
const SPANS = {
  0: "Until it is withdrawn",
  600: "10 minutes",
  3600: "1 hour",
  7200: "2 hours",
  86400: "1 day",
};

/** @param {string} label @param {string} name @param {Record<string, string>} options */
function choiceField(label, name, options) {
  const each = Object.entries(options).map(([value, text]) => h("option", { value }, text));
  return h("label", null, label, h("select", { name }, each));
}

/**
 * Asks what to block, and then shows whose it is before anything is done.
 * @param {string} network
 */
export function askToBlock(network) {
  const box = (/** @type {string} */ value) =>
    h("label", null, h("input", { type: "checkbox", name: "protocol", value, checked: true }), value);
  const placeholder = "udp src-port 53 length 1024-1535\ntcp flags syn,!ack";
  const text = h("textarea", { name: "lines", rows: 3, spellcheck: "false", placeholder });
  const [protocols, matches, action, rate] = [
    h("fieldset", null, h("legend", null, "Protocols"), PROTOCOLS.map(box)),
    h("label", null, "Or only these matches, one on each line", text),
    choiceField("Action", "measure", ACTIONS),
    h(
      "label",
      null,
      "Mbit/s that each edge lets through",
      h("input", { name: "rate", type: "number", step: "any", max: 1e9 }),
    ),
  ];
  const showWhatApplies = () => {
    const chosen = action.querySelector("select")?.value ?? "";
    matches.hidden = isStep(chosen);
    protocols.hidden = matches.hidden || /** @type {HTMLTextAreaElement} */ (text).value.trim() !== "";
    rate.hidden = chosen !== "limit";
    // A browser refuses a form for a hidden field's value, and cannot show why.
    rate.querySelector("input")?.toggleAttribute("disabled", rate.hidden);
  };
  action.oninput = text.oninput = showWhatApplies;
  showWhatApplies();
  const address = h("input", { name: "target", value: network, required: true, spellcheck: "false" });
  const content = [
    h("label", null, "Address or network", address),
    [protocols, matches, action, rate, choiceField("Lasts", "seconds", SPANS), reasonField()],
  ];
  const ask = () =>
    confirm(
      "Block by hand",
      "Review…",
      content,
      (form, isWanted) => review(request(form), ask, isWanted),
      true,
    );
  ask();
}

/** @param {string} action */
function isStep(action) {
  return action === "divert" || action === "blackhole";
}

/** @param {FormData} form */
function request(form) {
  const [network, action] = [`${form.get("target")}`.trim(), `${form.get("measure")}`];
  const lines = `${form.get("lines")}`.split("\n").filter((line) => line.trim());
  const [protocols, bps] = [form.getAll("protocol"), Math.round(1e6 * Number(form.get("rate")))];
  if (!network) throw new Refusal(400, "Enter an address or a network.");
  if (!isStep(action) && lines.length + protocols.length === 0)
    throw new Refusal(400, "Choose at least one protocol, or write a match.");
  if (action === "limit" && !(bps > 0)) throw new Refusal(400, "Enter the rate to let through.");
  return {
    target: network,
    matches: !isStep(action) && lines.length > 0 ? lines : undefined,
    protocols: !isStep(action) && lines.length === 0 ? protocols : undefined,
    mitigation: isStep(action) ? action : undefined,
    drop: action === "drop",
    rate_limit_bps: action === "limit" ? bps : undefined,
    expires_in_s: Number(form.get("seconds")) || undefined,
    comment: `${form.get("comment")}`,
  };
}

/**
 * @param {NewRule} rule @param {() => void} askAgain opens the form as it was left
 * @param {() => boolean} isWanted false once the form has been cancelled
 */
async function review(rule, askAgain, isWanted) {
  // As a replacement it is not refused for what the target has already, which the dialog offers to replace.
  /** @type {Review} */
  const reviewed = await call("POST", "rules/review", {}, { ...rule, replace: true });
  if (!isWanted()) return;
  const { owner, mitigation, except, existing, revision, suppressed_until: until } = reviewed;
  const spared = [
    ...except.slice(0, MOST_SPARED).map(target),
    ...(except.length > MOST_SPARED ? [`${except.length - MOST_SPARED} more`] : []),
  ];
  const replace = h("input", { type: "checkbox", name: "replace" });
  const fate = h("p.warn", null, "That traffic stays blocked as well.");
  replace.onchange = () =>
    (fate.textContent = replace.matches(":checked")
      ? "Its orders end, so what only they stopped gets through."
      : "That traffic stays blocked as well.");
  const back = h("button", { type: "button" }, "Back to the form");
  back.onclick = () => {
    back.closest("dialog")?.close();
    askAgain();
  };
  const warnings = [
    h(
      mitigation === "blackhole" ? "p.bad" : "p",
      null,
      `${effectOf(reviewed, rule)}, which belongs to `,
      h("strong", null, owner.customer),
      rule.expires_in_s
        ? `. That ends after ${duration(1000 * rule.expires_in_s)}.`
        : ". The rule stays until it is withdrawn.",
    ),
    reviewed.overridden.map((why) => h("p.bad", null, `But ${why}, and the stricter rule wins.`)),
    reviewed.hits && hitShares(reviewed.hits),
    except.length > 0 &&
      h("p", null, `It spares ${spared.join(", ")}: other customers' or never-block ranges.`),
    until !== null &&
      h("p", null, `Floods on it will still raise only an alert until ${day(until)}, ${minute(until)}.`),
    existing && h("p.warn", null, `It takes over the rule that matches ${matched(existing)} there now.`),
    existing?.origin === "operator"
      ? [
          fate,
          h("label", null, h("span", null, replace, " Replace it even if that lets some traffic through")),
        ]
      : existing && h("p.warn", null, "That traffic stays blocked as well, until its flood is over."),
    h("p", null, back),
  ];
  confirm(`Block ${rule.target}?`, "Block", warnings, async (form) => {
    const asSeen = { ...rule, revision, replace: form.has("replace") };
    location.hash = link("attack", { id: (await call("POST", "rules", {}, asSeen)).id });
  });
}

/** @param {NonNullable<Review["hits"]>} hits */
function hitShares({ now, flood, usual, margin, doubt }) {
  const isKnown = margin === null || margin < 1;
  /** @param {number | null} share @param {string} otherwise */
  const show = (share, otherwise) =>
    share === null ? otherwise : !isKnown ? "not known" : [`${(100 * share).toFixed(1)}% `, bar(share)];
  return [
    h("p", null, "By the samples that the routers export, it would hit this much:"),
    facts([
      ["Of the flood", show(flood, usual === null ? "not known" : "the export shows none")],
      ["Of the usual traffic", show(usual, "not known")],
      ["Of all traffic now", show(now, doubt ? "not known" : "there is none")],
    ]),
    margin !== null &&
      isKnown &&
      h("p", null, `Each share is good to within ${Math.ceil(100 * margin)} points.`),
    doubt && h("p.warn", null, `Note that ${doubt}.`),
  ];
}

/** @param {Review} review @param {NewRule} rule */
function effectOf({ mitigation, owner }, { target: network, matches, protocols, drop, rate_limit_bps }) {
  const bps = rate_limit_bps ?? (matches || drop ? null : owner.rate_limit_bps);
  const whole = protocols?.length === PROTOCOLS.length ? "all" : protocols?.join(", ");
  const what = `${matches?.join("; ") ?? whole} traffic to ${network}`;
  const filter = bps ? `let through at most ${si(bps, "bit/s")} of ${what}` : `drop ${what}`;
  const otherwise = matches || protocols ? filter : `do nothing more for ${network}`;
  return {
    filter: `Every edge will ${filter}`,
    divert: `Traffic will be diverted to a scrubbing centre. Edges that cannot divert will ${otherwise}`,
    blackhole: `A blackhole will drop all traffic, whatever its protocol, to ${network}`,
  }[mitigation];
}
