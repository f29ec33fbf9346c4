//! Copies that still count twice. Each sends the same bytes as two routers would, for long enough to be blocked.

use crate::export::Format::{Ipfix, Sflow, V5};
use crate::export::{Export, Senders};
use crate::rig::Rig;

const END: i64 = 30_000;

async fn assert_blocks_nothing(exports: &[Export]) {
    let mut rig = Rig::start(exports, 75).await;
    rig.run_until(exports[0].during.end).await;
    assert_eq!(rig.crossed_at, None, "a copy caused a block");
}

fn from_another_address(first: &Export) -> Export {
    Export { from: ([127, 0, 0, 10], 4000).into(), ..first.second() }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy caused a block")]
async fn known_issue_a_copy_that_is_over_five_seconds_quicker_than_the_first_counts_once() {
    let first = Export::new(Ipfix, 0..END);
    let second = Export { during: 20_000..END, ..from_another_address(&first) };
    assert_blocks_nothing(&[Export { delay: (0, 8_000), ..first }, second]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy caused a block")]
async fn known_issue_a_copy_that_is_over_a_minute_slower_counts_once() {
    let first = Export::new(Sflow, 0..140_000);
    assert_blocks_nothing(&[first.clone(), Export { delay: (0, 125_000), ..first.second() }]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy caused a block")]
async fn known_issue_a_copy_with_another_address_and_format_counts_once() {
    let first = Export::new(Ipfix, 0..END);
    assert_blocks_nothing(&[first.clone(), Export { format: V5, ..from_another_address(&first) }]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy caused a block")]
async fn known_issue_a_copy_from_another_address_with_few_senders_counts_once() {
    let first = Export { senders: Senders::Among(4), ..Export::new(Ipfix, 0..END) };
    assert_blocks_nothing(&[first.clone(), from_another_address(&first)]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy caused a block")]
async fn known_issue_a_copy_among_three_from_one_socket_with_near_numbers_counts_once() {
    let first = Export::new(Sflow, 0..END);
    let nth = |nth: u32| Export {
        first_number: first.first_number - 300 * nth,
        in_a_datagram: 3 + nth as usize,
        ..first.clone()
    };
    assert_blocks_nothing(&[nth(0), nth(1), nth(2)]).await;
}
