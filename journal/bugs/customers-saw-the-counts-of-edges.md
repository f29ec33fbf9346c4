# Customers saw how many edges there are, and how many were down

An independent model-run test of customers' tokens found this. The manual withholds edges, but their three counts were among the open fields, since the dashboard needed them to say that a filter's state is unknown.

The counts are withheld, and the API says `unconfirmed` itself. The seeded test in `tests/tenants` looks for them in every answer.
