// An attack's figures, on its page and in the customer's report, against floods whose true size is known.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { SERVER, follow, press, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps,syn_pps,action
acme,198.18.0.0/24,100k,,
web,198.18.1.0/24,1M,30k,
limited,198.18.2.0/24,100k,,rate-limit 300M
bolt,198.19.0.0/24,100k,,
plain,198.19.1.0/24,,,
<i>cask,198.19.2.0/24,100k,,
`;

const cluster = new Cluster(6, 2);
const [first, second] = cluster.routers;
first.traffic.set("198.18.0.1", 1);
second.traffic.set("198.18.1.7", 5);
const { signedIn } = withBrowser(cluster, () =>
  cluster.start(CUSTOMERS, {
    config: (text) => `${text}\n[[exporters.router]]\naddress = "127.0.0.1"\nname = "<b>ams-1"\n`,
  }),
);

/** @param {import("node:test").TestContext} t @param {string} address @param {number} packets @returns {Promise<string>} its rule's id */
async function flood(t, address, packets) {
  first.traffic.set(address, packets);
  t.after(() => first.traffic.delete(address));
  const find = async () =>
    (await cluster.get(SERVER, "rules")).rules?.find(
      (/** @type {Rule} */ rule) => rule.target === `${address}/32`,
    );
  return (await eventually(`${address} has a rule`, find)).id;
}

/** @param {string} id */
const report = (id) =>
  eventually("there is a report", async () => {
    const headers = { authorization: `Bearer ${cluster.token}` };
    const answer = await fetch(`${cluster.url(SERVER)}api/v1/attacks/${id}/report`, { headers });
    return answer.ok ? answer.text() : null;
  });

test("a SYN flood's figures leave out the customer's own traffic", async (t) => {
  first.syns.add("198.18.1.7");
  const id = await flood(t, "198.18.1.7", 6);
  const page = await signedIn(`attack?id=${id}`);
  await seeFigure(page, "Traffic now", /^60\.0 kpps/);
  assert.doesNotMatch(await report(id), /<td>udp/);
});

test("after a limit is raised, a rule's traffic is measured against the new one", async (t) => {
  const page = await signedIn(`attack?id=${await flood(t, "198.18.0.7", 30)}`);
  await seeFigure(page, "Against the limit", "3.0×");
  await cluster.output("customer", "set", "acme", "198.18.0.0/24", "host_pps=600k");
  await seeFigure(page, "Against the limit", "0.5×");
  await seeFigure(page, "Against the limit", "of 600 kpps");
});

test("behind a rate limit, what passes is not taken for the whole flood", async (t) => {
  const id = await flood(t, "198.18.2.7", 15);
  const page = await signedIn(`attack?id=${id}`);
  await see(page, "1 of 1 have it");
  const drops = [{ target: "198.18.2.7/32", packets: 10_000, bytes: 5_000_000 }];
  const dropping = setInterval(() => cluster.get("enforcer-0", "drops", { drops }), 100);
  t.after(() => clearInterval(dropping));
  await seeFigure(page, "Dropped at the edge", /^[1-9].* kpps/);
  // 150 kpps are seen and about 100 kpps dropped, and no more than the limit of those seen can have passed.
  await eventually("the load counts both what passes and what is dropped", async () => {
    const { load, load_at_most, dropping } = (await cluster.get(SERVER, `rules/${id}`)).live;
    return load > 1.6 && load <= load_at_most && load_at_most <= 1.5 + dropping.packets / 100_000;
  });
  await seeFigure(page, "Against the limit", /^1\.[6-9]×/);
  const html = await report(id);
  assert.match(html, /<dt>Volume<\/dt><dd>at least /);
  assert.match(html, /let the rest of it through/);
});

test("a report names no other customer's range as a source", async (t) => {
  first.source = "198.19.0.9";
  t.after(() => (first.source = "192.0.2.1"));
  const id = await flood(t, "198.18.0.8", 150);
  await eventually("the sources are on record", async () =>
    (await cluster.get(SERVER, `attacks/${id}`)).source_networks?.some(
      (/** @type {Share} */ share) => share.key === "198.19.0.0/24",
    ),
  );
  assert.doesNotMatch(await report(id), /198\.19\.0\./);
});

test("an attack's page names its router and its packets, and calls no unreported interface known", async (t) => {
  const page = await signedIn(`attack?id=${await flood(t, "198.18.0.6", 150)}`);
  const row = (/** @type {RegExp} */ hasText) => page.locator("tr", { hasText }).waitFor();
  await row(/^<b>ams-1 127\.0\.0\.1.*100%/);
  await row(/^192\.0\.2\.0\/24.*100%/);
  await row(/^500.*100%/);
  assert.equal(await page.getByRole("columnheader", { name: "Interface" }).count(), 0);
});

test("a customer's attacks have one incident's page and report, and are summed up over a period", async (t) => {
  first.syns.add("198.19.2.8");
  const [id] = [await flood(t, "198.19.2.7", 30), await flood(t, "198.19.2.8", 20)];
  const page = await signedIn(`attack?id=${id}`);
  async function saved() {
    const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Report")]);
    const html = await readFile(await download.path(), "utf8");
    assert.match(html, /&lt;i&gt;cask.*198\.19\.2\.7\/32/s);
    assert.match(html, /198\.19\.2\.8\/32/);
    assert.doesNotMatch(html, /acme|198\.18\.|127\.0\.0/);
  }
  await page.getByRole("link", { name: "Its incident" }).click();
  await seeFigure(page, "Attacks", /^2$/);
  await seeFigure(page, "Peak on one target", /^≥ 1\.\d\d Gbit/);
  await see(page, "<b>ams-1", "tbody");
  await see(page, /^syn$/, "tbody");
  await saved();

  await page.getByRole("link", { name: "Incidents" }).click();
  await see(page, "<i>cask", "tbody");
  assert.equal(await page.locator("tr", { hasText: "<i>cask" }).count(), 1);
  await page.getByRole("link", { name: "Summary" }).click();
  await see(page, /^Records begin at /);
  await follow(page, "<i>cask");
  await seeFigure(page, "Incidents", /^1$/);
  await seeFigure(page, "Attacks", /^2$/);
  await see(page, "99th percentile", "tbody");
  await saved();
  await see(await signedIn("report?customer=nobody"), /no customer is named "nobody"/);
});

test("a row's page does not say that limits which nobody chose drop a flood", async () => {
  await see(await signedIn("?within=198.19.1.0/24"), /^alert only, since nobody chose these limits$/);
  await see(await signedIn("?within=198.19.0.0/24"), /^drop, but alert only for host_bps, /);
});

test("a flood that was detected late is dated from its onset", async (t) => {
  const id = await flood(t, "198.19.0.7", 30);
  await cluster.output("rules", "withdraw", id);
  const onset = Math.floor((await cluster.get(SERVER, `rules/${id}`)).detected_at / 1000) - 1000;
  /** Gives every answer the onset that a flow cache would. @param {import("playwright-core").Page} page */
  const backdate = (page) =>
    page.addInitScript((epoch) => {
      const parse = JSON.parse;
      JSON.parse = (text) => parse(text, (key, value) => (key === "flood_from" ? epoch : value));
      Response.prototype.json = async function () {
        return JSON.parse(await this.text());
      };
    }, onset);
  const list = await signedIn("attacks?show=past", backdate);
  const shown = await list.evaluate(async ({ module, at }) => (await import(module)).time(at), {
    module: "/assets/format.js",
    at: 1000 * onset,
  });
  await see(list, shown, "tbody");
  await seeFigure(await signedIn(`attack?id=${id}`, backdate), "Flood lasted", shown);
});

test("a router that has fallen silent has no lag", async (t) => {
  second.isSilent = true;
  t.after(() => (second.isSilent = false));
  const row = (await signedIn("health")).locator("tr", { hasText: /127\.0\.0\.2.*silent/ });
  assert.equal(await row.locator("td").nth(6).textContent(), "–");
});

test("a rule that reached no edge is not said to have stopped anything", async (t) => {
  await cluster.kill("enforcer-0");
  const id = await flood(t, "198.18.0.9", 150);
  await cluster.output("rules", "withdraw", id);
  assert.match(await report(id), /never confirmed at every edge, and none reported a drop/);
  await see(await signedIn("attacks?show=past&q=198.18.0.9"), "never confirmed at every edge", "tbody");
});

test("a controller that has just started says which nodes it has not heard, and not that they are down", async () => {
  await cluster.kill("enforcer-0");
  await cluster.kill(SERVER);
  cluster.run(SERVER);
  await eventually("it serves", () =>
    cluster.get(SERVER, "whoami").then(
      ({ role }) => role,
      () => null,
    ),
  );
  await see(await signedIn("health"), /^enforcer-0\s*not heard/, "table");
});
