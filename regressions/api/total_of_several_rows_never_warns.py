"""`warn_at` gives no warning for a customer's total, if the traffic goes to more than one of its rows.

Input: a customer with `customer_pps` of 200k and `warn_at` of 70%, whose two rows get 80 kpps each for over six minutes.
Right: the total is one of each row's limits, and 80% of it is over 70%, so there is a warning of the kind `near_limit`.
With --control the same traffic goes to two hosts of one row.
"""

from warnings_rig import *

own_network()
with Cluster("customer,prefix,host_pps,customer_pps,warn_at\nwitness,198.19.9.0/24,100k,,70%\n"
             "acme,*,1M,200k,70%\nacme,198.18.1.0/24,,,\nacme,198.18.2.0/24,,,\n") as cluster:
    found = near_limits(cluster, [record("198.18.1.7"), record("198.18.1.8" if CONTROL else "198.18.2.8")])
    finish(bool(found), f"a customer that has been at 80% of its total for six minutes has {len(found)} warnings")
