//! A replica spends little on a router that has long been settled, and still notices in time what becomes of it.

use itertools::iproduct;

use crate::export::Export;
use crate::export::Format::{Ipfix, Sflow, V5};
use crate::rig::Rig;

const CHANGE: i64 = 12_000;
const END: i64 = 24_000;

/// A copy of `first` from another address, which lacks one record in so many.
fn copy(first: &Export, lacks_one_in: Option<i64>) -> Export {
    Export { lacks_one_in, omits: Some((0, 0..0)), ..first.elsewhere() }
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_of_a_settled_router_blocks_nothing_though_it_is_filtered_or_late() {
    let kinds =
        [(Ipfix, Sflow, 0), (Sflow, Sflow, 0), (V5, V5, 0), (Ipfix, Ipfix, 700), (Ipfix, Ipfix, 4_000)];
    for ((own, format, delay), lacks_one_in) in iproduct!(kinds, [None, Some(10), Some(2)]) {
        let first = Export { seed: delay as u64, ..Export::new(own, 0..END) };
        let second = Export { format, during: CHANGE..END, delay: (0, delay), ..copy(&first, lacks_one_in) };
        let mut rig = Rig::start(&[first, second], 75).await;
        rig.run_until(CHANGE + 7_000).await;
        assert_eq!(rig.crossed_at, None, "{own:?}, {format:?}, {delay}, {lacks_one_in:?}");
    }
}

/// They have a quarter of their traffic until then.
#[tokio::test(start_paused = true)]
async fn two_settled_routers_that_become_copies_block_nothing_though_one_is_filtered() {
    for (format, lacks_one_in, seed) in iproduct!([Ipfix, Sflow], [None, Some(10), Some(2)], 1..3) {
        let first = Export { lull: (0..CHANGE + seed * 333, 5), ..Export::new(Ipfix, 0..END) };
        let second =
            Export { format, seed: 1, borrows_again: first.lull.0.end, ..copy(&first, lacks_one_in) };
        let mut rig = Rig::start(&[first, second], 75).await;
        rig.run_until(CHANGE + 4_000).await;
        assert_eq!(rig.crossed_at, None, "{format:?}, {lacks_one_in:?}, {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn settled_twins_that_become_two_routers_add_up_and_are_blocked() {
    for format in [V5, Ipfix, Sflow] {
        let first = Export::new(format, 0..END + 6_000);
        let mut rig =
            Rig::start(&[Export { seed: 1, borrows: 0..CHANGE, ..first.second() }, first], 90).await;
        rig.run_until(END + 6_000).await;
        assert!(
            rig.crossed_at.is_some_and(|at| (CHANGE..CHANGE + 4_000).contains(&at)),
            "{:?}",
            rig.crossed_at
        );
        assert!(!rig.windows(13..20).await.contains(&(true, 10)), "{format:?}");
        assert_eq!(rig.windows(20..26).await, [(true, 20)], "{format:?}");
    }
}
