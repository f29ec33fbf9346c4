//! Requests that are sent again because their answers were lost.

use floodwall_controller::{Actor, Deed};
use floodwall_model::ClassSet;
use floodwall_rules::{Block, Command, Withdrawal};

use crate::harness::{Cluster, host};

fn deed(key: u64) -> Deed {
    Deed::new(&Actor { name: "operator".into(), digest: None, key: Some(key) }, "change", "")
}

#[tokio::test(start_paused = true)]
async fn a_repeat_gets_the_first_outcome_and_undoes_nothing_even_after_every_controller_has_restarted() {
    let mut cluster = Cluster::running(1).await;
    let (block, allow) =
        (Command::Block(Block::new(host(7), ClassSet::ALL, None, "ana")), Command::Unsuppress(host(7)));
    let controller = &cluster.controllers["c0"];
    let rule = controller.command_as(deed(1), block.clone()).await.unwrap().unwrap();
    let refusal = controller.command_as(deed(2), allow.clone()).await.unwrap_err();
    let (id, (by, comment)) = (rule.id().clone(), Default::default());
    let withdrawal = Withdrawal { id, suppress_seconds: 3600, revision: None, by, comment };
    controller.command_as(deed(3), Command::Withdraw(withdrawal)).await.unwrap();

    cluster.restart_controllers().await;
    let controller = &cluster.controllers["c1"];
    assert_eq!(controller.command_as(deed(1), block).await, Ok(Some(rule)));
    assert_eq!(controller.command_as(deed(2), allow).await, Err(refusal));
    let now = controller.now();
    assert_eq!(controller.peek(|ledger| (ledger.rules().len(), ledger.suppressions(now).count())), (0, 1));
    assert_eq!(controller.access(|access| access.log().filter(|it| it.action == "change").count()), 2);
}
