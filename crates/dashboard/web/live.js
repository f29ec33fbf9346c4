// The controller's event stream, and how old what it has brought is.
//
// Age is judged here and not by the server, which cannot report its own death. The page keeps the server's
// time running on its own timers, so the clock of the viewer's machine may be set to anything.

import { describe, send } from "./api.js";

/** Under five seconds, by enough for a busy browser to draw the flag. */
const STALE_AFTER_MS = 4000;
export const KEPT_SECONDS = 120;
/** A connection that has brought nothing for this long is given up for a new one. */
const SILENCE_MS = 2500;
const RETRY_MS = 500;
/** A new connection sets the clock again, so drift never adds up. */
const LONGEST_CONNECTION_MS = 600_000;

/** @typedef {Map<number, Point>} Points */

class Live {
  /** Whether the token may change things. */
  operator = false;
  /** @type {Pulse | undefined} */
  pulse;
  /** The view's topics. @type {{ health?: Health, rules?: RulePage, rule?: Story | null }} */
  latest = {};
  /** @type {Record<string, Points>} */
  seconds = { traffic: new Map(), protocols: new Map() };
  /** Why a topic, or under `stream` the connection, brings no news. @type {Map<string, string>} */
  errors = new Map();

  /** The server's time that each topic's newest data describes. @type {Map<string, number>} */
  #asOf = new Map();
  /** @type {string[]} */
  #topics = [];
  #wanted = "";
  #watchedSince = 0;
  #heardAt = 0;
  #filledFrom = Infinity;
  #clock = { server: Date.now(), steady: performance.now(), wall: Date.now() };
  #stop = new AbortController();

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

  /** @param {string[]} topics @param {Query} query */
  watch(topics, query) {
    this.stop();
    this.#topics = ["pulse", ...topics];
    const parameters = { ...query, topics: this.#topics.join() };
    if (this.#wanted !== JSON.stringify(parameters)) {
      this.#wanted = JSON.stringify(parameters);
      this.#watchedSince = performance.now();
      this.latest = {};
      this.#filledFrom = Infinity;
      Object.values(this.seconds).forEach((points) => points.clear());
      for (const topic of topics) [this.#asOf, this.errors].forEach((known) => known.delete(topic));
    }
    this.#keepConnected(parameters, this.#stop.signal);
  }

  stop() {
    this.#stop.abort();
    this.#stop = new AbortController();
  }

  /** @param {Query} parameters @param {AbortSignal} stopped */
  async #keepConnected(parameters, stopped) {
    while (!stopped.aborted) {
      try {
        await this.#listen(parameters, stopped);
      } catch (error) {
        if (stopped.aborted) return;
        this.errors.set("stream", describe(error));
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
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
      while (performance.now() - asked.steady < LONGEST_CONNECTION_MS) {
        const { value, done } = await reader.read();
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
      }
    } finally {
      clearTimeout(watchdog);
      hangUp.abort();
    }
  }

  /** @param {string} topic @param {{ at: number, value?: any, error?: string }} data @param {{ steady: number, wall: number }} asked */
  #handle(topic, { at, value, error }, asked) {
    this.#heardAt = performance.now();
    // True time has stepped forward, or this machine's timers run slow.
    this.#clock.server += Math.max(0, at - this.now());
    if (topic === "hello") {
      // The server read its clock after it was asked, so this errs on the side of calling data old.
      this.#clock = { server: at, ...asked };
      this.operator = value.operator;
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
    if (point.status === null) return;
    points.set(point.epoch, point);
    for (const epoch of points.keys()) if (epoch < point.epoch - KEPT_SECONDS) points.delete(epoch);
    if (end > (this.#asOf.get(topic) ?? 0)) {
      this.#asOf.set(topic, end);
      this.errors.delete(topic);
    }
  }
}

export const live = new Live();
