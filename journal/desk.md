# Answers that do not wait for detection

## The problem

A whole breakdown of a random window took 500 to 900 ms at the 99th percentile at the carrier's load, though its own work is [about 25 ms](serving-windows.md#what-a-cold-breakdown-costs). A request passed a replica's detecting thread twice, and its answers passed a controller's inbox twice. In the first run of a whole tier-1, no window was answered for at all.

## What changed

- A replica leaves each final window on a *desk* (`aggregator/src/desk.rs`), which answers on the connections' thread. A late record shows there at the next tick. A new plan may take back a complete window that nobody has been shown, so the desk is cleared first, and says which it has shown.
- A controller hands an answer to whoever waits for it, also on the connections' thread.
- A dashboard's feed asked every replica for the latest second every 25 ms until it came. It now asks once, and the replica answers when it has that second.
- A breakdown by host, and a count of targets, built cells for every subnet of the window. They now build those that they need.
- Adding a window up no longer sorts its sketches in a heap, looks up every subnet's row to find sprays, or rewrites the sum to unlist a few hosts. The detecting thread only hands the sketches over. In that tier-1 run the heap took 10% of the counting threads' time, and grouping and freeing sketches 3% of the detecting thread's.

These were not timed one by one.

Readings join windows with the detector's sums, and the choice between copies serves both lanes. So the counting lane is only [lent to another thread](a-thread-for-counting.md).

## What stands in the way

An open window is still the detecting thread's to describe, and is added up again for each question after it has changed. With flow caches a minute of windows are open. Every window's sum stays in memory for up to 185 s.
