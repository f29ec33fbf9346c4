# Series and peaks left out saved minutes

**Found by** an independent, model-run test of the counts, and one of the operator's tools.

**How it showed.** `/peaks` was empty while the first replica was cut off from its siblings. During a restore, `/series/minutes` and `export` denied a minute for which `/minutes` gave a 503.

**Cause.** One replica's answer was taken as all that there is.

**Fix.** Both now go through one piece of code, as do `export`, `suggest` and `preview`. The replicas first account for every minute of the range, by the rule for a single minute. Then only an answer that has all the saved ones is taken.

**Test.** The first two tests in crates/shard/query/src/history/tests.rs, which test the new messages and so could not be run on the old code. Scripts: `counts/peaks_silently_low` and `ops/export_denies_saved_minutes`.
