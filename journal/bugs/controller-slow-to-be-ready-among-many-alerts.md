# A restarted controller was not ready for a minute among many alerts

**Found by** the project's own stress script, which could no longer judge on a busy machine.

**How it showed.** With 40,000 alerts, three controllers that were restarted in turn took 25 s, 40 s and over 60 s to be ready.

**Cause.** A controller is ready only once it has copied the records that it lacks, and those of attacks that go on. It asked for each of 5,000 in a round trip of its own, from each peer, and synced its disk after every twenty. After every 200 it waited 300 ms for reports of drops, which alerts never have. One question that timed out started the whole copy again. Reading that code showed two more faults. A copy that broke off inside a curve of many hours left a head that looked whole, so the rest was never fetched. And a peer still counted as copied from if the controller's own file was set aside before the other peer had answered.

**Fix.** One question asks for dozens of records, and only records with drops are waited for. A copy goes on from the page at which it broke off, and starts again only if records were lost meanwhile. A head is saved as that of a part until the last piece of its curve is in.

**Test.** `a_new_disk_is_filled_with_thousands_of_records_in_few_round_trips`, `a_copy_that_breaks_off_goes_on_from_where_it_was` and `a_long_curve_is_copied_whole_though_the_copy_breaks_off_inside_it` in crates/control/attacks failed without their fixes. The peer that counted as copied from has no test.

**What failed on the way.** The first guess was that the recorder's thread was busy reading windows. A profile showed it idle nine tenths of the time.
