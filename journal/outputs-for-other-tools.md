# Communities, customers' metrics, syslog and the image

## Communities

A row's and an order's communities are added to the edge's, and never replace them, because the edge's often keep a route inside the network. For the same reason only an admin may give an order any: a community can tell an upstream to act. There are at most eight, so that a route still fits a BGP message.

A spreadsheet may read `65000:5` as a time and save it as `65000:05`. A part with a leading zero is refused with that cause. A test reads the routes at a real BIRD.

## Customers' metrics

They have their own path, because a series for each of thousands of customers should be scraped only by those who want it. Each gauge is the mean of the last ten seconds that are no longer open. Counters were the other choice, but a controller would have to add up every second for ever, and three controllers would disagree after each restart. A customer without traffic is zero only if those seconds are complete, and has no sample otherwise.

## Syslog

Lines follow RFC 5424, over UDP, TCP or TLS. Every value is quoted and escaped, so a customer's name cannot forge a field or a line. How far the audit log has been sent is in the ledger, beside the other hooks' positions, so a new leader goes on from there. A test reads the lines at a real rsyslog.

## The image

`packaging/build-image` writes the OCI layout itself, from the program and its libraries, so building needs no container engine. skopeo reads the result, and `packaging/test-image` runs the demo in the unpacked image. It has not been run under Docker or Podman.
