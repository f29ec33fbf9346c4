// From points to what a chart draws. Nothing here turns the unknown into zero.

export const PROTOCOLS = ["tcp", "udp", "icmp", "gre", "esp", "other"];
export const COLORS = PROTOCOLS.map((_, index) => `var(--series-${index})`);
export const REST_COLOR = "var(--series-rest)";
/** An open second is news if it has this many times the traffic of the settled one, and so many standard deviations more. */
const [SURGE, DEVIATIONS] = [1.25, 6];
/** @type {Count} */
const NOTHING = { records: 0, packets: 0, bytes: 0 };

/**
 * A run of seconds or minutes. `points[i]` starts at `from + i * step`, and is undefined in a gap.
 * @typedef {{ from: number, step: number, points: (Point | undefined)[] }} Span
 */
/** One band of a chart. @typedef {{ label: string, color: string, volumes: (Volume | undefined)[] }} Layer */

/** @param {Map<number, Point>} points @param {number} from @param {number} to @param {number} step @returns {Span} */
export function span(points, from, to, step) {
  return {
    from,
    step,
    points: Array.from({ length: Math.ceil((to - from) / step) }, (_, index) =>
      points.get(from + index * step),
    ),
  };
}

/**
 * The point that figures and tables describe. An open second is still filling, and may hold next to nothing, so it
 * is the newest settled one, however old. While a shard lacks its majority none will settle, so it is the newest that
 * has had time to fill.
 * @param {Span} span
 */
export function current({ points }) {
  const known = points.filter((point) => point !== undefined);
  /** @param {Point | undefined} point */
  const isStranded = (point) =>
    point?.status === "open" && point.missing.some(({ kind }) => kind === "shard");
  const last = known.findLastIndex((point) => point.status !== "open" || isStranded(point));
  if (last >= 0) return known[isStranded(known[last]) && isStranded(known[last - 1]) ? last - 1 : last];
  const fullest = Math.max(0, ...known.map((point) => point.count?.packets ?? 0));
  return known.findLast((point) => SURGE * (point.count?.packets ?? 0) >= fullest);
}

/**
 * The latest of some seconds' counts that is more than chance makes of the usual one. The very last may be half filled.
 * @template {Count & { epoch: number }} T @param {T[]} counts @param {Count} usual
 */
function surgeIn(counts, usual) {
  const grain = (/** @type {Count} */ count) => (count.records ? count.packets / count.records : Infinity);
  const risen = counts.filter((count) => {
    const variance = (count.packets + usual.packets) * Math.min(grain(count), grain(usual));
    return count.packets > Math.max(SURGE * usual.packets, usual.packets + DEVIATIONS * Math.sqrt(variance));
  });
  const [before, last] = [risen.at(-2), risen.at(-1)];
  return last && before?.epoch === last.epoch - 1 && before.packets > SURGE * last.packets ? before : last;
}

/**
 * A point's total and rows, each replaced by a later second's if that already holds clearly more. So a flood through a
 * prompt router shows at once beside the figures that wait for the slow ones. What is replaced has its own `epoch`.
 * @param {Span} span @param {Point} base @returns {{ surge?: Count & { epoch: number }, rows: Row[] }}
 */
export function withSurges({ points }, base) {
  const later = points.filter((point) => point !== undefined).filter(({ epoch }) => epoch > base.epoch);
  const [total, listed] = [base.count ?? NOTHING, base.rows ?? []];
  const rows = new Map(listed.map((row) => [row.key, row]));
  // A key that is not listed had no more than the lightest that is, nor than the listed ones leave.
  const left = listed.reduce((sum, row) => sum - row.packets, total.packets);
  const unlisted = { ...NOTHING, packets: Math.max(0, Math.min(left, ...listed.map((row) => row.packets))) };
  const byKey = /** @type {Map<string, (Row & { epoch: number })[]>} */ (new Map());
  for (const { epoch, rows } of later)
    for (const row of rows ?? []) byKey.set(row.key, [...(byKey.get(row.key) ?? []), { ...row, epoch }]);
  for (const [key, counts] of byKey) {
    const surge = surgeIn(counts, rows.get(key) ?? unlisted);
    if (surge) rows.set(key, surge);
  }
  const totals = later.map(({ count, epoch }) => ({ ...(count ?? NOTHING), epoch }));
  return { surge: surgeIn(totals, total), rows: [...rows.values()].sort((a, b) => b.packets - a.packets) };
}

/**
 * For each step, the step to draw in its place: the highest of each `width` of them.
 * @param {number[]} heights @param {number} width
 */
export function highestOf(heights, width) {
  return heights.map((_, index) => {
    const start = index - (index % width);
    const group = heights.slice(start, start + width);
    return start + group.indexOf(Math.max(...group));
  });
}

