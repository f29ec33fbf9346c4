# A full link had no warning, or a late one

**Found by** model-run testers.

**How it showed.** Four unsampled flows filled a link with no warning in 100 s. After an upgrade, a warning took 106 s. A link at 98% with small packets took 61 s. One that was half pseudowire read 49% and `exact`.

**Cause.** The margin took each record for one sample, and every packet for a possibly full one. The settled windows were read by one cursor, which stopped at a refused window. The decoder dropped frames that are not routed IP.

**Fix.** The margin goes by the router's reported sampling rate, unless it has a fault, and by the widest spread of sizes that the mean size allows. Unsettled windows are a set, read in turn, so that a link also no longer waits for another router's timeout. That takes up to twelve more queries a second while windows stay open. An sFlow sample of another kind of frame is kept under an address that nobody routes, and counts only towards its link.

**Test.** `a_link_that_one_unsampled_flow_fills`, `a_refused_window_holds_up_no_other`, and in `regressions/api` `link_full_of_few_flows_never_warns`, `link_warning_is_late_after_an_upgrade` and `link_leaves_out_pseudowires`.
