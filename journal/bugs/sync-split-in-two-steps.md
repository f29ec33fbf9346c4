# A prefix that was split over two syncs lost its limits

An independent model-run test of the operator's tools found this on 0.6.0.

One sync listed the first half of a /16, and the next listed both. The second half got the default limit, since only rows in force were searched for cells to inherit.

A new row now takes the cells of its customer's narrowest row around it, whether that is in force or a comment.

The test is `whoever_has_an_address_again_has_their_own_settings_there_and_nobody_elses_blackhole`, which plays 1,200 seeded lists against a model. It failed before the fix.
