//! Sorts a loading's rows by link. They come in order of time, so to look each one's link up at once would miss the cache every time.

use bytemuck::Pod;
use tidewarp_model::LpId;

use crate::all_cores::on_all_cores;
use crate::router::{ArcId, Graph};
use crate::sparse::{Draft, Lists};

/// The links that leave so many intersections are dealt with together.
const STRIP: LpId = 2048;
const FEWEST_FOR_THREADS: usize = 1 << 18;

/// By strip: each item, with the intersection and the exit at which its link begins.
pub struct ByLink<T>(Vec<Vec<([u16; 2], T)>>);

impl<T: Pod + Sync> ByLink<T> {
    pub fn new(graph: &Graph) -> Self {
        Self(vec![Vec::new(); graph.intersections().div_ceil(STRIP) as usize])
    }

    #[inline]
    pub fn add(&mut self, from: LpId, exit: u16, item: T) {
        self.0[(from / STRIP) as usize].push(([(from % STRIP) as u16, exit], item));
    }

    /// `make` is given each link's items in their order, and appends its list. It has working memory of its own for each thread.
    pub fn into_lists<U: Pod + Send, Memory: Default>(
        self,
        graph: &Graph,
        make: impl Fn(&mut Memory, ArcId, &[T], &mut Vec<U>) + Sync,
    ) -> Lists<U> {
        let (Self(strips), all) = (&self, self.0.iter().map(Vec::len).sum::<usize>());
        let fewest = if all < FEWEST_FOR_THREADS { strips.len().max(1) } else { 1 };
        let drafts = on_all_cores(strips.len(), fewest, |numbers| {
            let (mut draft, mut memory, mut ends, mut sorted) =
                (Draft::default(), Memory::default(), Vec::new(), Vec::new());
            for number in numbers.filter(|&number| !strips[number].is_empty()) {
                let (items, first) = (&strips[number], number as LpId * STRIP);
                let arcs = graph.leaving(first).start
                    ..graph.leaving(graph.intersections().min(first + STRIP) - 1).end;
                let place = |[from, exit]: [u16; 2]| {
                    (graph.arc_id(first + LpId::from(from), exit) - arcs.start) as usize
                };
                ends.clear();
                ends.resize(arcs.len() + 1, 0_u32);
                items.iter().for_each(|&(link, _)| ends[place(link) + 1] += 1);
                (1..ends.len()).for_each(|at| ends[at] += ends[at - 1]);
                sorted.resize(items.len(), T::zeroed());
                for &(link, item) in items {
                    let end = &mut ends[place(link)];
                    sorted[*end as usize] = item;
                    *end += 1;
                }
                let mut start = 0;
                for (arc, &end) in arcs.zip(&ends) {
                    let own = &sorted[std::mem::replace(&mut start, end) as usize..end as usize];
                    if !own.is_empty() {
                        draft.add(arc, |list| make(&mut memory, arc, own, list));
                    }
                }
            }
            draft
        });
        drop(self);
        drafts.into_iter().reduce(Draft::then).unwrap_or_default().into()
    }
}
