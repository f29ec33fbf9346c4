"""An operator's rule stands on a customer's /24. A reload writes that row as two /25s of the same customer.
The filter must stay, or `plan diff` or `reload` must say that the rule ends, as `sync` does. With --control only a limit changes."""

from carpet_rig import CONTROL, judge, until

HEADER = "customer,prefix,host_pps\n"


def steps(cluster):
    cluster.run("rules", "add", "198.18.0.0/24", "--match", "udp src-port 123")
    until("the filter", lambda: cluster.filtered("198.18.0.7"))
    rows = "acme,198.18.0.0/24,300k\n" if CONTROL else "acme,198.18.0.0/25,200k\nacme,198.18.0.128/25,300k\n"
    (cluster.dir / "customers.csv").write_text(HEADER + rows)
    said = "".join(done.stdout + done.stderr for done in [cluster.attempt("plan", "diff"), cluster.attempt("reload")])
    print(said)
    if cluster.filtered("198.18.0.7") or "rule" in said:
        return True, "the filter stayed, or its end was announced"
    return False, "the operator's filter is gone, and neither `plan diff` nor `reload` said so"


judge(HEADER + "acme,198.18.0.0/24,200k\n", steps)
