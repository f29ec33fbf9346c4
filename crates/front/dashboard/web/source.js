// Where the traffic view's numbers come from: pushed seconds or saved minutes, the newest or a pinned one.

import { Answer, Refusal, call } from "./api.js";
import { day, duration, minute, target } from "./format.js";
import { MOST_MARKS, marks, minuteOf, minutes, stepFor } from "./history.js";
import { KEPT_SECONDS, live } from "./live.js";
import { epochOf } from "./route.js";
import { current, span, withSurges } from "./series.js";

/** @import { Scope } from "./scope.js" */
/** @import { Span } from "./series.js" */
/**
 * The second or minute that the tables describe. `surge` is a later second's total, if that is already clearly more.
 * @typedef {{ step: number, point?: Point, surge?: Count & { epoch: number }, protocols: Row[], isPushed?: boolean, error?: string }} Moment
 */

const DAY = 86_400;
export const RANGES = new Map([
  ["", { label: "Live", seconds: KEPT_SECONDS }],
  ["1h", { label: "1 h", seconds: 3600 }],
  ["6h", { label: "6 h", seconds: 6 * 3600 }],
  ["24h", { label: "24 h", seconds: DAY }],
  ["7d", { label: "7 d", seconds: 7 * DAY }],
  ["30d", { label: "30 d", seconds: 30 * DAY }],
]);
/** A chart zooms to no less than this, and no more. */
const [SHORTEST_SECONDS, LONGEST_SECONDS] = [300, 366 * DAY];
/** The most rows of a pushed second, and of a second or minute that is fetched. */
export const [PUSHED_ROWS, ROWS] = [40, 500];
const HISTORY_LIFE_MS = 15_000;
const BASELINE_LIFE_MS = 60_000;

/** The two topics of a second settle apart, and the rows of an open one do not describe a settled one. @param {Point} point */
function protocolsOf({ epoch, status }) {
  const protocols = live.seconds.protocols.get(epoch);
  return (protocols?.status !== "open" || status === "open" ? protocols?.rows : null) ?? [];
}

export class Source {
  #filters;
  #seconds;
  #step;
  #end;
  #history;
  #marks;
  #presentBaseline;
  /** @type {{ epoch: number, answer: Answer<Moment> } | undefined} */
  #fetched;

