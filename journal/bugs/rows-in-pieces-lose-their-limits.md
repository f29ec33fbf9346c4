# A row that is listed in pieces stays split, or loses its limits

**Found by** an independent, model-run test of the fixes. It is open, and no fix has been tried.

**How it showed.** One list lacked a whole row whose limits were on `*`, or gave most of it away. It came back as pieces, and a carpet at three times its limit passed. A row that changed hands in pieces lost its own limits, so its usual traffic was blocked.

**Cause,** by reading only. An empty row that is not split leaves no comment, and `add_rows` takes cells only from the new owner's rows.

**Test.** `ops/absent_row_returns_in_pieces`, also with `wrong` and `heir`.
