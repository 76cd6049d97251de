use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewarp_checkpoint::{Contents, Manifest, Outcome, PieceRef, PieceStore, RunId, format_0};
use tidewarp_format::SCENARIO;
use tidewarp_model::Scenario;
use tidewarp_node::RealDisk;
use tidewarp_results::{Writer, part_name};

use crate::Models;
use crate::distributed::summarise;
use crate::exit::Exit;
use crate::finish::closing_report;
use crate::progress::note;
use crate::request::{Engine, Request};

/// Where parts go that follow a missing one, so that a table's own folder never has a gap.
const AFTER_GAPS: &str = "after-gaps";

#[derive(clap::Args)]
pub struct Options {
    /// The data folders of any agents, or copies of them. They are only read
    #[arg(value_name = "DATA_DIR", required = true)]
    data: Vec<PathBuf>,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The run, if it is not the latest on the disks
    #[arg(long, value_name = "ID")]
    run: Option<RunId>,
}

pub fn salvage(options: &Options, models: &Models) -> anyhow::Result<()> {
    let disks = Disks::open(&options.data)?;
    let manifest = disks.newest_manifest(options.run)?;
    let spec = &manifest.spec;
    let scenario = disks.scenario(&manifest.scenario)?;
    let folder = Writer::create(&options.out, &spec.tables).map_err(Exit::BadInput.mark())?;
    match scenario {
        Some(scenario) => Request { engine: Engine::Salvaged, scenario }.save(&folder, models)?,
        None => {
            note("The scenario is on none of these disks, so `verify` and `report` cannot use the results.")
        }
    }
    let missing = copy_parts(&manifest, &disks, &folder)?;
    let reason = if !missing.is_empty() {
        let elsewhere = options.out.join(AFTER_GAPS);
        Some(format!(
            "these parts are missing, and any after them are in {}:\n  {}",
            elsewhere.display(),
            missing.join("\n  ")
        ))
    } else if manifest.outcome == Outcome::Finished {
        folder.finish_tables(&spec.tables)?;
        None
    } else {
        Some(format!("the run had been saved only up to {}", spec.format_time(manifest.gvt)))
    };
    let summary = summarise(&manifest, &folder, reason)?;
    folder.write_timeline(&[])?;
    folder.write_summary(&summary)?;
    println!("{}", closing_report(&folder, spec, &summary));
    match summary.reason {
        Some(reason) if !missing.is_empty() => Err(Exit::Stopped.because(reason)),
        _ => {
            println!("Nothing that run {} had saved is missing.", manifest.run());
            Ok(())
        }
    }
}

/// Returns a line for each part that is missing.
fn copy_parts(manifest: &Manifest, disks: &Disks, folder: &Writer) -> anyhow::Result<Vec<String>> {
    let mut missing = Vec::new();
    for (table, parts) in manifest.spec.tables.iter().zip(&manifest.parts) {
        let (mut place, mut first_row) = (PathBuf::from(&table.name), 0);
        for (index, part) in parts.iter().enumerate() {
            let rows = first_row..first_row + part.digest.rows;
            if let Some(bytes) = disks.piece(&part.piece) {
                folder.write(place.join(part_name(index)), &bytes)?;
            } else {
                let (name, holders) = (part_name(index), part.piece.holders.join(", "));
                missing.push(format!(
                    "{}/{name}: rows {rows:?}, piece {}, held by {holders}",
                    table.name, part.piece.id
                ));
                place = Path::new(AFTER_GAPS).join(&table.name);
            }
            first_row = rows.end;
        }
    }
    Ok(missing)
}

struct Disks(Vec<(RealDisk, Contents)>);

impl Disks {
    /// Passes over folders that cannot be read, since the rest may be enough.
    fn open(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let open = |path: &PathBuf| {
            let disk = RealDisk::inside(path);
            let contents = path.read_dir().and_then(|_| PieceStore(&disk).contents());
            let contents =
                contents.inspect_err(|error| note(format_args!("Passing over {}: {error}", path.display())));
            Some((disk, contents.ok()?))
        };
        let disks: Vec<_> = paths.iter().filter_map(open).collect();
        if disks.is_empty() {
            return Err(Exit::BadInput.because("none of the data folders can be read"));
        }
        Ok(Self(disks))
    }

    /// Even one that was never published is true, since everything below a GVT is.
    fn newest_manifest(&self, run: Option<RunId>) -> anyhow::Result<Manifest> {
        let old: Vec<_> = self.0.iter().flat_map(|(disk, _)| format_0::manifests(disk)).collect();
        let listed = self.0.iter().flat_map(|(_, contents)| &contents.manifests).map(|&(run, id)| (id, run));
        let listed: BTreeSet<_> = listed.chain(old.iter().map(|old| (old.id, old.run()))).collect();
        let run = run.or(listed.last().map(|&(_, run)| run));
        self.refuse_later_formats(run)?;
        let others: BTreeSet<_> = listed
            .iter()
            .filter(|(_, other)| Some(*other) != run)
            .map(|(_, other)| other.to_string())
            .collect();
        if !others.is_empty() {
            note(format_args!("These disks hold other runs too, which --run chooses: {others:?}"));
        }
        let read = |&(id, run): &(_, RunId)| {
            let manifest = self.0.iter().find_map(|(disk, _)| PieceStore(disk).manifest(run, id).ok());
            let manifest =
                manifest.or_else(|| old.iter().find(|old| (old.run(), old.id) == (run, id)).cloned());
            if manifest.is_none() {
                note(format_args!(
                    "Every copy of the manifest {}-{} is damaged; trying an older one.",
                    id.epoch, id.sequence
                ));
            }
            manifest
        };
        let newest = listed.iter().rev().filter(|(_, other)| Some(*other) == run).find_map(read);
        newest.ok_or_else(|| {
            Exit::Stopped
                .because("these folders hold no intact manifest of the run, so nothing can be salvaged")
        })
    }

    /// An earlier manifest of the same run must not pass for all that was saved.
    fn refuse_later_formats(&self, wanted: Option<RunId>) -> anyhow::Result<()> {
        let unreadable: BTreeMap<_, _> =
            self.0.iter().flat_map(|(_, contents)| &contents.unreadable).collect();
        for (&run, unreadable) in unreadable.into_iter().filter(|(_, unreadable)| !unreadable.is_version_0())
        {
            if wanted.is_none_or(|wanted| wanted == run) {
                return Err(Exit::BadInput.because(format!("{unreadable}; salvage it with a later build")));
            }
            note(format_args!("Passing over run {run}: {unreadable}."));
        }
        Ok(())
    }

    fn scenario(&self, piece: &PieceRef) -> anyhow::Result<Option<Scenario>> {
        match self.piece(piece).map(|bytes| (SCENARIO.decode(&bytes), bytes)) {
            None => Ok(None),
            Some((Ok(scenario), _)) => Ok(Some(scenario)),
            Some((Err(unreadable), bytes)) if unreadable.is_version_0() => Ok(format_0::scenario(&bytes)),
            Some((Err(unreadable), _)) => Err(Exit::BadInput.mark()(unreadable.named(piece.id))),
        }
    }

    /// Any intact file with the same hash will do, whichever checkpoint it was made for.
    fn piece(&self, piece: &PieceRef) -> Option<Bytes> {
        self.0.iter().find_map(|(disk, contents)| {
            contents
                .pieces
                .iter()
                .filter(|id| id.hash == piece.id.hash)
                .find_map(|&id| PieceStore(disk).piece(id).ok())
                .or_else(|| format_0::piece(disk, piece.id))
        })
    }
}
