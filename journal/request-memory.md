# What requests may hold together

## The problem

Each request was within its own limit, and nothing bounded their sum. A customer file whose header had 50 million commas also
killed a controller by itself. The table has the peak resident memory of a controller that may use 2 GiB and has 200,000 rows, of which it
needs about 400 MiB. The new figures are from one process that met the inputs in this order, so each includes those before it.

| input | 0.3.0 | now |
| --- | --- | --- |
| 1,900 request heads of 400 kB that never end | 1,093 MiB | 451 MiB |
| 1,900 bodies that stop a byte short of 1 MiB | dies | 482 MiB |
| 30 reloads that stop a byte short of 120 MB | dies | 606 MiB |
| 200 lists of every row, never read | dies | 873 MiB |
| six reloads of 200,000 rows in a row | not tried | 1,183 MiB; the sixth is refused |

An operator's block was answered in 0.01 s while each of the first four was held open.

## The design

Connections were already bounded at 2,048, so anything up to 32 KiB needs no account. Larger bodies and answers are charged to three
budgets for as long as they are held, and get a 503 when theirs is spent. Charging by `Content-Length` was rejected, because
a client could then take a budget by sending nothing. A plain limit on concurrent requests was rejected too: requests that wait for
a dead shard would keep an operator's block out. Work that builds whole plans runs one request at a time.

## Wrong guesses

- **A limit on the text bounds the parser.** It does not. Four MiB of `{a.b.c=1}` killed the controller, as each dot makes a table.
  The lexer now counts tables before the parser runs.
- **Rows measure a plan.** 500,000 rows with names of 200 characters died at the second reload. Counting each name once was still not
  enough: 230,000 rows with names of 230 died too, since the log and the snapshot hold every name again. A name now counts four
  times, and a reload that would be refused no longer enters the log. The largest plans that are taken, of 400,000 short rows or 100,000 long ones, peak at
  1,223 MiB with three of them kept and 200 unread answers.
- **A list costs its text.** Building every row before writing any peaked at 1,329 MiB, and writing them one by one at 866 MiB.
- **Threads of their own would lower the peak of plan work.** They are there to stop the allocator keeping a plan's worth of freed
  memory for each shared thread. With 200,000 rows the peak did not fall (1,116 MiB before, 1,183 after), and their gain on larger
  plans was not measured apart from the lower limits.
