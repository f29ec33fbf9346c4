// The controller's event stream, and how old what it has brought is.
//
// Age is judged here and not by the server, which cannot report its own death. The page keeps the server's
// time running on its own timers, so the clock of the viewer's machine may be set to anything.

import { Refusal, describe, send } from "./api.js";
import { Crowd } from "./crowd.js";
import { current, span } from "./series.js";

/** Under five seconds, by enough for a busy browser to draw the flag. */
const STALE_AFTER_MS = 4000;
export const KEPT_SECONDS = 120;
/** A connection that has brought nothing for this long is given up for a new one. */
const SILENCE_MS = 2500;
const RETRY_MS = 500;
/** A new connection sets the clock again, so drift never adds up. */
const LONGEST_CONNECTION_MS = 600_000;
/** It is set again sooner if it may be out by this much. */
const [CLOCK_DOUBT_MS, DOUBTED_CONNECTION_MS] = [500, 10_000];

/** @typedef {Map<number, Point>} Points */

class Live {
  /** Whether the token may change things. */
  operator = false;
  /** The only customer that it may see. @type {string | null} */
  customer = null;
  /** @type {Pulse | undefined} */
  pulse;
  /** The view's topics. @type {{ health?: Health, rules?: RulePage, rule?: Story | null }} */
  latest = {};
  /** @type {Record<string, Points>} */
  seconds = { traffic: new Map(), protocols: new Map() };
  /** Why a topic, or under `stream` the connection, brings no news. @type {Map<string, string>} */
  errors = new Map();
  /** Why the controller will not serve the view as its link describes it. */
  refusal = "";

  /** The server's time that each topic's newest data describes. @type {Map<string, number>} */
  #asOf = new Map();
  /** @type {string[]} */
  #topics = [];
  #wanted = "";
  #watchedSince = 0;
  #heardAt = 0;
  #filledFrom = Infinity;
  /** The newest second of the traffic that has no count though nothing is wrong. @type {Point | undefined} */
  #uncounted;
  #clock = { server: Date.now(), steady: performance.now(), wall: Date.now() };
  #helloTookMs = 0;
  #stop = new AbortController();
  #crowd = new Crowd();

  /** The server's time. The steady clock can stand still while a laptop sleeps, and the wall clock does not. */
  now() {
    const { server, steady, wall } = this.#clock;
    return server + Math.max(performance.now() - steady, Date.now() - wall);
  }

  /** Whether the server has said what time it is. */
  get hasTime() {
    return this.#heardAt > 0;
  }