  /**
   * `range` is a name from `RANGES`, or for a zoomed chart a number of seconds.
   * @param {Scope} scope @param {string} by @param {string | undefined} protocol @param {Record<string, string | undefined>} query
   */
  constructor(scope, by, protocol, query) {
    const zoomed = epochOf(query.range);
    this.range = query.range && (zoomed || RANGES.has(query.range)) ? query.range : "";
    this.isLive = this.range === "";
    this.at = epochOf(query.at);
    this.scope = scope;
    this.#filters = { by, protocol };
    const seconds = Math.min(Math.max(minuteOf((zoomed ?? 0) + 59), SHORTEST_SECONDS), LONGEST_SECONDS);
    this.#seconds = RANGES.get(this.range)?.seconds ?? seconds;
    this.#step = stepFor(this.#seconds);
    this.#end = epochOf(query.end);
    const lifeMs = Math.max(HISTORY_LIFE_MS, 100 * this.#step);
    const hasBaseline = !!scope.customer && !protocol;
    const subject = { ...scope.query, protocol, baseline: hasBaseline ? "true" : undefined };
    const present = () => minuteOf(live.now() / 1000);
    this.#presentBaseline =
      hasBaseline && new Answer(() => minutes(subject, present(), present() + 60, 60), BASELINE_LIFE_MS);
    this.#history = new Answer(() => minutes(subject, ...this.#bounds(), this.#step), lifeMs);
    this.#marks = new Answer(() => marks(scope.query, ...this.#bounds()), lifeMs);
  }

  /** Whether the history is held at a time in the past, and does not follow the present. */
  get isHeld() {
    return !this.isLive && this.#end !== undefined;
  }

  /** The history follows the present, unless it is held or a pinned minute would leave it. @returns {[number, number]} */
  #bounds() {
    const now = live.now() / 1000;
    const end = minuteOf(this.#end ?? Math.min(now, (this.at ?? now) + this.#seconds));
    return [end - this.#seconds, end];
  }

  /** The ends of the ranges before and after this one. Null is the present. */
  neighbours() {
    const [start, end] = this.#bounds();
    return [start, this.#endAt(end + this.#seconds)];
  }

  /** The parameters that show `from..to`. @param {number} from @param {number} to */
  zoomedTo(from, to) {
    const [start, end] = [minuteOf(from), minuteOf(to + 59)];
    const spare = minuteOf(Math.max(0, SHORTEST_SECONDS - (end - start)) / 2);
    return { range: Math.max(end - start, SHORTEST_SECONDS), end: this.#endAt(end + spare), at: null };
  }

  zoomedOut() {
    const [start, end] = this.#bounds();
    return this.zoomedTo(start - this.#seconds / 2, end + this.#seconds / 2);
  }

  /** @param {number} end */
  #endAt(end) {
    return end < minuteOf(live.now() / 1000) ? end : null;
  }

  /** The saved minutes, once they have come. */
  history() {
    return !this.isLive && live.hasTime ? this.#history.value : undefined;
  }

  /** A customer's baseline at each step, in bits a second. */
  baselines() {
    if (!this.isLive) return this.history()?.baselines;
    const isWatched = live.hasTime && this.scope.rows.value?.rows.some((row) => row.warnings?.unusual);
    const bps = isWatched && this.#presentBaseline ? this.#presentBaseline.value?.baselines[0] : undefined;
    return this.span().points.map(() => bps);
  }

  marks() {
    return !this.isLive && live.hasTime && !this.scope.link ? this.#marks.value?.all : undefined;
  }

  /** @returns {Span} */
  span() {
    if (!this.isLive) return this.history()?.span ?? span(new Map(), ...this.#bounds(), this.#step);
    const pushed = live.span("traffic");
    return this.scope.isUnowned ? { ...pushed, points: pushed.points.map(() => undefined) } : pushed;
  }

  /** Whether the charts show exactly the scope. Series of minutes go no narrower than a row. */
  isOfScope() {
    const [network, { within }] = [this.history()?.network, this.scope];
    return !network || target(network) === within;
  }

  remark() {
    if (this.isLive) return "";
    if (this.#history.error) return this.#whyNoMinute();
    const marked = this.#marks.error
      ? `Attacks are not marked: ${this.#marks.error}.`
      : this.marks() && this.#marks.value?.isCutShort && `Only the latest ${MOST_MARKS} attacks are marked.`;
    const words = [
      !this.isOfScope() && `The charts show all of ${this.history()?.network}.`,
      `Each step is the mean of ${this.#step === 60 ? "a minute" : duration(1000 * this.#step)}.`,
      marked,
      this.#filters.by === "interface" && "The charts show all traffic to customers.",
      `Drag to zoom, or click a step to ${this.#step === 60 ? "break it down" : "open it"}.`,
    ];
    return words.filter(Boolean).join(" ");
  }

  #whyNoMinute() {
    if (this.#history.error) return `The saved minutes cannot be read: ${this.#history.error}.`;
    if (this.history()?.note) return "It was not counted in this range.";
    return this.history() ? "No minute is saved in this range." : "Loading…";
  }

  /** @returns {Moment} */
  moment() {
    if (this.isLive && this.scope.isUnowned)
      return { step: 1, protocols: [], error: "It is no customer's, so its traffic is not counted." };
    const isPresent = this.isLive && this.at === undefined;
    if (isPresent && live.uncounted) return { step: 1, protocols: [], error: live.uncounted };
    const epoch =
      this.at ?? (this.isLive ? current(this.span())?.epoch : this.history()?.summary?.last_minute);
    if (epoch === undefined) return { step: 1, protocols: [], error: this.isLive ? "" : this.#whyNoMinute() };
    const pushed = live.seconds.traffic.get(epoch);
    if (pushed) {
      const moment = { step: 1, point: pushed, protocols: protocolsOf(pushed), isPushed: true };
      if (!isPresent) return moment;
      const { surge, rows } = withSurges(this.span(), pushed);
      const byProtocol = live.seconds.protocols.get(epoch);
      if (byProtocol?.rows === moment.protocols)
        moment.protocols = withSurges(live.span("protocols"), byProtocol).rows;
      return { ...moment, point: { ...pushed, rows }, surge };
    }
    if (this.#fetched?.epoch !== epoch)
      this.#fetched = { epoch, answer: new Answer(() => this.#loadMoment(epoch), HISTORY_LIFE_MS) };
    return this.#fetched.answer.value ?? { step: 1, protocols: [], error: this.#fetched.answer.error };
  }

  /** A link to a second outlives the second, and then shows its minute. @param {number} epoch */
  async #loadMoment(epoch) {
    try {
      if (this.isLive) return await this.#loadPeriod(`windows/${epoch}`, 1);
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 404)) throw error;
    }
    return this.#loadPeriod(`minutes/${minuteOf(epoch)}`, 60).catch((error) => {
      if (error instanceof Refusal)
        error.message = error.message.replace(
          /^minute \d+/,
          `The minute of ${day(1000 * epoch)}, ${minute(1000 * epoch)}`,
        );
      throw error;
    });
  }

  /** An idle second or minute looks like one from before the row was added, but a series tells them apart.
   * @param {number} from @param {number} step */
  async #wasCounted(from, step) {
    const path = step === 1 ? "series/seconds" : "series/minutes";
    const { points } = await call("GET", path, { ...this.scope.query, from, to: from + step });
    return points[0].status !== null;
  }

  /** @param {string} path @param {number} step @returns {Promise<Moment>} */
  async #loadPeriod(path, step) {
    const ask = (/** @type {Query} */ filters) => call("GET", path, { ...this.scope.query, ...filters });
    /** @type {WindowReport[]} */
    const [report, { rows: protocols }] = await Promise.all([
      ask({ ...this.#filters, limit: ROWS }),
      ask({ by: "protocol" }),
    ]);
    const counted = protocols.filter(({ key }) => key === (this.#filters.protocol ?? key));
    const sum = (/** @type {keyof Count} */ unit) => counted.reduce((sum, row) => sum + row[unit], 0);
    const count = { records: sum("records"), packets: sum("packets"), bytes: sum("bytes") };
    const isEmptyForGood = count.records === 0 && (report.saved ?? report.status !== "open");
    if (isEmptyForGood && !(await this.#wasCounted(report.epoch, step)))
      return { step, protocols: [], error: "It was not counted then." };
    const status = report.superseded ? "partial" : report.status;
    return { step, protocols, point: { ...report, status, count, exact: counted.every((row) => row.exact) } };
  }
}
