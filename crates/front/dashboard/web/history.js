// Saved minutes, and the attacks that are marked on them.

import { call } from "./api.js";
import { target } from "./format.js";
import { link } from "./route.js";
import { span } from "./series.js";

/** A chart has about a step for each pixel. */
const MOST_STEPS = 1500;
const STEPS = [1, 2, 5, 10, 30, 60, 120, 360, 720].map((minutes) => 60 * minutes);
export const MOST_MARKS = 500;

/** The seconds in one step of a chart that spans so many. @param {number} seconds */
export function stepFor(seconds) {
  return STEPS.find((step) => seconds / step <= MOST_STEPS) ?? 86_400;
}

/** The minutes in `from..to`, by protocol. @param {Query} subject @param {number} from @param {number} to @param {number} step */
export async function minutes(subject, from, to, step) {
  /** @type {SavedMinutes} */
  const { points, ...rest } = await call("GET", "series/minutes", { ...subject, from, to, step });
  const known = points.filter((point) => point.status);
  const baselines = points.map((point) => point.baseline_bps);
  return {
    ...rest,
    baselines,
    span: span(new Map(known.map((point) => [point.epoch, point])), from, to, step),
  };
}

/** The attacks in `from..to`, as marks on a chart. @param {Query} scope @param {number} from @param {number} to */
export async function marks(scope, from, to) {
  /** @type {Attacks} */
  const { attacks, next } = await call("GET", "attacks", { ...scope, from, to, limit: MOST_MARKS });
  const all = attacks.map(({ id, target: network, origin, detected_at, totals, answers }) => {
    const start = totals.flood_from ?? Math.floor(detected_at / 1000);
    return {
      from: start,
      to: start + (totals.flood_seconds ?? 1),
      label: `${origin !== "alert" ? "Rule" : answers.length > 0 ? "Flood, under a wider rule," : "Flood, not blocked,"} on ${target(network)}`,
      peak: totals.peak,
      href: link("attack", { id }),
    };
  });
  return { all, isCutShort: next !== null };
}

/** The start of the minute that holds a second. @param {number} epoch */
export function minuteOf(epoch) {
  return 60 * Math.floor(epoch / 60);
}
