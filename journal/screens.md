# Unknown is not zero

## The problem

Twenty things that an operator could do gave a false screen. Most had one cause: a figure's type had no way to say "unknown", so a dead
enforcer dropped zero packets, and an address behind a dead collector was at "0% of a limit".

## What changed

| kind | remedy |
| --- | --- |
| A figure that nobody reported | It is null in the API, and each figure says whether it is complete. The page and the commands only choose between a dash, `≥` and `≤`. |
| A fault that shows in no window yet | `/problems` lists faults with their consequences, and marks those that hide traffic. `status`, `explain` and the page's banners all read it. Before, `status` and the page each had their own list. |
| The page worked a fact out for itself | The owner of a target, the load against a limit and what stays dropped now come from the controller, by the code that decides them. The page had taken the owner of a /18 from its first address. |
| The page patched rows by position | Rows have keys, so a focused button keeps its rule. |

A window does not say whose traffic a missing router carried. So one silent router makes every present figure a lower bound, for all customers. That
is noisy in a large network, and the alternative is to guess.

`top` showed the latest second, which is nearly always open and reads low. Marking it `≥` would have made the mark meaningless, so for people it now
shows the newest settled second, as the page does.

## Which second is the present

The page showed the newest settled second, or any open one with 1.25 times its total. That one rule was wrong in three ways. A small customer's
flood did not move the total, so behind 30 s caches it showed after it had ended. One of sixty open seconds of a thin customer was often over by
chance, so the figures jumped to and fro. And without a shard's majority nothing settles, so an old figure stayed.

| option | outcome |
| --- | --- |
| Always show a second that is two seconds old. | Behind flow caches every figure would be a lower bound near zero. |
| Switch the whole table to an open second once any row has risen. | Every other row would collapse for as long as any flood goes on. |
| Keep the settled second, and replace only the rows that have risen, each with its age. | Chosen. A rise must also be six standard deviations of the sampling. A second that lacks its shard's majority counts as settled, with `≥`. |

A second with no count had two meanings, a fault and nothing to count, and the page took both for a fault. The answer now says which.

## The tests

The 23 new browser tests each check the page, and where it applies the command line and the API. All 23 fail against 0.3.0. Some cover two or three
cases and stop at the first, so not every assertion was seen to fail by itself. Four files run side by side, each on its own cluster, and all 44 tests took 100
to 128 s on a busy machine.

One test stopped meaning anything when counting changed: 26 hosts at 2,600 records a second are now counted exactly, so there was no upper end to show.
It now scatters 12,000 records a second.
