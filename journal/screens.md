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

## The tests

The 23 new browser tests each check the page, and where it applies the command line and the API. All 23 fail against 0.3.0. Some cover two or three
cases and stop at the first, so not every assertion was seen to fail by itself. Four files run side by side, each on its own cluster, and all 44 tests took 100
to 128 s on a busy machine.

One test stopped meaning anything when counting changed: 26 hosts at 2,600 records a second are now counted exactly, so there was no upper end to show.
It now scatters 12,000 records a second.