/** Gives the heaviest keys a colour each, and lets each keep it for as long as it stays among them. */
export class Palette {
  /** By colour. @type {(string | undefined)[]} */
  #keys;
  #isFixed;

  /** @param {string[]} [fixed] */
  constructor(fixed) {
    this.#keys = fixed ?? COLORS.map(() => undefined);
    this.#isFixed = !!fixed;
  }

  /** @param {string} key */
  color(key) {
    return COLORS[this.#keys.indexOf(key)] ?? REST_COLOR;
  }

  /**
   * A layer for each coloured key with traffic. A key that a point does not list has no volume there: it is
   * somewhere in the rest.
   * @param {Span} span @returns {Layer[]}
   */
  layers({ points }) {
    const weights = weigh(points);
    if (!this.#isFixed) this.#choose(weights);
    return this.#keys
      .filter((key) => key !== undefined)
      .filter((key) => weights.has(key))
      .map((key) => ({
        label: key,
        color: this.color(key),
        volumes: points.map((point) => point?.rows?.find((row) => row.key === key)),
      }));
  }

  /** @param {Map<string, number>} weights */
  #choose(weights) {
    // A newcomer must be clearly heavier, or two near equals would swap places every second.
    const weight = (/** @type {string} */ key) =>
      (weights.get(key) ?? 0) * (this.#keys.includes(key) ? 1.2 : 1);
    const heaviest = [...weights.keys()].sort((a, b) => weight(b) - weight(a)).slice(0, COLORS.length);
    const newcomers = heaviest.filter((key) => !this.#keys.includes(key));
    this.#keys = this.#keys.map((key) =>
      key !== undefined && heaviest.includes(key) ? key : newcomers.shift(),
    );
  }
}

/** Between a key's mean and its peak: a short flood gets a colour at once, but a few cannot take them all. @param {Span["points"]} points */
function weigh(points) {
  const weights = /** @type {Map<string, number>} */ (new Map());
  for (const { key, packets } of points.flatMap((point) => point?.rows ?? [])) {
    weights.set(key, (weights.get(key) ?? 0) + packets ** 3);
  }
  return new Map([...weights].map(([key, cubes]) => [key, Math.cbrt(cubes)]));
}

/**
 * One key's packets at each point. A key that is not listed had none only if the point is complete and its rows
 * leave none over.
 * @param {Span} span @param {string} key
 */
export function trend({ points }, key) {
  return points.map((point) => {
    if (!point?.rows || !point.count) return undefined;
    const { rows, count, status } = point;
    const hadNone = () =>
      status === "complete" && rows.reduce((sum, row) => sum + row.packets, 0) === count.packets;
    const packets = rows.find((row) => row.key === key)?.packets ?? (hadNone() ? 0 : undefined);
    return packets === undefined ? undefined : { packets, isLacking: mayGrow(point) };
  });
}

/** What is left of each point's count after `layers`. @param {Span} span @param {Layer[]} layers @returns {Layer} */
export function rest({ points }, layers) {
  const volumes = points.map((point, index) => {
    if (!point?.count) return undefined;
    const { count } = point;
    /** Rows are upper ends, so they can add up to a little more than the count. @param {Unit} unit */
    const left = (unit) =>
      Math.max(
        0,
        layers.reduce((sum, layer) => sum - (layer.volumes[index]?.[unit] ?? 0), count[unit]),
      );
    return { packets: left("packets"), bytes: left("bytes") };
  });
  return { label: "all others", color: REST_COLOR, volumes };
}

/** Whether something is known to be missing, as it can be from an open point too. @param {Pick<Point, "status" | "missing"> | undefined} point */
export function isLacking(point) {
  return point?.status === "partial" || !!point?.missing.length;
}

/** Whether the truth may be more than a point's count. @param {Pick<Point, "status" | "missing"> | undefined} point */
export function mayGrow(point) {
  return point?.status === "open" || isLacking(point);
}

/** What a status means, and what is missing. @param {Pick<Point, "status" | "missing"> | undefined} point @returns {string[]} */
export function explain(point) {
  const missing = point?.missing.map(({ kind, name, reason }) => `${kind} ${name}: ${reason}`) ?? [];
  const listed = missing.length > 4 ? [...missing.slice(0, 3), `and ${missing.length - 3} more`] : missing;
  const meaning = {
    complete: "Complete: every exporter is counted, but for any that had been silent for ten minutes.",
    open: isLacking(point)
      ? "Open, and held up: the real traffic may be higher."
      : "Open: more records may arrive.",
    partial: "Partial: the real traffic may be higher.",
    gap: "No data, which does not mean no traffic.",
  };
  return [meaning[point?.status ?? "gap"], ...listed];
}
