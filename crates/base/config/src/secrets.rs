//! The `secrets` folder: the certificate authority, each node's key, and the API tokens.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use floodwall_keys::{Authority, Credentials, Declaration};
use floodwall_model::{Lineage, NodeName, Role};

use crate::replace::{PRIVATE, replace_file};
use crate::{Error, Node};

const AUTHORITY_CERT: &str = "authority.crt";
const AUTHORITY_KEY: &str = "authority.secret";
const OPERATOR_TOKEN: &str = "operator.token";
const READ_ONLY_TOKEN: &str = "read-only.token";
/// Only in bundles, for the nodes that are not controllers. The operator's comes first.
const TOKEN_DIGESTS: &str = "token-digests";
/// The digests of the tokens that renewals have replaced. A node keeps a copy with its data.
const REVOKED_TOKENS: &str = "revoked-tokens";

/// A cluster's or a host's secrets, which only their owner can read.
#[derive(Clone, Debug)]
pub struct Secrets(PathBuf);

impl Secrets {
    pub(crate) fn of(dir: &Path) -> Self {
        Self(dir.join("secrets"))
    }

    /// The token that may do everything.
    pub fn operator_token(&self) -> Result<String, Error> {
        self.token(OPERATOR_TOKEN)
    }

    /// The token that may only look.
    pub fn read_only_token(&self) -> Result<String, Error> {
        self.token(READ_ONLY_TOKEN)
    }

    /// A token that only one enforcer takes. It follows from that node's key, so its own host can tell it.
    pub fn edge_token(&self, enforcer: &Node) -> Result<String, Error> {
        Ok(floodwall_keys::token_digest(&format!("edge token of {}", self.credentials(enforcer)?.key_pem)))
    }

    /// What a node's HTTP server checks tokens against: the digests of the operator's and of the read-only one.
    ///
    /// Copying a bundle deletes nothing, so a host may still have the file of a role that it has lost. Each role reads
    /// only the file that its own bundle renews.
    pub fn token_digests(&self, role: Role) -> Result<Vec<String>, Error> {
        let is_given = role != Role::Controller && self.0.join(TOKEN_DIGESTS).exists();
        let digests = if is_given { self.read(TOKEN_DIGESTS)? } else { self.digests()? };
        Ok(digests.lines().map(String::from).collect())
    }

    /// The digests of every token that a node has been told is revoked, by this bundle, an earlier one or the controllers,
    /// whose `news` it adds. It notes them in its data folder, so that a stale bundle brings none back.
    pub fn revoked_tokens(
        &self,
        data_dir: &Path,
        news: BTreeSet<String>,
    ) -> (BTreeSet<String>, Result<(), Error>) {
        let noted = data_dir.join(REVOKED_TOKENS);
        let all: BTreeSet<_> = [&self.0.join(REVOKED_TOKENS), &noted]
            .into_iter()
            .flat_map(|path| lines(path))
            .chain(news)
            .collect();
        let text = Vec::from_iter(all.iter().cloned()).join("\n");
        let written = if all.is_empty() { Ok(()) } else { replace_file(&noted, &text, PRIVATE) };
        (all, written)
    }

    /// Notes which of the folder's tokens are among the digests that the cluster has revoked.
    pub fn note_revoked(&self, digests: &[String]) -> Result<(), Error> {
        let mut noted = lines(&self.0.join(REVOKED_TOKENS));
        let news =
            Vec::from_iter(self.own_digests().filter(|own| digests.contains(own) && !noted.contains(own)));
        if news.is_empty() {
            return Ok(());
        }
        noted.extend(news);
        self.write(REVOKED_TOKENS, &noted.join("\n"))
    }

    /// Fails if the folder's tokens are known to be revoked.
    pub fn check_tokens(&self) -> Result<(), Error> {
        let revoked = lines(&self.0.join(REVOKED_TOKENS));
        if self.own_digests().any(|own| revoked.contains(&own)) {
            let cause = "this folder's tokens have been revoked; copy `secrets/` from the folder that renewed them, \
                         or run `floodwall token DIR --renew`";
            return Err(Error::in_file(&self.0, cause));
        }
        Ok(())
    }

    /// Fails unless the folder has the tokens with these digests, or has renewed them. The controllers list no others.
    pub fn check_succeeds(&self, in_force: &[String]) -> Result<(), Error> {
        let known = Vec::from_iter(self.own_digests().chain(lines(&self.0.join(REVOKED_TOKENS))));
        if self.0.join(AUTHORITY_KEY).exists() && in_force.iter().any(|digest| !known.contains(digest)) {
            let cause = "this folder's tokens are not those in force; copy `secrets/` from the folder that renewed \
                         them last, or run `floodwall token DIR --renew`";
            return Err(Error::in_file(&self.0, cause));
        }
        Ok(())
    }

