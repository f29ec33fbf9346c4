//! A leaky bucket, which tells cheaply when traffic has come faster than some rate for a while.

use floodwall_model::Time;

/// Buckets count time in this many parts of a millisecond.
const TICKS_PER_MS: i64 = 16;
const TICKS_PER_SECOND: f32 = 1000.0 * TICKS_PER_MS as f32;

/// A leaky bucket, as the moment at which it will be empty. Moments wrap around.
#[derive(Clone, Copy, Default)]
pub(super) struct Bucket(u32);

/// How a bucket leaks and how deep it is, in the time that it takes to empty.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shape {
    per_load: f32,
    depth: f32,
}

impl Shape {
    /// It leaks `leak` limits a second, and holds `depth` seconds at the limit.
    pub(super) const fn new(leak: f32, depth: f32) -> Self {
        Self { per_load: TICKS_PER_SECOND / leak, depth: depth * TICKS_PER_SECOND / leak }
    }
}

impl Bucket {
    #[inline]
    pub(super) fn empty(now: Time) -> Self {
        Self(now.0.wrapping_mul(TICKS_PER_MS) as u32)
    }

    /// Returns whether it overflows, and is then empty.
    #[inline]
    pub(super) fn pour(&mut self, load: f32, shape: Shape, now: Time) -> bool {
        let Self(now) = Self::empty(now);
        let level = self.0.wrapping_sub(now).cast_signed().max(0) as f32;
        // No bucket takes two seconds to empty. One that seems to was empty so long ago that its moment has wrapped around.
        let level = if level > 2.0 * TICKS_PER_SECOND { 0.0 } else { level } + load * shape.per_load;
        let overflows = level >= shape.depth;
        self.0 = now.wrapping_add(if overflows { 0 } else { (level + 0.5) as u32 });
        overflows
    }
}
