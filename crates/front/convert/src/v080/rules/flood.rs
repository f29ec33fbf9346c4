pub(crate) const LARGE: f64 = 9.5;
