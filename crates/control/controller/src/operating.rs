//! What operators ask of the controllers. Each request is committed together with its line in the audit log.

use std::sync::Arc;

use floodwall_consensus::Unavailable;
use floodwall_model::Place;
use floodwall_rules::{Command, Rule};

use crate::files::Draft;
use crate::state::{Change, Outcome, Request};
use crate::{
    Access, Amendment, Deed, Denial, Error, Files, FolderTokens, Handle, Holding, Registry, Reloaded, Route,
    Token,
};

const LATELY_MS: i64 = 10_000;

impl Handle {
    /// Commits an operator's command. For a block or a withdrawal, returns the rule.
    pub async fn command_as(&self, deed: Deed, command: Command) -> Result<Option<Arc<Rule>>, Error> {
        if let Command::Block(block) | Command::Replace(block) = &command {
            let target = block.target;
            self.await_gathered(|new, old| {
                !floodwall_model::touching(&new.differs_in(old), target).is_empty()
            })
            .await;
        }
        self.carry_out(command, |command| self.request(deed, Request::Rules(command))).await
    }

    /// Commits a plan, which takes effect a few seconds later. Call [`Self::catch_up`] first, or files that are based on
    /// a plan which this controller has yet to hear of are refused.
    pub async fn reload(&self, deed: Deed, files: Files, route: Route) -> Result<Reloaded, Error> {
        let registry = self.registry(Registry::clone);
        self.commit(deed, self.0.disk.offload(move || registry.recognize(Draft::new(files, route))).await)
            .await
    }

    /// The same for files that have been made ready.
    pub async fn commit(&self, deed: Deed, draft: Draft) -> Result<Reloaded, Error> {
        self.check_plan(&draft.plan)?;
        self.await_true_time().await?;
        // The log checks again. Asking first keeps a large plan that would be refused out of it.
        let registry = self.registry(Registry::clone);
        registry.admit(&draft, self.now())?;
        match self.request(deed, Request::Reload(Box::new(draft))).await? {
            Outcome::Reloaded(outcome) => self.await_date(outcome?).await,
            _ => Err(Unavailable::Rejoining.into()),
        }
    }

    /// Commits a change of one customer. If it is [overtaken](crate::Rejection::Overtaken), work it out again.
    pub async fn amend(&self, deed: Deed, amendment: Amendment) -> Result<Reloaded, Error> {
        match self.request(deed, Request::Amend(amendment.into())).await? {
            Outcome::Reloaded(outcome) => self.await_date(outcome?).await,
            _ => Err(Unavailable::Rejoining.into()),
        }
    }

    /// Runs work that makes whole files from those in force, and commits them. Amendments would overtake it, so if any have
    /// come lately, they wait meanwhile.
    pub async fn with_amendments_held<T>(&self, work: impl Future<Output = T>) -> T {
        let last = self.registry(|it| it.revisions().rfind(|it| it.amended.is_some()).map(|it| it.at));
        let holds = last.is_some_and(|at| self.now().ms_since(at) < LATELY_MS)
            && self.propose(Change::Hold(true)).await.is_ok();
        let outcome = work.await;
        if holds && self.registry(|it| it.held_at.is_some()) {
            drop(self.propose(Change::Hold(false)).await);
        }
        outcome
    }

    /// Commits a plan that differs from the newest, which must be this version or amend it, only in some rows' places.
    pub async fn move_rows(&self, version: u64, places: Vec<Place>) -> Result<Reloaded, Error> {
        match self.propose(Change::MoveRows(version, places)).await? {
            Outcome::Reloaded(outcome) => self.await_date(outcome?).await,
            _ => Err(Unavailable::Rejoining.into()),
        }
    }

    /// Fails for a plan that changes the controllers or their witnesses.
    pub fn check_plan(&self, plan: &floodwall_model::Plan) -> Result<(), Error> {
        let charter = self.0.consensus.charter().ok_or(Unavailable::Rejoining)?;
        charter.objection(plan).map_or(Ok(()), |why| Err(Error::Plan(why)))
    }

