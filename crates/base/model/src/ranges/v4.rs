//! Finds an IPv4 address's range with no search and no branch.
//!
//! Three small tables lead from the address to its /24. There the last octets of that subnet's ranges lie side by
//! side, and one vector comparison finds the first that is not below the address's. A stretch of addresses with
//! one value shares its nodes, so the size follows the number of ranges.

use wide::u8x16;

/// The bits that the first table reads, and each of the other two.
const ROOT_BITS: u32 = 12;
const NODE_BITS: u32 = 6;
const VECTOR: usize = 16;

/// A range that crosses a subnet's edge can have several numbers.
#[derive(Debug)]
pub(super) struct Index {
    /// A node is where its children start, above a bit that says whether it has 64 or one for all. The children of
    /// the last level are the numbers of their subnets' first ranges.
    nodes: Vec<u32>,
    /// Each range's last octet. A subnet's last is 255.
    ends: Vec<u8>,
}

impl Index {
    /// Takes the start and the value of each range, from zero up. Also returns the value for each number.
    pub(super) fn new<V: Copy>(ranges: &[(u32, V)]) -> (Self, Vec<V>) {
        let index = Self { nodes: vec![0; 1 << ROOT_BITS], ends: Vec::new() };
        let mut builder = Builder { index, values: Vec::new(), ranges, uniform: [None; 3] };
        builder.fill(0, 0, ROOT_BITS, 32 - ROOT_BITS);
        builder.index.ends.extend([u8::MAX; VECTOR]);
        (builder.index, builder.values)
    }

    #[inline(always)]
    pub(super) fn number(&self, address: u32) -> u32 {
        let child = |node: u32, shift: u32| {
            self.nodes[((node >> 1) + (address >> shift) % (1 << NODE_BITS) * (node & 1)) as usize]
        };
        let root = self.nodes[(address >> (32 - ROOT_BITS)) as usize];
        let (mut first, octet) = (child(child(root, 8 + NODE_BITS), 8), u8x16::splat(address as u8));
        loop {
            let ends =
                u8x16::from_array(*self.ends[first as usize..].first_chunk().expect("the ends are padded"));
            match ends.max(octet).simd_eq(ends).to_bitmask() {
                0 => first += VECTOR as u32,
                reached => return first + reached.trailing_zeros(),
            }
        }
    }
}

struct Builder<'a, V> {
    index: Index,
    values: Vec<V>,
    /// From the one that holds the address reached.
    ranges: &'a [(u32, V)],
    /// For each level, the node of a stretch that lies wholly in the first of `ranges`.
    uniform: [Option<u32>; 3],
}

impl<V: Copy> Builder<'_, V> {
    /// Makes the `2^bits` nodes from `at`, each for `2^span` addresses, the first from `start`.
    fn fill(&mut self, at: usize, start: u32, bits: u32, span: u32) {
        for child in 0..1 << bits {
            self.index.nodes[at + child as usize] = self.node(start + (child << span), span);
        }
    }

    fn node(&mut self, start: u32, span: u32) -> u32 {
        while self.ranges.get(1).is_some_and(|(next, _)| *next <= start) {
            (self.ranges, self.uniform) = (&self.ranges[1..], [None; 3]);
        }
        let inside = self.ranges[1..].partition_point(|(next, _)| (next - start) >> span == 0);
        let level = ((span - 8) / NODE_BITS) as usize;
        if let Some(node) = self.uniform[level].filter(|_| inside == 0) {
            return node;
        }
        let node = if span == 8 {
            let first = self.values.len() as u32;
            self.values.extend(self.ranges[..=inside].iter().map(|(_, value)| *value));
            let ends = self.ranges[1..=inside].iter().map(|(next, _)| (next - 1) as u8);
            self.index.ends.extend(ends.chain([u8::MAX]));
            first
        } else {
            let (at, bits) = (self.index.nodes.len(), if inside == 0 { 0 } else { NODE_BITS });
            self.index.nodes.resize(at + (1 << bits), 0);
            self.fill(at, start, bits, span - NODE_BITS);
            (at as u32) << 1 | u32::from(inside != 0)
        };
        if inside == 0 {
            self.uniform[level] = Some(node);
        }
        node
    }
}
