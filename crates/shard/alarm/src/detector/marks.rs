//! Turns signs into *marks*: one for each target that a sign weighs on.
//!
//! Which of a sign's three weights are zero is random, and a branch on each would cost more than all the counting. So marks are
//! made with no branches, a batch at a time, and each later step has a loop of its own.

use std::hash::BuildHasher;
use std::net::IpAddr;

use floodwall_model::subnet_of;
use floodwall_wire::alarm::{Sign, Signs};
use foldhash::HashSet;
use foldhash::quality::FixedState;
use ipnet::IpNet;

/// So many stay in the processor's nearest cache, and their cache misses overlap.
pub(super) const BATCH: usize = 128;

#[derive(Clone, Copy)]
pub(super) struct Mark<const N: usize> {
    /// That of its target.
    pub(super) hash: u64,
    pub(super) host: [u8; N],
    pub(super) length: u8,
    pub(super) weight: u8,
    pub(super) quarter: u16,
}

impl<const N: usize> Mark<N> {
    #[inline]
    pub(super) fn is_of_host(&self) -> bool {
        usize::from(self.length) == 8 * N
    }
}

/// Hands over the marks of some signs, up to a [`BATCH`] at a time. The signs of the `hushed` hosts' hashes are left out.
#[inline]
pub(super) fn for_each_batch<const N: usize>(
    signs: &Signs<N>,
    hushed: &HashSet<u64>,
    mut each: impl FnMut(&[Mark<N>]),
) where
    IpAddr: From<[u8; N]>,
{
    let (mut marks, mut count) =
        ([Mark { hash: 0, host: [0; N], length: 0, weight: 0, quarter: 0 }; BATCH], 0);
    let subnet_length = subnet_of([0; N].into()).prefix_len();
    signs.for_each(
        #[inline(always)]
        |Sign { host, quarter, weights, row_length }| {
            if !hushed.is_empty() && weights[0] > 0 && hushed.contains(&hash_of(host, 8 * N as u8)) {
                return;
            }
            let mut mark = |length: u8, weight: u8| {
                marks[count % BATCH] = Mark { hash: hash_of(host, length), host, length, weight, quarter };
                count += usize::from(weight > 0);
            };
            mark(8 * N as u8, weights[0]);
            mark(subnet_length, weights[1]);
            mark(row_length, weights[2]);
            if count > BATCH - 3 {
                each(&marks[..std::mem::take(&mut count)]);
            }
        },
    );
    each(&marks[..count]);
}

/// The hash that a target's marks have.
pub(super) fn hash_of_target(target: IpNet) -> u64 {
    match target.addr() {
        IpAddr::V4(address) => hash_of(address.octets(), target.prefix_len()),
        IpAddr::V6(address) => hash_of(address.octets(), target.prefix_len()),
    }
}

/// That of the prefix of some length around a host.
#[inline(always)]
fn hash_of<const N: usize>(host: [u8; N], length: u8) -> u64 {
    let mut bytes = [0; 16];
    bytes[16 - N..].copy_from_slice(&host);
    let (address, host_bits) = (u128::from_be_bytes(bytes), (8 * N as u32).saturating_sub(length.into()));
    match N {
        4 => FixedState::default().hash_one(address as u64 >> host_bits | u64::from(length) << 32),
        _ => FixedState::default().hash_one(address.unbounded_shr(host_bits) ^ u128::from(length) << 120),
    }
}
