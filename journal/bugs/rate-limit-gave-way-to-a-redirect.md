# A rate limit gave way to a redirect for all of its packets

**Found by** an independent, model-run test of [the fix](redirect-lifted-chosen-matches.md) that caused it. No release had it.

**How it showed.** A /24 was redirected for a flood of UDP of one length, and an operator limited all UDP to one of its hosts. The limit had no route, so that traffic was scrubbed and not limited. Its rule said `installed`.

**Cause.** A limit that shared any packet with a stricter match of a diverted flood was left out whole, so that it would not pass that flood unscrubbed.

**Fix.** A diverted flood's match keeps its turn among the rate limits, and only its action changes. Wherever it would have been a drop ahead of a limit, it is now a redirect ahead of it. The limit keeps the routes that it had before the diversion, so its rate is not let through more often. That holds for automatic limits too, which used to pass a wider diversion's flood up to their rate.

Cutting the flood out of the limit was not tried, since each piece would let the whole rate through.

A destination can now have several redirects. The one for all traffic says whether they reach a router, or else the shortest does. Otherwise a policy that rejects only some of them could have the filter come and go.

At a full edge, a wider flood's match may have no room inside a limit. A redirected rule said `installed` then, and is now `pending`, as a filter is.

**Cost.** Such a redirect takes a route for each flood's match that overlaps a limit, as its filter did, and needs one free place for itself. With none it keeps its filter, and is `pending`.

**Tests.** `a_chosen_rate_limit_gives_way_only_for` and `a_redirect_takes_from_a_rate_limit_just`, which checks 300 random nests against a model of a router. `a_diverted_flood_is_redirected_ahead_of_a_rate_limit` runs GoBGP and BIRD.
