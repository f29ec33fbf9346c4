// A real cluster on loopback, a process for each node, and routers whose traffic the tests choose.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Router } from "./router.js";

const BINARY = process.env.FLOODWALL ?? join(import.meta.dirname, "../../../../target/debug/floodwall");
const PORTS = 48;
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 120_000);
/** Long enough for a whole minute to begin, end and be saved. */
export const MINUTE_PATIENCE_MS = 240_000;

/** @template T @param {string} what @param {() => Promise<T>} probe @returns {Promise<NonNullable<T>>} */
export async function eventually(what, probe, patienceMs = PATIENCE_MS) {
  for (const giveUp = Date.now() + patienceMs; Date.now() < giveUp; await sleep(100)) {
    const found = await probe();
    if (found) return found;
  }
  throw new Error(`gave up waiting until ${what}`);
}

/** A range below the kernel's own, and below those of the Rust tests. @param {number} lane */
async function freePorts(lane) {
  const base = 9000 + 500 * lane + randomInt(500 - PORTS);
  const isFree = (/** @type {number} */ port) =>
    new Promise((resolve) => {
      const server = createServer().on("error", () => resolve(false));
      server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
    });
  return (
    (await Promise.all(Array.from({ length: PORTS }, (_, offset) => isFree(base + offset)))).every(Boolean) &&
    base
  );
}

export class Cluster {
  folder = mkdtempSync(join(tmpdir(), "floodwall-dashboard-"));
  #dir = join(this.folder, "cluster");
  /** @type {Map<string, import("node:child_process").ChildProcess>} */
  #processes = new Map();
  /** @type {{ name: string, http: string, data_dir: string, flows?: string }[]} */
  #nodes = [];
  #lane;
  token = "";
  readOnlyToken = "";
  /** Each exports to the collector with its own number. */
  routers;

  /** @param {number} lane from 0 to 21, and another for each file of tests, as they run side by side */
  constructor(lane, routers = 1) {
    this.#lane = lane;
    this.routers = Array.from({ length: routers }, (_, number) => new Router(`127.0.0.${number + 1}`));
  }

  /** @param {string} customers the customer file's text @param {{ options?: string[], config?: (text: string) => string }} [setup] */
  async start(customers, { options = [], config = (text) => text } = {}) {
    const [file, port] = [
      join(this.folder, "customers.csv"),
      await eventually("ports are free", () => freePorts(this.#lane)),
    ];
    writeFileSync(file, customers);
    await this.output("init", "--customers", file, "--collectors", "2", "--base-port", `${port}`, ...options);
    this.edit("floodwall.toml", config);
    this.#nodes = JSON.parse(await this.output("nodes", "--json"));
    this.token = (await this.output("token")).trim();
    this.readOnlyToken = (await this.output("token", "--read-only")).trim();
    this.#nodes.forEach(({ name }) => this.run(name));
    await this.ready();
    const collectors = this.#nodes.flatMap((node) => node.flows ?? []);
    this.routers.forEach((router, number) => router.start(collectors[number]));
  }

  async stop() {
    this.routers.forEach((router) => router.stop());
    await Promise.all([...this.#processes.keys()].map((name) => this.kill(name)));
    rmSync(this.folder, { recursive: true });
  }

  async ready() {
    for (const { name, http } of this.#nodes) {
      await eventually(`${name} is healthy`, () =>
        fetch(`${http}/healthz`).then(
          ({ ok }) => ok,
          () => false,
        ),
      );
    }
  }

  /** @param {string} name */
  url(name) {
    return `${this.#nodes.find((node) => node.name === name)?.http}/`;
  }

  /** A `GET`, or with a body a `POST`. @param {string} name @param {string} path @param {object} [body] @returns {Promise<any>} */
  async get(name, path, body) {
    const request = { headers: { authorization: `Bearer ${this.token}` }, method: body ? "POST" : "GET" };
    const answer = await fetch(`${this.url(name)}api/v1/${path}`, { ...request, body: JSON.stringify(body) });
    return JSON.parse((await answer.text()) || "null");
  }

  /** @param {string} name */
  run(name) {
    const env = { ...process.env, FLOODWALL_PARENT: `${process.pid}` };
    this.#processes.set(name, spawn(BINARY, ["run", this.#dir, name], { env, stdio: "ignore" }));
  }

  /** Returns once the node has stopped: on a busy machine it runs on after the signal. @param {string} name */
  async pause(name) {
    this.signal(name, "SIGSTOP");
    const status = `/proc/${this.#processes.get(name)?.pid}/status`;
    await eventually(`${name} is paused`, async () => /^State:\s+T/m.test(readFileSync(status, "utf8")));
  }

  /** @param {string} name */
  async kill(name) {
    const child = this.#processes.get(name);
    this.#processes.delete(name);
    if (child?.kill("SIGKILL")) await once(child, "exit");
  }

  /** @param {string} name @param {"SIGSTOP" | "SIGCONT"} signal */
  signal(name, signal) {
    this.#processes.get(name)?.kill(signal);
  }

  /** Runs a subcommand on the cluster's folder. It does not hold up the routers. @param {string} subcommand @param {string[]} options */
  command(subcommand, ...options) {
    /** @type {Promise<{ code: number, out: string, error: string }>} */
    const done = new Promise((resolve) =>
      execFile(BINARY, [subcommand, this.#dir, ...options], { cwd: this.folder }, (failure, out, error) =>
        resolve({ code: Number(failure?.code ?? 0), out, error }),
      ),
    );
    return done;
  }

  /** What a subcommand prints. It must succeed. @param {string} subcommand @param {string[]} options */
  async output(subcommand, ...options) {
    const { code, out, error } = await this.command(subcommand, ...options);
    assert.equal(code, 0, error);
    return out;
  }

  /** Waits until a subcommand prints something. @param {RegExp} pattern @param {string} subcommand @param {string[]} options */
  prints(pattern, subcommand, ...options) {
    return eventually(`${subcommand} prints ${pattern}`, async () => {
      const done = await this.command(subcommand, ...options);
      return pattern.test(done.out) ? done : null;
    });
  }

  /** @param {string} name a file in the cluster's folder @param {(text: string) => string} change */
  edit(name, change) {
    writeFileSync(join(this.#dir, name), change(readFileSync(join(this.#dir, name), "utf8")));
  }

  /** @param {string} name */
  wipe(name) {
    rmSync(resolve(this.#dir, `${this.#nodes.find((node) => node.name === name)?.data_dir}`), {
      recursive: true,
    });
  }
}
