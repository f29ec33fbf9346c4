# A reload made a record judge earlier seconds by the new limit

Found by an independent, model-run test of the answers.

A lower limit turned a finished flood of 5 s into one of 22 s. Behind a flow cache, a higher limit turned 60 s into 30 s.
Both records were marked complete.

**Cause.** The recorder kept only the present limit, and reads each window again for up to 110 s.

**Fix.** It has the limits of every plan that is kept, and judges each second by the plan of that second.

**Tests.** `each_second_is_judged_by_the_limit_of_its_time` and `regressions/api/new_limit_rewrites_a_record.py`.
