// Replacing who owns which prefixes, from a file.

import { h } from "../../dom.js";
import { confirm } from "../../ui/actions.js";
import { empty, panel } from "../../ui/parts.js";
import {
  Job,
  button,
  callPatiently,
  counts,
  differences,
  entered,
  outdated,
  removalFields,
  textOf,
  when,
} from "./shared.js";

/** @import { Tab } from "./shared.js" */

const MOST_DIFFERENCES = 1000;

/** @type {Tab} */
export const syncTab = () => {
  /** A list, and what a dry run says of it. @type {Job<any>} */
  const trial = new Job();

  /** @type {Promise<string> | undefined} */
  let list;

  function tryList() {
    if (!list) return;
    const [keep_others, text] = [entered("others"), list];
    trial.run(async () => {
      const [terms, owners] = [{ keep_others, dry_run: "true", limit: MOST_DIFFERENCES }, await text];
      return { owners, keep_others, ...(await callPatiently("POST", "sync", terms, { owners })) };
    });
  }

  function chooseFile() {
    const picker = /** @type {HTMLInputElement} */ (h("input", { type: "file", accept: ".csv,.txt,.json" }));
    picker.onchange = () => {
      const [file] = picker.files ?? [];
      list = textOf(file);
      tryList();
    };
    picker.click();
  }

  /** @param {any} tried */
  function askToApply(tried) {
    const { owners, keep_others, version, diff, removal } = tried;
    const content = [h("p", null, `Rows: ${counts(diff)}.`), removalFields(removal)];
    confirm("Sync with this list?", "Sync", content, async (form) => {
      const terms = { keep_others, allow_removal: `${form.has("removal")}` };
      tried.applied = (await callPatiently("POST", "sync", terms, { owners, based_on: version })).version;
      list = undefined;
    });
  }

  return (isAdmin) => {
    const tried = trial.value;
    const others = h(
      "select",
      { name: "others", "aria-label": "Customers that the list does not name" },
      h("option", { value: "false" }, "Remove customers that it does not name"),
      h("option", { value: "true" }, "Keep customers that it does not name"),
    );
    others.onchange = tryList;
    return [
      panel(
        "Sync prefixes",
        null,
        empty(
          "A list replaces who owns which prefixes, and every limit and note is kept. It is CSV with the columns customer and prefix, a NetBox export, or the output of bgpq4 -j.",
        ),
        h(".controls", null, others, button("Choose a list…", chooseFile, !isAdmin || trial.isRunning)),
      ),
      (tried || trial.isRunning || trial.error) &&
        panel(
          tried?.applied ? `Applied as plan ${tried.applied}` : "What it would change",
          tried?.files_differ && !tried.applied && button("Sync…", () => askToApply(tried)),
          !tried?.applied && outdated(trial, "Choose the list again."),
          when(trial, ({ diff, notes }) => [
            differences(diff),
            notes.map((/** @type {string} */ note) => empty(`Note: ${note}.`)),
          ]),
        ),
    ];
  };
};
