// Finding a customer, an audit entry, a record or a node's age.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER, isLive, press, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, MINUTE_PATIENCE_MS, eventually } from "./cluster.js";

const LONG = `Long ${"and longer ".repeat(9)}name`;
const MANY = Array.from({ length: 120 }, (_, n) => `net,10.0.${n}.0/24,`).join("\n");
const CUSTOMERS = `customer,prefix,host_pps\n${MANY}\nnetwork,10.1.0.0/24,\n${LONG},198.18.0.0/16,\nseller,198.19.0.0/24,100k\n`;

const cluster = new Cluster(9);
const [router] = cluster.routers;
router.traffic.set("10.1.0.7", 1);
const { open, signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS));

test("search finds a name beside one with many rows, and the owner of an address's first octets", async () => {
  const page = await signedIn();
  await page.getByLabel("Search").fill("net");
  await see(page, "network", "#found");
  await page.getByLabel("Search").fill("198.18.3");
  await see(page, "198.18.3.0/24", "#found");
  await see(page, /^network of Long/, "#found");
});

test("the audit log is searched by an exact address, by customer and in any letter case, on Enter", async () => {
  for (const target of ["198.18.0.1", "198.18.0.10", "10.1.0.9"])
    await cluster.output("rules", "add", target);
  const subjects = async (/** @type {string} */ query) => {
    const { entries } = await cluster.get(SERVER, `audit?action=block&${query}`);
    return entries.map((/** @type {any} */ entry) => entry.subject.split(" ")[0]);
  };
  assert.deepEqual(await subjects("q=198.18.0.1&by=Operator"), ["198.18.0.1/32"]);
  assert.deepEqual(await subjects("q=LONGER"), ["198.18.0.10/32", "198.18.0.1/32"]);
  const page = await signedIn("settings?tab=audit");
  for (const [text, count] of /** @type {const} */ ([
    ["network", 1],
    ["198.18.0.0/24", 2],
  ])) {
    await page.getByLabel("Text").fill(text);
    await page.getByLabel("Text").press("Enter");
    await eventually(
      `${text} finds ${count}`,
      async () => (await page.locator("tbody tr").count()) === count,
    );
  }
});

test("Past finds a report's reference and refuses a period that ends first, and a block is no attack", async () => {
  const { id } = await cluster.get(SERVER, "rules", { target: "198.18.200.201" });
  await see(await signedIn(`attacks?show=past&q=${id}`), "198.18.200.201", "tbody");
  await see(await signedIn("attacks?show=past&from=2000&to=1000"), "the period ends before it begins");
  const page = await signedIn(`attack?id=${id}`);
  await eventually("it has a title", async () => (await page.title()).includes("Block of 198.18.200.201"));
  assert.ok(await page.locator("#view h1").evaluate((heading) => heading.scrollWidth <= heading.clientWidth));
});

test("a link with a wrong token leaves the other tabs signed in", async () => {
  const first = await signedIn("health");
  await isLive(first);
  const second = await open("#/health?token=wrong", undefined, first.context());
  await see(second, "did not accept this link's token", "#banners");
  await first.reload();
  await isLive(first);
});

test("when a flooded row changes hands, each owner's page has that owner's record", async (t) => {
  router.traffic.set("198.19.0.7", 30);
  const drops = [{ target: "198.19.0.7/32", packets: 30_000, bytes: 15_000_000 }];
  const dropping = setInterval(() => cluster.get("enforcer-0", "drops", { drops }), 100);
  t.after(() => [clearInterval(dropping), router.traffic.delete("198.19.0.7")]);
  const rule = async () => (await cluster.get(SERVER, "rules?within=198.19.0.7")).rules?.[0];
  const { id } = await eventually("it is blocked", rule);
  cluster.edit("customers.csv", (text) => text.replace("seller", "buyer"));
  await cluster.output("reload");
  await eventually("it has changed hands", async () => (await rule()).live.attack_id !== id);

  const page = await signedIn(`attack?id=${id}`);
  await see(page, "seller", ".trail");
  assert.equal((await cluster.get(SERVER, `attacks/${id}`)).edges_complete, false);
  await page.getByRole("link", { name: "It goes on in another record" }).click();
  await see(page, "buyer", ".trail");
  await seeFigure(page, "Dropped at the edge", /[1-9].* packets in all/);
  await cluster.output("rules", "withdraw", id);
  await see(page, "This record has only the sum of the edges' drops.");
});

test("limits that were learned before the plan changed are to be learned again", async () => {
  const from = Math.floor(Date.now() / 1000) - 3600;
  await eventually(
    "a minute is saved",
    async () => (await cluster.get(SERVER, `suggestions?from=${from}`)).slices,
    MINUTE_PATIENCE_MS,
  );
  const page = await signedIn("settings");
  await page.getByRole("link", { name: "Learn limits" }).click();
  await page.getByLabel("Period").selectOption("3600");
  await press(page, "Learn and preview");
  await see(page, /^Now: /);
  const color = (/** @type {string} */ selector) =>
    page
      .locator(selector)
      .first()
      .evaluate((it) => getComputedStyle(it).color);
  assert.notEqual(await color(".empty.warn"), await color(".empty:not(.warn)"));
  await cluster.output("customer", "set", "network", "10.1.0.0/24", "host_bps=11G");
  await press(page, "Apply…");
  await see(page, /These limits are based on plan \d.* Learn them again\./);
});

test("a controller that restarts knows for how long the other nodes have been up", async () => {
  const killedAt = Date.now();
  await cluster.kill(SERVER);
  cluster.run(SERVER);
  await cluster.ready();
  await eventually("the others are older than it is", async () => {
    const { nodes } = await cluster.get(SERVER, "status");
    return nodes?.every(
      (/** @type {Member} */ node) => node.up && Number(node.since) < killedAt === (node.name !== SERVER),
    );
  });
});
