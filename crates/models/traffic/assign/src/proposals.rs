//! The table of the switches that a replanning proposes, for an admission to accept or refuse.

use tidewarp_model::ColumnKind::{U32, U64};
use tidewarp_model::{Context, EarlierRun, LpId, LpSet, Model, Table, Time};

use crate::route::{Code, Encoded, Route};
use crate::router::{ArcId, Graph, Walks};

/// A proposal has a row for each word of the longer of its two routes' codes. `other` is all zeros for a trip that found none.
/// `witnesses` repeats a sample of them, for all desks to read.
/// Those that destinations make have a pair of their own.
pub fn proposal_tables(are_by_destination: bool) -> [Table; 2] {
    let columns = [("trip", U32), ("depart", U64), ("own", U64), ("other", U64), ("origin", U32)];
    match are_by_destination {
        false => ["proposals", "witnesses"].map(|name| Table::new(name, &columns[..4])),
        true => {
            ["proposals_by_destination", "witnesses_by_destination"].map(|name| Table::new(name, &columns))
        }
    }
}

/// A proposal as it is made.
pub struct Offer {
    pub trip: u32,
    pub origin: LpId,
    pub depart: Time,
    /// The trip's own route, and any other.
    pub codes: [Encoded; 2],
}

impl Offer {
    /// The model has the origins' pair of tables in this place, and then any of the destinations.
    pub fn emit<M: Model>(&self, lp: &mut Context<M>, tables: usize, is_witness: bool) {
        let (first, width) = if lp.id() == self.origin { (tables, 4) } else { (tables + 2, 5) };
        for index in 0..self.codes[0].words().len().max(self.codes[1].words().len()) {
            let [own, other] =
                self.codes.each_ref().map(|code| code.words().get(index).copied().unwrap_or(0));
            let row = [self.trip.into(), self.depart, own, other, self.origin.into()];
            (first..=first + usize::from(is_witness)).for_each(|table| lp.emit(table, &row[..width]));
        }
    }
}

#[derive(Clone, Copy)]
pub struct Proposal {
    pub trip: u32,
    pub origin: LpId,
    /// Its origin or its destination.
    pub maker: LpId,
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
    /// Those that these intersections made.
    pub fn read(replanning: &EarlierRun, makers: &LpSet) -> Self {
        Self::of(replanning, 0, |table, visit| replanning.read_of(table, makers, visit))
    }

    pub fn ask_ahead_for_witnesses(replanning: &EarlierRun) {
        [false, true].map(proposal_tables).iter().for_each(|[_, table]| replanning.ask_ahead(table, None));
    }

    pub fn read_witnesses(replanning: &EarlierRun) -> Self {
        Self::of(replanning, 1, |table, visit| replanning.read(table, EarlierRun::ALL_ROWS, visit))
    }

    /// Reads this table of each pair, as far as the run has them.
    fn of(replanning: &EarlierRun, which: usize, read: impl Fn(&Table, &mut dyn FnMut(&[u64]))) -> Self {
        let Self { mut list, mut codes } = Self::default();
        let mut add = |row: &[u64]| {
            let &[_, maker, trip, depart, own, other, ref origin @ ..] = row else { unreachable!() };
            let origin = *origin.first().unwrap_or(&maker) as LpId;
            let (trip, maker, first_word) = (trip as u32, maker as LpId, codes.len() as u32);
            let mut proposal = list.pop_if(|last| last.trip == trip).unwrap_or(Proposal {
                trip,
                origin,
                maker,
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
        };
        let pairs = [false, true].map(proposal_tables);
        pairs
            .iter()
            .filter(|pair| replanning.has(&pair[which]))
            .for_each(|pair| read(&pair[which], &mut add));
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
