# On a stale nftables bundle, a rule ended in mid-flood

An independent, model-run test of the latest fixes to edges found this. The fix that keeps a former edge was incomplete.

The real edge was FlowSpec, and hid its drops. The enforcer restarted on an older bundle that named nftables, and went on driving GoBGP as its former edge. A rule ended after 67 s of steady flood, and returned a second later.

Whether drops are hidden came from the stale settings, so the idle nftables counters were reported as quiet.

Now, once a controller has said that the files in force name another real edge, the enforcer reports its filters as uncounted, unless counters are being posted. Rules are then held as behind any edge that hides its drops, which is the cost.

The test is `an_edge_that_stands_in_for_another_real_one_reports_no_quiet`, and the script is `ops/stale_bundle_ends_a_hidden_rule`.
