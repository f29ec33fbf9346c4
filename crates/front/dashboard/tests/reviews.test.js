// A block does what its review showed, or is refused. The audit log then says what it did.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER, agree, press, see, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps,host_bps,action
A customer with a long name,198.18.0.0/16,200k,100G,
limited,198.19.0.0/24,200k,,rate-limit 300M
steady,198.19.1.0/24,200k,,rate-limit 300M
`;

const cluster = new Cluster(11);
cluster.routers[0].traffic.set("198.18.3.7", 1);
const { signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS));

/** @param {string} target @param {Parameters<typeof signedIn>[1]} [prepare] */
async function form(target, prepare) {
  const page = await signedIn("", prepare);
  await press(page, "Block…");
  await page.getByLabel("Address or network").fill(target);
  return page;
}

/** @param {string} from @param {string} to */
async function reload(from, to) {
  cluster.edit("customers.csv", (text) => text.replace(from, to));
  await cluster.output("reload");
}

test("a block is refused if its row's action, its owner or its suppression has changed since the review", async () => {
  const suppress = async () => {
    const { id } = await cluster.get(SERVER, "rules", { target: "198.19.0.5" });
    await cluster.output("rules", "withdraw", id, "--suppress", "1h");
  };
  const changes = [() => reload("rate-limit 300M", "drop"), () => reload("limited,", "newcomer,"), suppress];
  for (const change of changes) {
    const page = await form("198.19.0.5");
    await press(page, "Review…");
    await see(page, "which belongs to", "dialog");
    await change();
    await agree(page, "Block");
    await see(page, /has changed; look again/, "dialog");
    // The withdrawn rule is listed until every edge has removed it.
    const { rules } = await cluster.get(SERVER, "rules?within=198.19.0.5");
    assert.ok(rules.every((/** @type {Rule} */ rule) => rule.state === "withdrawing"));
  }
});

test("a rate limit under a wider drop is said to be overridden, in its review and afterwards", async () => {
  await cluster.get(SERVER, "rules", { target: "198.18.5.0/24", matches: ["udp"] });
  const page = await form("198.18.5.9");
  await page.getByLabel("Or only these matches").fill("udp dst-port 53");
  await page.getByLabel("Action").selectOption("limit");
  await page.getByLabel("Mbit/s").fill("50");
  await press(page, "Review…");
  await see(page, "But the rule on 198.18.5.0/24 drops all of udp dst-port 53", "dialog");
  await agree(page, "Block");
  await see(page, /^overridden$/, ".trail");
  assert.match(await cluster.output("rules"), /overridden.*drops all of udp dst-port 53/);
});

test("a rate that no longer applies does not stop a review", async () => {
  const page = await form("198.18.6.9");
  await page.getByLabel("Action").selectOption("limit");
  await page.getByLabel("Mbit/s").fill("2000000000");
  await page.getByLabel("Action").selectOption("drop");
  await press(page, "Review…");
  await see(page, "Every edge will drop all traffic", "dialog");
});

test("a review that is cancelled opens no dialog when its answer comes", async () => {
  /** @type {import("playwright-core").Route[]} */
  const held = [];
  const page = await form("198.18.6.10", (page) =>
    page.route("**/rules/review", (route) => held.push(route)),
  );
  await press(page, "Review…");
  const route = await eventually("the review is asked for", async () => held[0]);
  await agree(page, "Cancel");
  const answered = page.waitForEvent("requestfinished", (request) => request === route.request());
  await route.continue();
  await answered;
  // A later request of the page's is answered after that one has been handled.
  await page.evaluate(() => fetch("/healthz").then((answer) => answer.text()));
  assert.equal(await page.locator("dialog").count(), 0);
});

test("the audit log gives a row's rate limit and a removed order, and finds a customer's reloads and a match", async () => {
  const limit = { target: "198.18.7.1", matches: ["udp src-port 19"], rate_limit_bps: 1e6, by: "ana" };
  await cluster.get(SERVER, "rules", limit);
  await cluster.get(SERVER, "rules", { target: "198.18.7.1", matches: ["udp"] });
  await cluster.get(SERVER, "rules", { target: "198.19.1.5" });
  await reload("steady,198.19.1.0/24,200k", "steady,198.19.1.0/24,250k");
  const found = (/** @type {string} */ text) => cluster.output("audit", "--search", text);
  assert.match(await found("udp src-port 19"), /: udp; removed chargen over 1\.00 Mbps by operator for ana/);
  assert.match(await found("steady"), /reload .*1 changed; rows of steady.*\n.*block .*: all over 300 Mbps/);
  assert.doesNotMatch(await found("steady"), /newcomer/);
});

test("at 1,280 px, a row whose figures are ranges keeps Withdraw in the window", async () => {
  await cluster.get(SERVER, "rules", { target: "198.18.200.200", matches: ["udp"], rate_limit_bps: 1e9 });
  // Real counters leave a range only in seconds that are complete, which a busy machine may not have.
  const page = await signedIn("attacks?q=198.18.200.200", (page) =>
    page.addInitScript(() => {
      const [parse, second] = [
        JSON.parse,
        (/** @type {number} */ packets) => ({ packets, bytes: 500 * packets }),
      ];
      const ranges = {
        offered: second(730_000),
        offered_at_most: second(1_340_000),
        load: 3.6,
        load_at_most: 6.7,
        dropping: second(610_000),
      };
      JSON.parse = (text) =>
        parse(text, (key, value) => (key === "live" && value ? { ...value, ...ranges } : value));
    }),
  );
  const row = page.locator("tr", { hasText: /pps to .*bit\/s to / });
  const box = await eventually("a row with ranges", () => row.getByRole("button").boundingBox());
  assert.ok(box.x + box.width <= 1280, `Withdraw ends at ${box.x + box.width} px`);
});

test("a past record whose rule went on in another says so", async () => {
  await cluster.get(SERVER, "rules", { target: "198.19.1.77" });
  await reload("steady,", "successor,");
  await see(await signedIn("attacks?show=past&q=198.19.1.77"), "its rule went on in another", "tbody");
});
