//! A flow cache may report a reflection's later fragments under the ports of their datagram.

use floodwall_model::Class::{Dns, Fragment};
use floodwall_model::ClassSet;

use crate::export::Export;
use crate::export::Format::{Ipfix, Sflow, V5};
use crate::rig::Rig;

#[tokio::test(start_paused = true)]
async fn a_reflection_brings_fragments_along_if_its_records_may_hide_them() {
    for (format, bytes, classes) in [
        (Ipfix, 1300, &[Dns, Fragment][..]),
        (V5, 760, &[Dns, Fragment]),
        (Ipfix, 500, &[Dns]),
        (Sflow, 1300, &[Dns]),
    ] {
        let mut rig =
            Rig::start(&[Export { source_port: 53, bytes, ..Export::new(format, 0..3000) }], 400).await;
        rig.run_until(3000).await;
        assert_eq!(rig.classes, ClassSet::from_iter(classes.iter().copied()), "{format:?}, {bytes} bytes");
    }
}
