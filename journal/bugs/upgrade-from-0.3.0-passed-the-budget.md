# An upgrade from 0.3.0 took filters off an edge whose budget no longer held them

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Fifteen rules on TCP and UDP fitted a budget of 20 in 0.3.0. After the upgrade five were `pending`, and their hosts passed. The upgrade to 0.4.0 does the same.

**Cause.** Since 0.4.0 each protocol has its own route, so those rules need 30.

**Fix.** Two promises conflict here: that the edges keep their filters, and that the budget holds. Passing the budget can make a router shut its session and lose every filter, so the budget wins. The changelog's steps lacked raising it first, and now have that. No code changed.

**Test.** The same upgrade with a budget of 40 kept every filter.
