# Two turns a second apart added up in the detector's past

**Found by** an independent, model-run test with real pmacct. With no flood and no fault, a steady host at 0.74 times its limit was blocked in 4 of 11 runs, and in every replay of one of them.

**Wrong guess.** It was taken for one more fault in the guard against uneven sFlow turns. A log of what the collector passed on showed that no second had more than one second's evidence.

**Cause.** After about four seconds the detector keeps traffic by the tenth of a second, and spreads each piece over its tenth. A turn that lay at the start of a tenth then reached 75 ms further. When the whole past was judged again, one span held three quarters of that turn, and all of the turn a second later, which was still recent. A log in the detector showed that span, five seconds old, at a load of 1.196. Any exporter whose traffic lands in lumps could meet this.

**Fix.** Where a second reaches into that past, its load leaves out the tenths that it holds only in part. The seconds that begin on a tenth are exact, so a burst whose halves arrive seconds apart still adds up. The test of chance is unchanged.

**Test.** `turns_a_second_apart_do_not_add_up_once_the_earlier_is_kept_by_tenths` in `crates/shard/alarm/tests/detection/routers.rs` failed before. Two earlier drafts passed without the fix, since nothing in them had the past judged again. `routers/uneven_turns_block_steady_host` shows it on real processes.
