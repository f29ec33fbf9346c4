// Which second the figures describe: behind slow routers, without a majority, and for what nobody counts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isLive, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps,subnet_pps,prefix_pps
big,198.18.0.0/16,20M,20M,20M
small,198.19.0.0/24,20M,20M,20M
middle,198.19.1.0/24,20M,20M,20M
`;

const cluster = new Cluster(8, 2);
const [prompt, slow] = cluster.routers;
prompt.traffic.set("198.19.0.7", 1).set("198.19.1.7", 20);
slow.traffic.set("198.18.0.7", 200);
const { signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS));

/** Waits until the page has heard of seconds for longer than it takes to call them stale. @param {import("playwright-core").Page} page */
async function staysFresh(page) {
  await sleep(5000);
  await isLive(page);
  assert.equal(await page.getByText("not hearing from any collector").count(), 0);
}

test("an address that is nobody's, and a customer who is renamed, are not stale", async () => {
  const [nobody, renamed] = [await signedIn("?within=8.8.8.8"), await signedIn("?customer=middle")];
  await seeFigure(renamed, "Packets", "200 kpps");
  cluster.edit("customers.csv", (text) => text.replace("middle", "centre"));
  await cluster.output("reload");
  await see(renamed, "There is no such customer.");
  await seeFigure(renamed, "Packets", /^–$/);
  await see(nobody, "It is no customer's");
  await Promise.all([nobody, renamed].map(staysFresh));
});

test("with one replica left, the figure is the survivor's, as a lower bound", async (t) => {
  const page = await signedIn("?customer=big");
  await seeFigure(page, "Packets", /^2\.00 Mpps/);
  const dead = ["aggregator-0-0", "aggregator-0-1"];
  await Promise.all(dead.map((name) => cluster.kill(name)));
  t.after(() => {
    dead.forEach((name) => cluster.run(name));
    slow.traffic.set("198.18.0.7", 200);
    return cluster.ready();
  });
  slow.traffic.set("198.18.0.7", 100);
  await seeFigure(page, "Packets", "≥ 1.00 Mpps");
  await see(page, "shard 0 has no majority", "#banners");
});

test("beside a router that exports late, a flood through a prompt one shows while it goes on", async () => {
  slow.lagMs = 25_000;
  const page = await signedIn();
  await seeFigure(page, "Packets", /complete, [23]\d s ago/);
  prompt.traffic.set("198.19.0.7", 40);
  const risen = page
    .locator(".panel.main tbody tr")
    .nth(1)
    .filter({ hasText: /small risen \d s ago.*≥ 400 kpps/ });
  await risen.waitFor();
  await seeFigure(page, "Packets", /complete, [23]\d s ago/);
  await cluster.prints(/a newer second:\n.*open.*\n.*\nsmall +≥ 400 kpps/, "top");
});

test("a second that was asked for is not called stale", async () => {
  assert.doesNotMatch(await cluster.output("top", "--at", "8s"), /STALE/);
});

test("a cluster that hears no collector says so", async () => {
  const page = await signedIn();
  await see(page, "big", "tbody");
  await Promise.all(["collector-0", "collector-1"].map((name) => cluster.kill(name)));
  await see(page, "a shard is not hearing from any collector", "#stale");
});
