# A redirect lifted matches whose action an operator had chosen

**Found by** an independent, model-run test of the connectors. The third case was found while mending the second.

**How it showed.** A drop of one UDP port left the router when its diverted rule came to match all six protocols. A rate limit on a /24 no longer applied to a host that was diverted inside it. And a rate limit on a diverted host came ahead of the redirect, though the flood's own drop had gone, so the flood could pass unscrubbed at that rate. All of the rules said `installed`.

**Cause.** Six whole protocols are folded into one route with every other match of that action, and the redirect replaced that route. A wider limit was repeated only if it was stricter than the redirected filter, which counted as a drop even if it had no match.

**Fix.** Beside a redirect, the chosen matches are taken out of the folded route again. A chosen limit comes ahead of a redirect, except for the packets of a stricter match that the redirect replaces. The scrubber gets those. At first such a limit [gave way for all of its packets](rate-limit-gave-way-to-a-redirect.md). To keep the flood's drop instead would cut off the service that the diversion is to save.

At first only a redirect of the same destination counted. An independent, model-run test of that fix found that a limit then passed a wider diversion's flood, so wider redirects count too.

**Cost.** A redirect takes a route for each such match, from the free places only.

**Tests.** `a_chosen_drop_stays_beside_a_redirect`, `a_chosen_rate_limit_stays_beside_a_redirect` and `a_chosen_rate_limit_lets_no_wider`.
