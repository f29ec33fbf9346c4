# `sync --keep-others` left the former owner's blackhole on the new owner's address

An independent model-run test of the operator's tools found this on 0.6.0.

A /16 went to bolt, and the list no longer named acme. acme's row for one address in it stayed acme's, with its blackhole. Every row of an unnamed customer was taken for a prefix of its own.

A row is now kept only if the list gives away no prefix that was its customer's all the way down to that row.

The test is `whoever_has_an_address_again_has_their_own_settings_there_and_nobody_elses_blackhole`, which plays 1,200 seeded lists against a model. It failed before the fix.
