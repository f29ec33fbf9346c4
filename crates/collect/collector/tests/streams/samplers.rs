//! Two samplers of one router. Their records do not say whether they watch the same packets.

use crate::export::{Export, Format};
use crate::rig::Rig;

/// Two line cards that each carry a half of one bundle send this, and their flood is owed its block.
#[tokio::test(start_paused = true)]
async fn two_samplers_on_one_interface_add_up() {
    let one = Export::new(Format::Ipfix, 0..8_000);
    let exports = [one.clone(), Export { domain: 2, seed: one.seed + 1, ..one }];
    for count in [1, 2] {
        let mut rig = Rig::start(&exports[..count], 75).await;
        rig.run_until(8_000).await;
        assert_eq!(rig.crossed_at.is_some(), count == 2);
    }
}
