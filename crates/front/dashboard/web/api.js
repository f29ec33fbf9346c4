// Requests to the controller that served the page.

import { queryString } from "./route.js";

const TOKEN = "floodwall.token";
const PATIENCE_MS = 15_000;

export const token = {
  get: () => localStorage.getItem(TOKEN),
  /** @param {string} value */
  set: (value) => localStorage.setItem(TOKEN, value),
  forget: () => localStorage.removeItem(TOKEN),
};

/**
 * With no token, a proxy may have signed the user in. The controller then wants proof that no other site made the request.
 * @param {string | null} held
 */
function credentials(held) {
  return { "x-requested-with": "floodwall", ...(held && { authorization: `Bearer ${held}` }) };
}

/** The controller answered, and said no. */
export class Refusal extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The key of the change that a dialog is sending. @type {string | undefined} */
let changeKey;

/**
 * Returns a function that runs each try at one change. The controllers make that change at most once, if the try sends it before it
 * waits for anything.
 */
export function oneChange() {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return (/** @type {() => Promise<unknown>} */ attempt) => {
    changeKey = key;
    try {
      return attempt();
    } finally {
      changeKey = undefined;
    }
  };
}

/** @param {string} path @param {Query} query @param {RequestInit} init */
export async function send(path, query, init) {
  const headers = { ...credentials(token.get()), ...(changeKey && { "idempotency-key": changeKey }) };
  const response = await fetch(`api/v1/${path}${queryString(query)}`, {
    ...init,
    headers,
    cache: "no-store",
  });
  if (response.ok) return response;
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  const { error } = await response.json().catch(() => ({ error: `HTTP ${response.status}` }));
  throw new Refusal(response.status, error);
}

/** @param {string} method @param {string} path @param {Query} query @param {object} [body] @returns {Promise<any>} */
export async function call(method, path, query = {}, body) {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  return (await send(path, query, { method, signal, body: body && JSON.stringify(body) })).json();
}

/**
 * @param {string | null} candidate a token, or null for a proxy's sign-in
 * @param {(why: string) => void} [onForbidden] is told why a user who is known may not come in
 */
export async function isAccepted(candidate, onForbidden) {
  const request = {
    headers: credentials(candidate),
    signal: AbortSignal.timeout(PATIENCE_MS),
  };
  try {
    const response = await fetch("api/v1/whoami", request);
    if (response.status === 403) onForbidden?.((await response.json()).error);
    return response.ok;
  } catch {
    return false;
  }
}

/** @param {unknown} error */
export function describe(error) {
  return error instanceof Refusal ? error.message : "the controller did not answer";
}

/**
 * An answer that is fetched when it is first read, and again whenever it is read after `lifeMs`.
 * A view reads it as it draws, so nothing is fetched for a view that has closed.
 * @template T
 */
export class Answer {
  /** @type {T | undefined} */
  #value;
  #dueAt = 0;
  #load;
  #lifeMs;
  /** Why the last try failed. */
  error = "";

  /** @param {() => Promise<T>} load @param {number} lifeMs */
  constructor(load, lifeMs) {
    this.#load = load;
    this.#lifeMs = lifeMs;
  }

  /** Changes how long the next answers last. @param {number} ms */
  set lifeMs(ms) {
    this.#lifeMs = ms;
  }

  get value() {
    if (performance.now() >= this.#dueAt) this.#refresh();
    return this.#value;
  }

  async #refresh() {
    this.#dueAt = Infinity;
    try {
      [this.#value, this.error] = [await this.#load(), ""];
    } catch (error) {
      [this.#value, this.error] = [undefined, describe(error)];
    }
    this.#dueAt = performance.now() + (this.error ? Math.min(this.#lifeMs, 3000) : this.#lifeMs);
    dispatchEvent(new Event("news"));
  }
}
