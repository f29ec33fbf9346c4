# Reading the customer file

## The problem

The file comes from spreadsheets, and a misread limit is a false block: `200.000` read as 200 blocks every
address of that customer. So the order of harm is a silent misread, then a refusal of a good file.

## Numbers with one separator

| option | `"200,000"` in a comma file | `200.000` in a semicolon file | `200.000` in a comma file |
| --- | --- | --- | --- |
| the dot is always the decimal mark | right | 200: a misread | 200: perhaps a misread |
| refuse every separator | refused | refused | refused |
| the delimiter suggests the decimal mark, and what still has two readings is refused | right | right | refused |

The last won. Arithmetic is in integers, so `2.5G` and `2.50E+09` are exact.

## Unknown columns

The first version refused every heading but a short list, so that `host_ppps` could not silently give each row
the default. Of 66 variants of a sample file, saved as people and spreadsheets would, that version read 48 the
same as the original, refused 17 that were damaged or had no clear meaning, and misread none. The one good file
that it refused had a column called "Remarks". No list of harmless names can be complete, but what looks like a
setting can be described: within a few edits of a known name, or holding a word such as `pps` or `limit`. Those
are refused. The rest are ignored, and `floodwall check` names them.

Working on that showed a misread that no variant had. Empty cells past the last heading were allowed, because
spreadsheets write them. But in `acme,10.0.0.0/8,1,500,` an unquoted comma pushes only an empty cell off the
end, and the row read as 1 pps and 500 bps. A row that is too long is now refused if it holds a number of up to
three digits.

Of 29 variants of `floodwall.toml`, 12 read the same and 17 were refused with their line. None was misread.

`hold` and the `customer_` and `outbound_` limits are near to harmless headings, such as "Sold", "Customer ID" and
"Customer IPs". The usual distance would have refused files that an earlier release read, so these names allow one
edit.

## Size

`floodwall check` on 500,000 rows with six limits each took 0.70, 0.72 and 1.15 s on a busy AMD EPYC machine.
Line numbers are worked out from byte offsets, and only for errors, so they are right for all three kinds of
line end and cost nothing on a good file.
