// A real cluster on loopback, a process for each node, and one router whose traffic the tests choose.

import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const BINARY = process.env.FLOODWALL ?? join(import.meta.dirname, "../../../target/debug/floodwall");
const PORTS = 32;
const SAMPLING = 100;
const DATAGRAM_MS = 10;
/** Long enough for the first minute to end and be saved. */
export const PATIENCE_MS = 120_000;

/** @template T @param {string} what @param {() => Promise<T>} probe @returns {Promise<NonNullable<T>>} */
export async function eventually(what, probe) {
  for (const giveUp = Date.now() + PATIENCE_MS; Date.now() < giveUp; await sleep(100)) {
    const found = await probe();
    if (found) return found;
  }
  throw new Error(`gave up waiting until ${what}`);
}

/** A range below the kernel's own, and below those of the Rust tests. */
async function freePorts() {
  const base = randomInt(10_000, 20_000 - PORTS);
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
  #folder = mkdtempSync(join(tmpdir(), "floodwall-dashboard-"));
  #dir = join(this.#folder, "cluster");
  /** @type {Map<string, import("node:child_process").ChildProcess>} */
  #processes = new Map();
  /** @type {{ name: string, http: string, flows?: string }[]} */
  #nodes = [];
  #socket = createSocket("udp4");
  #sequence = 0;
  token = "";
  readOnlyToken = "";
  /** @type {NodeJS.Timeout | undefined} */
  #exporting;
  /** The sampled packets that each datagram reports for each address. @type {Map<string, number>} */
  traffic = new Map();

  /** @param {string} customers the customer file's text */
  async start(customers) {
    const file = join(this.#folder, "customers.csv");
    writeFileSync(file, customers);
    this.#command(
      "init",
      "--customers",
      file,
      "--collectors",
      "2",
      "--base-port",
      `${await eventually("ports are free", freePorts)}`,
    );
    this.#nodes = JSON.parse(this.#command("nodes", "--json"));
    this.token = this.#command("token").trim();
    this.readOnlyToken = this.#command("token", "--read-only").trim();
    this.#nodes.forEach(({ name }) => this.run(name));
    await this.ready();
    const [host, port] = `${this.#nodes.find((node) => node.flows)?.flows}`.split(":");
    this.#exporting = setInterval(() => this.#socket.send(this.#datagram(), Number(port), host), DATAGRAM_MS);
  }

  async stop() {
    clearInterval(this.#exporting);
    this.#socket.close();
    await Promise.all([...this.#processes.keys()].map((name) => this.kill(name)));
    rmSync(this.#folder, { recursive: true });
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

  /** @param {string} name @param {string} path @returns {Promise<any>} */
  async get(name, path) {
    return (
      await fetch(`${this.url(name)}api/v1/${path}`, { headers: { authorization: `Bearer ${this.token}` } })
    ).json();
  }

  /** @param {string} name */
  run(name) {
    const env = { ...process.env, FLOODWALL_PARENT: `${process.pid}` };
    this.#processes.set(name, spawn(BINARY, ["run", this.#dir, name], { env, stdio: "ignore" }));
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

  /** Leaves a gap in the router's sequence numbers. */
  loseRecords() {
    this.#sequence += 50;
  }

  /** @param {string} subcommand @param {string[]} options */
  #command(subcommand, ...options) {
    return execFileSync(BINARY, [subcommand, this.#dir, ...options], { encoding: "utf8" });
  }

  /** NetFlow v5, with a record of 500-byte UDP packets for each address. */
  #datagram() {
    const [now, bytes] = [Date.now(), Buffer.alloc(24 + 48 * this.traffic.size)];
    const uptime = 1_000_000 + now - Math.floor(performance.timeOrigin);
    bytes.writeUInt16BE(5, 0);
    bytes.writeUInt16BE(this.traffic.size, 2);
    [uptime, Math.floor(now / 1000), (now % 1000) * 1e6, this.#sequence].forEach((word, index) =>
      bytes.writeUInt32BE(word, 4 + 4 * index),
    );
    bytes.writeUInt16BE(0x4000 | SAMPLING, 22);
    [...this.traffic].forEach(([address, packets], index) => {
      const record = bytes.subarray(24 + 48 * index);
      record.set([192, 0, 2, 1, ...address.split(".").map(Number)]);
      [packets, 500 * packets, uptime, uptime].forEach((word, index) =>
        record.writeUInt32BE(word, 16 + 4 * index),
      );
      record.writeUInt16BE(40_000, 32);
      record.writeUInt16BE(443, 34);
      record[38] = 17;
    });
    this.#sequence += this.traffic.size;
    return bytes;
  }
}
