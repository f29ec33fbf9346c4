# An sFlow turn passed for a rise of the victim's TCP

Found by an independent, model-run test of routers and detection, with real pmacct. A host with steady TCP and a UDP flood got a rule on both, in 23 of 24 rules.

**Cause.** A turn puts a second of samples at one instant. The choice of protocols then measured the flood over 0.2 s and the past over half seconds, so steady traffic seemed to have more than doubled.

**Fix.** For that choice, each turn is spread over the time since the agent's last one, up to a second. An agent sends in turns if an earlier burst of the target's had six samples or more, with 0.2 s of silence on each side. Proofs use the samples as they were placed.

**Tests.** `exports::an_agents_turn_is_no_rise_of_the_hosts_own_protocol` and `exports::a_randomly_sampled_mixed_flood_in_turns_is_stopped_with_no_innocent_protocol` fail without it. The script is `sfprobe_rule_takes_innocent_tcp`.