    fn own_digests(&self) -> impl Iterator<Item = String> {
        let tokens = [OPERATOR_TOKEN, READ_ONLY_TOKEN].into_iter().filter_map(|name| self.token(name).ok());
        tokens.map(|token| floodwall_keys::token_digest(&token))
    }

    /// The certificate that signed every node's.
    pub fn authority_pem(&self) -> Result<String, Error> {
        self.read(AUTHORITY_CERT)
    }

    pub fn credentials(&self, node: &Node) -> Result<Credentials, Error> {
        let [cert, key] = files_of(&node.name);
        Ok(Credentials {
            authority_pem: self.authority_pem()?,
            cert_pem: self.read(&cert)?,
            key_pem: self.read(&key)?,
        })
    }

    /// The generation of the key that a node has here.
    pub(crate) fn generation(&self, node: &Node) -> Result<u32, Error> {
        let [cert, _] = files_of(&node.name);
        let credentials = self.credentials(node)?;
        credentials.check().map_err(|error| Error::in_file(&self.0.join(&cert), error))?;
        let holder = credentials.holder().ok().flatten();
        Ok(holder
            .ok_or_else(|| Error::in_file(&self.0.join(cert), "it is no node's certificate"))?
            .key_generation)
    }

    /// Makes a new authority and new tokens.
    pub(crate) fn generate(&self) -> Result<(), Error> {
        let authority = Authority::generate().map_err(|error| Error::in_file(&self.0, error))?;
        self.start_with(&authority)
    }

    /// The same for a restore.
    pub(crate) fn begin_lineage(&self, from: Option<NodeName>) -> Result<Lineage, Error> {
        let next = self.declaration()?.next(from);
        self.start_with(&Authority::declaring(&next).map_err(|error| Error::in_file(&self.0, error))?)?;
        Ok(next.lineage)
    }

    pub fn declaration(&self) -> Result<Declaration, Error> {
        Declaration::of(&self.authority_pem()?)
            .map_err(|error| Error::in_file(&self.0.join(AUTHORITY_CERT), error))
    }

    fn start_with(&self, authority: &Authority) -> Result<(), Error> {
        self.write(AUTHORITY_CERT, &authority.cert_pem())?;
        self.write(AUTHORITY_KEY, &authority.key_pem())?;
        self.renew_tokens(&[])
    }

    /// Replaces both tokens, and revokes them and those `in_force`. Only the folder that has the authority's key may.
    pub fn renew_tokens(&self, in_force: &[String]) -> Result<(), Error> {
        self.read(AUTHORITY_KEY)?;
        let mut revoked = lines(&self.0.join(REVOKED_TOKENS));
        revoked.extend(BTreeSet::from_iter(self.own_digests().chain(in_force.iter().cloned())));
        // This comes first, since a token that has been overwritten can no longer be revoked.
        if !revoked.is_empty() {
            self.write(REVOKED_TOKENS, &revoked.join("\n"))?;
        }
        self.write(READ_ONLY_TOKEN, &floodwall_keys::new_token())?;
        // This comes last, since another try must show the old one to the controllers.
        self.write(OPERATOR_TOKEN, &floodwall_keys::new_token())
    }

