# A file from the dashboard undid a later change

**Found by** an independent, model-run test of the dashboard.

**How it showed.** One operator downloaded a customer file, a second changed a customer, and the first applied the file. The second's change was gone.

**Cause.** An upload took whichever plan was in force as its base.

**Fix.** A download names its plan in a first comment line, and is refused once that plan is gone. A file with no such line needs "Replace anyway". The dialog lists 1,000 differences, where it listed ten.

**Test.** "a downloaded file does not undo a change that was made since" in `crates/front/dashboard/tests/settings.test.js` fails on 0.4.0.
