# A local proxy served every customer's traffic with no token

**Found by** a model-run tester.

**How it showed.** nginx with `proxy_http_version 1.1` and no added header passed `/metrics/customers` to anybody, in three runs of three.

**Cause.** A request from the node's own machine needed no token unless it looked proxied, and this one is byte for byte a local scraper's.

**Fix.** That page needs a token from everywhere, which costs a local scraper one line of its settings. The only other answer that trusts a local caller is `/metrics`, which has no customer's name or traffic.

**Test.** `metrics_need_a_token_that_is_no_customers` and `api/proxy_shows_every_customer_with_no_token`.
