# The flow decoder

Figures are from a 32-vCPU AMD EPYC virtual machine with a load average of 50 to 70, so every core was shared.

## The problem

At 12 M records a second, each 10 ns a record is an eighth of a core. And each way of misreading a router
ends as a wrong count or a false block, so the decoder must say what it could not read.

## Templates compiled to offsets

A template becomes the offsets of about fifteen fields. Every number is read with one eight-byte load, a
shift and a mask, whatever its width. An absent field has a mask of zero, so it needs no branch either.
Variable fields would move the offsets; such a record is copied without them and read by the same code, so
there is one reader and not two. No general library was timed here.

`cargo bench -p floodwall-flow`, nanoseconds a record, median of seven:

| datagram | first version | now |
| --- | --- | --- |
| v5, 30 records | 3.6 | 3.3 |
| v9, 22 records of 16 fields | 22.8 | 20.0 |
| IPFIX, the same | 20.2 | 20.5 |
| IPFIX, two samplers alternating | 44.3 | 21.3 |
| IPFIX, one variable field | 26.5 | 27.3 |
| sFlow, 7 samples | 25.5 | 24.5 |

- The first version kept only the last rate that it had looked up. Records that alternate between samplers
  then paid a tree search each. Four slots fixed that; the other differences are noise.
- **The aim was 10 ns, and it is missed.** A wrong guess: that building a `Record` and moving it into the
  output caused store-forwarding stalls. Filling it in place gave 19.8 against 20.5 ns, too little for
  the clumsier code, so that was dropped.
- Work stopped there because of the profile. In a whole collector at 200,000 records a second, decoding was
  about 5% of the time, the kernel 15% and the sketch over half.

Packet headers are parsed here too, and not by etherparse. Samples are cut at any byte, and need MPLS, PPPoE
and any depth of VLAN tags. The same parser finds UDP in captures.

Sets were later read a field at a time, and samples filled in place ([receive-path.md](receive-path.md)).

## Where the formats leave a choice

| question | choice | why |
| --- | --- | --- |
| Are templates keyed by source port? | Yes; v9 falls back on other ports, IPFIX does not. | Two processes behind one address clash without it. RFC 3954 has no port, and RFC 7011 has. A borrowed template could misread counters, and an unknown one only makes a window partial. |
| Does a rate cross domains? | Only from a domain with no flow templates. | Some routers announce samplers in a domain of their own. But one line card's 1:1000 applied to another's 1:100 is a false flood. |
| A truncated v5 or IPFIX datagram | Refused whole. | Its header is known to be false, and any junk may start with 0x0005. If it was real, the sequence gap shows it. |
| A bad set or sample | Counted; the rest is kept. | The parts before it had consistent lengths. |
| A refused template | It removes the old one of that ID. | The router has moved on, and the old one would misread its data. |
| Totals only (85, 86) | Zero counters, and a partial window. | Differencing them needs state for each flow. |
| What is saved? | Definitions, not compiled offsets. | The file outlives changes to the compiler, and a damaged one goes through the same checks as a datagram. |

## Bugs found

- A datagram held for an unknown rate is decoded again when options arrive. That replayed the options in
  the held datagram too, so its old rate of 0 would erase the rate that had just come. Found by reading the
  caller. A second reading now fills in what is unknown and replaces nothing.

All 39 captures from real routers passed on the first run. The decoder was written from the formats' rules
and the known faults of exporters, with each fault tested on a datagram built for it.

## Reading it against the specifications

Read in full text: RFC 3954 sections 3.2 to 9, RFC 7011 sections 3 to 10.2, RFC 7012 sections 2 to 6, and the XDR
definitions of sFlow v5's datagram and flow records. Of RFC 5477 and RFC 7133 only excerpts and others' summaries
could be had. Each fix below has a test on a datagram built for it.

| text | what the code did | now |
| --- | --- | --- |
| 7011, 3.4.2.1: a domain or a line card may be the scope | Took both for the system, so the last rate announced applied to all: 1 in 4,000 for a card at 1 in 100. | A domain keeps its rate. Line cards must agree. |
| 7011, 3.4.2.1 and 3954, 6.1: scopes combine | An interface hid the template beside it. | Both are kept. |
| 3954, 7: templates do not outlive a restart | Counted a set that plainly did not fit its template. | That set is left out. |
| 7133: a section starts `sectionOffset` into the packet | Read it as the start. | Skipped, in a partial window. |
| 7133: layer 2 byte counters | Zero bytes, in a complete window. | Used if there are no IP bytes. |
| sFlow: header protocol 10 is IP, and POS may be HDLC | Not IP, in a complete window. | Read. |
| 3954, 6.1 and 7011, 3.4.2.1: a cache or metering process may be the scope | Took it for the system, as it once did line cards. | Caches must agree. |
| 7012, 2.2: a scope limits every field of its record | The last timeout announced held for all. One template's 1 s would make another's 60 s flows bursts. | The longest holds. |
| 7011, 3.4.1: a collector must not assume that IDs count up | Past 256 templates in a session the lowest went, which is often the one for flows. | The one sent longest ago goes. |
| 3954, 9: templates expire | They never did while a collector ran. | They do after an hour of the router's silence, as saved ones already did. |
| sFlow: zero means unknown | A frame length of zero was zero bytes, in a complete window. | Taken from the IP header. |

Reading the callers found worse than the texts did:

- **A long flow with no usable clock was a burst.** Uptimes without a boot time, as MikroTik sends them, fell back
  on the time of sending and lost their length. So did a lone duration, and a fine end beside a coarse pair.
- **Swapped bytes passed the check for absurd rates** when the rate was 256 to 4,096 and a power of two, which are
  the usual ones. 1 in 256 read as 1 in 65,536.
- A router that announced a 30-minute timeout had `complete` windows after 150 s.

Where the code still differs, on purpose:

| text | why not |
| --- | --- |
| 3954, 9: each template expires by itself | Routers' refresh times differ and are not announced. A stale template whose records happen to fit the set is still misread. |
| 7011, 9.1: discard a malformed message whole | One bad set would hide the others' traffic. |
| 7011, 9: any padding is allowed | Eight bytes or more that are not zeros are the only sign of a wrong template. |
| sFlow: header protocols 2 to 6, 8 and 9, such as token ring and frame relay | Not read, and counted under `not_ip`, unless the agent adds its own reading of the packet. |
| 7011, 4.2 and 4.3: an exporter may report what it failed to meter or send | Not read. Counts are of what is exported. |
