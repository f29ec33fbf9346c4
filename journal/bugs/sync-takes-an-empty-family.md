# `sync` took a failed query for one address family as an answer

An independent model-run test against other programs found this on 0.6.0.

When the registry fails a query, bgpq4 prints an empty list and exits with 0. With its IPv6 list whole, the customer lost every IPv4 row, and its rule ended. Only a customer that was left with no prefix at all was doubted.

An empty list does not say what was asked, and a customer with no IPv6 always has one. So the lists are counted. If one is empty, and under half of them have a prefix of some family, a loss in that family needs `--allow-removal`. That also covers one failed query among several AS sets.

The test is `an_empty_answer_for_one_family_or_one_of_two_sets_is_doubted`.
