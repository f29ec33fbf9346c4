// Saved minutes.

import { call } from "./api.js";
import { span } from "./series.js";

/** The longest span of one request. */
const DAY = 86_400;

/** The minutes that start in `from..to`, by protocol. @param {Query} subject @param {number} from @param {number} to */
export async function minutes(subject, from, to) {
  const points = /** @type {Map<number, Point>} */ (new Map());
  for (let start = from; start < to; start += DAY) {
    const series = await call("GET", "series/minutes", {
      ...subject,
      from: start,
      to: Math.min(start + DAY, to),
    });
    for (const point of /** @type {Point[]} */ (series.points))
      if (point.status) points.set(point.epoch, point);
  }
  return span(points, from, to, 60);
}

/** The start of the minute that holds a second. @param {number} epoch */
export function minuteOf(epoch) {
  return 60 * Math.floor(epoch / 60);
}
