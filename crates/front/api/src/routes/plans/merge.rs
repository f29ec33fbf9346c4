//! Files that were edited from an earlier plan, joined with what has changed since.

use floodwall_config::{NameKey, SourceFile, changed_customers, merge_customers};
use floodwall_controller::{Base, MOST_TOUCHED, Touched};

use super::texts::Texts;
use crate::{Api, Error};

/// Whose cells differ between two customer files. Those customers' writers are stale, and no others.
pub(super) fn touched(old: &SourceFile, new: &SourceFile) -> Touched {
    let names = if old.text == new.text {
        Some(Default::default())
    } else {
        changed_customers(old, new, MOST_TOUCHED)
    };
    names.map_or(Touched::All, |all| {
        Touched::Some(std::sync::Arc::new(all.iter().map(|it| NameKey::of(it)).collect()))
    })
}

/// The files in force, with the edits that `own` has made in those of `base`.
pub(super) fn merge(api: &Api, base: Base, own: Texts, in_force: &Texts) -> Result<Texts, Error> {
    let conflict = |why: &str| {
        Error::Conflict(format!("these files cannot be merged with the plan in force, since {why}"))
    };
    let all = api.controller.registry(|registry| registry.record_of_revisions().clone());
    let named = all.iter().rfind(|it| [Base::Version(it.version), Base::Digest(it.digest)].contains(&base));
    let kept = named.and_then(|it| all.texts_of(it.version));
    let base =
        Texts::unpack(&kept.ok_or_else(|| conflict("the files that they are based on are not kept"))?)?;
    let [was, mine, theirs] = [&base, &own, in_force]
        .map(|it| Vec::from_iter(floodwall_controller::shared_lines(&it.config.source().text)));
    let config = match (mine == was, theirs == was || theirs == mine) {
        (_, true) => own.config.clone(),
        (true, false) => in_force.config.clone(),
        (false, false) => return Err(conflict("floodwall.toml has been changed in both")),
    };
    let text = merge_customers(&base.customers, &own.customers, &in_force.customers)?
        .map_err(|why| conflict(&why))?;
    Ok(Texts { config, customers: SourceFile { text, ..own.customers } })
}
