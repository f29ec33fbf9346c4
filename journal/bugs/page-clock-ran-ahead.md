# The page's clock ran ahead of the controller's

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** After a controller thawed, the page showed half the traffic until it was reloaded. A browser whose clock was put forward by 30 s called a healthy cluster stale.

**Cause.** The page paired the time in `hello` with the moment of its request, so a wait for a frozen controller put it ahead by that wait. It also takes a jump of the wall clock for a laptop's sleep. Either error lasted until the next connection, up to ten minutes.

**Fix.** A hello bounds the time from both sides, and the time known so far stands if it is within those bounds. The page connects again ten seconds after a slow hello, and at once after a jump of the wall clock. A first version tried only once more, which left the error in place if that hello was slow too.

Pairing the hello with its arrival would have been simpler, but would call data young behind a slow link. A clock that is put forward still raises the stale flag for about a second, because until the controller answers it cannot be told from sleep.

**Tests.** "a controller that is slow to say hello" and "a browser whose clock is put forward" in `crates/front/dashboard/tests/live.test.js` failed before the fix.
