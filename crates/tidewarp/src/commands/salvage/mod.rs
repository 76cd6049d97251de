mod inputs;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewarp_checkpoint::{
    CheckpointId, Contents, EpochId, FileId, HistoryId, Manifest, Part, PieceKind, PieceRef, PieceStore,
    RunId, StoreError, positioned,
};
use tidewarp_client::UNLABELLED;
use tidewarp_format::SCENARIO;
use tidewarp_model::{Scenario, Table};
use tidewarp_node::{Bucket, Owner, SavedFolder};
use tidewarp_results::{Folder, State, Writer, part_name};
use tidewarp_rows::Tail;
use tidewarp_run::distributed::summarise;
use tidewarp_run::earlier_runs::with_attached_runs;
use tidewarp_run::exit::Exit;
use tidewarp_run::finish::{closing_report, tell_of_moves};
use tidewarp_run::hooks::Reviewer;
use tidewarp_run::progress::{note, say};
use tidewarp_run::report::AfterRun;
use tidewarp_run::request::{Engine, Request};

use crate::Models;

/// Where parts go that follow a missing one, so that a table's own folder never has a gap.
const AFTER_GAPS: &str = "after-gaps";

#[derive(clap::Args)]
pub struct Options {
    /// The data folders of any agents, or copies of them, or the URL that they were given as --store. They are only read
    #[arg(value_name = "DATA_DIR", required = true)]
    data: Vec<PathBuf>,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The run, if it is not the latest on the disks
    #[arg(long, value_name = "ID")]
    run: Option<RunId>,
    /// The cluster whose folders to read, as `adopt` names it, if two clusters have a run with one id
    #[arg(long, value_name = "ID")]
    from: Option<String>,
}

pub fn salvage(options: &Options, models: &Models) -> anyhow::Result<()> {
    let (mut doubts, mut unread_folders) = (Doubts::default(), Doubts::default());
    let mut disks = Disks::open(&options.data, &mut unread_folders)?;
    disks.pass_over_deleted_runs(options.run, &mut unread_folders);
    disks.0.retain(|(folder, _)| options.from.as_ref().is_none_or(|from| *from == name_of(folder.owner)));
    let manifests = disks.manifests(options.run, &mut doubts, &unread_folders)?;
    let manifest = &manifests[0];
    disks.tell_of_namesakes(manifest);
    disks.learn(manifest.history())?;
    let spec = &manifest.spec;
    let scenario = disks.scenario(&manifest.scenario, &mut doubts)?;
    let mut scenario = scenario.map(|it| Scenario { model_version: manifest.model_version, ..it });
    if let Some(own) = &mut scenario
        && inputs::attach(own, &mut disks, models, &mut doubts)?
    {
        scenario = scenario.map(with_attached_runs);
    }
    let request = scenario.clone().map(|scenario| Request { engine: Engine::Salvaged, scenario });
    // A model panics if its labels need an input that is gone, and that must not cost the rows.
    let needs = request.as_ref().map(|request| {
        catch_unwind(AssertUnwindSafe(|| request.needs(models, &AfterRun { no_report: true })))
            .unwrap_or_else(|_| Err(anyhow::anyhow!("it failed as it made them")))
    });
    let lack = |error: &_| note(format_args!("The model gives no label files for this scenario: {error:#}"));
    let mut needs = needs.and_then(|it| it.inspect_err(lack).ok()).unwrap_or_default();
    needs.names.extend([AFTER_GAPS, Folder::TIMELINE].map(String::from));
    let folder = Writer::create_for(&options.out, &spec.tables, &needs).map_err(Exit::BadInput.mark())?;
    match request {
        Some(request) => request.save(&folder, models)?,
        None => note("Without the scenario, `verify` and `report` cannot use the results."),
    }
    let missing = copy_rows(&manifests, &disks, &folder, &mut doubts)?;
    let reason = if !missing.is_empty() {
        let elsewhere = options.out.join(AFTER_GAPS);
        Some(format!(
            "these parts are missing, and any after them are in {}:\n  {}",
            elsewhere.display(),
            missing.join("\n  ")
        ))
    } else if manifest.is_final() {
        None
    } else {
        Some(format!("the furthest checkpoint on the disks was at {}", spec.format_time(manifest.gvt)))
    };
    let mut summary = summarise(manifest, &folder, reason)?;
    // Only the record could say whether this checkpoint was published.
    (summary.published_gvt, summary.salvaged_gvt) = (None, Some(manifest.gvt));
    if let Some(scenario) = &scenario {
        summary = Reviewer { models, scenario }.add_warnings(summary);
    }
    if summary.state == State::Finished {
        folder.finish_tables(&spec.tables, summary.digest_of_all())?;
    }
    folder.sync_tables(&spec.tables)?;
    folder.write_timeline(&[])?;
    folder.write_summary(&summary)?;
    tell_of_moves(&folder);
    say(closing_report(&folder, spec, &summary))?;
    // Such a folder may hold more of this run, or a later run.
    if summary.reason.is_some() || scenario.is_none() || options.run.is_none() {
        doubts.0.extend(unread_folders.0);
    }
    let later = options.run.is_none().then(|| disks.later_run_than(manifest.run())).flatten().map(|later| {
        format!("run {later} was submitted later than this one, but these disks have no manifest of it")
    });
    let reasons = Vec::from_iter(
        doubts.beside(summary.reason.filter(|_| !missing.is_empty())).into_iter().chain(later),
    );
    if !reasons.is_empty() {
        return Err(Exit::Stopped.because(reasons.join("\n")));
    }
    say(format_args!(
        "{} is missing from the furthest checkpoint of run {} on these disks. They cannot show whether it was published.",
        if scenario.is_some() { "Nothing" } else { "Only the scenario" },
        manifest.run()
    ))
}

