//! Behind a load balancer, a sequence number that another part has received is no loss.

use floodwall_model::routers::ExportKind;
use itertools::iproduct;

use crate::export::{Export, Format};
use crate::rig::Rig;
use crate::unequal::{END, FORMATS, wrong_windows};

/// One export, whose datagrams go to two collectors at random. So many in a hundred go to the first, and so many arrive at all.
fn balanced(format: Format, to_the_first: u64, arriving: u64) -> [Export; 2] {
    let whole = Export { in_a_datagram: 1, ..Export::new(format, 0..END) };
    [
        Export { arriving: 0..to_the_first, ..whole.clone() },
        Export { collector: 1, arriving: to_the_first..arriving, ..whole },
    ]
}

#[tokio::test(start_paused = true)]
async fn parts_that_have_every_number_between_them_complete_their_windows() {
    for (format, (to_the_first, is_declared)) in iproduct!(FORMATS, [(50, false), (50, true), (90, true)]) {
        let exports = balanced(format, to_the_first, 100);
        let mut rig = match is_declared {
            true => Rig::declared(&exports, 30, ExportKind::Parts).await,
            false => Rig::start(&exports, 30).await,
        };
        rig.run_until(END).await;
        assert_eq!(rig.windows(7..22).await, [(true, 10)], "{format:?}, {to_the_first}, {is_declared}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_number_that_no_part_has_received_is_a_loss_and_those_of_the_other_part_add_nothing_to_it() {
    for format in FORMATS {
        let mut rig = Rig::declared(&balanced(format, 50, 97), 200, ExportKind::Parts).await;
        rig.run_until(6_000).await;
        rig.block_victim();
        rig.run_until(END).await;
        assert_eq!(rig.windows(7..22).await.iter().find(|(is_complete, _)| *is_complete), None, "{format:?}");
        let lacking = Vec::from_iter(rig.lacking.range(14..20).map(|(_, it)| it.unwrap_or(1.0)));
        assert!(
            lacking.len() == 6 && lacking.iter().all(|it| (0.01..0.35).contains(it)),
            "{format:?}: {lacking:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_number_that_only_a_spare_copy_has_received_is_still_a_loss() {
    let mut rig = Rig::declared(&balanced(Format::Sflow, 50, 100), 30, ExportKind::Copies).await;
    rig.run_until(END).await;
    assert_eq!(wrong_windows(&mut rig).await, []);
}

#[tokio::test(start_paused = true)]
async fn the_windows_of_a_cut_between_a_part_and_the_replicas_become_complete_afterwards() {
    for (is_declared, healed_at) in iproduct!([false, true], [16_000, 16_300]) {
        let exports = balanced(Format::Sflow, 50, 100);
        let mut rig = match is_declared {
            true => Rig::declared(&exports, 30, ExportKind::Parts).await,
            false => Rig::start(&exports, 30).await,
        };
        rig.run_until(8_000).await;
        rig.world.isolate(crate::rig::COLLECTORS[1]);
        rig.run_until(healed_at).await;
        rig.world.heal();
        rig.run_until(END).await;
        assert_eq!(rig.windows(7..22).await, [(true, 10)], "{is_declared}, {healed_at}");
    }
}

#[tokio::test(start_paused = true)]
async fn declared_parts_from_two_addresses_make_up_for_each_other() {
    let [first, second] = balanced(Format::V5, 50, 100);
    let exports = [Export { from: first.elsewhere().from, ..second }, first];
    let mut rig = Rig::declared(&exports, 30, ExportKind::Parts).await;
    rig.run_until(END).await;
    assert_eq!(rig.windows(7..22).await, [(true, 10)]);
}
