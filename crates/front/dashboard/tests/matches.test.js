// Operators' matches, from the dashboard, the command line and the API to the edge.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SERVER, agree, follow, press, see, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps,filter
acme,198.18.0.0/16,200k,
plain,198.19.0.0/24,200k,protocol
`;

/** The usual traffic is that of about so long before a flood. */
const USUAL_MS = 12_000;

const cluster = new Cluster(10, 2);
const [router, second] = cluster.routers;
router.traffic.set("198.18.3.7", 1);
const { signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS));

/** Waits for the edge to have just these matches. @param {string} address @param {object[] | undefined} matches */
const atEdge = (address, matches) =>
  eventually(`the edge has ${JSON.stringify(matches)}`, async () => {
    const { filters } = await cluster.get("enforcer-0", "filters");
    const own = filters.find((/** @type {Rule} */ filter) => filter.target === `${address}/32`);
    return JSON.stringify(own?.matches) === JSON.stringify(matches);
  });

test("the form takes matches, a rate limit and an end, and the rule's page shows them", async () => {
  const page = await signedIn();
  await press(page, "Block…");
  await page.getByLabel("Address or network").fill("198.18.0.7");
  await page.getByLabel("Or only these matches").fill("udp port 53");
  assert.ok(await page.locator("dialog fieldset").isHidden());
  await press(page, "Review…");
  await see(page, /"port" is not one of src, src-port/, "dialog");

  await page
    .getByLabel("Or only these matches")
    .fill("udp src-port 53 length 1024-1535\ntcp flags syn,!ack\n");
  await page.getByLabel("Action").selectOption("limit");
  await page.getByLabel("Mbit/s").fill("2.5");
  await page.getByLabel("Lasts").selectOption("2 hours");
  await press(page, "Review…");
  await see(page, /at most 2.50? Mbit\/s of udp src-port 53 length 1024-1535; tcp flags syn,!ack/, "dialog");
  await agree(page, "Block");
  await see(page, /tcp flags syn,!ack over 2.50? Mbit\/s by operator, until /, "dl");
  await atEdge("198.18.0.7", [
    { protocol: "udp", src_port: [53, 53], length: [1024, 1535], rate_limit_bps: 2_500_000 },
    { protocol: "tcp", tcp_flags: { set: ["syn"], clear: ["ack"] }, rate_limit_bps: 2_500_000 },
  ]);
});

test("a review says how much of the flood and of the usual traffic a match would hit", async (t) => {
  // The first router's UDP is the usual traffic, and the second one's SYNs are the flood.
  await sleep(USUAL_MS);
  await eventually("the usual traffic is known", async () => {
    const { hits } = await cluster.get(SERVER, "rules/review", { target: "198.18.3.7", matches: ["udp"] });
    return hits.usual === 1 && hits.now === 1 && hits.flood === null;
  });
  second.syns.add("198.18.3.7");
  second.traffic.set("198.18.3.7", 60);
  t.after(() => second.traffic.delete("198.18.3.7"));
  /** @type {Rule} */
  const rule = await eventually(
    "it has a rule",
    async () => (await cluster.get(SERVER, "rules?within=198.18.3.7")).rules[0],
  );
  assert.deepEqual([rule.protocols, rule.separable], [["tcp"], true]);
  await see(await signedIn(`attack?id=${rule.id}`), /% of the usual traffic/, "dl");

  await eventually("the samples have the flood", async () => {
    const { hits } = await cluster.get(SERVER, "rules/review", { target: "198.18.3.7", matches: ["tcp"] });
    return hits.now > 0.95;
  });
  const tryOut = (/** @type {string} */ match) =>
    cluster.output("rules", "add", "198.18.3.7", "--match", match, "--dry-run");
  assert.match(await tryOut("udp dst-port 443"), /hit \d\.\d% of the flood, 100.0% of the usual traffic/);
  const page = await signedIn();
  await press(page, "Block…");
  await page.getByLabel("Address or network").fill("198.18.3.7");
  await page.getByLabel("Or only these matches").fill("tcp flags syn");
  await press(page, "Review…");
  assert.match(`${await page.locator("dialog dd").first().textContent()}`, /^(9\d|100)\.\d%/);
  assert.equal(await page.locator("dialog dd").nth(1).textContent(), "0.0% ");
  assert.deepEqual((await cluster.get(SERVER, `rules/${rule.id}`)).orders, []);
});

test("a withdrawal does not end the block that another operator made while its dialog was open", async (t) => {
  router.traffic.set("198.19.0.9", 60);
  t.after(() => router.traffic.delete("198.19.0.9"));
  await atEdge("198.19.0.9", [{ protocol: "udp" }]);
  // A filter can reach the edge before its rule is committed.
  const { id } = await eventually(
    "its rule",
    async () => (await cluster.get(SERVER, "rules?within=198.19.0.9")).rules?.[0],
  );
  const page = await signedIn(`attack?id=${id}`);
  await press(page, "Withdraw…");
  await see(page, "Do not block it again for", "dialog");
  await cluster.output("rules", "add", "198.19.0.9", "--match", "tcp dst-port 22");
  await agree(page, "Withdraw");
  await see(page, /has changed rule \S+ since you looked at it/, "dialog");
  await atEdge("198.19.0.9", [{ protocol: "tcp", dst_port: [22, 22] }, { protocol: "udp" }]);

  await agree(page, "Cancel");
  await see(page, "tcp dst-port 22", "dl");
  await press(page, "Withdraw…");
  await agree(page, "Withdraw");
  await atEdge("198.19.0.9", undefined);
});

test("a flood is dropped beside an operator's generous rate limit, and outlasts it", async (t) => {
  await cluster.output("rules", "add", "198.19.0.10", "--protocol", "udp", "--rate-limit", "10G");
  router.traffic.set("198.19.0.10", 60);
  t.after(() => router.traffic.delete("198.19.0.10"));
  await atEdge("198.19.0.10", [{ protocol: "udp", rate_limit_bps: 1e10 }, { protocol: "udp" }]);
  await cluster.output("rules", "add", "198.19.0.10", "--match", "gre", "--replace", "--for", "1s");
  await atEdge("198.19.0.10", [{ protocol: "udp" }]);
  await eventually("the rule is automatic", async () => {
    const [rule] = (await cluster.get(SERVER, "rules?within=198.19.0.10")).rules;
    return rule.origin === "automatic" && rule.orders.length === 0;
  });
});

test("the API takes matches as rules show them, and an admin's blackhole needs no consent", async () => {
  const matches = [
    {
      protocol: "udp",
      src: "192.0.2.0/24",
      src_port: [53, 53],
      dst_port: [1024, 65535],
      length: [1024, 1535],
    },
    { protocol: "udp", fragment: true },
    { protocol: "tcp", tcp_flags: { set: ["syn"], clear: ["ack"] }, rate_limit_bps: 1_000_000 },
  ];
  const rule = await cluster.get(SERVER, "rules", { target: "198.18.0.11", matches, expires_in_s: 3600 });
  assert.deepEqual(
    [rule.matches, rule.protocols, rule.signatures],
    [matches, ["tcp", "udp"], ["syn", "fragment", "dns"]],
  );
  assert.equal(Math.round((rule.expires_at - rule.acknowledged_at) / 60_000), 60);
  await atEdge("198.18.0.11", matches);
  await cluster.output("rules", "add", "198.18.0.11", "--blackhole");
  await atEdge(
    "198.18.0.11",
    ["tcp", "udp", "icmp", "gre", "esp", "other"].map((protocol) => ({ protocol })),
  );
});

test("a customer's report names no other customer's network in a match", async () => {
  const matches = ["udp src 198.19.0.0/24 length 90", "tcp src 192.0.2.0/24"];
  const { id } = await cluster.get(SERVER, "rules", { target: "198.18.0.13", matches });
  const report = await eventually("it has a report", async () => {
    const headers = { authorization: `Bearer ${cluster.token}` };
    const answer = await fetch(`${cluster.url(SERVER)}api/v1/attacks/${id}/report`, { headers });
    return answer.ok ? answer.text() : undefined;
  });
  assert.match(report, /udp src \(withheld\) length 90; tcp src 192\.0\.2\.0\/24/);
  assert.doesNotMatch(report, /198\.19\./);
});

test("what would only pretend to block, or could mean two things, is refused", async () => {
  for (const [words, ...options] of [
    ["use --drop", "--rate-limit", "unlimited"],
    ["use --drop", "--rate-limit", "0"],
    ["cannot be used with", "--divert", "--match", "udp"],
    ["cannot be used with", "--blackhole", "--match", "udp"],
    ["cannot be used with", "--drop", "--rate-limit", "1M"],
    ["only tcp has flags", "--match", "udp flags syn"],
    ["address family", "--match", "udp src 2001:db8::/32"],
    ["from 1s", "--for", "0s"],
  ])
    assert.match((await cluster.command("rules", "add", "198.18.0.12", ...options)).error, new RegExp(words));
  for (const body of [
    { rate_limit_bps: 2 ** 60 },
    { matches: [] },
    { matches: [{ protocol: "udp", port: 53 }] },
    { matches: [{ protocol: "udp", length: [9, 8] }] },
    { matches: ["udp"], mitigation: "divert" },
    { expires_in_s: 0 },
  ])
    assert.ok(
      (await cluster.get(SERVER, "rules", { target: "198.18.0.12", ...body })).error,
      JSON.stringify(body),
    );
  assert.deepEqual((await cluster.get(SERVER, "rules?within=198.18.0.12")).rules, []);
});

/** @param {string} address */
async function reviewGre(address) {
  const page = await signedIn();
  await press(page, "Block…");
  await page.getByLabel("Address or network").fill(address);
  await page.getByLabel("Or only these matches").fill("gre");
  await press(page, "Review…");
  await see(page, /drop gre traffic/, "dialog");
  return page;
}

test("a block is refused if the rule in its review has since been withdrawn", async () => {
  await cluster.output("rules", "add", "198.18.6.1", "--match", "icmp");
  const page = await reviewGre("198.18.6.1");
  await cluster.output("rules", "withdraw", "198.18.6.1");
  await page.locator("dialog button.danger").click();
  await see(page, /has since been withdrawn/, "dialog");
  await see(await reviewGre("198.18.6.1"), /will still raise only an alert until/, "dialog");
});

test("a block whose answer is lost is not made again by a second click", async () => {
  const page = await reviewGre("198.18.6.2");
  await page.route("**/api/v1/rules", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.locator("dialog button.danger").click();
  await see(page, /did not confirm it/, "dialog");
  await cluster.output("rules", "withdraw", "198.18.6.2");
  await agree(page, "Block");
  const { rules } = await cluster.get(SERVER, "rules?within=198.18.6.2");
  assert.ok(rules.every((/** @type {Rule} */ rule) => rule.state === "withdrawing"));
});

test("each order shows its own reason, and a replacement says what it ends, in its review and in the log", async () => {
  await cluster.output("rules", "add", "198.18.9.7", "--match", "icmp", "--for", "1h", "--comment", "pings");
  await cluster.output(
    "rules",
    "add",
    "198.18.9.7",
    "--match",
    "esp",
    "--for",
    "10m",
    "--comment",
    "tunnels",
  );
  const page = await signedIn("attacks?q=198.18.9.7");
  await follow(page, "198.18.9.7");
  await see(page, /icmp by .*, until .*: pings$/, "dl");
  await see(page, /esp by .*, until .*: tunnels$/, "dl");
  await press(page, "Withdraw…");
  await see(page, /pings; .*tunnels/, "dialog");
  await agree(page, "Cancel");

  await press(page, "Add to it…");
  await page.getByLabel("Or only these matches").fill("gre");
  await press(page, "Review…");
  await agree(page, "Back to the form");
  assert.equal(await page.getByLabel("Or only these matches").inputValue(), "gre");
  await press(page, "Review…");
  await page.getByLabel("Replace it").check();
  assert.doesNotMatch(await page.locator("dialog[open]").last().innerText(), /stays blocked/);
  await agree(page, "Block");
  await atEdge("198.18.9.7", [{ protocol: "gre" }]);
  await see(await signedIn("settings?tab=audit"), /gre, replacing .*removed icmp by .*removed esp by/);
});
