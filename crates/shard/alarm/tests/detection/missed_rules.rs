//! A replica that hears late of the rules that others have brought about.

use floodwall_model::Class::Udp;

use crate::network::addresses;
use crate::rig::*;

#[test]
fn a_wide_proof_is_not_repeated_once_new_rules_inside_it_explain_it() {
    for (ruled, is_repeated) in [(30, false), (3, true)] {
        let (mut shard, hosts) = (shard(), addresses("10.1.2.1", 30, 1));
        shard.commits = false;
        // It is cut off before any host has crossed its limit.
        shard.send(&hosts, Udp, 30 * 200, 0..250);
        shard.play_until(4000);
        assert!(shard.all_crossings.iter().any(|(_, crossing)| crossing.target.prefix_len() == 24));
        shard.all_crossings.clear();
        hosts[..ruled].iter().for_each(|host| shard.set_rule((*host).into(), Some(Udp.into())));
        shard.play_until(9000);
        assert_eq!(!shard.all_crossings.is_empty(), is_repeated);
    }
}
