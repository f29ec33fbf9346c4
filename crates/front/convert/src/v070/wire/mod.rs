pub(crate) mod delta;

pub(crate) use crate::v060::wire::veto;
