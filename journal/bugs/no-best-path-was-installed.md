# Rules were installed though GoBGP selected no route

**Found by** an independent, model-run test of the connectors.

**How it showed.** With `disable-best-path-selection = true` in GoBGP, every rule was `installed`, and BIRD had no route.

**Cause.** A route was taken to be advertised unless another was the best.

**Fix.** It must be the best itself.

**Cost.** None.

**Tests.** `a_route_is_not_called_installed_if_gobgp_selects_no_best_paths`.