fn name_of(owner: Owner) -> String {
    owner.map_or(UNLABELLED.into(), |it| it.to_string())
}

/// The errors of reads that failed where no other copy would do. Those files may well be intact.
#[derive(Default)]
struct Doubts(BTreeMap<String, StoreError>);

impl Doubts {
    fn first_intact<T>(
        &mut self,
        name: impl ToString,
        copies: impl Iterator<Item = Result<T, StoreError>>,
    ) -> Option<T> {
        let mut doubt = None;
        for copy in copies {
            match copy {
                Ok(intact) => return Some(intact),
                Err(error) if error.leaves_doubt() => doubt = Some((name.to_string(), error)),
                Err(_) => {}
            }
        }
        self.0.extend(doubt);
        None
    }

    /// Adds them to any other reason for failing.
    fn beside(&self, reason: Option<String>) -> Option<String> {
        if self.0.is_empty() {
            return reason;
        }
        let lines = String::from_iter(self.0.iter().map(|(name, error)| format!("\n  {name}: {error}")));
        let reason = reason.map_or(String::new(), |reason| format!("\nUntil then {reason}"));
        Some(format!(
            "these files could not be read, and may be intact, so try again with another --out:{lines}{reason}"
        ))
    }
}

/// Copies what the first manifest lists, and returns a line for each part or tail that is missing.
fn copy_rows(
    manifests: &[Manifest],
    disks: &Disks,
    folder: &Writer,
    doubts: &mut Doubts,
) -> anyhow::Result<Vec<String>> {
    let mut missing = Vec::new();
    for (number, table) in manifests[0].spec.tables.iter().enumerate() {
        let mut has_gap = false;
        for (index, (first_row, part)) in positioned(manifests[0].parts_and_tail(number)).enumerate() {
            let is_tail = part.piece.id.kind != PieceKind::Part;
            let name =
                Path::new(&table.name).join(if is_tail { Folder::TAIL.into() } else { part_name(index) });
            match disks.parquet(table, part, doubts)? {
                Some(file) if has_gap => folder.write(Path::new(AFTER_GAPS).join(name), &file.parquet)?,
                Some(file) if is_tail => folder.write_tail(&table.name, &file)?,
                Some(file) => folder.write_part(&table.name, &file)?,
                None => {
                    let (rows, holders) =
                        (first_row..first_row + part.digest.rows, part.piece.holders.join(", "));
                    missing.push(format!(
                        "{}: rows {rows:?}, piece {}, held by {holders}",
                        name.display(),
                        part.piece.id
                    ));
                    has_gap = true;
                }
            }
        }
        // An earlier checkpoint's tail may still hold the first rows of the gap.
        let before_gap = manifests
            .iter()
            .filter(|it| has_gap && it.parts[number].len() == folder.parts_appended(&table.name));
        let mut tails = before_gap.filter_map(|earlier| earlier.tails[number].as_ref());
        if let Some(tail) = tails.find_map(|tail| disks.parquet(table, tail, doubts).transpose()) {
            folder.write_tail(&table.name, &tail?)?;
        }
    }
    Ok(missing)
}

