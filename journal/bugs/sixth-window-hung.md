# A sixth dashboard window hung

It was a known limit, which the manual named.

**How it showed.** With six windows open on one controller, no search, dialog or history loaded in any of them.

**Cause.** A browser opens six HTTP/1.1 connections to one address, and each visible window held one for its stream.

**Fix.** Windows call to each other over a `BroadcastChannel`, and only the four oldest hold a stream. The others ask for a glance: a stream that the controller ends after 300 ms, and whose feeds it keeps for the next.

A shared worker would need the content security policy loosened, and web locks need HTTPS, so neither was tried.

**Cost.** A glancing window is sent its two minutes of chart again about once a second.

**Test.** "eight windows of one browser" in `crates/front/dashboard/tests/live.test.js` failed before the fix.
