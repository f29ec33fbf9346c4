# `sync` passed over lines of its list, and took their prefixes away

An independent model-run test of the operator's tools found this on 0.6.0.

A note of `# 4711` in a first column made its line a comment. Two ditto marks made one quoted cell of the line between them, since only an odd number of quotes was doubted.

Both are now refused with their line, as in the customer file. The test is `no_line_of_a_list_is_passed_over_or_given_to_a_namesake`.
