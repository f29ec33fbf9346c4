// The small pieces that the views are made of.

import { h, patch } from "../dom.js";
import { whole } from "../format.js";
import { changed } from "../route.js";

/** @typedef {"good" | "warn" | "bad" | "info" | "plain"} Tone */

/** @param {Tone} tone @param {Child} text @param {string | null} [title] */
export function chip(tone, text, title) {
  return h(`span.chip.${tone}`, { title }, text);
}

/** A word with a coloured dot. @param {Tone} tone @param {Child} text */
export function state(tone, text) {
  return h(`span.state.${tone}`, null, text);
}

/** @param {number} share from 0 to 1 */
export function bar(share, color = "var(--accent)") {
  return h(
    "span.bar",
    null,
    h("i", { style: `width: ${(100 * Math.min(share, 1)).toFixed(1)}%; background: ${color};` }),
  );
}

/**
 * Columns from zero to their own peak. A known zero is a thin line, a lower bound is faint, and an unknown value is a gap.
 * @param {({ packets: number, isLacking: boolean } | undefined)[]} values @param {string} color
 */
export function sparkline(values, color) {
  const peak = Math.max(1, ...values.map((value) => value?.packets ?? 0));
  /** @param {boolean} isLacking */
  const path = (isLacking) => {
    const columns = values.map((value, x) =>
      value?.isLacking === isLacking ? `M${x} 100h1V${Math.round(92 - (92 * value.packets) / peak)}h-1` : "",
    );
    return h(isLacking ? "path.faint" : "path", { d: columns.join(""), style: `fill: ${color};` });
  };
  const box = { viewBox: `0 0 ${values.length} 100`, preserveAspectRatio: "none", "aria-hidden": "true" };
  return h("svg.sparkline", box, path(false), path(true));
}

/** @param {string} color */
export function swatch(color) {
  return h("i.swatch", { style: `background: ${color};` });
}

/** One figure of the strip at the top of a view. @param {string} label @param {Child} value @param {Child} [note] @param {Tone} [tone] */
export function figure(label, value, note, tone = "plain") {
  return h(
    ".figure",
    null,
    h(".label", null, label),
    h(`.value.${tone}`, null, value),
    h(".note", null, note),
  );
}

/** @param {Child[]} words */
export function empty(...words) {
  return h("p.empty", null, words);
}

/** Says that a list is cut short, if it is. @param {number} shown @param {number} all @param {Child} [advice] */
export function cutShort(shown, all, advice) {
  return shown < all && empty(`These are the first ${whole(shown)} of ${whole(all)}. `, advice);
}

/** @param {Child} title @param {Child} aside @param {Child[]} content */
export function panel(title, aside, ...content) {
  return h(
    "section.panel",
    null,
    h("header", null, h("h2", null, title), h(".aside", null, aside)),
    h(".body", null, content),
  );
}

/** The panel of a stack that takes the spare height. @type {typeof panel} */
export function mainPanel(...parts) {
  const element = panel(...parts);
  element.classList.add("main");
  return element;
}

/**
 * A column is its heading, its cell for a row, and its class: `num` aligns right, and `fill` takes the spare
 * width and cuts long text short.
 * @template T
 * @typedef {[Child, (row: T) => Child, string?]} Column
 */

/**
 * @template T @param {T[]} rows @param {(Column<T> | false)[]} columns
 * @param {(row: T) => string} [key] a row's identity, for a table whose rows come and go
 */
export function table(rows, columns, key) {
  const shown = columns.filter((column) => column !== false);
  /** @param {T} row */
  const line = (row) =>
    h(
      "tr",
      { "data-key": key?.(row) },
      shown.map(([, cell, style]) => h(`td.${style ?? ""}`, null, cell(row))),
    );
  const headings = shown.map(([heading, , style]) => h(`th.${style ?? ""}`, { scope: "col" }, heading));
  return h("table", null, h("thead", null, h("tr", null, headings)), h("tbody", null, rows.map(line)));
}

/** Names and values. A pair without a value is left out. @param {[string, Child][]} pairs */
export function facts(pairs) {
  return h(
    "dl",
    null,
    pairs.map(
      ([name, value]) =>
        value != null && value !== false && value !== "" && [h("dt", null, name), h("dd", null, value)],
    ),
  );
}

/**
 * Links that choose one parameter's value.
 * @param {string} name @param {string} chosen @param {[string, string][]} choices values with their labels
 * @param {Query} [also] other parameters that any choice changes
 */
export function choice(name, chosen, choices, also) {
  /** @param {[string, string]} choice */
  const option = ([value, label]) =>
    h("a", { href: changed({ ...also, [name]: value }), "aria-current": value === chosen && "true" }, label);
  return h(".choice", { role: "group", "aria-label": name }, choices.map(option));
}

/** A box whose text is kept in the address as `q`. @param {string} placeholder @param {string} value @param {(text: string) => void} apply */
export function filterBox(placeholder, value, apply) {
  const box = /** @type {HTMLInputElement} */ (
    h("input", { type: "search", placeholder, value, "aria-label": placeholder })
  );
  box.oninput = () => {
    history.replaceState(null, "", changed({ q: box.value, page: null, before: null }));
    apply(box.value);
  };
  return box;
}

/** An element that is kept, and whose content is redrawn. @param {string} selector */
export function slot(selector) {
  const element = h(selector);
  return { element, draw: (/** @type {Child[]} */ ...content) => patch(element, content) };
}

/** A local date and time, kept in the address as a Unix second. @param {string} name @param {string} label @param {number | undefined} epoch */
export function timeBox(name, label, epoch) {
  const box = /** @type {HTMLInputElement} */ (h("input", { type: "datetime-local" }));
  if (epoch)
    box.valueAsNumber = 60_000 * (Math.floor(epoch / 60) - new Date(epoch * 1000).getTimezoneOffset());
  // A change is reported at each key of a year that is being typed, so the box applies when it is left.
  const apply = () =>
    (location.hash = changed({ [name]: new Date(box.value).getTime() / 1000 || null, before: null }));
  const hint = h("span.bad");
  let hasChanged = false;
  box.onchange = () => (hasChanged = true);
  box.onkeydown = (event) => void (event.key === "Enter" && box.blur());
  box.onblur = ({ relatedTarget: next }) => {
    hint.textContent = box.validity.badInput ? " needs a date and a time" : "";
    if (!hasChanged || box.validity.badInput) return;
    apply();
    // The view is about to be drawn anew, which would lose a click that has begun.
    if (next instanceof HTMLButtonElement && next.matches(":active")) next.click();
  };
  return h("label.muted", null, `${label} `, box, hint);
}