  get isStale() {
    return this.ageMs() > STALE_AFTER_MS || (this.hasTime && performance.now() - this.#heardAt > SILENCE_MS);
  }

  /** Whether a collector, a router or a shard is away, so that figures of the present are lower bounds. */
  get isBlind() {
    return !!this.pulse?.problems.some((problem) => problem.hides_traffic);
  }

  /** Whether a new chart's earlier seconds are still on their way. */
  get isFillingIn() {
    return this.#filledFrom > this.now() / 1000 - KEPT_SECONDS + 5;
  }

  /** Why the view's traffic is not counted now, if it is not. */
  get uncounted() {
    const newest = this.#uncounted;
    const isCounted = [...this.seconds.traffic.keys()].some((epoch) => epoch >= (newest?.epoch ?? 0) - 2);
    return isCounted ? undefined : newest?.uncounted;
  }

  get isSilent() {
    return this.errors.has("stream") || performance.now() - this.#heardAt > SILENCE_MS;
  }

  /** How far behind the slowest topic is. A topic that has brought nothing is as old as the wait for it. */
  ageMs() {
    const waited = performance.now() - this.#watchedSince;
    return Math.max(
      0,
      ...this.#topics.map((topic) => this.now() - (this.#asOf.get(topic) ?? this.now() - waited)),
    );
  }

  /** The pushed seconds of a topic, up to the newest that should have come. @param {string} topic */
  span(topic) {
    const points = this.seconds[topic];
    // A second is pushed a moment after it ends, and is no gap until it is overdue.
    const to = Math.max(Math.floor(this.now() / 1000) - 1, ...[...points.keys()].map((epoch) => epoch + 1));
    return span(points, to - KEPT_SECONDS, to, 1);
  }

  /** The time since the second ended that the figures of traffic describe. Late routers make it more than `ageMs`. */
  figureAgeMs() {
    const point = !this.uncounted && current(this.span("traffic"));
    return Math.max(this.ageMs(), point ? this.now() - 1000 * (point.epoch + 1) : 0);
  }

  /** @param {string[]} topics @param {Query} query */
  watch(topics, query) {
    this.stop();
    this.#topics = ["pulse", ...topics];
    const parameters = { ...query, topics: this.#topics.join() };
    if (this.#wanted !== JSON.stringify(parameters)) {
      this.#wanted = JSON.stringify(parameters);
      this.#watchedSince = performance.now();
      [this.latest, this.refusal] = [{}, ""];
      [this.#filledFrom, this.#uncounted] = [Infinity, undefined];
      Object.values(this.seconds).forEach((points) => points.clear());
      for (const topic of topics) [this.#asOf, this.errors].forEach((known) => known.delete(topic));
    }
    this.#crowd.join();
    this.#keepConnected(parameters, this.#stop.signal);
  }

  /** Drops what another token has been shown. */
  forget() {
    [this.#wanted, this.pulse, this.customer] = ["", undefined, null];
  }

  stop() {
    this.#crowd.leave();
    this.#stop.abort();
    this.#stop = new AbortController();
  }

  /** @param {Query} parameters @param {AbortSignal} stopped */
  async #keepConnected(parameters, stopped) {
    while (!stopped.aborted) {
      try {
        const isGlance = !this.#crowd.mayHoldStream;
        await this.#listen({ ...parameters, glance: isGlance ? "true" : null }, stopped);
        if (!isGlance) continue;
      } catch (error) {
        if (stopped.aborted) return;
        if (error instanceof Refusal && [400, 403].includes(error.status) && parameters.topics !== "pulse") {
          this.watch([], {});
          this.refusal = error.message;
          return;
        }
        this.errors.set("stream", describe(error));
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }

  /** `EventSource` cannot send a header, and a token does not belong in a URL. @param {Query} parameters @param {AbortSignal} stopped */
  async #listen(parameters, stopped) {
    const [hangUp, asked] = [new AbortController(), { steady: performance.now(), wall: Date.now() }];
    const expectWord = () => setTimeout(() => hangUp.abort(), SILENCE_MS);
    let [watchdog, unfinished] = [expectWord(), ""];
    try {
      const { body } = await send("live", parameters, { signal: AbortSignal.any([stopped, hangUp.signal]) });
      const reader = /** @type {ReadableStream} */ (body).pipeThrough(new TextDecoderStream()).getReader();
      do {
        const { value, done } = await reader.read();
        if (done && parameters.glance) return;
        if (done || stopped.aborted) throw new Error("the stream has ended");
        clearTimeout(watchdog);
        watchdog = expectWord();
        const events = (unfinished + value).split("\n\n");
        unfinished = events.pop() ?? "";
        for (const event of events) {
          const [name, data] = event.split("\n").map((line) => line.slice(line.indexOf(" ") + 1));
          this.#handle(name, JSON.parse(data), asked);
        }
        dispatchEvent(new Event("news"));
      } while (parameters.glance || (this.#crowd.mayHoldStream && this.#isClockGood(asked)));
    } finally {
      clearTimeout(watchdog);
      hangUp.abort();
    }
  }

  /** A wall clock that has run ahead may have been set, or the machine may have slept. @param {{ steady: number, wall: number }} asked */
  #isClockGood({ steady, wall }) {
    const passed = performance.now() - steady;
    const lifeMs = this.#helloTookMs > CLOCK_DOUBT_MS ? DOUBTED_CONNECTION_MS : LONGEST_CONNECTION_MS;
    return passed < lifeMs && Date.now() - wall - passed < CLOCK_DOUBT_MS;
  }

  /** @param {string} topic @param {{ at: number, value?: any, error?: string }} data @param {{ steady: number, wall: number }} asked */
  #handle(topic, { at, value, error }, asked) {
    const hadTime = this.hasTime;
    this.#heardAt = performance.now();
    // True time has stepped forward, or this machine's timers run slow.
    this.#clock.server += Math.max(0, at - this.now());
    if (topic === "hello") {
      // The server read its clock at some time since it was asked. To take the earliest errs on the side of calling
      // data old, by as long as the server was frozen, so the time known so far stands unless it is later still.
      this.#helloTookMs = performance.now() - asked.steady;
      const server = Math.min(at + this.#helloTookMs, hadTime ? this.now() : Infinity);
      this.#clock = { server, steady: performance.now(), wall: Date.now() };
      [this.operator, this.customer] = [value.operator, value.customer];
      this.errors.delete("stream");
    } else if (error !== undefined) {
      if (at > (this.#asOf.get(topic) ?? 0)) this.errors.set(topic, error);
    } else if (topic in this.seconds) {
      this.#handleSecond(topic, value);
    } else {
      if (topic === "pulse") this.pulse = value;
      else Object.assign(this.latest, { [topic]: value });
      this.#asOf.set(topic, at);
      this.errors.delete(topic);
    }
  }

  /** @param {string} topic @param {Point} point */
  #handleSecond(topic, point) {
    const [points, end] = [this.seconds[topic], (point.epoch + 1) * 1000];
    if (topic === "traffic") this.#filledFrom = Math.min(this.#filledFrom, point.epoch);
    if (point.status !== null) points.set(point.epoch, point);
    else if (!point.uncounted) return;
    else if (topic === "traffic" && point.epoch > (this.#uncounted?.epoch ?? 0)) this.#uncounted = point;
    for (const epoch of points.keys()) if (epoch < point.epoch - KEPT_SECONDS) points.delete(epoch);
    if (end > (this.#asOf.get(topic) ?? 0)) {
      this.#asOf.set(topic, end);
      this.errors.delete(topic);
    }
  }
}

export const live = new Live();
