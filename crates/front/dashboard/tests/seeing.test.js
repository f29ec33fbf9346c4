// Trouble that is under every limit, on a router that exports to both collectors.

import assert from "node:assert/strict";
import { test } from "node:test";
import { see, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps,host_bps,subnet_pps,prefix_pps
acme,198.18.0.0/16,2M,20G,20M,20M
bolt,198.18.5.0/24,2M,20G,20M,20M
`;
const ROUTER = `
[[exporters.router]]
address = "127.0.0.1"
name = "ams-1"
exports = "copies"
`;

const cluster = new Cluster(12);
const [router] = cluster.routers;
router.traffic.set("198.18.0.7", 30).set("198.18.5.9", 10);
router.syns.add("198.18.5.9");
const { open, signedIn } = withBrowser(cluster, async () => {
  await cluster.start(CUSTOMERS, { config: (text) => text + ROUTER });
  const nodes = JSON.parse(await cluster.output("nodes", "--json"));
  router.collectors = nodes.flatMap((/** @type {{ flows?: string }} */ node) => node.flows ?? []);
});

test("a customer's traffic is described without a nested customer's, and a copy counts once", async () => {
  await cluster.prints(/udp +100%[^]*198\.18\.0\.7\/32 +100%[^]*ams-1/, "describe", "acme");
  await eventually("the rate is that of one copy", async () => {
    const { described } = await cluster.get("controller-1", "describe?target=198.18.0.0/16");
    return described?.samples > 200 && Math.abs(described.traffic.packets / 400_000 - 1) < 0.15;
  });
  assert.equal((await cluster.command("describe", "nobody")).code, 5);

  const page = await signedIn("?customer=bolt");
  await page.getByRole("link", { name: "Describe" }).click();
  await Promise.all(["syn", "198.18.5.9/32", "ams-1"].map((text) => see(page, text, ".thirds")));
});

test("a customer's token describes only its own traffic, and no router", async () => {
  const token = (await cluster.output("token", "add", "portal", "--customer", "bolt")).trim();
  const page = await open(`#/describe?within=198.18.0.0/16&token=${token}`);
  await see(page, "198.18.5.9/32", ".thirds");
  assert.doesNotMatch(await page.locator(".thirds").innerText(), /198\.18\.0\.7|ams-1|127\.0\.0\.1/);
  await page.goto(page.url().replace(/within=.*/, "within=198.18.0.7"));
  await see(page, "there is no such thing");
});
