//! The two files behind a plan: those that the cluster keeps, and those that a request proposes.

use std::sync::Arc;

use floodwall_config::{CONFIG_FILE, Config, SourceFile};
use floodwall_controller::{Base, Draft, Files, PackedTexts, Registry, Route};
use floodwall_model::Plan;

use crate::{Api, Error, advice};

/// A controller with 2 GiB can hold the plans, the log entry and the snapshot that a file of this size makes.
pub(super) const MOST_ROWS: usize = 1_100_000;
const MOST_MEGABYTES: usize = 330;

/// The newest plan.
pub(in crate::routes) struct InForce {
    pub(in crate::routes) plan: Arc<Plan>,
    /// That of the files, which is higher than the plan's if only their notes or settings have changed since.
    pub(in crate::routes) version: u64,
    pub(in crate::routes) digest: u64,
    pub(in crate::routes) texts: Option<PackedTexts>,
}

impl InForce {
    /// It holds every change that was acknowledged before the call.
    pub(in crate::routes) async fn read(api: &Api) -> Result<Self, Error> {
        api.controller.catch_up().await?;
        let read = api.controller.registry(|registry| {
            Some(Self {
                plan: registry.newest()?.clone(),
                digest: registry.digest(),
                version: registry.version(),
                texts: registry.revision().and_then(|revision| revision.texts.clone()),
            })
        });
        read.ok_or_else(Error::catching_up)
    }

    /// Reads a version from a path.
    pub(super) fn number(&self, text: &str) -> Result<u64, Error> {
        match text.parse() {
            Ok(version) => Ok(version),
            Err(_) if text == "current" => Ok(self.version),
            Err(_) => Err(Error::Invalid(format!("{text:?} is neither a plan's number nor `current`"))),
        }
    }

    pub(super) fn packed(&self) -> Result<&PackedTexts, Error> {
        let unseen =
            "the cluster has not kept the files of its plan; reload those files once, or others with --force";
        self.texts.as_ref().ok_or(Error::Refused(unseen.into()))
    }

    pub(in crate::routes) fn config(&self) -> Result<Config, Error> {
        Ok(Texts::parse([self.packed()?.config(), String::new()])?.config)
    }

    /// Its files, with either replaced.
    pub(in crate::routes) fn with(
        &self,
        config: Option<String>,
        customers: Option<String>,
    ) -> Result<Texts, Error> {
        if let (Some(_), Some(_)) = (&config, &customers) {
            return Texts::parse([config, customers].map(Option::unwrap_or_default));
        }
        let [old_config, old_customers] = self.packed()?.unpack();
        Texts::parse([config.unwrap_or(old_config), customers.unwrap_or(old_customers)])
    }
}

/// A plan's digest and files.
pub(super) fn kept(api: &Api, version: u64) -> Result<(u64, PackedTexts), Error> {
    // Commits do not wait while amendments are undone.
    let all = api.controller.registry(|registry| registry.record_of_revisions().clone());
    let kept = all.get(version).map(|it| it.digest).zip(all.texts_of(version));
    kept.ok_or_else(|| Error::NotFound(format!("the files of plan {version} are not kept")))
}

pub(in crate::routes) struct Texts {
    pub(in crate::routes) config: Config,
    pub(in crate::routes) customers: SourceFile,
}

impl Texts {
    fn parse([config, customers]: [String; 2]) -> Result<Self, Error> {
        Ok(Self {
            config: Config::parse(SourceFile { path: CONFIG_FILE.into(), text: config })?,
            customers: SourceFile { path: "customers.csv".into(), text: customers },
        })
    }

    pub(super) fn unpack(packed: &PackedTexts) -> Result<Self, Error> {
        Self::parse(packed.unpack())
    }

    pub(in crate::routes) fn plan(&self) -> Result<Plan, Error> {
        let plan = self.config.plan_with_at_most(&self.customers, MOST_ROWS)?;
        match plan.footprint() / 1_000_000 {
            size if size > MOST_MEGABYTES => Err(Error::Refused(format!(
                "the plan would take {size} MB on a controller, and the limit is {MOST_MEGABYTES}; use fewer rows or shorter names"
            ))),
            _ => Ok(plan),
        }
    }

    /// Checks the files as `floodwall check` does, and packs them.
    pub(super) fn into_draft(self, api: &Api, base: Base, route: Route) -> Result<Draft, Error> {
        let plan = self.plan()?;
        advice::objection(&self.config, &plan).map_or(Ok(()), |why| Err(Error::Refused(why)))?;
        let texts = Some(PackedTexts::new(&self.config.source().text, &self.customers.text));
        drop(self);
        Ok(api.controller.registry(Registry::clone).recognize(Draft::new(Files { plan, base, texts }, route)))
    }
}