    /// Gives the controller its bundle's tokens, before it runs.
    pub fn offer_tokens(&self, tokens: FolderTokens) {
        self.0.own_tokens.get_or_init(|| tokens);
    }

    /// Commits the bundle's tokens, if they are the first or renew those that are listed.
    pub(crate) async fn list_own_tokens(&self) -> Result<(), Unavailable> {
        let unlisted = || {
            self.0.own_tokens.get().filter(|own| !self.has_begun() || self.access(|it| it.would_list(own)))
        };
        if unlisted().is_some() {
            self.barrier().await?;
        }
        if let Some(own) = unlisted() {
            self.propose(Change::Tokens(self.name().clone(), own.clone())).await?;
            self.0.consensus.barrier().await?;
        }
        Ok(())
    }

    /// The digests of the folder's tokens that are valid, as far as this controller knows. The operator's comes first.
    pub fn folder_tokens(&self) -> Vec<String> {
        let (own, has_begun) = (self.0.own_tokens.get(), self.has_begun());
        self.access(|access| match own.filter(|own| !has_begun || access.would_list(own)) {
            Some(own) => own.digests.clone(),
            None => access.folder.clone(),
        })
    }

    /// What belongs to the latest holder of a name.
    pub fn holding_of(&self, customer: &str) -> Holding {
        let restored_in = self.restored_at().map_or(0, |at| at.epoch());
        let (held, began) = self.registry(|it| (it.holders.holding_of(customer), it.tenure().began()));
        Holding { since: held.since.max(began), restored_in, ..held }
    }

    /// Before this second, a name may have been another customer's.
    pub fn reused_from(&self, customer: &str) -> floodwall_model::Epoch {
        self.registry(|it| it.holders.holding_of(customer).since)
    }

    pub async fn add_token(&self, deed: Deed, token: Token) -> Result<(), Error> {
        self.request(deed, Request::AddToken(token.into())).await.map(drop)
    }

    pub async fn revoke_token(&self, deed: Deed, name: String) -> Result<(), Error> {
        self.request(deed, Request::RevokeToken(name)).await.map(drop)
    }

    /// Returns once this controller holds every change that was acknowledged before the call.
    pub async fn catch_up(&self) -> Result<(), Error> {
        Ok(self.barrier().await?)
    }

    /// Looks at the plans as far as this controller has them. Commits wait meanwhile, so `look` should only copy.
    pub fn registry<T>(&self, look: impl FnOnce(&Registry) -> T) -> T {
        look(&self.0.state.borrow().registry)
    }

    /// The same for the tokens and the audit log.
    pub fn access<T>(&self, look: impl FnOnce(&Access) -> T) -> T {
        look(&self.0.state.borrow().access)
    }

    /// Whether a request with this key has been made or refused, as far as this controller has the log.
    pub fn has_answered(&self, key: u64) -> bool {
        self.0.state.borrow().has_answered(key)
    }

    /// Once the files that this controller started with are in force, returns their revision's digest.
    pub async fn files_in_force(&self) -> Option<u64> {
        let started = (*self.0.started.subscribe().wait_for(Option::is_some).await.ok()?)?;
        let mut state = self.0.consensus.state();
        let state = state.wait_for(|state| started.is_in_force(&state.registry)).await.ok()?;
        Some(state.registry.digest())
    }

    pub(crate) async fn request(&self, deed: Deed, request: Request) -> Result<Outcome, Error> {
        // An admin must always be able to replace the token that is filling the log.
        let is_on_tokens = matches!(request, Request::AddToken(_) | Request::RevokeToken(_));
        if !is_on_tokens && !self.access(|access| access.log.has_room_for(&deed.by.name, self.now())) {
            return Err(Denial::TooManyChanges.into());
        }
        // A controller takes its bundle's new tokens from its start, and the log must know them first.
        self.list_own_tokens().await?;
        match self.propose(Change::Asked(deed, request)).await? {
            Outcome::Denied(denial) => Err(denial.into()),
            outcome => Ok(outcome),
        }
    }
}