/// Those in one agent's data folder, or every agent's in an object store.
fn folders_at(path: &Path) -> anyhow::Result<Vec<io::Result<SavedFolder>>> {
    let Some(url) = path.to_str().filter(|path| path.contains("://")) else {
        return Ok(SavedFolder::all_in(path)?);
    };
    let folders = SavedFolder::all_in_bucket(&Bucket::open(url)?)?;
    anyhow::ensure!(!folders.is_empty(), "no agent has saved anything there");
    Ok(folders)
}

fn is_same_run(one: &Manifest, other: &Manifest) -> bool {
    one.scenario.id.hash == other.scenario.id.hash && one.agrees_with(other)
}

fn survey(folder: SavedFolder) -> io::Result<(SavedFolder, Contents)> {
    PieceStore(&*folder.storage).contents().map(|contents| (folder, contents))
}

struct Disks(Vec<(SavedFolder, Contents)>);

impl Disks {
    /// Passes over folders that cannot be read, since the rest may be enough.
    fn open(paths: &[PathBuf], doubts: &mut Doubts) -> anyhow::Result<Self> {
        let (mut disks, mut failures) = (Self(Vec::new()), 0);
        for path in paths {
            let mut pass_over = |error: anyhow::Error| {
                note(format_args!("Passing over a folder of {}: {error:#}", path.display()));
                let error =
                    error.downcast::<io::Error>().ok().map(StoreError::from).filter(StoreError::leaves_doubt);
                doubts.0.extend(error.map(|error| (path.display().to_string(), error)));
                failures += 1;
            };
            for folder in folders_at(path).map_err(&mut pass_over).unwrap_or_default() {
                disks.0.extend(folder.and_then(survey).map_err(|error| pass_over(error.into())));
            }
        }
        if disks.0.is_empty() && failures > 0 {
            return Err(Exit::BadInput.because("none of the data folders can be read"));
        }
        Ok(disks)
    }

    /// See [`SavedFolder::learn`].
    fn learn(&mut self, history: HistoryId) -> io::Result<()> {
        for (folder, contents) in &mut self.0 {
            if folder.learn(&[(history.run, history.scenario)].into()) {
                contents.pieces.extend(PieceStore(&*folder.storage).contents_of(history.run)?.pieces);
            }
        }
        Ok(())
    }

    /// A disk may have missed a deletion, so each holds for all the folders of its cluster. One with no label may be any's.
    /// A cluster's holds for its forebears' folders too, unless the run is `named`, since they may have carried on.
    fn pass_over_deleted_runs(&mut self, named: Option<RunId>, doubts: &mut Doubts) {
        let (mut owners, mut deleted) = (BTreeSet::new(), BTreeSet::new());
        for (folder, contents) in &self.0 {
            owners.extend(contents.manifests.iter().map(|(_, id)| folder.owner_of(id.epoch.lineage)));
            owners.extend(folder.forebears().map(Some).chain([folder.owner]));
        }
        for (folder, _) in &self.0 {
            for &owner in &owners {
                match folder.deleted_by(owner) {
                    Ok(runs) => {
                        for run in runs.iter().map(|it| it.run) {
                            let forebears =
                                folder.forebears().filter(|_| owner == folder.owner && named != Some(run));
                            deleted.extend(forebears.map(Some).chain([owner, None]).map(|of| (of, run)));
                        }
                    }
                    Err(error) => _ = doubts.0.insert("a catalog".into(), error.into()),
                }
            }
        }
        for (folder, contents) in &mut self.0 {
            contents
                .manifests
                .retain(|&(run, id)| !deleted.contains(&(folder.owner_of(id.epoch.lineage), run)));
        }
    }

    /// The last that a catalog lists after this run, and that none knows to be deleted.
    fn later_run_than(&self, run: RunId) -> Option<RunId> {
        let listed = self.0.iter().filter_map(|(folder, _)| folder.runs_after(run).ok()).flatten();
        let deleted = self.0.iter().filter_map(|(folder, _)| folder.deleted_by(folder.owner).ok());
        let deleted = Vec::from_iter(deleted);
        listed
            .filter(|&(_, later)| !deleted.iter().any(|it| it.contains(later)))
            .max()
            .map(|(_, later)| later)
    }

