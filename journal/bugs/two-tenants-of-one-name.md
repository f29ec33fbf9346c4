# Two NetBox tenants with one name became one customer

An independent model-run reading of NetBox's rules suggested this, and a unit test confirmed it on 0.6.0.

NetBox allows one name in two tenant groups. `sync` read only the name, so one token would have shown both tenants' data.

A list is now refused if one name has two values under `Tenant Group` or `tenant_id`, and the manual's script exports the id. The test is `no_line_of_a_list_is_passed_over_or_given_to_a_namesake`.
