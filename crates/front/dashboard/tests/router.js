// A router that exports NetFlow v5, and whose traffic the tests choose.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";

const SAMPLING = 100;
const DATAGRAM_MS = 10;
const STALL_MS = 300;
const [TCP, UDP, SYN] = [6, 17, 2];

export class Router {
  #socket = createSocket("udp4");
  #sequence = 0;
  /** @type {NodeJS.Timeout | undefined} */
  #exporting;
  /** The sampled packets that each datagram reports for each address. One stands for 10,000 a second. @type {Map<string, number>} */
  traffic = new Map();
  /** The addresses that get SYNs. The others get UDP. @type {Set<string>} */
  syns = new Set();
  isSilent = false;
  /** Where it sends each datagram, as `host:port`. @type {string[]} */
  collectors = [];
  /** How long after its packets a record is exported. */
  lagMs = 0;
  source = "192.0.2.1";
  /** The SNMP index by which its traffic comes in. */
  interface = 0;
  announcesRate = true;
  /** Adds 12,000 records a second, scattered over the even addresses of 198.18.128.0/17. */
  isScattering = false;
  /** A busy machine has held it up for so long that the cluster rightly takes it for a late router. */
  hasStalled = false;

  /** @param {string} address its own, on loopback */
  constructor(address) {
    this.address = address;
    this.#socket.bind(0, address);
  }

  /** A late timer sends more datagrams, so that the rates hold on a busy machine. @param {string} collector `host:port` */
  start(collector) {
    this.collectors = [collector];
    let sentAt = Date.now();
    this.#exporting = setInterval(() => {
      this.hasStalled ||= Date.now() - sentAt > STALL_MS;
      for (; sentAt + DATAGRAM_MS <= Date.now(); sentAt += DATAGRAM_MS)
        for (const traffic of this.isSilent ? [] : [this.traffic, ...(this.isScattering ? scatter() : [])])
          this.#send(this.#datagram(traffic, sentAt + DATAGRAM_MS - this.lagMs));
    }, DATAGRAM_MS / 2);
  }

  /** @param {Buffer} datagram */
  #send(datagram) {
    for (const [host, port] of this.collectors.map((it) => it.split(":")))
      this.#socket.send(datagram, Number(port), host);
  }

  stop() {
    clearInterval(this.#exporting);
    this.#socket.close();
  }

  /** Leaves a gap in the sequence numbers. */
  loseRecords() {
    this.#sequence += 50;
  }

  /** NetFlow v5, with a record of 500-byte packets for each address. @param {Map<string, number>} traffic @param {number} flowsAt */
  #datagram(traffic, flowsAt) {
    const [now, bytes] = [Date.now(), Buffer.alloc(24 + 48 * traffic.size)];
    const uptime = 1_000_000 + now - Math.floor(performance.timeOrigin);
    bytes.writeUInt16BE(5, 0);
    bytes.writeUInt16BE(traffic.size, 2);
    [uptime, Math.floor(now / 1000), (now % 1000) * 1e6, this.#sequence].forEach((word, index) =>
      bytes.writeUInt32BE(word, 4 + 4 * index),
    );
    bytes.writeUInt16BE(this.announcesRate ? 0x4000 | SAMPLING : 0, 22);
    [...traffic].forEach(([address, packets], index) => {
      const record = bytes.subarray(24 + 48 * index);
      record.set(`${this.source}.${address}`.split(".").map(Number));
      [packets, 500 * packets, uptime - now + flowsAt, uptime - now + flowsAt].forEach((word, index) =>
        record.writeUInt32BE(word, 16 + 4 * index),
      );
      record.writeUInt16BE(this.interface, 12);
      record.writeUInt16BE(40_000, 32);
      record.writeUInt16BE(443, 34);
      record.set(this.syns.has(address) ? [SYN, TCP] : [0, UDP], 37);
    });
    this.#sequence += traffic.size;
    return bytes;
  }
}

/** Four full datagrams. */
function scatter() {
  const address = () => `198.18.${randomInt(128, 256)}.${2 * randomInt(128)}`;
  return Array.from({ length: 4 }, () => new Map(Array.from({ length: 30 }, () => [address(), 1])));
}
