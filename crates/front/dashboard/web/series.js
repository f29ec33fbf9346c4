// From points to what a chart draws. Nothing here turns the unknown into zero.

export const PROTOCOLS = ["tcp", "udp", "icmp", "gre", "esp", "other"];
export const COLORS = PROTOCOLS.map((_, index) => `var(--series-${index})`);
export const REST_COLOR = "var(--series-rest)";
/** An open second with this many times the traffic of the last settled one is news, and not chance. */
const SURGE = 1.25;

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
 * is the newest settled one, however old. An open one is better only if it already holds clearly more.
 * @param {Span} span
 */
export function current({ points }) {
  const known = points.filter((point) => point !== undefined);
  const last = known.findLastIndex((point) => point.status !== "open");
  const packets = (/** @type {Point} */ point) => point.count?.packets ?? 0;
  const open = known.slice(last + 1);
  const fullest = Math.max(0, ...open.map(packets));
  if (last >= 0 && fullest <= SURGE * packets(known[last])) return known[last];
  return open.findLast((point) => SURGE * packets(point) >= fullest);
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
