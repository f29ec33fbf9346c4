# A stale bundle for the same GoBGP withdrew every block

An independent, model-run test of the latest fixes to edges found this. 0.4.0 has it too.

An enforcer restarted on an older bundle, which named the same GoBGP without `flowspec`. The flood's route was withdrawn and did not come back.

Only another device counted as a former edge. The same device was driven by the stale settings, which also replaced the saved ones.

Now, until a controller upholds new settings, the enforcer drives that GoBGP by those that it saved, and does not replace them. Merely removing nothing was not enough: new floods would have passed, and ended rules would have stayed.

The cost: a change that is meant takes effect a second or two after the restart, and only once there is a leader. The upheld settings are saved within a second or so. An enforcer that restarts before that, or whose disk cannot be written, goes by the former ones again until the next ruling. Folders of 0.4.0 hold no settings, so the first start after the upgrade goes by its files.

The test is `a_gobgp_is_driven_by_its_saved_settings_until_new_ones_are_upheld`, and the script is `ops/stale_bundle_for_the_same_gobgp_clears_it`.
