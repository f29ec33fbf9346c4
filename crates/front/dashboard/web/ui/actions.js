// What an operator can change. Each change is confirmed in a dialog that says what it will do.

import { Refusal, call, describe, oneChange } from "../api.js";
import { h } from "../dom.js";
import { target } from "../format.js";
import { live } from "../live.js";

const UNLESS = "unless the plan or the budget allows only an alert";
const SUPPRESSIONS = {
  300: "5 minutes, or the rest of an earlier suppression",
  3600: "1 hour",
  86400: "1 day",
  0: "No time: block it again at once",
};

/**
 * @param {string} title @param {string} verb the confirming button's label
 * @param {Child} content @param {(form: FormData, isOpen: () => boolean) => Promise<unknown>} act
 * @param {boolean} [isReading] `act` changes nothing
 */
export function confirm(title, verb, content, act, isReading = false) {
  // A double click asks twice.
  if ([...document.querySelectorAll("dialog")].some((open) => open.open && open.ariaLabel === title)) return;
  const [failure, submit] = [h("p.bad", { role: "alert" }), h("button.danger", null, verb)];
  const cancel = h("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const form = /** @type {HTMLFormElement} */ (
    h("form", null, h("h2", null, title), content, failure, h("footer", null, cancel, submit))
  );
  const dialog = /** @type {HTMLDialogElement} */ (h("dialog", { "aria-label": title }, form));
  dialog.onclose = () => dialog.remove();
  let once = oneChange();
  form.onsubmit = async (event) => {
    event.preventDefault();
    submit.toggleAttribute("disabled", true);
    try {
      await once(() => act(new FormData(form), () => dialog.open));
      dialog.close();
    } catch (error) {
      const isRefused = error instanceof Refusal && error.status < 500;
      if (isRefused) once = oneChange();
      const doubt = isReading
        ? `Nothing was changed: ${describe(error)}.`
        : "The controllers did not confirm it. It may still take effect: check before trying again.";
      failure.textContent = isRefused ? error.message : doubt;
      submit.toggleAttribute("disabled", false);
    }
  };
  document.body.append(dialog);
  dialog.showModal();
}

export function reasonField() {
  return h("label", null, "Reason", h("input", { name: "comment", maxlength: 500 }));
}

/** Why no flood would be blocked now, if none would. */
function hindrance(isPaused = live.pulse?.tally?.paused) {
  if (live.pulse?.alert_only) return "Nothing will be blocked yet, because the plan is set to alert only.";
  return isPaused ? "Nothing will be blocked yet, because blocking is paused." : undefined;
}

/** @param {Rule} rule */
export async function askToWithdraw(rule) {
  // The review comes first, so that its revision stands for all that is shown.
  /** @type {Review | null} */
  const review = await call("GET", "rules/review", { target: rule.target }).catch(() => null);
  const isSame = review?.existing?.id === rule.id && review.existing.revision === rule.revision;
  const [customer, revision] = isSame
    ? [review.owner.customer, review.revision]
    : [rule.customer, rule.revision];
  /** @type {string[]} */
  const remaining = await call("GET", `rules/${encodeURIComponent(rule.id)}`).then(
    (/** @type {Story} */ story) => story.would_still_drop,
    (error) => [`what else drops it is unknown, as ${describe(error)}`],
  );
  const spans = Object.entries(SUPPRESSIONS).map(([value, label]) =>
    h("option", { value, selected: value === "300" }, label),
  );
  const content = [
    h(
      "p",
      null,
      remaining.length > 0 ? "This ends the rule for " : "Every edge will let traffic to ",
      h("strong", null, target(rule.target)),
      ` of ${customer}`,
      remaining.length > 0
        ? ", but not all of its traffic will flow again:"
        : " through again, flood or no flood.",
    ),
    rule.origin === "operator" && h("p.warn", null, `It was made by hand, by ${rule.reason}.`),
    remaining.map((why) => h("p.warn", null, why)),
    h("label", null, "Do not block it again for", h("select", { name: "seconds" }, spans)),
    reasonField(),
  ];
  confirm(`Withdraw the rule on ${target(rule.target)}?`, "Withdraw", content, (form) =>
    call("DELETE", `rules/${encodeURIComponent(rule.id)}`, {
      suppress_seconds: form.get("seconds") === "300" ? undefined : `${form.get("seconds")}`,
      revision,
      comment: `${form.get("comment")}`,
    }),
  );
}

/** @param {string} network */
export function askToUnsuppress(network) {
  const content = h("p", null, hindrance() ?? `A flood on it will be blocked at once, ${UNLESS}.`);
  confirm(`Allow blocking of ${target(network)}?`, "Allow", content, () =>
    call("DELETE", "suppressions", { target: network }),
  );
}

/** @param {boolean} paused */
export function askToPause(paused) {
  const verb = paused ? "Pause" : "Resume";
  const effect = paused
    ? "New floods on any customer will only raise alerts. The rules in force stay."
    : (hindrance(false) ?? `Floods that are going on will be blocked at once, ${UNLESS}.`);
  confirm(`${verb} automatic blocking?`, verb, h("p", null, effect), () =>
    call("PUT", "pause", {}, { paused }),
  );
}
