// Each dialog, label and search says what will really happen, or what really did.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { SERVER, agree, press, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster } from "./cluster.js";
import { Router } from "./router.js";

const CUSTOMERS = `customer,prefix,host_pps,action,divert
acme,198.18.0.0/16,200k,,
tenant,198.18.64.0/24,200k,,
limited,198.19.0.0/24,200k,rate-limit 300M,
scrubbed,198.19.1.0/24,200k,,yes
six,2001:db8:100::/48,200k,,
`;

const cluster = new Cluster(5);
cluster.routers[0].traffic.set("198.18.3.7", 1);
const { signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS));

/** @param {string} target */
async function review(target) {
  const page = await signedIn();
  await press(page, "Block…");
  await page.getByLabel("Address or network").fill(target);
  await press(page, "Review…");
  return page;
}

/** Blocks a target, and withdraws the rule for an hour. @param {string} target */
async function suppress(target) {
  const { id } = await cluster.get(SERVER, "rules", { target });
  await cluster.output("rules", "withdraw", id, "--suppress", "1h");
  return id;
}

test("the review of a block gives a rate limit's rate, and says that a diversion diverts", async () => {
  await see(await review("198.19.0.5"), "at most 300 Mbit/s of all traffic", "dialog");
  await see(await review("198.19.1.5"), "diverted to a scrubbing centre", "dialog");
  assert.match(await cluster.output("rules", "add", "198.19.1.5", "--dry-run"), /would divert/);
  await see(await review("   "), "Enter an address or a network.", "dialog");
});

test("a review that fails says that nothing was changed", async () => {
  const page = await signedIn("", (page) =>
    page.route("**/rules/review", (route) => route.fulfill({ status: 503, json: { error: "no leader" } })),
  );
  await press(page, "Block…");
  await page.getByLabel("Address or network").fill("198.18.0.9");
  await press(page, "Review…");
  await see(page, "Nothing was changed: no leader.", "dialog");
});

test("an address finds the rule on its network, and its owner with a port or in brackets", async () => {
  await cluster.get(SERVER, "rules", { target: "198.18.42.0/24" });
  await see(await signedIn("attacks?q=198.18.42.77"), "198.18.42.0/24", "tbody");
  const page = await signedIn("attacks?show=past&q=198.18.42.77");
  await see(page, "198.18.42.0/24", "tbody");
  await page.getByLabel("Search").fill("198.18.3.7:443");
  await see(page, "address of acme", "#found");
  await page.getByLabel("Search").fill("[2001:db8:100::7]");
  await see(page, "address of six", "#found");
});

test("a double click on Withdraw opens one dialog, which names the target", async () => {
  const { id } = await cluster.get(SERVER, "rules", { target: "198.18.43.1" });
  const page = await signedIn(`attack?id=${id}`);
  await page.getByRole("button", { name: "Withdraw…" }).waitFor();
  await page.evaluate(
    async ([module, id]) => {
      const [{ askToWithdraw }, rule] = [
        await import(module),
        { id, target: "198.18.43.1/32", customer: "acme" },
      ];
      await Promise.all([askToWithdraw(rule), askToWithdraw(rule)]);
    },
    ["/assets/ui/actions.js", id],
  );
  assert.equal(await page.locator("dialog").count(), 1);
  await see(page, "let traffic to 198.18.43.1 of acme through again", "dialog");
});

test("once blocking is allowed again, a withdrawn rule no longer says that its target is suppressed", async () => {
  const id = await suppress("198.18.44.1");
  const pages = [await signedIn(`attack?id=${id}`), await signedIn("attacks?show=past&q=198.18.44.1")];
  for (const page of pages) await see(page, "not blocked until", "main");
  const list = await signedIn("attacks?show=suppressed");
  await press(list, "Allow blocking…");
  await agree(list, "Allow");
  for (const page of pages) await see(page, /^withdrawn by [^;]*$/, "main");
});

test("in a pause or with alerts only, nothing is said to be blocked at once, and the audit log tells why", async () => {
  await suppress("198.18.45.1");
  const page = await signedIn("attacks?show=suppressed");
  await press(page, "Pause blocking…");
  await agree(page, "Pause");
  await see(page, "Blocking is paused", "#banners");
  await press(page, "Allow blocking…");
  await see(page, "Nothing will be blocked yet, because blocking is paused.", "dialog");
  await agree(page, "Cancel");

  await cluster.get(SERVER, "reload", { alert_only: true });
  await see(page, "Blocking is off", "#banners");
  await press(page, "Resume…");
  await see(page, "Nothing will be blocked yet, because the plan is set to alert only.", "dialog");
});

test("the audit log says that blocking was turned off, and is searched by action", async () => {
  await cluster.get(SERVER, "reload", { alert_only: true });
  await see(await signedIn("settings?tab=audit"), "blocking turned off", "tbody");
  await see(await signedIn("settings?tab=audit&q=Withdraw"), "198.18.44.1", "tbody");
});

test("a customer file in Latin-1 is refused, and one in UTF-16 is read", async () => {
  const page = await signedIn("settings?tab=limits");
  /** @param {Buffer} buffer */
  async function upload(buffer) {
    const choosing = page.waitForEvent("filechooser");
    await press(page, "Preview a file…");
    await (await choosing).setFiles({ name: "customers.csv", mimeType: "text/csv", buffer });
  }
  const text = CUSTOMERS.replace("acme", "Müller");
  await upload(Buffer.from(text, "latin1"));
  await see(page, "customers.csv is not UTF-8 text");
  await upload(Buffer.from(`\ufeff${text}`, "utf16le"));
  const downloading = page.waitForEvent("download");
  await press(page, "Download");
  assert.equal(readFileSync(await (await downloading).path(), "utf8"), text);
});

test("a cluster too new to learn a week from asks for a shorter period", async () => {
  const page = await signedIn("settings?tab=limits");
  await press(page, "Learn and preview");
  await see(page, "choose a shorter period");
});

test("a change of theme leaves a new token on the page", async () => {
  const page = await signedIn("settings?tab=tokens");
  await press(page, "Add a token…");
  await page.getByLabel("Name").fill("ana");
  await agree(page, "Add");
  await see(page, "shown only this once");
  await page.locator("#theme").click();
  assert.equal(await page.getByText("shown only this once").count(), 1);
});

test("a row's page says which nested rows its figures include", async () => {
  await see(await signedIn("?within=198.18.0.0/16"), /nested .* 198\.18\.64\.0\/24 \(tenant\)/, ".notice");
});

test("an address that nobody owns has no figure", async () => {
  const page = await signedIn("?within=203.0.113.9");
  await see(page, "no customer's, so its traffic is not counted");
  assert.equal(await page.locator(".figure .value").first().textContent(), "–");
});

test("a router with no sampling rate makes the page incomplete, and is not among the live ones", async (t) => {
  const router = Object.assign(new Router("127.0.0.9"), { announcesRate: false });
  router.traffic.set("198.18.3.8", 1);
  router.start(
    JSON.parse(await cluster.output("nodes", "--json")).find((/** @type {any} */ node) => node.flows).flows,
  );
  t.after(() => router.stop());
  const page = await signedIn("health");
  await see(page, /^not counted$/, "table");
  await seeFigure(page, "Exporters live", "1 / 2");
  await see(page, /^Incomplete · /, "#freshness");
});
