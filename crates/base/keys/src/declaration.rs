//! What a restore declares.
//!
//! It stands in the authority's file, above the certificate, where readers of PEM skip it. So no copy of a bundle, however
//! partial, gives a node one lineage's authority with another's name.

use std::fmt;

use floodwall_model::{Lineage, NodeName};

use crate::{CertError, token_digest};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Declaration {
    /// The digest of the authority that `init` made, which names the cluster through all its restores.
    pub cluster: String,
    pub lineage: Lineage,
    /// The controller whose data the lineage goes on from. With none, it is the one with the newest.
    pub restored_from: Option<NodeName>,
}

impl Declaration {
    pub fn of(authority_pem: &str) -> Result<Self, CertError> {
        let head = authority_pem.split("-----BEGIN").next().unwrap_or_default();
        let (cluster, lineage, restored_from) = match Vec::from_iter(head.split_whitespace())[..] {
            [] => (token_digest(authority_pem.trim()), "0", None),
            ["cluster", cluster, "lineage", lineage] => (cluster.into(), lineage, None),
            ["cluster", cluster, "lineage", lineage, "from", name] => {
                (cluster.into(), lineage, Some(name.into()))
            }
            _ => return Err(CertError::Declaration),
        };
        let lineage = u64::from_str_radix(lineage, 16).map_err(|_| CertError::Declaration)?;
        Ok(Self { cluster, lineage: Lineage(lineage), restored_from })
    }

    /// That of a new restore of the same cluster.
    pub fn next(self, restored_from: Option<NodeName>) -> Self {
        Self { lineage: Lineage(rand::random_range(1..=u64::MAX)), restored_from, ..self }
    }
}

impl fmt::Display for Declaration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "cluster {}\nlineage {}", self.cluster, self.lineage)?;
        self.restored_from.iter().try_for_each(|name| writeln!(f, "from {name}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, https_client};

    #[test]
    fn a_declaration_is_read_back_and_leaves_the_certificate_usable() {
        let first = Declaration::of(&Authority::generate().unwrap().cert_pem()).unwrap();
        assert_eq!(first.lineage, Lineage::FIRST);
        for from in [None, Some("controller-1".into())] {
            let next = first.clone().next(from);
            let pem = Authority::declaring(&next).unwrap().cert_pem();
            assert_eq!(Declaration::of(&pem).unwrap(), next);
            assert!(next.cluster == first.cluster && next.lineage != first.lineage);
            https_client(&pem).unwrap();
            assert!(Declaration::of(&pem.replacen("lineage", "lineagf", 1)).is_err());
        }
    }
}
