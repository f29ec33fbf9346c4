//! A vector whose copies share all that neither has changed.

use std::sync::Arc;

const BITS: u32 = if cfg!(test) { 2 } else { 6 };
const WIDTH: usize = 1 << BITS;

type Chunk<T> = Arc<[Option<T>; WIDTH]>;

/// Each value keeps its number until it is removed. That number is then given again.
#[derive(Clone, Debug)]
pub(crate) struct Slots<T> {
    shelves: Arc<Vec<Arc<[Chunk<T>; WIDTH]>>>,
    len: u32,
    vacant: crate::Paged<u32, ()>,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { shelves: Arc::default(), len: 0, vacant: Default::default() }
    }
}

impl<T: Clone> Slots<T> {
    #[inline]
    pub(crate) fn get(&self, number: u32) -> &T {
        let at = number as usize;
        self.shelves[at >> (2 * BITS)][(at >> BITS) % WIDTH][at % WIDTH]
            .as_ref()
            .expect("the number is in use")
    }

    pub(crate) fn get_mut(&mut self, number: u32) -> &mut T {
        self.slot(number).as_mut().expect("the number is in use")
    }

    fn slot(&mut self, number: u32) -> &mut Option<T> {
        let at = number as usize;
        let shelf = Arc::make_mut(&mut Arc::make_mut(&mut self.shelves)[at >> (2 * BITS)]);
        &mut Arc::make_mut(&mut shelf[(at >> BITS) % WIDTH])[at % WIDTH]
    }

    pub(crate) fn add(&mut self, value: T) -> u32 {
        let number = self.vacant.iter().next().map_or(self.len, |(number, ())| *number);
        if self.vacant.remove(&number).is_none() {
            self.len += 1;
        }
        if number as usize == self.shelves.len() << (2 * BITS) {
            let empty = Arc::new(std::array::from_fn(|_| None));
            Arc::make_mut(&mut self.shelves).push(Arc::new(std::array::from_fn(|_| empty.clone())));
        }
        *self.slot(number) = Some(value);
        number
    }

    pub(crate) fn remove(&mut self, number: u32) {
        *self.slot(number) = None;
        self.vacant.insert(number, ());
    }
}
