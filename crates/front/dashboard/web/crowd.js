// The windows of one browser share six connections to a controller. If streams held them all, every other request
// would hang, so only the oldest few windows hold one.

const MOST_STREAMS = 4;
const CALL_MS = 500;
/** A window that has not called for this long has been closed or hidden. */
const GONE_MS = 3000;

export class Crowd {
  /** Windows rank by it, the oldest first. */
  #rank = Date.now() + Math.random();
  /** When each older window last called. @type {Map<number, number>} */
  #elders = new Map();
  #leave = () => {};

  get mayHoldStream() {
    for (const [rank, at] of this.#elders) if (performance.now() - at > GONE_MS) this.#elders.delete(rank);
    return this.#elders.size < MOST_STREAMS;
  }

  join() {
    const channel = new BroadcastChannel("floodwall.streams");
    channel.onmessage = ({ data: rank }) => rank < this.#rank && this.#elders.set(rank, performance.now());
    const calling = setInterval(() => channel.postMessage(this.#rank), CALL_MS);
    this.#leave = () => {
      clearInterval(calling);
      channel.close();
    };
  }

  leave() {
    this.#leave();
  }
}
