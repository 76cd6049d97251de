//! A client's results folder, kept by the real client's rules. It outlives every failure of the cluster.

use std::collections::BTreeMap;
use std::ffi::OsString;

use bytes::Bytes;
use tidewarp_checkpoint::{Manifest, Outcome, Part, PieceId, PieceKind};
use tidewarp_model::ModelSpec;
use tidewarp_results::{Ledger, part_name};
use tidewarp_rows::{PartSizes, Tail, batch_words, encode_part, read_words};

use crate::models::Truth;

pub struct Folder {
    /// All that the client knows of the run.
    known: Option<Manifest>,
    tables: Vec<TableFolder>,
}

#[derive(Default)]
struct TableFolder {
    files: BTreeMap<OsString, Bytes>,
    /// A file's stamp is its contents.
    ledger: Ledger<Bytes>,
    /// The last that was read.
    tail: Option<PieceId>,
}

impl Folder {
    pub fn new(spec: &ModelSpec) -> Self {
        Self { known: None, tables: spec.tables.iter().map(|_| TableFolder::default()).collect() }
    }

    /// Takes a manifest that the cluster offers, which may be behind an earlier one, and says whether it is news.
    pub fn learn(&mut self, offered: &Manifest) -> bool {
        if self.known.as_ref() == Some(offered) {
            return false;
        }
        let known =
            self.known.as_ref().map_or(Some(offered.clone()), |known| known.updated_by(offered.clone()));
        let known = known.expect("the cluster contradicted what it had told a client");
        assert!(self.known.as_ref().is_none_or(|before| before.gvt <= known.gvt), "a client's GVT fell");
        for (folder, parts) in self.tables.iter().zip(&offered.parts) {
            for (index, part) in parts.iter().enumerate() {
                let file = folder.files.get(&OsString::from(part_name(index)));
                assert!(file.is_none_or(|file| part.piece.id.matches(file)), "part {index} has changed");
            }
        }
        self.known = Some(known);
        true
    }

    /// The next part or tail that it lacks, and of which table.
    pub fn wanted(&self) -> Option<(usize, Part)> {
        let known = self.known.as_ref()?;
        self.tables.iter().enumerate().find_map(|(table, folder)| {
            let next = known.parts_and_tail(table).nth(folder.ledger.parts())?;
            (Some(next.piece.id) != folder.tail).then(|| (table, next.clone()))
        })
    }

    /// Takes what was wanted, and holds it to the oracle's rows. A part must be the sequential run's, byte for byte.
    pub fn take(&mut self, table: usize, part: &Part, bytes: Bytes, truth: &Truth) {
        let (folder, columns) = (&mut self.tables[table], &truth.spec.tables[table]);
        let (index, width) = (folder.ledger.parts(), columns.width());
        let rest = &truth.rows_before(table, u64::MAX)[folder.ledger.digest().rows as usize * width..];
        let whole =
            &rest[..rest.len().min(PartSizes::of(&truth.spec, columns).rows_in(index) as usize * width)];
        if part.piece.id.kind == PieceKind::Part {
            let expected = encode_part(columns, whole).expect("the oracle's rows fit their table");
            assert!(bytes == expected.parquet, "{} is not the sequential run's part {index}", part.piece.id);
            folder.files.insert(part_name(index).into(), bytes.clone());
            folder.ledger.enter(bytes, part.digest);
        } else {
            let rows =
                Tail::decode(&bytes).and_then(|tail| batch_words(columns, &tail.to_batch(columns, 0)?));
            let expected = whole.get(..part.digest.rows as usize * width);
            assert!(rows.ok().as_deref() == expected, "a client read wrong rows from {}", part.piece.id);
            folder.tail = Some(part.piece.id);
        }
    }

    /// Called once nothing is wanted. If the run has finished, the folder must hold exactly the oracle's rows.
    pub fn check_if_finished(&self, truth: &Truth) {
        let Some(known) = self.known.as_ref().filter(|known| known.outcome == Outcome::Finished) else {
            return;
        };
        for (table, (folder, digest)) in self.tables.iter().zip(known.digests()).enumerate() {
            assert_eq!(folder.ledger.audit(folder.files.clone()), Ok(Vec::new()));
            assert_eq!(folder.ledger.digest(), digest, "a finished folder does not add up");
            let read = |file: &Bytes| {
                read_words(&truth.spec.tables[table], file.clone()).expect("a part is Parquet")
            };
            let rows: Vec<u64> = folder.files.values().flat_map(read).collect();
            assert!(
                rows == truth.rows_before(table, u64::MAX),
                "a finished folder does not hold the oracle's rows"
            );
        }
    }
}