    /// Gives each node a new key and certificate.
    pub(crate) fn issue<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>) -> Result<(), Error> {
        let refuse = |error| Error::in_file(&self.0.join(AUTHORITY_KEY), error);
        let authority =
            Authority::from_pem(&self.authority_pem()?, &self.read(AUTHORITY_KEY)?).map_err(refuse)?;
        for node in nodes {
            let issued = authority.issue(&node.member(), std::slice::from_ref(&node.host)).map_err(refuse)?;
            let [cert, key] = files_of(&node.name);
            self.write(&cert, &issued.cert_pem)?;
            self.write(&key, &issued.key_pem)?;
        }
        Ok(())
    }

    /// Copies what one node needs: its own key, and for a controller the tokens. The others can check
    /// tokens but not learn them, so a breached one cannot command the controllers.
    pub(crate) fn share(&self, node: &Node, to: &Self) -> Result<(), Error> {
        let [cert, key] = files_of(&node.name);
        let mut names = vec![AUTHORITY_CERT, &cert, &key];
        match node.role {
            Role::Controller => names.extend([OPERATOR_TOKEN, READ_ONLY_TOKEN]),
            _ => to.write(TOKEN_DIGESTS, &self.digests()?)?,
        }
        if matches!(node.role, Role::Controller | Role::Enforcer) && self.0.join(REVOKED_TOKENS).exists() {
            names.push(REVOKED_TOKENS);
        }
        self.copy(names, to)
    }

    /// Removes from a bundle the secrets of nodes that have left its host. `controllers` names more that only they get.
    pub(crate) fn withdraw<'a>(
        &self,
        here: &[&Node],
        controllers: impl Iterator<Item = &'a str>,
        from: &Self,
    ) -> Result<(), Error> {
        let gone = from.holders().filter(|name| here.iter().all(|node| node.name != *name));
        let mut names: Vec<_> =
            gone.flat_map(|name| files_of(&name)).filter(|it| self.0.join(it).exists()).collect();
        if here.iter().all(|node| node.role != Role::Controller) {
            names.extend(controllers.chain([OPERATOR_TOKEN, READ_ONLY_TOKEN]).map(String::from));
        }
        let mut paths = names.into_iter().map(|name| from.0.join(name)).filter(|path| path.exists());
        paths.try_for_each(|path| fs::remove_file(&path).map_err(|error| Error::in_file(&path, error)))
    }

    /// Fails for a controller's data folder that another cluster has used, whose tokens and plan it would bring along.
    pub fn claim(&self, data_dir: &Path) -> Result<(), Error> {
        let (path, own) = (data_dir.join("cluster"), self.declaration()?.cluster);
        // Another cluster's digest has other digits nearly everywhere. Damage changes a few, or leaves no digits.
        let noted = fs::read(&path).unwrap_or_default();
        let others = noted.iter().zip(own.bytes()).filter(|(it, own)| it.is_ascii_hexdigit() && *it != own);
        if others.count() > own.len() / 2 {
            let cause = "this data folder is another cluster's, and holds its tokens, rules and plan; empty the folder, \
                         or delete this file to take all of those over";
            return Err(Error::in_file(&path, cause));
        }
        // A full disk must not keep a controller from starting.
        _ = replace_file(&path, &own, PRIVATE);
        Ok(())
    }

    pub(crate) fn copy<'a>(&self, names: impl IntoIterator<Item = &'a str>, to: &Self) -> Result<(), Error> {
        names.into_iter().try_for_each(|name| to.write(name, &self.read(name)?))
    }

    /// Whether a bundle has another text under one of this folder's names.
    pub(crate) fn differs_from(&self, bundle: &Self) -> bool {
        let mut files = fs::read_dir(&bundle.0).into_iter().flatten().flatten();
        files.any(|file| {
            fs::read(self.0.join(file.file_name())).is_ok_and(|own| Some(own) != fs::read(file.path()).ok())
        })
    }

    /// The nodes that were ever given a key. A retired node's name is not reused, or its key would work again.
    pub(crate) fn holders(&self) -> impl Iterator<Item = String> {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten();
        files.filter_map(|file| Some(file.file_name().to_str()?.strip_suffix(".key")?.into()))
    }

    fn digests(&self) -> Result<String, Error> {
        Ok([self.operator_token()?, self.read_only_token()?]
            .map(|token| floodwall_keys::token_digest(&token))
            .join("\n"))
    }

    /// The text of a file in the folder, trimmed.
    pub fn token(&self, name: &str) -> Result<String, Error> {
        match self.read(name)?.trim() {
            "" => Err(Error::in_file(&self.0.join(name), "the token is empty")),
            token => Ok(token.into()),
        }
    }

    fn read(&self, name: &str) -> Result<String, Error> {
        let path = self.0.join(name);
        fs::read_to_string(&path).map_err(|error| Error::in_file(&path, error))
    }

    fn write(&self, name: &str, text: &str) -> Result<(), Error> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.map_err(|error| Error::in_file(&self.0, error))?;
        replace_file(&self.0.join(name), text, PRIVATE)
    }
}

fn files_of(node: &str) -> [String; 2] {
    [format!("{node}.pem"), format!("{node}.key")]
}

fn lines(path: &Path) -> Vec<String> {
    fs::read_to_string(path).unwrap_or_default().lines().map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_claim_is_mended_and_another_clusters_is_still_refused() {
        let [own, other, data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let [own, other] = [&own, &other].map(|folder| Secrets::of(folder.path()));
        own.write(AUTHORITY_CERT, "-----BEGIN one").unwrap();
        other.write(AUTHORITY_CERT, "-----BEGIN another").unwrap();
        own.claim(data.path()).unwrap();
        let path = data.path().join("cluster");
        let whole = fs::read(&path).unwrap();
        for bit in 0..8 {
            let mut damaged = whole.clone();
            damaged.iter_mut().step_by(5).for_each(|byte| *byte ^= 1 << bit);
            fs::write(&path, damaged).unwrap();
            assert!(other.claim(data.path()).is_err(), "bit {bit}");
            own.claim(data.path()).unwrap();
            assert_eq!(fs::read(&path).unwrap(), whole);
        }
        for unreadable in [&[][..], &[0; 64], &[0xff; 64]] {
            fs::write(&path, unreadable).unwrap();
            own.claim(data.path()).unwrap();
        }
    }
}
