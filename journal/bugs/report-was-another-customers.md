# `attacks report ADDRESS` wrote another customer's report

An independent, model-run test of the API and the command line found it. bolt's /24 lay in acme's /16. After an attack on each, `report` for bolt's address wrote acme's attack, with acme's name and traffic.

**Cause.** The command took the latest record whose target overlapped the address, whoever it belonged to and whatever it spared. It also ignored `--customer`, `--from` and `--to`.

**Fix.** An address or a network stands for the latest attack of the customer who owns it, or of `--customer`, that does not spare it. A network in which several customers were attacked is refused. `explain` had the same mistake, and no longer gives a wider row's alert or suppression as a nested customer's reason.

**Test.** crates/front/floodwall/tests/reports.rs, on real processes. Without the fix it got the /16 for bolt's address. The script is regressions/api/report_is_another_customers.py.

**Cost.** Finding the owner takes a leader. With none, give `--customer` or the id.
