"""A customer whose floods must be blocked in time, whatever strain another causes."""

import stress_rig

HEADER = "customer,prefix,host_pps,host_bps,subnet_pps,subnet_bps,prefix_pps,prefix_bps\n"
BYSTANDER = "bystander,198.19.0.0/16,200k,20G,100M,1T,1G,10T\n"


def installed_after(cluster, onsets):
    """For each target, the seconds from its onset until the edge installed its filter, or None if it has none."""
    filters = cluster.filters()
    if filters is None:
        stress_rig.broken("the edge does not answer")
    return [round(filters[target]["installed_at"] / 1000 - onset, 1) if target in filters else None for target, onset in onsets.items()]