    fn tell_of_namesakes(&self, chosen: &Manifest) {
        let is_namesake = |folder: &SavedFolder, &(run, id): &(RunId, CheckpointId)| {
            run == chosen.run()
                && PieceStore(&*folder.storage).manifest(run, id).is_ok_and(|it| !is_same_run(&it, chosen))
        };
        let holders = self
            .0
            .iter()
            .filter(|(folder, contents)| contents.manifests.iter().any(|it| is_namesake(folder, it)));
        for cluster in BTreeSet::from_iter(holders.map(|(folder, _)| name_of(folder.owner))) {
            note(format_args!(
                "These disks hold another run with the id {}, which --from {cluster} chooses.",
                chosen.run()
            ));
        }
    }

    /// Two clusters may each have a run with one id. The one that is meant is that which more of these disks have served.
    fn folders_of_its_cluster(&self, manifest: &Manifest) -> usize {
        let holders = self.0.iter().filter(|(_, it)| it.manifests.contains(&(manifest.run(), manifest.id)));
        let owners = holders.map(|(folder, _)| folder.owner_of(manifest.id.epoch.lineage));
        owners.map(|owner| self.0.iter().filter(|(it, _)| it.owner == owner).count()).max().unwrap_or(0)
    }

    /// At least one, with the furthest first. Even one that was never published is true, since everything below a GVT is,
    /// and a later epoch may have had to start further back.
    fn manifests(
        &self,
        run: Option<RunId>,
        doubts: &mut Doubts,
        unread: &Doubts,
    ) -> anyhow::Result<Vec<Manifest>> {
        let listed = self.0.iter().flat_map(|(_, contents)| &contents.manifests).map(|&(run, id)| (id, run));
        let listed: BTreeSet<_> = listed.collect();
        let run = if run.is_some() { run } else { self.latest_run(&listed)? };
        self.refuse_other_formats(run)?;
        let others: BTreeSet<_> = listed
            .iter()
            .filter(|(_, other)| Some(*other) != run)
            .map(|(_, other)| other.to_string())
            .collect();
        if !others.is_empty() {
            note(format_args!("These disks hold other runs too, which --run chooses: {others:?}"));
        }
        let manifests = run.map(|run| self.manifests_of(run, doubts)).unwrap_or_default();
        if manifests.is_empty() {
            let none = "these folders hold no intact manifest of the run, so nothing can be salvaged";
            return Err(
                Exit::Stopped.because(doubts.beside(None).or(unread.beside(None)).unwrap_or(none.into()))
            );
        }
        Ok(manifests)
    }

    fn manifests_of(&self, run: RunId, doubts: &mut Doubts) -> Vec<Manifest> {
        let listed = self.0.iter().flat_map(|(_, contents)| &contents.manifests).filter(|it| it.0 == run);
        let read = |&(run, id): &(RunId, CheckpointId)| {
            let earlier_doubts = doubts.0.len();
            let manifest = self.manifest(run, id, doubts);
            if manifest.is_none() && doubts.0.len() == earlier_doubts {
                note(format_args!(
                    "Every copy of the manifest {}-{} is damaged, so it is passed over.",
                    id.epoch, id.sequence
                ));
            }
            manifest
        };
        let mut manifests = Vec::from_iter(BTreeSet::from_iter(listed).into_iter().filter_map(read));
        manifests.extend(Vec::from_iter(manifests.iter().flat_map(Manifest::owed_checkpoints)));
        manifests.sort_by_key(|manifest| Reverse((manifest.gvt, manifest.id)));
        let chosen =
            manifests.iter().min_by_key(|it| Reverse((self.folders_of_its_cluster(it), it.submitted_at)));
        if let Some(chosen) = chosen.cloned() {
            manifests.retain(|it| is_same_run(it, &chosen));
        }
        manifests
    }

    fn manifest(&self, run: RunId, id: CheckpointId, doubts: &mut Doubts) -> Option<Manifest> {
        let holders = self.0.iter().filter(|(_, contents)| contents.manifests.contains(&(run, id)));
        let copies = holders.map(|(disk, _)| PieceStore(&*disk.storage).manifest(run, id));
        doubts.first_intact(FileId::Manifest(run, id), copies)
    }

