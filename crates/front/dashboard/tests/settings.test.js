// From alert only to blocking, and who did what, as a new operator goes through the settings.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER, agree, follow, press, see, withBrowser } from "./browser.js";
import { Cluster, MINUTE_PATIENCE_MS, eventually } from "./cluster.js";

const cluster = new Cluster(7);
const [router] = cluster.routers;
// Twice the built-in limit for a host.
router.traffic.set("198.18.0.7", 40);
// A row with no traffic at all is learned only from complete minutes, which a busy machine may not have.
router.traffic.set("198.18.1.8", 1);
const { open, signedIn } = withBrowser(cluster, () =>
  cluster.start("customer,prefix\ncache,198.18.0.0/24\nidle,198.18.1.0/24\n"),
);

test("alert only, learn, preview and go live end with the busy cache open and a nearly idle row protected", async () => {
  const page = await signedIn("settings");
  await press(page, "Alert only…");
  await agree(page, "Alert only");
  await see(page, "Go live…");
  const isLearned = async () =>
    (await cluster.get(SERVER, `suggestions?from=${Math.floor(Date.now() / 1000) - 3600}`)).slices > 1;
  await eventually("two minutes are saved", isLearned, MINUTE_PATIENCE_MS);

  await page.getByRole("link", { name: "Learn limits" }).click();
  await page.getByLabel("Period").selectOption("3600");
  await press(page, "Preview the plan in force");
  await see(page, "Now: 0 blocked, and 1 with only an alert.");
  await press(page, "Learn and preview");
  await see(page, "2 rows get new or newly chosen limits");
  await see(page, "Now: 0 blocked, and 0 with only an alert.");
  await press(page, "Apply…");
  await see(page, "0 added, 0 removed, 2 changed", "dialog");
  await agree(page, "Apply");
  await see(page, "Applied as plan 3");
  await see(page, "The plan has changed since this was worked out.");

  await page.getByRole("link", { name: "Plan", exact: true }).click();
  await press(page, "Go live…");
  await agree(page, "Go live");
  await see(page, "Alert only…");
  await follow(page, "Show");
  await see(page, "alert_only true → false");

  router.traffic.set("198.18.1.9", 60);
  const blocked = async () => {
    const { rules } = await cluster.get(SERVER, "rules");
    return rules.length > 0 && rules.map((/** @type {Rule} */ rule) => rule.target);
  };
  assert.deepEqual(await eventually("the flood is blocked", blocked), ["198.18.1.9/32"]);
  assert.deepEqual(
    (await cluster.get(SERVER, "rules/history")).rules.filter(
      (/** @type {Rule} */ rule) => rule.origin !== "alert",
    ),
    [],
  );
});

test("a customer is added, and an edit is refused only if the same customer has changed meanwhile", async () => {
  const page = await signedIn(`settings?tab=customer&name=${encodeURIComponent("<b>New & Co")}`);
  await press(page, "Add a row…");
  await page.getByLabel("prefix", { exact: true }).fill("203.0.113.0/24");
  await page.getByLabel("host_bps").fill("5G");
  await agree(page, "Save");
  await see(page, "5G", "table");
  await cluster.output("customer", "set", "<b>New & Co", "203.0.113.0/24", "host_bps=4G");
  await see(page, "4G", "table");

  await press(page, "Change…");
  await cluster.output("customer", "set", "idle", "198.18.1.0/24", "host_bps=9G");
  await page.getByLabel("host_bps").fill("6G");
  await agree(page, "Save");
  await see(page, "6G", "table");
  assert.equal((await cluster.get(SERVER, "customers/idle")).rows[0].host_bps, "9G");

  await press(page, "Change…");
  await cluster.output("customer", "set", "<b>New & Co", "203.0.113.0/24", "host_bps=7G");
  await page.getByLabel("host_bps").fill("8G");
  await agree(page, "Save");
  await see(page, "Somebody has changed this customer meanwhile", "dialog");
  await see(page, "7G", "table");
  assert.equal(await page.getByText("Saved as plan").count(), 0);
});

test("a new row keeps the limits that its addresses had", async () => {
  await cluster.output("customer", "set", "nested", "192.0.2.0/24", "host_pps=300k", "host_bps=3G");
  const page = await signedIn("settings?tab=customer&name=nested");
  await press(page, "Add a row…");
  await page.getByLabel("host_pps").fill("900k");
  await page.getByLabel("prefix", { exact: true }).fill("192.0.2.7");
  await agree(page, "Save");
  await see(page, "900k", "table");
  const { rows } = await cluster.get(SERVER, "customers/nested");
  assert.deepEqual(rows[1], { prefix: "192.0.2.7/32", host_pps: "900k", host_bps: "3G" });
});

test("a downloaded file does not undo a change that was made since", async () => {
  const page = await signedIn("settings");
  const downloading = page.waitForEvent("download");
  await page.getByRole("button", { name: "customers.csv" }).first().click();
  const file = await (await downloading).path();
  await cluster.output("customer", "set", "idle", "198.18.1.0/24", "host_bps=11G");

  await page.getByRole("link", { name: "Learn limits" }).click();
  const choosing = page.waitForEvent("filechooser");
  await press(page, "Preview a file…");
  await (await choosing).setFiles(file);
  await press(page, "Apply…");
  await see(page, /would undo what has changed up to plan \d/);
});

test("a named token signs in under its role, and is signed out when it is revoked", async () => {
  const admin = await signedIn("settings?tab=tokens");
  await press(admin, "Add a token…");
  await admin.getByLabel("Name").fill("ana");
  await agree(admin, "Add");
  const viewer = await open(`#/settings?token=${await admin.locator(".settings code").textContent()}`);
  await see(viewer, "Signed in as ana (viewer). Only an admin's token can change settings.");
  await see(viewer, "Customer rows");
  assert.equal(await viewer.getByRole("button", { name: "Alert only…" }).count(), 0);

  await press(admin, "Revoke…");
  await agree(admin, "Revoke");
  await see(viewer, "did not accept the token");
  await admin.getByRole("link", { name: "Audit log" }).click();
  await see(admin, "revoke-token");
  await see(admin, "<b>New & Co");
});

test("a file that removes most rows is applied only once that is confirmed", async () => {
  const page = await signedIn("settings");
  await page.getByRole("link", { name: "Learn limits" }).click();
  const offer = async (/** @type {number} */ length) => {
    const rows = Array.from({ length }, (_, n) => `c${n},198.18.${n}.0/24\n`);
    const choosing = page.waitForEvent("filechooser");
    await press(page, "Preview a file…");
    const buffer = Buffer.from(`customer,prefix\n${rows.join("")}`);
    await (await choosing).setFiles({ name: "customers.csv", mimeType: "text/csv", buffer });
    await page.getByText("Applied as plan").waitFor({ state: "detached" });
    await press(page, "Apply…");
  };
  await offer(30);
  await agree(page, "Replace anyway");
  await see(page, "Applied as plan");
  await offer(3);
  await see(page, "27 of the 30 rows", "dialog");
  await agree(page, "Replace anyway");
  assert.equal((await cluster.get(SERVER, "plans")).rows, 30);
  await page.getByLabel("Remove them").check();
  await agree(page, "Replace anyway");
  await see(page, "Applied as plan");
  assert.equal((await cluster.get(SERVER, "plans")).rows, 3);
});
