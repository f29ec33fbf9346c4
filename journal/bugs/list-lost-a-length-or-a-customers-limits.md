# A list lost a prefix's length, or a returning customer's limits

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `sync` read `acme,198.18.0.0,16` under `customer,prefix,length` as one host, with no note. And a customer that one list lacked, and the next spelt in another case, came back without its limits.

**Cause.** An address with no length is a host, and a list's other columns are not read. New names were compared only with the rows in force, and not with those that had become comments.

**Fix.** A list is refused if a bare address has a length or a mask under a heading such as `length`, `SubnetMask` or `CIDR`. A new name is also compared with those whose settings wait in a comment.

**Cost.** A really new customer with such a name needs a `*` row first, as it does beside one in force. The customer file is unchanged: `check` names its unread columns, and a stored plan must go on being read.

**Tests.** `an_address_whose_length_has_a_column_of_its_own_is_not_taken_for_a_host` and `another_spelling_of_a_customer_whose_settings_wait_in_a_comment_is_refused`.

**What remains.** A length that is spelt `16.0`, `16 bits` or `0xffff0000`, or given as a number of addresses, is not known for one. The address is then a host, as the manual says of a bare address and of a list's other columns. A real host beside `Rack size` is refused until it has its `/32`.
