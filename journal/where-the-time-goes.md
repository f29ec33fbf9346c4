# Where the time goes

## The question

The whole carrier and its simulated routers fill one machine of 32 cores, and starved nodes do other work than healthy ones. So one machine cannot show how a block's time divides at full size, or what the nodes wait for. Ten machines of eight cores can, laid out as in [the earlier runs](whole-carrier.md#separate-machines).
