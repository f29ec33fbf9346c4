# A soak found a customer's attacks in two incidents

**Found by** a model-run soak in which rows change owners.

**How it showed.** The checker found two incidents for one name within five minutes.

**Cause.** The load was at fault. It gave a name a random set of rows, and sometimes none of the former ones. By the [manual](../../docs/sign-in.md#when-addresses-or-names-change-hands) the name is then a new customer's, who [must not join the former one's incident](namesake-joined-an-incident.md).

That load was run again with seeds 1 and 2, for 200 s and with no faults. It gave three such breaches. Each followed a plan that left the name no row, and two of the new incidents began in the very second in which that plan took effect. No other customer had two incidents.

**Fix.** The product needs none, so nothing is lost. The load already leaves each name one row. Seven runs of it, six of them with faults, gave no such breach.

**Test.** `a_customer_who_gets_anothers_name_does_not_get_its_incident`.
