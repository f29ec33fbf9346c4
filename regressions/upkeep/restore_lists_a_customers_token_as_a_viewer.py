"""After a restore, the manual has the operator add again the tokens that `audit` lists as revoked. It lists them without their terms.

Input: a customer's token, a proxy's with groups, and one that expires. Then a backup and a restore.
Right: each is listed with all that narrowed it, so that one which is added as listed can do no more than before.
With --control the only token is an ordinary viewer's.
"""

from machines_rig import *

TOKENS = {"plain": (["--role", "viewer"], "(viewer)")} if CONTROL else {
    "portal": (["--customer", "acme"], "(viewer, only acme)"),
    "sso": (["--role", "admin", "--group", "noc=responder"], "(admin, noc=responder)"),
    "guest": (["--role", "viewer", "--for", "1h"], "(viewer, for 3"),
}

with Machines() as cluster:
    for name, (terms, _) in TOKENS.items():
        cluster.must("token", "add", name, *terms)
    cluster.restore(cluster.backup())
    entries = json.loads(cluster.must("audit", "--json", "--action", "revoke-token"))["entries"]
    listed = dict(it["subject"].split(" ", 1) for it in entries)
    finish(all(listed[name].startswith(words) for name, (_, words) in TOKENS.items()), f"they are listed as {listed}")
