// Where the traffic view's numbers come from: pushed seconds or saved minutes, the newest or a pinned one.

import { Answer, Refusal, call } from "./api.js";
import { minuteOf, minutes } from "./history.js";
import { KEPT_SECONDS, live } from "./live.js";
import { current, span } from "./series.js";

/** @import { Scope } from "./scope.js" */
/** @import { Span } from "./series.js" */
/** The second or minute that the tables describe. @typedef {{ step: number, point?: Point, protocols: Row[], error?: string }} Moment */

export const RANGES = new Map([
  ["", { label: "Live", seconds: KEPT_SECONDS }],
  ["1h", { label: "1 h", seconds: 3600 }],
  ["6h", { label: "6 h", seconds: 6 * 3600 }],
  ["24h", { label: "24 h", seconds: 24 * 3600 }],
  ["7d", { label: "7 d", seconds: 7 * 24 * 3600 }],
]);
const HISTORY_LIFE_MS = 30_000;

/** The pushed seconds of a topic, up to the newest that should have come. @param {string} topic */
export function liveSpan(topic) {
  const points = live.seconds[topic];
  // A second is pushed a moment after it ends, and is no gap until it is overdue.
  const to = Math.max(Math.floor(live.now() / 1000) - 1, ...[...points.keys()].map((epoch) => epoch + 1));
  return span(points, to - KEPT_SECONDS, to, 1);
}

/** @param {string | undefined} text */
const epochOf = (text) => (text && /^\d{1,10}$/.test(text) ? Number(text) : undefined);

export class Source {
  #filters;
  #seconds;
  #end;
  /** @type {Answer<Span>} */
  #history = new Answer(() => this.#loadHistory(), HISTORY_LIFE_MS);
  /** @type {{ epoch: number, answer: Answer<Moment> } | undefined} */
  #fetched;

  /** @param {Scope} scope @param {string} by @param {string | undefined} protocol @param {Record<string, string | undefined>} query */
  constructor(scope, by, protocol, query) {
    this.range = query.range && RANGES.has(query.range) ? query.range : "";
    this.isLive = this.range === "";
    this.at = epochOf(query.at);
    this.scope = scope;
    this.#filters = { by, protocol };
    this.#seconds = RANGES.get(this.range)?.seconds ?? KEPT_SECONDS;
    this.#end = epochOf(query.end);
  }

  /** Where the history ends. It is null when live. */
  end() {
    return this.isLive ? null : minuteOf(this.#end ?? live.now() / 1000);
  }

  /** The ends of the ranges before and after this one. Null is the present. */
  neighbours() {
    const end = this.end() ?? 0;
    return [end - this.#seconds, end + this.#seconds < live.now() / 1000 - 60 ? end + this.#seconds : null];
  }

  /** @returns {Span} */
  span() {
    if (this.isLive) return liveSpan("traffic");
    const [end, canAsk] = [this.end() ?? 0, live.hasTime && (!this.scope.within || this.scope.owner)];
    return (canAsk && this.#history.value) || span(new Map(), end - this.#seconds, end, 60);
  }

  /** Whether the charts show exactly the scope. Series of minutes go no narrower than a row. */
  isOfScope() {
    const { within, owner } = this.scope;
    return this.isLive || !within || owner?.prefix === within;
  }

  remark() {
    if (this.isLive) return "";
    if (this.#history.error) return `The saved minutes cannot be read: ${this.#history.error}.`;
    const { owner } = this.scope;
    const charted = this.isOfScope()
      ? "Each minute's mean."
      : owner
        ? `The charts show all of ${owner.prefix}.`
        : "No one prefix holds all of this network.";
    return `${charted} Click a minute to break it down.`;
  }

  /** @returns {Moment} */
  moment() {
    const { points } = this.span();
    const epoch = this.at ?? (this.isLive ? current(this.span()) : points.findLast(Boolean))?.epoch;
    if (epoch === undefined)
      return { step: 1, protocols: [], error: this.isLive ? "" : "No minute is saved in this range." };
    const pushed = live.seconds.traffic.get(epoch);
    if (pushed) return { step: 1, point: pushed, protocols: live.seconds.protocols.get(epoch)?.rows ?? [] };
    if (this.#fetched?.epoch !== epoch)
      this.#fetched = { epoch, answer: new Answer(() => this.#loadMoment(epoch), HISTORY_LIFE_MS) };
    return this.#fetched.answer.value ?? { step: 1, protocols: [], error: this.#fetched.answer.error };
  }

  #loadHistory() {
    const [{ customer, owner }, end] = [this.scope, this.end() ?? 0];
    const subject = {
      customer: owner?.customer ?? customer,
      prefix: owner?.prefix,
      protocol: this.#filters.protocol,
    };
    return minutes(subject, end - this.#seconds, end);
  }

  /** A link to a second outlives the second, and then shows its minute. @param {number} epoch */
  async #loadMoment(epoch) {
    try {
      if (this.isLive) return await this.#loadPeriod(`windows/${epoch}`, 1);
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 404)) throw error;
    }
    return this.#loadPeriod(`minutes/${minuteOf(epoch)}`, 60);
  }

  /** @param {string} path @param {number} step @returns {Promise<Moment>} */
  async #loadPeriod(path, step) {
    const ask = (/** @type {Query} */ filters) => call("GET", path, { ...this.scope.query, ...filters });
    /** @type {WindowReport[]} */
    const [report, { rows: protocols }] = await Promise.all([ask(this.#filters), ask({ by: "protocol" })]);
    const counted = protocols.filter(({ key }) => key === (this.#filters.protocol ?? key));
    const sum = (/** @type {keyof Count} */ unit) => counted.reduce((sum, row) => sum + row[unit], 0);
    return {
      step,
      protocols,
      point: { ...report, count: { records: sum("records"), packets: sum("packets"), bytes: sum("bytes") } },
    };
  }
}
