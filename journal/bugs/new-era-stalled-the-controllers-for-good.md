# A new era of terms could leave the controllers without a leader for good

**Found by** the project's own simulator, in 4 of 5,500 new seeds on the day that eras were added.

**How it showed.** All three controllers lost power, and one came back with an old disk. None was ever ready again, and no rule ended. In two other seeds a first start had no leader until some fault came, since the members' clocks gave different eras.

**Cause.** The two sound controllers were admitted by their witnesses, and the third began a new era. It raised the term of the last ballot, and kept its candidate, who was the former leader. That controller was campaigning in the old era when it was shown this later ballot in its own name. The Raft library took the ballot and went on with the old campaign, so the controller became a leader whose own vote overruled all that it sent, and who never stood again.

**Fix.** The ballot that begins an era names the member that makes it.

**Test.** `the_ballot_that_begins_an_era_names_no_other_member`, which failed before. Seeds 33000633, 33001972, 33003534 and 33004879 fail on 3dd1eabd, and pass with this change alone.
