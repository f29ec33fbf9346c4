//! Finds the nodes that were retired under version 0.4.0, which kept their old files but no list of them.

use std::collections::BTreeSet;

use floodwall_config::{Config, SourceFile};
use floodwall_controller::{Handle, Registry, Revocation};
use floodwall_model::Member;

/// Revokes the keys of the nodes that earlier plans had, and that the plan in force lacks.
pub(crate) async fn revoke(controller: Handle) -> Option<()> {
    while controller.catch_up().await.is_err() {}
    let registry = controller.registry(Registry::clone);
    let find = move || {
        let texts = registry.revisions().filter_map(|revision| Some(revision.texts.as_ref()?.config()));
        Some(gone(texts, &registry.newest()?.members))
    };
    controller.learn_revoked(tokio::task::spawn_blocking(find).await.ok()??);
    Some(())
}

fn gone(configs: impl Iterator<Item = String>, members: &[Member]) -> BTreeSet<Revocation> {
    let staying: BTreeSet<_> = members.iter().map(|member| &member.name).collect();
    let mut previous = String::new();
    let changed = configs.filter(|text| std::mem::replace(&mut previous, text.clone()) != *text);
    let parsed = changed.filter_map(|text| Config::parse(SourceFile { path: "plan".into(), text }).ok());
    let gone = parsed.flat_map(|config| config.members()).filter(|member| !staying.contains(&member.name));
    gone.map(|member| Revocation::Keys(member.name, member.key_generation)).collect()
}

#[cfg(test)]
mod tests {
    use floodwall_config::Sizes;

    use super::*;

    #[test]
    fn a_node_that_only_earlier_files_have_is_revoked() {
        let folder = tempfile::tempdir().unwrap();
        let customers = SourceFile { path: "c.csv".into(), text: "customer,prefix\na,10.0.0.0/8".into() };
        let layout = Sizes { collectors: 2, shards: 1, enforcers: 1, controllers: 3 }.on_loopback();
        let first = Config::create(folder.path(), &customers, &layout, 7000).unwrap();
        let second = first.retire(&["collector-1".into()]).unwrap();
        let texts = || [&first, &second].map(|config| config.source().text.clone()).into_iter();
        assert_eq!(gone(texts(), &second.members()), [Revocation::Keys("collector-1".into(), 0)].into());
        assert_eq!(gone(texts(), &first.members()), [].into());
    }
}
