# Five known issues of edges and hooks that are limits, and not bugs

These rows left the README's known issues with no change to the code. The manual states each where a user would look for it.

- **A FlowSpec rate limit applies to each route.** FlowSpec has no limit that routes share, and dividing the rate among them would give a customer whose traffic is of one kind a fifth of it (docs/edges.md).
- **A cover drops traffic to innocent neighbours.** That is what a cover is for when the budget is short (docs/detection.md).
- **A `fragment` rule drops UDP from port 0.** Flow records do not tell the two apart, so a flood of either would otherwise pass (docs/flow-export.md).
- **A FastNetMon call that fails is not repeated.** FastNetMon ignores exit codes, so its scripts do not mean them as failures. `status` shows the failure (docs/hooks.md).
- **A hook's first message shows a rate near the limit.** That is all that is known when a flood is blocked, and the last message has the peak (docs/hooks.md).
