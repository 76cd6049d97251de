//! Reads what a local run's agents have saved in its folder, without them.

use std::io::ErrorKind::{NotADirectory, NotFound};

use tidewarp_checkpoint::{Manifest, PieceStore};
use tidewarp_client::SavedRows;
use tidewarp_node::RealDisk;
use tidewarp_results::{Folder, Summary};

use super::files::MACHINES;
use crate::request::Request;

#[derive(Default)]
pub struct LocalCheckpoints {
    /// Those that can be read.
    pub manifests: Vec<Manifest>,
    /// Whether some disk could not be listed, as by anyone but its owner.
    pub is_incomplete: bool,
    disks: Vec<RealDisk>,
}

impl LocalCheckpoints {
    pub fn of(folder: &Folder) -> anyhow::Result<Self> {
        let names = folder.list(MACHINES);
        let mut is_incomplete = names.is_err();
        let disks = Vec::from_iter(names.iter().flatten().map(|it| RealDisk::inside(folder.place(it))));
        let (run, mut manifests) = (Request::load(folder)?.engine.job().map(|job| job.run), Vec::new());
        for store in disks.iter().map(|disk| PieceStore(disk)) {
            let contents = run.map(|run| store.contents_of(run)).transpose();
            is_incomplete |=
                contents.as_ref().is_err_and(|it| ![NotFound, NotADirectory].contains(&it.kind()));
            let listed = contents.ok().flatten().unwrap_or_default().manifests;
            manifests.extend(listed.into_iter().filter_map(|(run, id)| store.manifest(run, id).ok()));
        }
        Ok(Self { manifests, is_incomplete, disks })
    }

    /// None, unless the run's command has ended without a summary of the last manifest.
    pub fn beyond_the_summary(folder: &Folder) -> anyhow::Result<Self> {
        let is_current = |summary: Summary| !summary.lacks_last_manifest();
        let has_any = folder.place(MACHINES).is_dir() && folder.has(Folder::REQUEST)?;
        if !has_any || folder.is_in_use()? || folder.summary()?.is_some_and(is_current) {
            return Ok(Self::default());
        }
        Self::of(folder)
    }

    /// Its rows are committed, even if its GVT was never published.
    pub fn furthest(&self) -> Option<&Manifest> {
        self.manifests.iter().max_by_key(|manifest| manifest.gvt)
    }

    /// An intact part or tail that holds this row.
    pub fn fetch(&self, table: &str, row: u64) -> Option<SavedRows> {
        self.manifests.iter().find_map(|manifest| {
            let table = manifest.spec.tables.iter().position(|it| it.name == table)?;
            let (first_row, part) = manifest.locate_row(table, row)?;
            let bytes = self.disks.iter().find_map(|disk| PieceStore(disk).piece(part.piece.id).ok())?;
            Some(SavedRows { first_row, kind: part.piece.id.kind, bytes })
        })
    }

    /// How many rows of a table are saved.
    pub fn rows(&self, table: &str) -> Option<u64> {
        let manifest = self.furthest()?;
        Some(manifest.digests()[manifest.spec.tables.iter().position(|it| it.name == table)?].rows)
    }
}
