//! The table of the switches that a replanning proposes, for an admission to accept or refuse.

use tidewarp_model::ColumnKind::{U32, U64};
use tidewarp_model::{Context, EarlierRun, LpId, LpSet, Model, Table, Time};

use crate::route::{Code, Encoded, Route};
use crate::router::{ArcId, Graph, Walks};

/// A proposal has a row for each word of the longer of its two routes' codes. `other` is all zeros for a trip that found none.
/// `witnesses` repeats a sample of them, for all desks to read.
pub fn proposal_tables() -> [Table; 2] {
    ["proposals", "witnesses"]
        .map(|name| Table::new(name, &[("trip", U32), ("depart", U64), ("own", U64), ("other", U64)]))
}

pub fn emit_proposal<M: Model>(
    origin: &mut Context<M>,
    table: usize,
    trip: u32,
    depart: Time,
    routes: &[Encoded; 2],
) {
    for index in 0..routes[0].words().len().max(routes[1].words().len()) {
        let [own, other] = routes.each_ref().map(|code| code.words().get(index).copied().unwrap_or(0));
        origin.emit(table, &[trip.into(), depart, own, other]);
    }
}

#[derive(Clone, Copy)]
pub struct Proposal {
    pub trip: u32,
    pub origin: LpId,
    pub depart: Time,
    /// Its place in the table's order.
    number: u32,
    /// Where the code of its own route begins, and how long that is and the other, which follows it.
    first_word: u32,
    words: [u16; 2],
}

/// Those of one desk, with their routes followed.
pub struct Proposals {
    pub list: Vec<Proposal>,
    walks: Walks,
}

impl Proposals {
    /// The trip's own, and the other.
    pub fn routes(&self, proposal: &Proposal) -> [&[ArcId]; 2] {
        [0, 1].map(|which| self.walks.route(2 * proposal.number as usize + which))
    }
}

/// The same as the table has them, in a tenth of the room.
#[derive(Default)]
pub struct Filed {
    pub list: Vec<Proposal>,
    codes: Vec<u64>,
}

impl Filed {
    pub fn read(replanning: &EarlierRun, origins: &LpSet) -> Self {
        Self::of(|visit| replanning.read_of(&proposal_tables()[0], origins, visit))
    }

    /// An earlier build wrote none.
    pub fn read_witnesses(replanning: &EarlierRun) -> Self {
        let [_, table] = proposal_tables();
        match replanning.has(&table) {
            true => Self::of(|visit| replanning.read(&table, EarlierRun::ALL_ROWS, visit)),
            false => Self::default(),
        }
    }

    fn of(read: impl FnOnce(&mut dyn FnMut(&[u64]))) -> Self {
        let Self { mut list, mut codes } = Self::default();
        read(&mut |row| {
            let &[_, origin, trip, depart, own, other] = row else { unreachable!() };
            let (trip, origin, first_word) = (trip as u32, origin as LpId, codes.len() as u32);
            let mut proposal = list.pop_if(|last| last.trip == trip).unwrap_or(Proposal {
                trip,
                origin,
                depart,
                number: list.len() as u32,
                first_word,
                words: [0; 2],
            });
            // Only the end of a code has a whole word of zeros.
            if own != 0 {
                codes.insert(proposal.first_word as usize + usize::from(proposal.words[0]), own);
                proposal.words[0] += 1;
            }
            if other != 0 {
                codes.push(other);
                proposal.words[1] += 1;
            }
            list.push(proposal);
        });
        list.shrink_to_fit();
        codes.shrink_to_fit();
        Self { list, codes }
    }

    pub fn follow(&self, graph: &Graph) -> Proposals {
        let routes = self.list.iter().flat_map(|proposal| {
            let (own, rest) = self.codes[proposal.first_word as usize..].split_at(proposal.words[0].into());
            [own, &rest[..proposal.words[1].into()]]
                .map(|words| (proposal.origin, Route::new(0, Code::Stored(0)), words))
        });
        Proposals { list: self.list.clone(), walks: Walks::new(graph, routes) }
    }
}
