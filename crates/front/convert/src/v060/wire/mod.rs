pub(crate) mod veto;
