# An edge on an old disk replaced the routers' filters

**Found by** a model-run tester.

**How it showed.** An enforcer and its GoBGP returned together on an older data folder while the controllers were away. After 5 s BIRD had lost the rule in force, and had a withdrawn blackhole again.

**Cause.** An empty GoBGP was taken for an empty edge, so the saved set was announced and the sessions were opened.

**Fix.** While its sessions are shut, the routers may still hold newer routes, so the saved set waits a minute for the controllers. That is half of the time for which routers keep routes. After it the saved set is still better than none. A router with no graceful restart has no filters for that minute, if the controllers are away too.

**Test.** `edges/old_disk_replaces_the_routers_filters`.
