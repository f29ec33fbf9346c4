# In a minute with a reload, a narrow row got its neighbour's traffic

An independent, model-run test of the counts found it. A /25 with 60,000 packets was shown with 7,740,000, after a reload that only added an unrelated customer.

**Cause.** A minute of two plans forgot both. It then had to assume that the wider row might have owned the narrow row's addresses for a while.

**Fix.** Such a minute now lists the nested rows that all of its plans had. A wider cell never counts inside one of those. For a row that came or went in the minute the doubt is real, and the answer is refused if it breaks the bound. So it is in minutes that earlier releases saved.

Keeping each plan's cells apart would have been simpler, but a script that reloads every second would make a minute sixty times as large.

**Test.** `a_network_in_a_minute_with_reloads_keeps_the_bound_or_is_refused` in crates/shard/query/tests/truth.rs failed without it. It allows no refusal for a row that lasted. The script is regressions/counts/row_gets_neighbours_traffic_in_a_minute.py.

**Cost.** A summary with such a list has format 3. All others keep their bytes.