    /// The one that was submitted last. The epoch in a manifest's name does not tell, since a repair takes a new one. It
    /// stands in only for a run with no intact manifest, so that an older run cannot pass for that one.
    fn latest_run(&self, listed: &BTreeSet<(CheckpointId, RunId)>) -> anyhow::Result<Option<RunId>> {
        let (mut submitted, mut first_listed) = (BTreeMap::new(), BTreeMap::new());
        for &(id, run) in listed {
            first_listed.entry(run).or_insert(id.epoch);
            if !submitted.contains_key(&run)
                && let Some(manifest) = self.manifest(run, id, &mut Doubts::default())
            {
                // Only the catalog dates a run.
                let date = Some(manifest.summary().submitted).filter(|&it| it > u32::MAX.into());
                submitted.insert(run, (date, manifest.submitted_in));
            }
        }
        let latest = submitted.iter().max_by_key(|&(_, when)| when).map(|(&run, &when)| (run, when));
        let is_later = |&(run, &epoch): &(&RunId, &EpochId)| {
            !submitted.contains_key(run)
                && latest.is_none_or(|(_, (_, other))| epoch > other || epoch.lineage != other.lineage)
        };
        if let Some((&damaged, _)) = first_listed.iter().filter(is_later).max_by_key(|&(_, epoch)| epoch) {
            return Ok(Some(damaged));
        }
        if let Some((one, (None, epoch))) = latest
            && let Some((other, _)) = submitted.iter().find(|(_, (_, other))| other.lineage != epoch.lineage)
        {
            return Err(Exit::BadInput.because(format!(
                "these disks do not show whether run {one} or run {other} is the later, since they were submitted under \
                 different records; name one with --run"
            )));
        }
        Ok(latest.map(|(run, _)| run))
    }

    fn parquet(
        &self,
        table: &Table,
        part: &Part,
        doubts: &mut Doubts,
    ) -> anyhow::Result<Option<tidewarp_rows::Part>> {
        let Some(bytes) = self.piece(&part.piece, doubts) else { return Ok(None) };
        Ok(Some(match part.piece.id.kind {
            PieceKind::Part => tidewarp_rows::Part { parquet: bytes, digest: part.digest },
            _ => Tail::decode(&bytes)?.to_part(table)?,
        }))
    }

    /// An earlier manifest of the same run must not pass for all that was saved.
    fn refuse_other_formats(&self, wanted: Option<RunId>) -> anyhow::Result<()> {
        let is_read_elsewhere = |run: RunId, name: &String| {
            let readable = self.0.iter().filter(|(_, contents)| !contents.unreadable.contains_key(&run));
            readable.flat_map(|(folder, _)| folder.translated_manifests()).any(|it| it == name)
        };
        let unreadable = BTreeMap::from_iter(self.0.iter().flat_map(|(folder, contents)| {
            let is_needed = move |run| !folder.manifest_names(run).all(|name| is_read_elsewhere(run, name));
            contents.unreadable.iter().filter(move |&(&run, _)| is_needed(run))
        }));
        for (&run, unreadable) in unreadable {
            if wanted.is_none_or(|wanted| wanted == run) {
                let reader = unreadable.reader();
                return Err(Exit::BadInput.because(format!("{unreadable}; salvage it with {reader}")));
            }
            note(format_args!("Passing over run {run}: {unreadable}."));
        }
        Ok(())
    }

    fn scenario(&self, piece: &PieceRef, doubts: &mut Doubts) -> anyhow::Result<Option<Scenario>> {
        let scenario = self.piece(piece, doubts).map(|bytes| SCENARIO.decode(&bytes)).transpose();
        scenario.map_err(|unreadable| Exit::BadInput.mark()(unreadable.named(piece.id)))
    }

    /// Any intact file with the same hash will do, whichever checkpoint it was made for.
    fn piece(&self, piece: &PieceRef, doubts: &mut Doubts) -> Option<Bytes> {
        let copies = self.0.iter().flat_map(|(disk, contents)| {
            let ids = contents.pieces.iter().filter(|id| id.hash == piece.id.hash);
            ids.map(|&id| PieceStore(&*disk.storage).piece(id))
        });
        doubts.first_intact(piece.id, copies)
    }
}
