// Trouble that is under every limit, on a router that exports to both collectors.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { agree, follow, press, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps,host_bps,subnet_pps,prefix_pps
acme,198.18.0.0/16,2M,20G,20M,20M
bolt,198.18.5.0/24,2M,20G,20M,20M
cirrus,198.19.0.0/24,2M,20G,20M,20M
`;
const ROUTER = `
[[exporters.router]]
address = "127.0.0.1"
name = "ams-1"
exports = "copies"
interfaces = { 513 = { name = "<exchange>", speed = "4G" }, 514 = "transit" }

[[hook]]
name = "log"
command = ["/bin/sh", "-c", "cat >> ../events.txt"]
`;

const cluster = new Cluster(12);
const [router] = cluster.routers;
router.traffic.set("198.18.0.7", 30).set("198.18.5.9", 10);
router.interface = 513;
router.syns.add("198.18.5.9");
const { open, signedIn } = withBrowser(cluster, async () => {
  await cluster.start(CUSTOMERS, { config: (text) => text.replace("# link_alert", "link_alert") + ROUTER });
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

test("a full link has an alert that names its customers, and an order relieves it", async () => {
  // No row owns the second address.
  router.traffic.set("198.19.0.9", 70).set("203.0.113.1", 5);
  await cluster.prints(
    /#513 \(ams-1 <exchange>\) +1\.15 Mpps +4\.60 Gbps +119\.6%/,
    "top",
    "--by",
    "interface",
  );
  const events = join(cluster.folder, "events.txt");
  await cluster.prints(/127\.0\.0\.1#513 .*alert, link/, "rules", "alerts");
  await eventually("the hook hears of the busiest customer", async () => {
    const lines = readFileSync(events, { encoding: "utf8", flag: "a+" }).split("\n").slice(0, -1);
    const rules = lines.map((line) => JSON.parse(line).rule);
    return rules.some((rule) => rule.kind === "link" && rule.customers?.[0].key === "cirrus");
  });

  const page = await signedIn();
  await follow(page, "ams-1 <exchange>");
  await seeFigure(page, "Bits", "4.78 Gbit/s");
  await see(page, "when it was full");
  const outcome = page.locator("dialog :is(button:text-is('Close'), .bad:not(:empty))");
  // A try comes to nothing if the machine stalls just then.
  await eventually("the order is made", async () => {
    await page.goto(`${cluster.url("controller-0")}#/?link=127.0.0.1%23513`);
    await page.reload();
    await press(page, "Relieve…");
    await page.locator("dialog textarea").fill("udp");
    await agree(page, "List the rows");
    const rows = page.locator("dialog td").first();
    await rows.or(outcome).first().waitFor();
    if (!(await rows.isVisible())) return false;
    await agree(page, "Drop");
    await outcome.or(page.locator("h1:text-is('Attacks')")).first().waitFor();
    return /198\.19\.0\.0\/24 +cirrus +udp/.test(await cluster.output("rules"));
  });
});
