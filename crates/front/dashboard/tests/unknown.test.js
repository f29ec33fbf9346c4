// What is unknown must never read as zero or as healthy: on the page, in the command line or in the API.

import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { SERVER, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = "customer,prefix,host_pps\nacme,198.18.0.0/16,20M\nbeta,198.19.0.0/16,20M\n";
const ENFORCERS = ["enforcer-0", "enforcer-1"];

const cluster = new Cluster(1, 2);
const [first, second] = cluster.routers;
first.traffic.set("198.18.3.7", 5);
second.traffic.set("198.19.0.9", 2);
const { signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS, { options: ["--enforcers", "2"] }));

/** @param {import("node:test").TestContext} t @param {string[]} names */
async function killFor(t, ...names) {
  await Promise.all(names.map((name) => cluster.kill(name)));
  t.after(() => names.forEach((name) => cluster.run(name)));
}

beforeEach(() =>
  eventually("the cluster is well, and has counted a second", async () => {
    if ((await cluster.command("status")).code !== 0) return false;
    const { points } = await cluster.get(SERVER, `series/seconds?from=${Math.floor(Date.now() / 1000) - 4}`);
    return points?.some((/** @type {Point} */ point) => point.status === "complete" && point.count?.packets);
  }),
);

test("behind a stopped collector, whether an address is flooded cannot be told, and its trend has a gap", async (t) => {
  const [address, all] = [await signedIn("?within=198.19.0.9"), await signedIn()];
  await see(address, "not blocked: its traffic is at most");
  await see(all, "beta", "tbody");
  await cluster.kill("collector-1");
  const stoppedAt = Math.floor(Date.now() / 1000);
  try {
    await see(address, /cannot be told, since collector-1 is down/);
    const { out } = await cluster.prints(
      /cannot be told, since collector-1 is down/,
      "explain",
      "198.19.0.9",
    );
    assert.doesNotMatch(out, /\b0%|\b0 pps/);
    assert.equal((await cluster.get(SERVER, "explain/198.19.0.9")).targets[0].load, null);
    assert.match(
      (await cluster.command("status")).out,
      /collector-1 is down: .* neither counted nor protected/,
    );
    await eventually("eight seconds have passed", async () => Date.now() / 1000 > stoppedAt + 8);
  } finally {
    cluster.run("collector-1");
  }
  const line = all.locator("tr", { hasText: "beta" }).locator(".sparkline");
  await eventually("the customer is counted again", async () => {
    const { points } = await cluster.get(
      SERVER,
      `series/seconds?customer=beta&from=${Math.floor(Date.now() / 1000) - 4}`,
    );
    return points?.[0].count?.packets;
  });
  await line.waitFor();
  const columns = await line
    .locator("path")
    .evaluateAll((paths) => paths.map((path) => path.getAttribute("d")).join());
  const stoppedX = 120 - (Math.floor(Date.now() / 1000) - stoppedAt);
  t.diagnostic(`the collector stopped at column ${stoppedX}`);
  assert.match(columns, /M\d+ /);
  assert.doesNotMatch(columns, new RegExp(`M${stoppedX + 5} `));
});

test("a silent router makes figures lower bounds, and stays named when its collector restarts", async (t) => {
  const page = await signedIn("?customer=beta");
  const { id } = await cluster.get(SERVER, "rules", { target: "198.19.0.9" });
  await cluster.prints(/198\.19\.0\.9\/32 .*Z +\d+\.\d kpps/, "rules");
  await seeFigure(page, "Packets", /^\d.* kpps$/);
  second.isSilent = true;
  t.after(() => (second.isSilent = false));
  await seeFigure(page, "Packets", "≥ 0 pps");
  await see(page, /router 127\.0\.0\.2 has sent collector-1 nothing/, "#banners");
  await page.locator("#freshness .state.warn", { hasText: "Incomplete" }).waitFor();
  await cluster.prints(/total ≥ [^]*missing exporter 127\.0\.0\.2/, "top");
  await cluster.prints(/198\.19\.0\.9\/32 .*Z +≥ 0 pps/, "rules");
  await cluster.output("rules", "withdraw", id);

  await cluster.kill("collector-1");
  await cluster.prints(/collector-1 is down/, "status");
  cluster.run("collector-1");
  assert.equal((await cluster.prints(/router 127\.0\.0\.2 has sent collector-1 nothing/, "status")).code, 4);
  await see(await signedIn("health"), /^127\.0\.0\.2.*silent/, "table");
});

test("with every enforcer dead, edges and drops are unknown, and a withdrawal says what may stay dropped", async (t) => {
  const { id } = await cluster.get(SERVER, "rules", { target: "198.18.9.9" });
  const [list, health] = [await signedIn("attacks"), await signedIn("health")];
  await see(list, "2 / 2", "tbody");
  await killFor(t, ...ENFORCERS);

  await see(list, "? / 2", "tbody");
  await see(list, "unknown", "tbody");
  await seeFigure(list, "Packets dropped", /^–$/);
  await see(list, /enforcer-0 is down, enforcer-1 is down: no filter is added or removed/, "#banners");
  await seeFigure(health, "Enforcers", /^2 down, with filters unknown$/);
  const { live } = await cluster.get(SERVER, `rules/${id}`);
  assert.deepEqual([live.dropping, live.edges_installed, live.edges_unreachable], [null, 0, 2]);
  assert.match(await cluster.output("rules"), /unknown at 2 edge\(s\) .* - /);

  const lingering = /enforcer-0, enforcer-1 cannot be reached, and may go on dropping it/;
  await list.getByRole("button", { name: "Withdraw…" }).click();
  await see(list, lingering, "dialog");
  assert.match(await cluster.output("rules", "withdraw", id), lingering);
  assert.match(await cluster.output("explain", "198.18.9.9"), lingering);
  await see(await signedIn(`attack?id=${id}`), "ended, still dropped");
  await see(await signedIn("attacks?show=past"), lingering, "tbody");
});

test("a light address's count is shown as an upper end", async (t) => {
  first.isScattering = true;
  t.after(() => (first.isScattering = false));
  // Its neighbours are too light to be listed, and it has no traffic at all.
  const epoch = await eventually("a complete second has the neighbours' traffic", async () => {
    const { points } = await cluster.get(
      SERVER,
      `series/seconds?within=198.18.200.201&from=${Math.floor(Date.now() / 1000) - 6}`,
    );
    return points?.findLast(
      (/** @type {Point} */ point) => point.status === "complete" && point.count?.packets,
    )?.epoch;
  });
  const page = await signedIn(`?within=198.18.200.201&at=${epoch}`);
  await seeFigure(page, "Packets", /^≤ /);
  assert.doesNotMatch(`${await page.locator(".panel.main tbody").first().textContent()}`, /%/);
  assert.match(
    await cluster.output("top", "--by", "protocol", "--within", "198.18.200.201", "--at", `${epoch}`),
    /udp +≤ /,
  );
  assert.equal(
    (await cluster.get(SERVER, `windows/${epoch}/counts`, { targets: ["198.18.200.201"] })).rows[0].exact,
    false,
  );
});
