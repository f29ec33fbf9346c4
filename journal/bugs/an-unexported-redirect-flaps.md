# At a full edge, a redirect that no router got was installed every other second

An independent, model-run test of the latest fixes to edges found this. The fix for export policies caused the flapping; 0.4.0 called such a rule installed all the time.

An export policy rejected every route, and the edge had only its last tenth free. A diverted rule said `installed` in about half of the looks.

A redirect that is withheld gives its place to its filter. It was known to be unexported only while it was in GoBGP's table, so once withdrawn it was forgotten and announced again.

Now an unexported route is remembered while its target has a filter. It is forgotten when it, or another route that was kept back, is seen to be let out, so a mended policy brings the redirect back.

The cost: if a policy kept back only the redirect and the edge stays full, the rule goes on filtering, and is not diverted until a place is free.

The test is `an_unexported_redirect_at_a_full_edge_waits_until_the_policy_changes`, and the script is `edges/unexported_redirect_is_installed_at_a_full_edge`.
