# Flows that all end far behind their headers

A stream whose flows all end an hour before their headers has either a flow clock that is behind, or a cache that holds flows for an hour. The bytes are the same. The first router is owed its blocks, and the second must block nobody when a scan sends ten seconds of traffic at once.

| option | a clock that is behind, at 3 times a limit | bursts of old flows, at a quarter of a limit |
| --- | --- | --- |
| End each flow at its datagram's time, as 0.6.0 does. | It is blocked. | 50,000 packets a second read as 500,000, and are blocked. |
| Believe the ends for up to a day. | It is never blocked, and windows hold 0. | Nothing is blocked, unless they are over a day old. |
| Keep the distances between the ends, and end the promptest at its arrival. | It is blocked. | Nothing is blocked. |

The third was chosen, because the distances give the true rate in both readings. It uses the estimate that places IPFIX uptimes with no boot time, whose fence keeps the first burst from piling up. At first that fence stood a millisecond short in a dense burst, so each datagram's last flow passed it, and one second held 1.38 times its traffic.

Ends that advance at under half the speed of time are no clock's, and would pile up. They get their datagram's time.

## What it costs

- Nothing shows when the traffic passed, so the windows are partial. 0.6.0 called them complete.
- A flood that really was an hour ago is blocked when its records come.
- A stream that has sent a younger flow in the last 30 s is believed, so a clock that falls behind hides floods for that long.
