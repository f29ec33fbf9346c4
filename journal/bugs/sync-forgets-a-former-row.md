# `sync` lost a customer's limits on a prefix that came back by way of another

An independent model-run test of the operator's tools found this on 0.6.0.

A row became a comment, its prefix went to another customer by mistake, and then it came back. The other's empty row changed hands, so the host fell to the default limit and its usual traffic was blocked. A row that changed hands and came straight back lost its opt-ins too.

Now every row with settings that a customer loses stays as a comment, also when it changes hands. A customer's own rows, in force or as comments, come before whatever the former owner's row would bring.

The test is `whoever_has_an_address_again_has_their_own_settings_there_and_nobody_elses_blackhole`, which plays 1,200 seeded lists against a model. It failed before the fix.
