// What the tabs of the settings share.

import { Refusal, describe, send } from "../../api.js";
import { h } from "../../dom.js";
import { day, time, whole } from "../../format.js";
import { live } from "../../live.js";
import { chip, cutShort, empty, table } from "../../ui/parts.js";

/**
 * Opens a tab, and returns what draws it.
 * @typedef {(query: Record<string, string | undefined>) => (isAdmin: boolean) => Child} Tab
 * @typedef {{ name: string, before: string | null, after: string | null }} Setting
 * @typedef {{ change: "added" | "removed" | "changed", subject: string, settings: Setting[] }} Difference
 * @typedef {{ added: number, removed: number, changed: number, differences: Difference[] }} Differences
 */

const TONES = /** @type {const} */ ({ added: "good", removed: "bad", changed: "info" });

/** A request that may take minutes. @param {string} method @param {string} path @param {Query} query @param {object} [body] @returns {Promise<any>} */
export async function callPatiently(method, path, query = {}, body) {
  return (await send(path, query, { method, body: body && JSON.stringify(body) })).json();
}

/** Work that the operator starts, and its outcome. @template T */
export class Job {
  /** @type {T | undefined} */
  value;
  error = "";
  isRunning = false;
  #latest = 0;
  /** The newest plan when the work began. @type {number | null | undefined} */
  #plan;

  /** Whether the plan has changed since its outcome was worked out. */
  get isOutdated() {
    this.#plan ??= live.pulse?.plan;
    return !this.isRunning && (live.pulse?.plan ?? 0) > (this.#plan ?? Infinity);
  }

  /** @param {() => Promise<T>} work @param {T} [meanwhile] what to show until it is done */
  async run(work, meanwhile) {
    const mine = ++this.#latest;
    this.#plan = live.pulse?.plan;
    /** @param {T | undefined} value @param {string} error @param {boolean} isRunning */
    const show = (value, error, isRunning) => {
      if (mine === this.#latest) Object.assign(this, { value, error, isRunning });
      dispatchEvent(new Event("news"));
    };
    show(meanwhile, "", true);
    await work().then(
      (value) => show(value, "", false),
      (error) => show(undefined, describe(error), false),
    );
  }
}

/** Draws an answer, or says why there is none. @template T @param {{ value: T | undefined, error: string }} answer @param {(value: T) => Child} draw */
export function when(answer, draw) {
  const { value } = answer;
  if (value !== undefined) return draw(value);
  return answer.error ? h("p.empty.bad", { role: "alert" }, answer.error) : empty("Loading…");
}

/** @param {Job<any>} job @param {string} remedy */
export function outdated(job, remedy) {
  return (
    job.isOutdated && h(".notice.warn", null, `The plan has changed since this was worked out. ${remedy}`)
  );
}

/** @param {string} label @param {() => void} onclick */
export function button(label, onclick, isDisabled = false) {
  return h("button", { type: "button", onclick, disabled: isDisabled }, label);
}

/** What a field of the page holds now. @param {string} name */
export function entered(name) {
  return /** @type {HTMLInputElement} */ (document.querySelector(`.settings [name=${name}]`)).value;
}

/** @param {number} ms */
export function moment(ms) {
  const year = new Date(ms).getFullYear();
  return `${day(ms)}${year === new Date().getFullYear() ? "" : ` ${year}`} ${time(ms)}`;
}

/** @param {string} name @param {string} text */
export function download(name, text) {
  const href = URL.createObjectURL(new Blob([text], { type: "text/plain" }));
  h("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}

/** Reads UTF-8, or UTF-16 that has a byte-order mark, as the command line does. @param {File} file */
export async function textOf(file) {
  const bytes = new Uint8Array(await file.arrayBuffer());
  const encoding = { "255,254": "utf-16le", "254,255": "utf-16be" }[`${bytes.subarray(0, 2)}`] ?? "utf-8";
  try {
    return new TextDecoder(encoding, { fatal: true }).decode(bytes);
  } catch {
    throw new Refusal(400, `${file.name} is not UTF-8 text; save the file as UTF-8 ("CSV UTF-8")`);
  }
}

/** What a dialog needs to have a doubtful file confirmed. @param {string | null} removal why it is doubted */
export const removalFields = (removal) =>
  removal && [
    h("p.empty.warn", null, `Check that this is what you mean: ${removal}.`),
    h("label", null, h("input", { type: "checkbox", name: "removal", required: true }), "Remove them"),
  ];

/** A customer file's first line while it is away. A spreadsheet may move it to any cell. */
const BASE_CELL = /(?<=(?:^|[,;\t|"]) *)# Based on plan (\d+)/m;
const BASE_LINE = /^[,;\t|" ]*# Based on plan \d+[,;\t|" ]*(?:\r\n|\r|\n|$)/m;

/** The line stays, as a comment, only if somebody has written in it. @param {string} text */
const withoutBase = (text) => text.replace(BASE_LINE, "").replace(BASE_CELL, "#");

/** A customer file that names the plan which it is based on. @param {string} customers @param {number} based_on */
export const withBase = (customers, based_on) => `# Based on plan ${based_on}\n${withoutBase(customers)}`;

/** The reverse. `based_on` is undefined for a file that names none. @param {string} text */
export function splitBase(text) {
  const version = BASE_CELL.exec(text)?.[1];
  return { customers: withoutBase(text), based_on: version ? Number(version) : undefined };
}

/** @param {Differences} all */
export function counts({ added, removed, changed }) {
  return `${whole(added)} added, ${whole(removed)} removed, ${whole(changed)} changed`;
}

/** @param {Differences} all */
export function differences({ added, removed, changed, differences }) {
  /** @param {Difference} difference */
  const settings = ({ change, settings }) =>
    settings
      .map(({ name, before, after }) =>
        change === "changed"
          ? `${name} ${before ?? "unset"} → ${after ?? "unset"}`
          : `${name} ${before ?? after}`,
      )
      .join(", ");
  if (differences.length === 0) return empty("Nothing differs.");
  return [
    table(differences, [
      ["Change", ({ change }) => chip(TONES[change], change)],
      ["Of", ({ subject }) => subject, "name"],
      ["Settings", settings, "prose"],
    ]),
    cutShort(differences.length, added + removed + changed, "`floodwall plan DIR diff` lists more."),
  ];
}
